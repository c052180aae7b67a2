//! Ports of its own for each venue of these tests.
//!
//! A venue claims its ports only while it runs. If another test took them once it was dead, `recover` would find
//! them open, and would rightly refuse whenever that test's nodes hung or were just being killed.

use std::{collections::VecDeque, fs, iter, net::UdpSocket, path::Path, sync::Mutex};

use keelhaul_node::Options;
use serde_json::Value;

/// Above the ports that `up` chooses from. The blocks end below those that the system gives to connections.
const FIRST: u16 = 20_000;
const BLOCK: u16 = 50;
const BLOCKS: u16 = 250;
const DEFAULT_NODES: u16 = 20;
const NODE_PORTS: u16 = 2;

/// A process that runs many tests gives its oldest blocks back beyond this many.
const CLAIMS_MAX: usize = 100;

/// The first port of a block that no other test has, in this process or in another.
pub fn next_block() -> u16 {
    next_blocks(1)
}

/// A block is claimed by binding its second UDP port. A venue binds the even ones.
fn next_blocks(count: u16) -> u16 {
    static CLAIMS: Mutex<VecDeque<Vec<UdpSocket>>> = Mutex::new(VecDeque::new());
    let claim = |first: u16| {
        let sockets = (0..count).map(|block| UdpSocket::bind(("127.0.0.1", first + block * BLOCK + 1)).ok());
        Some((first, sockets.collect::<Option<_>>()?))
    };
    let candidates = iter::repeat_with(|| FIRST + rand::random_range(0..=BLOCKS - count) * BLOCK);
    let (first, sockets) = candidates.take(10_000).find_map(claim).expect("all blocks of ports are taken");
    let mut claims = CLAIMS.lock().unwrap();
    claims.push_front(sockets);
    claims.truncate(CLAIMS_MAX);
    first
}

/// Gives a new venue as many blocks as it can fill. One that resumes keeps its ports.
pub fn with_ports(dir: &Path, options: Options) -> Options {
    let nodes_max = DEFAULT_NODES + options.counts.values().sum::<u16>();
    let blocks = (nodes_max * NODE_PORTS).div_ceil(BLOCK);
    Options { base_port: (!dir.join("plan.json").exists()).then(|| next_blocks(blocks)), ..options }
}

/// Gives a block to a venue that was made elsewhere.
pub fn move_to_next_block(dir: &Path) {
    let path = dir.join("plan.json");
    let mut plan: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    for (member, port) in
        plan["members"].as_object_mut().unwrap().values_mut().zip((next_block()..).step_by(NODE_PORTS.into()))
    {
        member["place"]["port"] = port.into();
    }
    fs::write(path, plan.to_string()).unwrap();
}
