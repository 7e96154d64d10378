//! The first rows of an order, and the row count of each value. See journal/counts-and-order.md.
//!
//! Nodes return sort keys and addresses. The coordinator merges them, and then takes the values.

use std::sync::Arc;

use bytes::Bytes;
use pinrank_core::api::MAX_K;
use pinrank_core::{Error, Result};
use serde::{Deserialize, Serialize};

use super::Operation;

/// The limit on the sort keys of a result.
pub const MAX_KEY_BYTES: usize = 64 << 20;

/// Requests a summary of the live rows that match `filter`.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AggregateRows {
    pub filter: Option<Arc<str>>,
    pub aggregation: Aggregation,
}

/// What [`AggregateRows`] returns.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum Aggregation {
    /// The first rows in an order.
    Sort {
        /// The text of the order.
        order_by: Arc<str>,
        /// The number of rows.
        limit: u64,
    },
    /// The first row of each value, with the number of its rows.
    Count {
        /// The index of a column of the table.
        column: usize,
    },
}

impl Operation for AggregateRows {
    const METHOD: &'static str = "search.aggregate_rows";
    /// An encoded [`Aggregate`].
    type Output = Bytes;

    fn get_payload(output: &mut Bytes) -> Option<&mut Bytes> {
        Some(output)
    }
}

/// The summary of some segments.
#[derive(Default, Serialize, Deserialize)]
pub struct Aggregate {
    pub match_count: u64,
    pub rows: Vec<KeyedRow>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyedRow {
    pub sort_key: Box<[u8]>,
    /// The segment's index in the snapshot, and the position.
    pub address: (u32, u32),
    /// The number of rows that it stands for.
    pub count: u64,
}

impl Aggregate {
    pub fn encode(&self) -> Result<Bytes> {
        postcard::to_stdvec(self).map(Bytes::from).map_err(Error::internal)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        postcard::from_bytes(bytes).map_err(Error::internal)
    }

    /// Adds the summary of other segments.
    pub fn merge(&mut self, mut other: Self, aggregation: &Aggregation) -> Result<()> {
        self.match_count += other.match_count;
        self.rows.append(&mut other.rows);
        aggregation.check_match_count(self.match_count)?;
        aggregation.reduce_rows(&mut self.rows)
    }
}

impl Aggregation {
    /// Sorts `rows`, and leaves those that belong in a summary. It fails if they exceed a limit.
    pub fn reduce_rows(&self, rows: &mut Vec<KeyedRow>) -> Result<()> {
        // The stable sort merges sorted runs in linear time.
        rows.sort();
        let field = match *self {
            Self::Sort { limit, .. } => {
                rows.truncate(limit as usize);
                "order_by"
            }
            Self::Count { .. } => {
                rows.dedup_by(|row, first| {
                    let is_equal = row.sort_key == first.sort_key;
                    first.count += if is_equal { row.count } else { 0 };
                    is_equal
                });
                if rows.len() > MAX_K {
                    return Err(Error::invalid_argument(format!(
                        "count_by: the rows have more than the limit of {MAX_K} distinct values; \
                         select fewer with where"
                    )));
                }
                "count_by"
            }
        };
        if rows.iter().map(|row| row.sort_key.len()).sum::<usize>() > MAX_KEY_BYTES {
            return Err(Error::invalid_argument(format!(
                "{field}: the compared values of the result exceed the limit of {MAX_KEY_BYTES} \
                 bytes; select fewer rows"
            )));
        }
        Ok(())
    }

    /// Refuses an order of too many rows, given that at least `match_count` match.
    pub fn check_match_count(&self, match_count: u64) -> Result<()> {
        match *self {
            Self::Sort { limit, .. } if limit.min(match_count) > MAX_K as u64 => {
                Err(Error::invalid_argument(format!(
                    "order_by: only the first {MAX_K} rows of an order can be read, but more match; \
                     set a lower limit, or select fewer with where"
                )))
            }
            _ => Ok(()),
        }
    }
}
