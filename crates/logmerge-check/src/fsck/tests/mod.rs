mod cluster;
mod corruption;
mod image;
