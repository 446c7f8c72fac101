use super::*;
use crate::replay::run_replay;
use crate::summary::Summary;

fn replay_trace(text: &str, mounts: &[std::path::PathBuf]) -> anyhow::Result<Summary> {
    let trace = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&trace, text).unwrap();
    let args =
        BenchArgs { trace: Some(trace.path().into()), ..try_parse_args("replay --duration 1").unwrap() };
    run_replay(&args, mounts)
}

#[test]
fn recorded_traces_replay_with_the_expected_answers_and_leave_nothing() {
    for name in ["snakemake", "cwltool", "toil"] {
        let text =
            std::fs::read_to_string(format!("{}/traces/{name}.jsonl", env!("CARGO_MANIFEST_DIR"))).unwrap();
        let directory = TempDir::new().unwrap();
        let summary = replay_trace(&text, &vec![directory.path().into(); 2]).unwrap();
        assert!(
            !summary.has_failures() && summary.statistics.count_operations(Operation::Mkdir) > 0,
            "{summary}"
        );
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    }
}

/// The symlink leads to a file that exists only beside the run's directory, so the local replay does not find it.
#[test]
fn answer_that_differs_from_the_local_replay_is_wrong() {
    let directory = TempDir::new().unwrap();
    std::fs::write(directory.path().join("planted-file"), "").unwrap();
    let text = r#"[0, {"symlink": ["../../planted-file", "link"]}] [1, {"stat": "link"}]"#;
    let summary = replay_trace(text, &vec![directory.path().into(); 2]).unwrap();
    assert!(summary.to_string().contains("wrong result of Stat"), "{summary}");
}

#[test]
fn invalid_trace_is_rejected_before_any_file_is_created() {
    let directory = TempDir::new().unwrap();
    for (text, expected) in [
        ("", "no calls"),
        (r#"[0, {"unlink": "../file"}]"#, "must be relative"),
        (r#"[0, {"open": [0, "file", "WRITE"]}]"#, "WRITE"),
        (r#"[0, {"mount": "file"}]"#, "unknown variant"),
    ] {
        let error = replay_trace(text, &vec![directory.path().into(); 2]).unwrap_err();
        assert!(format!("{error:#}").contains(expected), "error={error:#}");
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}
