//! The traces of `logmerge bench replay`, as the calls of a mount. `call` is the time of one system call.
//!
//! Several clients each run a workflow engine, whose jobs use the other clients. `ENGINE_COUNT` (2) sets their number.

use std::collections::HashMap;
use std::time::Duration;

use logmerge_fs::{AttributeChanges, Directory, File, FileType, InodeNumber, RenameMode, Result, TimeChange};
use serde_json::Value;

use crate::harness::{CLIENT_COUNT, Harness, read_variable};
use crate::mount::Mount;

enum Descriptor {
    /// Has the file position.
    File(File, u64),
    Directory(Box<Directory>),
}

/// The last component of a path.
struct Position {
    parent: InodeNumber,
    name: String,
    inode: Result<(InodeNumber, FileType)>,
}

/// Looks up each component of `path`. The last one may be absent.
async fn walk_path(mount: &Mount, start: InodeNumber, path: &str, follows_symlink: bool) -> Result<Position> {
    let file_system = &mount.file_system;
    let mut position = Position { parent: start, name: ".".into(), inode: Ok((start, FileType::Directory)) };
    let mut names = path.split('/').filter(|name| !["", "."].contains(name)).peekable();
    while let Some(name) = names.next() {
        let parent = position.inode?.0;
        let inode = if name == ".." {
            Ok((file_system.get_parent(parent).await?, FileType::Directory))
        } else {
            let entry = file_system.lookup_for_walk(parent, name.as_ref(), false).await;
            entry.map(|entry| (entry.attributes.inode, entry.attributes.file_type))
        };
        position = match inode {
            Ok((symlink, FileType::Symlink)) if follows_symlink || names.peek().is_some() => {
                let target = file_system.read_link(symlink).await?.display().to_string();
                Box::pin(walk_path(mount, parent, &target, true)).await?
            }
            _ => Position { parent, name: name.into(), inode },
        };
    }
    Ok(position)
}

async fn open_position(mount: &Mount, position: Position, flags: &str) -> Result<Descriptor> {
    let file_system = &mount.file_system;
    let file = match position.inode {
        Ok((inode, FileType::Directory)) => {
            return Ok(Descriptor::Directory(file_system.open_directory(inode).await?.into()));
        }
        Ok((inode, _)) => {
            let file = file_system.open(inode).await?;
            if flags.contains("TRUNC") {
                file.set_size(0).await?;
            }
            file
        }
        Err(_) if flags.contains("CREATE") => {
            file_system.open_or_create(position.parent, position.name, 0o644).await?.0
        }
        Err(error) => return Err(error),
    };
    let offset = if flags.contains("APPEND") { file.get_size().await? } else { 0 };
    Ok(Descriptor::File(file, offset))
}

async fn use_descriptor(mount: &Mount, call: &str, descriptor: &mut Descriptor, count: u64) -> Result<()> {
    match (call, descriptor) {
        ("seek", Descriptor::File(_, offset)) => *offset = count,
        ("read", Descriptor::File(file, offset)) => {
            *offset += file.read_at(*offset, count as usize + 1).await?.len() as u64
        }
        ("write", Descriptor::File(file, offset)) => {
            file.write_at(*offset, &vec![1; count as usize]).await?;
            *offset += count;
        }
        ("fstat", Descriptor::File(file, _)) => _ = mount.file_system.get_attributes(file.inode()).await?,
        ("fstat", Descriptor::Directory(directory)) => {
            _ = mount.file_system.get_attributes(directory.inode()).await?
        }
        ("readdir", Descriptor::Directory(directory)) => drop(directory.read_entries(0, usize::MAX).await?),
        ("fsync", _) => _ = mount.file_system.commit().await?,
        _ => {}
    }
    Ok(())
}

/// Has the format of a line of a trace, without the node.
async fn make_call(
    (mount, root): (&Mount, InodeNumber),
    descriptors: &mut HashMap<u64, Descriptor>,
    call: &str,
    arguments: &[Value],
) -> Result<()> {
    let file_system = &mount.file_system;
    let get_text = |index: usize| arguments[index].as_str().unwrap();
    let walk_argument =
        async |index, follows_symlink| walk_path(mount, root, get_text(index), follows_symlink).await;
    match (call, arguments[0].as_u64()) {
        ("open", Some(number)) => {
            descriptors
                .insert(number, open_position(mount, walk_argument(1, true).await?, get_text(2)).await?);
        }
        ("close", Some(number)) => drop(descriptors.remove(&number)),
        (_, Some(number)) => {
            let count = arguments.get(1).and_then(Value::as_u64).unwrap_or(0);
            if let Some(descriptor) = descriptors.get_mut(&number) {
                use_descriptor(mount, call, descriptor, count).await?
            }
        }
        ("stat" | "lstat", _) => {
            _ = file_system.get_attributes(walk_argument(0, call == "stat").await?.inode?.0).await?
        }
        ("access", _) => _ = walk_argument(0, true).await?.inode?,
        ("readlink", _) => drop(file_system.read_link(walk_argument(0, false).await?.inode?.0).await?),
        ("chmod" | "utime", _) => {
            let changes = match call {
                "chmod" => AttributeChanges { permissions: Some(0o755), ..Default::default() },
                _ => AttributeChanges { mtime: Some(TimeChange::Now), ..Default::default() },
            };
            file_system.set_attributes(walk_argument(0, true).await?.inode?.0, changes).await?;
        }
        ("mkdir", _) => {
            if let Position { parent, name, inode: Err(_) } = walk_argument(0, false).await? {
                file_system.mkdir(parent, name, 0o755).await?;
            }
        }
        ("symlink", _) => {
            let Position { parent, name, .. } = walk_argument(1, false).await?;
            file_system.symlink(parent, name, get_text(0), None).await?;
        }
        ("rmdir" | "unlink", _) => {
            let Position { parent, name, inode } = walk_argument(0, false).await?;
            inode?;
            file_system.remove_entry(parent, name.as_ref(), call == "rmdir", None).await?;
        }
        ("rename", _) => {
            let (source, target) = (walk_argument(0, false).await?, walk_argument(1, false).await?);
            file_system
                .rename(source.parent, source.name, target.parent, target.name, RenameMode::Replace)
                .await?;
        }
        _ => panic!("unknown call (call={call})"),
    }
    Ok(())
}

/// `limits` are the mean milliseconds of a call, and the lock requests and commits of one replay. `failure_count` calls of the trace fail on any
/// file system, apart from `mkdir` of an existing name.
async fn replay_trace(name: &str, failure_count: usize, limits: [f64; 3]) {
    let text = std::fs::read_to_string(format!("../logmerge-bench/traces/{name}.jsonl")).unwrap();
    let steps: Vec<(usize, HashMap<String, Value>)> =
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let (harness, engine_count) = (&Harness::start([]).await, read_variable("ENGINE_COUNT", 2));
    let run_engine = async |engine_index: usize, seed| {
        if engine_index >= engine_count {
            return;
        }
        let path = format!("node-{engine_index}/work/{seed}");
        let root = harness.get_mount(engine_index).file_system.create_dir(path).await.unwrap();
        let (mut descriptors, mut actual_failure_count) = (HashMap::new(), 0);
        for (node, step) in &steps {
            let offset = node.checked_sub(1).map_or(0, |job| 1 + job % (*CLIENT_COUNT - 1));
            let mount = harness.get_mount((engine_index + offset) % *CLIENT_COUNT);
            let (call, arguments) = step.iter().next().unwrap();
            let arguments = arguments.as_array().map_or(std::slice::from_ref(arguments), Vec::as_slice);
            let result =
                harness.time_call("call", make_call((mount, root), &mut descriptors, call, arguments)).await;
            actual_failure_count += usize::from(result.is_err());
        }
        assert_eq!(actual_failure_count, failure_count);
    };
    let costs = harness.measure_units(name, 1, Duration::ZERO, 1, run_engine).await;
    let [mean_millis, request_count, commit_count] = limits;
    // The costs are for each client, also for those that run no engine.
    let engine_share = engine_count as f64 / *CLIENT_COUNT as f64;
    costs.assert_at_most(&[
        ("mean_call", mean_millis),
        ("client_lock_requests", request_count * engine_share),
        ("client_commits", commit_count * engine_share),
    ]);
}

#[tokio::test(start_paused = true)]
async fn cwltool_trace_stays_within_its_costs() {
    replay_trace("cwltool", 102, [0.7, 470.0, 68.0]).await;
}

#[tokio::test(start_paused = true)]
async fn snakemake_trace_stays_within_its_costs() {
    replay_trace("snakemake", 432, [0.45, 590.0, 62.0]).await;
}

#[tokio::test(start_paused = true)]
async fn toil_trace_stays_within_its_costs() {
    replay_trace("toil", 488, [0.5, 1750.0, 80.0]).await;
}
