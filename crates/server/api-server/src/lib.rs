//! A gateway's API: HTTP and gRPC on one port.
//!
//! A request passes `auth`, which finds its `caller`; a transport (`http` or `grpc`), which only translates; and one
//! of the `handlers`, which decides what that broker may do. All this runs on the port's threads. Only a checked and
//! packed call crosses to the gateway's own thread, in [`GatewayNode`]. Costly work first waits for a permit from the
//! `broker_quota`. All that a broker's calls hold counts against its `memory`.
//!
//! The past comes from the archives. `fetch` gets it, and `entries` says who sees what of it, with the help of the
//! `directory`. A `follower` reads it as it grows, and all followers share the `live_log`.

mod auth;
mod broker_quota;
mod caller;
mod console;
mod directory;
mod entries;
mod error_response;
mod fetch;
mod follower;
mod gateway_node;
mod grpc;
mod grpc_health;
mod handlers;
mod http;
mod live_log;
mod memory;
mod metered_body;
mod metrics;
mod open_call;
mod service;
mod session;
mod skipper;

use axum::{Router, middleware};
pub use gateway_node::{GatewayNode, KeyWatch};
use keelhaul_http_server::Stopping;
use keelhaul_runtime::Handle;
use keelhaul_store::SharedStore;
pub use metrics::{PrometheusPage, prometheus_page};

use crate::service::Service;

/// Every route of a gateway.
pub fn router(
    gateway: Handle<GatewayNode>,
    keys: KeyWatch,
    store: Option<SharedStore>,
    stopping: Stopping,
) -> Router {
    let service = Service::new(gateway, keys, stopping);
    let auth = middleware::from_fn_with_state(service.clone(), auth::authenticate);
    let guarded = http::routes().with_state(service.clone()).merge(grpc::routes(service.clone()));
    let snapshots = http::snapshots::routes(service.clone(), store);
    let open = http::open_routes()
        .with_state(service.clone())
        .merge(grpc::reflection())
        .merge(grpc::health(service))
        .merge(console::routes());
    guarded.layer(auth).merge(open).merge(snapshots)
}
