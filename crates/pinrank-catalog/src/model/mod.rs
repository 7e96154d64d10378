//! The data model: the subset of etcd's that pinrank uses.

mod range;
mod transaction;
mod value;
mod watch;

pub use range::{CatalogLeaseId, KeyRange, KeyValue, RangeQuery, RangeResult, Revision};
pub(crate) use transaction::CHECKSUM_OVERHEAD_BYTES;
pub use transaction::{
    Compare, CompareOperator, CompareTarget, MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATIONS,
    Operation, Transaction, TransactionResult,
};
pub use value::{
    Trailer, decode_record, decode_value, decode_versioned_value, encode_record, encode_value,
    encode_versioned_value, is_record,
};
pub use watch::{Event, WatchStream, WatchUpdate};
