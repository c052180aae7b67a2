//! Every broker takes every documented limit to its maximum, and then the whole venue restarts.
//!
//! At full size this takes about 13 minutes on 32 cores, and up to 40 GB of disk, so it is a command of its own:
//! `cargo test --release -p keelhaul --test operations -- --ignored --nocapture maxima`

use std::time::Instant;

use futures_util::{StreamExt, stream};
use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Listing, Movement, Operation, Packed, Seq, Symbol, Transaction,
};
use keelhaul_client::{Client, Code};
use keelhaul_manifest::Manifest;
use keelhaul_node::Options;
use keelhaul_protocol::api::REQUEST_TRANSACTIONS_MAX;
use keelhaul_sequencing::STREAMS_KEPT;
use tempfile::TempDir;

use crate::{broker::Connection, gateways::each_gateway_alone, start, until};

const BROKERS: u16 = 200;
/// The most that one query may name.
const ACCOUNTS_PER_BROKER: u32 = 10_000;
const STREAM_NAME_BYTES: usize = 128;
const GROUP_MOVEMENTS: usize = 16;
/// Each broker has this many requests in flight.
const WINDOW: usize = 64;

struct Scale {
    /// The brokers up to this one reach every limit. The others do a little of everything.
    greedy_brokers: u16,
    /// How many keys the venue adds for each broker.
    keys_per_broker: usize,
}

fn first_account(broker: u16) -> AccountId {
    AccountId(1 + u32::from(broker - 1) * ACCOUNTS_PER_BROKER)
}

fn payment(broker: u16) -> Movement {
    let from = first_account(broker);
    Movement::Transfer { from, to: AccountId(from.0 + 1), asset: AssetId(1), amount: Amount(1) }
}

fn one_payment(broker: u16) -> Packed<Transaction> {
    [Transaction { by: BrokerId(broker), operation: Operation::Move(payment(broker)) }].iter().collect()
}

fn stream_name(number: u32) -> String {
    format!("{number:0STREAM_NAME_BYTES$}")
}

async fn submit_all(client: &Client, transactions: &[Transaction]) {
    let stream = client.new_stream();
    for request in transactions.chunks(REQUEST_TRANSACTIONS_MAX) {
        stream.submit(request.iter().collect()).await.unwrap();
    }
}

async fn open_venue(venue: &Client, scale: &Scale) {
    let listing = Box::new(Listing { symbol: Symbol("X".repeat(32).into()), security: None });
    let mut operations =
        vec![Operation::ListAsset { asset: AssetId(1), listing, accrual: None, decimals: None }];
    for broker in 1..=BROKERS {
        let runs = if broker <= scale.greedy_brokers { ACCOUNTS_PER_BROKER / 1_000 } else { 1 };
        for first in (0..runs).map(|run| AccountId(first_account(broker).0 + run * 1_000)) {
            operations.push(Operation::OpenAccounts {
                first,
                count: 1_000,
                broker: BrokerId(broker),
                class: 0,
            });
            operations.push(Operation::Issue {
                asset: AssetId(1),
                first,
                count: 1_000,
                amount: Amount(1 << 40),
            });
        }
    }
    let transactions: Vec<_> =
        operations.into_iter().map(|operation| Transaction { by: BrokerId::VENUE, operation }).collect();
    submit_all(venue, &transactions).await;
    let brokers = (1..=BROKERS).cycle().take(usize::from(BROKERS) * scale.keys_per_broker);
    let add_key = async |broker| drop(venue.add_key(BrokerId(broker)).await.unwrap());
    stream::iter(brokers).for_each_concurrent(WINDOW, add_key).await;
}

/// How many streams a broker opens, besides the one for its groups. A greedy one's first are forgotten.
fn stream_count(is_greedy: bool) -> u32 {
    if is_greedy { STREAMS_KEPT + 100 } else { 20 }
}

async fn reach_limits(client: Client, broker: u16, is_greedy: bool) {
    let group = Transaction {
        by: BrokerId(broker),
        operation: Operation::Atomic(vec![payment(broker); GROUP_MOVEMENTS]),
    };
    submit_all(&client, &vec![group; if is_greedy { REQUEST_TRANSACTIONS_MAX } else { 1 }]).await;
    let names = (0..stream_count(is_greedy)).map(stream_name);
    let open =
        async |name: String| drop(client.fresh_stream(&name, 1).submit(one_payment(broker)).await.unwrap());
    stream::iter(names).for_each_concurrent(WINDOW, open).await;
}

async fn check_limits(client: Client, broker: u16, is_greedy: bool) {
    let streams = stream_count(is_greedy);
    for name in [stream_name(0), stream_name(streams - 1)] {
        assert_eq!(client.stream_next(&name).await.unwrap(), 2);
    }
    assert_eq!(client.stream_next(&stream_name(streams)).await.unwrap(), 1);
    client.fresh_stream(&stream_name(0), 1).submit(one_payment(broker)).await.unwrap();
    assert_eq!(client.stream_entry(&stream_name(0), 1).await.unwrap().number, Some(1));
    for (name, number) in [(stream_name(0), 2), (stream_name(streams), 1)] {
        assert_eq!(client.stream_entry(&name, number).await.unwrap_err().code, Code::NotFound);
    }
    let (accounts, groups) = if is_greedy { (ACCOUNTS_PER_BROKER, REQUEST_TRANSACTIONS_MAX) } else { (2, 1) };
    let reply = client.query(&Vec::from_iter(first_account(broker).range(accounts))).await.unwrap();
    let paid = u64::from(streams) + (groups * GROUP_MOVEMENTS) as u64;
    assert_eq!(reply.accounts[1].balances[&1], (1 << 40) + paid, "each payment was made once");
}

/// Has every broker do something at once, each with its own key.
fn with_every_broker<F: Future<Output = ()>>(
    manifest: &Manifest,
    scale: &Scale,
    act: impl Fn(Client, u16, bool) -> F,
) {
    let Connection { client, threads } = Connection::new(manifest);
    let acts = (1..=BROKERS)
        .map(|broker| act(client.with_key(&manifest.keys[&broker]), broker, broker <= scale.greedy_brokers));
    threads.block_on(futures_util::future::join_all(acts));
}

fn reach_every_limit_and_restart(scale: &Scale) {
    let (dir, began) = (TempDir::new().unwrap(), Instant::now());
    let mut cluster = start(&dir, Options::default());
    let venue = Connection::new(&cluster.manifest());
    venue.threads.block_on(open_venue(&venue.client, scale));
    with_every_broker(&cluster.manifest(), scale, reach_limits);
    each_gateway_alone(&cluster.manifest()).for_each(|one| with_every_broker(&one, scale, check_limits));
    let last = Seq(venue.status().sequenced);
    until("there is a checkpoint", || venue.metric("archive", "checkpoint_index") > 0);
    println!("{last} transactions after {:?}", began.elapsed());
    assert_eq!(cluster.ended(), []);
    drop(cluster);

    let began = Instant::now();
    let mut cluster = start(&dir, Options::default());
    cluster.wait_until_ready(&cluster.nodes()).unwrap();
    println!("every node was healthy {:?} after the restart", began.elapsed());
    each_gateway_alone(&cluster.manifest()).for_each(|one| with_every_broker(&one, scale, check_limits));
    let venue = Connection::new(&cluster.manifest());
    let keys = venue.threads.block_on(venue.client.keys()).unwrap();
    assert_eq!(keys.len(), 1 + usize::from(BROKERS) * (1 + scale.keys_per_broker));
    let status = venue.status();
    assert_eq!(Seq(status.sequenced), last);
    for node in status.nodes {
        println!("{} has {:.0} MiB", node.name, node.metrics["memory_resident_bytes"] / f64::from(1 << 20));
    }
}

#[test]
fn a_venue_restarts_after_a_few_brokers_have_reached_every_limit() {
    reach_every_limit_and_restart(&Scale { greedy_brokers: 4, keys_per_broker: 1 });
}

#[test]
#[ignore = "it takes 13 minutes on 32 cores, and up to 40 GB of disk"]
fn a_venue_restarts_after_every_broker_has_reached_every_limit() {
    reach_every_limit_and_restart(&Scale { greedy_brokers: BROKERS, keys_per_broker: 100 });
}
