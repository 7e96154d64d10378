//! Serves blobs as a Flight `DoGet` stream on an authenticated connection.

use arrow_flight::{FlightData, Ticket};
use pinrank_rpc::grpc;
use tonic::Status;

use super::*;

pub(super) async fn serve_connection(service: Arc<FetchService>, connection: Stream) {
    let handler = tower::service_fn(move |call: tonic::Request<Ticket>| {
        let service = service.clone();
        async move {
            let (request_id, request) = read_frame(&mut &call.into_inner().ticket[..]).await?;
            let (parts, _permit) =
                service.open_blobs(&request).await.map_err(grpc::convert_to_status)?;
            let reply: FetchReply = Ok(parts
                .iter()
                .map(|part| part.as_ref().map(drop).map_err(Error::clone))
                .collect());
            let header = Part::Memory(encode_frame(request_id, &reply).await?);
            let parts = std::iter::once(header).chain(parts.into_iter().flatten()).collect();
            let messages = tokio::task::spawn_blocking(|| send::read_messages(parts))
                .await
                .map_err(io::Error::other)??;
            Ok::<_, Status>(tonic::Response::new(stream::iter(messages).map(Ok::<_, Status>)))
        }
    });
    let routes = axum::Router::new().fallback(move |request: axum::extract::Request| {
        let handler = handler.clone();
        async move {
            let codec = tonic_prost::ProstCodec::<FlightData, Ticket>::default();
            tonic::server::Grpc::new(codec).server_streaming(handler, request).await
        }
    });
    let _ = tonic::transport::Server::builder()
        .max_frame_size(grpc::HTTP2_FRAME_BYTES)
        .add_routes(routes.into())
        .serve_with_incoming(
            stream::iter([io::Result::Ok(crate::flight::Connection(connection))])
                .chain(stream::pending()),
        )
        .await;
}
