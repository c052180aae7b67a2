//! Catching up by fetching blocks, from the other resolver or from an archive.
//!
//! Applying a block is much cheaper than executing its entry, and needs no executor. So a resolver that has fallen
//! behind, for whatever reason, copies until it is level again.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    Io, NodeId, Time,
    archive::{ArchiveMessage, ArchiveStatus},
    log::LogIndex,
    speculation::Heartbeat,
    timing::{self, FAR_BEHIND_ENTRIES, FAR_BEHIND_TIMEOUT, Patience},
};

use crate::pipeline::Pipeline;

/// Two resolvers that are level each hear now and then that the other is ahead. One is behind only if it has not
/// got there itself this much later.
const LAG_MAX: Duration = timing::RESOLVER_HEARTBEAT_PERIOD;
/// How long a source may bring nothing before another is asked.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(100);
/// If no source has brought anything for this long, the resolver stops counting on blocks and does the work itself.
const SOURCES_TIMEOUT: Duration = REQUEST_TIMEOUT.saturating_mul(3);
/// But one that is [spared](BlockFetcher::is_spared) waits this long. To do the work itself, it would have the leader read
/// old entries from its disk, and the executors run old rules, while the venue waited for both.
const SPARED_TIMEOUT: Duration = FAR_BEHIND_TIMEOUT.saturating_mul(2);
/// One that is nearly level may be all that is left to answer the gateways. So it counts on blocks only while some have
/// come this lately, or a heartbeat has.
const SILENCE_MAX: Duration = LAG_MAX.saturating_mul(3).checked_div(2).unwrap();
/// No more is asked for while so many blocks wait to be applied, or the blocks of so many transactions.
const WAITING_BLOCKS_MAX: u64 = 2048;
const WAITING_TRANSACTIONS_MAX: u64 = 100_000;
/// An archive keeps blocks for this long after they were last asked for.
const PIN_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
struct Request {
    source: NodeId,
    after: LogIndex,
    sent_at: Time,
}

#[derive(Default)]
pub(crate) struct BlockFetcher {
    archives: BTreeMap<NodeId, (ArchiveStatus, Time)>,
    peers: BTreeMap<NodeId, (Heartbeat, Time)>,
    /// An entry that another node had finished before this one, and when that was heard.
    behind: Option<(LogIndex, Time)>,
    /// Since when others have been ahead and no block has come.
    waiting_since: Option<Time>,
    /// When a heartbeat last came, and when blocks did.
    heartbeat_at: Time,
    blocks_at: Time,
    request: Option<Request>,
    patience: Patience,
    /// Whether it is far behind both an archive and the other resolver, so that blocks can be had and nobody waits for it.
    is_spared: bool,
    /// A source that let it down, and until when it is passed over.
    silent: Option<(NodeId, Time)>,
    /// The archive that last sent blocks or a checkpoint, and so has pinned what follows.
    pub pinned_at: Option<NodeId>,
}

impl BlockFetcher {
    pub fn on_archive_status(&mut self, archive: NodeId, status: ArchiveStatus, now: Time) {
        self.archives.insert(archive, (status, now));
    }

    pub fn on_heartbeat(&mut self, resolver: NodeId, heartbeat: Heartbeat, now: Time) {
        self.peers.insert(resolver, (heartbeat, now));
        self.heartbeat_at = now;
    }

    /// Notes that blocks came, from the `first` on. Those for an earlier request are no reason for another.
    pub fn on_blocks(&mut self, from: NodeId, first: LogIndex, now: Time) {
        self.request.take_if(|request| first > request.after);
        self.patience.on_reply(now - self.blocks_at);
        (self.waiting_since, self.blocks_at) = (None, now);
        self.pinned_at = self.archives.contains_key(&from).then_some(from);
    }

    /// Notes that a source does not have the blocks, so that another is asked soon.
    pub fn on_none(&mut self, from: NodeId, now: Time) {
        if self.request.take_if(|request| request.source == from && self.is_spared).is_some() {
            self.silent = Some((from, now + REQUEST_TIMEOUT));
        }
    }

    /// The archives that were heard lately.
    pub fn archives(&self, now: Time) -> impl Iterator<Item = (NodeId, ArchiveStatus)> + '_ {
        heard_lately(&self.archives, timing::ARCHIVE_TIMEOUT, now)
    }

    /// The other resolvers that were heard lately.
    pub fn peers(&self, now: Time) -> impl Iterator<Item = (NodeId, Heartbeat)> + '_ {
        heard_lately(&self.peers, timing::RESOLVER_PEER_TIMEOUT, now)
    }

    /// The last entry of which any other node has the block.
    pub fn furthest(&self, now: Time) -> Option<LogIndex> {
        let stored = self.archives(now).map(|(_, status)| status.stored.index);
        stored.chain(self.peers(now).map(|(_, peer)| peer.finished)).max()
    }

    /// The last transaction that another node has executed, as long as its block can be expected from there. A site
    /// that is being lost may still send heartbeats, so once work `is_overdue`, only blocks are a reason to expect more.
    pub fn made_elsewhere(&mut self, pipeline: &Pipeline, is_overdue: bool, now: Time) -> Seq {
        let executed = pipeline.executed();
        let stored = self.archives(now).map(|(_, status)| status.stored.seq);
        let furthest = stored.chain(self.peers(now).map(|(_, peer)| peer.executed)).max().unwrap_or_default();
        if furthest > executed {
            self.waiting_since.get_or_insert(now);
        } else if self.behind.is_none() {
            self.waiting_since = None;
        }
        let heard_at = if is_overdue { self.blocks_at } else { self.blocks_at.max(self.heartbeat_at) };
        let is_heard = now < heard_at + SILENCE_MAX && !self.has_given_up(now);
        if is_heard || self.is_far_behind(pipeline.finished(), now) { furthest } else { executed }
    }

    /// Whether blocks are coming for many more entries than those through `taken`.
    pub fn is_far_behind(&self, taken: LogIndex, now: Time) -> bool {
        self.furthest(now).is_some_and(|furthest| is_far_ahead(furthest, taken)) && !self.has_given_up(now)
    }

    fn has_given_up(&self, now: Time) -> bool {
        let timeout = if self.is_spared { SPARED_TIMEOUT } else { SOURCES_TIMEOUT };
        self.waiting_since.is_some_and(|since| now > since + timeout)
    }

    /// Whether it must load a checkpoint, now that an archive has said that the blocks asked for are gone.
    pub fn is_stranded_by(&self, archive: NodeId, pipeline: &Pipeline, now: Time) -> bool {
        let is_pinned_elsewhere =
            self.archives(now).any(|(it, _)| it != archive && Some(it) == self.pinned_at)
                && self.waiting_since.is_none_or(|since| now < since + PIN_TIMEOUT);
        self.request.is_some_and(|request| request.source == archive && request.after >= pipeline.finished())
            && !is_pinned_elsewhere
    }

    /// Asks for the next blocks if this resolver is behind. One that `is_stuck` does not wait to see if it draws level.
    /// The blocks through `coming` are in the intake, and the next ones travel meanwhile.
    pub fn poll(&mut self, pipeline: &Pipeline, coming: LogIndex, is_stuck: bool, io: &mut dyn Io) {
        let (now, (fetched, last)) = (io.now(), pipeline.fetched_through());
        let after = fetched.max(coming);
        // Their heartbeats may be queued behind their blocks.
        self.is_spared = heard_lately(&self.peers, SPARED_TIMEOUT, now)
            .any(|(_, it)| is_far_ahead(it.finished, after))
            && heard_lately(&self.archives, SPARED_TIMEOUT, now).any(|(_, it)| it.stored.index > after);
        if !self.is_behind(after, is_stuck, now) {
            return;
        }
        self.waiting_since.get_or_insert(now);
        let [peer, archive] = self.sources(after, now);
        let Some(source) = peer.or(archive) else { return };
        if self.is_spared {
            self.patience.raise_to(FAR_BEHIND_TIMEOUT);
        }
        match self.request {
            Some(request) if now < request.sent_at + self.patience.timeout(REQUEST_TIMEOUT) => {}
            Some(request) if request.after == after && archive.is_some() => {
                self.patience.on_timeout(REQUEST_TIMEOUT);
                self.silent = Some((request.source, now + self.patience.timeout(REQUEST_TIMEOUT)));
                self.request = None;
            }
            _ if after.0 > pipeline.finished().0 + WAITING_BLOCKS_MAX => self.waiting_since = None,
            _ if last.0 > pipeline.executed().0 + WAITING_TRANSACTIONS_MAX => self.waiting_since = None,
            _ => {
                io.send(source, ArchiveMessage::GetBlocks { after }.into());
                self.request = Some(Request { source, after, sent_at: now });
            }
        }
    }

    /// The resolver and the archive from which the blocks after this entry should come, in that order.
    fn sources(&self, after: LogIndex, now: Time) -> [Option<NodeId>; 2] {
        let is_passed_over =
            |source| self.silent.is_some_and(|(silent, until)| silent == source && now < until);
        let archives =
            self.archives(now).filter(|(_, held)| held.stored.index > after).map(|(archive, _)| archive);
        let archive = archives
            .filter(|&archive| !is_passed_over(archive))
            .min_by_key(|&archive| Some(archive) != self.pinned_at);
        // The other resolver is ahead of any archive, and serves from memory. But it may be the only one at work, so an
        // archive that is sure to have the blocks goes on sending them until this one is nearly level.
        let has_many =
            |(it, held): (_, ArchiveStatus)| Some(it) == archive && is_far_ahead(held.stored.index, after);
        if archive == self.pinned_at && self.archives(now).any(has_many) {
            return [None, archive];
        }
        let mut peers =
            self.peers(now).filter(|(_, peer)| peer.buffered_after <= after && after < peer.finished);
        [peers.find(|&(peer, _)| archive.is_none() || !is_passed_over(peer)).map(|(peer, _)| peer), archive]
    }

    /// Whether this resolver, with the blocks through `made` at hand, should copy more.
    fn is_behind(&mut self, made: LogIndex, is_stuck: bool, now: Time) -> bool {
        let Some(furthest) = self.furthest(now).filter(|&furthest| furthest > made) else {
            (self.behind, self.patience) = Default::default();
            return false;
        };
        let (target, since) = *self.behind.get_or_insert((furthest, now));
        if made >= target {
            self.behind = Some((furthest, now));
            return is_stuck;
        }
        is_stuck || now >= since + LAG_MAX
    }
}

pub(crate) fn is_far_ahead(index: LogIndex, of: LogIndex) -> bool {
    index.0 > of.0 + FAR_BEHIND_ENTRIES
}

fn heard_lately<T: Copy>(
    nodes: &BTreeMap<NodeId, (T, Time)>,
    timeout: Duration,
    now: Time,
) -> impl Iterator<Item = (NodeId, T)> + '_ {
    let fresh = nodes.iter().filter(move |(_, (_, heard_at))| now < *heard_at + timeout);
    fresh.map(|(&node, &(said, _))| (node, said))
}

#[test]
fn a_resolver_that_returns_copies_from_its_archive_until_it_is_nearly_level() {
    let [archive, peer] = ["archive-0", "resolver-1"].map(|name| name.parse::<NodeId>().unwrap());
    let (mut fetcher, mut status, now) = (BlockFetcher::default(), ArchiveStatus::default(), Time::ZERO);
    status.stored.index = LogIndex(5_000);
    fetcher.on_archive_status(archive, status, now);
    fetcher.on_heartbeat(peer, Heartbeat { finished: LogIndex(5_010), ..Heartbeat::default() }, now);
    let first =
        |fetcher: &BlockFetcher, after| fetcher.sources(LogIndex(after), now).into_iter().flatten().next();
    assert_eq!(first(&fetcher, 100), Some(peer), "an archive that has pinned nothing may have dropped them");
    fetcher.on_blocks(archive, LogIndex(1), now);
    assert_eq!([100, 4_500].map(|after| first(&fetcher, after)), [Some(archive), Some(peer)]);
    fetcher.silent = Some((archive, now + REQUEST_TIMEOUT));
    assert_eq!(first(&fetcher, 100), Some(peer));
}
