//! Identifiers, schemas, errors, requests, predicates and the score function.

pub mod api;
mod assignments;
pub mod blocking;
pub mod decoded_size;
mod error;
mod file;
mod huge_pages;
mod id;
pub mod ipc;
mod json;
pub mod memory_limit;
pub mod memory_pool;
mod metrics;
mod predicate;
mod row_id;
pub mod row_size;
mod scalar;
mod schema;
mod score;

pub use assignments::Assignments;
pub use error::{Error, ErrorCode, Result};
pub use file::{
    BlobHandle, FileId, FileRef, GroupId, MAX_BLOB_BYTES, TableTag, compute_checksum,
    extend_checksum,
};
pub use huge_pages::advise_huge_pages;
pub use id::{
    ClusterId, CommitId, CursorId, LeaseId, NodeId, SnapshotId, TableId, TokenId, UploadId,
};
pub use json::{
    JsonRowWriter, NO_IDS_KEY, convert_value, describe_json_error, format_id_column, format_values,
    parse_exact_json, parse_json_value,
};
pub use predicate::{
    ColumnKeys, EvaluationCache, KeyColumn, KeyCondition, KeyDictionary, KeyLease, KeyPage,
    KeyPredicate, MAX_PREDICATE_BYTES, Postings, PostingsBuilder, Predicate, SortOrder, TermColumn,
    WordFolding, count_values, end_step, find_term_function,
};
pub use row_id::{
    IdType, MAX_ID_BYTES, MAX_ID_LIST_BYTES, RowId, RowIdRef, RowIds, RowIdsBuilder, positional_ids,
};
pub use scalar::is_utc_zone;
pub use schema::{
    MAX_DIMENSION, MAX_LEAF_COUNT, MAX_VECTOR_COLUMN_COUNT, TableSchema, VectorColumn,
    copy_pandas_type, create_vector_array, get_pandas_type, restore_struct_nulls,
};
pub use score::{Metric, compare_ranks, compute_cosine, compute_score};
