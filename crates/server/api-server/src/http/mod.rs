//! The HTTP transport, and its OpenAPI description.

pub mod bodies;
mod description;
pub mod downloads;
mod encoding;
mod feed;
mod input;
mod metrics;
mod output;
pub mod snapshots;
pub mod submit;
mod table;

use axum::{
    Json, Router,
    body::Bytes,
    extract::Request,
    http::{StatusCode, header::CONTENT_TYPE},
    response::Response,
    routing::{MethodRouter, get, post},
};
use keelhaul_api_types as rpc;
use keelhaul_protocol::{api::Code, results::VENUE_QUERY_ACCOUNTS_MAX};
use serde::Deserialize;
use utoipa::OpenApi;

use crate::{
    api::bearer,
    error_response::{ErrorBody, ErrorResponse},
    handlers,
    service::Service,
    vouching::vouched,
};
use input::Whole;
use output::Reply;

/// Those under `/v1` find their caller among the request's extensions.
pub fn routes(service: Service) -> Router {
    let description = Description::openapi().merge_from(table::Description::openapi());
    let description = Bytes::from(description::refine(&description).to_string());
    table::routes()
        // Its one method is served without the router.
        .route("/v1/transactions", MethodRouter::new())
        .route("/v1/submissions", post(submit::submit_each))
        .route("/v1/query", post(query))
        .route("/v1/keys", post(add_key))
        .route("/v1/keys/renew", post(renew_key))
        .route("/v1/keys/approve", post(approve_keys))
        .route("/v1/feed", get(feed::feed_events))
        .method_not_allowed_fallback(async || {
            let failure = Code::NotFound.because("this path takes another method; /openapi.json says which");
            (StatusCode::METHOD_NOT_ALLOWED, ErrorResponse(failure))
        })
        .route("/openapi.json", get(async || ([(CONTENT_TYPE, "application/json")], description)))
        .route("/metrics", metrics::route(service))
        .fallback(async || ErrorResponse(Code::NotFound.because("no such path; /openapi.json lists them")))
}

type Answer<T> = Result<Json<T>, ErrorResponse>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct QueryBody {
    accounts: Vec<Whole<u32>>,
    min_seq: Option<Whole<u64>>,
    assets: Option<Vec<Whole<u32>>>,
    after_asset: Option<Whole<u32>>,
    limit: Option<Whole<u32>>,
    generation: Option<String>,
}

/// The balances of some accounts, all at one point of the sequence.
#[utoipa::path(post, path = "/v1/query", request_body = rpc::QueryRequest,
    responses((status = OK, body = rpc::QueryReply)))]
async fn query(mut request: Request) -> Result<Response, ErrorResponse> {
    let caller = input::caller_of(&mut request);
    // One more than any list may hold is enough to refuse it.
    let numbers = |list: Vec<Whole<u32>>| {
        list.iter().take(VENUE_QUERY_ACCOUNTS_MAX + 1).map(|number| number.0).collect()
    };
    let reduce = move |body: QueryBody| {
        Ok(rpc::QueryRequest {
            accounts: numbers(body.accounts),
            min_seq: body.min_seq.map(|seq| seq.0),
            assets: numbers(body.assets.unwrap_or_default()),
            after_asset: body.after_asset.map(|asset| asset.0),
            limit: body.limit.map(|limit| limit.0),
            generation: body.generation,
        })
    };
    let request = input::digest(&caller, input::bytes_of(&caller, &mut request).await?, reduce).await?;
    vouched(&caller, || handlers::query::query(&caller, request.clone())).await?.respond(&caller).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyBody {
    broker: Option<Whole<u32>>,
    read_only: Option<bool>,
    auditor: Option<bool>,
    valid_for_seconds: Option<Whole<u32>>,
}

/// For the venue: makes a key for a broker.
#[utoipa::path(post, path = "/v1/keys", request_body = rpc::AddKeyRequest,
    params(("Idempotency-Key" = Option<String>, Header,
        description = "Any unique text. A repeat with the same text, key and body gives the same key, and makes no second.")),
    responses((status = OK, body = rpc::Key)))]
async fn add_key(mut request: Request) -> Answer<rpc::Key> {
    let (caller, body) = input::body::<KeyBody>(&mut request).await?;
    let broker = body.broker.map(|broker| broker.0).or((body.auditor == Some(true)).then_some(0));
    let message = rpc::AddKeyRequest {
        broker: broker.ok_or_else(|| Code::Malformed.because("missing field `broker`"))?,
        auditor: body.auditor,
        read_only: body.read_only,
        valid_for_seconds: body.valid_for_seconds.map(|seconds| seconds.0),
        ..Default::default()
    };
    Ok(Json(handlers::keys::add_key(&caller, request.headers(), message).await?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct GenerationBody {
    generation: String,
}

/// With a key that gets `recovered`: gives the one that replaces it. Reconcile your books first.
#[utoipa::path(post, path = "/v1/keys/renew", request_body = rpc::RenewKeyRequest, responses((status = OK, body = rpc::Key)))]
async fn renew_key(mut request: Request) -> Answer<rpc::Key> {
    let (caller, GenerationBody { generation }) = input::body(&mut request).await?;
    let key = bearer(request.headers()).unwrap_or_default();
    Ok(Json(handlers::keys::renew_key(&caller, key, rpc::RenewKeyRequest { generation }).await?))
}

/// For the venue, after a recovery that may have lost revocations: lets the keys that are listed as `renewable` be renewed.
#[utoipa::path(post, path = "/v1/keys/approve", request_body = rpc::ApproveKeysRequest,
    responses((status = OK, body = rpc::ListKeysReply)))]
async fn approve_keys(mut request: Request) -> Answer<rpc::ListKeysReply> {
    let (caller, GenerationBody { generation }) = input::body(&mut request).await?;
    Ok(Json(handlers::keys::approve_keys(&caller, rpc::ApproveKeysRequest { generation }).await?))
}

#[derive(OpenApi)]
#[openapi(
    info(title = "Keelhaul", description = "A fault-tolerant clearing engine. Any gateway serves any request."),
    paths(submit::submit, submit::submit_each, query, add_key, renew_key, approve_keys,
        feed::feed_events, snapshots::manifest, snapshots::part, bodies::body),
    components(schemas(ErrorBody)),
    security(("key" = []))
)]
struct Description;
