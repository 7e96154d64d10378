//! Seeded mutation fuzzing of the decoders of requests, messages and stored files.
//!
//! `PINRANK_FUZZ_ITERATIONS` sets the number of inputs for each decoder, and `PINRANK_FUZZ_SEED`
//! selects other inputs.

mod allocator;
mod fuzzer;
mod messages;
mod requests;
mod samples;
mod segment_memory;
mod stored_formats;
