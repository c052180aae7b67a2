//! A replica's side of [epochs and floors](keelhaul_protocol::epochs): what the archives have said, and what it claims of them.
//!
//! As with the sequencers' other witnesses, half of the archives are enough, since a venue may have two and lose one.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use keelhaul_protocol::{
    Io, NodeId, Role, Topology,
    epochs::{Answer, Claim, Claimants, Epoch, EpochMessage, Floor, Floors, Lead},
    log::{Outage, OutageKind},
    timing::{FAILOVER_MAX, Periodic},
};

use crate::member::Member;

const ASK_PERIOD: Duration = Duration::from_millis(50);
/// A start that can do without the archives still gives them this long, as they may be starting too.
const ARCHIVES_TIMEOUT: Duration = Duration::from_secs(2);
/// A leader that the archives oppose has most likely been deposed. By this time it would have heard so.
const OPPOSITION_TIMEOUT: Duration = Duration::from_millis(500);

/// A claim, and the archives that have promised it.
struct Bid {
    claim: Claim,
    promised: BTreeSet<NodeId>,
    began_at: Duration,
    is_refused: bool,
}

pub struct Epochs {
    archives: Vec<NodeId>,
    /// All that each has said. It stands even if that archive then stops, or loses its disk.
    floors: BTreeMap<NodeId, Floors>,
    /// When each that has read the store last answered.
    heard_at: BTreeMap<NodeId, Duration>,
    /// All of that together, and what this replica has made void itself.
    known: Floors,
    /// All that any has named.
    pub claimants: Claimants,
    bid: Option<Bid>,
    /// Whether an operator has let it go on below the archives' newest floor, or without hearing them.
    pub accepts_loss: bool,
    /// An archive whose floor the log only seems to hold, as the owner has found other contents there.
    pub contradicted_by: Option<NodeId>,
    asking_since: Option<Duration>,
    opposed_since: Option<Duration>,
    timer: Periodic,
}

impl Epochs {
    pub fn new(topology: &Topology) -> Self {
        Self {
            archives: topology.of(Role::Archive).collect(),
            floors: BTreeMap::new(),
            heard_at: BTreeMap::new(),
            known: Floors::default(),
            claimants: Claimants::default(),
            bid: None,
            accepts_loss: false,
            contradicted_by: None,
            asking_since: None,
            opposed_since: None,
            timer: Periodic::new(ASK_PERIOD),
        }
    }

    pub fn reconfigure(&mut self, topology: &Topology) {
        self.archives = topology.of(Role::Archive).collect();
        self.floors.retain(|archive, _| self.archives.contains(archive));
    }

    /// Returns whether the answer completes a promise. The floors that count are those from then on.
    pub fn hear(&mut self, archive: NodeId, answer: &Answer, member: &Member) -> bool {
        if !self.archives.contains(&archive) {
            return false;
        }
        let was_promised = self.promised(member).is_some();
        self.floors.entry(archive).or_default().merge(answer.floors);
        self.known.merge(answer.floors);
        self.claimants.merge(&answer.claimants);
        if answer.has_read_store {
            self.heard_at.insert(archive, member.now());
        }
        if let Some((bid, (claim, is_promised))) = self.bid.as_mut().zip(answer.verdict)
            && claim == bid.claim
        {
            bid.promised.extend(is_promised.then_some(archive));
            bid.is_refused |= !is_promised;
        }
        !was_promised && self.promised(member).is_some()
    }

    /// The first floor that this log does not hold.
    pub fn lacked_floor(&self, member: &Member) -> Option<OutageKind> {
        let lacks = |floor: Floor| {
            let log = member.log();
            floor.index > log.pruned().index
                && log.position(floor.index).is_none_or(|it| it.term != floor.term)
        };
        self.floors.iter().find_map(|(&archive, &Floors { newest, succession, .. })| {
            let is_void = self.accepts_loss || Epoch::of(newest.term) < self.known.void_below;
            let is_succession = lacks(succession);
            let floor = if is_succession { succession } else { newest };
            let lacks_newest = lacks(newest) || self.contradicted_by == Some(archive);
            (is_succession || !is_void && lacks_newest).then_some(OutageKind::BelowFloor {
                archive,
                floor,
                is_succession,
            })
        })
    }

    /// What speaks against going on from this log. Unless it `has_heard_all` its peers, it waits for the archives without end.
    pub fn objection(&self, member: &Member, has_heard_all: bool) -> Option<Outage> {
        let is_heard = |archive: &&NodeId| {
            self.heard_at.get(archive).is_some_and(|&at| member.now() < at + FAILOVER_MAX)
        };
        let waiting_for = Vec::from_iter(self.archives.iter().filter(|it| !is_heard(it)).copied());
        let has_waited = self.asking_since.is_some_and(|since| member.now() >= since + ARCHIVES_TIMEOUT);
        let is_unheard = !self.are_half(self.archives.len() - waiting_for.len())
            && !(has_waited && (has_heard_all || self.accepts_loss));
        let unheard = is_unheard.then_some(Outage { kind: OutageKind::Unwitnessed, waiting_for });
        self.lacked_floor(member).map(Outage::from).or(unheard)
    }

    /// Whether the archives have promised a later epoch than this replica's.
    pub fn is_fenced(&self, member: &Member) -> bool {
        Epoch::of(member.raft.term) < self.known.epoch
    }

    /// Whether it leads, and the archives do not believe it.
    pub fn is_opposed(&self) -> bool {
        self.opposed_since.is_some()
    }

    /// Whether that has lasted so long that it must stand again in a new epoch, or give way.
    pub fn is_long_opposed(&self, member: &Member) -> bool {
        self.opposed_since.is_some_and(|since| member.now() >= since + OPPOSITION_TIMEOUT)
    }

    pub fn is_claiming(&self) -> bool {
        self.bid.is_some()
    }

    /// The archives that have yet to promise what it claims.
    pub fn awaited(&self) -> Vec<NodeId> {
        let is_awaited =
            |archive: &NodeId| self.bid.as_ref().is_none_or(|bid| !bid.promised.contains(archive));
        self.archives.iter().copied().filter(is_awaited).collect()
    }

    /// Claims a new epoch while it `needs` one. A claim that is out is seen through even if the need has passed, since it
    /// fences the present leader all the same. But it ends with the life that it names.
    pub fn claim(&mut self, needs: bool, member: &Member) {
        let is_promised = self.promised(member).is_some();
        self.bid.take_if(|bid| {
            let is_moot =
                Epoch::of(member.raft.term) >= bid.claim.epoch || member.now() >= bid.began_at + FAILOVER_MAX;
            bid.is_refused && !is_promised || is_moot && !needs || bid.claim.life != member.lives.own.into()
        });
        if needs && self.bid.is_none() {
            // Replicas that claim at once ask for different epochs, or each might be refused for ever.
            let latest = self.known.epoch.max(Epoch::of(member.raft.term));
            let epoch = Epoch(latest.0.saturating_add(member.raft.id as u32));
            let claim = Claim { epoch, life: member.lives.own.into() };
            self.bid =
                Some(Bid { claim, promised: BTreeSet::new(), began_at: member.now(), is_refused: false });
            self.timer = Periodic::new(ASK_PERIOD);
            if self.accepts_loss {
                self.known.void_below = claim.epoch;
            }
        }
    }

    /// Takes the epoch that it has claimed, once that is promised.
    pub fn take_promised(&mut self, member: &Member) -> Option<Epoch> {
        self.promised(member).inspect(|_| (self.bid, self.accepts_loss) = (None, false))
    }

    /// Keeps asking while it leads or `lacks_leader`, and returns the waking time at which to be called again.
    pub fn advance(&mut self, member: &Member, lacks_leader: bool, io: &mut dyn Io) -> Duration {
        let now = member.now();
        let is_opposed =
            member.is_leader() && (self.is_fenced(member) || self.lacked_floor(member).is_some());
        self.opposed_since = is_opposed.then(|| self.opposed_since.unwrap_or(now));
        let is_asking =
            (member.is_leader() || lacks_leader || self.is_claiming()) && !self.archives.is_empty();
        self.asking_since = is_asking.then(|| self.asking_since.unwrap_or(now));
        if is_asking && self.timer.due(now) {
            let committed = member.committed_floor();
            let leads = member.is_leader() && !is_opposed && committed.term == member.raft.term;
            for &archive in &self.archives {
                let lead = self
                    .floors
                    .get(&archive)
                    .filter(|_| leads)
                    .map(|it| Lead { holds: it.newest, committed });
                let claim = self.bid.as_ref().map(|bid| bid.claim);
                let (void_below, claimants) = (self.known.void_below, self.claimants.clone());
                io.send(archive, EpochMessage::Ask { claim, lead, void_below, claimants }.into());
            }
        }
        if is_asking { self.timer.next() } else { Duration::MAX }
    }

    fn promised(&self, member: &Member) -> Option<Epoch> {
        let bid = self.bid.as_ref()?;
        let is_waived = self.accepts_loss && member.now() >= bid.began_at + ARCHIVES_TIMEOUT;
        (self.are_half(bid.promised.len()) || is_waived).then_some(bid.claim.epoch)
    }

    fn are_half(&self, count: usize) -> bool {
        2 * count >= self.archives.len()
    }
}
