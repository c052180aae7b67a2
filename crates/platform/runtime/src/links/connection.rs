//! One TCP connection under mutual TLS, which carries frames both ways.

use std::{
    collections::VecDeque,
    io::{self, BufRead, ErrorKind, Read},
    sync::Arc,
    time::Duration,
};

use keelhaul_protocol::{Hash, Message, NodeId, Time};
use mio::{event::Event, net::TcpStream};
use parking_lot::{Mutex, MutexGuard};
use socket2::{SockRef, TcpKeepalive};

use super::{
    handshake::{HELLO_BYTES_MAX, Hello, Membership},
    link::Link,
    stream::{Stream, Writer},
};
use crate::{
    frame::{Frames, invalid, payload_bytes_max},
    node_key::key_shown_in,
};

/// The kernel gives up on bytes that go unacknowledged for this long. Left to itself it would double its
/// pauses for minutes, and sit out one of them after a partition had healed.
const ACK_TIMEOUT: Duration = Duration::from_secs(2);
/// An idle connection is probed this often, to find those whose other end is gone.
const KEEPALIVE: Duration = Duration::from_secs(5);
/// Long enough for a peer that is busy, as both ends' threads must take several turns.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// Messages that have arrived, each with its sender.
pub type Inbox = VecDeque<(NodeId, Message)>;

/// How far a connection has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    Connecting,
    Handshake,
    Open(Link),
}

pub struct Connection {
    stream: Arc<Mutex<Stream>>,
    /// The link that this node dialed, or `None` if the peer dialed.
    pub dialed: Option<Link>,
    pub started: Time,
    pub stage: Stage,
    inbox: Frames,
    /// What the peer said of itself, and the key that it showed, once it is open.
    introduction: Option<(Hello, Hash)>,
    /// The other end has closed, so even a short read does not mean that all was seen.
    closing: bool,
}

impl Connection {
    pub fn new(
        socket: TcpStream,
        dialed: Option<Link>,
        membership: &Membership,
        now: Time,
    ) -> io::Result<Self> {
        let options = SockRef::from(&socket);
        options.set_tcp_nodelay(true)?;
        // Or the port that this socket was given could keep a node on this machine from starting.
        options.set_reuse_address(true)?;
        options.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE).with_interval(ACK_TIMEOUT))?;
        #[cfg(target_os = "linux")]
        options.set_tcp_user_timeout(Some(ACK_TIMEOUT))?;
        #[cfg(target_os = "linux")]
        shorten_retransmission_timeout(&socket);
        let mut outbox = Frames::default();
        if let Some(link) = dialed {
            outbox.push(&membership.hello.with(link.traffic), HELLO_BYTES_MAX);
        }
        Ok(Self {
            stream: Arc::new(Mutex::new(Stream::new(
                socket,
                membership.sessions.start(dialed.is_some())?,
                outbox,
            ))),
            dialed,
            started: now,
            stage: if dialed.is_some() { Stage::Connecting } else { Stage::Handshake },
            introduction: None,
            inbox: Frames::default(),
            closing: false,
        })
    }

    /// It may wait for the writer, for some tens of microseconds.
    pub fn stream(&self) -> MutexGuard<'_, Stream> {
        self.stream.lock()
    }

    /// Who is at the other end, as far as we know.
    pub fn link(&self) -> Option<Link> {
        if let Stage::Open(link) = self.stage { Some(link) } else { self.dialed }
    }

    /// Which process is, once it is open.
    pub fn process(&self) -> Option<u64> {
        self.introduction.as_ref().map(|(hello, _)| hello.process)
    }

    /// Whether the peer has shown a key that is no longer listed for it.
    pub fn is_disowned(&self, membership: &Membership) -> bool {
        self.introduction.as_ref().is_some_and(|(hello, key)| !membership.lists(hello.from, key))
    }

    /// When to give up on it, unless it is open by then.
    pub fn deadline(&self) -> Option<Time> {
        match self.stage {
            Stage::Connecting => Some(self.started + ACK_TIMEOUT),
            Stage::Handshake => Some(self.started + HANDSHAKE_TIMEOUT),
            Stage::Open(_) => None,
        }
    }

    /// Takes note of what the kernel says. Returns whether there may be something to write now.
    pub fn handle_event(&mut self, event: &Event) -> bool {
        self.closing |= event.is_read_closed() || event.is_error();
        let unblocked = event.is_writable() && !self.closing && std::mem::take(&mut self.stream().is_blocked);
        if unblocked && self.stage == Stage::Connecting {
            self.stage = Stage::Handshake;
        }
        unblocked
    }

    /// Reads once. Returns how many bytes came, and whether more may be waiting.
    pub fn read(&mut self, scratch: &mut [u8]) -> io::Result<(usize, bool)> {
        let mut stream = self.stream.lock();
        let count = match stream.socket.read(scratch) {
            Ok(0) => return Err(stream.failure.take().unwrap_or(ErrorKind::UnexpectedEof.into())),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok((0, false)),
            result => result?,
        };
        decrypt(&mut stream.tls, &scratch[..count], &mut self.inbox)?;
        Ok((count, count == scratch.len() || self.closing))
    }

    /// Takes in the peer's hello, if that has come. Returns the link once the peer has proved who it is.
    pub fn greet(&mut self, membership: &Membership) -> io::Result<Option<Link>> {
        let Some(hello) = self.inbox.pop::<Hello>(HELLO_BYTES_MAX)? else { return Ok(None) };
        let key = key_shown_in(&self.stream().tls).ok_or_else(|| invalid("it showed no key"))?;
        if self.dialed.is_none() {
            self.stream().outbox.push(&membership.hello, HELLO_BYTES_MAX);
        }
        membership.check(&hello, &key, self.dialed.map(|link| link.peer))?;
        self.stage = Stage::Open(self.dialed.unwrap_or(Link { peer: hello.from, traffic: hello.traffic }));
        self.introduction = Some((hello, key));
        Ok(self.link())
    }

    /// Makes messages of what was read, once it is open.
    pub fn decode(&mut self, arrivals: &mut Inbox) -> io::Result<()> {
        while let Stage::Open(Link { peer, .. }) = self.stage
            && let Some(message) =
                self.inbox.pop_metered(payload_bytes_max(peer.role), Message::item_bytes_max(peer.role))?
        {
            arrivals.push_back((peer, message));
        }
        Ok(())
    }

    /// Writes as much as the socket takes, or has the `writer` do that.
    pub fn flush(&self, writer: Option<&Writer>) -> io::Result<()> {
        Stream::flush(&self.stream, writer)
    }

    /// Sends our hello, or else the alert of a TLS session that has failed, so that the other end can log the refusal too.
    pub fn explain_refusal(&mut self) {
        if self.flush(None).is_err() {
            let Stream { tls, socket, .. } = &mut *self.stream();
            _ = tls.write_tls(socket);
        }
    }
}

/// Linux waits at least 200 ms before it repeats a lost packet that no later one has shown to be lost, which is all the
/// time that a transaction has. Since 6.15 a socket may ask for less. Older kernels refuse, and keep their own.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "neither socket2 nor rustix has this option")]
fn shorten_retransmission_timeout(socket: &TcpStream) {
    use std::os::fd::AsRawFd;
    const TCP_RTO_MIN_US: libc::c_int = 45;
    /// The kernel adds the round trip to it.
    const TIMEOUT_MIN_US: libc::c_int = 20_000;
    let (value, size) = (TIMEOUT_MIN_US, size_of::<libc::c_int>() as libc::socklen_t);
    // SAFETY: the socket is open, and the kernel reads `size` bytes of `value`, which outlives the call.
    unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            TCP_RTO_MIN_US,
            (&raw const value).cast(),
            size,
        )
    };
}

/// Left to read the socket itself, rustls would make a system call for every 4 KiB.
fn decrypt(tls: &mut rustls::Connection, mut ciphertext: &[u8], plaintext: &mut Frames) -> io::Result<()> {
    while !ciphertext.is_empty() {
        if tls.read_tls(&mut ciphertext)? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        tls.process_new_packets().map_err(invalid)?;
        let mut reader = tls.reader();
        while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
            let count = chunk.len();
            plaintext.extend(chunk);
            reader.consume(count);
        }
    }
    Ok(())
}
