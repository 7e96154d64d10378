//! The client and its assembler against real fetch services and mock coordinators.

mod benchmark;
mod cluster;
mod coordinator;
mod faults;
mod proxy;
mod service;
mod streams;
mod writes;
