//! How a sequencer or an archive takes `recover`'s order to stop, even one that came while it hung.
//!
//! A process that hangs finishes no handshake, but its kernel still takes connections, and keeps their first bytes. So
//! `recover` leaves its order there as a *letter*. A role that finds it has stood still does nothing more until every
//! connection that waited at the HTTP port has been looked at. Strangers could keep a letter waiting there for long, even
//! at a node that does not hang. So a port that does not empty is *cleared*.

use std::{
    io,
    net::{self, SocketAddr},
    os::fd::AsRawFd,
    sync::{
        Arc, Mutex, OnceLock, Weak,
        atomic::{AtomicU64, Ordering},
    },
    task::{Context, Poll, ready},
    thread,
    time::{Duration, Instant},
};

use axum::{Router, extract::Request, response::Response};
use keelhaul_http_server::{Connection, Incoming, Routes, Unsent, lock};
use keelhaul_store::VenueStore;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};

use super::{data_dir::Successor, generation_api::Order};

/// Far less than `recover` waits for an answer after it has left a letter.
const STANDSTILL: Duration = Duration::from_secs(1);
const LOOK_PERIOD: Duration = Duration::from_millis(1);
/// The port is cleared once callers have waited at so many looks in a row. That too takes less than `recover` waits.
const CROWDED_LOOKS_MAX: usize = 30;
const CROWD_LOOK_PERIOD: Duration = Duration::from_millis(50);
/// Linux keeps 4,096 waiting at a port, and is seldom told to keep more than this.
const CALLERS_MAX: usize = 65_536;
const LETTER_BYTES_MAX: usize = 256;

pub struct Letterbox {
    store: VenueStore,
    on_disk: Successor,
    successor: OnceLock<u32>,
    /// The HTTP port, once it is served. It is locked from when a connection is taken until that has been looked at.
    port: Mutex<Option<net::TcpListener>>,
    clearing_count: AtomicU64,
}

impl Letterbox {
    pub fn open(store: VenueStore, on_disk: Successor) -> io::Result<Arc<Self>> {
        let successor = on_disk.load()?.map(OnceLock::from).unwrap_or_default();
        let (port, clearing_count) = Default::default();
        let letterbox = Arc::new(Self { store, on_disk, successor, port, clearing_count });
        let watched = Arc::downgrade(&letterbox);
        thread::Builder::new().name("letterbox".into()).spawn(move || Self::watch(&watched))?;
        Ok(letterbox)
    }

    fn watch(watched: &Weak<Self>) {
        let mut crowded_looks = 0;
        while let Some(letterbox) = watched.upgrade() {
            crowded_looks = if letterbox.is_empty() { 0 } else { crowded_looks + 1 };
            if crowded_looks == CROWDED_LOOKS_MAX {
                letterbox.turn_callers_away();
                letterbox.clearing_count.fetch_add(1, Ordering::SeqCst);
                crowded_looks = 0;
            }
            thread::sleep(CROWD_LOOK_PERIOD);
        }
    }

    /// Obeys an order that is proven. The node stops even if its disk fails, but nobody must then count on that.
    pub fn take(&self, order: &Order) -> io::Result<()> {
        if order.generation <= self.store.generation() {
            return Ok(());
        }
        _ = self.successor.set(order.generation);
        self.on_disk.save(order.generation)
    }

    /// What the role calls before each step, to learn whether it must give way to a generation.
    pub fn reader(self: Arc<Self>) -> impl FnMut() -> Option<u32> + Send {
        let mut awake_at = Instant::now();
        move || {
            let clearing_count = || self.clearing_count.load(Ordering::SeqCst);
            let mut before = None;
            loop {
                let now = Instant::now();
                if now < awake_at + STANDSTILL
                    || self.successor.get().is_some()
                    || self.is_empty()
                    // The first clearing that ends may have begun before the standstill.
                    || clearing_count() >= *before.get_or_insert_with(clearing_count) + 2
                {
                    awake_at = now;
                    return self.successor.get().copied();
                }
                thread::sleep(LOOK_PERIOD);
            }
        }
    }

    fn is_empty(&self) -> bool {
        self.port.try_lock().is_ok_and(|port| port.as_ref().is_some_and(|port| !has_callers(port)))
    }

    /// Looks at those for whom the port has no room, and hangs up on them.
    fn turn_callers_away(&self) {
        let Some(port) = &*lock(&self.port) else { return };
        let callers = port.incoming().take(CALLERS_MAX);
        callers
            .take_while(|it| !it.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock))
            .flatten()
            .filter(|socket| socket.set_nonblocking(true).is_ok())
            .for_each(|socket| self.look_at(&socket));
    }

    fn look_at(&self, socket: &net::TcpStream) {
        let mut bytes = [0; LETTER_BYTES_MAX];
        let count = socket.peek(&mut bytes).unwrap_or(0);
        if let Ok(order) = serde_json::from_slice::<Order>(&bytes[..count])
            && order.verify(&self.store).is_ok()
            && let Err(error) = self.take(&order)
        {
            tracing::error!(%error, "cannot keep the order to stop on disk");
        }
    }
}

#[expect(unsafe_code, reason = "the standard library cannot ask this without taking a connection")]
fn has_callers(port: &net::TcpListener) -> bool {
    let mut entry = libc::pollfd { fd: port.as_raw_fd(), events: libc::POLLIN, revents: 0 };
    // SAFETY: the call uses only the one entry, and only until it returns.
    unsafe { libc::poll(&raw mut entry, 1, 0) != 0 }
}

/// Routes at a port whose connections pass a letterbox first.
pub struct WithLetterbox(pub Router, pub Arc<Letterbox>);

impl Routes for WithLetterbox {
    async fn answer(&self, request: Request<Incoming>, connection: &Connection) -> (Response, Unsent) {
        self.0.answer(request, connection).await
    }

    fn poll_accept(
        &self,
        listener: &TcpListener,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<(TcpStream, SocketAddr)>> {
        let mut port = lock(&self.1.port);
        if port.is_none() {
            *port = Some(SockRef::from(listener).try_clone()?.into());
        }
        let (socket, address) = ready!(listener.poll_accept(context))?;
        let socket = socket.into_std()?;
        self.1.look_at(&socket);
        Poll::Ready(Ok((TcpStream::from_std(socket)?, address)))
    }
}

#[test]
fn a_letter_is_read_even_if_the_port_is_too_full_to_take_connections() -> io::Result<()> {
    use std::io::Write;

    let (dir, store) = (tempfile::TempDir::new()?, VenueStore::simulated(&Default::default()));
    let letterbox = Letterbox::open(store.clone(), Successor(dir.path().to_owned()))?;
    let port = net::TcpListener::bind("127.0.0.1:0")?;
    port.set_nonblocking(true)?;
    let connect = || net::TcpStream::connect(port.local_addr()?);
    let _stranger = connect()?;
    connect()?.write_all(&serde_json::to_vec(&Order::new(&store, 1))?)?;
    *lock(&letterbox.port) = Some(port);
    let mut read = letterbox.reader();
    thread::sleep(STANDSTILL);
    assert_eq!(read(), Some(1));
    Ok(())
}

#[test]
fn a_letter_behind_a_crowd_is_read_even_if_the_role_never_stands_still() -> io::Result<()> {
    use std::io::Write;

    let (dir, store) = (tempfile::TempDir::new()?, VenueStore::simulated(&Default::default()));
    let letterbox = Letterbox::open(store.clone(), Successor(dir.path().to_owned()))?;
    let port = net::TcpListener::bind("127.0.0.1:0")?;
    port.set_nonblocking(true)?;
    net::TcpStream::connect(port.local_addr()?)?.write_all(&serde_json::to_vec(&Order::new(&store, 1))?)?;
    *lock(&letterbox.port) = Some(port);
    let mut read = letterbox.reader();
    let mut steps = (0..1_000).map(|_| thread::sleep(Duration::from_millis(10)));
    assert_eq!(steps.find_map(|()| read()), Some(1));
    Ok(())
}
