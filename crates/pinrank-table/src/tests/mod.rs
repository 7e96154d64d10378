//! Tests of the log, leases and garbage collection, on segments that consist only of metadata.

mod checkpoints;
mod dropped_blocklist;
mod expiry;
pub(crate) mod fixture;
mod gc;
mod leases;
mod log;
mod outages;
mod scale;
mod simulation;
