//! Store node and replicating block client.
