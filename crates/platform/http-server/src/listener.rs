//! The HTTP listener: HTTP/1.1 and HTTP/2 on one port, with or without TLS.

use std::{
    io,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{BoxError, Router};
use hyper::{
    Request, Version,
    body::Incoming,
    rt::Executor,
    service::{Service, service_fn},
};
use hyper_util::{rt::TokioIo, server::conn::auto::Builder, service::TowerToHyperService};
use rustls::ServerConfig;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::mpsc,
};
use tokio_rustls::TlsAcceptor;

use crate::{
    Share, Stopping,
    connections::{Budgets, Connection, Connections, IDLE_PERIOD},
    metered::{Meter, MeteredSocket, OpenRequest},
    scheduler::{Scheduler, spawn_child},
};

/// A client queues its calls beyond these where no gateway can see their age. So this is what a broker with half the peak
/// has open at one of two gateways, when each call takes 200 ms.
const STREAMS_PER_CONNECTION_MAX: u32 = 4096;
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
/// Every call is answered in a quarter of this. The rest is for clients that read slowly.
const STOPPING_TIME_MAX: Duration = Duration::from_secs(20);
/// When accepting fails the process is probably out of files, and trying again at once would spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Serves until it is `stopping`, and has answered what it took before that. `tls` is asked anew for each connection.
pub async fn serve(
    listener: std::net::TcpListener,
    tls: impl Fn() -> Option<Arc<ServerConfig>>,
    routes: Router,
    budgets: Budgets,
    stopping: Stopping,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    let (connections, scheduler) = (Connections::new(budgets), Scheduler::start()?);
    let watched = connections.clone();
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(IDLE_PERIOD).await;
            watched.close_idle_excess();
        }
    });
    // Each connection holds a sender, so the channel closes with the last of them.
    let (open, mut all_closed) = mpsc::channel::<()>(1);
    loop {
        let accepted = tokio::select! {
            biased;
            () = stopping.begun() => break,
            accepted = listener.accept() => accepted,
        };
        let Ok((socket, address)) = accepted else {
            tokio::time::sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let (connections, tls, routes) = (connections.clone(), tls(), routes.clone());
        let (stopping, open) = (stopping.clone(), open.clone());
        let task = scheduler.task(Share::Newcomers, true);
        let connection = connections.admit(address, task.clone());
        task.start(Instant::now(), async move {
            tokio::select! {
                biased;
                () = connection.evicted() => {}
                ending = serve_socket(socket, tls, routes, connection.clone(), stopping) => {
                    if let Err(error) = ending {
                        tracing::debug!(%address, %error, "an HTTP connection failed");
                    }
                }
            }
            connections.remove(&connection);
            drop(open);
        });
    }
    drop((listener, open));
    match tokio::time::timeout(STOPPING_TIME_MAX, all_closed.recv()).await {
        Ok(_) => tracing::info!("has answered all that it took"),
        Err(_) => tracing::warn!(
            "closes connections whose clients have not read their answers, or have not hung up"
        ),
    }
    Ok(())
}

async fn serve_socket(
    socket: TcpStream,
    tls: Option<Arc<ServerConfig>>,
    routes: Router,
    connection: Connection,
    stopping: Stopping,
) -> Result<(), BoxError> {
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
    // Unread answers must wait where they are counted, and not in the kernel. Not every kernel has the option.
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_IN_KERNEL_BYTES_MAX);
    match tls {
        Some(tls) => {
            serve_requests(TlsAcceptor::from(tls).accept(socket).await?, routes, connection, stopping).await
        }
        None => serve_requests(socket, routes, connection, stopping).await,
    }
}

async fn serve_requests(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    routes: Router,
    connection: Connection,
    stopping: Stopping,
) -> Result<(), BoxError> {
    let (routes, meter) = (TowerToHyperService::new(routes), Meter::new(connection.clone()));
    let socket = MeteredSocket { socket, meter: meter.clone() };
    let service = service_fn(move |mut request: Request<Incoming>| {
        let open_request = OpenRequest::new(&meter, request.version() == Version::HTTP_2);
        request.extensions_mut().insert(connection.clone());
        let response = routes.call(request);
        async move {
            // Each stream of HTTP/2 has a task of its own, and thousands may be queued when the connection is closed.
            if open_request.meter.connection.is_evicted() {
                return Err(io::Error::from(io::ErrorKind::ConnectionAborted));
            }
            open_request.begin();
            let Ok(response) = response.await;
            Ok(response.map(|body| open_request.answer(body)))
        }
    });
    let mut server = Builder::new(StreamTasks);
    server.http1().max_buf_size(HTTP1_BUFFER_BYTES);
    server
        .http2()
        .max_concurrent_streams(STREAMS_PER_CONNECTION_MAX)
        // A client that hedges its reads may cancel all of them while this node is stalled.
        .max_pending_accept_reset_streams(STREAMS_PER_CONNECTION_MAX as usize)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    let mut serving = pin!(server.serve_connection(TokioIo::new(socket), service));
    tokio::select! {
        ending = &mut serving => return ending,
        () = stopping.begun() => serving.as_mut().graceful_shutdown(),
    }
    serving.await
}

/// Gives the streams of HTTP/2 to the scheduler.
#[derive(Clone)]
struct StreamTasks;

impl<Stream: Future<Output = ()> + Send + 'static> Executor<Stream> for StreamTasks {
    fn execute(&self, stream: Stream) {
        spawn_child(true, stream);
    }
}
