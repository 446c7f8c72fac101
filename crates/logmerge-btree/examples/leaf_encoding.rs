//! Measures stored bytes per file, and build and decode time, on synthetic trees.
//!
//! `cargo run --release -p logmerge-btree --example leaf_encoding`

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use logmerge_btree::*;
use logmerge_format::*;
use rand::prelude::*;

const FILE_COUNT: u64 = 60_000;
const REPEAT_COUNT: usize = 7;
const TASK_FILE_NAMES: [&str; 8] = [
    ".command.sh",
    ".command.run",
    ".command.begin",
    ".command.log",
    ".command.out",
    ".command.err",
    ".command.trace",
    ".exitcode",
];
const EXTENSIONS: [&str; 6] = ["fastq.gz", "bam", "bam.bai", "vcf.gz", "metrics.txt", "fastqc.html"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum DataSet {
    /// Task directories of 20 empty files.
    Pipeline,
    /// The same with 1 KiB of random data in each file.
    PipelineWithData,
    /// Sample names from 600 writers in one directory.
    SharedSamples,
    /// Names of 32 random hex digits from 600 writers in one directory.
    SharedHex,
}

struct Generator {
    random: StdRng,
    items: Vec<Item>,
    time: HybridTime,
    next_inodes: Vec<u64>,
}

impl Generator {
    fn push_item(&mut self, key: Key, value: Bytes) {
        // 600 clients commit every 2 s.
        self.items.push(Item {
            key,
            sequence: self.time / 2_000_000_000 % 1_000_000 * 600,
            value: Some(value),
        });
    }

    /// Each writer creates about 67 files a second. The create, write and rename are 20 to 200 µs apart.
    fn create_inode(
        &mut self,
        directory: InodeNumber,
        name: &str,
        mode: u32,
        size_bytes: u64,
    ) -> InodeNumber {
        let writer_count = self.next_inodes.len();
        let next_inode = self.next_inodes.choose_mut(&mut self.random).unwrap();
        *next_inode += 1;
        let inode = InodeNumber(*next_inode);
        self.time += self.random.random_range(0..30_000_000 / writer_count as u64);
        let mut time = self.time;
        let [atime, mtime, ctime] = [(); 3].map(|()| {
            time += self.random.random_range(20_000..200_000);
            time.into()
        });
        let attributes = InodeValue { mode, uid: 1_000, gid: 1_000, link_count: 1, ..Default::default() };
        let value = InodeValue { size_bytes, allocated_bytes: size_bytes, atime, mtime, ctime, ..attributes };
        self.push_item(Key::for_inode(inode), value.encode());
        let entry = EntryValue { inode: inode.0, file_type: (mode >> 12) as u8 };
        self.push_item(Key::for_entry(directory, name.as_bytes()), entry.encode());
        if size_bytes > 0 {
            let contents: Bytes = (0..size_bytes).map(|_| self.random.random::<u8>()).collect();
            self.push_item(Key::for_data(inode, 0), Chunk::from(contents).encode());
        }
        inode
    }

    fn create_task_directory(&mut self) -> InodeNumber {
        let name = format!("{:030x}", self.random.random::<u128>() >> 8);
        let directory = self.create_inode(InodeNumber::ROOT, &name, 0o040_755, 0);
        let ctime = self.time + self.random.random_range(0..600_000_000);
        let value = Some(DirectoryTimeValue { ctime, mtime: ctime.into() }.encode());
        self.items.push(Item { key: Key::for_directory_time(directory), sequence: ctime, value });
        directory
    }
}

fn generate_items(data_set: DataSet) -> Vec<Item> {
    let is_shared = matches!(data_set, DataSet::SharedSamples | DataSet::SharedHex);
    let next_inodes = (1..=if is_shared { 600 } else { 1 }).map(|group| group << 16).collect();
    let mut generator = Generator {
        random: StdRng::seed_from_u64(1),
        items: Vec::new(),
        time: 1_800_000_000_000_000_000,
        next_inodes,
    };
    let (mut directory, mut sample) = (InodeNumber::ROOT, 0);
    for index in (0..FILE_COUNT as usize).map(|index| index % 20) {
        if index == 0 && !is_shared {
            directory = generator.create_task_directory();
        }
        if index == 0 || is_shared {
            sample = generator.random.random_range(0..100_000_000);
        }
        let name = match TASK_FILE_NAMES.get(index) {
            Some(name) if !is_shared => name.to_string(),
            _ if data_set == DataSet::SharedHex => format!("{:032x}", generator.random.random::<u128>()),
            _ => format!("SRR{sample:08}_L{:03}.{}", index / 6, EXTENSIONS[index % 6]),
        };
        let size_bytes = if data_set == DataSet::PipelineWithData { 1_024 } else { 0 };
        generator.create_inode(directory, &name, 0o100_644, size_bytes);
    }
    generator.items.sort_by(|left, right| left.key.cmp(&right.key));
    generator.items.dedup_by(|left, right| left.key == right.key);
    generator.items
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), BlockError> {
    println!("| Data set | Leaf KiB | Bytes/file | Build ns/file | Decode ns/file |\n|---|---|---|---|---|");
    for data_set in [DataSet::Pipeline, DataSet::SharedSamples, DataSet::SharedHex, DataSet::PipelineWithData]
    {
        let items = generate_items(data_set);
        for leaf_size_kib in [4, 16, 64] {
            let options = TreeOptions { leaf_size_bytes: leaf_size_kib << 10, parent_size_bytes: 16 << 10 };
            let (mut stored_bytes, mut build_time, mut decode_time) = (0, Duration::MAX, Duration::MAX);
            for _ in 0..REPEAT_COUNT {
                let mut store = MemoryBlockStore::new();
                let reader = NodeReader::new(Arc::new(store.clone()));
                let start = Instant::now();
                let root = insert_items(&reader, &mut store, None, &items, options).await?;
                build_time = build_time.min(start.elapsed());
                stored_bytes = root.stored_bytes;
                let start = Instant::now();
                let mut cursor = Cursor::new(&reader, Some(root), KeyRange::for_all_keys(), 0);
                while cursor.next_leaf().await?.is_some() {}
                decode_time = decode_time.min(start.elapsed());
            }
            let [bytes, build, decode] = [stored_bytes.into(), build_time.as_nanos(), decode_time.as_nanos()]
                .map(|total| total as f64 / FILE_COUNT as f64);
            println!("| {data_set:?} | {leaf_size_kib} | {bytes:.1} | {build:.0} | {decode:.0} |");
        }
    }
    Ok(())
}
