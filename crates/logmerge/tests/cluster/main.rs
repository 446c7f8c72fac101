//! End-to-end tests of the `logmerge` command, with real processes, sockets, disks and FUSE mounts.

mod bench;
mod crashes;
mod credentials;
mod faults;
mod files;
mod fixture;
mod invalid_input;
mod isolation;
mod lifecycle;
mod load;
mod monitoring;
mod posix;
mod quotas;
mod repair;
mod scans;
mod server_restarts;
mod service_manager;
mod shutdown;
mod snapshots;
mod stored_cluster;
mod unmount;
mod upgrades;
mod write_errors;
