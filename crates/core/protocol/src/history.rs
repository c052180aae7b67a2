//! The past, as brokers see it: executed transactions with their time and their references, and statements.

pub mod feed;
pub mod moment;
pub mod subjects;

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Date, Detail, LegKind, Note, Notes, Operation, Outcome, Packed,
    Packer, Reason, Seq, SettledLeg, Status, Terms, Transaction, Unopened, for_each_leg,
};
use serde::{Deserialize, Serialize};

use self::subjects::Subject;
use crate::{RequestId, Timestamp, brokers::Brokers, log::Reference};

/// What a block must carry, beyond its outcomes, for its entries to be shown without executing them again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Particulars {
    /// The business date before the block's first transaction.
    pub date: Date,
    /// For the few transactions that have a detail, in order: the place in the block, from 0, and the detail.
    pub details: Packed<(u32, Detail)>,
}

/// Consecutive transactions that were sequenced at one time, with all that is known of them. Never empty.
///
/// Its lists stay packed, so that an archive can pass it on without decoding a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExecutedBundle {
    /// The first one's sequence number.
    pub first: Seq,
    /// When they were sequenced.
    pub time: Timestamp,
    /// For each request: how many of the transactions it brought, and the first one's reference.
    pub requests: Packed<(u32, Option<Reference>)>,
    /// The transactions.
    pub transactions: Packed<Transaction>,
    /// Their references and memos.
    pub notes: Notes,
    /// One for each.
    pub outcomes: Packed<Outcome>,
    /// One for each, or else none: the store's tables do not keep them, nor does a recovery.
    pub brokers: Packed<Brokers>,
    /// The rest.
    pub particulars: Particulars,
    /// At least so many API keys had been revoked by then.
    pub revocation_count: u64,
}

/// One executed transaction, as the log shows it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    /// Its place in the sequence.
    pub seq: Seq,
    /// When it was sequenced.
    pub time: Timestamp,
    /// The business date after it.
    pub date: Date,
    /// What was asked.
    pub transaction: Transaction,
    /// What came of it.
    pub outcome: Outcome,
    /// What else execution found.
    pub detail: Option<Detail>,
    /// Its request's id, or its number in a stream.
    pub reference: Option<Reference<&'a str>>,
    /// Its `reference` and `memo`.
    pub note: Note<&'a str>,
}

/// That a `set_account` gave an account to another broker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// The transaction.
    pub seq: Seq,
    /// The account.
    pub account: AccountId,
    /// Who carried it before.
    pub from: BrokerId,
    /// Who carried it afterwards.
    pub to: BrokerId,
}

/// Who sees an entry, besides its submitter and the venue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    /// Nobody, or any broker could fill the others' feeds with transactions that fail.
    Nobody,
    /// The brokers of the accounts that it names, or that its legs touch.
    Parties,
    /// Every broker, as it changes the market.
    Everyone,
}

impl Entry<'_> {
    /// Its request's id, if that had one, and whose it is.
    pub fn id(&self) -> Option<(BrokerId, RequestId)> {
        self.reference.and_then(|reference| Some((reference.broker(), reference.id()?)))
    }

    /// Who sees it.
    pub fn audience(&self) -> Audience {
        match (self.outcome.status, &self.transaction.operation) {
            (Status::Ok, operation) if operation.is_public() => Audience::Everyone,
            (status, _) if status == Status::Ok || self.transaction.by == BrokerId::VENUE => {
                Audience::Parties
            }
            _ => Audience::Nobody,
        }
    }

    /// The accounts, in ranges, whose brokers see its note. Its submitter and the venue always do.
    pub fn accounts_sharing_note(&self) -> impl Iterator<Item = (AccountId, u32)> {
        let is_private = matches!(
            self.transaction.operation,
            Operation::Atomic(_) | Operation::Settle { .. } | Operation::Instruct { .. }
        );
        let is_shared = self.outcome.status == Status::Ok && !is_private;
        is_shared.then_some(self.transaction.named_accounts()).into_iter().flatten()
    }

    /// Gives `visit` each of its legs. `terms` must know the assets that it moved.
    pub fn for_each_leg(&self, terms: impl Fn(AssetId) -> Option<Terms>, visit: impl FnMut(SettledLeg)) {
        for_each_leg(&self.transaction, self.outcome, self.detail.as_ref(), terms, visit);
    }

    /// For a group that failed, which of its members did.
    pub fn failed_member(&self) -> Option<u8> {
        self.detail.as_ref()?.failed_member()
    }

    /// Whether it failed, and this account of those that it names may not have been open yet.
    #[inline]
    pub fn may_precede_opening(&self, account: AccountId) -> bool {
        let status = self.outcome.status;
        status != Status::Ok && !Unopened::was_open(&self.transaction, status, self.detail.as_ref(), account)
    }

    /// Why a rule stopped it, if one did.
    pub fn reason(&self) -> Option<Reason> {
        self.detail.as_ref()?.reason()
    }

    /// The account that it moved to another broker, if any.
    pub fn moved(&self) -> Option<Move> {
        let &Some(Detail::FormerBroker(from)) = &self.detail else { return None };
        let Operation::SetAccount { account, broker, .. } = self.transaction.operation else { return None };
        Some(Move { seq: self.seq, account, from, to: broker? })
    }

    /// The accounts that it concerns, though it neither names them nor moves anything of theirs.
    pub fn other_parties(&self) -> &[AccountId] {
        self.detail.as_ref().map_or(&[], Detail::parties)
    }

    /// Whether it closed the business day.
    pub fn closes_day(&self) -> bool {
        matches!((&self.transaction.operation, self.outcome.status), (Operation::CloseDay { .. }, Status::Ok))
    }

    /// The bond or fund that it listed, if any.
    pub fn listed(&self) -> Option<(AssetId, Terms)> {
        let (asset, listing) =
            self.transaction.operation.listing().filter(|_| self.outcome.status == Status::Ok)?;
        Some((asset, listing.security.as_ref()?.terms()))
    }
}

impl ExecutedBundle {
    /// Packs consecutive entries of one time. They do not say where a request ended, unless it had an id.
    ///
    /// The first one's date serves as the date before it, since the two differ only if it sets the date itself.
    pub fn of(entries: &[Entry]) -> Self {
        let (mut requests, mut details) = (Packer::default(), Packer::default());
        for request in entries.chunk_by(|a, b| a.id().is_some() && a.id() == b.id()) {
            requests.push_alike(&(request.len() as u32, request[0].reference));
        }
        for (place, entry) in (0_u32..).zip(entries) {
            if let Some(detail) = &entry.detail {
                details.push_alike(&(place, detail));
            }
        }
        Self {
            first: entries[0].seq,
            time: entries[0].time,
            requests: requests.take(),
            transactions: entries.iter().map(|entry| &entry.transaction).collect(),
            notes: entries.iter().map(|entry| entry.note).collect(),
            outcomes: entries.iter().map(|entry| entry.outcome).collect(),
            brokers: Packed::default(),
            particulars: Particulars { date: entries[0].date, details: details.take() },
            revocation_count: 0,
        }
    }

    /// The last one's sequence number.
    pub fn last(&self) -> Seq {
        Seq(self.first.0 + self.outcomes.len() as u64 - 1)
    }

    /// About how much memory it takes.
    pub fn size_bytes(&self) -> usize {
        let details = self.particulars.details.bytes();
        let lists = [
            self.requests.bytes(),
            self.transactions.bytes(),
            self.notes.bytes(),
            self.outcomes.bytes(),
            self.brokers.bytes(),
            details,
        ];
        size_of::<Self>() + lists.iter().map(|list| list.len()).sum::<usize>()
    }

    /// Each request: its first sequence number, how many transactions it has, and the first one's reference.
    pub fn requests(&self) -> impl Iterator<Item = (Seq, u32, Option<Reference<&str>>)> {
        let mut rest = &self.requests.bytes()[..];
        let mut next = self.first;
        (0..self.requests.len()).map(move |_| {
            let ((count, reference), tail): ((u32, Option<Reference<&str>>), _) =
                postcard::take_from_bytes(rest).expect("a packed list holds whole items");
            rest = tail;
            let first = next;
            next.0 += u64::from(count);
            (first, count, reference)
        })
    }

    /// The first transaction that has a reference, if it is one of these.
    pub fn find(&self, wanted: Reference<&str>) -> Option<Seq> {
        self.requests().find_map(|(first, count, reference)| match (reference?, wanted) {
            (Reference::Stream(stream, start), Reference::Stream(same, number)) if stream == same => {
                let place = number.checked_sub(start)?;
                (place < count.into()).then(|| Seq(first.0 + place))
            }
            (reference, _) => (reference.plain() == wanted.plain()).then_some(first),
        })
    }

    /// Decodes the entries.
    pub fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        let references = self.requests().flat_map(|(_, count, first)| {
            (0..u64::from(count)).map(move |place| first.map(|it| it.advanced(place)))
        });
        let mut details = self.particulars.details.iter().peekable();
        let mut date = self.particulars.date;
        let parts = self.transactions.iter().zip(self.outcomes.iter()).zip(references).zip(self.notes.iter());
        (0..).zip(parts).map(move |(place, (((transaction, outcome), reference), note))| {
            if let (&Operation::SetDate { date: new }, Status::Ok) = (&transaction.operation, outcome.status)
            {
                date = new;
            }
            let detail = details.next_if(|&(of, _)| of == place).map(|(_, detail)| detail);
            let seq = Seq(self.first.0 + u64::from(place));
            Entry { seq, time: self.time, date, transaction, outcome, detail, reference, note }
        })
    }
}

/// The most entries in a page of those that have one `reference`.
pub const REFERENCE_PAGE_MAX: u32 = 1_000;

/// Asks for the first transactions in a span that have a `reference`, and on which a broker may see it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, derive_more::Debug)]
pub struct ReferenceQuery {
    /// The broker.
    pub reader: BrokerId,
    /// The text.
    #[debug(skip)]
    pub reference: String,
    /// The first transaction to cover.
    pub from: Seq,
    /// The last. It must have been executed.
    pub to: Seq,
    /// How many to give at most.
    pub limit: u32,
}

/// The most lines in a page of a statement. They fit in one message, and take about 7 MB of JSON.
pub const STATEMENT_LINES_MAX: u32 = 50_000;

/// Asks for a page of an account's statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementQuery {
    /// The account.
    pub account: AccountId,
    /// The first transaction to cover, from 1.
    pub from: Seq,
    /// The last. It must have been executed.
    pub to: Seq,
    /// The most lines, unless the first transaction alone has more.
    pub limit: u32,
    /// Whether the page is the last of the range, and not the first. Its lines are in the same order.
    pub is_from_end: bool,
    /// Whose own references the lines of a `settle` get.
    pub reader: BrokerId,
}

/// One side of a leg, as the account on that side sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    /// The transaction.
    pub seq: Seq,
    /// When it was sequenced.
    pub time: Timestamp,
    /// The leg's kind.
    pub kind: LegKind,
    /// What moved.
    pub asset: AssetId,
    /// How much the account received. It is negative if the account gave.
    pub amount: i64,
    /// The other side. An issue and a retirement have none.
    pub counterparty: Option<AccountId>,
}

/// The note on the lines that one transaction gave an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LineNote {
    /// The transaction.
    pub seq: Seq,
    /// Its `reference` and `memo`.
    pub note: Note,
    /// Its submitter, if no other broker that reads the statement may see it.
    pub only_for: Option<BrokerId>,
}

/// A page of an account's statement. `opening` plus `lines` is `closing`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// The first transaction that it covers.
    pub from: Seq,
    /// The last. It is the one before `from` if it covers none.
    pub to: Seq,
    /// The balances above 0 before `from`, in order of asset.
    pub opening: Vec<(AssetId, Amount)>,
    /// What changed them.
    pub lines: Vec<Line>,
    /// One for each line.
    pub subjects: Vec<Subject>,
    /// For those of their transactions that have one, in order.
    pub notes: Vec<LineNote>,
    /// The same as `opening`, after `to`.
    pub closing: Vec<(AssetId, Amount)>,
    /// Whether it covers less than was asked for.
    pub has_more: bool,
}
