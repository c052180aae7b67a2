//! Writing cells so that no spreadsheet takes one for a formula, and reading them back.

use std::{
    borrow::Cow,
    io::{self, Write},
};

/// Whether a spreadsheet could run it, or [`unguarded`] would change it.
fn needs_guard(cell: &str) -> bool {
    let rest = cell.trim_start_matches(|it: char| it == '\'' || it.is_whitespace());
    let is_number = |size: &str| size.bytes().all(|it| it.is_ascii_digit() || it == b'.');
    rest.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠'])
        && !rest.strip_prefix('-').is_some_and(is_number)
}

/// Takes off the apostrophe that [`write_row`] puts before such a cell.
pub fn unguarded(cell: &str) -> &str {
    cell.strip_prefix('\'').filter(|rest| needs_guard(rest)).unwrap_or(cell)
}

/// Writes one row, with commas. Every CSV file that holds anybody's text must be written by this.
pub fn write_row(out: &mut impl Write, cells: impl IntoIterator<Item = impl AsRef<str>>) -> io::Result<()> {
    for (place, cell) in cells.into_iter().enumerate() {
        let mut cell = Cow::from(cell.as_ref());
        if needs_guard(&cell) {
            cell = format!("'{cell}").into();
        }
        // Where a spreadsheet splits rows at semicolons too, only quotes keep what follows one from being a cell.
        if cell.contains([',', ';', '"', '\t', '\r', '\n']) {
            cell = format!("\"{}\"", cell.replace('"', "\"\"")).into();
        }
        out.write_all(if place == 0 { b"" } else { b"," })?;
        out.write_all(cell.as_bytes())?;
    }
    out.write_all(b"\n")
}

#[test]
fn text_stays_text_and_is_read_back() {
    let cells = ["=1+1", "@a", "-2+3", "+1", "'=a", "'tis", "-12.50", "a,\"b\"", "a;b", ""];
    let mut row = Vec::new();
    write_row(&mut row, cells).unwrap();
    assert_eq!(
        str::from_utf8(&row).unwrap(),
        "'=1+1,'@a,'-2+3,'+1,''=a,'tis,-12.50,\"a,\"\"b\"\"\",\"a;b\",\n"
    );
    let read = csv::Reader::from_reader(&row[..]).headers().unwrap().clone();
    assert_eq!(Vec::from_iter(read.iter().map(unguarded)), cells);
}
