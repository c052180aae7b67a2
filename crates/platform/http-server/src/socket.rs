//! A socket that is read only in its connection's turn.
//!
//! It joins the queue as soon as it is readable, and its task is not woken until its turn has come.

use std::{
    io,
    mem::replace,
    pin::Pin,
    sync::{
        Arc, Mutex,
        atomic::{
            AtomicBool,
            Ordering::{Relaxed, Release},
        },
    },
    task::{Context, Poll, Wake, Waker, ready},
    time::{Duration, Instant},
};

use futures_util::FutureExt;
use rustix::io::ioctl_fionread;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, Interest, ReadBuf},
    net::tcp::{OwnedReadHalf, OwnedWriteHalf},
};

use crate::{
    Connection, Traffic,
    account::Throttle,
    backlog::Backlog,
    lock,
    turns::{Class, Flow, Waiter},
};

/// A read is paid for in advance, so it asks for twice what the last one brought, within these bounds.
const READ_BYTES_MIN: usize = 1 << 10;
const READ_BYTES_MAX: usize = 16 << 10;
/// About what it takes to read and parse a byte, to serve a request besides, and to begin a connection.
const BYTE_COST: Duration = Duration::from_nanos(16);
const REQUEST_COST: Duration = Duration::from_micros(8);
const OPENING_COST: Duration = Duration::from_micros(30);
const TLS_OPENING_COST: Duration = Duration::from_micros(250);

/// It is the socket's waker, and opens for one read at a time.
pub(crate) struct Gate {
    connection: Connection,
    is_open: AtomicBool,
    next: Mutex<NextRead>,
}

struct NextRead {
    /// What it costs, if it is the first.
    opening_cost: Option<Duration>,
    bytes: usize,
    /// How many of the connection's requests the earlier ones have paid for.
    paid_requests: u32,
    /// When it asked for its turn, if it has.
    asked_at: Option<Instant>,
    /// Whether it has had to queue behind a crowd.
    may_be_late: bool,
}

impl Gate {
    /// Asks for a turn unless it has, and says whether that has come at once.
    fn ask(self: &Arc<Self>) -> bool {
        let (record, next) = (&self.connection.0, &mut *lock(&self.next));
        if next.asked_at.is_some() {
            return false;
        }
        record.has_unread.store(true, Relaxed);
        let (address, requests) = (Flow::Address(record.address.ip()), record.request_count.load(Relaxed));
        let (class, flow) = match next.opening_cost {
            Some(_) => (Class::Openings, address),
            None if requests == 0 => (Class::Handshakes, address),
            None => self.connection.place(Traffic::Calls),
        };
        let unpaid = requests.wrapping_sub(replace(&mut next.paid_requests, requests));
        let cost = next.opening_cost.unwrap_or(BYTE_COST * next.bytes as u32 + REQUEST_COST * unpaid);
        let has_come = record.turns.ask(class, flow, cost, || Waiter::Reader(self.clone()));
        (next.asked_at, next.opening_cost) = (Some(Instant::now()), None);
        next.may_be_late = !has_come && record.turns.is_crowded(class);
        has_come
    }

    /// Whether it is an owner's connection of HTTP/1.1, whose request has been read in part.
    pub fn is_within_request(&self) -> bool {
        let record = &self.connection.0;
        record.open_requests.load(Relaxed) > 0
            && !record.is_multiplexed.load(Relaxed)
            && self.connection.owner().is_some()
    }

    pub fn open(&self) {
        self.is_open.store(true, Relaxed);
        self.connection.wake();
    }
}

impl Wake for Gate {
    fn wake(self: Arc<Self>) {
        if self.ask() {
            self.open();
        }
    }
}

pub(crate) struct GatedReader {
    socket: OwnedReadHalf,
    gate: Arc<Gate>,
    gate_waker: Waker,
    throttle: Throttle,
    backlog: Backlog,
}

impl GatedReader {
    pub fn new(socket: OwnedReadHalf, connection: Connection, has_tls: bool) -> Self {
        let opening_cost = Some(if has_tls { TLS_OPENING_COST } else { OPENING_COST });
        let next = NextRead {
            opening_cost,
            bytes: READ_BYTES_MIN,
            paid_requests: 0,
            asked_at: None,
            may_be_late: false,
        };
        let gate = Arc::new(Gate { connection, is_open: false.into(), next: next.into() });
        Self {
            socket,
            gate_waker: gate.clone().into(),
            gate,
            throttle: Throttle::default(),
            backlog: Backlog::default(),
        }
    }

    /// Waits for something to read and a turn to read it in. Says how much may be read, and since when it has waited.
    fn poll_turn(&self) -> Poll<io::Result<(usize, Instant)>> {
        if !self.gate.is_open.swap(false, Relaxed) {
            if self.socket.as_ref().poll_read_ready(&mut Context::from_waker(&self.gate_waker))?.is_pending()
            {
                self.gate.connection.0.has_unread.store(false, Release);
                return Poll::Pending;
            } else if !self.gate.ask() {
                return Poll::Pending;
            }
        }
        let may_be_late = lock(&self.gate.next).may_be_late;
        if may_be_late && !self.gate.connection.owes_http1_answer() && self.is_abandoned() {
            // It may have closed only its sending side, and then reads the farewell.
            self.gate.connection.close("its client hung up while it waited in a crowd");
            return Poll::Pending;
        }
        let next = &mut *lock(&self.gate.next);
        self.gate.connection.0.has_unread.store(false, Release);
        Poll::Ready(Ok((next.bytes, next.asked_at.take().expect("a turn is asked for"))))
    }

    /// Whether the client has hung up. To serve such calls would make the next ones late too.
    fn is_abandoned(&self) -> bool {
        matches!(self.socket.ready(Interest::READABLE).now_or_never(), Some(Ok(ready)) if ready.is_read_closed())
    }
}

impl AsyncRead for GatedReader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = &mut *self;
        let connection = &this.gate.connection;
        if connection.is_closed() {
            return Pin::new(&mut this.socket).poll_read(context, buffer);
        } else if connection.0.has_endless_answer.load(Relaxed) {
            let bytes = ready!(this.socket.poll_peek(context, &mut ReadBuf::new(&mut [0])))?;
            return if bytes == 0 || this.is_abandoned() { Poll::Ready(Ok(())) } else { Poll::Pending };
        }
        ready!(this.throttle.poll(context));
        let ((allowed, asked_at), before) = (ready!(this.poll_turn())?, buffer.filled().len());
        let (arrived_at, as_old) = this.backlog.oldest().unwrap_or((asked_at, usize::MAX));
        let wanted = allowed.min(buffer.remaining()).min(as_old);
        let mut socket = (&mut this.socket).take(wanted as u64);
        ready!(Pin::new(&mut socket).poll_read(&mut Context::from_waker(&this.gate_waker), buffer))?;
        let bytes = buffer.filled().len() - before;
        lock(&this.gate.next).bytes = (2 * bytes).clamp(READ_BYTES_MIN, READ_BYTES_MAX);
        this.throttle = connection.pay_for(Traffic::Calls, bytes);
        let may_be_pipelined = bytes == wanted && !connection.0.is_multiplexed.load(Relaxed);
        let unread = if may_be_pipelined { ioctl_fionread(this.socket.as_ref()).unwrap_or(0) } else { 0 };
        this.backlog.note_read(bytes, unread as usize, asked_at);
        *lock(&connection.0.last_arrival) = arrived_at;
        connection.note_received(bytes);
        Poll::Ready(Ok(()))
    }
}

/// It writes a lone slice with `send`, which spares it the layer of files that `writev` goes through.
pub(crate) struct Writer(pub OwnedWriteHalf);

impl AsyncWrite for Writer {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        match slices {
            [only] => self.poll_write(context, only),
            _ => Pin::new(&mut self.0).poll_write_vectored(context, slices),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
