//! How the referee gets bodies: a page at a time, from one node after another until they have the header's hash.

use std::{collections::VecDeque, time::Duration};

use keelhaul_protocol::{
    Io, NodeId, ReplicaClient, Role, Time, Topology,
    archive::{ArchiveMessage, Lookup, LookupResult},
    body::{BODY_BYTES_MAX, Body, BodyCursor},
    mirror::MirrorMessage,
    settlement::{BatchNumber, Header},
    timing::log_limited,
};

use crate::bodies::{BODIES_AHEAD, BODY_WAIT_MAX};

const PAGE_TRANSACTIONS: u64 = 32_768;
/// An archive may hold a question for a second, and need its store for the answer.
const PAGE_TIMEOUT: Duration = Duration::from_secs(2);

/// A body that is on its way.
struct Partial {
    header: Header,
    cursor: BodyCursor,
    bytes: Vec<u8>,
    wanted_since: Time,
}

impl Partial {
    fn new(header: Header, wanted_since: Time) -> Self {
        Self { header, cursor: BodyCursor::new(&header), bytes: Vec::new(), wanted_since }
    }
}

pub(crate) struct BodyFetcher {
    sources: ReplicaClient,
    /// Those of the first wanted headers.
    ready: VecDeque<Body>,
    partial: Option<Partial>,
    /// The batch that it has asked for in vain for too long.
    pub unserved: Option<BatchNumber>,
    pub mismatch_count: u64,
}

impl BodyFetcher {
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        let mut sources = ReplicaClient::new(id, Role::Archive, topology);
        sources.timeout = PAGE_TIMEOUT;
        sources.set_nodes(holders(topology));
        Self { sources, ready: VecDeque::new(), partial: None, unserved: None, mismatch_count: 0 }
    }

    pub fn reconfigure(&mut self, topology: &Topology) {
        self.sources.set_nodes(holders(topology));
    }

    /// Whether no body is at hand.
    pub fn is_empty(&self) -> bool {
        self.ready.is_empty()
    }

    /// Hands over a header's body, if it has come.
    pub fn take(&mut self, header: &Header) -> Option<Body> {
        self.ready.pop_front_if(|body| body.header() == header)
    }

    /// Takes in any answer, however late.
    pub fn receive(&mut self, from: NodeId, id: u64, result: &LookupResult, now: Time) {
        let Some(partial) = &mut self.partial else {
            self.sources.on_response(id, true);
            return;
        };
        let page = match result {
            LookupResult::Transactions(first, list) => partial.cursor.take(*first, list),
            _ => None,
        };
        self.sources.on_response_or_rotate(id, page.is_some());
        partial.bytes.extend_from_slice(&page.unwrap_or_default());
        if partial.cursor.remaining() > 0 && partial.bytes.len() <= BODY_BYTES_MAX {
            return;
        }
        let Partial { header, bytes, wanted_since, .. } = self.partial.take().expect("it was just added to");
        if let Some(body) = Body::verify(header, bytes.into()) {
            return self.ready.push_back(body);
        }
        log_limited!(error, %from, batch = header.number.0, "a body lacks the hash in its header: asking another node");
        self.mismatch_count += 1;
        self.partial = Some(Partial::new(header, wanted_since));
        self.sources.avoid_current(now);
    }

    /// Asks for the next page, and says when to be called again.
    pub fn advance(&mut self, wanted: impl Iterator<Item = Header>, io: &mut dyn Io) -> Time {
        let (now, mut wanted) = (io.now(), wanted.take(BODIES_AHEAD).peekable());
        self.ready.retain(|body| wanted.next_if_eq(body.header()).is_some());
        let begun = self.partial.take();
        self.partial = wanted.next().map(|header| {
            begun.filter(|partial| partial.header == header).unwrap_or_else(|| Partial::new(header, now))
        });
        let overdue = self.partial.as_ref().filter(|partial| now >= partial.wanted_since + BODY_WAIT_MAX);
        let unserved = overdue.map(|partial| partial.header.number);
        if let Some(batch) = unserved.filter(|_| unserved != self.unserved) {
            tracing::error!(batch = batch.0, "{}", alarm(batch));
        }
        self.unserved = unserved;
        let Some(Partial { header, cursor, .. }) = self.partial else { return Time::MAX };
        if !self.sources.is_due(now) {
            return self.sources.next_wake(now);
        }
        if self.sources.addressee(now).is_some_and(|source| source.role == Role::Mirror) {
            let (header, first) = (header.into(), cursor.next);
            return self.sources.poll(io, |id| MirrorMessage::GetTransactions { id, header, first });
        }
        let lookup = Lookup::Transactions {
            from: cursor.next,
            limit: cursor.remaining().min(PAGE_TRANSACTIONS) as u32,
        };
        self.sources.poll(io, |id| ArchiveMessage::Lookup { id, lookup })
    }
}

fn holders(topology: &Topology) -> impl Iterator<Item = NodeId> {
    topology.of(Role::Archive).chain(topology.of(Role::Mirror))
}

pub(crate) fn alarm(BatchNumber(batch): BatchNumber) -> String {
    let seconds = BODY_WAIT_MAX.as_secs();
    format!(
        "nobody has served the body of batch {batch} for {seconds} s, so its root is anchored and unchecked"
    )
}
