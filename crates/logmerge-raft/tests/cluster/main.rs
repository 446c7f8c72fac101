//! Tests of whole clusters on a simulated network and disks, under a paused clock. `RUST_LOG` enables their logs.

mod data_directory;
mod half_failures;
mod harness;
mod history;
mod leadership;
mod random_faults;
mod restarts;
mod upgrades;
