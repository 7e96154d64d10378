//! Search nodes and a coordinator in one process, over loopback sockets, against brute force.

mod admission;
mod background;
mod capacity;
mod exactness;
mod faults;
mod fixtures;
mod grouping;
mod loading;
mod memory;
mod recovery;
mod simulation;
