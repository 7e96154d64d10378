//! The first rows of an order, and the row count of each value. See journal/counts-and-order.md.
//!
//! Nodes return sort keys and addresses. The coordinator merges them, and then takes the values.

use std::sync::Arc;

use bytes::Bytes;
use pinrank_core::api::MAX_K;
use pinrank_core::{Error, Result};
use serde::{Deserialize, Serialize};

use super::Operation;

/// The limit on the compared values of a result.
pub const MAX_KEY_BYTES: usize = 64 << 20;
/// A sort key pads each string by up to half of this, and adds a byte to each of its blocks.
const KEY_PADDING_BYTES: usize = 80;
const KEY_BLOCK_BYTES: usize = 32;

/// Requests a summary of the live rows that match `filter`.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AggregateRows {
    pub filter: Option<Arc<str>>,
    pub aggregation: Aggregation,
    /// A larger output is replaced by its size. Release 0.3.0 refuses this field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_reply_bytes: Option<usize>,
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
    /// Returns the summary. If that exceeds `max_bytes`, returns an empty one followed by its size.
    pub fn encode(&self, max_bytes: Option<usize>) -> Result<Bytes> {
        let byte_count = postcard::experimental::serialized_size(self).map_err(Error::internal)?;
        let bytes = match max_bytes.is_some_and(|max_bytes| byte_count > max_bytes) {
            true => postcard::to_stdvec(&(Self::default(), byte_count)),
            false => postcard::to_extend(self, Vec::with_capacity(byte_count)),
        };
        bytes.map(Bytes::from).map_err(Error::internal)
    }

    /// Returns the number of rows in `bytes`, or else the size of the summary that they replace.
    pub fn decode_header(bytes: &[u8]) -> Result<Result<usize, usize>> {
        let ((_, row_count), remainder): ((u64, usize), _) =
            postcard::take_from_bytes(bytes).map_err(Error::internal)?;
        if row_count > 0 || remainder.is_empty() {
            return Ok(Ok(row_count));
        }
        postcard::from_bytes(remainder).map(Err).map_err(Error::internal)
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
    /// Sorts `rows`, and leaves those that belong in a summary. A count fails if they exceed a limit.
    ///
    /// An order ends with the row that exceeds [`MAX_KEY_BYTES`], because rows of other segments may
    /// displace it. A result that needs a later row has all of these, and so fails [`Self::check_keys`].
    pub fn reduce_rows(&self, rows: &mut Vec<KeyedRow>) -> Result<()> {
        // The stable sort merges sorted runs in linear time.
        rows.sort();
        match *self {
            Self::Sort { limit, .. } => {
                rows.truncate(limit as usize);
                rows.truncate(count_rows_within_limit(rows) + 1);
                Ok(())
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
                self.check_keys(rows)
            }
        }
    }

    /// Refuses a result whose `rows` exceed [`MAX_KEY_BYTES`].
    pub fn check_keys(&self, rows: &[KeyedRow]) -> Result<()> {
        if count_rows_within_limit(rows) < rows.len() {
            let field = if matches!(self, Self::Sort { .. }) { "order_by" } else { "count_by" };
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

/// Returns how many of the first `rows` have values of at most [`MAX_KEY_BYTES`].
fn count_rows_within_limit(rows: &[KeyedRow]) -> usize {
    let mut byte_count = 0;
    let is_within_limit = |row: &&KeyedRow| {
        let unpadded_bytes = row.sort_key.len().saturating_sub(KEY_PADDING_BYTES);
        byte_count += unpadded_bytes * KEY_BLOCK_BYTES / (KEY_BLOCK_BYTES + 1);
        byte_count <= MAX_KEY_BYTES
    };
    rows.iter().take_while(is_within_limit).count()
}
