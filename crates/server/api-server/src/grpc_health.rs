//! The standard gRPC health service, for load balancers. It needs no key.

use std::time::Duration;

use keelhaul_gateway::{Call, Reply};
use tonic_health::{
    ServingStatus,
    pb::health_server::{Health, HealthServer},
    server::health_reporter,
};

use crate::service::Service;

const CHECK_PERIOD: Duration = Duration::from_millis(100);

/// Says that the server, and the service of this name, serve while the gateway is in touch with the cluster.
///
/// Callers only read what one task has found, so any number of them cost the gateway's own thread nothing.
pub fn server(service: Service, name: &'static str) -> HealthServer<impl Health> {
    let (reporter, server) = health_reporter();
    tokio::spawn(async move {
        let (mut reported, mut status) = (None, ServingStatus::NotServing);
        loop {
            if reported.replace(status) != Some(status) {
                reporter.set_service_status("", status).await;
                reporter.set_service_status(name, status).await;
            }
            tokio::time::sleep(CHECK_PERIOD).await;
            status = match service.call(Call::Ping).await {
                Ok(Reply::Pong { is_connected: true, .. }) => ServingStatus::Serving,
                _ => ServingStatus::NotServing,
            };
        }
    });
    server
}
