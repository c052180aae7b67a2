//! A gateway's API: HTTP and gRPC on one port.
//!
//! A request passes the `door`, which knows whose it is; a transport (`http` or `grpc`), which only
//! translates; and the `service`, which decides what that broker may do. All this runs on tokio's threads.
//! Only a checked, packed call crosses to the gateway's own thread, in [`Host`]. What is costly waits its turn
//! in the broker's `room` first.

mod console;
mod door;
mod grpc;
mod host;
mod http;
mod metrics;
mod room;
mod service;
mod session;
mod tally;

use axum::{Router, middleware};
pub use host::{Host, KeyWatch};
use keelhaul_runtime::Handle;
pub use metrics::prometheus_page;

use crate::service::Service;

/// Every route of a gateway.
pub fn router(host: Handle<Host>, keys: KeyWatch) -> Router {
    let service = Service::new(host, keys);
    let door = middleware::from_fn_with_state(service.clone(), door::admit);
    let guarded = http::routes().with_state(service.clone()).merge(grpc::routes(service.clone()));
    let open = http::open_routes().with_state(service).merge(grpc::reflection()).merge(console::routes());
    guarded.layer(door).merge(open)
}
