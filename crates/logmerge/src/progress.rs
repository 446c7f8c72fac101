//! What a long command shows while it waits.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use logmerge_admin::AdminClient;
use logmerge_rpc::messages::ClusterStatus;

const REDRAW_INTERVAL: Duration = Duration::from_millis(200);

/// Returns a line that is drawn on standard error, if that is a terminal, until it is dropped.
pub fn create_spinner(message: &'static str) -> ProgressBar {
    let style =
        ProgressStyle::with_template("{spinner} {elapsed} {wide_msg}").expect("the template is valid");
    let spinner = ProgressBar::new_spinner().with_style(style).with_message(message);
    spinner.enable_steady_tick(REDRAW_INTERVAL);
    spinner
}

/// Shows the result of `describe_remaining_work` until it is `None`, and returns that status.
pub async fn wait_with_progress(
    admin: &AdminClient,
    mut describe_remaining_work: impl FnMut(&ClusterStatus) -> Option<String>,
) -> anyhow::Result<ClusterStatus> {
    let spinner = create_spinner("waiting for the leader");
    admin
        .wait_for_status(|status| {
            describe_remaining_work(status).map(|text| spinner.set_message(text)).is_none()
        })
        .await
}
