//! More connections at once than a port has room for: every call gets an answer or a refusal.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use axum::{Extension, Router, extract::Path, http::StatusCode, routing::get};
use keelhaul_http_server::{Budgets, Connection, Owner, serve};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::{Barrier, mpsc},
};
use tokio_rustls::TlsConnector;

use crate::rig::*;

#[tokio::test]
async fn every_call_is_answered_however_far_pools_grow_past_the_budgets() {
    const CALLS: u16 = 120;
    let (arrivals, all_there) = tokio::sync::watch::channel(0);
    let delayed = async move |Extension(connection): Extension<Connection>| {
        std::thread::sleep(Duration::from_millis(1));
        let has_room = connection.identify(Owner::Broker(1 + *arrivals.borrow() % 4));
        arrivals.send_modify(|count| *count += 1);
        if !has_room {
            return StatusCode::TOO_MANY_REQUESTS;
        }
        all_there.clone().wait_for(|&count| count == CALLS).await.unwrap();
        StatusCode::OK
    };
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut pool = connect(listener.local_addr().unwrap(), CALLS.into()).await;
    send_on_each(&mut pool, "/").await;
    let budgets = Budgets { anonymous_connections: 48, kept_connections: 36, ..Budgets::default() };
    tokio::spawn(serve(
        listener,
        || None,
        Router::new().route("/", get(delayed)),
        budgets,
        Default::default(),
    ));
    let (mut served, mut kept) = (0, 0);
    for socket in pool.iter_mut().rev() {
        let head = read_head(socket).await;
        served += usize::from(head.starts_with("HTTP/1.1 200"));
        kept += usize::from(!head.contains("connection: close"));
    }
    assert!(served >= 42 && kept == 36, "{served} were served, and {kept} kept");
}

#[tokio::test]
async fn a_pool_that_grows_past_the_budget_during_a_delay_loses_no_request() {
    let all_there = Arc::new(Barrier::new(40));
    let delayed = async move |Extension(connection): Extension<Connection>| {
        assert!(connection.identify(Owner::Broker(7)));
        all_there.wait().await;
    };
    let address =
        start(Router::new().route("/", get(delayed)), Budgets { kept_connections: 36, ..Budgets::default() });
    assert_eq!(ask_at_once(address, 40).await, ["200"; 40]);
}

#[tokio::test]
async fn a_call_that_crosses_the_close_of_its_connection_is_refused() {
    let budgets = Budgets { anonymous_connections: 48, ..Budgets::default() };
    let mut pool = connect(start(Router::new().route("/", get(async || {})), budgets), 100).await;
    ask_on_each(&mut pool[99..], "/").await;
    let statuses = ask_on_each(&mut pool, "/").await;
    let count = |status| statuses.iter().filter(|it| *it == status).count();
    assert!(count("429") >= 52 && count("200") + count("429") == 100, "{statuses:?}");
}

#[tokio::test]
async fn a_connection_that_is_closed_refuses_the_next_call_but_never_one_that_was_taken() {
    let (taken, mut connections) = mpsc::unbounded_channel();
    let take = async move |Extension(connection): Extension<Connection>, Path(is_answered): Path<bool>| {
        taken.send(connection).unwrap();
        if !is_answered {
            std::future::pending().await
        }
    };
    let address = start(Router::new().route("/{is_answered}", get(take)), Budgets::default());
    for is_answered in [true, false] {
        let mut pool = connect(address, 1).await;
        send_on_each(&mut pool, &format!("/{is_answered}")).await;
        if is_answered {
            read_head(&mut pool[0]).await;
        }
        connections.recv().await.unwrap().close("the test says so");
        let mut rest = String::new();
        pool[0].read_to_string(&mut rest).await.unwrap();
        assert_eq!(rest.get(..12), is_answered.then_some("HTTP/1.1 429"));
    }
}

#[expect(deprecated, reason = "the nodes use ring too")]
fn start_with_tls(routes: Router) -> (SocketAddr, TlsConnector) {
    let made = rcgen::generate_simple_self_signed(["a".to_owned()]).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    let client = TlsConnector::from(Arc::new(
        ClientConfig::builder().with_root_certificates(roots).with_no_client_auth(),
    ));
    let server = ServerConfig::builder().with_no_client_auth();
    let server = Arc::new(server.with_single_cert(vec![made.cert.into()], made.signing_key.into()).unwrap());
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve(
        listener,
        move || Some(server.clone()),
        routes,
        Budgets::default(),
        Default::default(),
    ));
    (address, client)
}

#[tokio::test]
async fn under_tls_and_with_pipelining_too_the_refusal_answers_no_call_that_was_taken() {
    let (taken, mut connections) = mpsc::unbounded_channel();
    let take = async move |Extension(connection): Extension<Connection>, Path(step): Path<String>| {
        if step != "answer" {
            taken.send(connection).unwrap();
        }
        if step == "hang" {
            std::future::pending().await
        }
    };
    let (address, client) = start_with_tls(Router::new().route("/{step}", get(take)));
    for (last, answers, is_refused) in [("hang", 1, false), ("last", 2, true)] {
        let socket = TcpStream::connect(address).await.unwrap();
        let mut socket = client.connect("a".try_into().unwrap(), socket).await.unwrap();
        let calls = ["answer", last].map(|step| format!("GET /{step} HTTP/1.1\r\nhost: a\r\n\r\n"));
        socket.write_all(calls.concat().as_bytes()).await.unwrap();
        socket.flush().await.unwrap();
        for _ in 0..answers {
            assert!(read_head(&mut socket).await.starts_with("HTTP/1.1 200"));
        }
        connections.recv().await.unwrap().close("the test says so");
        let mut rest = Vec::new();
        _ = socket.read_to_end(&mut rest).await;
        assert_eq!(rest.get(..12), is_refused.then_some(&b"HTTP/1.1 429"[..]));
    }
}

#[tokio::test]
async fn first_requests_that_wait_among_handshakes_are_all_served() {
    let slow = async || {
        std::thread::sleep(Duration::from_millis(5));
    };
    let (address, client) = start_with_tls(Router::new().route("/", get(slow)));
    let mut pool = Vec::new();
    for _ in 0..200 {
        pool.push(
            client
                .connect("a".try_into().unwrap(), TcpStream::connect(address).await.unwrap())
                .await
                .unwrap(),
        );
    }
    for socket in &mut pool {
        socket.write_all(b"GET / HTTP/1.1\r\nhost: a\r\n\r\n").await.unwrap();
        socket.flush().await.unwrap();
    }
    for socket in &mut pool {
        let mut start = [0; "HTTP/1.1 200".len()];
        socket.read_exact(&mut start).await.unwrap();
        assert_eq!(&start, b"HTTP/1.1 200");
    }
}

const HEADERS: u8 = 1;
/// The preface of HTTP/2, and empty settings.
const OPENING: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";

/// A new connection of HTTP/2, on which so many calls have been sent at once.
async fn call_over_http2(address: SocketAddr, count: usize) -> TcpStream {
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(&[OPENING, &calls(1, count)].concat()).await.unwrap();
    socket
}

/// So many calls to `/`, from one stream on.
fn calls(first: u32, count: usize) -> Vec<u8> {
    let get = |stream: u32| [&[0, 0, 3, HEADERS, 5][..], &stream.to_be_bytes(), &[0x82, 0x86, 0x84]].concat();
    (first..).step_by(2).take(count).flat_map(get).collect()
}

/// Reads a frame of HTTP/2, and gives its kind.
async fn read_frame(socket: &mut TcpStream) -> u8 {
    let mut head = [0; 9];
    socket.read_exact(&mut head).await.expect("the connection is not closed");
    socket.read_exact(&mut vec![0; u16::from_be_bytes([head[1], head[2]]).into()]).await.unwrap();
    head[3]
}

async fn read_answers(pool: &mut [TcpStream], count: usize) {
    for socket in pool {
        for _ in 0..count {
            while read_frame(socket).await != HEADERS {}
        }
    }
}

/// A port whose budget for anonymous connections holds 500 calls.
fn start_for_bursts() -> Recorder {
    Recorder::start(Budgets { anonymous_bytes: 4 << 20, ..Budgets::default() })
}

/// As when their other gateway has died.
#[tokio::test]
async fn brokers_that_connect_at_once_with_many_calls_each_are_not_closed_as_strangers() {
    const CALLS: usize = 100;
    let mut port = start_for_bursts();
    let (gate, mut pool) = (port.stall().await, Vec::new());
    for _ in 0..20 {
        pool.push(call_over_http2(port.address, CALLS).await);
    }
    gate.wait();
    read_answers(&mut pool, CALLS).await;
}

/// A call to `/index.html`, which needs no key.
fn keyless_call(stream: u8) -> [u8; 12] {
    [0, 0, 3, HEADERS, 5, 0, 0, 0, stream, 0x82, 0x86, 0x85]
}

/// Twenty connections make a call without a key. Then each sends a burst at the same moment, and awaits so many answers.
async fn burst_after_a_keyless_call(burst: &[u8], count: usize) {
    let mut port = start_for_bursts();
    let mut pool = connect(port.address, 20).await;
    for socket in &mut pool {
        socket.set_nodelay(true).unwrap();
        socket.write_all(&[OPENING, &keyless_call(1)].concat()).await.unwrap();
        while read_frame(socket).await != HEADERS {}
    }
    let gate = port.stall().await;
    for socket in &mut pool {
        socket.write_all(burst).await.unwrap();
    }
    gate.wait();
    read_answers(&mut pool, count).await;
}

/// As when they have watched the health of their spare gateway, and now turn to it.
#[tokio::test]
async fn nor_are_they_if_each_connection_has_first_made_a_call_that_needs_no_key() {
    burst_after_a_keyless_call(&calls(3, 100), 100).await;
}

#[tokio::test]
async fn a_burst_is_served_though_a_call_without_a_key_is_read_just_ahead_of_it() {
    burst_after_a_keyless_call(&[&keyless_call(3)[..], &calls(5, 100)].concat(), 101).await;
}

/// Sixteen addresses fill the port, so that none of them loses its connections at once.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_new_connection_does_not_wait_behind_a_flood_from_addresses_that_show_no_key() {
    let port = Recorder::start(Budgets { anonymous_connections: 32, ..Budgets::default() });
    let mut flood = Vec::new();
    for host in (2..18).cycle().take(320) {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, host], 0).into()).unwrap();
        flood.push(socket.connect(port.address).await.unwrap());
    }
    // To give each of those its time to send a request takes 18 s.
    let freeze = tokio::time::timeout(Duration::from_secs(15), port.pool("/key/0", 1));
    freeze.await.expect("it passes the flood");
}
