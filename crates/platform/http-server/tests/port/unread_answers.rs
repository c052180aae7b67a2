//! A client that asks and does not read loses its connection, and nobody else loses theirs.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use axum::{Extension, Router, body::Bytes, response::Response, routing::get};
use hyper::Request;
use keelhaul_http_server::{Budgets, Connection, Incoming, Owner, Routes, Unsent, serve};
use rustls::ServerConfig;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    task::JoinSet,
    time::{sleep, timeout},
};

const PAGE_BYTES: usize = 1 << 20;
const BUDGET_BYTES: usize = 16 * PAGE_BYTES;
const TIMEOUT: Duration = Duration::from_secs(60);

/// How many pages exist, and the most that ever did.
#[derive(Default)]
struct Census {
    alive: AtomicUsize,
    peak: AtomicUsize,
}

struct Page(Vec<u8>, &'static Census);

impl AsRef<[u8]> for Page {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        self.1.alive.fetch_sub(1, SeqCst);
    }
}

/// Serves a large page at `/`, and takes a request for `/key` as showing a key.
fn start() -> (SocketAddr, &'static Census) {
    let census: &Census = Box::leak(Box::default());
    let page = async move || {
        census.peak.fetch_max(census.alive.fetch_add(1, SeqCst) + 1, SeqCst);
        Bytes::from_owner(Page(vec![0; PAGE_BYTES], census))
    };
    let key =
        async |Extension(connection): Extension<Connection>| assert!(connection.identify(Owner::Broker(7)));
    let routes = Router::new().route("/", get(page)).route("/key", get(key));
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let budgets = Budgets { anonymous_connections: 48, anonymous_bytes: BUDGET_BYTES, ..Budgets::default() };
    tokio::spawn(serve(listener, || None, routes, budgets, Default::default()));
    (address, census)
}

/// Asks over HTTP/1.1, and reads the whole answer.
async fn ask(socket: &mut TcpStream, path: &str, body_bytes: usize) {
    socket.write_all(format!("GET {path} HTTP/1.1\r\nhost: a\r\n\r\n").as_bytes()).await.unwrap();
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(socket.read_u8().await.unwrap());
    }
    assert!(head.starts_with(b"HTTP/1.1 200"));
    socket.read_exact(&mut vec![0; body_bytes]).await.unwrap();
}

/// Opens HTTP/2 with a window of 0, so that no answer's body can be sent, and asks for `/` on 1,000 streams.
fn requests_that_are_never_read() -> Vec<u8> {
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    bytes.extend([0, 0, 6, 4, 0, 0, 0, 0, 0, 0, 4, 0, 0, 0, 0]);
    for stream in (1..2000_u32).step_by(2) {
        bytes.extend([0, 0, 6, 1, 5]);
        bytes.extend(stream.to_be_bytes());
        bytes.extend([0x82, 0x86, 0x84, 0x01, 1, b'a']);
    }
    bytes
}

#[tokio::test]
async fn a_stranger_who_reads_no_answers_is_cut_off_at_the_budget() {
    let (address, census) = start();
    let [mut broker, mut reader] =
        [TcpStream::connect(address).await.unwrap(), TcpStream::connect(address).await.unwrap()];
    ask(&mut broker, "/key", 0).await;

    let mut stranger = TcpStream::connect(address).await.unwrap();
    stranger.write_all(&requests_that_are_never_read()).await.unwrap();
    let hung_up = timeout(TIMEOUT, stranger.read_to_end(&mut Vec::new())).await;
    assert!(hung_up.is_ok(), "the connection is still open");
    assert!(census.peak.load(SeqCst) * PAGE_BYTES <= 2 * BUDGET_BYTES, "{} pages", census.peak.load(SeqCst));

    // What is read is not held, so a stranger may take any amount in all.
    for _ in 0..100 {
        ask(&mut reader, "/", PAGE_BYTES).await;
    }
    ask(&mut broker, "/", PAGE_BYTES).await;
}

/// A close that follows any other answer would have another cause.
async fn await_eviction(mut socket: TcpStream) {
    let mut rest = Vec::new();
    _ = socket.read_to_end(&mut rest).await;
    assert!(rest.is_empty() || rest.starts_with(b"HTTP/1.1 429"), "{}", rest.escape_ascii());
}

#[tokio::test]
async fn a_crowd_of_strangers_pushes_out_its_oldest_and_no_broker() {
    let (address, _) = start();
    let mut broker = TcpStream::connect(address).await.unwrap();
    ask(&mut broker, "/key", 0).await;
    let mut strangers = Vec::new();
    for _ in 0..100 {
        strangers.push(TcpStream::connect(address).await.unwrap());
    }
    timeout(TIMEOUT, await_eviction(strangers.remove(0))).await.unwrap();
    ask(&mut broker, "/", PAGE_BYTES).await;
}

/// Sends an opening of 60 kB on each of 100 connections, which is six times the budget, and waits until one is closed.
async fn assert_counted(tls: Option<Arc<ServerConfig>>, first_path: Option<&str>, opening: &[u8]) {
    let key =
        async |Extension(connection): Extension<Connection>| assert!(connection.identify(Owner::Broker(7)));
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, routes) = (listener.local_addr().unwrap(), Router::new().route("/key", get(key)));
    let budgets = Budgets { anonymous_bytes: 1 << 20, owner_bytes: 1 << 20, ..Budgets::default() };
    tokio::spawn(serve(listener, move || tls.clone(), routes, budgets, Default::default()));
    let mut closings = JoinSet::new();
    for _ in 0..100 {
        let mut socket = TcpStream::connect(address).await.unwrap();
        if let Some(path) = first_path {
            ask(&mut socket, path, 0).await;
        }
        _ = socket.write_all(opening).await;
        closings.spawn(await_eviction(socket));
    }
    timeout(TIMEOUT, closings.join_next()).await.expect("all are open").unwrap().unwrap();
}

#[tokio::test]
async fn unfinished_headers_count_against_a_stranger_and_against_an_owner() {
    let headers = [&b"GET / HTTP/1.1\r\nx: "[..], &[b'a'; 60_000]].concat();
    tokio::join!(assert_counted(None, None, &headers), assert_counted(None, Some("/key"), &headers));
}

#[tokio::test]
#[expect(deprecated, reason = "the nodes use ring too")]
async fn an_unfinished_handshake_counts() {
    let made = rcgen::generate_simple_self_signed(["a".to_owned()]).unwrap();
    let server = ServerConfig::builder().with_no_client_auth();
    let server = server.with_single_cert(vec![made.cert.into()], made.signing_key.into()).unwrap();
    // Four records of 15,000 bytes, which begin a greeting of 65,000.
    let mut records = [&[22, 3, 1, 0x3a, 0x98][..], &[0; 15_000]].concat().repeat(4);
    records[5..9].copy_from_slice(&[1, 0, 0xfd, 0xe8]);
    assert_counted(Some(Arc::new(server)), None, &records).await;
}

/// A machine that has vanished takes nothing either.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn an_answer_of_which_nothing_is_taken_any_more_is_given_up() {
    let (listener, kept) = (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(()));
    let mut socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let budgets = Budgets { silence: Duration::from_secs(2), ..Budgets::default() };
    tokio::spawn(serve(listener, || None, Keeper(kept.clone()), budgets, Default::default()));
    socket.write_all(b"GET / HTTP/1.1\r\nhost: a\r\n\r\n").await.unwrap();
    socket.readable().await.unwrap();
    let let_go = async {
        while Arc::strong_count(&kept) > 2 {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(TIMEOUT, let_go).await.unwrap();
}

/// Answers with a page, and wants its own count of references raised until that has left.
struct Keeper(Arc<()>);

impl Routes for Keeper {
    async fn answer(&self, _: Request<Incoming>, _: &Connection) -> (Response, Unsent) {
        (Response::new(vec![0; 32 * PAGE_BYTES].into()), Some(self.0.clone()))
    }
}

#[tokio::test]
async fn what_a_route_holds_for_an_answer_is_kept_until_the_answer_has_left() {
    let (listener, kept) = (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(()));
    let mut socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    tokio::spawn(serve(listener, || None, Keeper(kept.clone()), Budgets::default(), Default::default()));
    ask(&mut socket, "/", PAGE_BYTES).await;
    assert!(Arc::strong_count(&kept) > 2);
    socket.read_exact(&mut vec![0; 31 * PAGE_BYTES]).await.unwrap();
    let let_go = async {
        while Arc::strong_count(&kept) > 2 {
            tokio::task::yield_now().await;
        }
    };
    timeout(TIMEOUT, let_go).await.unwrap();
}
