//! Conversions between gRPC statuses and call errors. etcd identifies an error by its message.

use std::error::Error as _;

use pinrank_core::Error;
use tonic::{Code, ConnectError, Status};

use crate::backend::CallError;

pub(crate) const AUTHENTICATION_FAILED: &str =
    "etcdserver: authentication failed, invalid user ID or password";
pub(super) const AUTHENTICATION_DISABLED: &str = "etcdserver: authentication is not enabled";
const INVALID_TOKEN: &str = "etcdserver: invalid auth token";
const MISSING_TOKEN: &str = "etcdserver: user name is empty";
const OUTDATED_TOKEN: &str = "etcdserver: revision of auth store is old";
const OUTDATED_TOKEN_V3_4: &str = "auth: revision in header is old";
const COMPACTED: &str = "etcdserver: mvcc: required revision has been compacted";
const FUTURE_REVISION: &str = "etcdserver: mvcc: required revision is a future revision";
const LEASE_NOT_FOUND: &str = "etcdserver: requested lease not found";
const NO_LEADER: &str = "etcdserver: no leader";
const NOT_SUPPORTED_FOR_LEARNER: &str = "etcdserver: rpc not supported for learner";
const TOO_MANY_REQUESTS: &str = "etcdserver: too many requests";

/// A status is `Unknown` unless it proves that the request was not applied.
impl From<Status> for CallError {
    fn from(status: Status) -> Self {
        let describe = || format!("the catalog refused the request: {}", status.message());
        match (status.code(), status.message()) {
            (_, COMPACTED) => Self::Compacted,
            (_, FUTURE_REVISION) => Self::FutureRevision,
            (_, LEASE_NOT_FOUND) => Self::LeaseNotFound,
            (_, INVALID_TOKEN | MISSING_TOKEN | OUTDATED_TOKEN | OUTDATED_TOKEN_V3_4) => {
                Self::InvalidToken
            }
            (_, NO_LEADER | NOT_SUPPORTED_FOR_LEARNER | TOO_MANY_REQUESTS) => {
                Self::NotApplied(status.message().to_owned())
            }
            (_, AUTHENTICATION_FAILED) => Self::Rejected(Error::unauthenticated(describe())),
            (Code::PermissionDenied, _) if status.source().is_none() => {
                Self::Rejected(Error::permission_denied(describe()))
            }
            (Code::InvalidArgument, _) => Self::Rejected(Error::invalid_argument(describe())),
            (_, message) => {
                let sources = || std::iter::successors(status.source(), |&error| error.source());
                let cause = sources().last().map_or(message.to_owned(), ToString::to_string);
                if sources().any(|error| error.is::<ConnectError>()) {
                    return Self::NotApplied(cause);
                }
                Self::Unknown(cause)
            }
        }
    }
}

impl From<CallError> for Status {
    fn from(error: CallError) -> Self {
        match error {
            CallError::NotApplied(_) => Self::resource_exhausted(TOO_MANY_REQUESTS),
            CallError::Unknown(cause) => Self::unavailable(cause),
            CallError::InvalidToken => Self::unauthenticated(INVALID_TOKEN),
            CallError::Compacted => Self::out_of_range(COMPACTED),
            CallError::FutureRevision => Self::out_of_range(FUTURE_REVISION),
            CallError::LeaseNotFound => Self::not_found(LEASE_NOT_FOUND),
            CallError::Damaged(error) => Self::data_loss(error.message),
            CallError::Unsupported(error) | CallError::Rejected(error) => {
                Self::invalid_argument(error.message)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_refused_by_a_learner_was_not_applied() {
        let status = Status::unavailable("etcdserver: rpc not supported for learner");
        assert!(matches!(status.into(), CallError::NotApplied(_)));
    }
}
