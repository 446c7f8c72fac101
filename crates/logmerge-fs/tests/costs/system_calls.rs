//! The time of each system call on a file that another client has made, in each state of that file's locks.
//!
//! A round trip and a sync each take one step. The caller has looked up the directory, and has made the same call in
//! other directories before.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::harness::Harness;
use crate::mount::Mount;

const STEP: Duration = Duration::from_millis(2);
const REPETITION_COUNT: usize = 4;

#[derive(Clone, Copy, Debug)]
enum LockState {
    /// The creator has unmounted. The floor is one round trip, and one more for the items.
    Unlocked,
    /// The floor is two round trips.
    Committed,
    /// The floor is five round trips and three syncs, with those of the witnesses.
    Uncommitted,
}

/// Each call, and its most steps in each [`LockState`].
const STEP_LIMITS: [(&str, [u32; 3]); 14] = [
    ("stat", [4, 2, 8]),
    ("read", [4, 2, 8]),
    ("readdir", [3, 2, 8]),
    ("ls -l", [5, 2, 8]),
    ("readlink", [4, 2, 8]),
    ("absent", [1, 2, 2]),
    ("unlink", [4, 2, 8]),
    ("rename", [4, 2, 8]),
    ("link", [4, 2, 8]),
    ("create", [1, 2, 2]),
    ("mkdir", [1, 2, 2]),
    ("rmdir", [4, 2, 8]),
    ("chmod", [4, 2, 8]),
    ("rm -r", [8, 4, 10]),
];

async fn make_call(mount: &Mount, call: &str, directory: &str) {
    let [file, symlink, subdirectory, absent] =
        ["file", "symlink", "subdirectory", "absent"].map(|name| format!("{directory}/{name}"));
    match call {
        "stat" => assert_eq!(mount.get_attributes(&file).await.size_bytes, 100),
        "read" => mount.check_file(&file, 100).await,
        "readdir" => assert_eq!(mount.list_directory(directory).await.len(), 3),
        "ls -l" => {
            for path in mount.list_directory(directory).await {
                mount.get_attributes(&path).await;
            }
        }
        "readlink" => assert_eq!(mount.read_symlink(&symlink).await, "file"),
        "absent" => assert!(!mount.is_present(&absent).await),
        "unlink" => mount.remove_entry(&file, false).await,
        "rename" => mount.rename_file(&file, &absent).await,
        "link" => mount.create_link(&file, &absent).await,
        "create" => mount.write_file(&absent, 100).await,
        "mkdir" => mount.create_directory(&absent).await,
        "rmdir" => mount.remove_entry(&subdirectory, true).await,
        "chmod" => mount.set_permissions(&file, 0o400).await,
        "rm -r" => mount.remove_tree(directory).await,
        _ => panic!("unknown call (call={call})"),
    }
}

async fn count_steps(
    harness: &Harness,
    caller: &Mount,
    call: &str,
    state: LockState,
    directory: &str,
) -> u32 {
    let creator = Mount::connect(&harness.cluster).await;
    creator.create_directory(directory).await;
    assert!(caller.is_present(directory).await);
    creator.write_file(&format!("{directory}/file"), 100).await;
    creator.create_symlink("file", &format!("{directory}/symlink")).await;
    creator.create_directory(&format!("{directory}/subdirectory")).await;
    match state {
        LockState::Unlocked => creator.file_system.close().await.unwrap(),
        LockState::Committed => drop(creator.file_system.commit().await.unwrap()),
        LockState::Uncommitted => {}
    }
    let start_time = Instant::now();
    Box::pin(make_call(caller, call, directory)).await;
    let step_count = start_time.elapsed().div_duration_f64(STEP).ceil() as u32;
    creator.file_system.close().await.unwrap();
    caller.file_system.commit().await.unwrap();
    sleep(STEP).await;
    step_count
}

#[tokio::test(start_paused = true)]
async fn system_calls_stay_within_their_round_trips() {
    let (harness, mut exceeded) = (&Harness::start([]).await, Vec::new());
    for (call, limits) in STEP_LIMITS {
        // A merge during or just before a call would make it read the new main tree. The periodic cut can come at any time.
        harness.cluster.set_merge_paused(false).await;
        harness.cluster.merge_and_wait().await;
        harness.cluster.set_merge_paused(true).await;
        let mut report = format!("{call:8}");
        for state in [LockState::Unlocked, LockState::Committed, LockState::Uncommitted] {
            let (caller, root) = (Mount::connect(&harness.cluster).await, format!("{call} {state:?}"));
            // The caller gets credit of each kind, and connects to the stores.
            caller.file_system.write(&root, [0; 8192]).await.unwrap();
            caller.file_system.commit().await.unwrap();
            caller.file_system.remove_file(&root).await.unwrap();
            caller.file_system.create_dir(&root).await.unwrap();
            let mut step_counts = Vec::new();
            for index in 0..REPETITION_COUNT {
                step_counts
                    .push(count_steps(harness, &caller, call, state, &format!("{root}/{index}")).await);
            }
            report += &format!(" {state:?}={step_counts:?}");
            exceeded.extend(
                (step_counts[REPETITION_COUNT - 1] > limits[state as usize]).then_some((call, state)),
            );
            caller.file_system.close().await.unwrap();
        }
        println!("{report}");
    }
    assert!(exceeded.is_empty(), "calls are over their limits (calls={exceeded:?})");
}
