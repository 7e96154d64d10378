//! The coordinator, search and fetch roles, with the Flight and HTTP interfaces.

pub mod scatter;
pub mod search;
