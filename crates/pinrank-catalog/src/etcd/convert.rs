//! Conversions between the data model and etcd's messages, for the client and the server.

use std::time::Duration;

use tonic::Status;
use tonic::codegen::http::Uri;

use super::wire;
use crate::backend::{CallError, LeaseStatus, Member, MemberList, Response};
use crate::{
    CatalogLeaseId, Compare, CompareOperator, CompareTarget, Event, KeyRange, KeyValue, Operation,
    RangeQuery, RangeResult, Transaction, TransactionResult,
};

impl KeyRange {
    /// Returns etcd's `key` and `range_end`. etcd refuses an empty `key`, and reads an empty
    /// `range_end` as a single key and `"\0"` as no upper bound.
    pub(super) fn to_wire(&self) -> (String, String) {
        let start = self.start.as_str().max("\0");
        if self.end.as_str() <= start {
            return ("\x01".into(), "\x01".into());
        }
        let is_single_key = self.end.strip_suffix('\0') == Some(start);
        (start.to_owned(), if is_single_key { String::new() } else { self.end.clone() })
    }

    pub(crate) fn from_wire(key: String, range_end: String) -> Self {
        if range_end.is_empty() { Self::key(key) } else { Self::new(key, range_end) }
    }
}

fn encode_lease(lease: Option<CatalogLeaseId>) -> i64 {
    lease.map_or(0, |id| id.0)
}

fn decode_lease(id: i64) -> Option<CatalogLeaseId> {
    (id != 0).then_some(CatalogLeaseId(id))
}

impl From<KeyValue> for wire::KeyValue {
    fn from(KeyValue { key, value, create_revision, mod_revision, lease }: KeyValue) -> Self {
        Self { key, value, create_revision, mod_revision, lease: encode_lease(lease) }
    }
}

impl From<wire::KeyValue> for KeyValue {
    fn from(entry: wire::KeyValue) -> Self {
        let wire::KeyValue { key, value, create_revision, mod_revision, lease } = entry;
        Self { key, value, create_revision, mod_revision, lease: decode_lease(lease) }
    }
}

impl From<&RangeQuery> for wire::RangeRequest {
    fn from(query: &RangeQuery) -> Self {
        let (key, range_end) = query.range.to_wire();
        Self {
            key,
            range_end,
            limit: query.limit.and_then(|limit| limit.try_into().ok()).unwrap_or(0),
            // etcd reads revision 0 as the latest. Revision 1 is the empty catalog.
            revision: query.revision.map_or(0, |revision| revision.max(1)),
            serializable: false,
            keys_only: query.keys_only,
            count_only: query.limit == Some(0),
        }
    }
}

impl From<wire::RangeRequest> for RangeQuery {
    fn from(request: wire::RangeRequest) -> Self {
        let limit = usize::try_from(request.limit).ok().filter(|limit| *limit > 0);
        Self {
            range: KeyRange::from_wire(request.key, request.range_end),
            revision: (request.revision > 0).then_some(request.revision),
            limit: if request.count_only { Some(0) } else { limit },
            keys_only: request.keys_only,
        }
    }
}

impl From<RangeResult> for wire::RangeResponse {
    fn from(result: RangeResult) -> Self {
        Self {
            header: wire::ResponseHeader { revision: result.revision, ..Default::default() },
            entries: result.entries.into_iter().map(Into::into).collect(),
            count: result.key_count as i64,
        }
    }
}

impl From<wire::RangeResponse> for RangeResult {
    fn from(response: wire::RangeResponse) -> Self {
        Self {
            revision: response.header.revision,
            entries: response.entries.into_iter().map(Into::into).collect(),
            key_count: response.count as u64,
        }
    }
}

impl From<&Compare> for wire::Compare {
    fn from(compare: &Compare) -> Self {
        use wire::{CompareField as Field, CompareOperand as Operand};
        let (key, range_end) = compare.range.to_wire();
        let result = match compare.operator {
            CompareOperator::Equal => wire::CompareResult::Equal,
            CompareOperator::Greater => wire::CompareResult::Greater,
            CompareOperator::Less => wire::CompareResult::Less,
            CompareOperator::NotEqual => wire::CompareResult::NotEqual,
        };
        let (field, operand) = match compare.target.clone() {
            CompareTarget::CreateRevision(value) => (Field::Create, Operand::CreateRevision(value)),
            CompareTarget::ModRevision(value) => (Field::Mod, Operand::ModRevision(value)),
            CompareTarget::Value(value) => (Field::Value, Operand::Value(value)),
        };
        Self { result: result.into(), field: field.into(), key, operand: Some(operand), range_end }
    }
}

impl TryFrom<wire::Compare> for Compare {
    type Error = Status;

    fn try_from(compare: wire::Compare) -> Result<Self, Status> {
        use wire::CompareOperand as Operand;
        let operator = match compare.result() {
            wire::CompareResult::Equal => CompareOperator::Equal,
            wire::CompareResult::Greater => CompareOperator::Greater,
            wire::CompareResult::Less => CompareOperator::Less,
            wire::CompareResult::NotEqual => CompareOperator::NotEqual,
        };
        let target = match compare.operand {
            Some(Operand::CreateRevision(revision)) => CompareTarget::CreateRevision(revision),
            Some(Operand::ModRevision(revision)) => CompareTarget::ModRevision(revision),
            Some(Operand::Value(value)) => CompareTarget::Value(value),
            None => return Err(Status::invalid_argument("unsupported compare target")),
        };
        Ok(Self { range: KeyRange::from_wire(compare.key, compare.range_end), operator, target })
    }
}

impl From<&Operation> for wire::RequestOp {
    fn from(operation: &Operation) -> Self {
        let operation = match operation {
            Operation::Get(query) => wire::Operation::Range(query.into()),
            Operation::Put { key, value, lease } => wire::Operation::Put(wire::PutRequest {
                key: key.clone(),
                value: value.clone(),
                lease: encode_lease(*lease),
            }),
            Operation::Delete(range) => {
                let (key, range_end) = range.to_wire();
                wire::Operation::DeleteRange(wire::DeleteRangeRequest { key, range_end })
            }
        };
        Self { operation: Some(operation) }
    }
}

impl TryFrom<wire::RequestOp> for Operation {
    type Error = Status;

    fn try_from(request: wire::RequestOp) -> Result<Self, Status> {
        match request.operation {
            Some(wire::Operation::Range(range)) => Ok(Self::Get(range.into())),
            Some(wire::Operation::Put(wire::PutRequest { key, value, lease })) => {
                Ok(Self::Put { key, value, lease: decode_lease(lease) })
            }
            Some(wire::Operation::DeleteRange(range)) => {
                Ok(Self::Delete(KeyRange::from_wire(range.key, range.range_end)))
            }
            None => Err(Status::invalid_argument("unsupported transaction operation")),
        }
    }
}

impl From<&Transaction> for wire::TxnRequest {
    fn from(transaction: &Transaction) -> Self {
        Self {
            compares: transaction.compares.iter().map(Into::into).collect(),
            success: transaction.success.iter().map(Into::into).collect(),
            failure: transaction.failure.iter().map(Into::into).collect(),
        }
    }
}

impl TryFrom<wire::TxnRequest> for Transaction {
    type Error = Status;

    fn try_from(request: wire::TxnRequest) -> Result<Self, Status> {
        fn convert_all<A, B: TryFrom<A>>(items: Vec<A>) -> Result<Vec<B>, B::Error> {
            items.into_iter().map(B::try_from).collect()
        }
        let transaction = Self {
            compares: convert_all(request.compares)?,
            success: convert_all(request.success)?,
            failure: convert_all(request.failure)?,
        };
        transaction
            .validate_with_checksums()
            .map_err(|error| Status::invalid_argument(error.message))?;
        Ok(transaction)
    }
}

impl From<TransactionResult> for wire::TxnResponse {
    fn from(TransactionResult { succeeded, revision, reads }: TransactionResult) -> Self {
        let responses =
            reads.into_iter().map(|read| wire::ResponseOp { range: Some(read.into()) }).collect();
        Self {
            header: wire::ResponseHeader { revision, ..Default::default() },
            succeeded,
            responses,
        }
    }
}

impl From<wire::TxnResponse> for TransactionResult {
    fn from(wire::TxnResponse { header, succeeded, responses }: wire::TxnResponse) -> Self {
        let reads = responses.into_iter().filter_map(|response| response.range).map(Into::into);
        Self { succeeded, revision: header.revision, reads: reads.collect() }
    }
}

impl From<wire::RangeResponse> for Response {
    fn from(reply: wire::RangeResponse) -> Self {
        let member_id = reply.header.member_id;
        Self::Range(reply.into(), member_id)
    }
}

impl From<wire::TxnResponse> for Response {
    fn from(reply: wire::TxnResponse) -> Self {
        let member_id = reply.header.member_id;
        Self::Transaction(reply.into(), member_id)
    }
}

impl TryFrom<wire::MemberListResponse> for MemberList {
    type Error = CallError;

    fn try_from(reply: wire::MemberListResponse) -> Result<Self, CallError> {
        // `etcd grpc-proxy` lists its own address, without an ID.
        if reply.members.iter().any(|member| member.id == 0) {
            return Err(CallError::Unsupported(pinrank_core::Error::invalid_argument(
                "it is a proxy that hides etcd's members, so its replies cannot be confirmed; list a \
                 member in --catalog, or start the proxy with --advertise-client-url=''",
            )));
        }
        let parse_address = |url: &String| Some(url.parse::<Uri>().ok()?.authority()?.to_string());
        let mut members = Vec::from_iter(reply.members.into_iter().map(|member| Member {
            id: member.id,
            addresses: member.client_urls.iter().filter_map(parse_address).collect(),
            is_voter: !member.is_learner,
        }));
        members.sort_by_key(|member| member.id);
        Ok(Self { cluster_id: reply.header.cluster_id, members })
    }
}

impl From<LeaseStatus> for wire::LeaseResponse {
    fn from(status: LeaseStatus) -> Self {
        Self { id: status.id.0, ttl_seconds: status.remaining.as_secs() as i64 }
    }
}

impl From<wire::LeaseResponse> for LeaseStatus {
    fn from(response: wire::LeaseResponse) -> Self {
        let remaining = Duration::from_secs(response.ttl_seconds.try_into().unwrap_or(0));
        Self { id: CatalogLeaseId(response.id), remaining }
    }
}

impl From<Event> for wire::Event {
    fn from(event: Event) -> Self {
        let (event_type, entry) = match event {
            Event::Put(entry) => (wire::EventType::Put, entry.into()),
            Event::Delete { key, revision } => {
                let entry = wire::KeyValue { key, mod_revision: revision, ..Default::default() };
                (wire::EventType::Delete, entry)
            }
        };
        Self { event_type: event_type.into(), entry }
    }
}

impl From<wire::Event> for Event {
    fn from(event: wire::Event) -> Self {
        match event.event_type() {
            wire::EventType::Put => Self::Put(event.entry.into()),
            wire::EventType::Delete => {
                Self::Delete { key: event.entry.key, revision: event.entry.mod_revision }
            }
        }
    }
}
