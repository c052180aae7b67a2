//! How much of an entry one reader is shown. Every call that gives entries or legs goes through [`Excerpt::of`].

use std::borrow::Cow;

use keelhaul_clearing::{
    AccountId, Amount, BrokerId, Detail, Movement, Note, Operation, Outcome, Reason, Scope, SettledLeg,
    Transaction, for_each_leg,
};
use keelhaul_protocol::history::Entry;

use crate::directory::{Carriers, Known};

/// An entry's transaction and result, with all left out that is not the reader's business.
pub struct Excerpt<'a> {
    pub transaction: Cow<'a, Transaction>,
    pub note: Note<&'a str>,
    pub outcome: Outcome,
    /// Counted among the members that are shown, and absent if another failed.
    pub failed_member: Option<u8>,
    pub reason: Option<Reason>,
}

/// A broker that sees an entry.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    pub broker: BrokerId,
    pub entry: &'a Entry<'a>,
    /// The entry's.
    pub note: Note<&'a str>,
    pub carriers: &'a Carriers,
    pub known: &'a Known,
}

impl<'a> Excerpt<'a> {
    /// What the venue and the submitter see.
    pub fn whole(entry: &'a Entry) -> Self {
        Self {
            transaction: Cow::Borrowed(&entry.transaction),
            note: entry.note,
            outcome: entry.outcome,
            failed_member: entry.failed_member(),
            reason: entry.reason(),
        }
    }

    pub fn of(reader: Reader<'a>) -> Self {
        let (mut excerpt, scope) = (Self::whole(reader.entry), reader.entry.transaction.operation.scope());
        excerpt.note = reader.visible_note();
        if reader.sees_all() || scope == Scope::Whole {
            return excerpt;
        }
        let mut shown = reader.entry.transaction.clone();
        excerpt.outcome.amount = Amount(0);
        match &mut shown.operation {
            Operation::Atomic(members) => {
                *members = excerpt.keep_members(members, |place, member| reader.is_party_to(place, member));
            }
            Operation::Settle { items, asset } => {
                *items = excerpt.keep_members(items, |_, item| {
                    reader.carries(item.id.seller) || reader.carries(item.id.buyer)
                });
                asset.take_if(|_| items.iter().all(|item| item.quantity.is_none()));
            }
            other => {
                let (first, count) =
                    other.range_mut().expect("only groups, settlements and ranges have parts");
                (*first, *count) =
                    if scope == Scope::Range { reader.own_part(*first, *count) } else { (AccountId(0), 0) };
            }
        }
        Self { transaction: Cow::Owned(shown), ..excerpt }
    }

    /// Gives the members that are shown, and hides why any other failed.
    fn keep_members<T: Clone>(&mut self, members: &[T], is_shown: impl Fn(usize, &T) -> bool) -> Vec<T> {
        let shown = Vec::from_iter((0..members.len()).filter(|&place| is_shown(place, &members[place])));
        if let Some(failed) = self.failed_member {
            self.failed_member =
                shown.iter().position(|&place| place == usize::from(failed)).map(|it| it as u8);
            self.reason = self.failed_member.and(self.reason);
        }
        shown.into_iter().map(|place| members[place].clone()).collect()
    }
}

impl<'a> Reader<'a> {
    pub fn visible_note(self) -> Note<&'a str> {
        let mut sharers = self.entry.accounts_sharing_note().flat_map(|(first, count)| first.range(count));
        let is_seen =
            self.note.has_text() && (self.sees_all() || sharers.any(|account| self.carries(account)));
        if is_seen { self.note } else { Note::None }
    }

    /// Gives `visit` each leg that it sees.
    pub fn for_each_leg(self, mut visit: impl FnMut(SettledLeg)) {
        let take = |leg: SettledLeg| {
            if self.sees_all() || self.is_touched_by(leg) {
                visit(leg);
            }
        };
        self.entry.for_each_leg(|asset| self.known.terms(asset), take);
    }

    fn sees_all(self) -> bool {
        [BrokerId::VENUE, self.entry.transaction.by].contains(&self.broker)
    }

    fn carries(self, account: AccountId) -> bool {
        self.carriers.broker(account, self.entry, self.known) == Some(self.broker)
    }

    fn is_touched_by(self, leg: SettledLeg) -> bool {
        leg.accounts().any(|account| self.carries(account))
    }

    /// Whether it would see this member of the group if that were a transaction of its own.
    fn is_party_to(self, place: usize, member: &Movement) -> bool {
        let mut is_party = member.accounts().any(|account| self.carries(account));
        if !is_party && let Some(Detail::Members(results)) = &self.entry.detail {
            let (amount, charge) = results[place];
            let alone = Transaction { by: self.entry.transaction.by, operation: Operation::Move(*member) };
            let (outcome, terms) =
                (Outcome { amount, ..self.entry.outcome }, |asset| self.known.terms(asset));
            let detail = (charge.0 > 0).then_some(Detail::Charge(charge));
            for_each_leg(&alone, outcome, detail.as_ref(), terms, |leg| is_party |= self.is_touched_by(leg));
        }
        is_party
    }

    /// The first run of its own accounts in a range. To reach on to a later one would show that those between were in it too.
    fn own_part(self, first: AccountId, count: u32) -> (AccountId, u32) {
        let from_own = first.range(count).skip_while(|&account| !self.carries(account));
        let mut run = from_own.take_while(|&account| self.carries(account)).peekable();
        (run.peek().copied().unwrap_or(AccountId(0)), run.count() as u32)
    }
}
