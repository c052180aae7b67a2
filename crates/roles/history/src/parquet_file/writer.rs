//! Making a file in memory.

use std::sync::Arc;

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use keelhaul_clearing::Seq;
use keelhaul_store::VenueStore;
use parquet::{
    errors::Result,
    file::{metadata::KeyValue, properties::WriterProperties, writer::SerializedFileWriter},
    schema::{parser::parse_message_type, types::TypePtr},
};

use super::{
    ANNEXES_KEY, Column, DIRECTORY_KEY, Directory, FILTERS_KEY, Group, Key, Kind, Lifetime, PROOF_DIGITS,
    PROOF_KEY, PROOF_PREFIX, Rows,
    columns::{ColumnEncoder, Texts},
    encode,
    filter::Filter,
    footer_bytes, proof_place,
};

const IN_MEMORY: &str = "writing to memory cannot fail";

pub(crate) struct FileWriter<const NUMBERS: usize, const TEXTS: usize> {
    columns: &'static [Column],
    writer: SerializedFileWriter<Vec<u8>>,
    groups: Vec<Group>,
    /// Those of the row group that is being filled.
    pub rows: Rows<NUMBERS, 0>,
    texts: [Texts; TEXTS],
    encoder: ColumnEncoder,
    /// Whether each row group gets a filter. The first column must be sorted for that.
    pub has_filters: bool,
    filters: Vec<Filter>,
    pub annexes: Vec<Bytes>,
    pub revocation_count: u64,
}

pub(super) fn schema(columns: &[Column]) -> TypePtr {
    let field = |&Column { name, kind, is_nullable }: &Column| {
        let repetition = if is_nullable { "optional" } else { "required" };
        match kind {
            Kind::Rising | Kind::Repeating | Kind::Scattered => format!("{repetition} int64 {name};"),
            Kind::Time => format!("{repetition} int64 {name} (TIMESTAMP(MILLIS, true));"),
            Kind::Date => format!("{repetition} int32 {name} (DATE);"),
            Kind::Word | Kind::Text => format!("{repetition} binary {name} (STRING);"),
        }
    };
    let fields: String = columns.iter().map(field).collect();
    Arc::new(
        parse_message_type(&format!("message keelhaul {{ {fields} }}")).expect("the schema is well formed"),
    )
}

impl<const NUMBERS: usize, const TEXTS: usize> FileWriter<NUMBERS, TEXTS> {
    pub fn new(columns: &'static [Column], lifetime: Lifetime) -> Self {
        assert_eq!(columns.len(), NUMBERS + TEXTS, "the rows are of this table");
        let properties = WriterProperties::builder().set_offset_index_disabled(true).build();
        let writer = SerializedFileWriter::new(Vec::new(), schema(columns), Arc::new(properties));
        Self {
            columns,
            writer: writer.expect(IN_MEMORY),
            groups: Vec::new(),
            rows: Rows::default(),
            texts: std::array::from_fn(|_| Texts::default()),
            encoder: ColumnEncoder::new(lifetime),
            has_filters: false,
            filters: Vec::new(),
            annexes: Vec::new(),
            revocation_count: 0,
        }
    }

    #[inline]
    pub fn push(&mut self, numbers: [i64; NUMBERS], texts: [Option<&[u8]>; TEXTS]) {
        self.rows.push(numbers, []);
        for ((column, description), text) in self.texts.iter_mut().zip(&self.columns[NUMBERS..]).zip(texts) {
            column.push(description.kind, text);
        }
    }

    pub fn group_count(&self) -> usize {
        self.groups.len()
    }

    /// Makes room for so many row groups like those so far, since a file that outgrows its memory is copied.
    pub fn reserve_groups(&mut self, count: usize) {
        const RESERVED_BYTES_MAX: usize = 32 << 20;
        let file = self.writer.inner_mut();
        file.reserve(RESERVED_BYTES_MAX.min(file.len() / self.groups.len().max(1) * count));
    }

    /// Ends the row group, if it has any rows. Their first two columns are their key.
    pub fn end_group(&mut self) {
        let rows = &self.rows;
        if rows.len() == 0 {
            return;
        }
        let first_key: Key = (rows.numbers[0][0], rows.numbers[1][0]);
        let (row_count, offset) = (rows.len() as u32, self.writer.bytes_written());
        self.filters.extend(self.has_filters.then(|| Filter::of_sorted(&rows.numbers[0])));
        self.encode().expect(IN_MEMORY);

        let written = self.writer.flushed_row_groups().last().expect("a row group was just written");
        let column_bytes: Vec<_> =
            written.columns().iter().map(|column| column.byte_range().1 as u32).collect();
        let bytes = &self.writer.inner()[offset..];
        assert_eq!(column_bytes.iter().sum::<u32>() as usize, bytes.len(), "a row group is only its columns");
        let hash = blake3::hash(bytes).into();
        self.groups.push(Group { first_key, rows: row_count, offset: offset as u64, column_bytes, hash });
    }

    /// It leaves no rows.
    fn encode(&mut self) -> Result<()> {
        let places = self.writer.schema_descr().columns().to_vec();
        let (mut columns, mut group) = (self.columns.iter().zip(places), self.writer.next_row_group()?);
        for (numbers, (column, place)) in self.rows.numbers.iter_mut().zip(&mut columns) {
            let (bytes, summary) = self.encoder.numbers(column, place, numbers)?;
            group.append_column(&bytes, summary)?;
            numbers.clear();
        }
        for (texts, (column, place)) in self.texts.iter_mut().zip(columns) {
            let (bytes, summary) = self.encoder.texts(column, place, texts)?;
            group.append_column(&bytes, summary)?;
            texts.clear();
        }
        group.close()?;
        Ok(self.writer.flush()?)
    }

    /// The whole file, with the key that it is to be stored under. It was made from transactions up to `last`.
    pub fn finish(mut self, store: &VenueStore, key: String, last: Seq) -> (String, Bytes) {
        self.end_group();
        let Self { groups, revocation_count, .. } = self;
        let directory = Directory {
            generation: store.generation(),
            last,
            revocation_count,
            groups,
            ..Directory::default()
        };
        let directory = BASE64_STANDARD.encode(encode(&directory));
        let blank_proof = format!("{PROOF_PREFIX}{}", "0".repeat(PROOF_DIGITS));
        self.writer.append_key_value_metadata(KeyValue::new(DIRECTORY_KEY.to_owned(), directory));
        if self.has_filters {
            let filters = BASE64_STANDARD.encode(encode(&self.filters));
            self.writer.append_key_value_metadata(KeyValue::new(FILTERS_KEY.to_owned(), filters));
        }
        if !self.annexes.is_empty() {
            let annexes = BASE64_STANDARD.encode(encode(&self.annexes));
            self.writer.append_key_value_metadata(KeyValue::new(ANNEXES_KEY.to_owned(), annexes));
        }
        self.writer.append_key_value_metadata(KeyValue::new(PROOF_KEY.to_owned(), blank_proof));
        let mut file = self.writer.into_inner().expect(IN_MEMORY);
        let footer_offset = file.len() - footer_bytes(&file).expect("it has a footer");
        let footer = &mut file[footer_offset..];
        let (place, proof) = (proof_place(footer).expect("that has a proof"), store.prove(&key, footer));
        footer[place].copy_from_slice(blake3::Hash::from(proof).to_hex().as_bytes());
        (key, file.into())
    }
}

#[test]
fn the_library_reads_back_columns_of_every_kind_length_width_and_share_of_nulls() {
    [Lifetime::Short, Lifetime::Long].into_iter().for_each(read_back_random_columns);
}

#[cfg(test)]
fn read_back_random_columns(lifetime: Lifetime) {
    use keelhaul_store::{MemoryStore, Store};
    use rand::prelude::*;

    use super::{NULL, ParquetFiles};

    const COLUMNS: &[Column] = &[
        Column::new("rising", Kind::Rising),
        Column::new("scattered", Kind::Scattered),
        Column::nullable("repeating", Kind::Repeating),
        Column::nullable("sparse", Kind::Scattered),
        Column::new("date", Kind::Date),
        Column::nullable("word", Kind::Word),
        Column::nullable("text", Kind::Text),
    ];
    let (store, mut random) = (VenueStore::simulated(&MemoryStore::default()), StdRng::seed_from_u64(1));
    let (mut writer, mut groups) = (FileWriter::<5, 2>::new(COLUMNS, lifetime), Vec::new());
    for length in (1..=300).chain([1_023, 1_024, 1_025, 9_000]) {
        let (shift, present) =
            (random.random_range(0..64), *[0.0, 0.02, 0.5, 0.99, 1.0].choose(&mut random).unwrap());
        let (mut rows, mut repeated) = (Vec::new(), 0);
        for row in 0..length {
            let [wide, other] = [(); 2].map(|()| (random.random::<i64>() >> shift).max(NULL + 1));
            repeated = if random.random_bool(0.03) { wide } else { repeated };
            let mut is_present = || random.random_bool(present);
            let [repeated, other] = [repeated, other].map(|number| if is_present() { number } else { NULL });
            let texts = [wide % 5, wide].map(|it| is_present().then(|| it.to_string().repeat(row % 3)));
            let numbers = [row as i64 / 7, wide, repeated, other, wide as i32 as i64];
            writer.push(numbers, texts.each_ref().map(|text| text.as_deref().map(str::as_bytes)));
            rows.push((numbers, texts));
        }
        writer.end_group();
        groups.push(rows);
    }
    let (key, file) = writer.finish(&store, "file".to_owned(), Seq(1));
    store.put(&key, file).unwrap();
    let file = ParquetFiles::new(store).open(key, COLUMNS).unwrap();
    for (number, written) in groups.iter().enumerate() {
        let read: Rows<5, 2> = file.read_group(number).unwrap();
        let texts =
            |row: usize| read.texts.each_ref().map(|it| Some(it[row].as_ref()?.as_utf8().ok()?.to_owned()));
        assert!((0..read.len()).map(|row| (read.numbers_at(row), texts(row))).eq(written.iter().cloned()));
        let (last, ..) = written[written.len() - 1];
        let only: Rows<5, 2> = file.read_rows(number, Some(last[0])).unwrap();
        let own = written.iter().map(|row| row.0).filter(|row| row[0] == last[0]);
        assert!(
            (0..only.len())
                .map(|row| only.numbers_at(row)[..4].to_vec())
                .eq(own.map(|row| row[..4].to_vec()))
        );
    }
}
