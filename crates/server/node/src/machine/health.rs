//! `/livez` and `/readyz`.

use std::{collections::BTreeMap, sync::Arc};

use axum::{Json, Router, extract::State, http::StatusCode, response::IntoResponse, routing::get};
use keelhaul_http_server::Coalesced;
use keelhaul_protocol::NodeId;
use tokio::{sync::watch, task::spawn_blocking};

use super::{MachineConfig, keeper::Listening};
use crate::{Config, probe};

#[derive(Clone)]
struct Health {
    machine: watch::Receiver<Arc<MachineConfig>>,
    listening: Listening,
    /// Anyone may ask, so however many do, the nodes are asked only now and then.
    nodes: Coalesced<BTreeMap<NodeId, bool>>,
}

pub(super) fn routes(machine: watch::Receiver<Arc<MachineConfig>>, listening: Listening) -> Router {
    let routes = Router::new().route("/livez", get("ok\n")).route("/readyz", get(readiness));
    routes.with_state(Health { machine, listening, nodes: Coalesced::default() })
}

/// Whether the machine's own process of it answers `/health` with 200. It is asked at once, and not when the result is
/// awaited.
pub(super) fn is_healthy(config: Config, listening: &Listening) -> impl Future<Output = bool> + use<> {
    let is_ours = listening.borrow().contains(&config.name);
    let answer = spawn_blocking(move || is_ours && probe::get(&config, "/health").is_ok());
    async { answer.await.unwrap_or(false) }
}

async fn readiness(State(health): State<Health>) -> impl IntoResponse {
    let (machine, listening) = (health.machine.borrow().clone(), health.listening);
    let ask = async move {
        let mut nodes = BTreeMap::new();
        let answers = machine.nodes.values().map(|it| (it.name, is_healthy(it.clone(), &listening)));
        for (id, answer) in Vec::from_iter(answers) {
            nodes.insert(id, answer.await);
        }
        nodes
    };
    let nodes = health.nodes.get(ask).await;
    let ready = nodes.values().all(|&is_ready| is_ready);
    let status = if ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    (status, Json(serde_json::json!({ "ready": ready, "nodes": nodes })))
}
