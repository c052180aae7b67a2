//! Making a file in memory.

use std::sync::Arc;

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use keelhaul_clearing::Seq;
use keelhaul_store::VenueStore;
use parquet::{
    basic::Encoding,
    column::writer::ColumnWriter,
    errors::Result,
    file::{
        metadata::KeyValue,
        properties::{EnabledStatistics, WriterProperties},
        writer::SerializedFileWriter,
    },
    schema::{parser::parse_message_type, types::TypePtr},
};

use super::{
    ANNEXES_KEY, Column, DIRECTORY_KEY, Directory, Group, Key, Kind, NULL, PROOF_DIGITS, PROOF_KEY,
    PROOF_PREFIX, Rows, encode, footer_bytes, proof_place,
};

const IN_MEMORY: &str = "writing to memory cannot fail";

pub(crate) struct FileWriter<const NUMBERS: usize, const TEXTS: usize> {
    columns: &'static [Column],
    writer: SerializedFileWriter<Vec<u8>>,
    groups: Vec<Group>,
    /// Those of the row group that is being filled.
    pub rows: Rows<NUMBERS, TEXTS>,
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
            Kind::Text | Kind::UniqueText => format!("{repetition} binary {name} (STRING);"),
        }
    };
    let fields: String = columns.iter().map(field).collect();
    Arc::new(
        parse_message_type(&format!("message keelhaul {{ {fields} }}")).expect("the schema is well formed"),
    )
}

fn properties(columns: &[Column]) -> WriterProperties {
    let mut properties = WriterProperties::builder()
        .set_statistics_enabled(EnabledStatistics::None)
        .set_offset_index_disabled(true)
        .set_write_batch_size(8192);
    for column in columns {
        properties = properties.set_column_compression(column.name.into(), column.kind.compression());
        // Only a column that follows the order of the rows lets an SQL engine pass over a row group.
        if matches!(column.kind, Kind::Rising | Kind::Time | Kind::Date) {
            properties =
                properties.set_column_statistics_enabled(column.name.into(), EnabledStatistics::Chunk);
        }
        let encoding = match column.kind {
            Kind::Rising | Kind::Time => Encoding::DELTA_BINARY_PACKED,
            Kind::Scattered | Kind::UniqueText => Encoding::PLAIN,
            // These keep the default, which is a dictionary.
            Kind::Repeating | Kind::Date | Kind::Text => continue,
        };
        properties = properties
            .set_column_dictionary_enabled(column.name.into(), false)
            .set_column_encoding(column.name.into(), encoding);
    }
    properties.build()
}

impl<const NUMBERS: usize, const TEXTS: usize> FileWriter<NUMBERS, TEXTS> {
    pub fn new(columns: &'static [Column]) -> Self {
        assert_eq!(columns.len(), NUMBERS + TEXTS, "the rows are of this table");
        let writer = SerializedFileWriter::new(Vec::new(), schema(columns), Arc::new(properties(columns)));
        Self {
            columns,
            writer: writer.expect(IN_MEMORY),
            groups: Vec::new(),
            rows: Rows::default(),
            annexes: Vec::new(),
            revocation_count: 0,
        }
    }

    pub fn group_count(&self) -> usize {
        self.groups.len()
    }

    /// Ends the row group, if it has any rows. Their first two columns are their key.
    pub fn end_group(&mut self) {
        let rows = &self.rows;
        if rows.len() == 0 {
            return;
        }
        let first_key: Key = (rows.numbers[0][0], rows.numbers[1][0]);
        let (row_count, offset) = (rows.len() as u32, self.writer.bytes_written());
        self.encode().expect(IN_MEMORY);
        self.rows.clear();

        let written = self.writer.flushed_row_groups().last().expect("a row group was just written");
        let column_bytes: Vec<_> =
            written.columns().iter().map(|column| column.byte_range().1 as u32).collect();
        let bytes = &self.writer.inner()[offset..];
        assert_eq!(column_bytes.iter().sum::<u32>() as usize, bytes.len(), "a row group is only its columns");
        let hash = blake3::hash(bytes).into();
        self.groups.push(Group { first_key, rows: row_count, offset: offset as u64, column_bytes, hash });
    }

    fn encode(&mut self) -> Result<()> {
        let (rows, mut group) = (&mut self.rows, self.writer.next_row_group()?);
        let mut is_present: Vec<i16> = Vec::new();
        for (place, description) in self.columns.iter().enumerate() {
            let mut column = group.next_column()?.expect("the schema has every column");
            is_present.clear();
            if let Some(numbers) = rows.numbers.get_mut(place).filter(|_| description.is_nullable) {
                is_present.extend(numbers.iter().map(|&number| i16::from(number != NULL)));
                numbers.retain(|&number| number != NULL);
            } else if description.is_nullable {
                is_present.extend(rows.texts[place - NUMBERS].iter().map(|text| i16::from(text.is_some())));
            }
            let levels = description.is_nullable.then_some(&is_present[..]);
            match column.untyped() {
                ColumnWriter::Int64ColumnWriter(writer) => {
                    writer.write_batch(&rows.numbers[place], levels, None)?
                }
                ColumnWriter::Int32ColumnWriter(writer) => {
                    let days: Vec<_> = rows.numbers[place].iter().map(|&day| day as i32).collect();
                    writer.write_batch(&days, levels, None)?
                }
                ColumnWriter::ByteArrayColumnWriter(writer) => {
                    let texts: Vec<_> = rows.texts[place - NUMBERS].drain(..).flatten().collect();
                    writer.write_batch(&texts, levels, None)?
                }
                _ => unreachable!("the schema has no other type"),
            };
            column.close()?;
        }
        group.close()?;
        Ok(self.writer.flush()?)
    }

    /// The whole file, with the key that it is to be stored under. It was made from transactions up to `last`.
    pub fn finish(mut self, store: &VenueStore, key: String, last: Seq) -> (String, Bytes) {
        self.end_group();
        let Self { groups, revocation_count, .. } = self;
        let directory = Directory { generation: store.generation(), last, revocation_count, groups };
        let directory = BASE64_STANDARD.encode(encode(&directory));
        let blank_proof = format!("{PROOF_PREFIX}{}", "0".repeat(PROOF_DIGITS));
        self.writer.append_key_value_metadata(KeyValue::new(DIRECTORY_KEY.to_owned(), directory));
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
