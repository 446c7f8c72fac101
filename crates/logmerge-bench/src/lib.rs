//! Benchmark workloads for POSIX mounts and library clients.
