//! Tests of the start decision, without processes.

mod raft;
mod simulation;
mod tables;
