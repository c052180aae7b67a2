//! All of a node's connections.
//!
//! A link is dialed when there is first something to say, and then serves both directions, so that TCP's
//! acknowledgements ride along with replies. Nothing here waits: what cannot be queued is dropped.
//!
//! Each `peer` is reached over a `connection`, under mutual TLS. That opens with a `handshake`, and then carries
//! one frame for each message. Reads and their answers take a second `link`.
//!
//! A node is linked to one process of each name. If two claim a name, the one that answers at its address is believed.

pub mod connection;
pub mod handshake;
mod link;
mod peer;
mod renewal;
mod stream;

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    mem,
    time::Duration,
};

use keelhaul_protocol::{Message, NodeId, Role, Time, timing::log_limited};
use mio::{
    Events, Interest, Registry, Token,
    event::Event,
    net::{TcpListener, TcpStream},
};
use rustc_hash::FxHashMap;

use self::{
    connection::{Connection, Inbox, Stage},
    handshake::Membership,
    link::Link,
    peer::Peer,
    renewal::Renewal,
    stream::Writer,
};
use crate::{
    config::{Identity, Listing},
    frame::payload_bytes_max,
    poller::WAKER,
};

const LISTENER: Token = Token(WAKER.0 + 1);

/// A peer with this much queued is not keeping up, and further messages to it are dropped.
const QUEUED_BYTES_MAX: usize = 16 << 20;
/// The most that is read from one connection in a round, so that one busy peer cannot starve the rest.
const READ_BYTES_MAX: usize = 256 << 10;
/// A role that syncs on its own thread gets one more round of reads for each such time that it was away from its sockets.
const ROUND_PERIOD: Duration = Duration::from_millis(1);
/// Callers that have not yet proved who they are. One more pushes out the oldest.
const UNAUTHENTICATED_MAX: usize = 256;
/// A flood of callers takes no more of a turn than this.
const ACCEPTS_PER_TURN_MAX: usize = 16;
/// Two connections that start this close together come of both ends dialing at once.
const CROSSED_DIALS: Duration = Duration::from_millis(100);

/// What has passed over the links.
#[derive(Clone, Copy, Default)]
pub struct TrafficCounters {
    pub messages_sent: u64,
    pub messages_dropped: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub connections_opened: u64,
    pub connections_refused: u64,
}

pub struct Links {
    pub traffic: TrafficCounters,
    /// The peers whose machines have refused a dial since their last connection.
    pub stopped: Vec<NodeId>,
    membership: Membership,
    registry: Registry,
    listener: TcpListener,
    peers: FxHashMap<Link, Peer>,
    connections: FxHashMap<Token, Connection>,
    /// Tokens are never used again, so a lower one is an older connection.
    last_token: Token,
    unauthenticated: BTreeSet<Token>,
    readable: BTreeSet<Token>,
    unflushed: BTreeSet<Token>,
    scratch: Box<[u8]>,
    next_timer: Time,
    renewal: Option<Renewal>,
    /// It is dropped after the connections, and so has nothing left to write.
    writer: Option<Writer>,
}

impl Links {
    pub fn new(
        membership: Membership,
        listener: std::net::TcpListener,
        registry: Registry,
        has_writer: bool,
    ) -> io::Result<Self> {
        listener.set_nonblocking(true)?;
        let mut listener = TcpListener::from_std(listener);
        registry.register(&mut listener, LISTENER, Interest::READABLE)?;
        Ok(Self {
            traffic: TrafficCounters::default(),
            stopped: Vec::new(),
            peers: membership
                .listings
                .keys()
                .flat_map(|&id| Link::both(id))
                .map(|link| (link, Peer::default()))
                .collect(),
            membership,
            registry,
            listener,
            connections: FxHashMap::default(),
            last_token: LISTENER,
            unauthenticated: BTreeSet::new(),
            readable: BTreeSet::new(),
            unflushed: BTreeSet::new(),
            scratch: vec![0; READ_BYTES_MAX].into(),
            next_timer: Time::MAX,
            renewal: None,
            writer: has_writer.then(Writer::start).transpose()?,
        })
    }

    /// Whether a node that is listed now is the same one in that list.
    pub fn stays(&self, id: NodeId, listings: &BTreeMap<NodeId, Listing>) -> bool {
        self.membership
            .listings
            .get(&id)
            .zip(listings.get(&id))
            .is_some_and(|(old, new)| old.is_same_node(new))
    }

    /// Learns who everybody is now, and disconnects whoever has moved or left, or showed a key that is no longer listed.
    pub fn set_listings(&mut self, listings: BTreeMap<NodeId, Listing>) {
        let gone: Vec<_> =
            self.membership.listings.keys().copied().filter(|&id| !self.stays(id, &listings)).collect();
        self.connections
            .retain(|_, connection| connection.link().is_none_or(|link| !gone.contains(&link.peer)));
        self.peers.retain(|link, _| !gone.contains(&link.peer));
        self.stopped.retain(|id| !gone.contains(id));
        for link in listings.keys().flat_map(|&id| Link::both(id)) {
            self.peers.entry(link).or_default();
        }
        self.membership =
            Membership::new(self.membership.identity.clone(), listings, self.membership.hello.process);
        let reason = io::Error::other("its key is no longer listed");
        self.close_all(|links, token| links.connections[&token].is_disowned(&links.membership), &reason);
    }

    /// Takes new credentials. If the key is another, it begins to replace every connection that was made with the old one.
    pub fn set_identity(&mut self, identity: Identity) {
        assert_eq!(identity.id, self.membership.identity.id, "a node keeps its name");
        if identity.key.fingerprint() == self.membership.identity.key.fingerprint() {
            return;
        }
        self.membership =
            Membership::new(identity, self.membership.listings.clone(), self.membership.hello.process);
        let connected = self.peers.iter().filter(|(_, peer)| peer.current.is_some());
        self.renewal = Some(Renewal::new(self.last_token, connected.map(|(&link, _)| link).collect()));
        self.next_timer = Time::ZERO;
    }

    fn renew(&mut self, now: Time) {
        let Some(renewal) = self.renewal.as_mut().filter(|renewal| renewal.due <= now) else { return };
        let last_old = renewal.last_old;
        if let Some(link) = renewal.next_link(now) {
            // The peer may have dialed us meanwhile, or left the cluster.
            if self.peers.get(&link).and_then(|peer| peer.current).is_some_and(|token| token <= last_old) {
                self.dial(link, now);
            }
            return;
        }
        self.renewal = None;
        self.close_all(
            |_, token| token <= last_old,
            &io::Error::other("it was made with this node's earlier key"),
        );
    }

    /// When there is next something to do, unless a socket becomes ready first.
    pub fn due(&self) -> Time {
        if self.readable.is_empty() { self.next_timer } else { Time::ZERO }
    }

    /// Queues a message for the next [`flush`](Self::flush).
    pub fn send(&mut self, to: NodeId, message: &Message, now: Time) {
        match self.enqueue(to, message, now) {
            Some(bytes) => {
                self.traffic.messages_sent += 1;
                self.traffic.bytes_sent += bytes as u64;
            }
            None => self.traffic.messages_dropped += 1,
        }
    }

    fn enqueue(&mut self, to: NodeId, message: &Message, now: Time) -> Option<usize> {
        let link = Link::for_message(to, message);
        // A gateway that has just started only reads, and must not wait for a resolver's next dial to hear its progress.
        if link != link.main() && self.peers.get(&link.main())?.may_dial(now) {
            self.dial(link.main(), now);
        }
        let peer = self.peers.get_mut(&link)?;
        let bytes_max = payload_bytes_max(self.membership.identity.id.role);
        if let Some(token) = peer.current {
            let outbox = &mut self.connections[&token].stream().outbox;
            self.unflushed.insert(token);
            (outbox.bytes().len() < QUEUED_BYTES_MAX).then(|| outbox.push(message, bytes_max))?
        } else {
            let waiting = &mut peer.waiting;
            let bytes = (waiting.frames.bytes().len() < QUEUED_BYTES_MAX)
                .then(|| waiting.push(message, bytes_max, now))?;
            self.next_timer = self.next_timer.min(peer.dial_due()?);
            bytes
        }
    }

    pub fn flush(&mut self) {
        while let Some(token) = self.unflushed.pop_first() {
            if let Some(Err(error)) = self.connections.get(&token).map(|it| it.flush(self.writer.as_ref())) {
                self.close(token, &error);
            }
        }
    }

    /// Takes note of what the kernel says about the sockets.
    pub fn handle_events(&mut self, events: &Events) {
        events.iter().for_each(|event| self.handle_event(event));
    }

    fn handle_event(&mut self, event: &Event) {
        let token = event.token();
        if event.is_readable() || event.is_error() || event.is_read_closed() {
            self.readable.insert(token);
        }
        let Some(connection) = self.connections.get_mut(&token) else { return };
        let (was_connecting, dialed) = (connection.stage == Stage::Connecting, connection.dialed);
        if connection.handle_event(event) {
            self.unflushed.insert(token);
            if was_connecting {
                // Dials overlap, and the first that is answered makes the others needless.
                self.connections
                    .retain(|_, other| other.stage != Stage::Connecting || other.dialed != dialed);
            }
        }
    }

    /// Reads from every socket that has something. No round of reads begins once `bytes_max` have come.
    ///
    /// A role that syncs in each turn stores only what the turn brought. So the longer it was `away`, the more it is given,
    /// and a slower sync means a larger batch. Other roles are slow from their work, and more would only put off their timers.
    pub fn receive(&mut self, arrivals: &mut Inbox, away: Duration, bytes_max: u64, now: Time) {
        let syncs = matches!(self.membership.identity.id.role, Role::Sequencer | Role::Ledger | Role::Mirror);
        let more_rounds = if syncs { away.div_duration_f64(ROUND_PERIOD) as usize } else { 0 };
        let end = self.traffic.bytes_received + bytes_max;
        self.read_round(arrivals, now);
        let has_callers = self.readable.remove(&LISTENER);
        for _ in 0..more_rounds {
            if self.readable.is_empty() || self.traffic.bytes_received >= end {
                break;
            }
            self.read_round(arrivals, now);
        }
        self.readable.extend(has_callers.then_some(LISTENER));
    }

    fn read_round(&mut self, arrivals: &mut Inbox, now: Time) {
        for token in mem::take(&mut self.readable) {
            if token == LISTENER {
                self.accept(now);
            } else if let Err(error) = self.read(token, arrivals, now) {
                if error.kind() == ErrorKind::InvalidData {
                    self.note_refusal(token, &error);
                    self.connections.entry(token).and_modify(Connection::explain_refusal);
                }
                self.close(token, &error);
            }
        }
    }

    fn read(&mut self, token: Token, arrivals: &mut Inbox, now: Time) -> io::Result<()> {
        let Some(connection) = self.connections.get_mut(&token) else { return Ok(()) };
        let (bytes, more) = connection.read(&mut self.scratch)?;
        self.traffic.bytes_received += bytes as u64;
        if more {
            self.readable.insert(token);
        }
        if connection.stage == Stage::Handshake {
            self.unflushed.insert(token);
            if let Some(link) = connection.greet(&self.membership)? {
                self.open(token, link, now);
            }
        }
        self.connections.get_mut(&token).map_or(Ok(()), |connection| connection.decode(arrivals))
    }

    fn accept(&mut self, now: Time) {
        for _ in 0..ACCEPTS_PER_TURN_MAX {
            let Ok((socket, _)) = self.listener.accept() else { return };
            let Ok(token) = self.register(socket, None, now) else { continue };
            self.unauthenticated.insert(token);
            if self.unauthenticated.len() > UNAUTHENTICATED_MAX
                && let Some(oldest) = self.unauthenticated.pop_first()
            {
                self.connections.remove(&oldest);
            }
        }
        self.readable.insert(LISTENER);
    }

    fn register(&mut self, socket: TcpStream, dialed: Option<Link>, now: Time) -> io::Result<Token> {
        let connection = Connection::new(socket, dialed, &self.membership, now)?;
        self.last_token.0 += 1;
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.registry.register(&mut connection.stream().socket, self.last_token, interest)?;
        self.next_timer = self.next_timer.min(connection.deadline().unwrap_or(Time::MAX));
        self.connections.insert(self.last_token, connection);
        Ok(self.last_token)
    }

    /// Of two connections to one process, the newer wins. When dials cross, both ends choose the one that the lower name dialed.
    fn open(&mut self, token: Token, link: Link, now: Time) {
        let (id, process) = (link.peer, self.connections[&token].process());
        let is_rival = |links: &Self, other| {
            let other = &links.connections[&other];
            matches!(other.stage, Stage::Open(open) if open.peer == id) && other.process() != process
        };
        if Link::both(id)
            .iter()
            .filter_map(|it| self.peers[it].current)
            .any(|current| is_rival(self, current))
        {
            if self.connections[&token].dialed.is_none() {
                return self.doubt(token, link.main(), now);
            }
            self.close_all(is_rival, &io::Error::other("another process answers at its address"));
        }
        tracing::debug!(peer = %id, "link up");
        self.traffic.connections_opened += 1;
        self.stopped.retain(|&stopped| stopped != id);
        self.unauthenticated.remove(&token);
        let peer = self.peers.get_mut(&link).expect("only a member can finish a handshake");
        let new = &self.connections[&token];
        let preferred = peer.current.map(|old| &self.connections[&old]).is_none_or(|old| {
            let crossed = old.dialed != new.dialed && old.started.abs_diff(new.started) < CROSSED_DIALS;
            !crossed || new.dialed.is_some() == (self.membership.identity.id < id)
        });
        if let Some(left_over) = peer.adopt(token, preferred) {
            self.connections.remove(&left_over);
        }
        let connection = self.connections.get_mut(&token).expect("it was just read");
        connection.stream().outbox.extend(mem::take(&mut peer.waiting).frames.bytes());
    }

    /// Turns away a second process of one name, and dials that name's address. The caller may be an old machine that has
    /// come back, or else the true one after a loss of power, of which the old connection has yet to learn.
    fn doubt(&mut self, token: Token, link: Link, now: Time) {
        self.note_refusal(token, &io::Error::other(format!("another process is connected as {}", link.peer)));
        self.unauthenticated.remove(&token);
        self.connections.remove(&token);
        if self.peers.get_mut(&link).is_some_and(|peer| peer.is_check_due(now)) {
            self.dial(link, now);
        }
    }

    fn close_all(&mut self, is_meant: impl Fn(&Self, Token) -> bool, reason: &io::Error) {
        let tokens: Vec<_> =
            self.connections.keys().copied().filter(|&token| is_meant(self, token)).collect();
        tokens.into_iter().for_each(|token| self.close(token, reason));
    }

    fn close(&mut self, token: Token, reason: &io::Error) {
        if reason.kind() == ErrorKind::ConnectionRefused {
            let dialed = self.connections.get(&token).and_then(|connection| Some(connection.dialed?.peer));
            self.stopped.extend(dialed.filter(|id| !self.stopped.contains(id)));
        }
        self.unauthenticated.remove(&token);
        if let Some(Stage::Open(link)) = self.connections.remove(&token).map(|connection| connection.stage) {
            tracing::info!(peer = %link.peer, traffic = ?link.traffic, %reason, "link down");
            self.peers.entry(link).and_modify(|peer| peer.forget(token));
        }
    }

    fn note_refusal(&mut self, token: Token, reason: &io::Error) {
        self.traffic.connections_refused += 1;
        let address =
            || self.connections[&token].stream().socket.peer_addr().ok().map(|address| address.to_string());
        log_limited!(warn, address = address(), %reason, "refused a connection");
    }

    /// Gives up on what has taken too long, and dials whoever has messages waiting.
    pub fn run_timers(&mut self, now: Time) {
        if now < self.next_timer {
            return;
        }
        self.renew(now);
        self.connections.retain(|_, connection| connection.deadline().is_none_or(|deadline| now < deadline));
        self.unauthenticated.retain(|token| self.connections.contains_key(token));
        let due = self.peers.iter().filter(|(_, peer)| peer.dial_due().is_some_and(|due| due <= now));
        for link in due.map(|(&link, _)| link).collect::<Vec<_>>() {
            self.dial(link, now);
        }
        let deadlines = self.connections.values().filter_map(Connection::deadline);
        let dials = self.peers.values().filter_map(Peer::dial_due);
        self.next_timer = deadlines
            .chain(dials)
            .chain(self.renewal.as_ref().map(|renewal| renewal.due))
            .min()
            .unwrap_or(Time::MAX);
    }

    fn dial(&mut self, link: Link, now: Time) {
        let id = link.peer;
        let peer = self.peers.get_mut(&link).expect("only peers are dialed");
        self.traffic.messages_dropped += peer.waiting.expire(now);
        let Some(address) = peer.attempt(&self.membership.listings[&id].address, now) else { return };
        // A peer that has accepted is only slow to finish the handshake, and a second dial would not help.
        if self
            .connections
            .values()
            .any(|other| other.dialed == Some(link) && other.stage == Stage::Handshake)
        {
            return;
        }
        if let Err(error) =
            TcpStream::connect(address).and_then(|socket| self.register(socket, Some(link), now))
        {
            tracing::debug!(peer = %id, %error, "cannot dial");
        }
    }
}
