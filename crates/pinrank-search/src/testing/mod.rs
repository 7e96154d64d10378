//! A cluster in one process, for the tests of this crate and of the crates that use it.

pub mod cluster;
pub mod table;
