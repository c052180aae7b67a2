//! What a sequencer does only while it leads. None of it outlives the term.
//!
//! The leader appends each channel's bundles once and in order, whichever way they reach it and however often. So a
//! gateway may send a bundle two ways at once at no cost to the log, and one number acknowledges all before it.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use keelhaul_protocol::{
    Io, NodeId, Time, Timestamp, Topology,
    chain::{ChainHash, ChainKey, Stretch},
    clocks::Skew,
    log::{Bundle, Channel, Command, Committed, LogIndex, LogMessage, Proposal, Request, rulings::Ruling},
};
use keelhaul_replicated_log::Replica;

use crate::{
    inbox::{Inbox, Waiting},
    payload,
};

/// After so many `set_date`s a seal comes at once. With one more bundle, that makes fewer batches than an entry of the base
/// ledger holds.
const UNSEALED_DATES_MAX: usize = 200;

/// What the leader knows of one gateway's current channel.
struct OpenChannel {
    channel: Channel,
    /// The number of the next bundle to append.
    next: u64,
    /// What to tell the gateway when each index is committed. The replica bounds how many there are.
    uncommitted: VecDeque<(LogIndex, Committed)>,
    /// The latest news for the gateway.
    committed: Option<Committed>,
    is_news_due: bool,
    /// The follower that last relayed bundles, and the number of the last. The news of those goes back that way too.
    relay: Option<(NodeId, u64)>,
}

impl OpenChannel {
    fn new(channel: Channel) -> Self {
        Self {
            channel,
            next: 0,
            uncommitted: VecDeque::new(),
            committed: None,
            is_news_due: false,
            relay: None,
        }
    }

    fn acknowledge(&mut self, committed: LogIndex, io: &mut dyn Io) {
        while let Some((_, news)) = self.uncommitted.pop_front_if(|(index, _)| *index <= committed) {
            self.committed = Some(news);
            self.is_news_due = true;
        }
        if std::mem::take(&mut self.is_news_due)
            && let Some(news) = self.committed
        {
            io.send(self.channel.gateway, LogMessage::Committed(news).into());
            if let Some((relay, _)) = self.relay {
                io.send(relay, LogMessage::Committed(news).into());
            }
            self.relay.take_if(|(_, last)| *last <= news.through);
        }
    }
}

/// The end of the hash chain, to which the leader links each entry that it appends.
pub struct ChainEnd {
    key: ChainKey,
    hash: ChainHash,
    nonce: u64,
    /// The first entry that this leader appended.
    first: Option<LogIndex>,
}

impl ChainEnd {
    /// No other leader, in any history, may have the same `nonce`.
    pub fn new(key: ChainKey, hash: ChainHash, nonce: u64) -> Self {
        Self { key, hash, nonce, first: None }
    }

    /// Appends a command, unless the replica's queue is full.
    pub fn append(&mut self, command: &Command, replica: &mut Replica) -> Option<LogIndex> {
        let index = replica.next_index();
        let stretch = Stretch { first: self.first.unwrap_or(index), nonce: self.nonce };
        let (link, payload) = payload::encode_next(&self.key, stretch, self.hash, index, command);
        replica.propose(payload).inspect(|_| (self.hash, self.first) = (link.hash, Some(stretch.first)))
    }
}

/// A command that ends a stretch of the log, once in each period that has a bundle.
struct Cut {
    command: Command,
    period: Duration,
    due: Time,
    /// Whether a bundle may follow the last one. A new leader does not know, so it assumes one does.
    is_owed: bool,
}

pub struct Leadership {
    term: u64,
    pub chain: ChainEnd,
    /// Whether this term has its [`Command::SwitchBlocks`].
    has_announced: bool,
    /// The last version that this term has put in a [`Command::AnnexKey`].
    annex_key: usize,
    /// No ruling is at this index or later. A new leader does not know where the last one is, so it assumes the worst.
    unruled_from: LogIndex,
    /// The ends of batches, and those of ranges.
    cuts: [Cut; 2],
    /// The `set_date`s since the last seal. A new leader does not know how many there are, so it seals first.
    unsealed_dates: usize,
    channels: BTreeMap<NodeId, OpenChannel>,
    is_backed_up: bool,
    /// Subscribers that have an entry which this log had not reached: that entry, and the one appended on hearing so.
    ahead: BTreeMap<NodeId, (LogIndex, LogIndex)>,
}

impl Leadership {
    pub fn new(term: u64, chain: ChainEnd, next_index: LogIndex, now: Time, topology: &Topology) -> Self {
        let cuts = [(Command::Seal, topology.batch_period()), (Command::EndRange, topology.slot)];
        let cuts = cuts.map(|(command, period)| Cut { command, period, due: now, is_owed: true });
        Self {
            term,
            chain,
            has_announced: false,
            annex_key: 0,
            unruled_from: next_index,
            cuts,
            unsealed_dates: UNSEALED_DATES_MAX,
            channels: BTreeMap::new(),
            is_backed_up: false,
            ahead: BTreeMap::new(),
        }
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    /// Appends [`Command::SwitchBlocks`] once, and each new version of the key. While the queue has no room for those, it has
    /// none for a bundle.
    pub fn announce(&mut self, annex_key: usize, replica: &mut Replica) {
        self.has_announced =
            self.has_announced || self.chain.append(&Command::SwitchBlocks, replica).is_some();
        if annex_key > self.annex_key && self.chain.append(&Command::AnnexKey(annex_key), replica).is_some() {
            self.annex_key = annex_key;
        }
    }

    /// Appends a ruling only if its proposer, who had `seen` the log up to some entry, knew of all the earlier ones.
    pub fn append_ruling(&mut self, seen: LogIndex, ruling: Ruling, replica: &mut Replica) {
        if seen < replica.next_index()
            && seen.next() >= self.unruled_from
            && let Some(index) = self.chain.append(&Command::Ruling(ruling), replica)
        {
            self.unruled_from = index.next();
        }
    }

    /// Notes by which way a proposal came, and whether its gateway has missed any news.
    pub fn on_proposal(&mut self, proposal: &Proposal, relay: Option<NodeId>) {
        for bundle in &proposal.bundles {
            let open = self.open(bundle.channel);
            if let Some(relay) = relay {
                open.relay = Some((relay, bundle.number));
            }
            // The gateway would not send a committed bundle again if the news had reached it.
            open.is_news_due |= open.committed.is_some_and(|news| bundle.number <= news.through);
        }
    }

    /// Appends the bundles that come next in their channels, while the log has room, and says how many that was. The stamp
    /// serves only those that had come by `until`.
    pub fn append_from(
        &mut self,
        inbox: &mut Inbox,
        (time, skew): (Timestamp, Skew),
        until: Time,
        replica: &mut Replica,
    ) -> u64 {
        if self.unsealed_dates >= UNSEALED_DATES_MAX && self.chain.append(&Command::Seal, replica).is_some() {
            let [seal, _] = &mut self.cuts;
            (seal.is_owed, self.unsealed_dates) = (false, 0);
        }
        let mut count = 0;
        while replica.has_room()
            && self.unsealed_dates < UNSEALED_DATES_MAX
            && let Some(Waiting { bundle, was_relayed, .. }) =
                inbox.take_next(until, |channel| self.appended(channel))
        {
            self.unsealed_dates += bundle.requests.iter().map(Request::batch_beginnings).sum::<usize>();
            let news = Committed { channel: bundle.channel, through: bundle.number, was_relayed };
            let index = self.chain.append(&Command::Bundle(Bundle { time, skew, ..bundle }), replica);
            let open = self.open(news.channel);
            open.next = news.through + 1;
            open.uncommitted.push_back((index.expect("the log has room"), news));
            self.cuts.iter_mut().for_each(|cut| cut.is_owed = true);
            count += 1;
        }
        self.is_backed_up = !replica.has_room();
        count
    }

    /// Whether bundles wait in the inbox for room in the log.
    pub fn is_backed_up(&self) -> bool {
        self.is_backed_up
    }

    /// If bundles of a gateway wait for their commit or for room: its channel, and the number that follows the last of them.
    pub fn waiting(&self, gateway: NodeId, inbox: &Inbox) -> Option<(Channel, u64)> {
        let open = self.channels.get(&gateway).filter(|open| !open.uncommitted.is_empty());
        inbox
            .in_line(gateway, |channel| self.appended(channel))
            .or(open.map(|open| (open.channel, open.next)))
    }

    /// A channel's bundles are appended once each and in order, and acknowledged in that order.
    pub fn check_invariants(&self) {
        for open in self.channels.values() {
            let news = open.committed.iter().chain(open.uncommitted.iter().map(|(_, news)| news));
            assert!(news.map(|news| news.through).chain([open.next]).is_sorted_by(|one, next| one < next));
            assert!(open.uncommitted.iter().is_sorted_by(|(one, _), (next, _)| one < next));
        }
    }

    fn appended(&self, channel: Channel) -> u64 {
        self.channels.get(&channel.gateway).filter(|open| open.channel == channel).map_or(0, |open| open.next)
    }

    fn open(&mut self, channel: Channel) -> &mut OpenChannel {
        let open = self.channels.entry(channel.gateway).or_insert_with(|| OpenChannel::new(channel));
        if open.channel != channel {
            *open = OpenChannel::new(channel);
        }
        open
    }

    /// If a subscriber has more than the log, then either there is a later leader, or it has another history. An entry
    /// that is appended now can be committed only in the second case.
    pub fn check_subscriber(&mut self, subscriber: NodeId, have: LogIndex, replica: &mut Replica) {
        if have >= replica.next_index()
            && !self.ahead.contains_key(&subscriber)
            && let Some(probe) = self.chain.append(&Command::Nothing, replica)
        {
            self.ahead.insert(subscriber, (have, probe));
        }
    }

    /// Ends the batch and the range, each if its period is over. A cut that finds the queue full is tried in the next turn.
    pub fn cut(&mut self, replica: &mut Replica, now: Time) {
        for cut in &mut self.cuts {
            let is_seal = matches!(cut.command, Command::Seal);
            let is_due = now >= cut.due || is_seal && self.unsealed_dates >= UNSEALED_DATES_MAX;
            if is_due && (!cut.is_owed || self.chain.append(&cut.command, replica).is_some()) {
                self.unsealed_dates = if is_seal { 0 } else { self.unsealed_dates };
                (cut.is_owed, cut.due) = (false, now + cut.period);
            }
        }
    }

    /// Tells the gateways which bundles are committed. A leader never drops its own entries, so within one term an
    /// index still names the bundle that was put there.
    pub fn acknowledge(&mut self, committed: LogIndex, io: &mut dyn Io) {
        self.channels.values_mut().for_each(|open| open.acknowledge(committed, io));
        for (subscriber, (have, probe)) in self.ahead.extract_if(.., |_, (_, probe)| *probe <= committed) {
            io.send(subscriber, LogMessage::NotInLog { have, last: LogIndex(probe.0 - 1) }.into());
        }
    }
}
