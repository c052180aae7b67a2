//! A gateway's API: HTTP and gRPC on one port.
//!
//! A request passes `api`, which finds its `caller` and sets its `deadline`; a transport (`http` or `grpc`), which only translates; and one
//! of the `handlers`, which decides what that broker may do. All this runs on the port's threads. Only a checked and
//! packed call goes on through the `inbox` to the gateway, in [`GatewayNode`]. Costly work first waits for a permit from the
//! `broker_quota`. All that a broker's calls hold counts against its `memory`. The answer to a read leaves through `vouching`.
//!
//! The past comes from the archives. `fetch` gets it, and `entries` says who sees what of it, with the help of the
//! `directory`. A `follower` reads it as it grows, and all followers share the `live_log`.

mod api;
mod body;
mod broker_quota;
mod caller;
pub mod console;
mod deadline;
mod directory;
mod entries;
mod error_response;
mod fetch;
mod follower;
mod gateway_node;
mod generation;
mod grpc;
mod grpc_health;
mod handlers;
mod http;
mod inbox;
mod key_check;
mod level;
mod live_log;
mod memory;
mod metrics;
mod moves;
mod outbox;
mod service;
mod session;
mod skipper;
mod venue_time;
mod vouching;

pub use api::Api;
pub use gateway_node::GatewayNode;
pub use metrics::{PrometheusPage, prometheus_page};
