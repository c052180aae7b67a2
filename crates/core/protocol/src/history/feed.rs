//! The part of the log that one gateway's feeds need.
//!
//! An archive leaves out only what it knows that none of the brokers may see. What each of them is shown is still decided by
//! the gateway, so a mistake here cannot leak an entry.

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Date, Detail, Movement, Note, Operation, Outcome, Packed, Packer,
    Seq, Status, Terms, Transaction,
};
use serde::{Deserialize, Serialize};

use super::{Audience, Entry};
use crate::{Timestamp, log::Reference};

/// Asks for the next entries that concern any of some brokers. The archive waits as it does for `Lookup::Entries`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedQuery {
    /// The first transaction to cover.
    pub from: Seq,
    /// The archive must have reached this one.
    pub min_seq: Seq,
    /// In order. With the venue among them, nothing is left out.
    pub brokers: Vec<BrokerId>,
}

impl FeedQuery {
    /// Whether its gateway has read past `from` already, and asks again for feeds that are behind.
    pub fn is_late(&self) -> bool {
        self.min_seq >= self.from
    }
}

/// The answer to a [`FeedQuery`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedPage {
    /// The first transaction that it does not cover.
    pub end: Seq,
    /// In order. They include every mark and every move of an account.
    pub entries: Packed<FeedEntry<'static>>,
}

/// An entry. In a page its [`Facts`] follow it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedEntry<'a> {
    seq: Seq,
    time: Timestamp,
    date: Date,
    transaction: Transaction,
    outcome: Outcome,
    detail: Option<Detail>,
    #[serde(borrow)]
    reference: Option<Reference<&'a str>>,
    note: Note<&'a str>,
}

/// What it takes to show an entry, as far as the archive knows that.
#[derive(Debug, Default)]
pub struct Facts {
    /// Who carried each account after its entry.
    pub carriers: Vec<(AccountId, BrokerId)>,
    /// Of bonds and funds.
    pub terms: Vec<(AssetId, Terms)>,
    /// Whether `carriers` has each of the entry's parties.
    pub is_whole: bool,
}

impl FeedEntry<'_> {
    /// Appends the encoding of an entry and of its facts, which is one item of a page.
    pub fn encode(entry: &Entry, facts: &Facts, bytes: &mut Vec<u8>) {
        let Entry { seq, time, date, transaction, outcome, detail, reference, note } = entry;
        let fields = (seq, time, date, transaction, outcome, detail, reference, note);
        Packer::encode_onto(bytes, &(fields, &facts.carriers, &facts.terms, facts.is_whole));
    }
}

impl FeedPage {
    /// Gives `visit` each entry, with its own carriers and the terms of all so far. False if it does not decode.
    pub fn decode<'a>(&'a self, facts: &mut Facts, mut visit: impl FnMut(Entry<'a>, &Facts)) -> bool {
        fn take<'a, T: Deserialize<'a>>(rest: &mut &'a [u8]) -> Option<T> {
            postcard::take_from_bytes(rest).ok().map(|(value, tail)| {
                *rest = tail;
                value
            })
        }
        fn append<'a, T: Deserialize<'a>>(rest: &mut &'a [u8], list: &mut Vec<T>) -> Option<()> {
            (0..take::<usize>(rest)?).try_for_each(|_| take(rest).map(|item| list.push(item)))
        }
        let rest = &mut &self.entries.bytes()[..];
        let next = |_| {
            let FeedEntry { seq, time, date, transaction, outcome, detail, reference, note } = take(rest)?;
            facts.carriers.clear();
            append(rest, &mut facts.carriers)?;
            append(rest, &mut facts.terms)?;
            facts.is_whole = take(rest)?;
            visit(Entry { seq, time, date, transaction, outcome, detail, reference, note }, facts);
            Some(())
        };
        (0..self.entries.len()).try_for_each(next).is_some() && rest.is_empty()
    }
}

impl Entry<'_> {
    /// Gives `visit` the accounts, in ranges, whose brokers see it as parties to it, perhaps more than once.
    pub fn for_each_party(
        &self,
        terms: impl Fn(AssetId) -> Option<Terms>,
        mut visit: impl FnMut((AccountId, u32)),
    ) {
        if self.audience() != Audience::Parties {
            // Every broker may see an entry, and yet only some its note.
            self.accounts_sharing_note().filter(|_| self.note.has_text()).for_each(visit);
            return;
        }
        // A trade's legs name each of its accounts again.
        let (mut latest, mut count) = ([u64::MAX; 4], 0);
        let mut visit = |range: (AccountId, u32)| {
            let word = u64::from(range.0.0) << 32 | u64::from(range.1);
            if !latest.iter().fold(false, |is_found, &it| is_found | (it == word)) {
                (latest[count % 4], count) = (word, count + 1);
                visit(range);
            }
        };
        self.transaction.named_accounts().for_each(&mut visit);
        let mut visit_one = |account| visit((account, 1));
        self.other_parties().iter().copied().for_each(&mut visit_one);
        // An issue's legs touch only the accounts that it names, and there may be a thousand.
        if !matches!(self.transaction.operation, Operation::Issue { .. }) {
            self.for_each_leg(terms, |leg| leg.accounts().for_each(&mut visit_one));
        }
    }

    /// Whether its legs follow from its detail and from these terms.
    pub fn has_legs_by(&self, terms: impl Fn(AssetId) -> Option<Terms>) -> bool {
        let has_terms = |movement: &Movement, charge: Amount| {
            charge.0 == 0 && matches!(movement, Movement::Transfer { .. } | Movement::Sweep { .. })
                || terms(movement.asset()).is_some()
        };
        match (&self.transaction.operation, &self.detail) {
            (_, detail) if self.outcome.status != Status::Ok => !matches!(detail, Some(Detail::Members(_))),
            (Operation::Move(movement), None) => has_terms(movement, Amount(0)),
            (Operation::Move(movement), Some(Detail::Charge(charge))) => has_terms(movement, *charge),
            (Operation::Atomic(members), Some(Detail::Members(results))) => {
                members.len() == results.len()
                    && members.iter().zip(results).all(|(member, &(_, charge))| has_terms(member, charge))
            }
            (Operation::Move(_) | Operation::Atomic(_), _) => false,
            (Operation::Issue { .. } | Operation::Retire { .. }, detail) => detail.is_none(),
            _ => true,
        }
    }
}
