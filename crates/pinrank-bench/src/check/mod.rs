//! Decides whether answers are right. Nothing here shares code with the server, on purpose.
//!
//! [`OrderChecker`] and [`check_rows`] see every row as it arrives. [`History`] later compares what
//! all machines saw with the writers' acknowledgments, and [`verify_samples`] looks for missing rows.

mod evidence;
mod history;
mod oracle;
mod order;
mod rows;
mod score;
#[cfg(test)]
mod tests;

pub use self::evidence::CommitBounds;
pub use self::history::History;
pub use self::oracle::verify_samples;
#[cfg(test)]
pub use self::oracle::{OracleQuery, rank_rows};
pub use self::order::{OrderChecker, RankingDigest};
pub use self::rows::{RowSummary, check_rows};
pub use self::score::{Scorer, compute_squared_norm};
