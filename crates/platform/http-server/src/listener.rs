//! The HTTP listener: HTTP/1.1 and HTTP/2 on one port, with or without TLS.

use std::{
    convert::Infallible,
    future::poll_fn,
    io,
    mem::replace,
    pin::pin,
    sync::Arc,
    task::Poll,
    time::{Duration, Instant},
};

use axum::{BoxError, Router, response::Response};
use futures_util::future::BoxFuture;
use hyper::{
    Request, Version,
    body::Incoming,
    header::{CONNECTION, HeaderValue},
    rt::Executor,
    service::service_fn,
};
use hyper_util::{rt::TokioIo, server::conn::auto::Builder};
use keelhaul_timing::QUEUE_DEADLINE;
use rustls::ServerConfig;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tokio_util::io::InspectReader;
use tower_service::Service;

use crate::{
    Share, Stopping,
    connections::{Budgets, Connection, Connections, IDLE_PERIOD},
    metered::{MeteredSocket, OpenRequest, Socket},
    scheduler::{Scheduler, waiting_since},
};

/// A client queues its calls beyond these where no gateway can see their age. So this is what a broker with half the peak
/// has open at one of two gateways, when each call takes 200 ms.
pub(crate) const STREAMS_PER_CONNECTION_MAX: u32 = 4096;
/// Bounds a request's headers, and so what a stranger can make a node hold.
pub(crate) const HTTP1_BUFFER_BYTES: usize = 64 << 10;
/// The largest usual request crosses without waiting for the window to open.
pub(crate) const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 4 << 20;
/// What a socket may have queued beyond what is in flight.
#[cfg(target_os = "linux")]
const UNSENT_IN_KERNEL_BYTES_MAX: u32 = 128 << 10;
/// At most so many connections are accepted and not yet begun. Others wait in the kernel, where nothing pushes them out,
/// up to 4,096 on Linux. Beyond those no client can connect, and so none can send a call that would be answered too late.
pub(crate) const UNBEGUN_CONNECTIONS_MAX: usize = 1024;
/// Every call is answered in a quarter of this. The rest is for clients that read slowly.
const STOPPING_TIME_MAX: Duration = Duration::from_secs(20);
/// When accepting fails the process is probably out of files, and trying again at once would spin.
const PAUSE: Duration = Duration::from_millis(50);

/// Anything that is to be kept until the last of an answer has left.
pub type Unsent = Option<Arc<dyn Send + Sync>>;

/// What a port serves.
pub trait Routes: Send + Sync + 'static {
    /// The JSON of the 429 that a connection of HTTP/1.1 gets when it is closed between two calls.
    const FAREWELL: &'static str = "{}";

    /// Answers one request.
    fn answer(
        &self,
        request: Request<Incoming>,
        connection: &Connection,
    ) -> impl Future<Output = (Response, Unsent)> + Send;

    /// Whether a request's body is a stream of any number of messages. It then comes with a [`BodyReader`](crate::BodyReader).
    fn is_stream(&self, _request: &Request<Incoming>) -> bool {
        false
    }

    /// A task that is in nobody's share. It runs only when the port looks at its sockets, as after each turn, so
    /// it finds together all that the turn has left for it. It must be quick.
    fn between_turns(&self) -> impl Future<Output = ()> + Send {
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
/// The caller's thread only accepts connections.
pub async fn serve(
    listener: std::net::TcpListener,
    tls: impl Fn() -> Option<Arc<ServerConfig>>,
    routes: impl Routes,
    budgets: Budgets,
    stopping: Stopping,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let (listener, routes) = (TcpListener::from_std(listener)?, Arc::new(routes));
    let (connections, scheduler) = (Connections::new(budgets), Scheduler::start(budgets.threads)?);
    let (watched, own_routes) = (connections.clone(), routes.clone());
    scheduler.runtime.spawn(async move { own_routes.between_turns().await });
    tokio::spawn(async move {
        loop {
            let began = Instant::now();
            sleep(IDLE_PERIOD).await;
            // After a standstill, a connection may only seem idle because nobody has looked at its socket yet.
            if began.elapsed() < IDLE_PERIOD + QUEUE_DEADLINE {
                watched.close_idle_excess();
            }
        }
    });
    let unbegun = Arc::new(Semaphore::new(UNBEGUN_CONNECTIONS_MAX.min(budgets.strangers_max().div_ceil(8))));
    // An evicted connection keeps its file until its task is dropped.
    let files = Arc::new(Semaphore::new(budgets.files));
    loop {
        let take =
            async |places: &Arc<Semaphore>| places.clone().acquire_owned().await.expect("it is never closed");
        let accept = async {
            while connections.is_full_of_newcomers(Instant::now()) {
                sleep(PAUSE).await;
            }
            (take(&unbegun).await, take(&files).await, listener.accept().await)
        };
        let Some((place, file, accepted)) = stopping.run_until_cancelled(accept).await else { break };
        let Ok((socket, address)) = accepted else {
            sleep(PAUSE).await;
            continue;
        };
        let task = scheduler.task(Share::Newcomers, true);
        // The port's threads watch it from now on, so that its first step finds what has come meanwhile.
        let Ok(socket) = hand_over(socket, &scheduler, budgets.silence) else { continue };
        let (connection, connections) = (connections.admit(address, task.clone()), connections.clone());
        let serving = serve_socket(socket, tls(), routes.clone(), connection.clone());
        task.start(Instant::now(), async move {
            drop(place);
            connection.0.waker.register(&poll_fn(|context| Poll::Ready(context.waker().clone())).await);
            // It may have been closed since this step began, when nobody could wake it.
            if !connection.is_evicted()
                && let Err(error) = serving.await
            {
                tracing::debug!(%address, %error, "an HTTP connection failed");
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

fn hand_over(socket: TcpStream, scheduler: &Scheduler, silence: Duration) -> io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    let keepalive = TcpKeepalive::new().with_time(silence / 2).with_interval(silence / 2);
    SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
    // No probes are sent while anything is unacknowledged, as a feed's heartbeats are once its client is gone.
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(&socket).set_tcp_user_timeout(Some(silence));
    // Unread answers must wait where they are counted, and not in the kernel. Not every kernel has the option.
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_IN_KERNEL_BYTES_MAX);
    let _context = scheduler.runtime.enter();
    TcpStream::from_std(socket.into_std()?)
}

/// Without TLS a call can come before the first step, so the socket is ready for its farewell before that.
fn serve_socket<R: Routes>(
    socket: TcpStream,
    tls: Option<Arc<ServerConfig>>,
    routes: Arc<R>,
    connection: Connection,
) -> BoxFuture<'static, Result<(), BoxError>> {
    let meter = connection.clone();
    let socket = InspectReader::new(socket, move |bytes| meter.note_received(bytes.len()));
    let (read_ahead, farewell) = (Arc::default(), R::FAREWELL);
    match tls {
        Some(tls) => Box::pin(async move {
            let socket = TlsAcceptor::from(tls).accept(socket).await?;
            serve_requests(MeteredSocket { socket, connection, read_ahead, farewell }, routes).await
        }),
        None => Box::pin(serve_requests(MeteredSocket { socket, connection, read_ahead, farewell }, routes)),
    }
}

async fn serve_requests(
    socket: MeteredSocket<impl Socket>,
    routes: Arc<impl Routes>,
) -> Result<(), BoxError> {
    let (connection, read_ahead) = (socket.connection.clone(), socket.read_ahead.clone());
    let service = service_fn(|mut request: Request<Incoming>| {
        let is_multiplexed = request.version() == Version::HTTP_2;
        let (open_request, routes) = (OpenRequest::new(connection.clone(), is_multiplexed), routes.clone());
        if routes.is_stream(&request) {
            request.extensions_mut().insert(read_ahead.add_reader());
        }
        async move {
            open_request.begin();
            let (mut response, unsent) = routes.answer(request, &open_request.connection).await;
            if !is_multiplexed && open_request.connection.is_dismissed() {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok::<_, Infallible>(response.map(|body| open_request.answer(body, unsent)))
        }
    });
    let mut server = Builder::new(StreamTasks(connection.clone()));
    server.http1().max_buf_size(HTTP1_BUFFER_BYTES);
    server
        .http2()
        .max_concurrent_streams(STREAMS_PER_CONNECTION_MAX)
        // A client that hedges its reads may cancel all of them while this node is stalled.
        .max_pending_accept_reset_streams(STREAMS_PER_CONNECTION_MAX as usize)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    let mut serving = pin!(server.serve_connection(TokioIo::new(socket), service));
    let mut is_stopping = false;
    let step = poll_fn(|context| {
        let mut ending = serving.as_mut().poll(context);
        if ending.is_pending() && connection.is_stopping() && !replace(&mut is_stopping, true) {
            serving.as_mut().graceful_shutdown();
            ending = serving.as_mut().poll(context);
        }
        read_ahead.end_step(context.waker());
        ending
    });
    step.await
}

/// Gives the streams of HTTP/2 to the scheduler.
#[derive(Clone)]
struct StreamTasks(Connection);

impl<Stream: Future<Output = ()> + Send + 'static> Executor<Stream> for StreamTasks {
    fn execute(&self, stream: Stream) {
        let task = self.0.0.task.child();
        // Until a call has shown its key, all that were read with it are held against the strangers' budget.
        if self.0.owner().is_none() {
            task.may_show_key();
        }
        // It has waited since the socket that brought it was ready.
        task.start(waiting_since(), stream);
    }
}
