//! The client and the server, on real sockets.

use std::{net::TcpListener, sync::mpsc, time::Duration};

use keelhaul_base_ledger::{Ledger, Settings, http};
use keelhaul_disk::SimulatedDisk;
use keelhaul_protocol::{
    NodeId, Role, Topology,
    ledger::{Append, Author, ENTRY_BYTES_MAX, Head, Height, Rejection, Reply, Request, Rewrite},
};
use keelhaul_replicated_log::StoppedLog;
use keelhaul_runtime::{ClusterView, Faults, Handle, Identity, Listing, NodeKey, Runtime, Sockets};
use serde_json::{Value, json};

const TOKEN: &str = "the venue's token";
const TIMEOUT: Duration = Duration::from_secs(120);

/// Starts three replicas, and gives their URLs.
fn start(slot: Duration) -> Vec<String> {
    start_replicas(slot).into_iter().map(|(url, _)| url).collect()
}

fn start_replicas(slot: Duration) -> Vec<(String, Handle<Ledger>)> {
    let nodes: Vec<_> = (0..3).map(|index| NodeId { role: Role::Ledger, index }).collect();
    let listeners: Vec<_> = nodes.iter().map(|&id| (id, TcpListener::bind("127.0.0.1:0").unwrap())).collect();
    let key = |id: NodeId| NodeKey::new(&[id.index as u8; 32]);
    let listing = |&(id, ref listener): &(NodeId, TcpListener)| {
        (
            id,
            Listing {
                address: listener.local_addr().unwrap().to_string(),
                keys: vec![key(id).fingerprint()],
            },
        )
    };
    let cluster_view = ClusterView {
        topology: Topology { nodes, shards: 1, slot, ..Topology::default() },
        listings: listeners.iter().map(listing).collect(),
        faults: Faults::default(),
    };
    let mut replicas = Vec::new();
    for (id, listener) in listeners {
        let topology = cluster_view.topology.clone();
        let (runtime, handle) = Runtime::new(
            Identity { id, key: key(id), terms: Default::default(), tls: None },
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
        let server = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let public = server.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        replicas.push((format!("http://{}", public.local_addr().unwrap()), handle.clone()));
        let token_hashes = tokio::sync::watch::channel(vec![blake3::hash(TOKEN.as_bytes()).into()]).1;
        let serve = axum::serve(
            public,
            http::router(
                handle,
                token_hashes,
                tokio::sync::watch::channel(vec![blake3::hash(b"operator").into()]).1,
            ),
        );
        std::thread::spawn(move || server.block_on(serve.into_future()));
    }
    replicas
}

fn first_append(bytes: usize) -> Request {
    Request::Append(Append { height: Height(1), parent: [0; 32], payload: vec![7; bytes].into() })
}

#[test]
fn only_the_operators_token_posts_a_note_as_an_archive() {
    let urls = start(Duration::from_millis(50));
    let public = http::Client::new(&urls, None).unwrap().with_timeout(TIMEOUT);
    for token in ["a guess", TOKEN, "operator"] {
        public.clone().with_token(token).post("a key".into()).unwrap();
    }
    let Reply::Notes(notes) = public.ask(Request::Notes { from: 1, limit: 9 }).unwrap().reply else {
        panic!()
    };
    assert!(notes.iter().map(|note| note.author).eq([Author::Public, Author::Venue, Author::Archive]));
}

#[test]
fn the_venue_appends_a_full_entry_and_anyone_reads_it_from_any_replica() {
    let urls = start(Duration::from_millis(50));
    let public = http::Client::new(&urls, None).unwrap().with_timeout(TIMEOUT);
    let venue = public.clone().with_token(TOKEN);
    for stranger in [public.clone(), public.clone().with_token("a guess")] {
        for request in [first_append(1), Request::Rewrite(Rewrite { depth: 1, replace: false })] {
            assert_eq!(stranger.ask(request).unwrap().reply, Reply::Rejected(Rejection::Forbidden));
        }
    }
    let too_large = venue.ask(first_append(ENTRY_BYTES_MAX + 1)).unwrap();
    assert_eq!(too_large.reply, Reply::Rejected(Rejection::TooLarge));

    let tip = venue.ask(first_append(ENTRY_BYTES_MAX)).unwrap().head.tip();
    assert_eq!(tip.height, Height(1));
    while public.ask(Request::Head).unwrap().head.finalized != tip {
        std::thread::sleep(Duration::from_millis(10));
    }
    for url in urls {
        let client = http::Client::new(["http://127.0.0.1:1", &url], None).unwrap().with_timeout(TIMEOUT);
        let response = client.ask(Request::Entries { from: Height(1), limit: 8, pending: false }).unwrap();
        assert!(
            matches!(&response.reply, Reply::Entries(entries) if entries.len() == 1 && entries[0].link() == tip)
        );
    }
}

/// Fillers take the places of what is rewritten, so a repeat always finds something to take until that is final.
#[test]
fn a_rewrite_that_gives_the_count_of_those_before_it_happens_once_through_any_replica() {
    let urls = start(Duration::from_millis(300));
    let client = |urls: &[String]| http::Client::new(urls, None).unwrap().with_timeout(TIMEOUT);
    let venue = client(&urls).with_token(TOKEN);
    let once = Request::RewriteOnce { rewrite: Rewrite { depth: 1, replace: true }, rewrites: 0 };
    assert_eq!(client(&urls).ask(once.clone()).unwrap().reply, Reply::Rejected(Rejection::Forbidden));
    while let head @ Head { rewrites: 0, .. } = venue.ask(once.clone()).unwrap().head {
        let (height, parent) = (Height(head.tip().height.0 + 1), head.tip().hash);
        venue.ask(Request::Append(Append { height, parent, payload: vec![7].into() })).unwrap();
        std::thread::sleep(Duration::from_millis(20));
    }
    for url in urls.chunks(1) {
        let response = client(url).with_token(TOKEN).ask(once.clone()).unwrap();
        assert_eq!((response.reply, response.head.rewrites), (Reply::Rewritten(0), 1));
    }
}

#[test]
fn the_client_works_its_way_onto_a_busy_board() {
    let client = http::Client::new(start(Duration::from_secs(3600)), None).unwrap().with_timeout(TIMEOUT);
    for number in 1..=20 {
        assert_eq!(client.post(format!("note {number}").into()).unwrap().reply, Reply::Posted(number));
    }
    let Reply::Notes(notes) = client.ask(Request::Notes { from: 20, limit: 5 }).unwrap().reply else {
        panic!()
    };
    assert!(matches!(&notes[..], [note] if note.body == "note 20" && note.author == Author::Public));
}

#[test]
fn a_malformed_request_is_told_so() {
    let url = start(Duration::from_secs(3600)).remove(0);
    let plain = reqwest::blocking::Client::new();
    let append =
        plain.post(format!("{url}/v1/append")).json(&json!({"height": 1, "parent": "xyz", "payload": ""}));
    for request in [plain.get(format!("{url}/v1/entries?from=-1")), append] {
        let response = request.send().unwrap();
        assert_eq!(response.status(), 400);
        assert_eq!(response.json::<Value>().unwrap()["error"]["code"], "malformed");
    }
}

#[test]
fn a_ledger_that_is_not_there_is_an_error_that_names_it() {
    let client = http::Client::new(["http://127.0.0.1:1"], None).unwrap().with_timeout(Duration::ZERO);
    assert!(client.ask(Request::Head).unwrap_err().to_string().contains("127.0.0.1:1"));
}

#[test]
fn a_request_that_is_given_up_counts_against_the_public_until_its_work_is_done() {
    let (url, replica) = start_replicas(Duration::from_secs(3600)).remove(0);
    let client = http::Client::new([&url], None).unwrap().with_timeout(TIMEOUT);
    client.ask(Request::Head).unwrap();
    let (release, released) = mpsc::channel::<()>();
    replica.cast(move |_, _| _ = released.recv()).unwrap();

    // The replica is busy, so the server gives each of these up in the end, and they stay in its queue.
    let get = || reqwest::blocking::get(format!("{url}/v1/head")).unwrap().status();
    std::thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(|| assert_eq!(get(), 503)))));
    let impatient = client.clone().with_timeout(Duration::ZERO);
    assert!(impatient.post("one too many".into()).is_err());

    drop(release);
    assert_eq!(client.post("the first".into()).unwrap().reply, Reply::Posted(1));
}
