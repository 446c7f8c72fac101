//! Lists the files of a tree that pass a filter.

use std::io;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use logmerge_rpc::Transport;

use crate::walk::{WalkRequest, walk_tree};
use crate::{Match, ProgressCallback, Query, ScanError, ScanOptions, SkippedNames, run_on_held_view};

#[derive(Clone, Copy, Debug)]
pub struct FindOptions {
    /// Inclusive bounds on [`Match::depth`].
    pub min_depth: usize,
    pub max_depth: usize,
    /// Whether every match needs [`Match::attributes`]. Otherwise a file's inode is read only for the filter.
    pub needs_attributes: bool,
}

/// Passes the matches to `write_matches` in no particular order, on several threads, which it may block.
/// `transport` needs an administrator's credentials.
pub async fn find_files(
    transport: &Transport,
    query: &Query,
    FindOptions { min_depth, max_depth, needs_attributes }: FindOptions,
    options: &ScanOptions,
    write_matches: Arc<dyn Fn(Vec<Match>) -> io::Result<()> + Send + Sync>,
    report_progress: ProgressCallback<'_>,
) -> Result<SkippedNames, ScanError> {
    // All output is from one view. The threads of a cancelled attempt may still be running.
    let (attempt_count, writing_attempt) = (AtomicU32::new(0), Arc::new(OnceLock::new()));
    run_on_held_view(transport, |view, roots| {
        let has_earlier_output = writing_attempt.get().is_some();
        let (attempt_index, writing_attempt) = (attempt_count.fetch_add(1, Relaxed), writing_attempt.clone());
        let acquire_output = move || match *writing_attempt.get_or_init(|| attempt_index) == attempt_index {
            true => Ok(()),
            false => Err(ScanError::IncompleteOutput),
        };
        let (acquire_for_matches, write_matches) = (acquire_output.clone(), write_matches.clone());
        let request = WalkRequest {
            query: query.clone(),
            options: options.clone(),
            executor: transport.environment().executor,
            max_depth,
            max_path_depth: usize::MAX,
            needs_attributes,
            consume_matches: Box::new(move |mut matches| {
                matches.retain(|found| found.depth >= min_depth);
                if matches.is_empty() {
                    return Ok(());
                }
                acquire_for_matches()?;
                write_matches(matches).map_err(ScanError::Output)
            }),
        };
        async move {
            if has_earlier_output {
                return Ok(Err(ScanError::IncompleteOutput));
            }
            let result = walk_tree(view, roots, request, report_progress).await?;
            Ok(result.and_then(|skipped_names| acquire_output().map(|()| skipped_names)))
        }
    })
    .await?
}
