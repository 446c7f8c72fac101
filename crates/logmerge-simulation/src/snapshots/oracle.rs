//! Decides whether a snapshot is a correct cut of some series. A **series** is a directory that one thread changes, one atomic
//! step at a time. State N is its contents after N steps.

use std::ops::Range;

/// The hash of a series' contents. `None` if its directory does not exist.
pub(super) type StateHash = Option<u64>;

#[derive(Clone, Debug)]
pub(super) struct Step {
    pub start_time: u64,
    /// `None` unless the step has succeeded.
    pub end_time: Option<u64>,
    pub state: StateHash,
    /// The index of another series, and a state of it that the thread has read before this step.
    pub dependency: Option<(usize, usize)>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Series {
    pub client_name: String,
    pub steps: Vec<Step>,
    /// After the faults.
    pub final_state: StateHash,
}

impl Series {
    fn list_state_numbers(&self, state: StateHash) -> impl Iterator<Item = usize> {
        let states = std::iter::once(None).chain(self.steps.iter().map(|step| step.state));
        states.enumerate().filter(move |(_, other)| *other == state).map(|(number, _)| number)
    }
}

/// `states` has the snapshot's state of each series. A step that returned before `creation_times` may be missing only if its
/// client is in `missing_clients`, or if the file system has lost it too.
pub(super) fn check_cut(
    all_series: &[Series],
    states: &[StateHash],
    creation_times: &Range<u64>,
    missing_clients: &[String],
) -> Result<(), String> {
    let mut bounds = Vec::new();
    for (index, (series, &state)) in std::iter::zip(all_series, states).enumerate() {
        let Series { client_name, steps, final_state } = series;
        let final_number = (series.list_state_numbers(*final_state).max())
            .ok_or_else(|| format!("the file system has no state of a series (series_index={index})"))?;
        let has_returned = |step: &&Step| step.end_time.is_some_and(|time| time < creation_times.start);
        let min_number = match missing_clients.contains(client_name) {
            true => 0,
            false => steps.iter().filter(has_returned).count().min(final_number),
        };
        let max_number = steps.partition_point(|step| step.start_time < creation_times.end).min(final_number);
        let numbers = Vec::from_iter(series.list_state_numbers(state));
        let valid_numbers =
            numbers.iter().copied().filter(|number| (min_number..=max_number).contains(number));
        bounds.push(valid_numbers.clone().min().zip(valid_numbers.max()).ok_or_else(|| {
            format!(
                "a series has a wrong state (series_index={index}, client_name={client_name}, \
                 expected={min_number}..={max_number}, actual={numbers:?})"
            )
        })?);
    }
    for (index, series) in all_series.iter().enumerate() {
        for (other_index, number) in series.steps[..bounds[index].0].iter().filter_map(|step| step.dependency)
        {
            if bounds[other_index].1 < number {
                return Err(format!(
                    "a step lacks a change that its thread had read (series_index={index}, \
                     other_series_index={other_index}, expected={number}, actual={})",
                    bounds[other_index].1
                ));
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Step N of 4 runs from time 10 N to 10 N + 5, and leaves the hash N.
    fn create_series(client_name: &str, final_number: u64) -> Series {
        let steps = (1..=4).map(|number| Step {
            start_time: number * 10,
            end_time: Some(number * 10 + 5),
            state: Some(number),
            dependency: None,
        });
        Series {
            client_name: client_name.to_owned(),
            steps: steps.collect(),
            final_state: Some(final_number),
        }
    }

    #[test]
    fn state_must_be_from_the_time_of_the_creation() {
        for (state, final_number, missing_client, is_valid) in [
            (Some(2), 4, "other", true),
            (Some(3), 4, "other", true),
            (Some(1), 4, "other", false),
            (None, 4, "other", false),
            (Some(4), 4, "other", false),
            (Some(9), 4, "other", false),
            (None, 4, "writer", true),
            (Some(4), 4, "writer", false),
            (Some(1), 1, "other", true),
            (Some(2), 1, "writer", false),
            (Some(2), 9, "other", false),
        ] {
            let series = [create_series("writer", final_number)];
            let result = check_cut(&series, &[state], &(26..31), &[missing_client.to_owned()]);
            assert_eq!(result.is_ok(), is_valid, "{state:?} {final_number} {missing_client}: {result:?}");
        }
    }

    #[test]
    fn step_needs_the_change_that_it_has_read() {
        let mut series = [create_series("reader", 4), create_series("writer", 4)];
        series[0].steps[2].dependency = Some((1, 2));
        for (numbers, is_valid) in [([2, 1], true), ([3, 2], true), ([3, 1], false), ([4, 1], false)] {
            let result = check_cut(&series, &numbers.map(Some), &(0..100), &["writer".to_owned()]);
            assert_eq!(result.is_ok(), is_valid, "{numbers:?}: {result:?}");
        }
    }
}
