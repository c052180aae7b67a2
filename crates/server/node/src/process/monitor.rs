//! `/health` and `/metrics`. Both ask the role's own thread, so a node that is stuck does not look well.

use std::{sync::Arc, time::Duration};

use axum::{
    Json, Router,
    extract::State,
    http::StatusCode,
    response::IntoResponse,
    routing::{get, post},
};
use keelhaul_api_server::{PrometheusPage, prometheus_page};
use keelhaul_http_server::Coalesced;
use keelhaul_protocol::{Node, NodeId, Report, Role};
use keelhaul_runtime::Handle;

/// A turn takes about a millisecond, so a node that needs this long is stuck, or still opening its disk.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(2);

/// Where `recover` asks whose a node is.
pub const VENUE_PATH: &str = "/generation";

/// Anyone may ask for these pages, so however many do, the role's thread is asked only now and then.
struct Monitor<N> {
    id: NodeId,
    handle: Handle<N>,
    report: Coalesced<Arc<Report>>,
    metrics_page: Coalesced<PrometheusPage>,
}

pub fn routes<N: Node + 'static>(id: NodeId, handle: Handle<N>) -> Router {
    let routes = Router::new().route("/health", get(health));
    // A gateway has its own page, with every node's metrics on it.
    let routes = if id.role == Role::Gateway { routes } else { routes.route("/metrics", get(metrics)) };
    routes.with_state(Arc::new(Monitor {
        id,
        handle,
        report: Coalesced::default(),
        metrics_page: Coalesced::default(),
    }))
}

pub fn venue_route(venue: &str) -> Router {
    Router::new().route(VENUE_PATH, post(Json(serde_json::json!({ "venue": venue }))))
}

async fn report<N: Node + 'static>(handle: Handle<N>) -> Report {
    tokio::time::timeout(ANSWER_TIME_MAX, handle.report()).await.ok().and_then(Result::ok).unwrap_or_default()
}

async fn health<N: Node + 'static>(State(monitor): State<Arc<Monitor<N>>>) -> impl IntoResponse {
    let handle = monitor.handle.clone();
    let report = monitor.report.get(async { Arc::new(report(handle).await) }).await;
    let (name, ready, leader, reason) = (monitor.id, report.is_ready(), report.leader, &report.not_ready);
    let status = if ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    (status, Json(serde_json::json!({ "name": name, "ready": ready, "leader": leader, "reason": reason })))
}

async fn metrics<N: Node + 'static>(State(monitor): State<Arc<Monitor<N>>>) -> PrometheusPage {
    let (id, handle) = (monitor.id, monitor.handle.clone());
    monitor.metrics_page.get(async move { prometheus_page([(id, report(handle).await)], None) }).await
}
