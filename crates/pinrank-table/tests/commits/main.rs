//! Tests of the commit path and of compaction, through `TableWriter`.

mod benchmarks;
mod compaction;
mod forwarding;
mod harness;
mod model;
mod races;
mod semantics;
mod simulation;
