//! Whoever is not part of the cluster can do it no harm.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    process::Command,
};

use keelhaul_node::{Config, Options};
use keelhaul_protocol::Role;
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;

use crate::{
    TIMEOUT,
    broker::{Broker, Connection},
    node,
    process::Running,
    start, until,
};

/// Each is followed by noise: nothing, a frame, a huge frame, TLS, HTTP/2, and HTTP/1.1 twice.
const OPENINGS: [&[u8]; 7] = [
    b"",
    b"\x20\0\0\0",
    b"\xff\xff\xff\x03",
    b"\x16\x03\x01\x02\0\x01",
    b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
    b"GET /health HTTP/1.1\r\nhost: ",
    b"POST /v1/transactions HTTP/1.1\r\nhost: a\r\ncontent-length: 99999999999\r\n\r\n",
];

fn feed_every_port_garbage(tls: bool) {
    let dir = TempDir::new().unwrap();
    let mut cluster = start(&dir, Options { tls, ..Options::default() });
    let manifest = cluster.manifest();
    let (mut random, mut left_open) = (SmallRng::seed_from_u64(1), Vec::new());
    Broker::new(&manifest).trade_during(|traffic| {
        for entry in &manifest.nodes {
            for address in [&entry.address, entry.url.split_once("://").unwrap().1] {
                for (opening, size) in
                    OPENINGS.into_iter().flat_map(|opening| [(opening, 1), (opening, 100_000)])
                {
                    let mut noise = vec![0; size];
                    random.fill_bytes(&mut noise);
                    let mut stranger = TcpStream::connect(address).unwrap();
                    stranger.set_write_timeout(Some(TIMEOUT)).unwrap();
                    // The node may hang up before all is written.
                    _ = stranger.write_all(&[opening, &noise].concat());
                    left_open.extend((size == 1).then_some(stranger));
                }
            }
            traffic.flows();
        }
    });
    cluster.wait_until_ready(&cluster.nodes()).unwrap();
    assert_eq!(cluster.ended(), []);
    for id in cluster.nodes() {
        let log = fs::read_to_string(cluster.log_path(id)).unwrap();
        assert!(!log.contains("panicked") && !log.contains(&manifest.keys[&0]), "{log}");
    }
}

#[test]
fn garbage_on_every_port_does_not_disturb_traffic() {
    feed_every_port_garbage(false);
}

#[test]
fn garbage_on_every_port_does_not_disturb_traffic_under_tls() {
    feed_every_port_garbage(true);
}

#[test]
fn a_crowd_of_idle_connections_is_thinned_and_keeps_no_broker_out() {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    let dir = TempDir::new().unwrap();
    let cluster = start(&dir, Options { counts: [(Role::Gateway, 1)].into(), ..Options::default() });
    let manifest = cluster.manifest();
    let connect = |_| TcpStream::connect(manifest.gateways[0].trim_start_matches("http://")).unwrap();
    // A gateway keeps 20,480 connections that have shown no key, and 4,096 files for itself.
    let count = files.maximum.map_or(u64::MAX, |files| files - 4_000.min(files / 2)).min(20_500);
    let mut crowd: Vec<TcpStream> = (0..count).map(connect).collect();
    crowd[0].set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut farewell = String::new();
    crowd[0].read_to_string(&mut farewell).unwrap();
    let body: serde_json::Value = serde_json::from_str(farewell.split_once("\r\n\r\n").unwrap().1).unwrap();
    assert_eq!(body["error"]["code"], "overloaded");
    Broker::new(&manifest).trade_during(|_| {});
}

#[test]
fn a_crowd_of_idle_connections_leaves_a_node_with_few_open_files_enough_for_itself() {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    let dir = TempDir::new().unwrap();
    let mut cluster = start(&dir, Options::default());
    let (id, nodes) = (node("sequencer-0"), cluster.manifest().nodes);
    let entry = nodes.iter().find(|entry| entry.name == "sequencer-0").unwrap();
    cluster.kill(id).unwrap();
    let mut shell = Command::new("sh");
    shell.args(["-c", "ulimit -n 1024; exec \"$@\" 2>>\"$0\""]);
    let mut cramped = Running::start(shell.arg(cluster.log_path(id)).args(&entry.command));
    let connect = || TcpStream::connect(entry.url.trim_start_matches("http://"));
    until("it listens", || connect().is_ok());

    let mut crowd: Vec<_> = (0..1_500).map(|_| connect().unwrap()).collect();
    let last = crowd.last_mut().unwrap();
    last.set_read_timeout(Some(TIMEOUT)).unwrap();
    last.write_all(b"GET /health HTTP/1.1\r\nhost: a\r\n\r\n").unwrap();
    last.read_exact(&mut [0]).unwrap();
    let is_open = |mut socket: &TcpStream| {
        socket.set_nonblocking(true).unwrap();
        socket.read_to_end(&mut Vec::new()).is_err()
    };
    until("half of its files are its own", || crowd.iter().filter(|socket| is_open(socket)).count() <= 512);
    assert!(!cramped.has_ended());
}

#[test]
fn a_node_with_the_right_file_but_another_clusters_key_is_refused() {
    let (dir, other_dir) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    drop(start(&other_dir, Options { tls: true, ..Options::default() }));
    let mut cluster = start(&dir, Options { tls: true, ..Options::default() });
    let watcher = Connection::new(&cluster.manifest());
    let is_up = || watcher.status().nodes.iter().any(|node| node.name == "executor-3" && node.up);
    cluster.kill(node("executor-3")).unwrap();
    until("the real executor is missed", || !is_up());

    // The impostor's file lists the cluster's keys, so it is the cluster that must do the refusing.
    let [path, other_path] = [&dir, &other_dir].map(|dir| dir.path().join("config/executor-3.toml"));
    let [ours, theirs] = [&path, &other_path].map(|path| Config::read(path).unwrap().secret);
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(&ours, &theirs)).unwrap();
    cluster.restart(node("executor-3")).unwrap();

    Broker::new(&cluster.manifest()).trade_during(|_| {
        for gateway in ["gateway-0", "gateway-1"] {
            until("the impostor is turned away", || watcher.metric(gateway, "connections_refused_total") > 1);
        }
    });
    assert!(!is_up());
    assert_eq!(cluster.ended(), []);
}
