//! The HTTP listener: HTTP/1.1 and HTTP/2 on one port, with or without TLS.
//!
//! An idle connection is never timed out, as brokers keep theirs open all day. Instead the number of
//! connections is bounded, and a newcomer pushes out one of those that deserve their place least.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    io,
    net::{IpAddr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use axum::{Router, extract::ConnectInfo};
use hyper::{
    Request,
    body::Incoming,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto::Builder,
    service::TowerToHyperService,
};
use rustls::ServerConfig;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinHandle,
};
use tokio_rustls::TlsAcceptor;

/// Twenty for each of 200 brokers.
const CONNECTIONS_MAX: usize = 4096;
const STREAMS_PER_CONNECTION_MAX: u32 = 1024;
/// Bounds a request's headers, and so what a stranger can make a node hold.
const HTTP1_BUFFER_BYTES: usize = 64 << 10;
/// The largest usual request crosses without waiting for the window to open.
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 4 << 20;
/// Finds connections whose client is gone.
const KEEPALIVE: Duration = Duration::from_secs(30);
/// When accepting fails the process is probably out of files, and trying again at once would spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

struct Client {
    address: IpAddr,
    has_asked: Arc<AtomicBool>,
    task: JoinHandle<()>,
}

/// Serves for ever, unless the listener cannot be used at all.
pub async fn serve(
    listener: std::net::TcpListener,
    tls: Option<Arc<ServerConfig>>,
    routes: Router,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    let mut clients = Vec::new();
    loop {
        let Ok((socket, address)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_PAUSE).await;
            continue;
        };
        make_room(&mut clients);
        let has_asked = Arc::new(AtomicBool::new(false));
        let conversation = converse(socket, address, tls.clone(), routes.clone(), has_asked.clone());
        let task = tokio::spawn(async move {
            if let Err(error) = conversation.await {
                tracing::debug!(%address, %error, "an HTTP connection failed");
            }
        });
        clients.push(Client { address: address.ip(), has_asked, task });
    }
}

/// Closes a connection of the address that has the most: one that never made a request if possible, and
/// the oldest of those.
fn make_room(clients: &mut Vec<Client>) {
    if clients.len() >= CONNECTIONS_MAX {
        clients.retain(|client| !client.task.is_finished());
    }
    if clients.len() < CONNECTIONS_MAX {
        return;
    }
    let mut counts = BTreeMap::<IpAddr, usize>::new();
    for client in &*clients {
        *counts.entry(client.address).or_default() += 1;
    }
    let merit =
        |client: &Client| (Reverse(counts[&client.address]), client.has_asked.load(Ordering::Relaxed));
    if let Some(least) = (0..clients.len()).min_by_key(|&place| merit(&clients[place])) {
        clients.remove(least).task.abort();
    }
}

async fn converse(
    socket: TcpStream,
    address: SocketAddr,
    tls: Option<Arc<ServerConfig>>,
    routes: Router,
    has_asked: Arc<AtomicBool>,
) -> Result<(), axum::BoxError> {
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
    let routes = TowerToHyperService::new(routes);
    let service = service_fn(move |mut request: Request<Incoming>| {
        has_asked.store(true, Ordering::Relaxed);
        request.extensions_mut().insert(ConnectInfo(address));
        routes.call(request)
    });
    let mut server = Builder::new(TokioExecutor::new());
    server.http1().max_buf_size(HTTP1_BUFFER_BYTES);
    server
        .http2()
        .max_concurrent_streams(STREAMS_PER_CONNECTION_MAX)
        // A client that hedges its reads may cancel all of them while this node is stalled.
        .max_pending_accept_reset_streams(STREAMS_PER_CONNECTION_MAX as usize)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    match tls {
        Some(tls) => {
            server.serve_connection(TokioIo::new(TlsAcceptor::from(tls).accept(socket).await?), service).await
        }
        None => server.serve_connection(TokioIo::new(socket), service).await,
    }
}
