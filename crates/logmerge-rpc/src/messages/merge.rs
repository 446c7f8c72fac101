//! Messages between merge workers and the leader.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WorkerRequest {}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WorkerResponse {}
