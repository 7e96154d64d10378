//! The Rust client and the ordered assembler.
