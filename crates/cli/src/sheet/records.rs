//! Cutting a CSV file into records and cells. Quoting is strict, and a record has a bound.

use std::io::{self, BufRead};

/// As for a line of JSON.
const RECORD_BYTES_MAX: usize = 16 << 20;
/// No header has this many, so a record with more is wrong wherever its other delimiters are.
const CELLS_MAX: usize = 1 << 17;

const OPEN_QUOTE: &str = "its quote is never closed";
const STRAY_QUOTE: &str =
    "has a stray quote: put quotes around the whole cell, and double each quote within it";
const TOO_LONG: &str = "makes its row longer than 16 MiB: is a quote left open?";
const NOT_UTF_8: &str = "is not UTF-8: save the file as \"CSV UTF-8\"";

/// A line, or several if a cell in quotes has line breaks.
#[derive(Clone, Default)]
pub struct Record {
    /// The cells without their quotes, with a comma after each.
    text: String,
    /// Where each cell ends, and whether it had quotes.
    cells: Vec<(usize, bool)>,
    /// The line on which it begins.
    pub line: u64,
    pub has_line_breaks: bool,
    /// Whether the file ends within it, with no line end.
    pub is_open: bool,
    /// The first cell that breaks the format, and how. A title may have one.
    pub fault: Option<(usize, &'static str)>,
}

impl Record {
    pub fn len(&self) -> usize {
        self.cells.len()
    }

    /// Without the spaces around it. A short record's missing cells are empty.
    pub fn cell(&self, place: usize) -> &str {
        self.untrimmed(place).trim()
    }

    pub fn cells(&self) -> impl Iterator<Item = &str> {
        (0..self.len()).map(|place| self.cell(place))
    }

    pub fn is_quoted(&self, place: usize) -> bool {
        self.cells[place].1
    }

    /// Gives `visit` each line's cells, as they would be if the quotes around line breaks were stray ones.
    pub fn for_each_line(&self, delimiter: u8, mut visit: impl FnMut(&[&str])) {
        let mut cells = Vec::new();
        for cell in (0..self.len()).map(|place| self.untrimmed(place)) {
            if !cell.contains(['\r', '\n']) {
                cells.push(cell.trim());
                continue;
            }
            for (number, part) in cell.split(['\r', '\n']).enumerate() {
                if number > 0 {
                    visit(&cells);
                    cells.clear();
                }
                cells.extend(part.split(char::from(delimiter)).take(CELLS_MAX).map(str::trim));
            }
        }
        visit(&cells);
    }

    fn untrimmed(&self, place: usize) -> &str {
        let Some(&(end, _)) = self.cells.get(place) else { return "" };
        &self.text[place.checked_sub(1).map_or(0, |before| self.cells[before].0 + 1)..end]
    }

    fn blame(&mut self, problem: &'static str) {
        self.fault.get_or_insert((self.cells.len(), problem));
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Within {
    /// Nothing but spaces so far.
    Start,
    Bare,
    Quotes,
    /// Just after a quote within quotes, which closes them unless another follows.
    Quote,
    /// The spaces after a closing quote.
    End,
}

pub struct Records<Source> {
    source: Source,
    delimiter: u8,
    line: u64,
    /// Then an LF ends no further line.
    is_after_cr: bool,
}

impl<Source: BufRead> Records<Source> {
    pub fn new(source: Source, delimiter: u8) -> Self {
        Self { source, delimiter, line: 1, is_after_cr: false }
    }

    /// Reads the next record into `record`, if there is one. LF, CRLF and CR each end a line.
    pub fn read(&mut self, record: &mut Record) -> io::Result<bool> {
        let mut text = std::mem::take(&mut record.text).into_bytes();
        text.clear();
        record.cells.clear();
        (record.line, record.has_line_breaks, record.is_open, record.fault) = (self.line, false, true, None);
        let (mut within, mut size) = (Within::Start, 0);
        while record.is_open && size < RECORD_BYTES_MAX {
            let bytes = self.source.fill_buf()?;
            if bytes.is_empty() {
                break;
            }
            let mut used = 0;
            for &byte in bytes.iter().take(RECORD_BYTES_MAX - size) {
                used += 1;
                let ends_crlf = std::mem::replace(&mut self.is_after_cr, byte == b'\r') && byte == b'\n';
                let is_break = matches!(byte, b'\r' | b'\n');
                self.line += u64::from(is_break && !ends_crlf);
                match (within, byte) {
                    (Within::Quotes, b'"') => within = Within::Quote,
                    (Within::Quotes, _) | (Within::Quote, b'"') => {
                        within = Within::Quotes;
                        record.has_line_breaks |= is_break;
                        text.push(byte);
                    }
                    _ if ends_crlf => {}
                    _ if is_break => {
                        record.is_open = false;
                        break;
                    }
                    _ if byte == self.delimiter && record.cells.len() < CELLS_MAX => {
                        record.cells.push((text.len(), matches!(within, Within::Quote | Within::End)));
                        text.push(b',');
                        within = Within::Start;
                    }
                    (Within::Start, b'"') => within = Within::Quotes,
                    (Within::Start, b' ' | b'\t') => {}
                    (Within::Quote | Within::End, b' ' | b'\t') => within = Within::End,
                    _ => {
                        if byte == b'"' || matches!(within, Within::Quote | Within::End) {
                            record.blame(STRAY_QUOTE);
                        }
                        within = Within::Bare;
                        text.push(byte);
                    }
                }
            }
            self.source.consume(used);
            size += used;
        }
        if record.is_open && size == RECORD_BYTES_MAX {
            record.blame(TOO_LONG);
        } else if within == Within::Quotes {
            record.blame(OPEN_QUOTE);
        } else if record.is_open && within == Within::Start && text.is_empty() {
            return Ok(false);
        }
        record.cells.push((text.len(), matches!(within, Within::Quote | Within::End)));
        record.text = String::from_utf8(text).unwrap_or_else(|error| {
            let place = record.cells.partition_point(|it| it.0 <= error.utf8_error().valid_up_to());
            record.fault.get_or_insert((place, NOT_UTF_8));
            // Each byte stays one, so that the cells end where they did.
            error.as_bytes().iter().map(|&it| if it.is_ascii() { char::from(it) } else { '?' }).collect()
        });
        Ok(true)
    }
}
