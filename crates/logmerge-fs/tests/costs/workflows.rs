//! The sharing patterns of several workflow engines. `task` is the time that all nodes spend in the calls of one task.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::join_all;
use rand::prelude::*;
use tokio::time::{Instant, sleep};

use crate::harness::{CLIENT_COUNT, Harness};
use crate::mount::Mount;

/// The clients that submit all tasks.
const HEAD_COUNT: usize = 2;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

struct Task<'a> {
    harness: &'a Harness,
    index: u64,
    hash: String,
    random: RefCell<StdRng>,
    busy_time: Cell<Duration>,
}

impl Task<'_> {
    fn get_head(&self) -> &Mount {
        self.harness.get_mount(self.index as usize % HEAD_COUNT)
    }

    fn choose_worker(&self) -> &Mount {
        self.harness.get_mount(self.random.borrow_mut().random_range(HEAD_COUNT..*CLIENT_COUNT))
    }

    async fn time_calls<T>(&self, calls: impl Future<Output = T>) -> T {
        let (start_time, output) = (Instant::now(), Box::pin(calls).await);
        self.busy_time.set(self.busy_time.get() + start_time.elapsed());
        output
    }

    /// Half of the stages start at once, and the others after up to 40 ms in a queue.
    async fn run_stage(&self, calls: impl Future<Output = ()>) {
        let delay_millis = self.random.borrow_mut().random_range(0..80_u64).saturating_sub(40);
        sleep(Duration::from_millis(delay_millis)).await;
        self.time_calls(calls).await;
    }

    /// The head polls for `path` meanwhile.
    async fn run_polled_stage(&self, path: &str, calls: impl Future<Output = ()>) {
        let poll = async {
            while !self.time_calls(self.get_head().is_present(path)).await {
                sleep(POLL_INTERVAL).await;
            }
        };
        tokio::join!(self.run_stage(calls), poll);
    }
}

/// `limits` are the mean milliseconds and the lock requests of a task.
async fn run_workflow(name: &str, directories: &[&str], limits: [f64; 2], run_task: impl AsyncFn(&Task<'_>)) {
    let harness = &Harness::start(directories.iter().map(|path| path.to_string())).await;
    let run_unit = async |_, index: u64| {
        let mut random = StdRng::seed_from_u64(index);
        let hash = format!("{:016x}", random.random::<u64>());
        let task = Task { harness, index, hash, random: random.into(), busy_time: Cell::default() };
        Box::pin(run_task(&task)).await;
        harness.record_latency("task", task.busy_time.get());
    };
    let costs = harness.measure_units(name, 20, Duration::from_millis(400), 1, run_unit).await;
    costs.assert_at_most(&[("mean_task", limits[0]), ("client_lock_requests", limits[1])]);
}

/// As in Nextflow: a directory for each step, inputs as symlinks, and outputs published as hard links.
#[tokio::test(start_paused = true)]
async fn step_directories_stay_within_their_costs() {
    let run_task = async |task: &Task<'_>| {
        let (head, mut input) = (task.get_head(), None::<String>);
        for step_index in 0..2 {
            let directory = format!("work/{}/{}{step_index}", &task.hash[step_index..][..1], task.hash);
            let (worker, to_path) = (task.choose_worker(), |name: &str| format!("{directory}/{name}"));
            let output = to_path(&format!("S{}.bam", task.index));
            let submit = async {
                head.create_directories(&directory).await;
                head.write_file(&to_path(".command.sh"), 300).await;
                head.write_file(&to_path(".command.run"), 3000).await;
            };
            task.time_calls(submit).await;
            let execute = async {
                worker.check_file(&to_path(".command.run"), 3000).await;
                worker.write_file(&to_path(".command.begin"), 0).await;
                worker.check_file(&to_path(".command.sh"), 300).await;
                if let Some(input) = &input {
                    worker.create_symlink(input, &to_path("input.bam")).await;
                    worker.check_file(&worker.read_symlink(&to_path("input.bam")).await, 20_000).await;
                }
                worker.write_file(&to_path(".command.log"), 500).await;
                worker.write_file(&output, 20_000).await;
                worker.write_file(&to_path(".exitcode"), 1).await;
            };
            task.run_polled_stage(&to_path(".exitcode"), execute).await;
            let publish = async {
                head.check_file(&to_path(".exitcode"), 1).await;
                assert_eq!(head.find_files(&directory, false).await.len(), 6);
                head.create_link(&output, &format!("results/S{}.{step_index}.bam", task.index)).await;
            };
            task.time_calls(publish).await;
            input = Some(output);
        }
    };
    run_workflow("step directories", &["work", "results"], [100.0, 15.0], run_task).await;
}

/// As in Snakemake: a directory for each rule, which all samples share, and marker files.
#[tokio::test(start_paused = true)]
async fn rule_directories_stay_within_their_costs() {
    let run_task = async |task: &Task<'_>| {
        let (head, mut input) = (task.get_head(), None::<String>);
        for rule in ["mapped", "sorted"] {
            let (worker, output) = (task.choose_worker(), format!("{rule}/S{}.bam", task.index));
            let [script, marker] =
                ["sh", "finished"].map(|suffix| format!("jobs/{rule}.{}.{suffix}", task.index));
            let submit = async {
                assert!(!head.is_present(&output).await);
                head.write_file(&script, 1500).await;
                head.set_permissions(&script, 0o755).await;
            };
            task.time_calls(submit).await;
            let execute = async {
                worker.check_file(&script, 1500).await;
                if let Some(input) = &input {
                    worker.check_file(input, 3000).await;
                }
                worker.write_file(&output, 3000).await;
                worker.write_file(&marker, 0).await;
            };
            task.run_polled_stage(&marker, execute).await;
            let finish = async {
                head.set_permissions(&output, 0o444).await;
                for path in [&marker, &script].into_iter().chain(&input) {
                    head.remove_entry(path, false).await;
                }
            };
            task.time_calls(finish).await;
            input = Some(output);
        }
    };
    run_workflow("rule directories", &["jobs", "mapped", "sorted"], [107.0, 22.0], run_task).await;
}

/// As in Cromwell: nested directories, inputs and outputs as hard links, and a recursive removal.
#[tokio::test(start_paused = true)]
async fn nested_directories_stay_within_their_costs() {
    let run_task = async |task: &Task<'_>| {
        let (head, [worker, reader, remover]) = (task.get_head(), [(); 3].map(|()| task.choose_worker()));
        let root = format!("executions/{}", task.hash);
        let to_path = |name: &str| format!("{root}/call-align/{name}");
        let submit = async {
            head.create_directories(&to_path("execution")).await;
            head.create_directories(&to_path("inputs/1")).await;
            head.write_file(&format!("{root}/reads.fq"), 2000).await;
            head.create_link(&format!("{root}/reads.fq"), &to_path("inputs/1/reads.fq")).await;
            head.write_file(&to_path("execution/script"), 1000).await;
        };
        task.time_calls(submit).await;
        let execute = async {
            worker.check_file(&to_path("execution/script"), 1000).await;
            worker.write_file(&to_path("execution/stdout"), 100).await;
            worker.check_file(&to_path("inputs/1/reads.fq"), 2000).await;
            worker.write_file(&to_path("execution/out.bam"), 3000).await;
            worker.create_directory(&to_path("execution/glob")).await;
            worker.create_link(&to_path("execution/out.bam"), &to_path("execution/glob/out.bam")).await;
            worker.write_file(&to_path("execution/rc.tmp"), 2).await;
            worker.rename_file(&to_path("execution/rc.tmp"), &to_path("execution/rc")).await;
        };
        task.run_polled_stage(&to_path("execution/rc"), execute).await;
        task.time_calls(head.check_file(&to_path("execution/rc"), 2)).await;
        task.run_stage(async {
            assert_eq!(reader.find_files(&to_path("execution/glob"), true).await.len(), 1)
        })
        .await;
        task.run_stage(remover.remove_tree(&root)).await;
    };
    run_workflow("nested directories", &["executions"], [65.0, 12.5], run_task).await;
}

/// A consumer lists its queue, and claims a message by renaming it.
#[tokio::test(start_paused = true)]
async fn message_queues_stay_within_their_costs() {
    let run_task = async |task: &Task<'_>| {
        let consumer_index = task.index as usize * 7 % *CLIENT_COUNT;
        let (producer, consumer) = (task.choose_worker(), task.harness.get_mount(consumer_index));
        let queue = format!("node-{consumer_index}/work");
        let [temporary, ready, claimed] =
            ["tmp", &queue, "claimed"].map(|path| format!("{path}/{}.json", task.hash));
        let produce = async {
            producer.write_file(&temporary, 700).await;
            producer.rename_file(&temporary, &ready).await;
        };
        task.time_calls(produce).await;
        let consume = async {
            assert!(consumer.list_directory(&queue).await.contains(&ready));
            consumer.rename_file(&ready, &claimed).await;
            consumer.check_file(&claimed, 700).await;
            consumer.remove_entry(&claimed, false).await;
        };
        task.run_stage(consume).await;
    };
    run_workflow("message queues", &["tmp", "claimed"], [44.0, 7.0], run_task).await;
}

#[tokio::test(start_paused = true)]
async fn scatter_and_gather_stay_within_their_costs() {
    const PART_COUNT: usize = 4;
    let run_task = async |task: &Task<'_>| {
        let (directory, [splitter, gatherer]) =
            (format!("samples/{}", task.hash), [(); 2].map(|()| task.choose_worker()));
        let split = async {
            splitter.create_directory(&directory).await;
            for index in 0..PART_COUNT {
                splitter.write_file(&format!("{directory}/chunk-{index}.fq"), 2500).await;
            }
        };
        task.time_calls(split).await;
        let process_chunk = async |index| {
            let worker = task.choose_worker();
            worker.check_file(&format!("{directory}/chunk-{index}.fq"), 2500).await;
            worker.write_file(&format!("{directory}/part-{index}.tmp"), 900).await;
            worker
                .rename_file(
                    &format!("{directory}/part-{index}.tmp"),
                    &format!("{directory}/part-{index}.vcf"),
                )
                .await;
        };
        join_all((0..PART_COUNT).map(|index| task.run_stage(process_chunk(index)))).await;
        let gather = async {
            assert_eq!(gatherer.find_files(&directory, true).await.len(), 2 * PART_COUNT);
            gatherer.write_file(&format!("{directory}.vcf"), 3600).await;
            gatherer.remove_tree(&directory).await;
        };
        task.run_stage(gather).await;
    };
    run_workflow("scatter and gather", &["samples"], [138.0, 22.0], run_task).await;
}

/// One node keeps writing in a directory that others read meanwhile, so it needs back whatever they take.
#[tokio::test(start_paused = true)]
async fn monitored_directories_stay_within_their_costs() {
    let run_task = async |task: &Task<'_>| {
        let (directory, writer) = (format!("runs/{}", task.hash), task.choose_worker());
        let [status, temporary] = ["status", "status.new"].map(|name| format!("{directory}/{name}"));
        task.time_calls(writer.create_directory(&directory)).await;
        for cycle_index in 0..4 {
            let (reader, tile) = (task.choose_worker(), format!("{directory}/cycle-{cycle_index}.bcl"));
            let write_cycle = async {
                writer.write_file(&tile, 2000).await;
                writer.write_file(&temporary, 50).await;
                writer.rename_file(&temporary, &status).await;
            };
            task.run_stage(write_cycle).await;
            let read_cycle = async {
                reader.check_file(&status, 50).await;
                reader.check_file(&tile, 2000).await;
            };
            task.run_stage(read_cycle).await;
        }
    };
    run_workflow("monitored directories", &["runs"], [67.0, 11.5], run_task).await;
}
