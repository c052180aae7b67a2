//! What a gateway keeps for one broker: its requests that wait, and what it has in flight.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::{Index, IndexMut},
    time::Duration,
};

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{Time, log::StreamId};

use super::{
    price::{CallTimes, Size},
    queue::Entry,
    rule_limits::Record,
    window::Place,
};
use crate::{call::Submission, job::Job};

/// What an admitted request holds until it ends.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reservation {
    pub(super) size: Size,
    /// The version of the assets' rules that it was sized by.
    pub(super) rules_version: u32,
    pub(super) is_urgent: bool,
    /// Whether it is the venue's bulk work that moves nothing, such as opening accounts. That is in no hurry.
    pub(super) is_bulk: bool,
    /// Once it is sent on: its price, where it is in the window, and how much had been answered by then.
    pub price: Duration,
    pub(super) place: Place,
    pub(super) answered: Duration,
}

impl Reservation {
    /// How many calls to rules it stands for.
    pub fn calls(&self) -> u32 {
        self.size.calls
    }

    /// How many accounts it may give another broker.
    pub fn moves(&self) -> u32 {
        self.size.moves
    }

    pub(super) const URGENT: Self = Self {
        size: Size { movements: 0, ..Size::EMPTY_REQUEST },
        rules_version: 0,
        is_urgent: true,
        is_bulk: false,
        price: Duration::ZERO,
        place: Place::Anywhere,
        answered: Duration::ZERO,
    };
}

#[derive(smart_default::SmartDefault)]
pub(super) struct Broker<Ticket> {
    pub queue: VecDeque<(Job<Ticket>, Reservation)>,
    /// Its entry in the fair queue, which it has while any request waits.
    pub entry: Option<Entry>,
    /// The size of its requests that wait, and of those that await their results.
    pub queued: Size,
    pub sent: Size,
    pub throttled_until: Time,
    /// The review after which it last had a vote on the market's mix.
    pub voted_after: Time,
    /// For each stream whose waiting requests were last refused, the number after them.
    pub gaps: BTreeMap<StreamId, u64>,
    pub call_times: CallTimes,
    pub record: Record,
}

impl<Ticket> Broker<Ticket> {
    pub fn is_throttled(&self, now: Time) -> bool {
        now < self.throttled_until
    }

    /// Notes that a request is refused, so that the next in its stream would be out of order.
    pub fn add_gap(&mut self, submission: &Submission) {
        if let Some((stream, first)) = submission.stream() {
            self.gaps.insert(stream.clone(), first.saturating_add(submission.transactions.len() as u64));
        }
    }

    /// Whether a request is the next in its stream after one that was just refused.
    pub fn follows_gap(&mut self, submission: &Submission, now: Time) -> bool {
        let Some((stream, first)) = submission.stream() else { return false };
        self.gaps.remove(stream) == Some(first) && self.is_throttled(now)
    }
}

/// The brokers by their numbers. Only the venue can make a key for another, so none need be forgotten.
#[derive(smart_default::SmartDefault)]
pub(super) struct Brokers<Ticket>(Vec<Option<Box<Broker<Ticket>>>>);

impl<Ticket> Brokers<Ticket> {
    pub fn get(&self, id: BrokerId) -> Option<&Broker<Ticket>> {
        self.0.get(usize::from(id.0))?.as_deref()
    }

    /// Adds a broker unless it is known. `all` has the first guess at its calls.
    pub fn add(&mut self, id: BrokerId, all: &CallTimes) -> &mut Broker<Ticket> {
        let place = usize::from(id.0);
        if self.0.len() <= place {
            self.0.resize_with(place + 1, || None);
        }
        self.0[place]
            .get_or_insert_with(|| Box::new(Broker { call_times: all.unmeasured(), ..Broker::default() }))
    }
}

impl<Ticket> Index<BrokerId> for Brokers<Ticket> {
    type Output = Broker<Ticket>;

    fn index(&self, id: BrokerId) -> &Broker<Ticket> {
        self.get(id).expect("no broker is forgotten")
    }
}

impl<Ticket> IndexMut<BrokerId> for Brokers<Ticket> {
    fn index_mut(&mut self, id: BrokerId) -> &mut Broker<Ticket> {
        self.0[usize::from(id.0)].as_mut().expect("no broker is forgotten")
    }
}
