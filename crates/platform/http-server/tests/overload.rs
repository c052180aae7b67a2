//! More requests at once than a port expects are all answered, and those that have waited too long can be shed.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU16, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use axum::{Extension, Router, extract::Path, http::StatusCode, routing::get};
use keelhaul_http_server::{Budgets, Connection, Share, is_shed, serve};
use keelhaul_timing::REQUEST_DEADLINE;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::{Barrier, mpsc},
};
use tokio_rustls::TlsConnector;

fn start(routes: Router, budgets: Budgets) -> SocketAddr {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve(listener, || None, routes, budgets, Default::default()));
    address
}

/// Sends one request on each of so many connections, and returns the answers' statuses.
async fn ask_at_once(address: SocketAddr, count: usize) -> Vec<String> {
    ask_on_each(&mut connect(address, count).await, "/").await
}

async fn connect(address: SocketAddr, count: usize) -> Vec<TcpStream> {
    let mut pool = Vec::new();
    for _ in 0..count {
        pool.push(TcpStream::connect(address).await.unwrap());
    }
    pool
}

async fn ask_on_each(pool: &mut [TcpStream], path: &str) -> Vec<String> {
    send_on_each(pool, path).await;
    let mut statuses = Vec::new();
    for socket in pool {
        statuses.push(read_head(socket).await[9..12].to_owned());
    }
    statuses
}

async fn send_on_each(pool: &mut [TcpStream], path: &str) {
    for socket in pool {
        socket.write_all(format!("GET {path} HTTP/1.1\r\nhost: a\r\n\r\n").as_bytes()).await.unwrap();
    }
}

/// No answer here has a body.
async fn read_head(socket: &mut (impl AsyncRead + Unpin)) -> String {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        let byte = tokio::time::timeout(Duration::from_secs(60), socket.read_u8()).await;
        head.push(byte.expect("an answer comes").expect("the connection is not closed"));
    }
    String::from_utf8(head).unwrap()
}

#[tokio::test]
async fn every_call_is_answered_however_far_pools_grow_past_the_budgets() {
    const CALLS: u16 = 120;
    let (arrivals, all_there) = tokio::sync::watch::channel(0);
    let delayed = async move |Extension(connection): Extension<Connection>| {
        std::thread::sleep(Duration::from_millis(1));
        connection.identify(1 + *arrivals.borrow() % 4, Share::Calls);
        arrivals.send_modify(|count| *count += 1);
        if is_shed() {
            return StatusCode::TOO_MANY_REQUESTS;
        }
        all_there.clone().wait_for(|&count| count == CALLS).await.unwrap();
        StatusCode::OK
    };
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut pool = connect(listener.local_addr().unwrap(), CALLS.into()).await;
    send_on_each(&mut pool, "/").await;
    let budgets = Budgets { stranger_connections: 16, owned_connections: 16, ..Budgets::default() };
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
        connection.identify(7, Share::Calls);
        all_there.wait().await;
    };
    let address = start(
        Router::new().route("/", get(delayed)),
        Budgets { owned_connections: 16, ..Budgets::default() },
    );
    assert_eq!(ask_at_once(address, 40).await, ["200"; 40]);
}

#[tokio::test]
async fn a_call_that_crosses_the_close_of_its_connection_is_refused() {
    let budgets = Budgets { stranger_connections: 16, ..Budgets::default() };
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

async fn slow_unless_shed() -> StatusCode {
    if is_shed() {
        return StatusCode::TOO_MANY_REQUESTS;
    }
    std::thread::sleep(Duration::from_millis(10));
    StatusCode::OK
}

#[tokio::test]
async fn the_first_requests_of_new_connections_are_not_shed() {
    let address = start(Router::new().route("/", get(slow_unless_shed)), Budgets::default());
    assert_eq!(ask_at_once(address, 120).await, ["200"; 120]);
}

/// To serve them all would take four seconds.
#[tokio::test]
async fn a_pool_that_grows_faster_than_it_can_be_served_is_refused_but_a_small_one_is_not() {
    let call = async |Extension(connection): Extension<Connection>, Path(owner)| {
        connection.identify(owner, Share::Calls);
        slow_unless_shed().await
    };
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    socket2::SockRef::from(&listener).listen(1024).unwrap();
    let address = listener.local_addr().unwrap();
    let mut pools = Vec::new();
    for (owner, count) in [(1, 250), (2, 8), (0, 20), (1, 150)] {
        let mut pool = connect(address, count).await;
        send_on_each(&mut pool, &format!("/{owner}")).await;
        pools.push(pool);
    }
    let routes = Router::new().route("/{owner}", get(call));
    tokio::spawn(serve(listener, || None, routes, Budgets::default(), Default::default()));
    let mut refused = [0; 4];
    for (pool, refused) in pools.iter_mut().zip(&mut refused) {
        for socket in pool {
            *refused += usize::from(read_head(socket).await.starts_with("HTTP/1.1 429"));
        }
    }
    assert!(matches!(refused, [1..=250, 0, 0, _]), "{refused:?}");
}

#[tokio::test]
async fn requests_that_wait_in_their_sockets_past_the_deadline_are_marked_to_be_shed() {
    let address = start(Router::new().route("/", get(slow_unless_shed)), Budgets::default());
    let mut pool = connect(address, 400).await;
    ask_on_each(&mut pool, "/nothing").await;
    let statuses = ask_on_each(&mut pool, "/").await;
    let shed = statuses.iter().filter(|status| *status == "429").count();
    assert!((100..400).contains(&shed), "{shed}");
}

#[tokio::test]
async fn a_step_that_keeps_its_thread_does_not_keep_another_owner_waiting() {
    // Each of the two requests keeps a thread until the other has one too.
    let (both_there, owners) = (Arc::new(std::sync::Barrier::new(2)), Arc::new(AtomicU16::new(1)));
    let meet = async move |Extension(connection): Extension<Connection>| {
        connection.identify(owners.fetch_add(1, Relaxed), Share::Calls);
        tokio::task::yield_now().await;
        both_there.wait();
    };
    let address = start(Router::new().route("/", get(meet)), Budgets { threads: 2, ..Budgets::default() });
    let statuses = tokio::time::timeout(Duration::from_secs(60), ask_at_once(address, 2)).await;
    assert_eq!(statuses.unwrap(), ["200"; 2]);
}

#[tokio::test]
async fn a_backlog_of_short_steps_is_shared_with_a_helper() {
    let threads = Arc::new(std::sync::Mutex::new(std::collections::HashSet::new()));
    let seen = threads.clone();
    let short = async move || {
        seen.lock().unwrap().insert(std::thread::current().id());
        std::thread::sleep(Duration::from_micros(300));
    };
    let address = start(Router::new().route("/", get(short)), Budgets { threads: 2, ..Budgets::default() });
    let statuses = tokio::time::timeout(Duration::from_secs(60), ask_at_once(address, 400)).await;
    assert_eq!(statuses.unwrap(), ["200"; 400]);
    assert_eq!(threads.lock().unwrap().len(), 2);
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
async fn first_requests_that_wait_among_handshakes_are_not_shed() {
    let slow = async || {
        std::thread::sleep(Duration::from_millis(5));
        if is_shed() { StatusCode::TOO_MANY_REQUESTS } else { StatusCode::OK }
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

/// A port whose budget for strangers holds 500 calls, and a way to make it stand still until a gate is passed.
fn start_for_bursts() -> (SocketAddr, impl AsyncFnMut() -> Arc<std::sync::Barrier>) {
    let (gate, (stuck, mut is_stuck)) = (Arc::new(std::sync::Barrier::new(2)), mpsc::unbounded_channel());
    let stand_still = async move || {
        stuck.send(gate.clone()).unwrap();
        gate.wait();
    };
    let identify = async |Extension(connection): Extension<Connection>| connection.identify(7, Share::Calls);
    let routes = Router::new().route("/", get(identify)).route("/still", get(stand_still));
    let address = start(routes, Budgets { stranger_bytes: 4 << 20, ..Budgets::default() });
    let stall = async move || {
        let mut obstacle = connect(address, 1).await;
        send_on_each(&mut obstacle, "/still").await;
        is_stuck.recv().await.unwrap()
    };
    (address, stall)
}

/// As when their other gateway has died.
#[tokio::test]
async fn brokers_that_connect_at_once_with_many_calls_each_are_not_closed_as_strangers() {
    const CALLS: usize = 100;
    let (address, mut stall) = start_for_bursts();
    let (gate, mut pool) = (stall().await, Vec::new());
    for _ in 0..20 {
        pool.push(call_over_http2(address, CALLS).await);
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
    let (address, mut stall) = start_for_bursts();
    let mut pool = connect(address, 20).await;
    for socket in &mut pool {
        socket.set_nodelay(true).unwrap();
        socket.write_all(&[OPENING, &keyless_call(1)].concat()).await.unwrap();
        while read_frame(socket).await != HEADERS {}
    }
    let gate = stall().await;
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
#[should_panic(expected = "the connection is not closed")]
async fn known_issue_nor_if_such_a_call_is_read_just_ahead_of_the_others() {
    burst_after_a_keyless_call(&[&keyless_call(3)[..], &calls(5, 100)].concat(), 101).await;
}

/// How many calls come at once to a port that can refuse only half as many by their deadline.
const FLOOD: usize = 250;

/// A real gateway takes some tens of microseconds to refuse a call, so the same takes a few hundred thousand there.
async fn assert_flood_is_answered_in_time(send_and_hear_all: impl AsyncFnOnce(SocketAddr)) {
    let refuse = async |Extension(connection): Extension<Connection>| {
        connection.identify(7, Share::Calls);
        std::thread::sleep(REQUEST_DEADLINE * 2 / FLOOD as u32);
        StatusCode::TOO_MANY_REQUESTS
    };
    let address = start(Router::new().route("/", get(refuse)), Budgets::default());
    let began = Instant::now();
    _ = tokio::time::timeout(REQUEST_DEADLINE, send_and_hear_all(address)).await;
    assert!(began.elapsed() < REQUEST_DEADLINE, "some calls have no answer in time");
}

/// A real port holds far fewer connections than that, so there these calls wait to connect, and are not yet sent.
#[tokio::test]
#[should_panic(expected = "some calls have no answer in time")]
async fn known_issue_more_new_connections_come_than_can_be_refused_one_by_one() {
    assert_flood_is_answered_in_time(async |address| drop(ask_at_once(address, FLOOD).await)).await;
}

/// Each connection may have 4,096 calls open, and nothing limits them all together.
#[tokio::test]
#[should_panic(expected = "some calls have no answer in time")]
async fn known_issue_more_calls_come_over_http2_than_can_be_refused_one_by_one() {
    const RST_STREAM: u8 = 3;
    const GOAWAY: u8 = 7;
    assert_flood_is_answered_in_time(async |address| {
        let mut socket = call_over_http2(address, FLOOD).await;
        let (mut kind, mut answered) = (0, 0);
        while answered < FLOOD && kind != GOAWAY {
            kind = read_frame(&mut socket).await;
            answered += usize::from(matches!(kind, HEADERS | RST_STREAM));
        }
    })
    .await;
}
