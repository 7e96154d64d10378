//! The metrics of the coordinator's requests to search nodes.

use std::sync::LazyLock;

use prometheus::{IntCounter, register_int_counter};

fn register_counter(name: &str, help: &str) -> IntCounter {
    register_int_counter!(format!("pinrank_scatter_{name}_total"), help)
        .expect("the name is unique")
}

pub(super) static MESSAGES: LazyLock<IntCounter> =
    LazyLock::new(|| register_counter("messages", "Messages sent to search nodes"));
pub(super) static PARTS: LazyLock<IntCounter> =
    LazyLock::new(|| register_counter("parts", "Parts of requests in those messages"));
pub(super) static HEDGES: LazyLock<IntCounter> =
    LazyLock::new(|| register_counter("hedges", "Parts repeated because a node was slow"));
pub(super) static REFUSALS: LazyLock<IntCounter> =
    LazyLock::new(|| register_counter("refusals", "Parts that failed or found a segment loading"));
pub(super) static SECOND_ROUNDS: LazyLock<IntCounter> =
    LazyLock::new(|| register_counter("second_rounds", "Queries for which a quota was too small"));
