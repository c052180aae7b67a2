//! The HTTP transport, and its OpenAPI description.

mod books;
mod description;
mod input;
mod parameters;
pub mod snapshots;

use axum::{
    Extension, Json, Router,
    body::Bytes,
    extract::State,
    http::{HeaderMap, StatusCode, header::CONTENT_TYPE},
    middleware,
    response::IntoResponse,
    routing::{delete, get, post},
};
use keelhaul_api_types as rpc;
use keelhaul_http_server::Coalesced;
use keelhaul_protocol::api::{Code, Failure};
use serde::Deserialize;
use utoipa::{
    IntoParams, OpenApi,
    openapi::{
        self, ContentBuilder, Ref, ResponseBuilder,
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};

use crate::{
    caller::Caller,
    error_response::{ErrorBody, ErrorResponse},
    handlers::{self, submit},
    metrics::{PrometheusPage, prometheus_page},
    service::Service,
};
use input::{Body, Drafts, Name, Parameters, Whole};
use parameters::KnownParameters;

/// Those under `/v1` find their caller among the request's extensions.
pub fn routes() -> Router<Service> {
    let description = Bytes::from(description::refine(&Description::openapi()).to_string());
    Router::new()
        .route("/v1/transactions/{seq}", get(transaction))
        .route("/v1/streams/{name}", get(stream))
        .route("/v1/streams/{name}/{number}", get(books::stream_entry))
        .route("/v1/requests/{id}", get(books::request))
        .route("/v1/log", get(log))
        .route("/v1/feed", get(books::feed))
        .route("/v1/feed/next", get(books::feed_batch))
        .route("/v1/accounts/{account}", get(books::account))
        .route("/v1/accounts/{account}/statement", get(books::statement))
        .route("/v1/assets", get(books::assets))
        .route("/v1/assets/{asset}", get(books::asset))
        .route("/v1/status", get(status))
        .route("/v1/batches/{number}", get(batch))
        .route("/v1/proof", get(proof))
        .route("/v1/keys", get(list_keys).post(add_key))
        .route("/v1/keys/{id}", delete(revoke_key))
        .route_layer(middleware::from_fn_with_state(
            KnownParameters::of(Description::openapi()),
            parameters::refuse_unknown,
        ))
        // The busiest two are spared that layer. They take no parameter, and reading a body checks that.
        .route("/v1/transactions", post(submit))
        .route("/v1/query", post(query))
        .method_not_allowed_fallback(async || {
            let failure = Code::NotFound.because("this path takes another method; /openapi.json says which");
            (StatusCode::METHOD_NOT_ALLOWED, ErrorResponse(failure))
        })
        .route("/openapi.json", get(async || ([(CONTENT_TYPE, "application/json")], description)))
        .route("/metrics", get(metrics).layer(Extension(SharedMetrics::default())))
        .fallback(async || ErrorResponse(Code::NotFound.because("no such path; /openapi.json lists them")))
}

type SharedMetrics = Coalesced<Result<PrometheusPage, Failure>>;
type Answer<T> = Result<Json<T>, ErrorResponse>;
type ServiceState = State<Service>;
type Authenticated = Extension<Caller>;

fn answer<T>(result: Result<T, Failure>) -> Answer<T> {
    result.map(Json).map_err(ErrorResponse)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SubmitBody {
    id: Option<String>,
    stream: Option<String>,
    first: Option<Whole<u64>>,
    txs: Drafts,
    legs: Option<bool>,
    dry_run: Option<bool>,
}

/// Sequences up to 8,000 transactions, all or none. The answer is durable, and never changes.
#[utoipa::path(post, path = "/v1/transactions", request_body = rpc::SubmitRequest,
    params(("Idempotency-Key" = Option<String>, Header, format = "uuid", description = "In place of `id` in the body.")),
    responses((status = OK, body = rpc::SubmitReply)))]
async fn submit(
    service: ServiceState,
    caller: Authenticated,
    headers: HeaderMap,
    Body(body): Body<SubmitBody>,
) -> Result<impl IntoResponse, ErrorResponse> {
    let id = submit::id_of(body.id, &headers).map_err(ErrorResponse)?;
    let place = (id, body.stream, body.first.map(|first| first.0));
    let transactions = body.txs.0.into_iter().map(|draft| draft.unchecked(Some(caller.broker)));
    let checked =
        submit::pack(caller.writer().map_err(ErrorResponse)?, place, transactions).map_err(ErrorResponse)?;
    let mut submission = submit::check(&service, checked).await.map_err(ErrorResponse)?;
    submission.wants_legs = body.legs == Some(true);
    let answered =
        submit::answer(&service, &caller.call.memory, submission, body.dry_run == Some(true), false);
    let (reply, timing) = answered.await.map_err(ErrorResponse)?;
    Ok((timing.map(submit::timing_headers), Json(reply)))
}

/// One transaction, with its stage and batch.
#[utoipa::path(get, path = "/v1/transactions/{seq}", params(("seq" = u64, Path)),
    responses((status = OK, body = rpc::TransactionReply)))]
async fn transaction(
    service: ServiceState,
    caller: Authenticated,
    Name(seq): Name<u64>,
) -> Answer<rpc::TransactionReply> {
    answer(handlers::log::transaction(&service, &caller, rpc::TransactionRequest { seq }).await)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct QueryBody {
    accounts: Vec<Whole<u32>>,
    min_seq: Option<Whole<u64>>,
}

/// The balances of some accounts, all at one point of the sequence.
#[utoipa::path(post, path = "/v1/query", request_body = rpc::QueryRequest,
    responses((status = OK, body = rpc::QueryReply)))]
async fn query(
    service: ServiceState,
    caller: Authenticated,
    Body(body): Body<QueryBody>,
) -> Answer<rpc::QueryReply> {
    let accounts = body.accounts.into_iter().map(|account| account.0).collect();
    let request = rpc::QueryRequest { accounts, min_seq: body.min_seq.map(|seq| seq.0) };
    answer(handlers::reads::query(&service, &caller, request).await)
}

/// The number that one of the caller's streams expects next.
#[utoipa::path(get, path = "/v1/streams/{name}", params(("name" = String, Path)),
    responses((status = OK, body = rpc::StreamReply)))]
async fn stream(
    service: ServiceState,
    caller: Authenticated,
    Name(name): Name<String>,
) -> Answer<rpc::StreamReply> {
    answer(handlers::reads::stream(&service, &caller, rpc::StreamRequest { name }).await)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct LogParameters {
    /// The first sequence number. 1 unless given.
    from: Option<u64>,
    /// The most entries. 1,000 unless given.
    limit: Option<u64>,
}

/// What the caller submitted, and what names or touches its accounts.
#[utoipa::path(get, path = "/v1/log", params(LogParameters), responses((status = OK, body = rpc::LogReply)))]
async fn log(
    service: ServiceState,
    caller: Authenticated,
    Parameters(page): Parameters<LogParameters>,
) -> Answer<rpc::LogReply> {
    let request = rpc::LogRequest { from: page.from.unwrap_or(1), limit: page.limit, ..Default::default() };
    answer(handlers::log::log(&service, &caller, request).await)
}

/// The nodes, and the last sequence number at each stage.
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = rpc::StatusReply)))]
async fn status(service: ServiceState, caller: Authenticated) -> Answer<rpc::StatusReply> {
    answer(handlers::status::status(&service, &caller, rpc::StatusRequest {}).await)
}

/// A batch's header and stage.
#[utoipa::path(get, path = "/v1/batches/{number}", params(("number" = u64, Path)),
    responses((status = OK, body = rpc::Batch)))]
async fn batch(service: ServiceState, caller: Authenticated, Name(number): Name<u64>) -> Answer<rpc::Batch> {
    answer(handlers::status::batch(&service, &caller, rpc::BatchRequest { number }).await)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ProofParameters {
    account: u32,
    asset: u32,
}

/// A proof of one balance against the latest batch's state root.
#[utoipa::path(get, path = "/v1/proof", params(ProofParameters), responses((status = OK, body = rpc::ProofReply)))]
async fn proof(
    service: ServiceState,
    caller: Authenticated,
    Parameters(balance): Parameters<ProofParameters>,
) -> Answer<rpc::ProofReply> {
    let request = rpc::ProofRequest { account: balance.account, asset: balance.asset };
    answer(handlers::reads::proof(&service, &caller, request).await)
}

/// For the venue: every key in force, without its secret.
#[utoipa::path(get, path = "/v1/keys", responses((status = OK, body = rpc::ListKeysReply)))]
async fn list_keys(service: ServiceState, caller: Authenticated) -> Answer<rpc::ListKeysReply> {
    answer(handlers::keys::list_keys(&service, &caller, rpc::ListKeysRequest {}).await)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyBody {
    broker: Whole<u32>,
    read_only: Option<bool>,
    valid_for_seconds: Option<Whole<u32>>,
}

/// For the venue: makes a key for a broker.
#[utoipa::path(post, path = "/v1/keys", request_body = rpc::AddKeyRequest, responses((status = OK, body = rpc::Key)))]
async fn add_key(
    service: ServiceState,
    caller: Authenticated,
    Body(body): Body<KeyBody>,
) -> Answer<rpc::Key> {
    let request = rpc::AddKeyRequest {
        broker: body.broker.0,
        read_only: body.read_only,
        valid_for_seconds: body.valid_for_seconds.map(|seconds| seconds.0),
        ..Default::default()
    };
    answer(handlers::keys::add_key(&service, &caller, request).await)
}

/// For the venue: revokes a key.
#[utoipa::path(delete, path = "/v1/keys/{id}", params(("id" = String, Path)), responses((status = OK, body = rpc::Key)))]
async fn revoke_key(
    service: ServiceState,
    caller: Authenticated,
    Name(id): Name<String>,
) -> Answer<rpc::Key> {
    answer(handlers::keys::revoke_key(&service, &caller, rpc::RevokeKeyRequest { id }).await)
}

/// Anyone may ask for this page, so however many do, it is made only now and then.
async fn metrics(
    State(service): ServiceState,
    Extension(page): Extension<SharedMetrics>,
) -> Result<PrometheusPage, ErrorResponse> {
    let make_page = async move {
        let nodes = service.overview().await?.nodes;
        Ok(prometheus_page(nodes.into_iter().map(|node| {
            (node.id, node.report.gauge("up", "Whether the gateway hears from the node.", node.is_up))
        })))
    };
    page.get(make_page).await.map_err(ErrorResponse)
}

#[derive(OpenApi)]
#[openapi(
    info(title = "Keelhaul", description = "A fault-tolerant clearing engine. Any gateway serves any request."),
    paths(submit, transaction, query, stream, log, status, batch, proof, list_keys, add_key, revoke_key,
        snapshots::manifest, snapshots::part, books::statement, books::account, books::asset, books::assets,
        books::stream_entry, books::request, books::feed, books::feed_batch),
    components(schemas(ErrorBody)),
    security(("key" = [])),
    modifiers(&Common)
)]
struct Description;

/// What all paths share: the key, and the form of errors.
struct Common;

impl utoipa::Modify for Common {
    fn modify(&self, description: &mut openapi::OpenApi) {
        let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        description.components.get_or_insert_default().add_security_scheme("key", bearer);
        let content = ContentBuilder::new().schema(Some(Ref::from_schema_name("ErrorBody"))).build();
        let error =
            ResponseBuilder::new().description("An error").content("application/json", content).build();
        for path in description.paths.paths.values_mut() {
            for operation in [&mut path.get, &mut path.post, &mut path.delete].into_iter().flatten() {
                operation.responses.responses.insert("default".to_owned(), error.clone().into());
            }
        }
    }
}
