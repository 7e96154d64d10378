//! Maps each Flight method to the coordinator.

use std::sync::Arc;

use arrow_flight::flight_service_server::FlightService;
use arrow_flight::{
    Action, ActionType, Criteria, Empty, FlightData, FlightDescriptor, FlightInfo,
    HandshakeRequest, HandshakeResponse, PollInfo, PutResult, SchemaAsIpc, SchemaResult, Ticket,
};
use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use pinrank_core::api::{IdSyntax, list_actions};
use pinrank_core::{Error, Result};
use pinrank_rpc::grpc::convert_to_status;
use pinrank_rpc::{Authenticator, Role};
use tonic::{Request, Response, Status, Streaming};

use super::partitions::plan_partitions;
use super::string_ids::escape_string_ids;
use crate::coordinator::Coordinator;
use crate::ticket::parse_descriptor;

type Reply<T> = Result<Response<T>, Status>;
type ReplyStream<T> = BoxStream<'static, Result<T, Status>>;

pub(super) struct Service {
    pub coordinator: Arc<Coordinator>,
    pub authenticator: Authenticator,
}

#[async_trait]
impl FlightService for Service {
    type DoGetStream = ReplyStream<FlightData>;
    type DoPutStream = ReplyStream<PutResult>;
    type DoActionStream = ReplyStream<arrow_flight::Result>;
    type ListActionsStream = ReplyStream<ActionType>;
    type HandshakeStream = ReplyStream<HandshakeResponse>;
    type ListFlightsStream = ReplyStream<FlightInfo>;
    type DoExchangeStream = ReplyStream<FlightData>;

    async fn do_get(&self, _: Request<Ticket>) -> Reply<Self::DoGetStream> {
        Err(convert_to_status(Error::internal("DoGet has its own route")))
    }

    async fn get_flight_info(&self, call: Request<FlightDescriptor>) -> Reply<FlightInfo> {
        create_reply(async {
            let caller =
                self.authenticator.authorize_header(get_authorization(&call), Role::Read)?;
            let (_, extensions, descriptor) = call.into_parts();
            let reservation = extensions.get().expect("guard_call inserts it");
            let request = parse_descriptor(&descriptor).await?;
            Ok(plan_partitions(&self.coordinator, &caller, request, reservation)
                .await?
                .with_descriptor(descriptor))
        })
        .await
    }

    async fn get_schema(&self, call: Request<FlightDescriptor>) -> Reply<SchemaResult> {
        create_reply(async {
            let caller =
                self.authenticator.authorize_header(get_authorization(&call), Role::Read)?;
            let request = parse_descriptor(call.get_ref()).await?;
            let schema = self.coordinator.describe_result(&caller, request).await?.schema();
            Ok(SchemaAsIpc::new(&schema, &Default::default()).try_into()?)
        })
        .await
    }

    async fn do_put(&self, _: Request<Streaming<FlightData>>) -> Reply<Self::DoPutStream> {
        Err(convert_to_status(Error::internal("DoPut has its own route")))
    }

    async fn do_action(&self, call: Request<Action>) -> Reply<Self::DoActionStream> {
        create_reply(async {
            let caller = call.extensions().get().expect("guard_call inserts it");
            self.coordinator.confirm_token(caller).await?;
            let Action { r#type: name, body } = call.get_ref();
            let header = get_authorization(&call);
            let reservation = call.extensions().get().expect("guard_call inserts it");
            let output = self
                .coordinator
                .run_action(header, name, body, IdSyntax::AnyInteger, reservation)
                .await?;
            Ok(stream::iter([Ok(arrow_flight::Result::new(escape_string_ids(output)))]).boxed())
        })
        .await
    }

    async fn list_actions(&self, _: Request<Empty>) -> Reply<Self::ListActionsStream> {
        let actions = list_actions().map(|(name, description)| {
            Ok(ActionType { r#type: name.into(), description: description.into() })
        });
        Ok(Response::new(stream::iter(actions).boxed()))
    }

    async fn handshake(
        &self,
        _: Request<Streaming<HandshakeRequest>>,
    ) -> Reply<Self::HandshakeStream> {
        refuse_method("Handshake", "the header 'authorization: Bearer TOKEN'")
    }

    async fn list_flights(&self, _: Request<Criteria>) -> Reply<Self::ListFlightsStream> {
        refuse_method("ListFlights", "the action list_tables")
    }

    async fn poll_flight_info(&self, _: Request<FlightDescriptor>) -> Reply<PollInfo> {
        refuse_method("PollFlightInfo", "GetFlightInfo")
    }

    async fn do_exchange(
        &self,
        _: Request<Streaming<FlightData>>,
    ) -> Reply<Self::DoExchangeStream> {
        refuse_method("DoExchange", "DoGet or DoPut")
    }
}

async fn create_reply<T>(handler: impl Future<Output = Result<T>>) -> Reply<T> {
    handler.await.map(Response::new).map_err(convert_to_status)
}

fn get_authorization<T>(call: &Request<T>) -> Option<&[u8]> {
    call.metadata().get("authorization").map(|value| value.as_bytes())
}

fn refuse_method<T>(method: &str, alternative: &str) -> Reply<T> {
    let error = Error::invalid_argument(format!("{method} is not supported; use {alternative}"));
    Err(Status::unimplemented(error.to_string()))
}
