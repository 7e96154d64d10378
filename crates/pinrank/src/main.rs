//! The pinrank command line.

fn main() {}
