//! Tests of the configuration file, and of the system and simulated runtimes.

mod config;
mod disk;
mod network;
