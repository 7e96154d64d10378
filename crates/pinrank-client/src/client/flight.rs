//! Flight calls: actions and schemas.

use std::error::Error as _;
use std::future::ready;
use std::iter::successors;
use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use arrow_flight::flight_service_client::FlightServiceClient;
use arrow_flight::{Empty, FlightDescriptor};
use futures::{Stream, TryStreamExt};
use pinrank_core::api::{
    Action, CreateBackup, CreateEmptyTable, Delete, PinSnapshot, PinnedSnapshot, PruneBackups,
    ReadRequest, ReleaseLease, RestoreBackup, RetrySafety, TakeDown, Update, generate_request_id,
    get_retry_safety,
};
use pinrank_core::{CommitId, Error, ErrorCode, Result};
use pinrank_rpc::grpc::{PROGRESS_HEADER, convert_from_status};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tonic::transport::Channel;
use tonic::{Response, Status};

use super::Client;
use super::abandonment::{Call, await_with_cleanup};
use super::coordinator::Coordinator;
use super::failover::CallKind;
use super::table_ids::find_unresolved_table;

/// A smaller action cannot delay a ping for long, so it needs no reports of progress.
const MIN_PROGRESS_BYTES: usize = 16 << 10;

impl Client {
    /// Performs an action on any coordinator. If the action takes a `request_id` and has none, it
    /// gets a random one, so that a retry cannot apply it twice. An action that changes a table
    /// reaches only the table that has the name during the call.
    pub async fn call_action<A: Action>(&self, action: &A) -> Result<A::Output> {
        let body = serde_json::to_value(action).map_err(Error::invalid_argument)?;
        self.call_action_by_name(A::NAME, body).await
    }

    /// Like [`Self::call_action`], for the action `name` with a JSON `body`.
    pub async fn call_action_by_name<T: DeserializeOwned>(
        &self,
        name: &str,
        mut body: serde_json::Value,
    ) -> Result<T> {
        let kind = match get_retry_safety(name) {
            RetrySafety::Idempotent => CallKind::Idempotent,
            RetrySafety::Expensive => CallKind::Maintenance,
            RetrySafety::Deduplicated => CallKind::Write,
            RetrySafety::AtMostOnce => CallKind::AtMostOnce,
        };
        let is_backup =
            [CreateBackup::NAME, PruneBackups::NAME, RestoreBackup::NAME].contains(&name);
        let needs_request_id = (is_backup || matches!(kind, CallKind::Write))
            && body.is_object()
            && body["request_id"].is_null();
        if needs_request_id {
            body["request_id"] = generate_request_id().into();
        }
        if [TakeDown::NAME, Delete::NAME, Update::NAME].contains(&name)
            && let Some(table) = find_unresolved_table(&body)
        {
            return match needs_request_id {
                true => self.send_to_known_table(name, table, &body).await,
                false => self.send_beside_lookup(name, table, &body).await,
            };
        }
        if name == CreateEmptyTable::NAME && body.is_object() && body["call_id"].is_null() {
            body["call_id"] = CommitId::generate().to_string().into();
        }
        let first_node = match kind {
            CallKind::Idempotent => None,
            _ if name == CreateEmptyTable::NAME => None,
            _ => self.add_table_id(&mut body, None).await?,
        };
        match self.send_action(name, kind, &body, first_node.clone()).await {
            // Release 0.3.0 takes a request ID only for a restore.
            Err(error)
                if needs_request_id && error.message.contains("unknown field `request_id`") =>
            {
                body.as_object_mut().map(|fields| fields.remove("request_id"));
                self.send_action(name, kind, &body, first_node).await
            }
            outcome => outcome,
        }
    }

    pub(super) async fn send_action<T: DeserializeOwned>(
        &self,
        name: &str,
        kind: CallKind<'_>,
        body: &serde_json::Value,
        first_node: Option<Arc<Coordinator>>,
    ) -> Result<T> {
        let action = &arrow_flight::Action::new(name, encode_json(body)?);
        let attempt = |channel| async move {
            let (mut flight, mut request) =
                (create_flight_client(channel), self.create_request(action.clone()));
            if action.body.len() >= MIN_PROGRESS_BYTES {
                request.metadata_mut().insert(PROGRESS_HEADER, 1.into());
            }
            let call = async move {
                let results = flight.do_action(request).await?;
                let is_output = |result: &arrow_flight::Result| ready(!result.body.is_empty());
                read_result(results.map(|results| results.try_filter(is_output))).await
            };
            let clean_up =
                |call| (name == PinSnapshot::NAME).then(|| self.release_abandoned_pin(call));
            await_with_cleanup(Box::pin(call), clean_up).await
        };
        decode_result(&self.call_flight(kind, first_node, attempt).await?.body)
    }

    fn release_abandoned_pin(&self, call: Call<Result<arrow_flight::Result, Status>>) -> Call<()> {
        let client = self.clone();
        Box::pin(async move {
            if let Ok(result) = call.await
                && let Ok(PinnedSnapshot { lease, .. }) = decode_result(&result.body)
            {
                let _ = client.call_action(&ReleaseLease { lease }).await;
            }
        })
    }

    /// Returns the schema of the batches that `request` would yield, without running it.
    pub async fn get_schema(&self, request: &ReadRequest) -> Result<SchemaRef> {
        let descriptor = &FlightDescriptor::new_cmd(encode_json(request)?);
        let attempt = |channel| async move {
            create_flight_client(channel).get_schema(self.create_request(descriptor.clone())).await
        };
        let result = self.call_flight(CallKind::Idempotent, None, attempt).await?.into_inner();
        Ok(Arc::new(Schema::try_from(result)?))
    }

    /// Makes a Flight call on any coordinator, after `first_node`, which may be a fetch worker.
    pub(super) async fn call_flight<T, F: Future<Output = Result<T, Status>>>(
        &self,
        kind: CallKind<'_>,
        first_node: Option<Arc<Coordinator>>,
        attempt: impl Fn(Channel) -> F,
    ) -> Result<T> {
        let attempt = |coordinator: Arc<Coordinator>| {
            let retry_timeout = self.settings.1.retry_timeout;
            // A large write gets its own connection, so that no takedown queues behind its rows.
            let call = attempt(match kind {
                CallKind::StreamedWrite(_) => coordinator.create_channel(retry_timeout, false),
                _ => coordinator.get_channel(retry_timeout),
            });
            async move { call.await.map_err(|status| convert_failure(status, &coordinator, kind)) }
        };
        if let Some(worker) = &first_node
            && self.coordinators.find_index(worker).is_none()
        {
            return self
                .coordinators
                .add_worker(worker.clone())
                .call_any(kind, Some(worker), attempt)
                .await;
        }
        let preferred = match kind {
            CallKind::AtMostOnce => Some(self.find_serving_coordinator(first_node.as_ref()).await?),
            _ => first_node,
        };
        self.coordinators.call_any(kind, preferred.as_ref(), attempt).await
    }

    /// Returns a coordinator that has just answered a Flight call. A node refuses calls for a while
    /// before it closes its connections, so a graceful shutdown cannot lose the next call's reply.
    pub(super) async fn find_serving_coordinator(
        &self,
        preferred: Option<&Arc<Coordinator>>,
    ) -> Result<Arc<Coordinator>> {
        let attempt = |coordinator: Arc<Coordinator>| async move {
            self.send_flight_ping(&coordinator).await.map(|()| coordinator)
        };
        self.coordinators.call_any(CallKind::Idempotent, preferred, attempt).await
    }

    pub(super) async fn send_flight_ping(&self, coordinator: &Coordinator) -> Result<()> {
        let mut flight =
            create_flight_client(coordinator.get_channel(self.settings.1.retry_timeout));
        let call = async {
            let response = flight.list_actions(self.create_request(Empty {})).await?;
            response.into_inner().trailers().await.map(drop)
        };
        call.await.map_err(|status| convert_failure(status, coordinator, CallKind::Idempotent))
    }

    pub(super) fn create_request<T>(&self, message: T) -> tonic::Request<T> {
        let mut request = tonic::Request::new(message);
        request.metadata_mut().insert("authorization", self.authorization.clone());
        request
    }
}

pub(super) fn create_flight_client(channel: Channel) -> FlightServiceClient<Channel> {
    FlightServiceClient::new(channel).max_decoding_message_size(usize::MAX)
}

/// A status without an error code came from the transport, so the call's outcome is unknown unless
/// it was not processed.
pub(super) fn convert_failure(
    status: Status,
    coordinator: &Coordinator,
    kind: CallKind<'_>,
) -> Error {
    let is_refusal = Error::parse(status.message()).is_some() || is_unprocessed(&status);
    let error = convert_from_status(status);
    if is_refusal || error.code != ErrorCode::Unavailable {
        return error;
    }
    kind.convert_lost_reply(
        error.with_context(format_args!("no reply from {}", coordinator.address)),
    )
}

/// Returns whether the request was never sent, or HTTP/2 guarantees that the peer has ignored it: it
/// has refused the stream, or its graceful `GOAWAY` names an earlier one as the last.
fn is_unprocessed(status: &Status) -> bool {
    successors(status.source(), |&error| error.source()).any(|cause| {
        let is_refused = |error: &h2::Error| match error.reason() {
            Some(h2::Reason::NO_ERROR) => error.is_remote() && error.is_go_away(),
            reason => error.is_remote() && reason == Some(h2::Reason::REFUSED_STREAM),
        };
        cause.downcast_ref().is_some_and(hyper::Error::is_canceled)
            || cause.downcast_ref().is_some_and(is_refused)
    })
}

pub(super) fn encode_json(value: &impl Serialize) -> Result<Vec<u8>> {
    serde_json::to_vec(value).map_err(Error::invalid_argument)
}

/// Reads the one message of a reply.
pub(super) async fn read_result<T>(
    response: Response<impl Stream<Item = Result<T, Status>> + Unpin>,
) -> Result<T, Status> {
    let mut messages = response.into_inner();
    let result = messages.try_next().await?.ok_or_else(|| Status::unknown("the reply is empty"))?;
    // Dropping the stream before its trailers would reset it, and HTTP/2 peers limit resets.
    let _ = messages.try_next().await;
    Ok(result)
}

pub(super) fn decode_result<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    serde_json::from_slice(body).map_err(|error| {
        Error::internal(format!("cannot decode the coordinator's result: {error}"))
    })
}
