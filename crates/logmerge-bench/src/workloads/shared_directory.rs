//! `shared-directory`: all clients create files in one directory, and another client removes each at once.
//!
//! Each generator also keeps one permanent file there, which every listing must contain.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use rand::prelude::*;

use super::{Workload, is_remote_delete_audited, search_units};
use crate::backend::Backend;
use crate::checker::{Checked, ExpectedFile, Failed};
use crate::context::{Action, Context, RandomStream, Run, UnitId};
use crate::handoffs::{Request, UnitState};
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
    /// The files of the listing generator that were removed since its last listing, each with the generator that removed it.
    removed_units: Vec<(UnitId, u32)>,
}

impl<B: Backend> Workload<B> for SharedDirectory {
    fn list_shared_directories() -> Vec<String> {
        ["results", "results/batch-00", DIRECTORY].map(String::from).into()
    }

    fn identify_units(run: &Run, paths: HashSet<String>, max_unit_count: u64) -> Vec<(UnitId, String)> {
        let permanent_files = (0..run.count_generators())
            .map(|creator| UnitId { creator, number: PERMANENT_FILE_NUMBER })
            .map(|unit| (unit, plan_file(run, unit).1.path));
        let mut units: Vec<_> = permanent_files.filter(|(_, path)| paths.contains(path)).collect();
        units.extend(search_units(run, paths, max_unit_count, |unit| plan_file(run, unit).1.path));
        units
    }

    fn list_remote_changes(_: &Run, unit: UnitId) -> &'static [Action] {
        if unit.number == PERMANENT_FILE_NUMBER { &[] } else { &[Action::Delete] }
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
        context.send_handoff(unit, Action::Delete, UnitState::default());
        Ok(())
    }

    async fn serve_handoff(
        &mut self,
        context: &mut Context<B>,
        request: Request,
        arrival: Instant,
    ) -> Checked {
        let (_, file) = plan_file(&context.run, request.unit);
        context.checker.check_remote_file(&file, request.get_uncommitted_writer(), false, arrival).await?;
        context.checker.remove_file(Operation::UnlinkRemote, &file.path).await
    }

    async fn handle_reply(
        &mut self,
        context: &mut Context<B>,
        Request { unit, .. }: Request,
        peer: u32,
    ) -> Checked {
        context.record_committed_units(unit.number..unit.number + 1);
        if is_remote_delete_audited(&context.run, unit, peer)
            && !context.checker.check_remote_delete(&plan_file(&context.run, unit).1.path, peer).await?
        {
            return Err(Failed);
        }
        if context.index == LISTING_GENERATOR_INDEX {
            self.removed_units.push((unit, peer));
        }
        context.checker.statistics.record_deleted_unit();
        Ok(())
    }

    async fn handle_timer(&mut self, context: &mut Context<B>, timer_unit: UnitId) -> Checked {
        let path = format!("{}/{DIRECTORY}", context.run.directory);
        let listing = context.checker.list_directory(&path).await;
        context.set_timer(timer_unit, LISTING_INTERVAL);
        let (removed_units, names) = (std::mem::take(&mut self.removed_units), listing?);

        let duplicate = names.windows(2).find(|pair| pair[0] == pair[1]);
        context.checker.check_equal("duplicates in listing", &path, None, duplicate)?;
        for creator in 0..context.run.count_generators() {
            if context.generators_lost_before_load.binary_search(&creator).is_err() {
                let (name, file) = plan_file(&context.run, UnitId { creator, number: PERMANENT_FILE_NUMBER });
                let is_listed = names.binary_search(&name).is_ok();
                context.checker.check_equal("presence in listing", &file.path, true, is_listed)?;
            }
        }
        for (unit, deleter) in removed_units {
            let (name, file) = plan_file(&context.run, unit);
            if names.binary_search(&name).is_ok() {
                context.checker.record_missing_change("presence in listing", &file.path, deleter);
            }
        }
        Ok(())
    }

    async fn tear_down(&mut self, context: &mut Context<B>) -> Checked {
        let (_, file) = plan_file(&context.run, context.get_unit_id(PERMANENT_FILE_NUMBER));
        context.checker.remove_file(Operation::Unlink, &file.path).await
    }
}
