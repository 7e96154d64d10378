//! Compare-and-swap transactions.

use std::collections::BTreeSet;

use bytes::Bytes;
use pinrank_core::{Error, Result};

use super::{CatalogLeaseId, KeyRange, KeyValue, RangeQuery, RangeResult, Revision};

/// The limit on a transaction's compares, and on the operations of each branch (etcd's default).
pub const MAX_TRANSACTION_OPERATIONS: usize = 128;

/// The limit on the total size of a transaction's keys and values (etcd's default is 1.5 MiB).
pub const MAX_TRANSACTION_BYTES: usize = 1400 * 1024;

/// What the client adds to each value and operand. [`MAX_TRANSACTION_BYTES`] does not count it.
pub(crate) const CHECKSUM_OVERHEAD_BYTES: usize = 5;

/// The field of a key that a [`Compare`] tests, with the operand. An absent key has 0 for its
/// revisions, and fails every comparison of its value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CompareTarget {
    /// [`KeyValue::create_revision`].
    CreateRevision(Revision),
    /// [`KeyValue::mod_revision`].
    ModRevision(Revision),
    /// [`KeyValue::value`] of a single key, in byte order. A checksum follows each stored value, so
    /// the order of two values is unspecified if one is a proper prefix of the other.
    Value(Bytes),
}

/// The required relation of the stored field to the operand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CompareOperator {
    /// The field equals the operand.
    Equal,
    /// The field is greater than the operand.
    Greater,
    /// The field is less than the operand.
    Less,
    /// The field differs from the operand.
    NotEqual,
}

/// A condition that every key in `range` must meet. An empty range is tested as one absent key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Compare {
    /// The keys to test.
    pub range: KeyRange,
    /// The required relation.
    pub operator: CompareOperator,
    /// The field and the operand.
    pub target: CompareTarget,
}

impl Compare {
    /// Tests one field of `key`.
    pub fn new(key: impl Into<String>, operator: CompareOperator, target: CompareTarget) -> Self {
        Self { range: KeyRange::key(key), operator, target }
    }

    /// Requires that `key` does not exist.
    pub fn absent(key: impl Into<String>) -> Self {
        Self::create_revision(key, 0)
    }

    /// Requires that `key` exists.
    pub fn present(key: impl Into<String>) -> Self {
        Self::new(key, CompareOperator::Greater, CompareTarget::CreateRevision(0))
    }

    /// Requires that `key` was created at `revision`; 0 requires that it is absent.
    pub fn create_revision(key: impl Into<String>, revision: Revision) -> Self {
        Self::new(key, CompareOperator::Equal, CompareTarget::CreateRevision(revision))
    }

    /// Requires that `key` was last written at `revision`; 0 requires that it is absent.
    pub fn mod_revision(key: impl Into<String>, revision: Revision) -> Self {
        Self::new(key, CompareOperator::Equal, CompareTarget::ModRevision(revision))
    }

    /// Requires that `key` exists and holds `value`.
    pub fn value(key: impl Into<String>, value: impl Into<Bytes>) -> Self {
        Self::new(key, CompareOperator::Equal, CompareTarget::Value(value.into()))
    }

    /// Requires that no existing key in `range` was written after `revision`.
    /// Deletions are not detected.
    pub fn unmodified_since(range: KeyRange, revision: Revision) -> Self {
        let target = CompareTarget::ModRevision(revision + 1);
        Self { range, operator: CompareOperator::Less, target }
    }
}

/// One step of a transaction. It observes the steps before it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Reads a range, without paging.
    Get(RangeQuery),
    /// Writes a key.
    Put {
        /// The key.
        key: String,
        /// The new value.
        value: Bytes,
        /// The lease to attach the key to. If it has ended, the transaction is `LEASE_LOST`.
        lease: Option<CatalogLeaseId>,
    },
    /// Deletes every key in a range.
    Delete(KeyRange),
}

impl Operation {
    /// Reads `key`.
    pub fn get(key: impl Into<String>) -> Self {
        Self::Get(RangeQuery::new(KeyRange::key(key)))
    }

    /// Reads every key that starts with `prefix`.
    pub fn get_prefix(prefix: impl Into<String>) -> Self {
        Self::Get(RangeQuery::new(KeyRange::prefix(prefix)))
    }

    /// Writes `key` and detaches it from any lease.
    pub fn put(key: impl Into<String>, value: impl Into<Bytes>) -> Self {
        Self::Put { key: key.into(), value: value.into(), lease: None }
    }

    /// Writes `key` and attaches it to `lease`.
    pub fn put_with_lease(
        key: impl Into<String>,
        value: impl Into<Bytes>,
        lease: CatalogLeaseId,
    ) -> Self {
        Self::Put { key: key.into(), value: value.into(), lease: Some(lease) }
    }

    /// Deletes `key` if it exists.
    pub fn delete(key: impl Into<String>) -> Self {
        Self::Delete(KeyRange::key(key))
    }

    /// Deletes every key that starts with `prefix`.
    pub fn delete_prefix(prefix: impl Into<String>) -> Self {
        Self::Delete(KeyRange::prefix(prefix))
    }

    fn count_bytes(&self) -> usize {
        match self {
            Self::Get(RangeQuery { range, .. }) | Self::Delete(range) => {
                range.start.len() + range.end.len()
            }
            Self::Put { key, value, .. } => key.len() + value.len(),
        }
    }
}

/// Atomically runs `success` if all `compares` hold, and `failure` otherwise.
/// A branch must not put a key twice, or both put and delete it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Transaction {
    /// The conditions.
    pub compares: Vec<Compare>,
    /// The operations to run if every condition holds.
    pub success: Vec<Operation>,
    /// The operations to run otherwise.
    pub failure: Vec<Operation>,
}

impl Transaction {
    /// Creates a transaction with an empty `failure` branch.
    pub fn new(
        compares: impl IntoIterator<Item = Compare>,
        success: impl IntoIterator<Item = Operation>,
    ) -> Self {
        Self {
            compares: Vec::from_iter(compares),
            success: Vec::from_iter(success),
            failure: Vec::new(),
        }
    }

    /// Sets the `failure` branch.
    pub fn with_failure(self, failure: impl IntoIterator<Item = Operation>) -> Self {
        Self { failure: Vec::from_iter(failure), ..self }
    }

    /// Returns whether neither branch writes.
    pub fn is_read_only(&self) -> bool {
        self.iter_operations().all(|operation| matches!(operation, Operation::Get(_)))
    }

    /// Enforces etcd's limits, so that every backend refuses the same transactions.
    pub(crate) fn validate(&self) -> Result<()> {
        self.check_limits(MAX_TRANSACTION_BYTES)
    }

    /// Like [`Self::validate`], for a transaction that a server has received.
    pub(crate) fn validate_with_checksums(&self) -> Result<()> {
        // The remainder of etcd's limit holds the checksums and the reads of compared keys.
        self.check_limits(1536 * 1024)
    }

    fn check_limits(&self, max_size: usize) -> Result<()> {
        let count = self.compares.len().max(self.success.len()).max(self.failure.len());
        if count > MAX_TRANSACTION_OPERATIONS {
            return Err(Error::invalid_argument(format!(
                "catalog transaction has {count} compares or operations; \
                 the limit is {MAX_TRANSACTION_OPERATIONS}"
            )));
        }
        let compare_sizes = self.compares.iter().map(|compare| match &compare.target {
            CompareTarget::Value(value) => compare.range.start.len() + value.len(),
            _ => compare.range.start.len(),
        });
        let size: usize =
            self.iter_operations().map(Operation::count_bytes).chain(compare_sizes).sum();
        if size > max_size {
            return Err(Error::invalid_argument(format!(
                "catalog transaction has {size} bytes; the limit is {max_size}"
            )));
        }
        validate_branch(&self.success)?;
        validate_branch(&self.failure)
    }

    fn iter_operations(&self) -> impl Iterator<Item = &Operation> {
        self.success.iter().chain(&self.failure)
    }
}

fn validate_branch(operations: &[Operation]) -> Result<()> {
    let mut written_keys = BTreeSet::new();
    for operation in operations {
        let Operation::Put { key, .. } = operation else { continue };
        if key.is_empty() {
            return Err(Error::invalid_argument("catalog transaction writes an empty key"));
        }
        let is_deleted = operations
            .iter()
            .any(|other| matches!(other, Operation::Delete(range) if range.contains(key)));
        if is_deleted || !written_keys.insert(key) {
            return Err(Error::invalid_argument(format!(
                "catalog transaction writes key '{key}' more than once"
            )));
        }
    }
    Ok(())
}

/// The outcome of a [`Transaction`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TransactionResult {
    /// Whether every compare held.
    pub succeeded: bool,
    /// The revision after the transaction, which is the `mod_revision` of the keys it wrote.
    pub revision: Revision,
    /// One result for each [`Operation::Get`] of the branch that ran, in order.
    pub reads: Vec<RangeResult>,
}

impl TransactionResult {
    /// Returns the first entry of `reads[read_index]`.
    pub fn get_entry(&self, read_index: usize) -> Option<&KeyValue> {
        self.reads.get(read_index)?.entries.first()
    }
}
