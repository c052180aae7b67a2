//! The four file formats: transactions, results, balances and legs. Each has one item a line.
//!
//! The writers make many small writes, so give them a buffered writer.

use std::io::{self, BufRead, Read, Write};

use crate::{AccountId, Amount, AssetId, Malformed, Note, Outcome, Seq, SettledLeg, Transaction, json};

/// Far above the longest transaction, a rule of 64 KiB, even if each character of it is escaped.
const LINE_BYTES_MAX: u64 = 16 << 20;

/// Why a file could not be read.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    /// The system's own error.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A line is not what the format asks for.
    #[error("line {line}: {fault}")]
    Line {
        /// Its number, from 1.
        line: u64,
        /// What is wrong with it.
        fault: Malformed,
    },
}

/// Writes one line of a transactions file.
pub fn write_transaction(out: &mut impl Write, transaction: &Transaction) -> io::Result<()> {
    write_noted(out, transaction, Note::None)
}

/// The same, with its `reference` and `memo`.
pub fn write_noted(out: &mut impl Write, transaction: &Transaction, note: Note<&str>) -> io::Result<()> {
    /// Enough for any single movement.
    const USUAL_LINE_BYTES: usize = 192;
    let mut line = Vec::with_capacity(USUAL_LINE_BYTES);
    json::write_noted(transaction, note, &mut line);
    line.push(b'\n');
    out.write_all(&line)
}

/// Writes one line of a results file.
pub fn write_result(out: &mut impl Write, seq: Seq, outcome: Outcome) -> io::Result<()> {
    write_columns(out, seq.0, outcome.status.name(), outcome.amount)
}

/// Writes one line of a balances file. The caller leaves out zeros and keeps the order.
pub fn write_balance(
    out: &mut impl Write,
    account: AccountId,
    asset: AssetId,
    amount: Amount,
) -> io::Result<()> {
    write_columns(out, account.0.into(), itoa::Buffer::new().format(asset.0), amount)
}

/// Writes one line of a legs file.
pub fn write_leg(out: &mut impl Write, seq: Seq, leg: SettledLeg) -> io::Result<()> {
    let mut digits = [itoa::Buffer::new(); 5];
    let [seq_digits, from, to, asset, amount] = &mut digits;
    let from = leg.from.map_or("-", |account| from.format(account.0));
    let to = leg.to.map_or("-", |account| to.format(account.0));
    for column in [seq_digits.format(seq.0), leg.kind.name(), from, to, asset.format(leg.asset.0)] {
        out.write_all(column.as_bytes())?;
        out.write_all(b" ")?;
    }
    out.write_all(amount.format(leg.amount.0).as_bytes())?;
    out.write_all(b"\n")
}

fn write_columns(out: &mut impl Write, first: u64, second: &str, amount: Amount) -> io::Result<()> {
    [itoa::Buffer::new().format(first), " ", second, " ", itoa::Buffer::new().format(amount.0), "\n"]
        .into_iter()
        .try_for_each(|part| out.write_all(part.as_bytes()))
}

/// Reads a transactions file. Blank lines are skipped, but count towards the line numbers.
pub fn read_transactions(reader: impl BufRead) -> impl Iterator<Item = Result<Transaction, FileError>> {
    read_lines(reader).map(|line| line.map(|line| line.transaction))
}

/// One line of a transactions file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Line {
    /// Its number, from 1.
    pub number: u64,
    /// What it asks for.
    pub transaction: Transaction,
    /// Its `reference` and `memo`.
    pub note: Note,
}

/// The same, with each transaction's note and the number of its line.
pub fn read_lines(mut reader: impl BufRead) -> impl Iterator<Item = Result<Line, FileError>> {
    let (mut text, mut line) = (Vec::new(), 0);
    std::iter::from_fn(move || {
        let parsed = loop {
            text.clear();
            line += 1;
            match reader.by_ref().take(LINE_BYTES_MAX).read_until(b'\n', &mut text) {
                Err(error) => return Some(Err(error.into())),
                Ok(0) => return None,
                Ok(size) if size as u64 == LINE_BYTES_MAX => {
                    break Err(Malformed { field: None, problem: "longer than 16 MiB".to_owned() });
                }
                Ok(_) if text.trim_ascii_end().is_empty() => {}
                Ok(_) => break parse_line(text.trim_ascii_end()),
            }
        };
        Some(
            parsed
                .map(|(transaction, note)| Line { number: line, transaction, note })
                .map_err(|fault| FileError::Line { line, fault }),
        )
    })
}

/// A line that is no JSON object at all usually shows that the whole file has another form, so its error says more.
fn parse_line(text: &[u8]) -> Result<(Transaction, Note), Malformed> {
    const SHOWN_CHARS: usize = 24;
    json::parse_noted(text, None).map_err(|fault| {
        if fault.field.is_some() {
            return fault;
        }
        let beginning = String::from_iter(String::from_utf8_lossy(text).chars().take(SHOWN_CHARS));
        let advice = if text.contains(&b'\r') && !text.contains(&0) {
            "A lone CR ends no line: save the file with LF or CRLF"
        } else {
            "The file must be JSON Lines in UTF-8: one whole object on each line, with no array, comma or comment around it"
        };
        Malformed { field: None, problem: format!("{}. It begins {beginning:?}. {advice}", fault.problem) }
    })
}
