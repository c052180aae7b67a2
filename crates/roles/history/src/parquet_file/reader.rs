//! Reading single row groups from files in the store.

use std::{
    collections::{BTreeSet, VecDeque},
    hash::Hash,
    io,
    num::NonZero,
    sync::Arc,
    time::{Duration, Instant},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use keelhaul_store::{
    Fault, Object, Owner, PARALLEL_CALLS, Proof, SharedStore, Store, VenueStore, in_parallel, is_damage,
};
use lru::LruCache;
use parking_lot::Mutex;
use parquet::{
    column::reader::{ColumnReader, get_column_reader},
    errors::Result,
    file::{
        metadata::{ColumnChunkMetaData, ParquetMetaDataReader},
        serialized_reader::SerializedPageReader,
    },
    schema::types::SchemaDescriptor,
};

use super::{
    ANNEXES_KEY, Column, DIRECTORY_KEY, Directory, FILTERS_KEY, Group, Key, NULL, Rows, TRAILER_BYTES,
    damaged, decode, filter::Filter, footer_bytes, proof_place, writer::schema,
};
use crate::tables::search::Searches;

/// How a file begins.
const MAGIC: &[u8] = b"PAR1";
/// One read of a file's end nearly always brings its whole footer, unless that has filters.
const FOOTER_GUESS_BYTES: u64 = 128 << 10;
/// A directory takes up to 16 KB, so these take up to 64 MB.
const DIRECTORIES_KEPT: NonZero<usize> = NonZero::new(4096).unwrap();
/// A file's filters usually take 300 KB. Those that find no room are not fetched again, as that would cost more than they save.
const FILTER_BYTES_KEPT: usize = 192 << 20;
/// A broker that asks for its accounts' statements one after another needs the same row group of each run again and
/// again. One takes about 70 KB.
const GROUPS_KEPT: NonZero<usize> = NonZero::new(256).unwrap();
const KEPT_GROUP_BYTES_MAX: u64 = 256 << 10;
/// How much of a file a scan fetches at once. A merge has that much in memory for each of its inputs.
const SCAN_BYTES: u64 = 2 << 20;
/// A read that takes longer than this has most likely waited for a network or a disk.
const QUICK_READ: Duration = Duration::from_millis(3);
/// The same if the store is known to be distant. Only what is in memory comes sooner.
const QUICK_DISTANT_READ: Duration = Duration::from_micros(500);

/// The store, with what was read from it lately. No file ever changes, so that stays true.
#[derive(Clone)]
pub(crate) struct ParquetFiles {
    pub store: VenueStore,
    directories: Arc<Mutex<LruCache<String, Arc<Directory>>>>,
    /// By file and by offset.
    groups: Arc<Mutex<LruCache<(String, u64), Bytes>>>,
    pub searches: Arc<Searches>,
    /// The keys of files that have failed a read.
    suspects: Arc<Mutex<BTreeSet<String>>>,
    checks_proofs: bool,
}

/// A file whose directory is at hand.
pub(crate) struct FileReader {
    files: ParquetFiles,
    pub key: String,
    columns: &'static [Column],
    directory: Arc<Directory>,
}

impl ParquetFiles {
    pub fn new(store: VenueStore) -> Self {
        Self {
            store,
            directories: Arc::new(LruCache::new(DIRECTORIES_KEPT).into()),
            groups: Arc::new(LruCache::new(GROUPS_KEPT).into()),
            searches: Arc::default(),
            suspects: Arc::default(),
            checks_proofs: true,
        }
    }

    /// For a reader who lacks the venue's key, and has another way to tell that the rows are true.
    pub fn unproven(store: SharedStore) -> Self {
        let nobody = Owner { venue: String::new(), generation: 0, key: [0; _] };
        Self { checks_proofs: false, ..Self::new(VenueStore::new(store, nobody).for_reading(0)) }
    }

    /// The same store and the same suspects, with caches of its own.
    pub fn uncached(&self) -> Self {
        Self { suspects: self.suspects.clone(), ..Self::new(self.store.clone()) }
    }

    /// Reads something of each item. Once a read is slow the others overlap, but a quick one costs less than a thread does.
    pub fn read_each<'a, Item: Sync, T: Send>(
        &self,
        items: &'a [Item],
        read: impl Fn(&'a Item) -> T + Sync,
    ) -> impl Iterator<Item = T> {
        let (mut rest, mut at_once) = (items, 1);
        let quick = if self.store.is_distant() { QUICK_DISTANT_READ } else { QUICK_READ };
        let batches = std::iter::from_fn(move || {
            let (began, items) = (Instant::now(), rest.split_off(..at_once.min(rest.len()).max(1))?);
            let found = Vec::from_iter(in_parallel(&self.store, items, &read));
            if began.elapsed() > quick && !self.store.is_simulated() {
                at_once = PARALLEL_CALLS;
            }
            Some(found)
        });
        batches.flatten()
    }

    /// A file that has failed a read.
    pub fn take_suspect(&self) -> Option<String> {
        let suspect = self.suspects.lock().pop_first()?;
        // It may have been made again since its directory was read.
        self.forget();
        Some(suspect)
    }

    fn note_failure(&self, key: &str, error: &io::Error) {
        if is_damage(error) || matches!(Fault::of(error), Some(Fault::Refused | Fault::BadSector)) {
            self.suspects.lock().insert(key.to_owned());
        }
    }

    pub fn open(&self, key: String, columns: &'static [Column]) -> io::Result<FileReader> {
        let directory = cached(&self.directories, key.clone(), || {
            let directory = self.directory_in(&key, &self.read_end(&key)?)?;
            if directory.filter_bytes > 0 {
                self.drop_filters_beyond(FILTER_BYTES_KEPT.saturating_sub(directory.filter_bytes));
            }
            Ok(directory)
        });
        let directory = directory.inspect_err(|error| self.note_failure(&key, error))?;
        Ok(FileReader { files: self.clone(), key, columns, directory })
    }

    /// Whether a sorted file is known, without a call to the store, to have no row whose first column has a value.
    pub fn is_known_to_lack(&self, file: &str, value: i64) -> bool {
        let Some(directory) = self.directories.lock().get(file).cloned() else { return false };
        let (groups, filters) = (&directory.groups, directory.filters.read());
        let first = groups.partition_point(|group| group.first_key.0 < value).saturating_sub(1);
        let end = groups.partition_point(|group| group.first_key.0 <= value);
        (first..end).all(|group| filters.get(group).is_some_and(|filter| !filter.may_hold(value)))
    }

    /// Those of the files that were used last stay.
    fn drop_filters_beyond(&self, bytes_max: usize) {
        let mut bytes = 0;
        for (_, directory) in self.directories.lock().iter().filter(|(_, it)| !it.filters.read().is_empty()) {
            bytes += directory.filter_bytes;
            if bytes > bytes_max {
                *directory.filters.write() = Vec::new();
            }
        }
    }

    /// Forgets all that was read. A store that has lost files may come to hold others under their names.
    pub fn forget(&self) {
        self.directories.lock().clear();
        self.groups.lock().clear();
        self.searches.opening_counts.lock().clear();
        self.searches.marks.lock().clear();
    }

    /// Reads a whole file, fails unless every byte of it is as it was written, and gives its size.
    pub fn check(&self, key: &str) -> io::Result<u64> {
        let file = self.store.get(key)?;
        let is_intact = |group: &Group| {
            let range = group.range();
            file.get(range.start as usize..range.end as usize)
                .is_some_and(|it| blake3::hash(it) == group.hash)
        };
        let groups = &self.directory_in(key, &file)?.groups;
        let end = groups.last().map_or(MAGIC.len() as u64, |last| last.range().end) as usize
            + footer_bytes(&file).unwrap_or(0);
        if file.starts_with(MAGIC) && groups.iter().all(is_intact) && end == file.len() {
            return Ok(file.len() as u64);
        }
        Err(damaged(key, "it differs from what its footer says"))
    }

    /// Enough of a file to hold its footer.
    fn read_end(&self, key: &str) -> io::Result<Bytes> {
        let size = self.store.size(key)?;
        if size <= TRAILER_BYTES as u64 {
            return Err(damaged(key, "it is cut short"));
        }
        let mut end = self.store.get_range(key, size.saturating_sub(FOOTER_GUESS_BYTES)..size)?;
        if let Some(wanted) = footer_bytes(&end).filter(|&wanted| wanted > end.len() && wanted as u64 <= size)
        {
            end = self.store.get_range(key, size - wanted as u64..size)?;
        }
        Ok(end)
    }

    /// The directory of a file that ends with these bytes.
    fn directory_in(&self, key: &str, end: &[u8]) -> io::Result<Arc<Directory>> {
        let [directory, filters] = self.footer_entries(key, end, [DIRECTORY_KEY, FILTERS_KEY])?;
        let mut directory: Directory =
            decode(key, &directory.ok_or_else(|| damaged(key, "its footer has no directory"))?)?;
        let filters: Vec<Filter> = filters.map_or(Ok(Vec::new()), |filters| decode(key, &filters))?;
        directory.filter_bytes = filters.iter().map(Filter::size_bytes).sum();
        directory.filters = filters.into();
        self.store.ensure_kept(key, directory.generation, directory.last.0).map(|()| Arc::new(directory))
    }

    /// Nothing is parsed before the proof has been checked.
    fn footer_entries<const N: usize>(
        &self,
        key: &str,
        end: &[u8],
        names: [&str; N],
    ) -> io::Result<[Option<Vec<u8>>; N]> {
        let take_proof = || {
            let mut footer = end[end.len().checked_sub(footer_bytes(end)?)?..].to_vec();
            let place = proof_place(&footer)?;
            let proof = blake3::Hash::from_hex(&footer[place.clone()]).ok()?;
            footer[place].fill(b'0');
            Some((footer, proof))
        };
        let (footer, proof) = take_proof().ok_or_else(|| damaged(key, "it has no footer with a proof"))?;
        if self.checks_proofs {
            self.store.verify(key, &footer, proof.as_bytes())?;
        }
        let footer = ParquetMetaDataReader::decode_metadata(&footer[..footer.len() - TRAILER_BYTES])
            .map_err(|error| damaged(key, error))?;
        let entries = footer.file_metadata().key_value_metadata().map_or(&[][..], Vec::as_slice);
        let value_of = |name| entries.iter().find(|entry| entry.key == name)?.value.as_ref();
        Ok(names.map(|name| BASE64_STANDARD.decode(value_of(name)?).ok()))
    }
}

/// Whatever in an object of any kind may be its proof: its last bytes, and what its footer has. Nothing is checked.
pub fn proofs_in(store: &VenueStore, object: &Object) -> io::Result<Vec<Proof>> {
    let Some(start) = object.size.checked_sub(size_of::<Proof>() as u64) else { return Ok(Vec::new()) };
    let last = store.get_range(&object.key, start..object.size)?;
    let end =
        last.ends_with(MAGIC).then(|| ParquetFiles::new(store.clone()).read_end(&object.key)).transpose()?;
    let in_footer = end.and_then(|end| blake3::Hash::from_hex(&end[proof_place(&end)?]).ok());
    Ok(last.last_chunk().copied().into_iter().chain(in_footer.map(Proof::from)).collect())
}

/// No lock is held while `load` runs, so two threads may both load one value.
pub(crate) fn cached<K: Hash + Eq, V: Clone>(
    cache: &Mutex<LruCache<K, V>>,
    key: K,
    load: impl FnOnce() -> io::Result<V>,
) -> io::Result<V> {
    let known = cache.lock().get(&key).cloned();
    known.map_or_else(|| load().inspect(|value| _ = cache.lock().put(key, value.clone())), Ok)
}

impl Group {
    fn range(&self) -> std::ops::Range<u64> {
        self.offset..self.offset + self.column_bytes.iter().copied().map(u64::from).sum::<u64>()
    }
}

impl FileReader {
    /// Only a recovery needs them, so they are not kept with the directory.
    pub fn annexes(&self) -> io::Result<Vec<Bytes>> {
        let [entry] =
            self.files.footer_entries(&self.key, &self.files.read_end(&self.key)?, [ANNEXES_KEY])?;
        entry.map_or(Ok(Vec::new()), |entry| decode(&self.key, &entry))
    }

    pub fn group_count(&self) -> usize {
        self.directory.groups.len()
    }

    pub fn row_count(&self) -> u64 {
        self.directory.groups.iter().map(|group| u64::from(group.rows)).sum()
    }

    pub fn first_key(&self, group: usize) -> Key {
        self.directory.groups[group].first_key
    }

    /// The last row group that begins at or before a key, or else the first.
    pub fn group_for(&self, key: Key) -> usize {
        self.directory.groups.partition_point(|group| group.first_key <= key).saturating_sub(1)
    }

    pub fn read_group<const NUMBERS: usize, const TEXTS: usize>(
        &self,
        number: usize,
    ) -> io::Result<Rows<NUMBERS, TEXTS>> {
        self.read_rows(number, None)
    }

    /// A row group's rows, or only those whose first column has a value. For that the table must be sorted, and have no text.
    pub fn read_rows<const NUMBERS: usize, const TEXTS: usize>(
        &self,
        number: usize,
        only: Option<i64>,
    ) -> io::Result<Rows<NUMBERS, TEXTS>> {
        let lacks = |only| self.directory.filters.read().get(number).is_some_and(|it| !it.may_hold(only));
        if only.is_some_and(lacks) {
            return Ok(Rows::default());
        }
        self.read(number, only, |_| true)
    }

    /// Some columns of a row group. The others stay empty.
    pub fn read_columns<const NUMBERS: usize, const TEXTS: usize>(
        &self,
        number: usize,
        names: &[&str],
    ) -> io::Result<Rows<NUMBERS, TEXTS>> {
        self.read(number, None, |column| names.contains(&column.name))
    }

    fn read<const NUMBERS: usize, const TEXTS: usize>(
        &self,
        number: usize,
        only: Option<i64>,
        is_wanted: impl Fn(&Column) -> bool,
    ) -> io::Result<Rows<NUMBERS, TEXTS>> {
        let group = &self.directory.groups[number];
        let load = || self.verified(number, self.files.store.get_range(&self.key, group.range())?);
        // A row group of transactions that install rules can be a thousand times as large as others.
        let bytes = match group.range().end - group.offset {
            ..=KEPT_GROUP_BYTES_MAX => cached(&self.files.groups, (self.key.clone(), group.offset), load),
            _ => load(),
        };
        let bytes = bytes.inspect_err(|error| self.files.note_failure(&self.key, error))?;
        self.decode(group, bytes, only, &is_wanted).map_err(|error| damaged(&self.key, error))
    }

    /// The bytes of one row group and of some that follow it, in one call to the store.
    pub fn fetch_from(&self, first: usize) -> io::Result<VecDeque<Bytes>> {
        let groups = &self.directory.groups[first..];
        let start = groups[0].offset;
        let groups = &groups[..groups.partition_point(|group| group.offset - start < SCAN_BYTES)];
        let fetch = || -> io::Result<_> {
            let mut bytes =
                self.files.store.get_range(&self.key, start..groups[groups.len() - 1].range().end)?;
            let sizes = groups.iter().map(|group| (group.range().end - group.offset) as usize);
            (first..).zip(sizes).map(|(number, size)| self.verified(number, bytes.split_to(size))).collect()
        };
        fetch().inspect_err(|error| self.files.note_failure(&self.key, error))
    }

    /// The rows of a row group that was [fetched](Self::fetch_from).
    pub fn rows_in<const NUMBERS: usize>(&self, number: usize, bytes: Bytes) -> io::Result<Rows<NUMBERS, 0>> {
        let group = &self.directory.groups[number];
        self.decode(group, bytes, None, &|_| true).map_err(|error| damaged(&self.key, error))
    }

    fn verified(&self, number: usize, bytes: Bytes) -> io::Result<Bytes> {
        let group = &self.directory.groups[number];
        let lacking = self.columns.get(group.column_bytes.len()..);
        let is_of_table = lacking.is_some_and(|columns| columns.iter().all(|column| column.is_nullable));
        if blake3::hash(&bytes) != group.hash || !is_of_table {
            return Err(damaged(&self.key, format_args!("the hash of row group {number} is wrong")));
        }
        Ok(bytes)
    }

    fn decode<const NUMBERS: usize, const TEXTS: usize>(
        &self,
        group: &Group,
        mut bytes: Bytes,
        only: Option<i64>,
        is_wanted: &dyn Fn(&Column) -> bool,
    ) -> Result<Rows<NUMBERS, TEXTS>> {
        let (schema, mut skipped, mut count) =
            (SchemaDescriptor::new(schema(self.columns)), 0, group.rows as usize);
        let mut rows = Rows::default();
        for (place, &size) in group.column_bytes.iter().enumerate() {
            let own = bytes.split_to(size as usize);
            if !is_wanted(&self.columns[place]) {
                continue;
            }
            let chunk = ColumnChunkMetaData::builder(schema.column(place))
                .set_compression(self.columns[place].kind.compression())
                .set_total_compressed_size(size.into())
                .set_num_values(group.rows.into())
                .build()?;
            let pages = SerializedPageReader::new(Arc::new(own), &chunk, group.rows as usize, None)?;
            let is_nullable = self.columns[place].is_nullable;
            let mut is_present = Vec::new();
            let levels = is_nullable.then_some(&mut is_present);
            match get_column_reader(schema.column(place), Box::new(pages)) {
                ColumnReader::Int64ColumnReader(mut reader) => {
                    let mut numbers = Vec::with_capacity(count);
                    reader.skip_records(skipped)?;
                    reader.read_records(count, levels, None, &mut numbers)?;
                    rows.numbers[place] =
                        if is_nullable { spread(numbers, &is_present, NULL) } else { numbers };
                }
                ColumnReader::Int32ColumnReader(mut reader) => {
                    let mut days = Vec::with_capacity(count);
                    reader.read_records(count, levels, None, &mut days)?;
                    rows.numbers[place] = days.into_iter().map(i64::from).collect();
                }
                ColumnReader::ByteArrayColumnReader(mut reader) => {
                    let mut texts = Vec::with_capacity(count);
                    reader.read_records(count, levels, None, &mut texts)?;
                    let texts = texts.into_iter().map(Some).collect();
                    rows.texts[place - NUMBERS] =
                        if is_nullable { spread(texts, &is_present, None) } else { texts };
                }
                _ => unreachable!("the schema has no other type"),
            }
            if let (0, Some(wanted)) = (place, only) {
                skipped = rows.numbers[0].partition_point(|&it| it < wanted);
                rows.numbers[0].retain(|&it| it == wanted);
                count = rows.len();
            }
            if count == 0 {
                break;
            }
        }
        // A table gains only columns of text, at its end. They are null in the files that were written before.
        for place in (group.column_bytes.len()..self.columns.len()).filter(|&it| is_wanted(&self.columns[it]))
        {
            rows.texts[place - NUMBERS] = vec![None; count];
        }
        Ok(rows)
    }
}

/// Puts the nulls, which Parquet leaves out, back among a column's values.
fn spread<T: Clone>(values: Vec<T>, is_present: &[i16], null: T) -> Vec<T> {
    let mut values = values.into_iter();
    let next = |&level: &i16| if level > 0 { values.next() } else { None };
    is_present.iter().map(next).map(|value| value.unwrap_or_else(|| null.clone())).collect()
}
