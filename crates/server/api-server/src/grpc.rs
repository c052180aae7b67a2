//! The gRPC transport, with reflection.

use axum::Router;
use futures_util::{StreamExt, stream::BoxStream};
use keelhaul_api_types::{
    self as rpc, DESCRIPTORS,
    keelhaul_server::{Keelhaul, KeelhaulServer},
    status_of,
};
use tonic::{Request, Response, Status, Streaming, server::NamedService};

use crate::{caller::Caller, grpc_health, handlers, service::Service, session};

/// The largest packed request, and room for others beside it.
const MESSAGE_BYTES_MAX: usize = 8 << 20;
/// Reflection needs no key, and a request for it holds only a name.
const REFLECTION_BYTES_MAX: usize = 4 << 10;

pub fn routes(service: Service) -> Router {
    let server = KeelhaulServer::new(Grpc(service)).max_decoding_message_size(MESSAGE_BYTES_MAX);
    Router::new().route_service(&path_of(&server), server)
}

pub fn health(service: Service) -> Router {
    let server = grpc_health::server(service, KeelhaulServer::<Grpc>::NAME)
        .max_decoding_message_size(REFLECTION_BYTES_MAX);
    Router::new().route_service(&path_of(&server), server)
}

/// Both versions, as tools differ in which they speak.
pub fn reflection() -> Router {
    let builder = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let current = builder()
        .build_v1()
        .expect("the descriptors were generated")
        .max_decoding_message_size(REFLECTION_BYTES_MAX);
    let older = builder()
        .build_v1alpha()
        .expect("the descriptors were generated")
        .max_decoding_message_size(REFLECTION_BYTES_MAX);
    Router::new().route_service(&path_of(&current), current).route_service(&path_of(&older), older)
}

fn path_of<Server: NamedService>(_: &Server) -> String {
    format!("/{}/{{method}}", Server::NAME)
}

struct Grpc(Service);

fn caller<Message>(request: &Request<Message>) -> &Caller {
    request.extensions().get().expect("every call has been authenticated")
}

/// Writes each call with one answer as a call of its handler.
macro_rules! serve {
    ($($name:ident: $module:ident::$handler:ident($request:ident) -> $reply:ident;)*) => {
        #[tonic::async_trait]
        impl Keelhaul for Grpc {
            async fn submit(&self, request: Request<rpc::SubmitRequest>) -> Result<Response<rpc::SubmitReply>, Status> {
                let caller = caller(&request).clone();
                let (metadata, _, mut request) = request.into_parts();
                request.id = handlers::submit::id_of(request.id, metadata.as_ref()).map_err(status_of)?;
                handlers::submit::submit_message(&self.0, &caller, request).await.map(Response::new).map_err(status_of)
            }

            type SessionStream = BoxStream<'static, Result<rpc::Answers, Status>>;

            async fn session(
                &self,
                request: Request<Streaming<rpc::Submissions>>,
            ) -> Result<Response<Self::SessionStream>, Status> {
                let caller = caller(&request).clone();
                Ok(Response::new(session::open(self.0.clone(), caller, request.into_inner()).boxed()))
            }

            type FeedStream = BoxStream<'static, Result<rpc::LogReply, Status>>;

            async fn feed(&self, request: Request<rpc::FeedRequest>) -> Result<Response<Self::FeedStream>, Status> {
                let caller = caller(&request).clone();
                let batches = handlers::feed::open(&self.0, &caller, request.into_inner()).await.map_err(status_of)?;
                Ok(Response::new(batches.map(|batch| batch.map_err(status_of)).boxed()))
            }

            $(async fn $name(&self, request: Request<rpc::$request>) -> Result<Response<rpc::$reply>, Status> {
                let caller = caller(&request).clone();
                let reply = handlers::$module::$handler(&self.0, &caller, request.into_inner()).await;
                reply.map(Response::new).map_err(status_of)
            })*
        }
    };
}

serve! {
    query: reads::query(QueryRequest) -> QueryReply;
    get_stream: reads::stream(StreamRequest) -> StreamReply;
    get_log: log::log(LogRequest) -> LogReply;
    get_stream_entry: log::by_reference(ReferenceRequest) -> LogEntry;
    get_request: log::by_id(RequestLookup) -> RequestEntries;
    get_statement: books::statement(StatementRequest) -> Statement;
    get_account: books::account(AccountRequest) -> AccountRecord;
    get_asset: books::asset(AssetRequest) -> AssetRecord;
    list_assets: books::assets(AssetsRequest) -> AssetsReply;
    get_status: status::status(StatusRequest) -> StatusReply;
    get_transaction: log::transaction(TransactionRequest) -> TransactionReply;
    get_batch: status::batch(BatchRequest) -> Batch;
    get_proof: reads::proof(ProofRequest) -> ProofReply;
    get_state: reads::state(StateRequest) -> StateReply;
    add_key: keys::add_key(AddKeyRequest) -> Key;
    revoke_key: keys::revoke_key(RevokeKeyRequest) -> Key;
    list_keys: keys::list_keys(ListKeysRequest) -> ListKeysReply;
}
