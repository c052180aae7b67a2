//! The instructions that were open at each day's close, and why, under `closes/` in the store.
//!
//! That depends on the whole state, so only execution can make it again, which is the archive's job. A close has a list for
//! each broker and one for the venue. They lie end to end in *parts*, and the *directory*, which is written last, says where.

mod lineage;
mod stored;

use std::{collections::BTreeMap, io, ops::Range};

use bytes::Bytes;
use keelhaul_clearing::{BrokerId, Packed, Seq, Sides};
use keelhaul_protocol::history::moment::{InstructionPage, PageQuery, Unsettled};
use keelhaul_store::{Fault, VenueStore, damaged, is_damage};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub use self::stored::{BadCloses, StoredCloses};
use crate::{
    moment::Budget,
    own_references::{self, Use},
    parquet_file::{decode, encode},
    view::HistoryView,
};

/// About 200 KB.
const PART_ROWS: usize = 8_192;
/// So many references are looked for at first, and then twice as many each time, while there is time.
const FIRST_LOOKUPS: usize = 128;

type Directory = BTreeMap<BrokerId, Range<u64>>;

/// A close's record. It has no proof until it is stored, so it outlasts any change of the store's key.
#[derive(Serialize, Deserialize)]
pub struct CloseRecord {
    /// The day's last transaction.
    pub at: Seq,
    /// The parts, and then the directory.
    pub objects: Vec<Bytes>,
}

impl CloseRecord {
    /// `open` has each instruction as the venue sees it after the transaction `at`, with its seller's and its buyer's broker.
    pub fn new(generation: u32, at: Seq, open: &[(Unsettled, [BrokerId; 2])]) -> Self {
        // Each list is in order of the reader's own account, as the index is.
        let mut listed = Vec::with_capacity(3 * open.len());
        for (place, &(Unsettled { id, .. }, [seller, buyer])) in open.iter().enumerate() {
            let readers = [(BrokerId::VENUE, id.seller), (seller, id.seller), (buyer, id.buyer)];
            let is_new = |&nth: &usize| readers[..nth].iter().all(|it| it.0 != readers[nth].0);
            listed.extend((0..3).filter(is_new).map(|nth| (readers[nth].0, readers[nth].1, place as u32)));
        }
        listed.sort_unstable();
        let mut directory = Directory::new();
        for (row, &(reader, ..)) in (0..).zip(&listed) {
            directory.entry(reader).or_insert(row..row).end += 1;
        }
        let as_seen = |&(reader, account, place): &(BrokerId, _, u32)| {
            let (it, [seller, buyer]) = open[place as usize];
            let carrier = |account| if account == it.id.seller { seller } else { buyer };
            let shortfall =
                it.shortfall.filter(|it| [BrokerId::VENUE, carrier(it.account)].contains(&reader));
            Unsettled { account, shortfall, ..it }
        };
        let parts = listed
            .chunks(PART_ROWS)
            .map(|rows| object(generation, &Packed::from_iter(rows.iter().map(as_seen))));
        Self { at, objects: parts.chain([object(generation, &directory)]).collect() }
    }

    /// Every archive stores the same bytes, so any number may do so at once.
    pub fn store(&self, store: &VenueStore) -> io::Result<()> {
        let Some((directory, parts)) = self.objects.split_last() else { return Ok(()) };
        if !parts.is_empty() {
            let keys = (0..).map(|part| part_key(self.at, part));
            store.put_all(
                keys.zip(parts).map(|(key, it)| (key.clone(), store.with_proof(&key, it))).collect(),
            )?;
        }
        store.private().put(&directory_key(self.at), directory.clone())
    }

    /// Whether the store has a record that counts for its generation, with all its parts. It reads them.
    pub fn is_in(store: &VenueStore, at: Seq) -> io::Result<bool> {
        let Some(directory) = read_directory(store, at)? else { return Ok(false) };
        let row_count = directory.values().map(|list| list.end).max().unwrap_or(0);
        for part in 0..row_count.div_ceil(PART_ROWS as u64) {
            if read::<Packed<Unsettled>>(store, &part_key(at, part), at)?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

fn directory_key(at: Seq) -> String {
    format!("closes/{:016}", at.0)
}

fn part_key(at: Seq, part: u64) -> String {
    format!("{}-{part:06}", directory_key(at))
}

fn object(generation: u32, value: &impl Serialize) -> Bytes {
    encode(&(generation, value)).into()
}

/// Damage is an error, since it says nothing of what the object held.
fn if_present<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    read.map(Some)
        .or_else(|error| if Fault::of(&error) == Some(Fault::Missing) { Ok(None) } else { Err(error) })
}

/// There is none if it is missing, or of a history that a recovery gave up.
fn read<T: DeserializeOwned>(store: &VenueStore, key: &str, at: Seq) -> io::Result<Option<T>> {
    let Some(bytes) = if_present(store.private().get(key))? else { return Ok(None) };
    let (generation, value) = decode(key, &bytes)?;
    Ok(lineage::is_kept(store, generation, at)?.then_some(value))
}

fn read_directory(store: &VenueStore, at: Seq) -> io::Result<Option<Directory>> {
    if at == Seq(0) { Ok(Some(Directory::new())) } else { read(store, &directory_key(at), at) }
}

/// A page of a carrier's list, from the row that the query's `from` counts. There is none if the store lacks both the record
/// and the transactions to make it from. Any other that cannot be read is an error, until it has been made again.
pub(crate) fn page(view: &HistoryView, query: PageQuery) -> io::Result<Option<InstructionPage>> {
    let found = read_page(view, query);
    if found.as_ref().map_or_else(is_damage, Option::is_none) {
        view.bad_closes.note_wanted(query.at);
    }
    match found? {
        None if !view.bad_closes.is_lost(query.at) => {
            Err(io::Error::other(format!("{} is yet to be made again", directory_key(query.at))))
        }
        page => Ok(page),
    }
}

fn read_page(view: &HistoryView, query: PageQuery) -> io::Result<Option<InstructionPage>> {
    let (store, PageQuery { at, carrier, .. }) = (&view.files.store, query);
    let budget = Budget::new(&view.files);
    let Some(list) = read_directory(store, at)?.map(|it| it.get(&carrier).cloned().unwrap_or_default())
    else {
        return Ok(None);
    };
    let (first, mut page) = (list.start.saturating_add(query.from.0), InstructionPage::default());
    if first >= list.end {
        return Ok(Some(page));
    }
    let (part, skipped) = (first / PART_ROWS as u64, first as usize % PART_ROWS);
    let key = part_key(at, part);
    let rows: Packed<Unsettled> =
        read(store, &key, at)?.ok_or_else(|| damaged(&key, "its close needs it"))?;
    let rows =
        Vec::from_iter(rows.iter().skip(skipped).take((list.end - first).min(query.limit.into()) as usize));

    while page.rows.len() < rows.len() && (page.rows.is_empty() || !budget.is_spent()) {
        let rest = &rows[page.rows.len()..];
        let some = &rest[..rest.len().min(page.rows.len().max(FIRST_LOOKUPS))];
        // The venue has a reference of its own only where it made the instruction, or may have matched it.
        let may_have = |Unsettled { instruction, .. }: &&Unsettled| {
            carrier != BrokerId::VENUE || instruction.maker == carrier || instruction.agreed == Sides::BOTH
        };
        let used = |it: &Unsettled| Use { id: it.id, side: it.account, before: Seq(at.0 + 1) };
        let uses = Vec::from_iter(some.iter().filter(may_have).map(used));
        let mut references = own_references::find(view, &uses, carrier)?.into_iter();
        page.rows.extend(some.iter().map(|it| (*it, may_have(&it).then(|| references.next()?).flatten())));
    }
    let end = first + page.rows.len() as u64;
    page.next = (end < list.end).then(|| end - list.start);
    Ok(Some(page))
}

#[test]
fn the_format_is_pinned() {
    let schema = keelhaul_golden::Schema::default().with::<Directory>("a close's directory");
    schema.with::<Unsettled>("a row of its parts").assert_pinned("history-close");
}
