//! How much of an entry one reader is shown. Every call that gives entries or legs goes through [`Excerpt::of`].

use std::borrow::Cow;

use keelhaul_clearing::{
    AccountId, Amount, BrokerId, Detail, Movement, Operation, Outcome, Reason, SettledLeg, Transaction,
    for_each_leg,
};
use keelhaul_protocol::history::Entry;

use crate::directory::{Carriers, Known};

/// An entry's transaction and result, with all left out that is not the reader's business.
pub struct Excerpt<'a> {
    pub transaction: Cow<'a, Transaction>,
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
    pub carriers: &'a Carriers,
    pub known: &'a Known,
}

impl<'a> Excerpt<'a> {
    /// What the venue and the submitter see.
    pub fn whole(entry: &'a Entry) -> Self {
        Self {
            transaction: Cow::Borrowed(&entry.transaction),
            outcome: entry.outcome,
            failed_member: entry.failed_member(),
            reason: entry.reason(),
        }
    }

    /// There is no wildcard here, so that a new operation must say what its parties may see of it.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn of(reader: Reader<'a>) -> Self {
        use Operation::*;
        let mut excerpt = Self::whole(reader.entry);
        if reader.sees_all() {
            return excerpt;
        }
        let operation = match reader.entry.transaction.operation {
            Atomic(ref members) => {
                Atomic(excerpt.keep_members(members, |place, member| reader.is_party_to(place, member)))
            }
            Settle { ref items } => {
                excerpt.outcome.amount = Amount(0);
                let items = excerpt.keep_members(items, |_, item| {
                    reader.carries(item.id.seller) || reader.carries(item.id.buyer)
                });
                Settle { items }
            }
            Issue { asset, first, count, amount } => {
                let (first, count) = reader.own_part(first, count);
                Issue { asset, first, count, amount }
            }
            OpenAccounts { first, count, broker, class } => {
                let (first, count) = reader.own_part(first, count);
                OpenAccounts { first, count, broker, class }
            }
            PayHolders { asset, .. } => {
                excerpt.outcome.amount = Amount(0);
                PayHolders { asset, first: AccountId(0), count: 0 }
            }
            FillOrders { asset, .. } => {
                excerpt.outcome.amount = Amount(0);
                FillOrders { asset, first: AccountId(0), count: 0 }
            }
            // Each of these is one deal, or about one account, and its parties see all its terms.
            Move(_)
            | SetAuthority { .. }
            | Retire { .. }
            | SetFrozen { .. }
            | SetAccount { .. }
            | Reserve { .. }
            | Release { .. }
            | Capture { .. }
            | Instruct { .. }
            | SetHold { .. }
            | Cancel { .. }
            | Order { .. }
            | WithdrawOrder { .. } => return excerpt,
            // These are about the market or the venue, and have no part that is one account's.
            ListAsset { .. }
            | ListBond { .. }
            | SetPrice { .. }
            | SetDate { .. }
            | InstallRule { .. }
            | SetRule { .. }
            | SetDateLimit { .. }
            | SetFeatureLevel { .. }
            | SetAsset { .. }
            | SetOpenLimit { .. }
            | Announce { .. }
            | Declare { .. }
            | DeclarePer { .. }
            | CutOff { .. }
            | Strike { .. } => return excerpt,
        };
        Self {
            transaction: Cow::Owned(Transaction { by: reader.entry.transaction.by, operation }),
            ..excerpt
        }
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

impl Reader<'_> {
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
