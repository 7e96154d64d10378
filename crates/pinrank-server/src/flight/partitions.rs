//! `GetFlightInfo`: divides one result into tickets for contiguous ranges.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use arrow_flight::{FlightEndpoint, FlightInfo, Ticket};
use pinrank_core::Result;
use pinrank_core::api::ReadRequest;
use pinrank_rpc::Caller;

use crate::coordinator::{Coordinator, Reservation};
use crate::ticket::encode_ticket;

const TICKET_TTL: Duration = Duration::from_secs(600);

/// A ticket names a version, which a lease retains until the ticket expires. A stream that starts
/// before then takes its own lease, so it can outlast the ticket. Neither is affected by a
/// takedown after the call, or after the grant of the lease in `request`.
pub(crate) async fn plan_partitions(
    coordinator: &Arc<Coordinator>,
    caller: &Caller,
    request: ReadRequest,
    reservation: &Reservation,
) -> Result<FlightInfo> {
    let expiration_time = prost_types::Timestamp::from(SystemTime::now() + TICKET_TTL);
    let (lease, guard) = coordinator.lease_snapshot(caller, &request, TICKET_TTL).await?;
    let request = ReadRequest { version: None, tag: None, lease: Some(lease), ..request };
    let result = coordinator.describe_result(caller, request.clone()).await?;
    let snapshot = result.snapshot();
    let request = ReadRequest {
        lease: None,
        ticket_lease: Some(lease),
        takedown_version: result.takedown_version(),
        version: Some(snapshot.version),
        table_id: Some(snapshot.table_id),
        commit_id: Some(snapshot.commit_id),
        ..request
    };

    let range = request.row_range();
    let row_count = range.end.min(result.row_counts().iter().sum()).saturating_sub(range.start);
    let partition_count = (request.partitions.unwrap_or(1) as u64).min(row_count.max(1));
    let get_boundary = |index: u64| range.start + row_count * index / partition_count;
    let mut info = FlightInfo::new()
        .try_with_schema(&result.schema())?
        .with_ordered(true)
        .with_total_records(row_count as i64);
    let mut ticket_bytes = 0;
    for index in 0..partition_count {
        let partition = request
            .select_rows(get_boundary(index)..get_boundary(index + 1), result.row_counts()[0]);
        let ticket = encode_ticket(partition).await?;
        ticket_bytes += ticket.len();
        // The reply is encoded as a copy of its tickets.
        reservation.grow_to(2 * ticket_bytes)?;
        let ticket = Ticket::new(ticket);
        info = info.with_endpoint(
            FlightEndpoint::new().with_ticket(ticket).with_expiration_time(expiration_time),
        );
    }
    guard.keep_lease();
    Ok(info)
}
