//! How resolvers agree to *strike* requests whose rules are too slow, so that those get no numbers.
//!
//! Only the lives on the *roster* may answer an entry before the log says that it *stands*. So a request can be struck
//! once all of them have promised not to answer it. crates/roles/resolver/README.md#striking-slow-requests has the whole argument.

use keelhaul_clearing::{BrokerId, RuleId};
use serde::{Deserialize, Serialize};

use super::{Command, LogIndex, Reference, Request};
use crate::NodeId;

/// Where a request is in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// Its entry.
    pub index: LogIndex,
    /// Its place in the bundle, from 0.
    pub request: u32,
}

impl Place {
    /// That of an entry's first request.
    pub fn first_in(index: LogIndex) -> Self {
        Self { index, request: 0 }
    }
}

/// A resolver from one loading of its state to the next, for which time it remembers what it has shown and promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Life {
    /// The resolver.
    pub resolver: NodeId,
    /// Random.
    pub nonce: u64,
}

/// What a resolver blames for slow calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Suspect {
    /// Its calls have taken far longer than they used to.
    Broker(BrokerId),
    /// Its calls are slower than any honest rule's, whoever makes them.
    Rule(RuleId),
}

/// A resolver's entry in the log. Its proposer has judged it, so a reader need only obey.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ruling {
    /// All earlier entries stand, and these lives may answer the later ones.
    Roster(Vec<Life>),
    /// Nothing more is struck from the entries up to this one.
    Stand(LogIndex),
    /// These requests, which are in order, count as [`Request::Struck`]. The suspects steer admission, and no result.
    Strike(Vec<Place>, Vec<Suspect>),
}

impl Ruling {
    /// The last entry that it lets stand, if it is at this index itself.
    pub fn stands_through(&self, index: LogIndex) -> LogIndex {
        match *self {
            Self::Roster(_) => index,
            Self::Stand(through) => through,
            Self::Strike(..) => LogIndex(0),
        }
    }
}

/// A life's promise that it has shown nothing of its own making from some request on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Objection {
    /// Whose it is.
    pub life: Life,
    /// That request.
    pub from: Place,
    /// The promise holds until the first ruling after this entry.
    pub seen: LogIndex,
    /// Why it objects.
    pub suspects: Vec<Suspect>,
}

impl Request {
    /// The broker who answers for its transactions, if it has any.
    pub fn sender(&self) -> Option<BrokerId> {
        let (reference, transactions) = self.submission()?;
        reference.map(Reference::broker).or_else(|| Some(transactions.iter().next()?.by))
    }

    /// Whether it may call a rule, and does nothing that only the venue may. Those things cannot all be undone, and
    /// later requests are authorized on the strength of some.
    pub fn can_be_struck(&self) -> bool {
        self.submission().is_some_and(|(_, transactions)| {
            transactions.iter().any(|it| it.operation.may_call_rules())
                && !transactions.iter().any(|it| it.operation.is_venue_only())
        })
    }
}

impl Command {
    /// Strikes one of its requests, and says whether that changed anything.
    pub fn strike(&mut self, request: u32) -> bool {
        let Self::Bundle(bundle) = self else { return false };
        let request = bundle.requests.get_mut(request as usize);
        request.is_some_and(|request| std::mem::replace(request, Request::Struck) != Request::Struck)
    }
}
