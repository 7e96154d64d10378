//! The interface to one catalog endpoint. Timeouts, retries and failover belong to the client.

use std::time::Duration;

use async_trait::async_trait;
use pinrank_core::Error;

use crate::{
    CatalogLeaseId, KeyRange, Operation, RangeQuery, RangeResult, Revision, Transaction,
    TransactionResult, WatchStream,
};

#[async_trait]
pub(crate) trait Backend: Send + Sync {
    /// Sends `request` so that it is applied at most once. May never complete.
    async fn call(&self, request: &Request) -> CallResult<Response>;

    /// Opens a watch. The stream ends on any failure, and may stall.
    async fn watch(&self, range: &KeyRange, from_revision: Revision) -> CallResult<WatchStream>;

    /// Runs `queries`, whose revisions another endpoint has reached. The result of a query without a
    /// revision may be stale.
    async fn read_history(&self, queries: &[RangeQuery]) -> CallResult<Response> {
        let reads = Transaction::new([], queries.iter().cloned().map(Operation::Get));
        self.call(&Request::Transact(reads)).await
    }

    /// Returns the number of connections so far. Each may have reached another server.
    fn get_connection_count(&self) -> u64 {
        0
    }

    /// Lists the alarms that this endpoint knows. Only etcd has any.
    async fn list_alarms(&self) -> CallResult<Vec<String>> {
        Ok(Vec::new())
    }

    /// Returns `None` for an endpoint without a Raft log.
    async fn get_log_position(&self) -> CallResult<Option<LogPosition>> {
        Ok(None)
    }
}

/// etcd's ID of one of its members. It is 0 for any other server.
pub(crate) type MemberId = u64;

/// The members of an etcd cluster, ordered by ID. It is empty for any other server.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct MemberList {
    pub(crate) cluster_id: u64,
    pub(crate) members: Vec<Member>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Member {
    pub(crate) id: MemberId,
    /// The `HOST:PORT` of each advertised client URL. A member that has never started has none.
    pub(crate) addresses: Vec<String>,
    pub(crate) is_voter: bool,
}

/// A member's revision, and the index up to which its Raft log was committed just afterwards.
#[derive(Clone, Copy)]
pub(crate) struct LogPosition {
    pub(crate) revision: Revision,
    pub(crate) index: i64,
}

#[derive(Clone, Debug)]
pub(crate) enum Request {
    Read(RangeQuery),
    Transact(Transaction),
    GrantLease { ttl_seconds: u32 },
    RenewLease(CatalogLeaseId),
    GetLeaseTtl(CatalogLeaseId),
    RevokeLease(CatalogLeaseId),
    Compact(Revision),
    ListMembers,
}

impl Request {
    /// Returns whether this is a read of keys, which etcd answers without an entry in its log.
    pub(crate) fn is_read(&self) -> bool {
        match self {
            Self::Transact(transaction) => transaction.is_read_only(),
            request => matches!(request, Self::Read(_)),
        }
    }

    /// Returns the name used in errors and metrics.
    pub(crate) fn name(&self) -> &'static str {
        match self {
            Self::Read(_) => "read",
            Self::Transact(transaction) if transaction.is_read_only() => "read",
            Self::Transact(_) => "write",
            Self::GrantLease { .. } => "grant_lease",
            Self::RenewLease(_) => "renew_lease",
            Self::GetLeaseTtl(_) => "get_lease_ttl",
            Self::RevokeLease(_) => "revoke_lease",
            Self::Compact(_) => "compact",
            Self::ListMembers => "list_members",
        }
    }
}

/// The variant is determined by the [`Request`] variant, never by remote input.
#[derive(Debug)]
pub(crate) enum Response {
    Range(RangeResult, MemberId),
    Transaction(TransactionResult, MemberId),
    Members(MemberList),
    Lease(LeaseStatus),
    Empty,
}

#[derive(Debug)]
pub(crate) struct LeaseStatus {
    pub(crate) id: CatalogLeaseId,
    pub(crate) remaining: Duration,
}

impl Response {
    /// Returns the catalog's current revision if the call was linearizable.
    pub(crate) fn get_revision(&self) -> Option<Revision> {
        match self {
            Self::Range(result, _) => Some(result.revision),
            Self::Transaction(result, _) => Some(result.revision),
            Self::Members(_) | Self::Lease(_) | Self::Empty => None,
        }
    }

    /// Returns the member whose database the keys in this response come from.
    pub(crate) fn get_member_id(&self) -> Option<MemberId> {
        match *self {
            Self::Range(_, member_id) | Self::Transaction(_, member_id) => Some(member_id),
            Self::Members(_) | Self::Lease(_) | Self::Empty => None,
        }
    }

    /// Returns the result of each read of a range or a transaction.
    pub(crate) fn into_reads(self) -> Vec<RangeResult> {
        match self {
            Self::Range(result, _) => vec![result],
            response => response.into_transaction().reads,
        }
    }

    pub(crate) fn into_members(self) -> MemberList {
        let Self::Members(list) = self else { unreachable!("{self:?} is not a member list") };
        list
    }

    pub(crate) fn into_range(self) -> RangeResult {
        let Self::Range(result, _) = self else { unreachable!("{self:?} is not a range") };
        result
    }

    pub(crate) fn into_transaction(self) -> TransactionResult {
        let Self::Transaction(result, _) = self else {
            unreachable!("{self:?} is not a transaction")
        };
        result
    }

    pub(crate) fn into_lease(self) -> LeaseStatus {
        let Self::Lease(status) = self else { unreachable!("{self:?} is not a lease") };
        status
    }
}

pub(crate) type CallResult<T> = Result<T, CallError>;

/// The failure of one attempt. Only after `Unknown` or `Damaged` can the request have been applied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum CallError {
    /// The request was not processed, and another attempt may succeed.
    NotApplied(String),
    /// The request may have been applied, or may be applied later.
    Unknown(String),
    /// A value in the reply does not match its checksum. Another endpoint may have it intact.
    Damaged(Error),
    /// The request was not sent, because the endpoint runs an etcd release with stale reads, belongs
    /// to another etcd cluster, or hides etcd's members.
    Unsupported(Error),
    /// The authentication token is missing or has expired.
    InvalidToken,
    Compacted,
    FutureRevision,
    LeaseNotFound,
    /// Any other definitive refusal.
    Rejected(Error),
}

impl From<CallError> for Error {
    fn from(error: CallError) -> Self {
        match error {
            CallError::NotApplied(cause) | CallError::Unknown(cause) => Self::unavailable(cause),
            CallError::InvalidToken => {
                Self::unauthenticated("the catalog requires a user and a password")
            }
            CallError::Compacted => Self::unavailable("the catalog revision has been compacted"),
            CallError::FutureRevision => {
                Self::invalid_argument("the catalog revision does not exist yet")
            }
            CallError::LeaseNotFound => Self::lease_lost("the catalog lease has ended"),
            CallError::Damaged(error)
            | CallError::Unsupported(error)
            | CallError::Rejected(error) => error,
        }
    }
}
