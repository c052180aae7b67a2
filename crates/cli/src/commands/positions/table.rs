//! A file of columns of numbers, in the format that its name's ending asks for.

use std::{io::Write, path::Path, sync::Arc};

use parquet::{
    basic::{Compression, Encoding, ZstdLevel},
    data_type::Int64Type,
    file::{properties::WriterProperties, writer::SerializedFileWriter},
    schema::parser::parse_message_type,
};

use crate::output::Output;

/// No number is above 2^63 - 1.
pub type Column = Vec<Option<u64>>;

pub struct TableFile<'a> {
    output: Output<'a>,
    format: Format,
    pub row_count: u64,
}

enum Format {
    Text {
        separator: u8,
        absent: &'static str,
    },
    /// Its buffer is emptied into the file after each row group.
    Parquet(Box<SerializedFileWriter<Vec<u8>>>),
}

impl<'a> TableFile<'a> {
    /// The rows must come in order of the first column.
    pub fn create(path: &'a Path, names: &[&str]) -> anyhow::Result<Self> {
        let ends_in = |ending| path.extension().is_some_and(|it| it.eq_ignore_ascii_case(ending));
        let mut output = Output::replace(path)?;
        let format = if ends_in("parquet") {
            let fields = String::from_iter(names.iter().map(|name| format!("optional int64 {name};")));
            let schema = Arc::new(parse_message_type(&format!("message keelhaul {{ {fields} }}"))?);
            let properties = WriterProperties::builder()
                .set_compression(Compression::ZSTD(ZstdLevel::default()))
                .set_dictionary_enabled(false)
                .set_column_encoding(names[0].into(), Encoding::DELTA_BINARY_PACKED);
            Format::Parquet(Box::new(SerializedFileWriter::new(
                Vec::new(),
                schema,
                Arc::new(properties.build()),
            )?))
        } else if ends_in("csv") {
            output.write_all([names.join(",")], |out, heading| writeln!(out, "{heading}"))?;
            Format::Text { separator: b',', absent: "" }
        } else {
            Format::Text { separator: b' ', absent: "-" }
        };
        Ok(Self { output, format, row_count: 0 })
    }

    pub fn append(&mut self, columns: &[Column]) -> anyhow::Result<()> {
        let row_count = columns[0].len();
        self.row_count += row_count as u64;
        let bytes = match &mut self.format {
            _ if row_count == 0 => return Ok(()),
            &mut Format::Text { separator, absent } => {
                let (mut text, mut digits) = (Vec::new(), itoa::Buffer::new());
                for row in 0..row_count {
                    for (place, column) in columns.iter().enumerate() {
                        text.extend_from_slice(column[row].map_or(absent, |it| digits.format(it)).as_bytes());
                        text.push(if place + 1 < columns.len() { separator } else { b'\n' });
                    }
                }
                text
            }
            Format::Parquet(writer) => {
                let mut group = writer.next_row_group()?;
                for column in columns {
                    let levels = Vec::from_iter(column.iter().map(|value| i16::from(value.is_some())));
                    let values = Vec::from_iter(column.iter().flatten().map(|value| value.cast_signed()));
                    let mut chunk = group.next_column()?.expect("the schema has every column");
                    chunk.typed::<Int64Type>().write_batch(&values, Some(&levels), None)?;
                    chunk.close()?;
                }
                group.close()?;
                writer.flush()?;
                std::mem::take(writer.inner_mut())
            }
        };
        self.output.write_all([bytes], |out, bytes| out.write_all(&bytes))
    }

    pub fn finish(mut self) -> anyhow::Result<()> {
        if let Format::Parquet(writer) = self.format {
            self.output.write_all([writer.into_inner()?], |out, footer| out.write_all(&footer))?;
        }
        self.output.finish()
    }
}
