//! Parses filters, and keeps the results for texts that recur.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::quality::{FixedState, RandomState};
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use pinrank_core::blocking::run_computation;
use pinrank_core::{KeyPredicate, Predicate, Result, TableSchema};

use super::slots::compute_weight;
use super::use_counts::UseCounts;
use crate::node::admission::PartPermit;
use crate::node::segments::cache::SEGMENT_IDLE_TIMEOUT;

/// A longer text is parsed on a blocking thread.
pub(crate) const MAX_INLINE_TEXT_BYTES: usize = 8192;
/// A parsed predicate takes up to about this many times the size of its text.
pub(crate) const PREDICATE_BYTES_PER_TEXT_BYTE: usize = 16;
/// The tokens and the syntax tree of a list of one-digit numbers take this many times its size.
const PARSE_BYTES_PER_TEXT_BYTE: usize = 130;
const CACHE_BYTES: u64 = 24 << 20;

/// A filter, and its division between the scan and the general evaluator.
pub(crate) struct ParsedFilter {
    pub predicate: Predicate,
    /// The conjuncts that a scan can evaluate on filter codes.
    pub keyed: Option<KeyPredicate>,
    /// The other conjuncts.
    pub residual: Option<Predicate>,
    pub text_bytes: usize,
    /// A restore removes columns, so schemas of equal width can bind a name differently.
    pub schema_hash: u64,
}

impl ParsedFilter {
    pub fn new(predicate: Predicate, text_bytes: usize, schema_hash: u64) -> Self {
        let (keyed, residual) = predicate.split_key_conjuncts();
        Self { predicate, keyed, residual, text_bytes, schema_hash }
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        self.text_bytes * PREDICATE_BYTES_PER_TEXT_BYTE
    }
}

pub(crate) struct FilterParser {
    /// By text and schema hash.
    filters: Cache<(Arc<str>, u64), Arc<ParsedFilter>, RandomState>,
    use_counts: UseCounts,
}

impl Default for FilterParser {
    fn default() -> Self {
        let filters = Cache::builder()
            .max_capacity(CACHE_BYTES)
            .time_to_idle(SEGMENT_IDLE_TIMEOUT)
            .weigher(|_, filter: &Arc<ParsedFilter>| compute_weight(filter.estimate_memory_bytes()))
            .eviction_policy(EvictionPolicy::lru())
            .build_with_hasher(RandomState::default());
        Self { filters, use_counts: UseCounts::default() }
    }
}

impl FilterParser {
    pub async fn parse_filter(
        &self,
        text: &Arc<str>,
        schema: &Arc<TableSchema>,
        permit: &PartPermit,
    ) -> Result<Arc<ParsedFilter>> {
        let schema_hash = hash_schema(schema);
        let key = (text.clone(), schema_hash);
        if let Some(filter) = self.filters.get(&key) {
            return Ok(filter);
        }
        let (text, schema, text_bytes) = (text.clone(), schema.clone(), text.len());
        let parse_permit = (text_bytes > MAX_INLINE_TEXT_BYTES).then(|| permit.create_child());
        if let Some(parse_permit) = &parse_permit {
            parse_permit.reserve_bytes(text_bytes * PARSE_BYTES_PER_TEXT_BYTE).await;
            // Another part may have parsed the text meanwhile.
            if let Some(filter) = self.filters.get(&key) {
                return Ok(filter);
            }
        }
        let parse = move || {
            let _permit = parse_permit;
            let predicate = Predicate::parse(&text, &schema)?;
            Ok(Arc::new(ParsedFilter::new(predicate, text_bytes, schema_hash)))
        };
        let filter = run_computation(text_bytes > MAX_INLINE_TEXT_BYTES, parse).await?;
        if self.use_counts.record_use(&key) > 1 {
            self.filters.insert(key, filter.clone());
        }
        Ok(filter)
    }
}

pub(crate) fn hash_schema(schema: &TableSchema) -> u64 {
    FixedState::default().hash_one((schema.stored_schema().fields(), schema.word_folding()))
}
