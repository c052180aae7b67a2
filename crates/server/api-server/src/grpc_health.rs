//! The standard gRPC health service, for load balancers. It needs no key.

use std::time::Duration;

use axum::Router;
use keelhaul_gateway::{Call, Reply};
use tonic_health::{ServingStatus, server::health_reporter};

use crate::{grpc, service::Service};

const CHECK_PERIOD: Duration = Duration::from_millis(100);

/// Says that the server, and Keelhaul's service, serve while the gateway is in touch with the cluster.
///
/// Callers only read what one task has found, so any number of them cost the gateway nothing.
pub fn routes(service: Service) -> Router {
    let (reporter, server) = health_reporter();
    tokio::spawn(async move {
        let (mut reported, mut status) = (None, ServingStatus::NotServing);
        loop {
            if reported.replace(status) != Some(status) {
                reporter.set_service_status("", status).await;
                reporter.set_service_status(grpc::PREFIX.trim_matches('/'), status).await;
            }
            tokio::time::sleep(CHECK_PERIOD).await;
            status = match service.call(Call::Ping).await {
                Ok(Reply::Pong { is_connected: true, .. }) => ServingStatus::Serving,
                _ => ServingStatus::NotServing,
            };
        }
    });
    Router::new().route_service(
        &grpc::path_of(&server),
        server.max_decoding_message_size(grpc::OPEN_MESSAGE_BYTES_MAX),
    )
}
