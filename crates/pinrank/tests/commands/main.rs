//! The client commands, run as processes against `pinrank cluster up`.

mod administration;
mod blobs;
mod connection;
mod export;
mod feeds;
mod harness;
mod import;
mod resume;
mod rows;
mod schema_changes;
mod stored_tables;
