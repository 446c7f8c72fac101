//! Tests of planning, merging and splicing on an in-memory block store.

mod costs;
mod fixture;
mod model;
mod scale;
