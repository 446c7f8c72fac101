mod cluster;
mod corruption;
mod image;
mod lost_nodes;
mod snapshots;
