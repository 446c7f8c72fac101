//! `append`: all clients append records to one file, each through a descriptor that stays open.

use std::collections::HashSet;
use std::time::Instant;

use super::Workload;
use super::log_records::{RECORD_BYTES, format_record, parse_record};
use crate::backend::{Backend, OpenMode};
use crate::checker::{Checked, Failed};
use crate::context::{Action, Context, Run, UnitId};
use crate::handoffs::Request;

const DIRECTORY: &str = "results/batch-00/logs";
const RECORDS_PER_READ: usize = 16_384;

fn format_path(run: &Run) -> String {
    format!("{}/{DIRECTORY}/trace.txt", run.directory)
}

pub(crate) struct Append<B: Backend>(Option<B::File>);

impl<B: Backend> Default for Append<B> {
    fn default() -> Self {
        Self(None)
    }
}

impl<B: Backend> Workload<B> for Append<B> {
    fn list_shared_directories() -> Vec<String> {
        ["results", "results/batch-00", DIRECTORY].map(String::from).into()
    }

    fn identify_units(_: &Run, _: HashSet<String>, _: u64) -> Vec<(UnitId, String)> {
        Vec::new()
    }

    fn list_remote_changes(_: &Run, _: UnitId) -> &'static [Action] {
        &[]
    }

    async fn create_shared_files(&mut self, context: &mut Context<B>) -> Checked {
        context.checker.open_file(&format_path(&context.run), OpenMode::CreateAndAppend).await.map(drop)
    }

    async fn set_up(&mut self, context: &mut Context<B>) -> Checked {
        self.0 = Some(context.checker.open_file(&format_path(&context.run), OpenMode::Append).await?);
        Ok(())
    }

    async fn create_unit(&mut self, context: &mut Context<B>, unit: UnitId) -> Checked {
        let file = self.0.as_mut().ok_or(Failed)?;
        context.checker.append_file(file, &format_path(&context.run), &format_record(unit)).await
    }

    async fn serve_handoff(&mut self, _: &mut Context<B>, _: Request, _: Instant) -> Checked {
        unreachable!("this workload sends no handoff")
    }

    async fn handle_reply(&mut self, _: &mut Context<B>, _: Request, _: u32) -> Checked {
        unreachable!("this workload sends no handoff")
    }

    async fn handle_timer(&mut self, _: &mut Context<B>, _: UnitId) -> Checked {
        unreachable!("this workload sets no timer")
    }

    /// The file must hold each generator's records intact, once and in order.
    async fn verify_shared_files(&mut self, context: &mut Context<B>, unit_count: u64) -> Checked {
        let Context { run, checker, .. } = context;
        let path = format_path(run);
        let mut file = checker.open_file(&path, OpenMode::Read).await?;
        let (mut record_counts, mut offset) = (vec![0; run.count_generators() as usize], 0);
        loop {
            let bytes =
                checker.read_file_at(&mut file, &path, offset, RECORDS_PER_READ * RECORD_BYTES).await?;
            if bytes.is_empty() {
                break;
            }
            for record in bytes.chunks(RECORD_BYTES) {
                let creator = parse_record(record).map_or(0, |unit| unit.creator) % run.count_generators();
                let count = &mut record_counts[creator as usize];
                checker.check_bytes(
                    &path,
                    offset,
                    &format_record(UnitId { creator, number: *count }),
                    record,
                )?;
                *count += 1;
                offset += RECORD_BYTES as u64;
            }
        }
        let live_counts = (0..).zip(record_counts).filter(|&(index, _)| !run.router.is_generator_lost(index));
        checker.check_equal("record count", &path, unit_count, live_counts.map(|(_, count)| count).sum())
    }

    async fn tear_down(&mut self, context: &mut Context<B>) -> Checked {
        self.0 = None;
        if context.index == 0 {
            context
                .checker
                .remove_file(crate::statistics::Operation::Unlink, &format_path(&context.run))
                .await?;
        }
        Ok(())
    }
}
