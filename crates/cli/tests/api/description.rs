//! `/openapi.json` is valid, clients that are generated from it work, and every answer fits it.

use keelhaul_client::rpc::keelhaul_server::SERVICE_NAME;
use tokio::process::Command;
use tonic_health::pb::{
    HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
};

use crate::{Caller, Venue, programs::find_or_skip, until};

async fn run(part: &str, programs: &[&str], venue: &Caller) {
    if programs
        .iter()
        .any(|program| find_or_skip(&[program], &format!("the description's check `{part}`")).is_none())
    {
        return;
    }
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/api-description/run");
    let output = Command::new(script).args([&venue.url, &venue.key, part]).output().await.unwrap();
    let [printed, complaints] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(output.status.success(), "{part}:\n{printed}\n{complaints}");
}

#[tokio::test]
async fn the_description_is_valid_and_generated_clients_make_a_transfer() {
    let venue = Venue::funded().await;
    let operator = &venue.broker(0, 0);
    tokio::join!(
        run("validate", &["java", "openapi-generator-cli", "openapi-spec-validator"], operator),
        run("java", &["java", "openapi-generator-cli", "mvn"], operator),
        run("go", &["java", "openapi-generator-cli", "go"], operator),
        run("typescript", &["java", "openapi-generator-cli", "npm"], operator),
    );
}

#[tokio::test]
async fn schemathesis_finds_nothing() {
    let venue = Venue::funded().await;
    run("schemathesis", &["schemathesis"], &venue.broker(0, 0)).await;
}

#[tokio::test]
async fn the_grpc_health_service_says_whether_the_gateway_can_serve() {
    let mut venue = Venue::empty();
    let channel = tonic::transport::Endpoint::new(venue.manifest.gateways[0].clone()).unwrap().connect_lazy();
    let mut health = HealthClient::new(channel);
    let mut becomes = async |wanted| {
        for service in ["", SERVICE_NAME] {
            let request = HealthCheckRequest { service: service.to_owned() };
            until(async || {
                health.check(request.clone()).await.ok().filter(|it| it.get_ref().status() == wanted)
            })
            .await;
        }
    };
    becomes(ServingStatus::Serving).await;
    for sequencer in ["sequencer-0", "sequencer-1"] {
        venue.cluster.kill(sequencer.parse().unwrap()).unwrap();
    }
    becomes(ServingStatus::NotServing).await;
}
