//! The bodies and results of every public call. Their JSON form is the public interface.

mod acknowledgment;
mod actions;
mod backup;
mod call_fields;
mod columns;
mod display;
mod encoding;
mod erasure;
mod history;
mod id_lists;
mod id_syntax;
mod import;
mod json_schema;
mod lineage;
mod lost_rows;
mod read;
mod results;
mod upgrade;

pub use acknowledgment::*;
pub use actions::*;
pub use backup::*;
pub use call_fields::parse_json_with_field;
pub use columns::DEFAULT_ID_COLUMN;
pub use display::TableDisplay;
pub use encoding::{MAX_JSON_TREE_BYTES, parse_json, parse_json_with_limit, parse_time};
pub use erasure::*;
pub use history::*;
pub use id_lists::{MAX_LISTED_ID_BYTES, MAX_LISTED_IDS, count_listed_ids, truncate_listed_ids};
pub use id_syntax::IdSyntax;
pub use import::*;
pub use json_schema::ActionSchema;
pub use lineage::*;
pub use lost_rows::*;
pub use read::{MAX_K, MAX_QUERY_COUNT, MAX_REQUEST_BYTES, MAX_RESULT_ROWS, ReadRequest};
pub use results::*;
pub use upgrade::{NodeFormatLevel, UpgradeStatus};
