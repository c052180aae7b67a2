//! Between resolvers and gateways: results and reads.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, FeatureLevel, Lifecycle, Outcome,
    Packed, Reason, RuleId, Seq, SettledLeg, Transaction,
};
use serde::{Deserialize, Serialize};

use crate::{
    Hash, Timestamp,
    api::REQUEST_BYTES_MAX,
    clerical::{Extract, Inquiry},
    keys::KeyGrant,
    log::{Channel, LogIndex, Recall, Reference, STREAM_NAME_BYTES_MAX, StreamId},
    settlement::BatchNumber,
    streams::NextNumber,
};

pub mod assets;
pub mod balances;
pub mod open_items;
pub mod rule_list;

use assets::AssetPage;
use balances::{AccountPage, BalanceQuery};
use open_items::{ItemPage, ItemScan};
use rule_list::{RuleCursor, RulePage};

/// What the log made of one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "`next` is the number that the stream expects")]
pub enum Disposition {
    /// Its transactions have the numbers from `first` on.
    Sequenced { first: Seq, count: u32 },
    /// Nothing was added, as its reference was used before, or may have been.
    Repeat(Precedent),
    /// Nothing was added, as it would leave a gap in its stream.
    OutOfOrder { next: u64 },
    /// Nothing was added, as its id's time is too far ahead of the log's.
    IdAhead,
    /// Nothing was added, as its id is fresh only by clocks that are implausibly far from the log's time.
    IdInDispute,
    /// Nothing was added, as its broker has all the live ids that there is room for.
    TooManyIds,
    /// The key was not added, as there is no room for more.
    TooManyKeys,
    /// Nothing was added, as the venue is halted.
    Halted,
    /// The key was set.
    KeySet,
    /// The key was not set, as the key that asked for it had been revoked by then.
    AuthorRevoked,
    /// The key was not revoked, as the venue would have had none left.
    LastVenueKey,
    /// Nothing was added, as by then the key that it came with did not allow it.
    Unauthorized,
    /// Nothing was added, as its numbers may have been used in a stretch that was recovered without its streams.
    MayRepeat,
    /// It was an [old run](crate::old_runs)'s record, for which nobody waits.
    RunRecorded,
    /// Nothing was added, as its stream is closed, and ends before `next`.
    StreamClosed { next: u64 },
    /// Nothing was added, as its broker's calls or a rule that it calls held up the log.
    Struck,
    /// Nothing was added, as a `set_date` was not its first transaction. Its reference was not looked at.
    MisplacedDate,
}

/// Why a request's reference cannot be taken for a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants' comments cover the fields")]
pub enum Precedent {
    /// Its first number is used, and its stream expects `next`.
    Stream { next: u64 },
    /// Its id was given to the request whose transactions begin at `first`.
    Id { first: Seq },
    /// Its id will never be applied from here on, and only the history says whether it was. If that does not hold it,
    /// it `may_be_lost` all the same, in a stretch that was recovered without its ids.
    OldId { may_be_lost: bool },
    /// Its stream is new or forgotten, and only the history `through` this transaction says which.
    Forgotten { through: Seq },
}

/// Where a stream stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants' comments cover the fields")]
pub enum Standing {
    /// It expects `next`, or perhaps more if it `is_in_doubt` after a stretch that was recovered without its streams.
    Known { next: NextNumber, is_in_doubt: bool },
    /// It is new or forgotten, and only the history `through` this transaction says which.
    Forgotten { through: Seq },
}

/// What a resolver remembers of the request that a repeat repeats.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants' comments cover the fields")]
pub enum Original {
    /// It had the same transactions, with these results from `first` on.
    Same { first: Seq, outcomes: Packed<Outcome>, reasons: Reasons },
    /// It had other transactions.
    Different,
    /// An archive must be asked.
    NotKept,
}

/// Why rules stopped some transactions, in order of sequence number.
pub type Reasons = Vec<(Seq, Reason)>;

/// Those of the reasons that are of `count` transactions from `first` on.
pub fn reasons_of(reasons: &[(Seq, Reason)], first: Seq, count: usize) -> &[(Seq, Reason)] {
    let [start, end] =
        [first.0, first.0 + count as u64].map(|bound| reasons.partition_point(|(seq, _)| seq.0 < bound));
    &reasons[start..end]
}

/// What became of a bundle. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BundleResult {
    /// The bundle's channel.
    pub channel: Channel,
    /// Its number.
    pub number: u64,
    /// Where it took effect in the log.
    pub index: LogIndex,
    /// The last sequence number given out, this bundle's included.
    pub seq: Seq,
    /// One for each request.
    pub dispositions: Vec<Disposition>,
    /// One for each transaction that was sequenced.
    pub outcomes: Packed<Outcome>,
    /// Those that go with the outcomes.
    pub reasons: Reasons,
    /// One for each request that is a repeat. Two resolvers may remember different ones.
    pub originals: Vec<Original>,
    /// What each request took, or nothing if none took anything.
    pub usage: Vec<RequestUsage>,
    /// How long it took the resolver that sends this.
    pub timing: ResolverTiming,
}

/// What one request took, as the resolver that answered it measured. It steers admission, and no result depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestUsage {
    /// For how long its rules held up the transactions behind it. Work that was spread over the executors counts
    /// as its share of their time, and work that could not be counts in full.
    pub rule_time: Duration,
    /// The balances and authorities that it added to the state, less those that it removed.
    pub new_entries: i32,
}

/// The time from a resolver's learning that an entry is committed to its finishing that entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResolverTiming {
    /// All of it, in microseconds.
    pub total_us: u32,
    /// The part in which the resolver could only wait for executors.
    pub executors_us: u32,
}

/// The most accounts in one query of the venue's, which keeps a resolver for tens of milliseconds.
pub const VENUE_QUERY_ACCOUNTS_MAX: usize = 200_000;
/// The most records in any other read. A page of assets has one more, to show whether the list goes on.
pub const READ_RECORDS_MAX: usize = 8_192;

/// No asset's symbol is longer.
pub const SYMBOL_BYTES_MAX: usize = 32;

/// What can be asked of a resolver.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Read {
    /// Where a stream stands, given what the history has said of it.
    Stream(StreamId, Option<Recall>),
    /// Whether a request with this reference would be a repeat.
    Precedent(Reference),
    /// How the keys in force differ from those that the cluster started with.
    Keys,
    /// The broker of each account in these ranges, each given as its first account and a count.
    Brokers(Vec<(AccountId, u32)>),
    /// All about one account.
    Account(AccountId),
    /// What these transactions would come to if they were next, with their legs if asked for. Nothing changes.
    DryRun(Packed<Transaction>, bool),
    /// These assets.
    Assets(Vec<AssetId>),
    /// The assets from one on, in order. The answer is [`ReadResult::Assets`].
    AssetsFrom {
        /// The lowest.
        first: AssetId,
        /// The most.
        limit: u32,
    },
    /// The reader's instructions, reservations or orders.
    OpenItems(ItemScan),
    /// A page of each of some accounts.
    Balances(BalanceQuery),
    /// The next assets that have a rule, or whose rule has changed.
    RulePage(Option<RuleCursor>),
    /// The keys that have changed since a version, which a gateway fills in itself. If that is too old, the answer is
    /// [`ReadResult::Keys`].
    KeyChanges(u64),
    /// As [`Self::AssetsFrom`], but only those with a symbol.
    AssetsNamed {
        /// The symbol.
        symbol: String,
        /// The lowest.
        first: AssetId,
        /// The most.
        limit: u32,
    },
    /// What a clerk needs.
    Extract(Inquiry),
}

impl Read {
    /// How many accounts, assets or bytes of a name it asks about, or `None` if that is more than a gateway may ask.
    pub fn size(&self) -> Option<usize> {
        let (size, most) = match self {
            Self::Balances(query) if !query.is_well_formed() => return None,
            Self::Balances(BalanceQuery { accounts, assets, .. }) => {
                (accounts.len() + assets.len(), VENUE_QUERY_ACCOUNTS_MAX + assets.len())
            }
            Self::Brokers(ranges) => {
                (ranges.iter().map(|range| range.1.max(1) as usize).sum(), READ_RECORDS_MAX)
            }
            Self::DryRun(transactions, _) => (transactions.bytes().len() / 4, REQUEST_BYTES_MAX / 4),
            Self::Assets(assets) => (assets.len(), READ_RECORDS_MAX),
            Self::AssetsNamed { symbol, .. } if symbol.len() > SYMBOL_BYTES_MAX => return None,
            Self::AssetsFrom { limit, .. } | Self::AssetsNamed { limit, .. } => {
                (*limit as usize, READ_RECORDS_MAX + 1)
            }
            Self::Precedent(Reference::Id(..) | Reference::Piece(..)) => (1, 1),
            Self::Stream(stream, _) | Self::Precedent(Reference::Stream(stream, _)) => {
                (stream.name.len(), STREAM_NAME_BYTES_MAX)
            }
            Self::Extract(Inquiry::Facts(facts)) => (facts.len(), READ_RECORDS_MAX),
            Self::Extract(Inquiry::Rows(..)) => (READ_RECORDS_MAX, READ_RECORDS_MAX),
            Self::OpenItems(scan) => (scan.limit as usize, READ_RECORDS_MAX),
            Self::Keys | Self::KeyChanges(_) | Self::RulePage(_) | Self::Account(_) => (1, 1),
        };
        (size <= most).then_some(size)
    }
}

/// An account with its balances above 0, sorted by asset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    /// The account's record.
    pub record: Account,
    /// Its balances.
    pub balances: Vec<(AssetId, Amount)>,
}

/// All that the state holds about an account.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AccountDetails {
    /// Its record and its balances.
    pub holdings: Holdings,
    /// The brokers that may trade for it, in order.
    pub authorities: Vec<(BrokerId, Authority)>,
    /// The business date, on which the use of their limits depends.
    pub date: Date,
}

/// What a transaction would come to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rehearsed {
    /// Its result.
    pub outcome: Outcome,
    /// Why a rule would stop it.
    pub reason: Option<Reason>,
    /// What it would move, if that was asked for.
    pub legs: Vec<SettledLeg>,
}

/// The answer to the [`Read`] of the same name.
#[derive(Clone, Debug, Serialize, Deserialize, derive_more::Unwrap)]
pub enum ReadResult {
    /// Where it stands.
    Stream(Standing),
    /// The precedent, and the last transaction that was sequenced when that was found.
    Precedent(Option<Precedent>, Seq),
    /// The version, and each changed key's id and grant; `None` if it is revoked.
    Keys(u64, Vec<(Hash, Option<KeyGrant>)>),
    /// In the order asked; `None` where there is no such account.
    Brokers(Vec<Option<BrokerId>>),
    /// `None` if there is no such account.
    Account(Option<Box<AccountDetails>>),
    /// One for each transaction, or fewer if there was too much work.
    DryRun(Vec<Rehearsed>),
    /// Those that are listed.
    #[unwrap(ignore)]
    Assets(AssetPage),
    /// The reader does not carry this one of the accounts that it asked for, so none was read.
    NotCarried(AccountId),
    /// The accounts that were asked for hold more balances than one answer may.
    TooLarge,
    /// What the scan found.
    OpenItems(ItemPage),
    /// One page for each account, and whether the venue's level has reservations.
    Balances(Vec<AccountPage>, bool),
    /// Those assets.
    RulePage(RulePage),
    /// The keys' version, and how each of those keys now stands.
    KeyChanges(u64, Vec<(Hash, Option<KeyGrant>)>),
    /// What the clerk asked for.
    Extract(Box<Extract>),
}

impl ReadResult {
    /// Decodes the assets, and gives the business date and the feature level too.
    ///
    /// # Panics
    /// If it is another kind of answer.
    pub fn unwrap_assets(self) -> (Vec<(AssetId, Asset, Lifecycle)>, Date, FeatureLevel) {
        let Self::Assets(page) = self else { panic!("it is not of assets") };
        (page.assets(), page.date, page.level)
    }
}

/// What is reserved of some balances.
pub type ReservedAmounts = Vec<(AccountId, AssetId, Amount)>;

/// Ids that were made at some times may have been called expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Closure {
    /// Whose, if not every broker's.
    pub broker: Option<BrokerId>,
    /// The first millisecond.
    pub first: u64,
    /// The last.
    pub last: u64,
}

/// How far a resolver has come.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    /// The last sequence number that is given out for good.
    pub sequenced: Seq,
    /// The last that has its result.
    pub executed: Seq,
    /// The last entry of the log that it has finished.
    pub index: LogIndex,
    /// The time by which the log has ended keys. It goes back only with `keys_version` high enough to keep them ended.
    pub key_time: Timestamp,
    /// Grows with every change to the keys.
    pub keys_version: u64,
    /// How many keys were ever revoked.
    pub revocation_count: u64,
    /// All the ids that may have been called expired. Only posters are told, and not every time.
    pub closures: Vec<Closure>,
    /// Changes whenever the answer to [`Read::RulePage`] does. It is 0 while no asset has a rule.
    pub rules_digest: u64,
    /// The batch whose challenge was upheld.
    pub halted: Option<BatchNumber>,
    /// The feature level after the last transaction that has its result.
    pub feature_level: FeatureLevel,
    /// The accounts most named of late, with their share of transactions in basis points.
    pub hottest: Vec<(AccountId, u16)>,
    /// The brokers who are holding up the log, or did so lately enough to be restrained still.
    pub holdups: Vec<Holdup>,
    /// The backlog that an archive last told it of, and all that it has executed since.
    pub backlog_bytes: Option<u64>,
}

/// That a broker's calls to rules kept everything behind them waiting. It steers admission, and no result depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdup {
    /// Whose they were.
    pub broker: BrokerId,
    /// For how long.
    pub time: Duration,
    /// How long ago that ended.
    pub ago: Duration,
}

/// The reads of one gateway that a resolver has yet to answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct QueuedReads {
    /// The last transaction that its answers can show. A read of a later state may be served sooner elsewhere.
    pub seq: Seq,
    /// Likewise, the last entry of the log.
    pub index: LogIndex,
    /// The lowest and the highest id of each reader's.
    pub ids: BTreeMap<BrokerId, (u64, u64)>,
}

/// Between a resolver and a gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants' comments cover the fields")]
pub enum ResultMessage {
    /// Every resolver sends these for every bundle. They are the same, and the first to arrive counts.
    Results(Vec<BundleResult>),
    /// Asks again for the answers to a channel's bundles from number `from` on.
    Resend { channel: Channel, from: u64 },
    /// Answered once `min_seq` is executed and `min_index` finished (for the keys, taken in), or dropped if that takes 5 s.
    /// It counts against the `reader`, who gets only the accounts that it carries unless it is the venue.
    Read { id: u64, reader: BrokerId, min_seq: Seq, min_index: LogIndex, read: Read },
    /// Accounts are as they stood after exactly `seq` transactions.
    ReadResult { id: u64, seq: Seq, found: ReadResult },
    /// To every gateway, every 50 ms, from a resolver that has its state. Posters get it too once the venue is halted,
    /// and both they and archives once the feature level has been raised.
    Progress(Progress),
    /// To every gateway with the progress, while there are any: the rules whose calls were too slow, and for how much longer
    /// each is suspended.
    SuspendedRules(Vec<(RuleId, Duration)>),
    /// To a gateway, every 8 ms while any of its reads wait for their turn. It need not send those again.
    QueuedReads(QueuedReads),
}
