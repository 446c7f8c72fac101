use super::faults::{Fault, FaultyBackend};
use super::*;
use crate::aged_tree::run_on_aged_tree;

/// Returns the JSON report of a run without failures.
pub(super) async fn run_cleanly(args: BenchArgs) -> serde_json::Value {
    let summary = run_on_aged_tree(&args, open_mounts(&args).unwrap(), None).await.unwrap();
    assert!(!summary.has_failures(), "{summary}");
    serde_json::json!(summary)
}

#[tokio::test]
async fn scan_reports_each_kind_of_wrong_answer() {
    let directory = TempDir::new().unwrap();
    let run_with_fault = async |command_line, fault| {
        let args = parse_args(command_line, &directory, 2);
        let backends = open_mounts(&args).unwrap().into_iter().map(|backend| FaultyBackend(backend, fault));
        let result = run_on_aged_tree(&args, backends.collect(), None).await;
        result.map_or_else(|error| error.to_string(), |summary| summary.to_string())
    };
    run_cleanly(parse_args("populate --items 1", &directory, 1)).await;
    for (command_line, fault, expected) in [
        ("scan", Fault::StaleSize, "wrong size"),
        ("scan", Fault::OmittedEntry, "wrong listing"),
        ("scan --seed 2", Fault::LostUnlink, "no aged tree"),
        ("populate", Fault::LostUnlink, "File exists"),
        ("scattered-delete --rounds 3 --share 0.4", Fault::LostUnlink, "too few files"),
        ("scattered-delete --rounds 2 --share 0.4", Fault::LostUnlink, "8000"),
        ("scan", Fault::LostUnlink, "wrong listing"),
    ] {
        let output = run_with_fault(command_line, fault).await;
        assert!(output.contains(expected), "fault={fault:?}\n{output}");
    }
}
