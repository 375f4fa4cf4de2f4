//! Flight's calls, as tonic wants them: those that are served go on to the [`Service`], and the rest are refused.
//!
//! The service is behind a `dyn` for the compiler's sake. In each method of an `#[async_trait]` it proves anew that all
//! that the future holds is `Send`, and the service holds the whole node.

use arrow_flight::flight_service_server::FlightService;
use arrow_flight::{
    Action, ActionType, Criteria, Empty, FlightData, FlightDescriptor, FlightInfo, HandshakeRequest, HandshakeResponse,
    PollInfo, PutResult, SchemaResult, Ticket,
};
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use tonic::{Request, Response, Status, Streaming};

use super::{Answer, Answers, Service, answers};

pub(super) struct Dispatch(Box<dyn Calls>);

impl Dispatch {
    pub fn new(service: Service) -> Self {
        Self(Box::new(service))
    }
}

trait Calls: Send + Sync {
    fn do_put(&self, request: Request<Streaming<FlightData>>) -> BoxFuture<'_, Answer<Answers<PutResult>>>;
    fn do_get(&self, request: Request<Ticket>) -> BoxFuture<'_, Answer<Answers<FlightData>>>;
    fn do_action(&self, request: Request<Action>) -> BoxFuture<'_, Answer<Answers<arrow_flight::Result>>>;
    fn get_flight_info(&self, request: Request<FlightDescriptor>) -> BoxFuture<'_, Answer<FlightInfo>>;
}

impl Calls for Service {
    fn do_put(&self, request: Request<Streaming<FlightData>>) -> BoxFuture<'_, Answer<Answers<PutResult>>> {
        Box::pin(self.do_put(request))
    }

    fn do_get(&self, request: Request<Ticket>) -> BoxFuture<'_, Answer<Answers<FlightData>>> {
        Box::pin(self.do_get(request))
    }

    fn do_action(&self, request: Request<Action>) -> BoxFuture<'_, Answer<Answers<arrow_flight::Result>>> {
        Box::pin(self.do_action(request))
    }

    fn get_flight_info(&self, request: Request<FlightDescriptor>) -> BoxFuture<'_, Answer<FlightInfo>> {
        Box::pin(self.get_flight_info(request))
    }
}

#[tonic::async_trait]
impl FlightService for Dispatch {
    type HandshakeStream = Answers<HandshakeResponse>;
    type ListFlightsStream = Answers<FlightInfo>;
    type DoGetStream = Answers<FlightData>;
    type DoPutStream = Answers<PutResult>;
    type DoExchangeStream = Answers<FlightData>;
    type DoActionStream = Answers<arrow_flight::Result>;
    type ListActionsStream = Answers<ActionType>;

    async fn handshake(&self, request: Request<Streaming<HandshakeRequest>>) -> Answer<Self::HandshakeStream> {
        let basic = request.metadata().get("authorization").and_then(|value| value.to_str().ok()?.split_once(' '));
        let mut response = Response::new(stream::iter([Ok(HandshakeResponse::default())]).boxed());
        if let Ok(bearer) = format!("Bearer {}", basic.map_or("anyone", |(_, token)| token)).parse() {
            response.metadata_mut().insert("authorization", bearer);
        }
        Ok(response)
    }

    async fn do_put(&self, request: Request<Streaming<FlightData>>) -> Answer<Answers<PutResult>> {
        self.0.do_put(request).await
    }

    async fn do_get(&self, request: Request<Ticket>) -> Answer<Answers<FlightData>> {
        self.0.do_get(request).await
    }

    async fn do_action(&self, request: Request<Action>) -> Answer<Answers<arrow_flight::Result>> {
        self.0.do_action(request).await
    }

    async fn get_flight_info(&self, request: Request<FlightDescriptor>) -> Answer<FlightInfo> {
        self.0.get_flight_info(request).await
    }

    async fn list_actions(&self, _: Request<Empty>) -> Answer<Self::ListActionsStream> {
        let actions = [
            ("producer", "The number and time of the last saved batch of {\"producer\": name}"),
            ("evicted", "The nodes that the cluster goes on without"),
        ];
        answers(stream::iter(
            actions.map(|(name, what)| Ok(ActionType { r#type: name.into(), description: what.into() })),
        ))
    }

    async fn list_flights(&self, _: Request<Criteria>) -> Answer<Self::ListFlightsStream> {
        unimplemented_call("ListFlights")
    }

    async fn poll_flight_info(&self, _: Request<FlightDescriptor>) -> Answer<PollInfo> {
        unimplemented_call("PollFlightInfo")
    }

    async fn get_schema(&self, _: Request<FlightDescriptor>) -> Answer<SchemaResult> {
        unimplemented_call("GetSchema")
    }

    async fn do_exchange(&self, _: Request<Streaming<FlightData>>) -> Answer<Self::DoExchangeStream> {
        unimplemented_call("DoExchange")
    }
}

pub(super) fn unimplemented_call<T>(name: &str) -> Answer<T> {
    Err(Status::unimplemented(format!("UNIMPLEMENTED: {name} is not served; use DoPut, DoGet or DoAction")))
}
