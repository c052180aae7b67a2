//! Finding a file's header, and with it the delimiter, below any titles.

use std::collections::HashSet;

use anyhow::{Context, bail, ensure};

use super::{
    cells::unguarded,
    fields::Fields,
    records::{Record, Records},
};

/// The header must lie within this much of the file.
pub const HEAD_BYTES: usize = 64 << 10;
/// An error repeats no more than this of a cell.
pub const ECHO_CHARACTERS_MAX: usize = 60;

/// What a kind of file looks like.
pub struct Layout<'a> {
    /// The columns that its header must have.
    pub required: &'static [&'static str],
    /// Whether it may have a column of this name.
    pub allows: fn(&str) -> bool,
    /// Whether these cells could be meant as a row. Such a line is never skipped, as a title or within quotes.
    pub could_be_row: Box<dyn Fn(Fields<'_>) -> bool + 'a>,
}

pub struct Header {
    /// In small letters, with `_` between words.
    pub columns: Vec<String>,
    pub delimiter: u8,
    pub line: u64,
}

impl Header {
    /// The first line with all the required columns, so that no row under one is ever skipped. `head` is the file's first
    /// [`HEAD_BYTES`].
    pub fn find(head: &[u8], layout: &Layout<'_>) -> anyhow::Result<Self> {
        let readings = [b',', b';', b'\t'].map(|delimiter| (delimiter, records_of(head, delimiter)));
        let firsts = readings.iter().filter_map(|(delimiter, records)| {
            records.iter().find_map(|it| Some((Self::of(it, *delimiter, layout)?, it)))
        });
        // Of two readings of one line, the one with more columns has found the delimiter.
        let (header, record) = firsts
            .min_by_key(|(it, _)| (it.line, std::cmp::Reverse(it.columns.len())))
            .with_context(|| missing(&readings[0].1, layout))?;
        for (delimiter, records) in &readings {
            // A row that was pasted from another file may have another delimiter.
            let is_line =
                |it: &&Record| *delimiter == header.delimiter || (it.len() > 1 && !it.has_line_breaks);
            for title in records.iter().take_while(|it| it.line < header.line).filter(is_line) {
                header.check_title(title, layout)?;
            }
        }
        header.check_names(record, layout)?;
        Ok(header)
    }

    fn of(record: &Record, delimiter: u8, layout: &Layout<'_>) -> Option<Self> {
        let columns = Vec::from_iter(record.cells().map(keyword));
        let has_all = layout.required.iter().all(|name| columns.iter().any(|it| it == name));
        has_all.then_some(Self { columns, delimiter, line: record.line })
    }

    fn check_title(&self, record: &Record, layout: &Layout<'_>) -> anyhow::Result<()> {
        let place = self.columns.iter().position(|it| it == layout.required[0]).expect("it is required");
        ensure!(
            self.rows_in(record, layout) == 0,
            "{}: could begin a row, but is above the header in line {}: move it below, or delete it",
            self.address(record.line, place),
            self.line
        );
        Ok(())
    }

    fn check_names(&self, record: &Record, layout: &Layout<'_>) -> anyhow::Result<()> {
        self.ensure_well_formed(record, 0, layout)?;
        let mut seen = HashSet::new();
        for (place, name) in self.columns.iter().enumerate().filter(|(_, name)| !name.is_empty()) {
            ensure!(
                (layout.allows)(name),
                "{}: no column can have this name",
                self.address(self.line, place)
            );
            ensure!(seen.insert(name), "{}: an earlier column has this name", self.address(self.line, place));
        }
        Ok(())
    }

    /// Fails if a record breaks the format, or its quotes hide more than `rows_max` rows, as two stray ones would.
    pub fn ensure_well_formed(
        &self,
        record: &Record,
        rows_max: usize,
        layout: &Layout<'_>,
    ) -> anyhow::Result<()> {
        if let Some((place, problem)) = record.fault {
            bail!("{}: {problem}", self.address(record.line, place));
        }
        if record.has_line_breaks && self.rows_in(record, layout) > rows_max {
            let place =
                (0..record.len()).find(|&it| record.is_quoted(it) && record.cell(it).contains(['\r', '\n']));
            bail!(
                "{}: its quotes enclose a line that could be a row: take them or the line break out",
                self.address(record.line, place.unwrap_or(0))
            );
        }
        Ok(())
    }

    /// How many of a record's lines could be rows.
    fn rows_in(&self, record: &Record, layout: &Layout<'_>) -> usize {
        let mut count = 0;
        record.for_each_line(self.delimiter, |cells| {
            let cells = Vec::from_iter(self.name(cells.iter().copied()));
            count += usize::from((layout.could_be_row)(Fields(&cells)));
        });
        count
    }

    /// The cells that are not empty, each after its column's name.
    pub fn name<'a>(
        &'a self,
        cells: impl Iterator<Item = &'a str>,
    ) -> impl Iterator<Item = (&'a str, &'a str)> {
        let cells = self.columns.iter().zip(cells).filter(|(_, cell)| !cell.is_empty());
        cells.map(|(name, cell)| (&**name, unguarded(cell)))
    }

    /// As in: line 7, cell E7 (`amount`).
    pub fn address(&self, line: u64, place: usize) -> String {
        let name =
            self.columns.get(place).map_or("", String::as_str).escape_debug().take(ECHO_CHARACTERS_MAX);
        format!("{} (`{}`)", cell_address(line, place), String::from_iter(name))
    }
}

fn cell_address(line: u64, place: usize) -> String {
    let letters = std::iter::successors(Some(place), |place| (place / 26).checked_sub(1));
    let letters =
        letters.fold(String::new(), |rest, place| format!("{}{rest}", char::from(b'A' + (place % 26) as u8)));
    format!("line {line}, cell {letters}{line}")
}

/// Leaves out the empty ones, and one that the end of the head has cut.
fn records_of(head: &[u8], delimiter: u8) -> Vec<Record> {
    let (mut reader, mut record, mut records) =
        (Records::new(head, delimiter), Record::default(), Vec::new());
    while reader.read(&mut record).expect("memory can be read") {
        let is_cut = record.is_open && head.len() == HEAD_BYTES;
        records.extend((!is_cut && record.cells().any(|it| !it.is_empty())).then(|| record.clone()));
    }
    records
}

fn missing(records: &[Record], layout: &Layout<'_>) -> String {
    let runaway = records.iter().filter(|it| it.has_line_breaks).find_map(|it| Some((it.line, it.fault?)));
    let cause = runaway.map(|(line, (place, problem))| format!(". {}: {problem}", cell_address(line, place)));
    format!(
        "it has no header: a row must name the columns, such as `{}`, with commas, semicolons or tabs between them{}",
        layout.required.join("`, `"),
        cause.unwrap_or_default()
    )
}

/// `Cash Amount` is `cash_amount`.
pub fn keyword(text: &str) -> String {
    text.to_ascii_lowercase().replace([' ', '-', '\u{a0}'], "_")
}
