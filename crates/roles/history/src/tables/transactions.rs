//! The table `transactions/`: one row for each transaction, from which its whole entry can be made again.
//!
//! A single movement is spelled out in columns, so that SQL can select on it. Any other transaction is in the
//! column `tx`, as JSON.

use std::{
    collections::{HashMap, HashSet},
    io,
};

use bytes::Bytes;
use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Date, Detail, Movement, Note, Operation, Outcome, Price, Reason,
    Seq, Status, Transaction, json,
};
use keelhaul_protocol::{
    RequestId, Timestamp,
    history::{Entry, ExecutedBundle},
    log::{Reference, StreamId},
};
use keelhaul_store::VenueStore;

use super::{file_key, findings::Findings};
use crate::{
    index::Span,
    parquet_file::{Column, FileReader, FileWriter, Kind, Lifetime, NULL, ParquetFiles, Rows, damaged},
    settings::Sizes,
    tail::Tail,
};

const COLUMNS: &[Column] = &[
    Column::new("seq", Kind::Rising),
    Column::new("time", Kind::Time),
    Column::new("date", Kind::Date),
    Column::new("by", Kind::Repeating),
    Column::new("amount", Kind::Scattered),
    // Whose stream or id it is. That is the venue if it submitted for another broker.
    Column::nullable("stream_broker", Kind::Repeating),
    Column::nullable("number", Kind::Scattered),
    Column::nullable("piece_of", Kind::Repeating),
    Column::nullable("member", Kind::Repeating),
    Column::nullable("charge", Kind::Scattered),
    // A movement's asset, who gives it, who gets it, the quantity that the transaction states, and its price.
    Column::nullable("asset", Kind::Repeating),
    Column::nullable("from_account", Kind::Scattered),
    Column::nullable("to_account", Kind::Scattered),
    Column::nullable("quantity", Kind::Scattered),
    Column::nullable("price", Kind::Scattered),
    Column::new("op", Kind::Word),
    Column::new("status", Kind::Word),
    Column::nullable("stream", Kind::Text),
    Column::nullable("tx", Kind::Text),
    // What else execution found: see `Findings`.
    Column::nullable("members", Kind::Text),
    Column::nullable("id", Kind::Text),
    // Why a rule stopped it.
    Column::nullable("reason", Kind::Text),
    // Older files lack these three. The last is `ledger` if a recovery from there has lost the others.
    Column::nullable("reference", Kind::Text),
    Column::nullable("memo", Kind::Text),
    Column::nullable("recovered_from", Kind::Word),
];
pub(super) type Table = Rows<15, 10>;

pub(crate) fn key(first: Seq) -> String {
    file_key("transactions", first)
}

pub(crate) fn open(files: &ParquetFiles, first: Seq) -> io::Result<FileReader> {
    files.open(key(first), COLUMNS)
}

pub(crate) struct Writer {
    file: FileWriter<15, 10>,
    group_rows: usize,
    /// The streams that occur in the row group that is being filled.
    streams: HashMap<BrokerId, HashSet<String>>,
    /// The last id in that row group, with its broker and its text.
    id: Option<(BrokerId, RequestId, [u8; RequestId::TEXT_BYTES])>,
    /// The present row's `tx`.
    json: Vec<u8>,
}

impl Writer {
    pub fn new(store: &VenueStore) -> Self {
        let group_rows = Sizes::of(store).group_transactions;
        Self {
            file: FileWriter::new(COLUMNS, Lifetime::Long),
            group_rows,
            streams: HashMap::new(),
            id: None,
            json: Vec::new(),
        }
    }

    pub fn with_annexes(mut self, annexes: Vec<Bytes>) -> Self {
        self.file.annexes = annexes;
        self
    }

    /// Adds a row, and says whether it is the first of its stream or its id in its row group.
    ///
    /// No row group ends among the rows of one id, so that damage takes all of them or none.
    pub fn push(&mut self, entry: &Entry) -> bool {
        let last_id = self.id.as_ref().map(|&(broker, id, _)| (broker, id));
        if self.file.rows.len() >= self.group_rows && entry.id().is_none_or(|id| Some(id) != last_id) {
            self.file.end_group();
            self.streams.clear();
            self.id = None;
        }
        let (mut is_first, mut stream, mut id) = (false, None, None);
        match entry.reference {
            None => {}
            Some(Reference::Stream(StreamId { broker, name }, _)) => {
                let known = self.streams.entry(broker).or_default();
                is_first = !known.contains(name) && known.insert(name.to_owned());
                stream = Some(name.as_bytes());
            }
            Some(Reference::Id(broker, new) | Reference::Piece(broker, new, _)) => {
                self.id.take_if(|last| (last.0, last.1) != (broker, new));
                is_first = self.id.is_none();
                id = Some(&self.id.get_or_insert_with(|| (broker, new, new.text())).2[..]);
            }
        }
        let (movement, text) = match &entry.transaction.operation {
            Operation::Move(movement) => (spell_out(movement), None),
            _ => {
                self.json.clear();
                json::write(&entry.transaction, &mut self.json);
                ([NULL; 5], Some(&self.json[..]))
            }
        };
        let member = entry.failed_member().map_or(NULL, i64::from);
        let (charge, members) = match &entry.detail {
            None | Some(Detail::FailedMember(_) | Detail::Stopped(..)) => (NULL, None),
            Some(Detail::Charge(charge)) => (charge.0.cast_signed(), None),
            Some(Detail::Members(members)) => (NULL, Findings::Members(members.clone()).to_text()),
            Some(Detail::Recorded(recorded)) => (NULL, Findings::of(recorded).to_text()),
            &Some(Detail::FormerBroker(former_broker)) => (NULL, Findings::Moved { former_broker }.to_text()),
            Some(Detail::Unopened(it)) => {
                (NULL, Findings::Unopened { unopened: it.accounts(&entry.transaction).collect() }.to_text())
            }
        };
        let [asset, from, to, quantity, price] = movement;
        let numbers = [
            entry.seq.0.cast_signed(),
            entry.time.0.cast_signed(),
            entry.date.0.into(),
            entry.transaction.by.0.into(),
            entry.outcome.amount.0.cast_signed(),
            entry.reference.map_or(NULL, |reference| reference.broker().0.into()),
            entry
                .reference
                .as_ref()
                .and_then(Reference::stream)
                .map_or(NULL, |(_, number)| number.cast_signed()),
            entry.reference.and_then(|reference| reference.piece_of()).map_or(NULL, u64::cast_signed),
            member,
            charge,
            asset,
            from,
            to,
            quantity,
            price,
        ];
        let (op, status) = (entry.transaction.operation.name(), entry.outcome.status.name());
        let reason = entry.reason().map(|reason| reason.to_string());
        let recovered_from = matches!(entry.note, Note::Lost).then_some("ledger");
        let (reference, memo) = (entry.note.reference(), entry.note.memo());
        let [op, status, reason, reference, memo, recovered_from] =
            [Some(op), Some(status), reason.as_deref(), reference, memo, recovered_from]
                .map(|it| it.map(str::as_bytes));
        let texts =
            [op, status, stream, text, members.as_deref(), id, reason, reference, memo, recovered_from];
        self.file.push(numbers, texts);
        is_first
    }

    pub fn finish(mut self, store: &VenueStore, span: Span, tail: &Tail) -> (String, Bytes) {
        self.file.revocation_count =
            tail.bundle_of(span.last).expect("the tail holds the span").revocation_count;
        self.file.finish(store, key(span.first), span.last)
    }
}

fn spell_out(movement: &Movement) -> [i64; 5] {
    let (from, to, quantity, price) = match *movement {
        Movement::Transfer { from, to, amount, .. } => (Some(from), Some(to), amount, None),
        Movement::Sweep { from, to, keep, .. } => (Some(from), Some(to), keep, None),
        Movement::Trade { buyer, seller, quantity, price, .. } => {
            (Some(seller), Some(buyer), quantity, Some(price))
        }
        Movement::Subscribe { account, cash_amount, .. } => (None, Some(account), cash_amount, None),
        Movement::Redeem { account, units, .. } => (Some(account), None, units, None),
    };
    let [from, to] = [from, to].map(|account| account.map_or(NULL, |account| account.0.into()));
    let price = price.map_or(NULL, |price| price.0.cast_signed());
    [movement.asset().0.into(), from, to, quantity.0.cast_signed(), price]
}

fn movement_from(op: &str, [asset, from, to, quantity, price]: [i64; 5]) -> Option<Movement> {
    let (asset, from, to) = (AssetId(asset as u32), AccountId(from as u32), AccountId(to as u32));
    let (quantity, price) = (Amount(quantity.cast_unsigned()), Price(price.cast_unsigned()));
    Some(match op {
        "transfer" => Movement::Transfer { from, to, asset, amount: quantity },
        "sweep" => Movement::Sweep { from, to, asset, keep: quantity },
        "trade" => Movement::Trade { buyer: to, seller: from, asset, quantity, price },
        "subscribe" => Movement::Subscribe { account: to, asset, cash_amount: quantity },
        "redeem" => Movement::Redeem { account: from, asset, units: quantity },
        _ => return None,
    })
}

/// The entry that a row was made from.
fn entry_at(rows: &Table, row: usize) -> Option<Entry<'_>> {
    let [seq, time, date, by, amount, stream_broker, number, piece_of, member, charge, movement @ ..] =
        rows.numbers_at(row);
    let [op, status, stream, text, members, id, reason, own_reference, memo, recovered_from] =
        rows.texts.each_ref().map(|column| column[row].as_ref().and_then(|text| text.as_utf8().ok()));
    let transaction = match text {
        // It was checked when it was submitted, and a rule is slow to check again.
        Some(text) => serde_json::from_str::<json::Draft>(text).ok()?.unchecked(None).ok()?,
        None => {
            Transaction { by: BrokerId(by as u16), operation: Operation::Move(movement_from(op?, movement)?) }
        }
    };
    let mut detail = match (member, charge) {
        _ if reason.is_some() => {
            Some(Detail::Stopped(Reason::from_text(reason?)?, (member != NULL).then_some(member as u8)))
        }
        (NULL, NULL) => None,
        (NULL, charge) => Some(Detail::Charge(Amount(charge.cast_unsigned()))),
        (member, _) => Some(Detail::FailedMember(member as u8)),
    };
    if let Some(members) = members {
        detail = Some(serde_json::from_str::<Findings>(members).ok()?.into_detail(&transaction, detail)?);
    }
    let (broker, number) = (BrokerId(stream_broker as u16), number.cast_unsigned());
    let reference = match (stream, id) {
        (Some(name), _) => Some(Reference::Stream(StreamId { broker, name }, number)),
        (_, Some(id)) if piece_of == NULL => Some(Reference::Id(broker, id.parse().ok()?)),
        (_, Some(id)) => Some(Reference::Piece(broker, id.parse().ok()?, piece_of.cast_unsigned())),
        _ => None,
    };
    Some(Entry {
        seq: Seq(seq.cast_unsigned()),
        time: Timestamp(time.cast_unsigned()),
        date: Date(date as u32),
        transaction,
        outcome: Outcome { status: status?.parse::<Status>().ok()?, amount: Amount(amount.cast_unsigned()) },
        detail,
        reference,
        note: recovered_from.map_or(Note::new(own_reference, memo), |_| Note::Lost),
    })
}

/// Up to `limit` transactions from one that the file holds, as far as its row group goes.
pub(crate) fn read(file: &FileReader, from: Seq, limit: usize) -> io::Result<Vec<ExecutedBundle>> {
    let group = file.group_for((from.0.cast_signed(), i64::MAX));
    let rows: Table = file.read_group(group)?;
    let skipped = (from.0.cast_signed() - file.first_key(group).0) as usize;
    let entries: Option<Vec<_>> = (skipped..rows.len()).take(limit).map(|row| entry_at(&rows, row)).collect();
    match entries {
        Some(entries) if entries.first().is_some_and(|entry| entry.seq == from) => {
            Ok(entries.chunk_by(|a, b| a.time == b.time).map(ExecutedBundle::of).collect())
        }
        _ => Err(damaged(&file.key, format_args!("it does not hold transaction {from}"))),
    }
}

/// Every transaction of the file that begins with `first`.
pub(crate) fn read_all(files: &ParquetFiles, first: Seq) -> io::Result<Tail> {
    let (file, mut tail) = (open(files, first)?, Tail::empty_after(Seq(first.0 - 1)));
    while tail.end().0 + 1 < first.0 + file.row_count() {
        for bundle in read(&file, Seq(tail.end().0 + 1), usize::MAX)? {
            tail.push(bundle);
        }
    }
    Ok(tail)
}
