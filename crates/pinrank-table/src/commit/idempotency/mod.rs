//! Applies each write at most once, however often its request ID is repeated.

pub(super) mod fence;
pub(super) mod fingerprint_keys;
pub(super) mod import_records;
pub(super) mod list_quota;
pub(super) mod previous_release;
pub(super) mod replaced_schemas;
pub(super) mod request_log;
pub(super) mod write_identity;
