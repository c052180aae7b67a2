//! Holds back an archive's word that an old id was never applied, until the notice board closes that id too.
//!
//! A gateway says `expired` on that word, and the broker then pays again under a new id. Notes are never pruned and any
//! broker can bring old ids, so each has a budget. Beyond it the answer waits, and the gateway says `unavailable`.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    time::Duration,
};

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{
    Io, Message, NodeId, RequestId, Time,
    archive::{ArchiveMessage, Lookup, LookupResult},
    log::Reference,
    recoveries::Closure,
    results::Precedent,
    timing::REQUEST_DEADLINE,
};
use keelhaul_sequencing::Registry;

/// A broker may have so many spans posted at once, and then one in each slot.
const BROKER_BURST: u32 = 32;
/// All brokers together may have so many notes at once, which is three spans for each of 3,000 after an outage.
const NOTES_BURST: u32 = 1_024;
/// After that they get under 1% of what the ledger carries.
const NOTES_PER_SLOT: u32 = 4;
/// A span ends on this grid, so a broker whose clock is slow needs one a slot. A recovery takes far longer, so the ids that
/// this closes early are too old by then.
const GRID_MAX: Duration = Duration::from_secs(12);

/// A token bucket, kept as the time at which it is full again.
#[derive(Default)]
struct Budget(Time);

impl Budget {
    fn left(&self, period: Duration, burst: u32, now: Time) -> usize {
        (burst as usize).saturating_sub(self.0.saturating_sub(now).div_duration_f64(period).ceil() as usize)
    }

    fn spend(&mut self, period: Duration, now: Time) {
        self.0 = self.0.max(now) + period;
    }
}

#[derive(Default)]
pub(crate) struct Expiries {
    slot: Duration,
    /// The lookups of ids that the archive has yet to answer.
    asked: BTreeMap<(NodeId, u64), (BrokerId, RequestId)>,
    /// Those that it has answered with "never applied", each with the time that the board must first close, if any.
    held: BTreeMap<(NodeId, u64), Option<(BrokerId, u64)>>,
    /// When nobody waits for each any more.
    deadlines: VecDeque<(Time, (NodeId, u64))>,
    /// The spans that the board has yet to show.
    owed: BTreeMap<BrokerId, Vec<RangeInclusive<u64>>>,
    /// Those that it shows, joined where they overlap: the first millisecond, by the broker and the last.
    posted: BTreeMap<(BrokerId, u64), u64>,
    broker_budgets: BTreeMap<BrokerId, Budget>,
    note_budget: Budget,
}

impl Expiries {
    pub fn new(slot: Duration) -> Self {
        Self { slot, ..Self::default() }
    }

    /// Looks at a message on its way to the archive.
    pub fn on_request(&mut self, from: NodeId, message: &Message, now: Time) {
        if let Message::Archive(ArchiveMessage::Lookup { id, lookup: Lookup::Reference { reference, .. } }) =
            message
            && let Some(request) = reference.id()
            && self.asked.insert((from, *id), (reference.broker(), request)).is_none()
        {
            self.deadlines.push_back((now + REQUEST_DEADLINE, (from, *id)));
        }
    }

    /// Whether a message of the archive's must be given to [`Self::hold`] instead of being sent.
    pub fn must_hold(&self, to: NodeId, message: &Message) -> bool {
        denial(message).is_some_and(|id| self.asked.contains_key(&(to, id)))
    }

    pub fn hold(&mut self, to: NodeId, message: &Message, registry: &Registry) {
        let Some((lookup, (broker, id))) = denial(message).and_then(|id| self.asked.remove_entry(&(to, id)))
        else {
            return;
        };
        // An id of a gap is never called expired. It may even be fresh, and to close it would close fresh ones before it.
        let may_be_lost =
            registry.precedent(&Reference::Id(broker, id)) == Some(Precedent::OldId { may_be_lost: true });
        let time = id.made_at_ms();
        self.held.insert(lookup, (!may_be_lost).then_some((broker, time)));
        if !may_be_lost && !self.is_posted(broker, &(time..=time)) && !self.is_owed(broker, time) {
            let (first, last) = registry.closed_around(broker, time).into_inner();
            let grid = (self.slot.min(GRID_MAX).as_millis() as u64).max(1);
            let owed = self.owed.entry(broker).or_default();
            if owed.len() < 2 * BROKER_BURST as usize {
                owed.push(first..=last.max(time.next_multiple_of(grid)));
            }
        }
    }

    /// Takes in what one note says.
    pub fn on_posted(&mut self, closures: &[Closure], now: Time) {
        let mut was_owed = false;
        for &closure in closures {
            let Closure::Ids(broker, mut first, mut last) = closure else { continue };
            while let Some((&(_, end), &start)) =
                self.posted.range((broker, first)..=(broker, u64::MAX)).next()
                && start <= last
            {
                self.posted.remove(&(broker, end));
                (first, last) = (first.min(start), last.max(end));
            }
            self.posted.insert((broker, last), first);
            if let Some(mut owed) = self.owed.remove(&broker) {
                if owed.extract_if(.., |times| self.is_posted(broker, times)).count() > 0 {
                    self.broker_budgets.entry(broker).or_default().spend(self.slot, now);
                    was_owed = true;
                }
                self.owed.extend((!owed.is_empty()).then_some((broker, owed)));
            }
        }
        if was_owed {
            self.note_budget.spend(self.slot / NOTES_PER_SLOT, now);
        }
    }

    /// What the budgets allow now, beginning with the brokers that have used the least of theirs.
    pub fn due(&self, now: Time) -> impl Iterator<Item = Closure> {
        let has_note = self.note_budget.left(self.slot / NOTES_PER_SLOT, NOTES_BURST, now) > 0;
        let mut due = Vec::new();
        for (&broker, owed) in self.owed.iter().filter(|_| has_note) {
            let budget = self.broker_budgets.get(&broker).unwrap_or(&Budget(Time::ZERO));
            let tokens = (0..budget.left(self.slot, BROKER_BURST, now)).rev();
            due.extend(
                tokens.zip(owed).map(|(left, it)| (left, Closure::Ids(broker, *it.start(), *it.end()))),
            );
        }
        due.sort_unstable();
        due.into_iter().rev().map(|(_, closure)| closure)
    }

    /// Sends the answers that may go. A broker must not be left in doubt for as long as the ledger is away.
    pub fn release(&mut self, is_ledger_away: bool, io: &mut dyn Io) {
        while let Some(&(deadline, lookup)) = self.deadlines.front()
            && deadline <= io.now()
        {
            self.deadlines.pop_front();
            self.asked.remove(&lookup);
            self.held.remove(&lookup);
        }
        for ((to, id), awaited) in std::mem::take(&mut self.held) {
            let may_go = |(broker, time)| {
                self.is_posted(broker, &(time..=time)) || is_ledger_away && self.is_owed(broker, time)
            };
            if awaited.is_none_or(may_go) {
                io.send(
                    to,
                    ArchiveMessage::LookupResult { id, result: LookupResult::Reference(None) }.into(),
                );
            } else {
                self.held.insert((to, id), awaited);
            }
        }
    }

    pub fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn is_posted(&self, broker: BrokerId, times: &RangeInclusive<u64>) -> bool {
        let next = self.posted.range((broker, *times.end())..=(broker, u64::MAX)).next();
        next.is_some_and(|(_, first)| first <= times.start())
    }

    fn is_owed(&self, broker: BrokerId, time: u64) -> bool {
        self.owed.get(&broker).is_some_and(|owed| owed.iter().any(|times| times.contains(&time)))
    }
}

/// The id of the lookup to which a message says that nothing has its reference.
fn denial(message: &Message) -> Option<u64> {
    match message {
        Message::Archive(ArchiveMessage::LookupResult { id, result: LookupResult::Reference(None) }) => {
            Some(*id)
        }
        _ => None,
    }
}

#[test]
fn thousands_of_brokers_are_posted_at_once_and_floods_get_a_few_notes_a_slot_behind_the_honest() {
    let (slot, mut time) = (Duration::from_secs(12), 0);
    let mut expiries = Expiries::new(slot);
    let mut post_all = |expiries: &mut Expiries, brokers: std::ops::Range<u16>, each: usize, now| {
        for broker in brokers {
            let spans = std::iter::repeat_with(|| {
                time += 2;
                time..=time
            });
            expiries.owed.insert(BrokerId(broker), spans.take(each).collect());
        }
        let next_note = || {
            let note = Vec::from_iter(expiries.due(now).take(10));
            expiries.on_posted(&note, now);
            (!note.is_empty()).then_some(())
        };
        std::iter::from_fn(next_note).count()
    };
    assert_eq!(post_all(&mut expiries, 0..3_000, 1, slot), 300);
    assert!(expiries.owed.is_empty());
    assert_eq!(post_all(&mut expiries, 0..300, 40, slot), NOTES_BURST as usize - 300);
    for turn in 2..10 {
        expiries.owed.insert(BrokerId(1_000 + turn), vec![1..=1]);
        assert_eq!(post_all(&mut expiries, 0..300, 40, u32::from(turn) * slot), NOTES_PER_SLOT as usize);
        assert!(expiries.is_posted(BrokerId(1_000 + turn), &(1..=1)));
    }
}
