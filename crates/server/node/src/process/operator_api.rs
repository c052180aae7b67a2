//! `POST /replica`, by which `keelhaul bootstrap` and `keelhaul resume` reach a sequencer or a ledger.
//!
//! The body is an order, or `null`, and the answer is the replica's survey. The caller shows a token that only the
//! holder of the plan can make, and that is good for this one node.

use axum::{
    Json, Router,
    http::{HeaderMap, StatusCode},
    routing::post,
};
use keelhaul_base_ledger::http::shows_token;
use keelhaul_protocol::{Fatal, Hash, Io, Node, settlement::GenerationName};
use keelhaul_replicated_log::operator::{Order, Survey};
use keelhaul_runtime::Handle;
use tokio::sync::watch;

pub const PATH: &str = "/replica";
pub const LEDGER_NAME_PATH: &str = "/replica/ledger-name";

pub fn routes<N: Node + 'static>(
    handle: Handle<N>,
    token_hashes: watch::Receiver<Vec<Hash>>,
    answer: fn(&mut N, Option<Order>, &mut dyn Io) -> Result<Survey, Fatal>,
) -> Router {
    let handler = async move |headers: HeaderMap, Json(order): Json<Option<Order>>| {
        if !shows_token(&headers, &token_hashes.borrow()) {
            return Err(StatusCode::UNAUTHORIZED);
        }
        let survey = handle.call(move |node, io| answer(node, order, io)).await;
        survey.ok().and_then(Result::ok).map(Json).ok_or(StatusCode::SERVICE_UNAVAILABLE)
    };
    Router::new().route(PATH, post(handler))
}

/// By this, `keelhaul recover --new-ledger` has a running ledger stamp its folder with the name that its next file will have.
pub fn ledger_name_route(
    token_hashes: watch::Receiver<Vec<Hash>>,
    stamp: impl Fn(GenerationName) -> std::io::Result<()> + Clone + Send + Sync + 'static,
) -> Router {
    let handler = async move |headers: HeaderMap, Json(name): Json<GenerationName>| {
        if !shows_token(&headers, &token_hashes.borrow()) {
            return StatusCode::UNAUTHORIZED;
        }
        stamp(name).map_or(StatusCode::SERVICE_UNAVAILABLE, |()| StatusCode::OK)
    };
    Router::new().route(LEDGER_NAME_PATH, post(handler))
}
