//! Search nodes and a coordinator in one process, over loopback sockets, against brute force.

mod cluster;
mod exactness;
mod faults;
mod loading;
mod table;
