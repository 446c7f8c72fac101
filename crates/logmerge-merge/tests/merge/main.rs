//! Tests of planning, merging and splicing on an in-memory block store.

mod costs;
mod fixture;
mod inline_data;
mod model;
mod scale;
