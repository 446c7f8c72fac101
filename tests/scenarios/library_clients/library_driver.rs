//! Runs one `logmerge-fs` call for each line of standard input, and prints one line with its result.
//!
//! Usage: `library_driver CLUSTER_TOML`.

use std::collections::HashMap;
use std::time::Duration;

use futures::StreamExt;
use logmerge_fs::{Caller, File, FileLock, FileSystem, LockOwner, Result};
use tokio::io::{AsyncBufReadExt, BufReader};

fn parse_number(word: &str) -> u64 {
    word.parse().expect("the argument is not a number")
}

/// Returns `length` copies of the first byte of `fill`.
fn build_data(fill: &str, length: &str) -> Vec<u8> {
    vec![fill.as_bytes()[0]; parse_number(length) as usize]
}

fn build_lock(owner: &str) -> FileLock {
    FileLock::for_whole_file(LockOwner::Flock(parse_number(owner)), true)
}

async fn run_command(
    file_system: &FileSystem,
    files: &mut HashMap<String, File>,
    words: &[&str],
) -> Result<String> {
    match *words {
        ["write", path, fill, length] => file_system.write(path, build_data(fill, length)).await?,
        ["read", path] => return Ok(file_system.read(path).await?.len().to_string()),
        ["mkdir", path] => drop(file_system.create_dir_all(path).await?),
        ["rename", from, to] => file_system.rename_path(from, to).await?,
        ["remove", path] => file_system.remove_file(path).await?,
        ["rmdir", path] => file_system.remove_dir(path).await?,
        ["open", path] => drop(files.insert(path.into(), file_system.open_path(path).await?)),
        ["drop", path] => drop(files.remove(path)),
        ["append", path, fill, length] => {
            return Ok(files[path].append(&build_data(fill, length)).await?.to_string());
        }
        ["write_at", path, offset, fill, length] => {
            files[path].write_at(parse_number(offset), &build_data(fill, length)).await?
        }
        ["read_at", path, offset, length] => {
            let data = files[path].read_at(parse_number(offset), parse_number(length) as usize).await?;
            return Ok(data.len().to_string());
        }
        ["set_size", path, size] => drop(files[path].set_size(parse_number(size)).await?),
        ["punch", path, offset, length] => {
            files[path].punch_hole(parse_number(offset), parse_number(length)).await?
        }
        ["seek_data", path, offset] => {
            return Ok(files[path].seek_data(parse_number(offset)).await?.to_string());
        }
        ["seek_hole", path, offset] => {
            return Ok(files[path].seek_hole(parse_number(offset)).await?.to_string());
        }
        ["sync", path] => drop(files[path].sync().await?),
        ["lock", path, owner] => files[path].lock(build_lock(owner), std::future::pending()).await?,
        ["try_lock", path, owner] => return Ok(files[path].try_lock(build_lock(owner)).await?.to_string()),
        ["unlock", path, owner] => files[path].unlock(build_lock(owner)).await?,
        ["commit"] => drop(file_system.commit().await?),
        ["close"] => file_system.close().await?,
        ["fence_count"] => return Ok(file_system.fence_count().to_string()),
        // Reads `directory/0` and up through `buffered`, and processes each result for `milliseconds`.
        ["read_buffered", directory, file_count, concurrency, milliseconds] => {
            let mut results = futures::stream::iter(0..parse_number(file_count))
                .map(|index| file_system.read(format!("{directory}/{index}")))
                .buffered(parse_number(concurrency) as usize);
            while let Some(result) = results.next().await {
                result?;
                tokio::time::sleep(Duration::from_millis(parse_number(milliseconds))).await;
            }
        }
        // Copies `source/0` and up to `target/`, with `concurrency` reads ahead of the write.
        ["copy_buffered", source, target, file_count, concurrency] => {
            let mut results = futures::stream::iter(0..parse_number(file_count))
                .map(|index| async move { (index, file_system.read(format!("{source}/{index}")).await) })
                .buffered(parse_number(concurrency) as usize);
            while let Some((index, result)) = results.next().await {
                file_system.write(format!("{target}/{index}"), result?).await?;
            }
        }
        _ => panic!("unknown command (words={words:?})"),
    }
    Ok(String::new())
}

#[tokio::main(worker_threads = 3)]
async fn main() -> Result<()> {
    let file_system =
        FileSystem::connect_with_config(std::env::args().nth(1).expect("CLUSTER_TOML is missing")).await?;
    let (mut files, mut lines) = (HashMap::new(), BufReader::new(tokio::io::stdin()).lines());
    while let Ok(Some(line)) = lines.next_line().await {
        let words = Vec::from_iter(line.split_whitespace());
        let (file_system, words) = match words[..] {
            ["caller", id, ..] => {
                (file_system.with_caller(Caller { id: parse_number(id) as u32, uid: 0 }), &words[2..])
            }
            _ => (file_system.clone(), &words[..]),
        };
        let (timeout, words) = match *words {
            ["timeout_us", microseconds, ..] => {
                (Duration::from_micros(parse_number(microseconds)), &words[2..])
            }
            _ => (Duration::from_secs(100), words),
        };
        match tokio::time::timeout(timeout, run_command(&file_system, &mut files, words)).await {
            Ok(Ok(output)) => println!("ok {output}"),
            Ok(Err(error)) => println!("error kind={:?} is_retryable={}", error.kind(), error.is_retryable()),
            Err(_) => println!("cancelled"),
        }
    }
    Ok(())
}
