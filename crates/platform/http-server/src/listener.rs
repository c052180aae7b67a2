//! The HTTP listener: HTTP/1.1 and HTTP/2 on one port, with or without TLS.

use std::{io, sync::Arc, time::Duration};

use axum::{BoxError, Router};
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
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
};
use tokio_rustls::TlsAcceptor;

use crate::{
    connections::{Budgets, Connection, Connections},
    metered::{Meter, MeteredSocket, OpenRequest},
};

const STREAMS_PER_CONNECTION_MAX: u32 = 1024;
/// Bounds a request's headers, and so what a stranger can make a node hold.
const HTTP1_BUFFER_BYTES: usize = 64 << 10;
/// The largest usual request crosses without waiting for the window to open.
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 4 << 20;
/// What a socket may have queued beyond what is in flight.
#[cfg(target_os = "linux")]
const UNSENT_IN_KERNEL_BYTES_MAX: u32 = 128 << 10;
/// Finds connections whose client is gone.
const KEEPALIVE: Duration = Duration::from_secs(30);
/// About what a request takes that needs no key, or shows a wrong one.
const STRANGERS_REQUEST_TIME: Duration = Duration::from_micros(100);
/// When accepting fails the process is probably out of files, and trying again at once would spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Serves for ever, unless the listener cannot be used at all. `tls` is asked anew for each connection.
pub async fn serve(
    listener: std::net::TcpListener,
    tls: impl Fn() -> Option<Arc<ServerConfig>>,
    routes: Router,
    budgets: Budgets,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    let connections = Connections::new(budgets);
    loop {
        let Ok((socket, address)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let (connections, tls, routes) = (connections.clone(), tls(), routes.clone());
        let connection = connections.admit(address);
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = connection.evicted() => {}
                ending = serve_socket(socket, tls, routes, connection.clone()) => {
                    if let Err(error) = ending {
                        tracing::debug!(%address, %error, "an HTTP connection failed");
                    }
                }
            }
            connections.remove(&connection);
        });
    }
}

async fn serve_socket(
    socket: TcpStream,
    tls: Option<Arc<ServerConfig>>,
    routes: Router,
    connection: Connection,
) -> Result<(), BoxError> {
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
    // Unread answers must wait where they are counted, and not in the kernel. Not every kernel has the option.
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_IN_KERNEL_BYTES_MAX);
    match tls {
        Some(tls) => serve_requests(TlsAcceptor::from(tls).accept(socket).await?, routes, connection).await,
        None => serve_requests(socket, routes, connection).await,
    }
}

async fn serve_requests(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    routes: Router,
    connection: Connection,
) -> Result<(), BoxError> {
    let (routes, meter) = (TowerToHyperService::new(routes), Meter::new(connection.clone()));
    let socket = MeteredSocket::new(socket, meter.clone());
    let service = service_fn(move |mut request: Request<Incoming>| {
        let open_request = OpenRequest::new(&meter);
        request.extensions_mut().insert(connection.clone());
        let (response, connection) = (routes.call(request), connection.clone());
        async move {
            // Each stream of HTTP/2 has a task of its own, and a thousand may be queued when the connection is closed.
            if connection.is_evicted() {
                return Err(io::Error::from(io::ErrorKind::ConnectionAborted));
            }
            let Ok(mut response) = response.await;
            if let Some(pace) = connection.strangers_pace() {
                pace.charge_request(STRANGERS_REQUEST_TIME);
            }
            let prompt = response.extensions_mut().remove();
            Ok(response.map(|body| open_request.answer(body, prompt)))
        }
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
    server.serve_connection(TokioIo::new(socket), service).await
}
