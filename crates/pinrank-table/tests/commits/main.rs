//! Tests of the commit path and of compaction, through `TableWriter`.

mod barred_ids;
mod benchmarks;
mod compaction;
mod feeds;
mod forwarding;
mod harness;
mod model;
mod races;
mod repeats;
mod semantics;
mod simulation;
mod takedowns;
