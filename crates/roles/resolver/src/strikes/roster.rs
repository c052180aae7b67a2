//! What one life of a resolver may answer, and what it has promised. All of striking's safety is here, and in the leader's
//! refusal of a stale ruling. tests/strike-model has a model of it.

use std::collections::BTreeMap;

use keelhaul_protocol::{
    NodeId, Time,
    log::{
        LogIndex,
        rulings::{Life, Objection, Place, Ruling},
    },
};

pub(crate) struct Roster {
    pub own: Life,
    /// The latest roster that this life has read. It cannot be on any earlier one, so a checkpoint need not hold them.
    lives: Vec<Life>,
    /// The last entry that is known to stand.
    pub stood: LogIndex,
    /// Until the next ruling, it shows nothing of its own making from here on.
    pub promise: Option<Place>,
    /// Those of the others, and when each came.
    objections: BTreeMap<NodeId, (Objection, Time)>,
}

impl Roster {
    pub fn new(own: Life, finished: LogIndex) -> Self {
        Self { own, lives: Vec::new(), stood: finished, promise: None, objections: BTreeMap::new() }
    }

    pub fn obey(&mut self, index: LogIndex, ruling: &Ruling) {
        self.stood = self.stood.max(ruling.stands_through(index));
        if let Ruling::Roster(lives) = ruling {
            self.lives.clone_from(lives);
        }
        self.promise = None;
        self.objections.clear();
    }

    pub fn is_seated(&self) -> bool {
        self.lives.contains(&self.own)
    }

    /// Whether this life has a seat, or an earlier one of its resolver still does.
    pub fn has_own_resolver(&self) -> bool {
        self.lives.iter().any(|life| life.resolver == self.own.resolver)
    }

    /// The other resolvers' lives on the roster.
    pub fn others(&self) -> impl Iterator<Item = Life> {
        self.lives.iter().copied().filter(|life| life.resolver != self.own.resolver)
    }

    /// The last entry that it may execute and answer, if there is any limit.
    pub fn limit(&self) -> Option<LogIndex> {
        let is_free = self.is_seated() && self.promise.is_none();
        (!is_free).then_some(self.stood)
    }

    /// The first request that could be struck, if this life has shown nothing from `unshown` on.
    pub fn first_open(&self, unshown: Place) -> Place {
        unshown.max(Place::first_in(self.stood.next()))
    }

    pub fn hear(&mut self, objection: Objection, now: Time) {
        self.objections.insert(objection.life.resolver, (objection, now));
    }

    /// A life's latest objection, and when it came.
    pub fn objection_of(&self, life: Life) -> Option<&(Objection, Time)> {
        self.objections.get(&life.resolver).filter(|(objection, _)| objection.life == life)
    }

    /// If the whole roster objects: the first request that none of them has shown, and how far all have `seen` the log.
    pub fn agreement(&self, seen: LogIndex) -> Option<(Place, LogIndex)> {
        self.others().try_fold((self.promise?, seen), |(from, seen), life| {
            let (objection, _) = self.objection_of(life)?;
            Some((from.max(objection.from), seen.min(objection.seen)))
        })
    }
}
