//! What clients are told while gateways and sequencers fail.

use std::{
    fs,
    process::Command,
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use keelhaul_client::rpc::{QueryRequest, StateRequest, keelhaul_client::KeelhaulClient};
use keelhaul_node::{Cut, Faults};
use keelhaul_protocol::{NodeId, Role, timing::GATEWAY_CALL_TIMEOUT};
use reqwest::Method;
use serde_json::json;
use tokio::time::sleep;

use crate::{PROGRAM, Refused, Venue, assert_refused, replayed, transfer, until};

#[derive(Clone, Copy, PartialEq)]
enum GatewayFault {
    Pause,
    Cut,
    Kill,
}

impl Venue {
    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.args(line.split(' ')).current_dir(self.dir.path());
        command
    }

    pub fn run(&self, line: &str) -> Vec<u8> {
        let output = self.command(line).output().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    }

    pub fn read(&self, name: &str) -> Vec<u8> {
        fs::read(self.dir.path().join(name)).unwrap_or_default()
    }

    /// Cuts some nodes off from all the others, both ways.
    pub fn cut_off(&mut self, is_inside: impl Fn(NodeId) -> bool) {
        let nodes = self.cluster.nodes();
        let links = nodes.iter().flat_map(|&from| nodes.iter().map(move |&to| Cut { from, to }));
        let cuts = links.filter(|link| is_inside(link.from) != is_inside(link.to)).collect();
        self.cluster.set_faults(Faults { cuts, ..Faults::default() }).unwrap();
    }

    fn inject(&mut self, kind: GatewayFault, gateway: NodeId) {
        match kind {
            GatewayFault::Pause => self.cluster.pause(gateway).unwrap(),
            GatewayFault::Cut => self.cut_off(|node| node == gateway),
            GatewayFault::Kill => self.cluster.kill(gateway).unwrap(),
        }
    }

    fn undo(&mut self, kind: GatewayFault, gateway: NodeId) {
        match kind {
            GatewayFault::Pause => self.cluster.resume(gateway).unwrap(),
            GatewayFault::Cut => self.cluster.set_faults(Faults::default()).unwrap(),
            GatewayFault::Kill => self.cluster.restart(gateway).unwrap(),
        }
    }
}

#[tokio::test]
async fn a_file_is_applied_once_and_in_order_while_each_gateway_is_paused_cut_off_and_killed() {
    let mut venue = Venue::empty();
    let file = venue.run("workload plain --txs 140000 --accounts 2000");
    // The file goes through a pipe, so that part of it is submitted during each fault.
    let mut submit = venue.command("submit /dev/stdin --stream piped --results told --cluster cluster.json");
    let mut submit = submit.stdin(std::process::Stdio::piped()).spawn().unwrap();
    let mut pipe = submit.stdin.take().unwrap();
    let mut pieces = file.chunks(file.len().div_ceil(13));
    let mut feed = || std::io::Write::write_all(&mut pipe, pieces.next().unwrap()).unwrap();
    for turn in 0..6 {
        let (kind, gateway) = (
            [GatewayFault::Pause, GatewayFault::Cut, GatewayFault::Kill][usize::from(turn / 2)],
            NodeId { role: Role::Gateway, index: turn % 2 },
        );
        feed();
        venue.inject(kind, gateway);
        if kind == GatewayFault::Cut {
            until(async || (!venue.cluster.is_ready(gateway)).then_some(())).await;
        }
        feed();
        venue.undo(kind, gateway);
    }
    feed();
    drop(pipe);
    assert!(submit.wait().unwrap().success());

    for name in ["log", "results", "balances"] {
        venue.run(&format!("export {name} {name} --cluster cluster.json"));
    }
    venue.run("replay log --results right-results --balances right-balances");
    assert!(venue.read("log") == file);
    assert!(venue.read("told") == venue.read("right-results") && venue.read("told") == venue.read("results"));
    assert!(venue.read("balances") == venue.read("right-balances"));
}

#[tokio::test]
async fn without_a_majority_writes_are_refused_and_reads_of_a_prefix_go_on() {
    let venue = Venue::funded().await;
    let broker = venue.broker(1, 1);
    let acknowledged = broker.submit("desk", 1, json!([transfer(10, 11, 5)])).await.unwrap();
    let sequencers = [0, 1].map(|index| NodeId { role: Role::Sequencer, index });
    sequencers.iter().for_each(|&id| venue.cluster.pause(id).unwrap());

    let latest =
        async || broker.call_once(Method::POST, "/v1/query", json!({"accounts": [10]}).to_string()).await;
    until(async || matches!(latest().await, Err(Refused(503, ..))).then_some(())).await;
    let refused = json!({"txs": [transfer(10, 11, 6)]}).to_string();
    assert_refused(broker.call_once(Method::POST, "/v1/transactions", refused).await, 503, "unavailable");
    let read = broker.post("/v1/query", json!({"accounts": [10], "min_seq": "5"})).await.unwrap();
    assert_eq!(read["accounts"][0]["balances"]["1"], "995");
    assert_eq!(broker.get("/v1/log?from=5").await.unwrap()["entries"][0]["amount"], "5");
    // The gateway cannot tell this from a partition, on whose other side the log goes on.
    for path in ["/v1/log?from=6", "/v1/transactions/6"] {
        assert_refused(broker.call_once(Method::GET, path, String::new()).await, 503, "unavailable");
    }
    assert_eq!(broker.submit("desk", 1, json!([transfer(10, 11, 5)])).await.unwrap(), replayed(acknowledged));

    sequencers.iter().for_each(|&id| venue.cluster.resume(id).unwrap());
    let next = broker.submit("desk", 2, json!([transfer(10, 11, 7)])).await.unwrap();
    assert_eq!(next["results"][0]["seq"], "6");
}

#[tokio::test]
async fn on_the_small_side_of_a_partition_no_command_passes_off_an_old_state_as_the_latest() {
    let mut venue = Venue::funded().await;
    let stranded = venue.broker(1, 1);
    let query = json!({"accounts": [10], "min_seq": "4"}).to_string();
    until(async || stranded.call_once(Method::POST, "/v1/query", query.clone()).await.ok()).await;
    venue.cut_off(|node| node.index == 1);
    let latest = json!({"accounts": [10]}).to_string();
    until(async || stranded.call_once(Method::POST, "/v1/query", latest.clone()).await.err()).await;
    venue.broker(1, 0).submit("desk", 1, json!([transfer(10, 11, 5)])).await.unwrap();
    venue.cluster.kill(NodeId { role: Role::Gateway, index: 0 }).unwrap();

    venue.run("balance 10 --min-seq 0 --cluster cluster.json");
    fs::write(venue.dir.path().join("out"), "earlier").unwrap();
    let lines = ["balance 10", "export log out", "export results out", "export balances out"];
    let outputs = lines.map(|line| {
        let mut command = venue.command(&format!("{line} --timeout 1 --cluster cluster.json"));
        std::thread::spawn(move || command.output().unwrap())
    });
    for output in outputs.map(|running| running.join().unwrap()) {
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && complaint.contains("unavailable"), "{output:?}");
    }
    assert_eq!(venue.read("out"), b"earlier");
    assert_refused(
        stranded.call_once(Method::GET, "/v1/batches/99", String::new()).await,
        503,
        "unavailable",
    );
}

#[tokio::test]
async fn a_gateway_that_is_cut_off_does_not_pass_off_an_old_log_as_whole() {
    let mut venue = Venue::funded().await;
    let gateway = NodeId { role: Role::Gateway, index: 1 };
    let cut_off = venue.broker(1, 1);
    cut_off.get("/v1/log").await.unwrap();
    venue.inject(GatewayFault::Cut, gateway);
    let query = json!({"accounts": [], "min_seq": 0}).to_string();
    until(async || cut_off.call_once(Method::POST, "/v1/query", query.clone()).await.err()).await;
    venue.broker(1, 0).submit("desk", 1, json!([transfer(10, 11, 5)])).await.unwrap();
    assert_refused(cut_off.call_once(Method::GET, "/v1/log?from=5", String::new()).await, 503, "unavailable");
}

#[tokio::test]
async fn a_gateway_that_cannot_hear_of_revocations_does_not_hand_out_the_state() {
    let mut venue = Venue::funded().await;
    let (gateway, operator) = (NodeId { role: Role::Gateway, index: 1 }, venue.broker(0, 1));
    let mut client = KeelhaulClient::connect(operator.url.clone()).await.unwrap();
    let mut first_page = async || client.get_state(operator.grpc(StateRequest::default())).await;
    until(async || first_page().await.ok()).await;
    let resolvers = venue.cluster.nodes().into_iter().filter(|node| node.role == Role::Resolver);
    let cuts = resolvers.map(|from| Cut { from, to: gateway }).collect();
    venue.cluster.set_faults(Faults { cuts, ..Faults::default() }).unwrap();
    until(async || first_page().await.err().filter(|status| status.message().contains("no resolver"))).await;
}

/// Calls gather in a gateway, which then sleeps for longer than a search of the log may take. A call that is
/// refused shows nothing, so this goes on until one is served.
#[tokio::test]
async fn a_page_of_the_log_that_had_to_wait_is_not_empty() {
    const GATHERING: Duration = Duration::from_millis(200);
    const SLEEP: Duration = Duration::from_millis(2_600);
    let venue = Venue::funded().await;
    let (broker, gateway) = (venue.broker(0, 0), NodeId { role: Role::Gateway, index: 0 });
    let sequencers = [0, 1, 2].map(|index| NodeId { role: Role::Sequencer, index });
    let first_page = || broker.call_once(Method::GET, "/v1/log?from=1", String::new());
    let stall = async || {
        sequencers.iter().for_each(|&id| venue.cluster.pause(id).unwrap());
        sleep(GATHERING).await;
        venue.cluster.pause(gateway).unwrap();
        sequencers.iter().for_each(|&id| venue.cluster.resume(id).unwrap());
        sleep(SLEEP).await;
        venue.cluster.resume(gateway).unwrap();
    };
    until(async || {
        until(async || first_page().await.ok()).await;
        let ((), answers) = tokio::join!(biased; stall(), join_all((0..8).map(|_| first_page())));
        let (pages, refusals): (Vec<_>, Vec<_>) = answers.into_iter().partition(Result::is_ok);
        refusals.into_iter().for_each(|refused| drop(assert_refused(refused, 503, "unavailable")));
        pages.iter().flatten().for_each(|page| assert_eq!(page["entries"][0]["seq"], "1", "{page}"));
        (!pages.is_empty()).then_some(())
    })
    .await;
}

/// To a gateway, a resolver that is paused looks like one in the middle of a slow transaction.
#[tokio::test]
async fn a_key_is_revoked_while_execution_stands_still() {
    let venue = Venue::funded().await;
    let (operator, broker) = (venue.broker(0, 0), venue.broker(1, 0));
    let path =
        format!("/v1/keys/{}", hex::encode(keelhaul_protocol::keys::KeyProof::of(&broker.key).key_id()));
    let resolvers =
        Vec::from_iter(venue.cluster.nodes().into_iter().filter(|node| node.role == Role::Resolver));
    resolvers.iter().for_each(|&resolver| venue.cluster.pause(resolver).unwrap());
    sleep(2 * keelhaul_protocol::timing::FAILOVER_MAX).await;
    assert_refused(operator.call_once(Method::DELETE, &path, String::new()).await, 504, "outcome_unknown");
    resolvers.iter().for_each(|&resolver| venue.cluster.resume(resolver).unwrap());
    until(async || broker.get("/v1/status").await.err().filter(|refused| refused.0 == 401)).await;
}

/// Each step of a read has as long as a gateway's whole call. If only that ended it, no time would be left for the
/// waits before and after, which on full cores come to half a second. A try that this machine delays shows nothing.
#[tokio::test]
async fn a_read_that_no_node_can_serve_is_refused_with_time_to_spare() {
    let venue = Venue::funded().await;
    let broker = venue.broker(1, 0);
    let client = KeelhaulClient::connect(broker.url.clone()).await.unwrap();
    let by_http = async || {
        let query = json!({"accounts": [10], "min_seq": "99"}).to_string();
        assert_refused(broker.call_once(Method::POST, "/v1/query", query).await, 503, "unavailable");
    };
    let by_grpc = async || {
        let query = broker.grpc(QueryRequest { accounts: vec![10], min_seq: Some(99), ..Default::default() });
        assert_eq!(client.clone().query(query).await.unwrap_err().code(), tonic::Code::Unavailable);
    };
    until(async || {
        let began = Instant::now();
        tokio::join!(by_http(), by_grpc());
        (began.elapsed() < GATEWAY_CALL_TIMEOUT).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_feed_is_not_caught_up_while_the_archives_lack_an_acknowledged_payment() {
    let mut venue = Venue::funded().await;
    let (broker, nodes) = (venue.broker(1, 0), venue.cluster.nodes());
    let mut client = KeelhaulClient::connect(broker.url.clone()).await.unwrap();
    let request = || broker.grpc(keelhaul_client::rpc::FeedRequest::default());
    let mut feed = until(async || client.feed(request()).await.ok()).await.into_inner();
    until(async || feed.message().await.unwrap().filter(|batch| batch.caught_up())).await;
    let of = |role| nodes.iter().copied().filter(move |node| node.role == role);
    let cuts =
        of(Role::Resolver).flat_map(|from| of(Role::Archive).map(move |to| Cut { from, to })).collect();
    venue.cluster.set_faults(Faults { cuts, ..Faults::default() }).unwrap();
    // The cut takes a moment, so the first payments may still arrive.
    until(async || {
        broker.post("/v1/transactions", json!({"txs": [transfer(10, 11, 1)]})).await.unwrap();
        feed.message().await.unwrap().filter(|batch| batch.entries.is_empty() && !batch.caught_up())
    })
    .await;
    venue.cluster.set_faults(Faults::default()).unwrap();
    until(async || feed.message().await.unwrap().filter(|batch| batch.caught_up())).await;
}
