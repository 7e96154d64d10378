//! Tests of several nodes with real sockets and disks and an in-memory catalog.

mod benchmark;
mod bucket;
mod caches;
mod confirmation;
mod conformance;
mod deletion;
mod faults;
mod harness;
mod minio;
mod reconstruction;
mod replication;
mod scale;
mod simulation;
