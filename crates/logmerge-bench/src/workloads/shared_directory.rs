//! `shared-directory`: all clients create files in one directory, and another client removes each at once.
//!
//! Each generator also keeps one permanent file there, which every listing must contain.

use std::time::{Duration, Instant};

use rand::prelude::*;

use super::{Workload, is_audited};
use crate::backend::Backend;
use crate::checker::{Checked, ExpectedFile};
use crate::generator::{Action, Context, RandomStream, Run, UnitId};
use crate::statistics::Operation;

/// The size that IO500's `mdtest-hard` uses.
const FILE_BYTES: usize = 3_901;
const DIRECTORY: &str = "results/batch-00/incoming";
const LISTING_INTERVAL: Duration = Duration::from_secs(10);
const LISTING_GENERATOR_INDEX: u32 = 0;
const PERMANENT_FILE_NUMBER: u64 = u64::MAX;

/// Returns the name and the file.
fn plan_file(run: &Run, unit: UnitId) -> (String, ExpectedFile) {
    let mut random = run.create_random(RandomStream::Unit, unit);
    let name = format!("{:032x}", random.random::<u128>());
    let path = format!("{}/{DIRECTORY}/{name}", run.directory);
    (name, ExpectedFile { path, size_bytes: FILE_BYTES, content_seed: random.random() })
}

#[derive(Default)]
pub(crate) struct SharedDirectory {
    /// The files of the listing generator that were removed since its last listing.
    removed_units: Vec<UnitId>,
}

impl<B: Backend> Workload<B> for SharedDirectory {
    fn list_shared_directories() -> Vec<String> {
        ["results", "results/batch-00", DIRECTORY].map(String::from).into()
    }

    async fn set_up(&mut self, context: &mut Context<B>) -> Checked {
        let unit = context.get_unit_id(PERMANENT_FILE_NUMBER);
        if context.index == LISTING_GENERATOR_INDEX {
            context.set_timer(unit, LISTING_INTERVAL);
        }
        let (_, file) = plan_file(&context.run, unit);
        context.checker.write_file(&file.path, &file, false).await
    }

    async fn create_unit(&mut self, context: &mut Context<B>, unit: UnitId) -> Checked {
        let (_, file) = plan_file(&context.run, unit);
        context.checker.write_file(&file.path, &file, false).await?;
        context.send_handoff(unit, Action::Delete);
        Ok(())
    }

    async fn serve_handoff(
        &mut self,
        context: &mut Context<B>,
        unit: UnitId,
        _: Action,
        arrival: Instant,
    ) -> Checked {
        let (_, file) = plan_file(&context.run, unit);
        context.checker.check_remote_file(&file, arrival).await?;
        context.checker.remove_file(Operation::UnlinkRemote, &file.path).await
    }

    async fn handle_reply(&mut self, context: &mut Context<B>, unit: UnitId, _: Action) -> Checked {
        if is_audited(unit) {
            context.checker.check_absent(&plan_file(&context.run, unit).1.path).await?;
        }
        if context.index == LISTING_GENERATOR_INDEX {
            self.removed_units.push(unit);
        }
        context.checker.statistics.deleted_units += 1;
        Ok(())
    }

    async fn handle_timer(&mut self, context: &mut Context<B>, timer_unit: UnitId) -> Checked {
        let path = format!("{}/{DIRECTORY}", context.run.directory);
        let listing = context.checker.list_directory(&path).await;
        context.set_timer(timer_unit, LISTING_INTERVAL);
        let (removed_units, names) = (std::mem::take(&mut self.removed_units), listing?);

        let duplicate = names.windows(2).find(|pair| pair[0] == pair[1]);
        context.checker.check_equal("duplicates in listing", &path, None, duplicate)?;
        let permanent_units = (0..context.run.count_generators())
            .map(|creator| UnitId { creator, number: PERMANENT_FILE_NUMBER });
        for unit in permanent_units.chain(removed_units) {
            let (name, file) = plan_file(&context.run, unit);
            let (expected, actual) =
                (unit.number == PERMANENT_FILE_NUMBER, names.binary_search(&name).is_ok());
            context.checker.check_equal("presence in listing", &file.path, expected, actual)?;
        }
        Ok(())
    }

    async fn tear_down(&mut self, context: &mut Context<B>) -> Checked {
        let (_, file) = plan_file(&context.run, context.get_unit_id(PERMANENT_FILE_NUMBER));
        context.checker.remove_file(Operation::Unlink, &file.path).await
    }
}
