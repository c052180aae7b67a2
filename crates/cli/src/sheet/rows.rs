//! The one reader of CSV. A file is read only if it can mean just one thing, and otherwise the error names the cell.
//!
//! It knows three ways in which a well-formed row can be other than what was meant: it is hidden, as a title or within stray
//! quotes; an amount has spilled into the next cell; or the file is cut within it. Each kind of file says what its cells mean.

use std::io::{BufRead, BufReader, Cursor, Read};

use anyhow::{bail, ensure};

use super::{
    accounts::Accounts,
    cells::unguarded,
    dates::date,
    header::{ECHO_CHARACTERS_MAX, HEAD_BYTES, Header, Layout},
    records::{Record, Records},
};
use crate::amounts::Unit;

pub struct Rows<'a> {
    records: Records<Box<dyn BufRead + 'a>>,
    layout: Layout<'a>,
    header: Header,
    record: Record,
}

/// As much of a cell as there is, in a last row with no line end.
#[derive(Clone, Copy)]
pub enum Begun<'a> {
    /// The file ends before the cell.
    Nothing,
    Bare(&'a str),
    /// Its closing quote could be the first of a pair, so it can go on only with a quote.
    Quoted(&'a str),
}

impl<'a> Begun<'a> {
    /// The text, if any character could follow it.
    pub fn bare(self) -> Option<&'a str> {
        if let Self::Bare(text) = self { Some(text) } else { None }
    }

    /// Whether it could go on to be this longer text.
    pub fn could_become(self, longer: &str) -> bool {
        match self {
            Self::Nothing => true,
            Self::Bare(text) => longer.len() > text.len() && longer.starts_with(text),
            Self::Quoted(text) => {
                longer.strip_prefix(text).is_some_and(|it| it.trim_start().starts_with('"'))
            }
        }
    }
}

/// An amount's cell and the next.
pub struct Neighbours<'a> {
    pub first: &'a str,
    pub rest: &'a str,
    pub rest_column: &'a str,
    is_at_comma: bool,
}

impl Neighbours<'_> {
    /// Whether they could be an amount such as `12,50` that was typed between commas without quotes.
    pub fn could_be_halves(&self, unit: Unit<'_>) -> bool {
        self.is_at_comma && unit.could_be_halves(self.first, self.rest) && date(self.rest).is_err()
    }
}

/// Whether a cell that is valid in its column could have been meant as no number and no account.
pub fn is_plain_word(cell: &str, accounts: &Accounts) -> bool {
    cell.starts_with(char::is_alphabetic) && accounts.find(cell).is_err()
}

/// These cells of a file's first row, if it has them all.
pub fn first_cells<const N: usize>(
    file: impl Read,
    columns: &'static [&'static str; N],
) -> Option<[String; N]> {
    let layout = Layout { required: columns, allows: |_| true, could_be_row: Box::new(|_| false) };
    let mut rows = Rows::open(file, layout).ok()?;
    rows.advance().ok()?.then_some(())?;
    let cells =
        columns.iter().filter_map(|&column| Some(rows.cells().find(|it| it.0 == column)?.1.to_owned()));
    Vec::from_iter(cells).try_into().ok()
}

impl<'a> Rows<'a> {
    pub fn open(file: impl Read + 'a, layout: Layout<'a>) -> anyhow::Result<Self> {
        let (mut file, mut head) = (keelhaul_environment::decoded(file), Vec::new());
        file.by_ref().take(HEAD_BYTES as u64).read_to_end(&mut head)?;
        let header = Header::find(&head, &layout)?;
        let source: Box<dyn BufRead> = Box::new(BufReader::new(Cursor::new(head).chain(file)));
        let (mut records, mut record) = (Records::new(source, header.delimiter), Record::default());
        while records.read(&mut record)? && record.line < header.line {}
        Ok(Self { records, layout, header, record })
    }

    /// Goes to the next row that is not empty, if there is one.
    pub fn advance(&mut self) -> anyhow::Result<bool> {
        while self.records.read(&mut self.record)? {
            self.header.ensure_well_formed(&self.record, 1, &self.layout)?;
            if self.record.cells().all(str::is_empty) {
                continue;
            }
            let columns = &self.header.columns;
            // The halves of `1,234` would otherwise fill two columns.
            ensure!(
                self.record.len() <= columns.len(),
                "line {}: has more cells than the header: put quotes around a cell that holds the delimiter",
                self.line()
            );
            let is_stray = |(name, cell): (&String, &str)| name.is_empty() && !cell.is_empty();
            if let Some(place) = columns.iter().zip(self.record.cells()).position(is_stray) {
                bail!("{}: its column has no name", self.header.address(self.line(), place));
            }
            return Ok(true);
        }
        Ok(false)
    }

    /// The line on which the row begins.
    pub fn line(&self) -> u64 {
        self.record.line
    }

    /// The row's cells that are not empty, each after its column's name.
    pub fn cells(&self) -> impl Iterator<Item = (&str, &str)> {
        self.header.name(self.record.cells())
    }

    pub fn has_column(&self, name: &str) -> bool {
        self.header.columns.iter().any(|column| &**column == name)
    }

    /// Fails if an amount could go on in the next cell. Every later cell would then be a column too far to the right, and
    /// could be wrong in its own column too. So only two things rule that out: a later cell that `is_anchor`, as it fits no
    /// column but its own, or that the row's last cell is in a column which `is_required`.
    pub fn ensure_no_spill(
        &self,
        could_be_one: impl Fn(&str, Neighbours<'_>) -> bool,
        is_anchor: impl Fn(&str, &str) -> bool,
        is_required: impl Fn(&str) -> bool,
    ) -> anyhow::Result<()> {
        let (columns, record) = (&self.header.columns, &self.record);
        let is_at_comma = self.header.delimiter == b',';
        let could_spill = |&place: &usize| {
            let (first, rest) = (record.cell(place), record.cell(place + 1));
            !(first.is_empty() || rest.is_empty() || record.is_quoted(place) || record.is_quoted(place + 1))
                && could_be_one(
                    &columns[place],
                    Neighbours { first, rest, rest_column: &columns[place + 1], is_at_comma },
                )
        };
        for place in (0..record.len() - 1).filter(could_spill) {
            let later = (place + 1..record.len()).map(|it| (&*columns[it], record.cell(it)));
            let mut later = later.filter(|(_, cell)| !cell.is_empty());
            ensure!(
                later.clone().any(|(column, cell)| is_anchor(column, unguarded(cell)))
                    || later.next_back().is_some_and(|(column, _)| is_required(column)),
                "{}: could be one number with the next cell: if so put quotes around it, and if not add `.00`",
                self.describe(&columns[place])
            );
        }
        Ok(())
    }

    /// Fails if the file ends within this row, and more bytes `could_change` what a column says.
    pub fn ensure_whole(&self, could_change: impl Fn(&str, Begun<'_>) -> bool) -> anyhow::Result<()> {
        if !self.record.is_open {
            return Ok(());
        }
        let last = self.record.len() - 1;
        for (place, column) in self.header.columns.iter().enumerate().skip(last) {
            let begun = match unguarded(self.record.cell(place)) {
                text if place == last && self.record.is_quoted(last) => Begun::Quoted(text),
                "" => Begun::Nothing,
                text => Begun::Bare(text),
            };
            ensure!(
                column.is_empty() || !could_change(column, begun),
                "{}: the file ends here, and may have been cut short: if it is whole, add a line end",
                self.describe(column)
            );
        }
        Ok(())
    }

    /// Says where a column's cell is in this row, and what it holds.
    pub fn describe(&self, column: &str) -> String {
        let Some(place) = self.header.columns.iter().position(|name| name == column) else {
            return format!("line {}, `{column}`", self.line());
        };
        let text = String::from_iter(self.record.cell(place).chars().take(ECHO_CHARACTERS_MAX));
        format!("{}, {text:?}", self.header.address(self.line(), place))
    }
}
