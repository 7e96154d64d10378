//! Tests of the commit path and of compaction, through `TableWriter`.

mod barred_ids;
mod benchmarks;
mod bulk_loads;
mod compaction;
mod erasures;
mod feeds;
mod forwarding;
mod harness;
mod history;
mod idle_tables;
mod import_progress;
mod import_records;
mod large_merges;
mod late_copies;
mod model;
mod outcomes;
mod races;
mod repeats;
mod semantics;
mod simulation;
mod starvation;
mod table_identity;
mod takedowns;
mod updates;
mod upgrades;
mod write_memory;
