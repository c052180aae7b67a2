//! The client and the server, on real sockets.

use std::{net::TcpListener, time::Duration};

use keelhaul_base_ledger::{Ledger, Settings, http};
use keelhaul_disk::SimulatedDisk;
use keelhaul_protocol::{
    NodeId, Role, Topology,
    ledger::{Append, Author, ENTRY_BYTES_MAX, Height, Rejection, Reply, Request, Rewrite},
};
use keelhaul_replicated_log::StoppedLog;
use keelhaul_runtime::{ClusterView, Faults, Identity, Runtime, Sockets};
use serde_json::{Value, json};

const TOKEN: &str = "the venue's token";
const TIMEOUT: Duration = Duration::from_secs(120);

/// Starts three replicas, which last as long as the test's runtime, and gives their URLs.
async fn start(slot: Duration) -> Vec<String> {
    let nodes: Vec<_> = (0..3).map(|index| NodeId { role: Role::Ledger, index }).collect();
    let listeners: Vec<_> = nodes.iter().map(|&id| (id, TcpListener::bind("127.0.0.1:0").unwrap())).collect();
    let addresses =
        listeners.iter().map(|(id, listener)| (*id, listener.local_addr().unwrap().to_string())).collect();
    let cluster_view = ClusterView {
        topology: Topology { nodes, shards: 1, slot, ..Topology::default() },
        addresses,
        faults: Faults::default(),
    };
    let mut urls = Vec::new();
    for (id, listener) in listeners {
        let topology = cluster_view.topology.clone();
        let (runtime, handle) = Runtime::new(
            Identity { id, secret: [1; 32], other_secret: None, tls: None },
            cluster_view.clone(),
            listener,
            Sockets::Inline,
        )
        .unwrap();
        let settings = Settings { rewrite_one_in: 0, ..Settings::default() };
        std::thread::spawn(move || {
            let disk = Box::new(SimulatedDisk::new());
            StoppedLog::bootstrap(disk.clone())?;
            runtime.run(Ledger::new(id, &topology, settings, disk)?)
        });
        let public = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(format!("http://{}", public.local_addr().unwrap()));
        tokio::spawn(
            axum::serve(
                public,
                http::router(
                    handle,
                    tokio::sync::watch::channel(vec![blake3::hash(TOKEN.as_bytes()).into()]).1,
                ),
            )
            .into_future(),
        );
    }
    urls
}

fn first_append(bytes: usize) -> Request {
    Request::Append(Append { height: Height(1), parent: [0; 32], payload: vec![7; bytes].into() })
}

#[tokio::test]
async fn the_venue_appends_a_full_entry_and_anyone_reads_it_from_any_replica() {
    let urls = start(Duration::from_millis(50)).await;
    let public = http::Client::new(&urls).with_timeout(TIMEOUT);
    let venue = public.clone().with_token(TOKEN);
    for stranger in [public.clone(), public.clone().with_token("a guess")] {
        for request in [first_append(1), Request::Rewrite(Rewrite { depth: 1, replace: false })] {
            assert_eq!(stranger.ask(request).await.unwrap().reply, Reply::Rejected(Rejection::Forbidden));
        }
    }
    let too_large = venue.ask(first_append(ENTRY_BYTES_MAX + 1)).await.unwrap();
    assert_eq!(too_large.reply, Reply::Rejected(Rejection::TooLarge));

    let tip = venue.ask(first_append(ENTRY_BYTES_MAX)).await.unwrap().head.tip();
    assert_eq!(tip.height, Height(1));
    while public.ask(Request::Head).await.unwrap().head.finalized != tip {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    for url in urls {
        let client = http::Client::new(["http://127.0.0.1:1", &url]).with_timeout(TIMEOUT);
        let response =
            client.ask(Request::Entries { from: Height(1), limit: 8, pending: false }).await.unwrap();
        assert!(
            matches!(&response.reply, Reply::Entries(entries) if entries.len() == 1 && entries[0].link() == tip)
        );
    }
}

#[tokio::test]
async fn the_client_works_its_way_onto_a_busy_board() {
    let client = http::Client::new(start(Duration::from_secs(3600)).await).with_timeout(TIMEOUT);
    for number in 1..=20 {
        assert_eq!(client.post(format!("note {number}").into()).await.unwrap().reply, Reply::Posted(number));
    }
    let Reply::Notes(notes) = client.ask(Request::Notes { from: 20, limit: 5 }).await.unwrap().reply else {
        panic!()
    };
    assert!(matches!(&notes[..], [note] if note.body == "note 20" && note.author == Author::Public));
}

#[tokio::test]
async fn a_malformed_request_is_told_so() {
    let url = start(Duration::from_secs(3600)).await.remove(0);
    let plain = reqwest::Client::new();
    let append =
        plain.post(format!("{url}/v1/append")).json(&json!({"height": 1, "parent": "xyz", "payload": ""}));
    for request in [plain.get(format!("{url}/v1/entries?from=-1")), append] {
        let response = request.send().await.unwrap();
        assert_eq!(response.status(), 400);
        assert_eq!(response.json::<Value>().await.unwrap()["error"]["code"], "malformed");
    }
}

#[tokio::test]
async fn a_ledger_that_is_not_there_is_an_error_that_names_it() {
    let client = http::Client::new(["http://127.0.0.1:1"]).with_timeout(Duration::ZERO);
    assert!(client.ask(Request::Head).await.unwrap_err().to_string().contains("127.0.0.1:1"));
}
