//! Writing cells so that no spreadsheet takes a text for a formula or a number, and reading them back.

use std::{
    borrow::Cow,
    io::{self, Write},
};

use keelhaul_clearing::json::FieldKind;

use super::fields::kind_of;

/// A spreadsheet shows and saves a longer number with an exponent.
const KEPT_DIGITS_MAX: usize = 11;
/// What can stand in a date or a time.
const DATE_WORDS: [&str; 14] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
    "am",
    "pm",
];

fn could_be_formula(text: &str) -> bool {
    text.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠'])
}

/// Whether a spreadsheet could take it for a number, a date or a time, and so save it changed. `417` comes back as it is.
fn could_be_value(text: &str) -> bool {
    if text.bytes().all(|it| it.is_ascii_digit()) {
        return text.len() > KEPT_DIGITS_MAX || (text.len() > 1 && text.starts_with('0'));
    }
    let is_known = |word: &str| {
        let is_start_of =
            |known: &&str| known.get(..word.len()).is_some_and(|it| it.eq_ignore_ascii_case(word));
        match word {
            "" => true,
            // These stand within `12E3` and `2027-01-04T10:00`.
            "e" | "E" | "T" => !text.starts_with(char::is_alphabetic),
            _ => DATE_WORDS.iter().filter(|it| word.len() >= it.len().min(3)).any(is_start_of),
        }
    };
    text.contains(|it: char| it.is_ascii_digit())
        && text.split(|it: char| !it.is_alphabetic() && it != '#').all(is_known)
}

/// Whether a spreadsheet could run or change it, or [`unguarded`] would.
fn needs_guard(cell: &str) -> bool {
    let rest = cell.trim_start_matches(|it: char| it == '\'' || it.is_whitespace()).trim_end();
    could_be_formula(rest)
        || could_be_value(rest)
        || ["true", "false"].iter().any(|it| rest.eq_ignore_ascii_case(it))
}

/// Takes off the apostrophe that [`Columns::write_row`] puts before such a text.
pub fn unguarded(cell: &str) -> &str {
    cell.strip_prefix('\'').filter(|rest| needs_guard(rest)).unwrap_or(cell)
}

/// A reader skips the spaces around a cell, so a symbol that has some goes between apostrophes.
pub fn wrapped(symbol: &str) -> String {
    if needs_wrapping(symbol) { format!("'{symbol}'") } else { symbol.to_owned() }
}

pub fn unwrapped(cell: &str) -> &str {
    within_apostrophes(cell).filter(|it| needs_wrapping(it)).unwrap_or(cell)
}

fn needs_wrapping(symbol: &str) -> bool {
    std::iter::successors(Some(symbol), |it| within_apostrophes(it)).any(|it| it != it.trim())
}

fn within_apostrophes(text: &str) -> Option<&str> {
    text.strip_prefix('\'')?.strip_suffix('\'')
}

#[derive(Clone, Copy, PartialEq)]
enum Content {
    /// Anybody's words: a note, a symbol or an account's name.
    Text,
    Amount,
    /// Keelhaul's own numbers, dates and words.
    Other,
}

/// What each column of a file holds. Every CSV file with anybody's text in it must be written by this.
pub struct Columns(Vec<Content>);

impl Columns {
    pub fn new(names: &[&str]) -> Self {
        let content = |name: &&str| match (kind_of(name), *name) {
            (Some(FieldKind::Text | FieldKind::Account | FieldKind::Asset), _)
            | (_, "counterparty" | "security" | "short_account" | "short_asset") => Content::Text,
            (Some(FieldKind::Amount | FieldKind::Price), _) => Content::Amount,
            _ => Content::Other,
        };
        Self(names.iter().map(content).collect())
    }

    /// Writes one row, with commas.
    pub fn write_row(
        &self,
        out: &mut impl Write,
        cells: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> io::Result<()> {
        let is_digit = |it: char| it.is_ascii_digit();
        let mut cells = cells.into_iter().enumerate().peekable();
        while let Some((place, cell)) = cells.next() {
            let (content, mut cell) = (self.0[place], Cow::from(cell.as_ref()));
            let is_negative =
                || cell.strip_prefix('-').is_some_and(|it| it.chars().all(|it| is_digit(it) || it == '.'));
            let is_guarded = match content {
                Content::Text => needs_guard(&cell),
                Content::Amount | Content::Other => could_be_formula(&cell) && !is_negative(),
            };
            if is_guarded {
                cell = format!("'{cell}").into();
            }
            // `500,0` could be read as one amount.
            let could_spill = content == Content::Amount
                && !cell.is_empty()
                && cell.chars().all(is_digit)
                && cells.peek().is_some_and(|(_, next)| next.as_ref().starts_with(is_digit));
            // Where a spreadsheet splits rows at semicolons too, only quotes keep what follows one from being a cell.
            if could_spill || cell.contains([',', ';', '"', '\t', '\r', '\n']) {
                cell = format!("\"{}\"", cell.replace('"', "\"\"")).into();
            }
            out.write_all(if place == 0 { b"" } else { b"," })?;
            out.write_all(cell.as_bytes())?;
        }
        out.write_all(b"\n")
    }
}

#[test]
fn text_stays_text_and_is_read_back() {
    let written = |column, cell| {
        let mut row = Vec::new();
        Columns::new(&[column]).write_row(&mut row, [cell]).unwrap();
        assert_eq!(read_by_another(&row).concat(), cell);
        String::from_utf8(row).unwrap().trim_end().to_owned()
    };
    let formulas = ["=1+1", "@a", "-2+3", "+1", "'=a", "-0012", "-12.50"];
    let values = [
        "000417",
        "'007",
        "1234567890123456789",
        "12E3",
        "1.50",
        "11/21/35",
        "1-2",
        "MAR27",
        "5%",
        "9:30 pm",
        "TRUE",
    ];
    for cell in formulas.into_iter().chain(values) {
        assert_eq!(written("reference", cell), format!("'{cell}"));
    }
    for cell in ["'tis", "417", "0", "#20", "INV-17", "T-2", "E5", "PORT31", "May rent 2", ""] {
        assert_eq!(written("reference", cell), cell);
    }
    assert_eq!([written("memo", "a,\"b\""), written("memo", "a;b")], ["\"a,\"\"b\"\"\"", "\"a;b\""]);
    assert_eq!([written("amount", "-12.50"), written("date", "2027-01-04")], ["-12.50", "2027-01-04"]);
    assert_eq!(written("amount", "-5 smallest units"), "'-5 smallest units");
}

#[test]
fn a_row_of_several_cells_is_read_back_by_another_reader() {
    let cells =
        ["=1+1", "@a", "-2+3", "+1", "'=a", "'tis", "-12.50", "a,\"b\"", "a;b", "500", "0", "417 ", ""];
    let mut columns = ["memo"; 13];
    (columns[6], columns[9]) = ("amount", "amount");
    let mut row = Vec::new();
    Columns::new(&columns).write_row(&mut row, cells).unwrap();
    assert_eq!(
        str::from_utf8(&row).unwrap(),
        "'=1+1,'@a,'-2+3,'+1,''=a,'tis,-12.50,\"a,\"\"b\"\"\",\"a;b\",\"500\",0,417 ,\n"
    );
    assert_eq!(read_by_another(&row), cells);
}

#[cfg(test)]
fn read_by_another(row: &[u8]) -> Vec<String> {
    csv::Reader::from_reader(row).headers().unwrap().iter().map(|it| unguarded(it).to_owned()).collect()
}
