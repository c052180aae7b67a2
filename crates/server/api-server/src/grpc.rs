//! The gRPC transport, with reflection.

use axum::Router;
use futures_util::{StreamExt, stream::BoxStream};
use keelhaul_api_types::{
    self as rpc, DESCRIPTORS,
    keelhaul_server::{Keelhaul, KeelhaulServer},
    status_of,
};
use keelhaul_clearing::BrokerId;
use keelhaul_protocol::api::Failure;
use tonic::{Request, Response, Status, Streaming, server::NamedService};

use crate::{door::Caller, service::Service, session};

/// The largest packed request, and room for others beside it.
const MESSAGE_BYTES_MAX: usize = 8 << 20;

pub fn routes(service: Service) -> Router {
    let server = KeelhaulServer::new(Grpc(service)).max_decoding_message_size(MESSAGE_BYTES_MAX);
    Router::new().route_service(&path_of(&server), server)
}

/// Both versions, as tools differ in which they speak.
pub fn reflection() -> Router {
    let builder =
        || tonic_reflection::server::Builder::configure().register_encoded_file_descriptor_set(DESCRIPTORS);
    let current = builder().build_v1().expect("the descriptors were generated");
    let older = builder().build_v1alpha().expect("the descriptors were generated");
    Router::new().route_service(&path_of(&current), current).route_service(&path_of(&older), older)
}

fn path_of<Server: NamedService>(_: &Server) -> String {
    format!("/{}/{{method}}", Server::NAME)
}

struct Grpc(Service);

fn caller<Message>(request: &Request<Message>) -> &Caller {
    request.extensions().get().expect("every call has passed the door")
}

impl Service {
    async fn submit_message(
        &self,
        broker: BrokerId,
        request: rpc::SubmitRequest,
    ) -> Result<rpc::SubmitReply, Failure> {
        let packed = !request.packed.is_empty();
        self.submit(self.check_message(broker, request).await?, packed).await
    }
}

/// Writes each call with one answer as a call of the service's method.
macro_rules! serve {
    ($($name:ident: $method:ident($request:ident) -> $reply:ident;)*) => {
        #[tonic::async_trait]
        impl Keelhaul for Grpc {
            type SessionStream = BoxStream<'static, Result<rpc::Answers, Status>>;

            async fn session(
                &self,
                request: Request<Streaming<rpc::Submissions>>,
            ) -> Result<Response<Self::SessionStream>, Status> {
                let caller = caller(&request).clone();
                Ok(Response::new(session::open(self.0.clone(), caller, request.into_inner()).boxed()))
            }

            async fn add_key(&self, request: Request<rpc::AddKeyRequest>) -> Result<Response<rpc::Key>, Status> {
                let caller = caller(&request).clone();
                self.0.add_key(&caller, request.into_inner()).await.map(Response::new).map_err(status_of)
            }

            async fn revoke_key(&self, request: Request<rpc::RevokeKeyRequest>) -> Result<Response<rpc::Key>, Status> {
                let caller = caller(&request).clone();
                self.0.revoke_key(&caller, request.into_inner()).await.map(Response::new).map_err(status_of)
            }

            $(async fn $name(&self, request: Request<rpc::$request>) -> Result<Response<rpc::$reply>, Status> {
                let broker = caller(&request).broker;
                self.0.$method(broker, request.into_inner()).await.map(Response::new).map_err(status_of)
            })*
        }
    };
}

serve! {
    submit: submit_message(SubmitRequest) -> SubmitReply;
    query: query(QueryRequest) -> QueryReply;
    get_stream: stream(StreamRequest) -> StreamReply;
    get_log: log(LogRequest) -> LogReply;
    get_status: status(StatusRequest) -> StatusReply;
    get_transaction: transaction(TransactionRequest) -> TransactionReply;
    get_batch: batch(BatchRequest) -> Batch;
    get_proof: proof(ProofRequest) -> ProofReply;
    get_state: state(StateRequest) -> StateReply;
    list_keys: list_keys(ListKeysRequest) -> ListKeysReply;
}
