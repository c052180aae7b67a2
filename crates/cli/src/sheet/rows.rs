//! The rows of a CSV file as a spreadsheet saves it: with any of three delimiters, a title above the header, and empty rows.

use std::io::{Cursor, Read};

use anyhow::{Context, anyhow, bail, ensure};
use csv::{ByteRecord, Reader, ReaderBuilder, StringRecord, Terminator};

use super::cells::unguarded;
use crate::amounts::Notation;

/// The header must lie within this much of the file.
const HEAD_BYTES: u64 = 64 << 10;
/// An error repeats no more than this of a cell.
const ECHO_CHARACTERS_MAX: usize = 60;

pub struct Rows<'a> {
    reader: Reader<Box<dyn Read + 'a>>,
    /// In small letters, with `_` between words.
    header: Vec<String>,
    record: StringRecord,
    /// The line on which the row begins.
    pub line: u64,
    pub notation: Notation,
}

impl<'a> Rows<'a> {
    /// The header is the first row that has the column `key`, and its delimiter is the file's. It may have only `known` columns.
    pub fn open(file: impl Read + 'a, key: &str, known: impl Fn(&str) -> bool) -> anyhow::Result<Self> {
        // With a last LF every row has one, by which its line is counted.
        let (mut file, mut head) = (keelhaul_environment::decoded(file).chain(&b"\n"[..]), Vec::new());
        file.by_ref().take(HEAD_BYTES).read_to_end(&mut head)?;
        let header_with = |delimiter| {
            let mut reader = builder(delimiter).from_reader(&head[..]);
            let header = reader
                .byte_records()
                .flatten()
                .map(|row| headings(&row))
                .find(|it| it.iter().any(|it| it == key))?;
            Some((reader.position().byte(), reader.position().line() - 1, header, delimiter))
        };
        let found = [b',', b';', b'\t'].into_iter().filter_map(header_with).min_by_key(|it| it.0);
        let (end, line, header, delimiter) = found.with_context(|| {
            format!("it has no header: a row must name the columns, such as `{key}`, with commas, semicolons or tabs between them")
        })?;
        ensure!(
            !header.iter().any(|it| it.contains('\r')),
            "a lone CR ends no line: save the file with LF or CRLF"
        );
        let mut reader =
            builder(delimiter).from_reader(Box::new(Cursor::new(head).chain(file)) as Box<dyn Read>);
        while reader.position().byte() < end && reader.read_byte_record(&mut ByteRecord::new())? {}
        let notation = if delimiter == b',' { Notation::DecimalPoint } else { Notation::Unknown };
        let rows = Self { reader, header, record: StringRecord::new(), line, notation };
        for (place, name) in rows.header.iter().enumerate().filter(|(_, name)| !name.is_empty()) {
            ensure!(known(name), "{}: no column can have this name", rows.address(place));
            ensure!(
                !rows.header[..place].contains(name),
                "{}: an earlier column has this name",
                rows.address(place)
            );
        }
        Ok(rows)
    }

    /// Goes to the next row that is not empty, if there is one.
    pub fn advance(&mut self) -> anyhow::Result<bool> {
        loop {
            let mut bytes = std::mem::take(&mut self.record).into_byte_record();
            if !self.reader.read_byte_record(&mut bytes)? {
                return Ok(false);
            }
            let breaks = bytes.as_slice().iter().filter(|&&it| it == b'\n').count() as u64;
            self.line = self.reader.position().line().saturating_sub(1 + breaks).max(self.line + 1);
            self.record = StringRecord::from_byte_record(bytes).map_err(|error| {
                anyhow!(
                    "{}: is not UTF-8: save the file as \"CSV UTF-8\"",
                    self.address(error.utf8_error().field())
                )
            })?;
            if self.record.as_slice().trim().is_empty() {
                continue;
            }
            // The halves of `1,234` would otherwise fill two columns.
            ensure!(
                self.record.len() <= self.header.len(),
                "line {}: has more cells than the header: put quotes around a cell that holds the delimiter",
                self.line
            );
            let is_stray = |(name, cell): (&String, &str)| name.is_empty() && !cell.trim().is_empty();
            if let Some(place) = self.header.iter().zip(&self.record).position(is_stray) {
                bail!("{}: its column has no name", self.address(place));
            }
            return Ok(true);
        }
    }

    /// The row's cells that are not empty, each after its column's name.
    pub fn cells(&self) -> impl Iterator<Item = (&str, &str)> {
        self.cells_without(usize::MAX)
    }

    /// The same if the cell at this place were taken out, and the rest moved up.
    pub fn cells_without(&self, place: usize) -> impl Iterator<Item = (&str, &str)> {
        let kept = self.record.iter().enumerate().filter(move |it| it.0 != place);
        let cells = self.header.iter().zip(kept).map(|(name, (_, cell))| (&**name, unguarded(cell.trim())));
        cells.filter(|(_, cell)| !cell.is_empty())
    }

    /// The header and all the row's cells, if the delimiter is a comma.
    pub fn split_at_commas(&self) -> Option<(&[String], &StringRecord)> {
        (self.notation == Notation::DecimalPoint).then_some((&self.header, &self.record))
    }

    /// Says where a column's cell is in this row, and what it holds.
    pub fn describe(&self, column: &str) -> String {
        let Some(place) = self.header.iter().position(|name| name == column) else {
            return format!("line {}, `{column}`", self.line);
        };
        let text =
            String::from_iter(self.record.get(place).unwrap_or("").trim().chars().take(ECHO_CHARACTERS_MAX));
        format!("{}, {text:?}", self.address(place))
    }

    /// As in: line 7, cell E7 (`amount`).
    fn address(&self, place: usize) -> String {
        let letters = std::iter::successors(Some(place), |place| (place / 26).checked_sub(1));
        let letters = letters
            .fold(String::new(), |rest, place| format!("{}{rest}", char::from(b'A' + (place % 26) as u8)));
        let name = self.header.get(place).map_or("", String::as_str).escape_debug().take(ECHO_CHARACTERS_MAX);
        format!("line {0}, cell {letters}{0} (`{1}`)", self.line, String::from_iter(name))
    }
}

fn builder(delimiter: u8) -> ReaderBuilder {
    let mut builder = ReaderBuilder::new();
    // The CR of a CRLF is trimmed off the last cell.
    builder.has_headers(false).flexible(true).delimiter(delimiter).terminator(Terminator::Any(b'\n'));
    builder
}

fn headings(row: &ByteRecord) -> Vec<String> {
    row.iter().map(|cell| keyword(String::from_utf8_lossy(cell).trim())).collect()
}

/// `Cash Amount` is `cash_amount`.
pub fn keyword(text: &str) -> String {
    text.to_ascii_lowercase().replace([' ', '-', '\u{a0}'], "_")
}
