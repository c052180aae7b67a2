//! Entries of the log, shown to each broker as far as it may see them.
//!
//! A broker sees an entry if it submitted it, or is among the entry's [`Audience`]. If it did not submit it, it sees
//! only an [`Excerpt`]. The venue sees everything.

mod excerpt;
mod lazy;
mod sheet;
pub mod soundness;

use std::sync::Arc;

use keelhaul_api_types as rpc;
use keelhaul_clearing::{BrokerId, Detail, Note, Operation, Seq, SettledLeg, Status};
use keelhaul_protocol::{
    history::{Audience, Entry, ExecutedBundle},
    log::Reference,
};
use rustc_hash::FxHashMap;

use self::excerpt::{Excerpt, Reader};
pub use self::{
    lazy::LazyEntries,
    sheet::{Sheet, shown_leg},
};
use crate::{
    caller::Form,
    directory::{Carriers, Known},
};

/// An archive is asked for this many at a time, which take a few milliseconds to sort out.
pub const STRETCH_ENTRIES_MAX: u64 = 8_192;
/// So many entries are shown in about a millisecond, and so many of their accounts looked up. One `issue` may have 1,000.
const QUICK_ENTRIES_MAX: usize = 1_000;
pub const QUICK_PARTIES_MAX: usize = 20_000;

/// The entries of some consecutive transactions, sorted out by who may see them. A transaction's *place* counts from the first.
#[derive(Default)]
pub struct Stretch {
    first: Seq,
    /// For each transaction, how many of the `entries` come before its own.
    ranks: Vec<u32>,
    /// If it has only what some brokers may see, those, in order.
    readers: Option<Arc<[BrokerId]>>,
    /// Each without its reference and its note, which are beside it.
    entries: Vec<(Entry<'static>, Option<Reference>, Note)>,
    /// For each broker but the venue, the places of the entries that it sees.
    visible: FxHashMap<BrokerId, Vec<u32>>,
    /// The places of those that every broker sees.
    public: Vec<u32>,
    /// The places of each `set_price` that is `ok`. Every key may read marks, but a feed has them only if it asks.
    marks: Vec<u32>,
    carriers: Carriers,
    /// How many accounts its entries name or touch, with repeats.
    party_count: usize,
}

/// The entries of these bundles from one on.
pub fn entries_from(bundles: &[ExecutedBundle], from: Seq) -> impl Iterator<Item = Entry<'_>> {
    bundles.iter().flat_map(ExecutedBundle::entries).skip_while(move |entry| entry.seq < from)
}

impl Stretch {
    /// One that is yet to get so many entries, from `first` on.
    pub fn new(first: Seq, count: usize, carriers: Carriers) -> Self {
        Self { first, entries: Vec::with_capacity(count), carriers, ..Self::default() }
    }

    /// Says that it goes up to `end`, and has all that these brokers may see.
    pub fn end_for(&mut self, end: Seq, readers: Arc<[BrokerId]>) {
        self.ranks.resize((end.0 - self.first.0) as usize, self.entries.len() as u32);
        self.readers = Some(readers).filter(|_| self.entries.len() < self.ranks.len());
    }

    /// Whether it has all that a broker may see.
    pub fn serves(&self, broker: BrokerId) -> bool {
        let is_reader =
            |readers: &Arc<[_]>| broker != BrokerId::VENUE && readers.binary_search(&broker).is_ok();
        self.readers.as_ref().is_none_or(is_reader)
    }

    /// Sorts out its next entries for about a millisecond, and says whether there may be more. All that they need must be `known`.
    pub fn add_some<'a>(&mut self, mut entries: impl Iterator<Item = Entry<'a>>, known: &Known) -> bool {
        let enough = self.party_count + QUICK_PARTIES_MAX;
        entries.any(|entry| {
            self.add(entry, known);
            self.party_count > enough
        })
    }

    fn add(&mut self, entry: Entry<'_>, known: &Known) {
        assert!(entry.seq >= self.end(), "entries come in order");
        let place = (entry.seq.0 - self.first.0) as u32;
        self.ranks.resize(place as usize + 1, self.entries.len() as u32);
        let mut admit = |broker| {
            if broker != BrokerId::VENUE {
                let places: &mut Vec<_> = self.visible.entry(broker).or_default();
                if places.last() != Some(&place) {
                    places.push(place);
                }
            }
        };
        admit(entry.transaction.by);
        entry.moved().into_iter().for_each(|moved| admit(moved.from));
        entry.for_each_party(
            |asset| known.terms(asset),
            |(first, count)| {
                self.party_count += count as usize;
                first
                    .range(count)
                    .filter_map(|account| self.carriers.broker(account, &entry, known))
                    .for_each(&mut admit)
            },
        );
        self.public.extend((entry.audience() == Audience::Everyone).then_some(place));
        let is_mark = matches!(entry.transaction.operation, Operation::SetPrice { .. });
        self.marks.extend((is_mark && entry.outcome.status == Status::Ok).then_some(place));
        let Entry { seq, time, date, transaction, outcome, detail, reference, note } = entry;
        let entry =
            Entry { seq, time, date, transaction, outcome, detail, reference: None, note: Note::None };
        self.entries.push((entry, reference.as_ref().map(Reference::owned), note.owned()));
    }

    /// Whether all of it can be shown on a thread that serves everybody.
    pub fn is_quick_to_show(&self) -> bool {
        self.entries.len() <= QUICK_ENTRIES_MAX && self.party_count <= QUICK_PARTIES_MAX
    }

    /// How many transactions it covers.
    pub fn len(&self) -> u64 {
        self.ranks.len() as u64
    }

    /// How many plain entries take as much memory. A payment to a range of holders may keep thousands of legs,
    /// and an `issue` the brokers of a thousand accounts.
    pub fn weight(&self) -> u64 {
        let legs = self.entries.iter().map(|(entry, ..)| match &entry.detail {
            Some(Detail::Recorded(recorded)) => recorded.legs.len() + entry.transaction.items().len(),
            _ => entry.transaction.items().len(),
        });
        let places = self.visible.values().map(Vec::capacity).sum::<usize>() + self.ranks.capacity();
        let texts = self.entries.iter().flat_map(|(.., note)| note.borrowed().fields());
        let bytes = texts.map(|(_, text)| text.len()).sum::<usize>()
            + legs.sum::<usize>() * size_of::<SettledLeg>()
            + places * size_of::<u32>()
            + self.carriers.size_bytes();
        (self.entries.len().max(1) + bytes / size_of::<Entry>()) as u64
    }

    pub fn holds(&self, seq: Seq) -> bool {
        (self.first..self.end()).contains(&seq)
    }

    /// The transaction after its last.
    pub fn end(&self) -> Seq {
        Seq(self.first.0 + self.len())
    }

    /// The first transaction from `from` on that a broker sees here.
    pub fn next_visible(&self, broker: BrokerId, from: Seq) -> Option<Seq> {
        self.in_feed(broker, from, false).next()
    }

    /// The transactions from `from` on that are in a broker's feed, which may have asked for the marks too.
    pub fn in_feed(&self, broker: BrokerId, from: Seq, with_marks: bool) -> impl Iterator<Item = Seq> {
        let start = from.0.saturating_sub(self.first.0).min(self.len()) as u32;
        let marks = if with_marks { &self.marks[..] } else { &[] };
        let mut lists = [self.visible.get(&broker).map_or(&[][..], Vec::as_slice), &self.public, marks]
            .map(|places| &places[places.partition_point(|&place| place < start)..]);
        let mut all = start..self.len() as u32;
        let places = std::iter::from_fn(move || {
            if broker == BrokerId::VENUE {
                return all.next();
            }
            let next = *lists.iter().filter_map(|places| places.first()).min()?;
            lists = lists.map(|places| places.strip_prefix(&[next]).unwrap_or(places));
            Some(next)
        });
        places.map(|place| Seq(self.first.0 + u64::from(place)))
    }

    /// How many of its entries a broker sees, leaving out those that everybody does.
    pub fn count_for(&self, broker: BrokerId) -> usize {
        if broker == BrokerId::VENUE {
            self.entries.len()
        } else {
            self.visible.get(&broker).map_or(0, Vec::len)
        }
    }

    /// The legs of one of its entries that a broker sees.
    pub fn legs(&self, seq: Seq, broker: BrokerId, known: &Known) -> Vec<rpc::Leg> {
        let mut legs = Vec::new();
        self.reader(seq, broker, known).for_each_leg(|leg| legs.push(shown_leg(leg)));
        legs
    }

    fn entry(&self, seq: Seq) -> &(Entry<'static>, Option<Reference>, Note) {
        let found = &self.entries[self.ranks[(seq.0 - self.first.0) as usize] as usize];
        assert_eq!(found.0.seq, seq, "a stretch has every entry that its readers see");
        found
    }

    fn reader<'a>(&'a self, seq: Seq, broker: BrokerId, known: &'a Known) -> Reader<'a> {
        let (entry, _, note) = self.entry(seq);
        Reader { broker, entry, note: note.borrowed(), carriers: &self.carriers, known }
    }

    /// The note of one of its entries, if a broker may see that.
    pub fn note<'a>(&'a self, seq: Seq, broker: BrokerId, known: &'a Known) -> Note<&'a str> {
        self.reader(seq, broker, known).visible_note()
    }

    /// One of its entries, for a broker that sees it.
    pub fn show(&self, seq: Seq, broker: BrokerId, form: Form, known: &Known) -> rpc::LogEntry {
        let mut sheet = Sheet::default();
        self.show_on(&mut sheet, seq, broker, form, known);
        sheet.into_entry()
    }

    /// The same, for one of many in one form.
    pub fn show_on<'a>(
        &self,
        sheet: &'a mut Sheet,
        seq: Seq,
        broker: BrokerId,
        form: Form,
        known: &Known,
    ) -> &'a rpc::LogEntry {
        sheet.write(self.reader(seq, broker, known), self.entry(seq).1.as_ref(), form)
    }

    /// As [`Self::show`], but only the transaction and its result.
    pub fn show_briefly(&self, seq: Seq, broker: BrokerId, form: Form, known: &Known) -> rpc::LogEntry {
        sheet::brief(seq, &Excerpt::of(self.reader(seq, broker, known)), form)
    }
}

/// An entry's whole transaction and its result, for the venue.
pub fn brief(entry: &Entry, form: Form) -> rpc::LogEntry {
    sheet::brief(entry.seq, &Excerpt::whole(entry), form)
}

/// How many items of an answer take as long to encode as these entries.
pub fn item_count(entries: &[rpc::LogEntry]) -> usize {
    const BYTES_PER_ITEM: usize = 1 << 10;
    entries.iter().map(|entry| size_bytes(entry).div_ceil(BYTES_PER_ITEM)).sum()
}

/// More than an entry takes, in JSON or in gRPC.
pub fn size_bytes(entry: &rpc::LogEntry) -> usize {
    const ENVELOPE_BYTES: usize = 128;
    const PARTICULARS_BYTES: usize = 176;
    const LEG_BYTES: usize = 112;
    let text_bytes = entry.tx.len() * if entry.transaction.is_some() { 2 } else { 1 };
    // Each character of a stream's name may be escaped.
    let stream_bytes = 2 * entry.stream.as_ref().map_or(0, String::len);
    let particulars = if entry.time.is_empty() { 0 } else { PARTICULARS_BYTES + stream_bytes };
    let reason_bytes = entry.reason.as_ref().map_or(0, |reason| 16 + reason.len());
    ENVELOPE_BYTES
        + reason_bytes
        + text_bytes
        + entry.packed.len()
        + entry.packed_note.len()
        + particulars
        + LEG_BYTES * entry.legs.len()
}

#[test]
fn a_feed_has_its_own_entries_the_public_ones_and_perhaps_the_marks_once_each_and_in_order() {
    use rand::prelude::*;
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..200 {
        let [own, public, marks] =
            [(); 3].map(|()| Vec::from_iter((0..20).filter(|_| random.random_bool(0.3))));
        let (broker, from, with_marks) =
            (BrokerId(random.random_range(0..3)), random.random_range(95..125), random.random());
        let is_seen = |place: &u32| {
            broker == BrokerId::VENUE
                || broker == BrokerId(1) && own.contains(place)
                || public.contains(place)
                || with_marks && marks.contains(place)
        };
        let due = (0..20).filter(is_seen).map(|place| Seq(100 + u64::from(place)));
        let due = Vec::from_iter(due.filter(|seq| seq.0 >= from));
        let visible = FxHashMap::from_iter([(BrokerId(1), own)]);
        let stretch =
            Stretch { first: Seq(100), ranks: vec![0; 20], visible, public, marks, ..Stretch::default() };
        assert_eq!(Vec::from_iter(stretch.in_feed(broker, Seq(from), with_marks)), due);
    }
}
