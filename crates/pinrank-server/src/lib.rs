//! The coordinator, search and fetch roles, with the Flight and HTTP interfaces.
