//! `/health` and `/metrics`. Both ask the role's own thread, so a node that is stuck does not look well.

use std::time::Duration;

use axum::{Json, Router, extract::State, http::StatusCode, response::IntoResponse, routing::get};
use keelhaul_protocol::{Node, NodeId, Report, Role};
use keelhaul_runtime::Handle;

/// A turn takes about a millisecond, so a node that needs this long is stuck, or still opening its disk.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(2);

pub fn routes<N: Node + 'static>(id: NodeId, handle: Handle<N>) -> Router {
    let routes = Router::new().route("/health", get(health));
    // A gateway has its own page, with every node's metrics on it.
    let routes = if id.role == Role::Gateway { routes } else { routes.route("/metrics", get(metrics)) };
    routes.with_state((id, handle))
}

async fn report<N>(handle: &Handle<N>) -> Report {
    tokio::time::timeout(ANSWER_TIME_MAX, handle.report()).await.ok().and_then(Result::ok).unwrap_or_default()
}

async fn health<N>(State((id, handle)): State<(NodeId, Handle<N>)>) -> impl IntoResponse {
    let Report { not_ready, leader, .. } = report(&handle).await;
    let ready = not_ready.is_none();
    let status = if ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    (status, Json(serde_json::json!({ "name": id, "ready": ready, "leader": leader, "reason": not_ready })))
}

async fn metrics<N>(State((id, handle)): State<(NodeId, Handle<N>)>) -> impl IntoResponse {
    keelhaul_api_server::prometheus_page([(id, report(&handle).await)])
}
