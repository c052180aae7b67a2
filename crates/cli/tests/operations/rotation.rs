//! Certificates and secrets are replaced under load, and the old ones are then worth nothing.

use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use keelhaul_manifest::Manifest;
use keelhaul_node::{LocalCluster, Options};
use keelhaul_protocol::NodeId;
use reqwest::{Certificate, Client};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{
    broker::{Broker, Connection},
    kept_venues::unpack,
    node,
    process::keelhaul,
    start, until,
    upgraded::submit,
};

fn log(cluster: &LocalCluster, id: NodeId) -> String {
    fs::read_to_string(cluster.log_path(id)).unwrap()
}

pub fn await_credentials(cluster: &LocalCluster, times: usize) {
    let has_taken = |id| log(cluster, id).matches("took new credentials").count() == times;
    until("every node has taken its file", || cluster.nodes().into_iter().all(has_taken));
}

fn manifest(dir: &TempDir) -> Manifest {
    Manifest::read(&dir.path().join("cluster.json")).unwrap()
}

fn trusting(authority: &str) -> reqwest::ClientBuilder {
    Client::builder().add_root_certificate(Certificate::from_pem(authority.as_bytes()).unwrap())
}

#[test]
fn every_secret_is_replaced_under_load_and_a_stolen_file_is_then_refused() {
    let dir = TempDir::new().unwrap();
    let mut cluster = start(&dir, Options { tls: true, ..Options::default() });
    let (old, stolen_path) = (manifest(&dir), dir.path().join("config/executor-3.toml"));
    let stolen = fs::read_to_string(&stolen_path).unwrap();

    let mut broker = Broker::new(&old);
    for step in 1..=3 {
        broker.trade_during(|traffic| {
            keelhaul(&dir, "rotate --dir .");
            await_credentials(&cluster, step);
            traffic.flows();
        });
        broker.reconnect(&manifest(&dir));
    }
    let (new, watcher) = (manifest(&dir), Connection::new(&manifest(&dir)));
    assert_eq!(watcher.metric("", "connections_refused_total"), 0, "a node did not accept another meanwhile");
    assert!(new.nodes.iter().all(|node| node.pid.is_some()));

    let health = |authority: &Option<String>| {
        let request =
            trusting(authority.as_ref().unwrap()).build().unwrap().get(format!("{}/health", new.gateways[0]));
        watcher.threads.block_on(async { request.send().await })
    };
    assert!(health(&old.gateway_ca).is_err() && health(&new.gateway_ca).is_ok());
    // A rewrite of no depth is refused in any case, but only to a stranger as forbidden.
    let ask = |token: &str| {
        let request = trusting(new.ledger_ca.as_ref().unwrap())
            .build()
            .unwrap()
            .post(format!("{}/v1/rewrite", new.ledgers[0]));
        let request = request.bearer_auth(token).json(&json!({"depth": 0, "replace": false}));
        watcher.threads.block_on(async { request.send().await }).unwrap().status().as_u16()
    };
    // A ledger that is changing its leader says 503, which is no verdict on the token either way.
    let verdict = |token: &str| {
        let mut status = 503;
        until("the ledger's leader answers", || {
            status = ask(token);
            status != 503
        });
        status
    };
    let plan = keelhaul_node::Plan::open(dir.path()).unwrap();
    assert_eq!([cluster.ledger_token(), plan.ledger_token()].map(verdict), [403, 400]);

    // A node with a disk must still know that disk as its own.
    cluster.restart(node("sequencer-0")).unwrap();
    fs::write(stolen_path, stolen).unwrap();
    cluster.restart(node("executor-3")).unwrap();
    let is_up = |name| watcher.status().nodes.iter().any(|node| node.name == name && node.up);
    broker.trade_during(|_| {
        until("the thief is refused", || log(&cluster, node("executor-3")).contains("refused a connection"));
        until("only the thief is missed", || is_up("sequencer-0") && !is_up("executor-3"));
    });
    assert_eq!(cluster.ended(), []);
}

#[test]
fn a_certificate_that_expires_soon_is_warned_of_and_renewed() {
    const DAY_SECONDS: u64 = 86_400;
    let dir = TempDir::new().unwrap();
    let cluster = start(&dir, Options { tls: true, ..Options::default() });
    let watcher = Connection::new(&manifest(&dir));
    let days_left = || watcher.metric("archive-0", "certificate_valid_seconds") / DAY_SECONDS;
    let has_warned = || log(&cluster, node("archive-0")).contains("expires soon");
    Broker::new(&manifest(&dir)).trade_during(|_| {
        until("a new certificate lasts over a year", || days_left() == 396);
        assert!(!has_warned());
        keelhaul(&dir, "rotate --dir . --certificates --days 10");
        until("the node warns", || days_left() == 9 && has_warned());
        keelhaul(&dir, "rotate --dir . --certificates");
        until("it is renewed", || days_left() == 396);
    });
}

#[test]
fn a_gateway_shows_the_operators_certificate_to_those_who_ask_for_its_name_and_follows_its_files() {
    const NAME: &str = "api.tidewater.example";
    let dir = TempDir::new().unwrap();
    let _cluster = start(&dir, Options { tls: true, ..Options::default() });
    let (manifest, [chain, key]) =
        (manifest(&dir), ["chain.pem", "key.pem"].map(|name| dir.path().join(name)));
    let watcher = Connection::new(&manifest);
    let address: std::net::SocketAddr =
        manifest.gateways[0].replace("https://localhost", "127.0.0.1").parse().unwrap();
    let is_trusted = |authority: &str, host: &str| {
        let client = trusting(authority).resolve(NAME, address).build().unwrap();
        let request = client.get(format!("https://{host}:{}/health", address.port()));
        watcher.threads.block_on(async { request.send().await }).is_ok()
    };

    let config_path = dir.path().join("config/gateway-0.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    for _ in 0..2 {
        let own = rcgen::generate_simple_self_signed([NAME.to_owned()]).unwrap();
        fs::write(&chain, own.cert.pem()).unwrap();
        fs::write(&key, own.signing_key.serialize_pem()).unwrap();
        let with_own =
            format!("{config}\n[public_certificate]\nchain_file = {chain:?}\nkey_file = {key:?}\n");
        if fs::read_to_string(&config_path).unwrap() != with_own {
            fs::write(&config_path, with_own).unwrap();
        }
        until("the operator's certificate is shown", || is_trusted(&own.cert.pem(), NAME));
        assert!(is_trusted(manifest.gateway_ca.as_ref().unwrap(), &address.ip().to_string()));
    }
}

#[test]
fn every_file_that_a_node_writes_is_private_to_its_owner() {
    fn assert_private(path: &Path) -> usize {
        // A file may be renamed or pruned while it is being looked at.
        let Ok(metadata) = fs::metadata(path) else { return 0 };
        assert_eq!(metadata.permissions().mode() & 0o077, 0, "{}", path.display());
        1 + fs::read_dir(path)
            .into_iter()
            .flatten()
            .flatten()
            .map(|file| assert_private(&file.path()))
            .sum::<usize>()
    }
    let dir = TempDir::new().unwrap();
    let cluster = start(&dir, Options::default());
    Broker::new(&cluster.manifest()).trade_during(|_| {});
    let folders =
        cluster.manifest().nodes.into_iter().map(|node| node.data_dir).chain([dir.path().join("store")]);
    assert!(folders.map(|folder| assert_private(&folder)).sum::<usize>() > 50);
}

#[test]
fn a_local_cluster_undoes_no_step_of_a_rotation_and_still_reaches_its_nodes() {
    let dir = TempDir::new().unwrap();
    let mut cluster = start(&dir, Options { tls: true, ..Options::default() });
    let read = |name| fs::read_to_string(dir.path().join(name)).unwrap();
    let written = || (["ca.pem", "plan.json", "config/gateway-0.toml"].map(read), manifest(&dir).ca);
    let rotate = |cluster: &LocalCluster, step| {
        keelhaul(&dir, "rotate --dir .");
        await_credentials(cluster, step);
        written()
    };
    cluster.wait_until_ready(&cluster.nodes()).unwrap();

    let rotated = rotate(&cluster, 1);
    cluster.set_faults(Default::default()).unwrap();
    assert!(written() == rotated, "the older plan is back");

    rotate(&cluster, 2);
    cluster.wait_until_ready(&[node("gateway-0")]).unwrap();

    let rotated = rotate(&cluster, 3);
    cluster.restart(node("gateway-0")).unwrap();
    assert!(written() == rotated, "the older authorities are back");
}

#[test]
fn a_venue_from_0_4_replaces_its_signing_key_and_can_then_be_recovered() {
    assert_signing_key_is_replaced(unpack(
        &keelhaul_golden::folder().join("venue-48b8ed49-activated-backlog.tar.xz"),
    ));
}

#[test]
fn so_does_one_that_was_migrated() {
    let dir = unpack(&keelhaul_golden::folder().join("venue-0.4.0.tar.gz"));
    crate::kept_venues::migrate(&dir);
    assert_signing_key_is_replaced(dir);
}

fn assert_signing_key_is_replaced(dir: TempDir) {
    let options = || Options { slot_ms: Some(120), ..Options::default() };
    let key_after = |account: u32| {
        let connection = Connection::new(&manifest(&dir));
        let seq =
            submit(&connection, &[json!({"op": "open_accounts", "first": account, "count": 1, "broker": 1})]);
        until("the transaction is final", || connection.status().r#final() >= seq);
        let mut audit: Value =
            serde_json::from_str(&keelhaul(&dir, "audit --cluster cluster.json --json")).unwrap();
        audit["archives_key"].take()
    };

    let mut cluster = start(&dir, options());
    cluster.wait_until_ready(&cluster.nodes()).unwrap();
    let rotate = |step| {
        keelhaul(&dir, "rotate --dir .");
        await_credentials(&cluster, step);
    };
    let first_key = key_after(7_000_001);
    rotate(1);
    assert!(first_key.is_string() && key_after(7_000_002) == first_key);
    (2..=3).for_each(rotate);
    let second_key = key_after(7_000_003);
    assert_ne!(second_key, first_key);
    drop(cluster);

    keelhaul(&dir, "recover --dir . --confirm");
    let _cluster = start(&dir, options());
    assert_eq!(key_after(7_000_004), second_key);
}
