//! The client's Flight calls against a mock that records them and fails on demand.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array, ListViewArray, RecordBatch, StringViewArray};
use arrow::datatypes::Field;
use arrow_flight::flight_service_server::{FlightService, FlightServiceServer};
use arrow_flight::utils::flight_data_to_batches;
use arrow_flight::{self as flight, FlightData};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use pinrank_client::{Partition, Table, WriteData};
use pinrank_core::api::{Compact, DropTable, RowSelector};
use pinrank_core::{Error, ErrorCode, LeaseId};
use pinrank_rpc::grpc::convert_to_status;
use serde_json::{Value, json};
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Request, Response, Status, Streaming};

use crate::cluster::{Cluster, ClusterConfig, wait_until};
use crate::coordinator::{QUERY_COUNT, TABLE_ID};
use crate::proxy::Condition;

const LEASE: LeaseId = LeaseId([5; 16]);

#[derive(Debug, PartialEq)]
struct Call {
    /// The action's name, or `put`.
    name: String,
    body: Value,
    /// The rows before the commit marker, if one was sent.
    committed_row_count: Option<usize>,
}

#[derive(Default)]
struct MockState {
    calls: Vec<Call>,
    /// The replies to the next calls.
    failures: VecDeque<Status>,
    delay: Duration,
}

#[derive(Clone, Default)]
struct MockFlight(Arc<Mutex<MockState>>);

type Reply<T> = Result<Response<T>, Status>;
type Messages<T> = BoxStream<'static, Result<T, Status>>;

impl MockFlight {
    /// Replies with an object that has the fields of every result that these tests need.
    async fn answer_call<T: Send + 'static>(
        &self,
        call: Call,
        create_message: fn(String) -> T,
    ) -> Reply<Messages<T>> {
        self.0.lock().calls.push(call);
        let delay = self.0.lock().delay;
        tokio::time::sleep(delay).await;
        self.0.lock().failures.pop_front().map_or(Ok(()), Err)?;
        let result = json!({
            "version": 7, "sequence": 0, "row_count": 1,
            "lease": LEASE, "table": "photos", "table_id": TABLE_ID, "ttl_seconds": 2,
        });
        Ok(Response::new(stream::iter([Ok(create_message(result.to_string()))]).boxed()))
    }

    fn take_calls(&self) -> Vec<Call> {
        std::mem::take(&mut self.0.lock().calls)
    }
}

macro_rules! implement_flight_service {
    ($($unused_method:ident($request:ty) -> $response:ty;)*) => {
        #[tonic::async_trait]
        impl FlightService for MockFlight {
            type HandshakeStream = Messages<flight::HandshakeResponse>;
            type ListFlightsStream = Messages<flight::FlightInfo>;
            type DoGetStream = Messages<FlightData>;
            type DoPutStream = Messages<flight::PutResult>;
            type DoExchangeStream = Messages<FlightData>;
            type DoActionStream = Messages<flight::Result>;
            type ListActionsStream = Messages<flight::ActionType>;

            async fn do_action(&self, request: Request<flight::Action>) -> Reply<Self::DoActionStream> {
                let flight::Action { r#type: name, body } = request.into_inner();
                let body = serde_json::from_slice(&body).unwrap();
                let call = Call { name, body, committed_row_count: None };
                self.answer_call(call, flight::Result::new).await
            }

            async fn do_put(&self, request: Request<Streaming<FlightData>>) -> Reply<Self::DoPutStream> {
                let call = decode_put(request.into_inner().try_collect().await?);
                self.answer_call(call, |result| flight::PutResult { app_metadata: result.into() }).await
            }

            async fn list_actions(&self, _: Request<flight::Empty>) -> Reply<Self::ListActionsStream> {
                Ok(Response::new(stream::empty().boxed()))
            }

            $(async fn $unused_method(&self, _: Request<$request>) -> Reply<$response> {
                Err(Status::unimplemented(stringify!($unused_method)))
            })*
        }
    };
}

implement_flight_service! {
    handshake(Streaming<flight::HandshakeRequest>) -> Self::HandshakeStream;
    list_flights(flight::Criteria) -> Self::ListFlightsStream;
    get_flight_info(flight::FlightDescriptor) -> flight::FlightInfo;
    poll_flight_info(flight::FlightDescriptor) -> flight::PollInfo;
    get_schema(flight::FlightDescriptor) -> flight::SchemaResult;
    do_get(flight::Ticket) -> Self::DoGetStream;
    do_exchange(Streaming<FlightData>) -> Self::DoExchangeStream;
}

fn decode_put(mut messages: Vec<FlightData>) -> Call {
    let body =
        serde_json::from_slice(&messages[0].flight_descriptor.as_ref().unwrap().cmd).unwrap();
    let marker = messages.pop_if(|message| message.app_metadata == r#"{"commit":true}"#);
    let row_count =
        flight_data_to_batches(&messages).unwrap().iter().map(RecordBatch::num_rows).sum();
    Call { name: "put".into(), body, committed_row_count: marker.map(|_| row_count) }
}

async fn start_cluster() -> (Cluster, MockFlight, Table) {
    let (mut cluster, mock) =
        (Cluster::start(ClusterConfig::default()).await, MockFlight::default());
    let sockets =
        ReceiverStream::new(cluster.grpc_connections.take().unwrap()).map(|stream| match stream {
            pinrank_rpc::Stream::Left(socket) => Ok(socket),
            pinrank_rpc::Stream::Right(_) => Err("the mock does not use TLS"),
        });
    let service = FlightServiceServer::new(mock.clone());
    tokio::spawn(tonic::transport::Server::builder().serve_with_incoming(service, sockets));
    let table = Table::new(cluster.connect().await, "photos");
    (cluster, mock, table)
}

fn create_batch(column: &str, row_count: i64) -> RecordBatch {
    RecordBatch::try_from_iter([(
        column,
        Arc::new(Int64Array::from_iter_values(0..row_count)) as ArrayRef,
    )])
    .unwrap()
}

/// Returns 8 MB for each batch, followed by `error`.
fn create_stream(batch_count: usize, error: Option<Error>) -> WriteData {
    let batch = create_batch("id", 1_000_000);
    WriteData::from_stream(
        batch.schema(),
        stream::repeat(Ok(batch)).take(batch_count).chain(stream::iter(error.map(Err))),
    )
}

fn create_lost_reply() -> Status {
    Status::unknown("connection reset")
}

#[tokio::test]
async fn message_of_a_view_column_has_only_the_values_of_its_rows() {
    const ROW_COUNT: usize = 8000;
    let (_cluster, mock, table) = start_cluster().await;
    // The mock refuses a message above 4 MiB.
    let captions = std::iter::repeat_n("x".repeat(1000), ROW_COUNT);
    let captions: ArrayRef = Arc::new(StringViewArray::from_iter_values(captions));
    let field = Arc::new(Field::new_list_field(captions.data_type().clone(), true));
    let (offsets, sizes) = ((0..ROW_COUNT as i32).collect(), vec![1; ROW_COUNT].into());
    let lists = Arc::new(ListViewArray::new(field, offsets, sizes, captions.clone(), None));
    for column in [captions, lists] {
        table.upsert(RecordBatch::try_from_iter([("caption", column)]).unwrap()).await.unwrap();
        assert_eq!(mock.take_calls().pop().unwrap().committed_row_count, Some(ROW_COUNT));
    }
}

#[tokio::test]
async fn write_is_repeated_with_the_same_request_id() {
    let (_cluster, mock, table) = start_cluster().await;
    let failures =
        || [create_lost_reply(), convert_to_status(Error::overloaded("the queue is full"))].into();
    let assert_repeated = |committed_row_count| {
        let calls = mock.take_calls();
        assert!(calls.len() == 3 && calls.iter().all(|call| *call == calls[0]), "{calls:?}");
        assert!(calls[0].body["request_id"].is_string());
        assert_eq!(calls[0].committed_row_count, committed_row_count);
    };

    mock.0.lock().failures = failures();
    table.delete(RowSelector::Ids(vec![1])).await.unwrap();
    assert_repeated(None);
    for data in [create_batch("id", 2_000_000).into(), create_stream(2, None)] {
        mock.0.lock().failures = failures();
        table.upsert(data).await.unwrap();
        assert_repeated(Some(2_000_000));
    }
}

#[tokio::test]
async fn call_that_cannot_be_repeated_has_an_unknown_outcome() {
    let (cluster, mock, table) = start_cluster().await;
    mock.0.lock().failures = [create_lost_reply(), create_lost_reply()].into();
    assert_eq!(
        table.upsert(create_stream(6, None)).await.unwrap_err().code,
        ErrorCode::CommitUnknown
    );
    let outcome = cluster
        .connect()
        .await
        .call_action(&DropTable { table: "photos".into(), drop_tags: false })
        .await;
    assert_eq!(outcome.unwrap_err().code, ErrorCode::CommitUnknown);
    let row_counts: Vec<_> =
        mock.take_calls().iter().map(|call| call.committed_row_count).collect();
    assert_eq!(row_counts, [Some(6_000_000), None]);
}

#[tokio::test]
async fn refusals_after_a_lost_reply_leave_the_outcome_unknown() {
    let (cluster, mock, _) = start_cluster().await;
    let mut options = cluster.create_options();
    options.retry_timeout = Duration::from_millis(100);
    let table = Table::new(cluster.connect_with(options).await.unwrap(), "photos");
    mock.0.lock().failures = vec![convert_to_status(Error::unavailable("no catalog")); 1000].into();
    assert_eq!(
        table.delete(RowSelector::Ids(vec![1])).await.unwrap_err().code,
        ErrorCode::Unavailable
    );
    mock.0.lock().failures.push_front(create_lost_reply());
    assert_eq!(
        table.delete(RowSelector::Ids(vec![1])).await.unwrap_err().code,
        ErrorCode::CommitUnknown
    );
}

#[tokio::test]
async fn only_a_final_refusal_of_a_repeat_settles_an_unknown_outcome() {
    let (_cluster, mock, table) = start_cluster().await;
    for &code in ErrorCode::ALL {
        let refusal = Error { code, message: "the table changed".into() };
        // A taken request ID refuses every attempt.
        if refusal.is_retryable() || code == ErrorCode::AlreadyExists {
            continue;
        }
        let failures = || [create_lost_reply(), convert_to_status(refusal.clone())].into();
        mock.0.lock().failures = failures();
        let delete_error = table.delete(RowSelector::Ids(vec![1])).await.unwrap_err();
        mock.0.lock().failures = failures();
        for error in [delete_error, table.upsert(create_batch("id", 1)).await.unwrap_err()] {
            // The cluster returns these two only after it has fenced every attempt.
            if matches!(code, ErrorCode::Conflict | ErrorCode::SnapshotExpired) {
                assert_eq!(error, refusal);
                continue;
            }
            assert_eq!(error.code, ErrorCode::CommitUnknown);
            assert!(error.message.contains(&refusal.to_string()), "{error}");
        }
    }
}

#[tokio::test]
async fn invalid_input_sends_no_commit_marker() {
    let (_cluster, mock, table) = start_cluster().await;
    let error = Error::invalid_argument("line 9 is not JSON");
    assert_eq!(table.upsert(create_stream(6, Some(error.clone()))).await, Err(error));
    let data =
        WriteData::from_batches(create_batch("id", 0).schema(), vec![create_batch("other", 1)]);
    assert!(table.upsert(data).await.unwrap_err().message.contains("other"));
    let calls = mock.take_calls();
    assert!(
        calls.len() == 2 && calls.iter().all(|call| call.committed_row_count.is_none()),
        "{calls:?}"
    );
}

#[tokio::test]
async fn large_write_goes_to_the_local_worker_while_it_answers() {
    let (cluster, mock, _) = start_cluster().await;
    let (mut options, worker) = (cluster.create_options(), &cluster.workers[0]);
    options.local_worker = Some(worker.address.clone());
    let table = Table::new(cluster.connect_with(options).await.unwrap(), "photos");
    table.upsert(create_batch("id", 1)).await.unwrap();
    assert_eq!(cluster.get_worker_reply_bytes(), 0);

    let coordinators = cluster.coordinators.iter();
    coordinators.clone().for_each(|proxy| proxy.set_condition(Condition::Paused));
    table.upsert(create_batch("id", 2_000_000)).await.unwrap();
    coordinators.for_each(|proxy| proxy.set_condition(Condition::Healthy));
    worker.set_condition(Condition::Paused);
    table.upsert(create_batch("id", 2_000_000)).await.unwrap();
    assert_eq!(mock.take_calls().len(), 3);
}

#[tokio::test]
async fn writes_succeed_while_one_coordinator_is_healthy() {
    let (cluster, _, table) = start_cluster().await;
    cluster.coordinators[0].set_condition(Condition::Killed);
    cluster.coordinators[1].set_condition(Condition::Paused);
    for _ in 0..10 {
        assert_eq!(table.upsert(create_batch("id", 10)).await.unwrap().version, 7);
    }
}

#[tokio::test]
async fn action_is_hedged_instead_of_failing_on_a_paused_coordinator() {
    let (cluster, _, _) = start_cluster().await;
    cluster.coordinators[..2].iter().for_each(|proxy| proxy.set_condition(Condition::Paused));
    let mut options = cluster.create_options();
    // Without retries, only a hedge can reach the healthy coordinator.
    options.retry_timeout = Duration::ZERO;
    for _ in 0..5 {
        let connect = async || cluster.connect_with(options.clone()).await.unwrap();
        Table::new(connect().await, "photos").delete(RowSelector::Ids(vec![1])).await.unwrap();
        connect()
            .await
            .call_action(&DropTable { table: "photos".into(), drop_tags: false })
            .await
            .unwrap();
    }
}

#[tokio::test]
async fn no_action_uses_a_connection_from_before_a_partition() {
    let (cluster, _, table) = start_cluster().await;
    for condition in [Condition::Healthy, Condition::Partitioned, Condition::Healthy] {
        cluster.coordinators[0].set_condition(condition);
        // Each condition outlasts a ping's timeout. A call on a stalled connection would never end.
        for _ in 0..30 {
            let delete = table.delete(RowSelector::Ids(vec![1]));
            tokio::time::timeout(Duration::from_secs(30), delete).await.unwrap().unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

#[tokio::test]
async fn pin_that_loses_a_hedge_is_released() {
    let (cluster, mock, table) = start_cluster().await;
    let count_calls = |name| mock.0.lock().calls.iter().filter(|call| call.name == name).count();
    cluster.coordinators[0].set_condition(Condition::Paused);
    // Calls rotate over the coordinators, so one of these starts on the paused one.
    let pin_count = cluster.coordinators.len();
    for _ in 0..pin_count {
        table.pin().await.unwrap();
    }
    cluster.coordinators[0].set_condition(Condition::Healthy);
    wait_until(|| count_calls("pin") > pin_count).await;
    wait_until(|| count_calls("pin") - count_calls("release_lease") == pin_count).await;
}

#[tokio::test]
async fn refused_connection_is_not_an_unknown_outcome() {
    let (mut cluster, mock, _) = start_cluster().await;
    let client = cluster.connect().await;
    let stopped_address = cluster.coordinators.pop().unwrap().address.parse().unwrap();
    // A bound socket that does not listen refuses connections, and keeps other tests off the port.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    wait_until(|| socket.bind(stopped_address).is_ok()).await;
    for _ in 0..3 {
        client.call_action(&DropTable { table: "photos".into(), drop_tags: false }).await.unwrap();
    }
    assert_eq!(mock.take_calls().len(), 3);
}

#[tokio::test]
async fn long_call_to_a_responsive_coordinator_is_not_repeated() {
    let (_cluster, mock, table) = start_cluster().await;
    mock.0.lock().delay = Duration::from_secs(4);
    table.delete(RowSelector::Predicate("agency_id = 7".into())).await.unwrap();
    assert_eq!(mock.take_calls().len(), 1);
}

#[tokio::test]
async fn snapshot_renews_its_lease_and_its_partitions_form_the_result() {
    let (cluster, mock, table) = start_cluster().await;
    cluster.plan.lock().leases.insert(LEASE);
    let snapshot = table.pin().await.unwrap();
    let partitions =
        snapshot.plan_search(snapshot.search(vec![vec![0.1]; QUERY_COUNT], 100), 3).await;
    let text = serde_json::to_string(&partitions.unwrap()).unwrap();
    let partitions: [Partition; 3] = serde_json::from_str(&text).unwrap();

    let other_client = cluster.connect().await;
    for (partition, rows) in partitions.iter().zip([5..300, 305..600, 605..1000]) {
        cluster
            .verify_stream(&mut partition.read(&other_client, 5).await.unwrap(), rows)
            .await
            .unwrap();
    }
    wait_until(|| {
        mock.0.lock().calls.iter().filter(|call| call.name == "renew_lease").count() >= 2
    })
    .await;
    snapshot.release().await.unwrap();
    assert!(mock.take_calls().iter().any(|call| call.name == "release_lease"));
}

#[tokio::test]
async fn calls_can_run_in_spawned_tasks() {
    let (_cluster, mock, table) = start_cluster().await;
    let task = tokio::spawn(async move {
        table.upsert(create_stream(1, None)).await?;
        table
            .update(
                json!({"rights": "revoked"}).as_object().unwrap().clone(),
                RowSelector::Ids(vec![1]),
            )
            .await
    });
    task.await.unwrap().unwrap();
    assert_eq!(mock.take_calls()[1].body["values"], json!({"rights": "revoked"}));
}

#[tokio::test]
async fn write_leaves_a_dead_connection_to_a_responsive_coordinator() {
    let (cluster, _, table) = start_cluster().await;
    for condition in [Condition::Healthy, Condition::DroppingGrpc] {
        cluster.coordinators[0].set_condition(condition);
        for _ in 0..12 {
            let delete = table.delete(RowSelector::Ids(vec![1]));
            tokio::time::timeout(Duration::from_secs(60), delete).await.unwrap().unwrap();
        }
    }
}

#[tokio::test]
async fn source_error_in_a_repeat_leaves_the_outcome_unknown() {
    let (_cluster, mock, table) = start_cluster().await;
    mock.0.lock().failures =
        [create_lost_reply(), convert_to_status(Error::invalid_argument("no marker"))].into();
    let (batch, was_read) = (create_batch("id", 1), AtomicBool::new(false));
    let data = WriteData::from_repeatable_stream(batch.schema(), move || {
        stream::iter([match was_read.swap(true, Ordering::Relaxed) {
            false => Ok(batch.clone()),
            true => Err(Error::unavailable("the file server is down")),
        }])
    });
    let error = table.upsert(data).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::CommitUnknown);
    assert!(error.message.contains("the file server is down"), "{error}");
}

#[tokio::test]
async fn overloaded_read_is_retried_only_after_an_outage() {
    let (cluster, mock, table) = start_cluster().await;
    let fail_rounds = |error: Error, round_count| {
        let status = convert_to_status(error);
        mock.0.lock().failures.extend(vec![status; round_count * cluster.coordinators.len()]);
    };
    fail_rounds(Error::overloaded("the queue is full"), 1);
    assert_eq!(table.pin().await.unwrap_err().code, ErrorCode::Overloaded);
    mock.0.lock().failures.clear();
    fail_rounds(Error::unavailable("the node is starting"), 1);
    fail_rounds(Error::overloaded("the queue is full"), 3);
    table.pin().await.unwrap();
}

#[tokio::test]
async fn repeated_conditions_of_a_query_all_apply() {
    let (_cluster, _, table) = start_cluster().await;
    let query = table.scan().filter("a OR b -- comment").min_score(0.9).filter("c").min_score(0.1);
    assert_eq!(query.request.filter.unwrap(), "(a OR b -- comment\n) AND (c\n)");
    assert_eq!(query.request.min_score, Some(0.9));
}

#[tokio::test]
async fn drains_and_declarations_are_sent_once() {
    let (cluster, mock, _) = start_cluster().await;
    let client = cluster.connect().await;
    for name in
        ["drain_node", "cancel_drain", "declare_node_destroyed", "declare_unknown_nodes_destroyed"]
    {
        mock.0.lock().failures = [create_lost_reply()].into();
        let outcome = client.call_action_by_name::<Value>(name, json!({})).await;
        assert_eq!(outcome.unwrap_err().code, ErrorCode::CommitUnknown);
        assert_eq!(mock.take_calls().len(), 1);
    }
}

#[tokio::test]
async fn long_compaction_is_repeated_after_each_of_two_faults() {
    let (cluster, mock, _) = start_cluster().await;
    let mut options = cluster.create_options();
    options.retry_timeout = Duration::from_secs(1);
    let client = cluster.connect_with(options).await.unwrap();
    mock.0.lock().delay = Duration::from_secs(4);
    mock.0.lock().failures = [create_lost_reply(), create_lost_reply()].into();
    client.call_action(&Compact { table: "photos".into(), purge: false }).await.unwrap();
    assert_eq!(mock.take_calls().len(), 3);
}
