//! The HTTP listener: HTTP/1.1 and HTTP/2 on one port, with or without TLS.

use std::{
    future::poll_fn,
    io,
    mem::replace,
    pin::pin,
    sync::{
        Arc,
        atomic::Ordering::{Relaxed, Release},
    },
    task::Poll,
    time::{Duration, Instant},
};

use axum::{BoxError, Router, response::Response};
use futures_util::FutureExt;
use hyper::{
    Request, Version,
    header::{CONNECTION, CONTENT_TYPE, HeaderValue},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use keelhaul_timing::log_limited;
use rustls::ServerConfig;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tower_service::Service;

use crate::{
    Budgets, Connection, Incoming, Stopping, Traffic,
    connections::Connections,
    farewell::turn_away,
    http2,
    metered::{MeteredSocket, OpenRequest, Socket},
    socket::{GatedReader, Writer},
    threads::{start_serving, start_thread},
    turns::Turns,
};

/// Bounds a request's headers, and so what a client without a key can make a node hold.
pub(crate) const HTTP1_BUFFER_BYTES: usize = 64 << 10;
/// What a socket may have queued beyond what is in flight.
#[cfg(target_os = "linux")]
const UNSENT_IN_KERNEL_BYTES_MAX: u32 = 128 << 10;
/// Every call is answered in a quarter of this. The rest is for clients that read slowly.
const STOPPING_TIME_MAX: Duration = Duration::from_secs(20);
/// How soon a port that is full, or out of files, tries again to take a connection.
const PAUSE: Duration = Duration::from_millis(5);
/// A congested thread gets so many connections after each such pause. Others wait in the kernel, where they cost nothing.
const CONGESTED_ACCEPTS: usize = 20;

/// Anything that is to be kept until the last of an answer has left.
pub type Unsent = Option<Arc<dyn Send + Sync>>;

/// What a port serves.
pub trait Routes: Send + Sync + 'static {
    /// The JSON of the 429 that a connection of HTTP/1.1 gets when it is closed between two calls.
    const FAREWELL: &'static str = "{}";

    /// Answers one request.
    fn answer<'a>(
        &'a self,
        request: Request<Incoming>,
        connection: &'a Connection,
    ) -> impl Future<Output = (Response, Unsent)> + Send;

    /// Which of its owner's bandwidths a request's answer takes.
    fn traffic(&self, _request: &Request<Incoming>) -> Traffic {
        Traffic::Calls
    }

    /// Returns once whatever the requests are handed to can take more. Next to nothing is read until then.
    fn room(&self) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// A task that takes no turns. Each of its steps must be quick, as it may share the port's first thread.
    fn resident(&self) -> impl Future<Output = ()> + Send {
        async {}
    }
}

impl Routes for Router {
    async fn answer(&self, mut request: Request<Incoming>, connection: &Connection) -> (Response, Unsent) {
        request.extensions_mut().insert(connection.clone());
        let Ok(response) = self.clone().call(request).await;
        (response, None)
    }
}

/// Serves until it is `stopping`, and has answered what it took before that. `tls` is asked anew for each connection.
/// The caller's thread only accepts connections, and deals them out to the others.
pub async fn serve<R: Routes>(
    listener: std::net::TcpListener,
    tls: impl Fn() -> Option<Arc<ServerConfig>>,
    routes: R,
    budgets: Budgets,
    stopping: Stopping,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let (listener, routes, connections) =
        (TcpListener::from_std(listener)?, Arc::new(routes), Connections::new(budgets));
    let threads =
        (0..budgets.threads).map(|_| start_serving(routes.clone())).collect::<io::Result<Vec<_>>>()?;
    let own_routes = routes.clone();
    let home = if budgets.is_resident_alone { start_thread("resident")? } else { threads[0].0.clone() };
    home.spawn(async move { own_routes.resident().await });
    // An evicted connection keeps its file until its task has ended.
    let files = Arc::new(Semaphore::new(budgets.files));
    let mut paced_count = 0;
    for (runtime, turns) in threads.iter().cycle() {
        let next = async {
            // Without TLS a client writes its call before it is accepted, and one that the kernel then drops is in doubt.
            let has_tls = tls().is_some();
            let is_paced = has_tls && turns.is_congested();
            paced_count += usize::from(is_paced);
            if paced_count == CONGESTED_ACCEPTS * threads.len() {
                paced_count = 0;
                sleep(PAUSE).await;
            }
            let file = files.clone().acquire_owned().await.expect("it is never closed");
            let farewell = (!has_tls).then_some(R::FAREWELL);
            (file, accept(&listener, &connections, turns, is_paced, farewell).await)
        };
        let Some((file, (socket, connection))) = stopping.run_until_cancelled(next).await else { break };
        let (tls, routes, connections) = (tls(), routes.clone(), connections.clone());
        runtime.spawn(async move {
            if let Err(error) = serve_socket(socket, budgets.silence, tls, routes, &connection).await {
                tracing::debug!(address = %connection.0.address, %error, "an HTTP connection failed");
            }
            connections.remove(&connection);
            drop(file);
        });
    }
    drop(listener);
    let all_closed = async {
        while !connections.stop() {
            sleep(PAUSE).await;
        }
    };
    match timeout(STOPPING_TIME_MAX, all_closed).await {
        Ok(()) => tracing::info!("has answered all that it took"),
        Err(_) => tracing::warn!(
            "closes connections whose clients have not read their answers, or have not hung up"
        ),
    }
    Ok(())
}

/// The next connection for which there is room. Those of a flood are turned away if others would have to wait for them.
async fn accept(
    listener: &TcpListener,
    connections: &Arc<Connections>,
    turns: &Arc<Turns>,
    is_paced: bool,
    farewell: Option<&str>,
) -> (std::net::TcpStream, Connection) {
    loop {
        let accepted =
            listener.accept().await.and_then(|(socket, address)| Ok((socket.into_std()?, address)));
        let Ok((socket, address)) = accepted else {
            sleep(PAUSE).await;
            continue;
        };
        let is_flooding = || connections.is_flooding(address.ip(), Instant::now());
        while !(is_paced && is_flooding()) {
            match connections.admit(address, turns, Instant::now()) {
                Some(connection) => {
                    _ = socket.local_addr().map(|own| connection.0.own_address.set(own));
                    return (socket, connection);
                }
                None if is_flooding() => break,
                None => sleep(PAUSE).await,
            }
        }
        log_limited!(warn, %address, "turned a connection away: its address has many, and has shown no key");
        if let Some(body) = farewell {
            _ = turn_away(socket, body);
        }
    }
}

fn configure(socket: std::net::TcpStream, silence: Duration) -> io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    let keepalive = TcpKeepalive::new().with_time(silence / 2).with_interval(silence / 2);
    SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
    // No probes are sent while anything is unacknowledged, as a feed's heartbeats are once its client is gone.
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(&socket).set_tcp_user_timeout(Some(silence));
    // Unread answers must wait where they are counted, and not in the kernel. Not every kernel has the option.
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_IN_KERNEL_BYTES_MAX);
    TcpStream::from_std(socket)
}

/// Serves a connection until it ends, or the port closes it.
async fn serve_socket<R: Routes>(
    socket: std::net::TcpStream,
    silence: Duration,
    tls: Option<Arc<ServerConfig>>,
    routes: Arc<R>,
    connection: &Connection,
) -> Result<(), BoxError> {
    _ = connection.0.waker.set(poll_fn(|context| Poll::Ready(context.waker().clone())).await);
    let (reader, writer) = configure(socket, silence)?.into_split();
    // The same first event tells whether anything has come.
    writer.writable().await?;
    let socket = tokio::io::join(GatedReader::new(reader, connection.clone(), tls.is_some()), Writer(writer));
    let (own, farewell) = (connection.clone(), R::FAREWELL);
    let mut serving = match tls {
        Some(tls) => Box::pin(async move {
            let socket = TlsAcceptor::from(tls).accept(socket).await?;
            serve_requests(MeteredSocket::new(socket, own, farewell), routes).await
        }),
        None => serve_requests(MeteredSocket::new(socket, own, farewell), routes).boxed(),
    };
    poll_fn(|context| {
        connection.0.is_running.store(true, Release);
        let ending = if connection.is_closed() { Poll::Ready(Ok(())) } else { serving.poll_unpin(context) };
        connection.0.is_running.store(false, Release);
        ending
    })
    .await
}

async fn serve_requests(
    mut socket: MeteredSocket<impl Socket>,
    routes: Arc<impl Routes>,
) -> Result<(), BoxError> {
    // Each request counts a reference, which is cheap only if no other thread does.
    let (connection, routes) = (socket.connection.clone(), Arc::new(routes));
    let answer = |request: Request<Incoming>| {
        connection.note_request();
        let (connection, routes) = (connection.clone(), routes.clone());
        async move {
            if connection.is_closed() {
                return Err(io::Error::from(io::ErrorKind::ConnectionAborted));
            }
            let (is_multiplexed, traffic) = (request.version() == Version::HTTP_2, routes.traffic(&request));
            // Its headers were queued as a frame.
            connection.note_queued_frames(is_multiplexed.into());
            let open_request = OpenRequest::new(connection);
            let (mut response, unsent) = routes.answer(request, &open_request.connection).await;
            if !is_multiplexed && open_request.connection.is_dismissed() {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            if !is_multiplexed
                && response.headers().get(CONTENT_TYPE).is_some_and(|it| it == "text/event-stream")
            {
                open_request.connection.0.has_endless_answer.store(true, Relaxed);
            }
            Ok(response.map(|body| open_request.answer(body, traffic, unsent)))
        }
    };
    let opening = poll_fn(|context| match socket.poll_opening(context) {
        Poll::Pending if connection.may_stop() => Poll::Ready(Err(io::ErrorKind::Interrupted.into())),
        opening => opening,
    });
    opening.await?;
    if connection.0.is_multiplexed.load(Relaxed) {
        return Box::pin(http2::serve(socket, &connection, answer)).await;
    }
    let service = service_fn(|request: Request<_>| answer(request.map(Incoming::of_http1)));
    let mut server = http1::Builder::new();
    server.max_buf_size(HTTP1_BUFFER_BYTES).half_close(true);
    let mut serving = pin!(server.serve_connection(TokioIo::new(socket), service));
    let mut is_stopping = false;
    let step = poll_fn(|context| {
        let mut ending = serving.as_mut().poll(context);
        if ending.is_pending() && connection.may_stop() && !replace(&mut is_stopping, true) {
            serving.as_mut().graceful_shutdown();
            ending = serving.as_mut().poll(context);
        }
        ending
    });
    Ok(step.await?)
}
