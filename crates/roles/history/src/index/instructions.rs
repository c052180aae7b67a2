//! The table of instructions: what happened to each, and which of them each line of a `settle` is for.
//!
//! All that is about one account lies together, so a page of its statement finds its references in few row groups.
//! The index holds only integers, so a step's encoding is cut into words, and fills as many rows as it needs.

use std::io;

use keelhaul_clearing::{AccountId, BrokerId, InstructionId, Operation, Seq, Status};
use keelhaul_protocol::history::Entry;
use serde::{Deserialize, Serialize};

use super::{
    Manifest, Span,
    sorted::{Cursor, Table},
};
use crate::parquet_file::{Column, Kind, ParquetFiles, Rows, damaged};

pub(crate) const WIDTH: usize = 5;
type Row = [i64; WIDTH];
const ROW_BYTES: usize = 24;
/// Under this key a merged run has the last transaction of each run in it that had no such table.
const UNINDEXED: i64 = -1;

#[derive(Default)]
pub(crate) struct Instructions;

impl Table<WIDTH> for Instructions {
    const NUMBER: usize = 9;
    const COLUMNS: &[Column] = &[
        Column::new("account_and_hash", Kind::Scattered),
        Column::new("seq", Kind::Scattered),
        Column::new("step_0", Kind::Scattered),
        Column::new("step_1", Kind::Scattered),
        Column::new("step_2", Kind::Scattered),
    ];
}

/// What a transaction that was `ok` did to an instruction. It is stored as postcard encodes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Step {
    Instruct { by: BrokerId, is_matched: bool, reference: Option<String> },
    SetHold,
    Cancel,
    Settle,
}

pub(crate) type Found = (Seq, InstructionId, Step);

/// Where an account has one `Settle` for each of its lines from an instruction of which it is a side, in their order.
pub(crate) fn key_of_lines(account: AccountId) -> i64 {
    i64::from(account.0) << 31
}

/// Where one of an instruction's sides has its steps. Others may share the key.
pub(crate) fn key_of_steps(account: AccountId, id: InstructionId) -> i64 {
    let mixed = id.reference.0 ^ u64::from(id.seller.0 ^ id.buyer.0).rotate_left(32);
    key_of_lines(account) | (mixed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 33).max(1).cast_signed()
}

/// Gives `visit` each of an entry's steps.
#[inline]
pub(crate) fn for_each_step(entry: &Entry, mut visit: impl FnMut(InstructionId, Step)) {
    match entry.transaction.operation {
        _ if entry.outcome.status != Status::Ok => {}
        Operation::Instruct { id, .. } => {
            let (is_matched, reference) =
                (entry.outcome.amount.0 > 0, entry.note.reference().map(String::from));
            visit(id, Step::Instruct { by: entry.transaction.by, is_matched, reference });
        }
        Operation::SetHold { id, .. } => visit(id, Step::SetHold),
        Operation::Cancel { id } => visit(id, Step::Cancel),
        Operation::Settle { ref items, .. } => items.iter().for_each(|item| visit(item.id, Step::Settle)),
        _ => {}
    }
}

/// The rows of one range, in the order of the sequence.
#[derive(Default)]
pub(crate) struct UnsortedSteps(Vec<Row>);

impl UnsortedSteps {
    #[inline]
    pub fn note_entry(&mut self, entry: &Entry) {
        for_each_step(entry, |id, step| {
            for account in [id.seller, id.buyer] {
                self.push(key_of_steps(account, id), entry.seq, id, &step);
            }
        });
    }

    /// Takes in that an account has a line from an instruction.
    pub fn note_line(&mut self, seq: Seq, account: AccountId, id: InstructionId) {
        self.push(key_of_lines(account), seq, id, &Step::Settle);
    }

    fn push(&mut self, key: i64, seq: Seq, id: InstructionId, step: &Step) {
        let encoded = postcard::to_stdvec(&(id, step)).expect("encoding into memory cannot fail");
        for some in encoded.chunks(ROW_BYTES) {
            let mut bytes = [0; ROW_BYTES];
            bytes[..some.len()].copy_from_slice(some);
            let word = |place: usize| i64::from_le_bytes(bytes.as_chunks().0[place]);
            self.0.push([key, seq.0.cast_signed(), word(0), word(1), word(2)]);
        }
    }

    pub fn into_sorted(mut self) -> Vec<Row> {
        self.0.sort_by_key(|row| row[0]);
        self.0
    }
}

/// What a run without this table brings to a merge, so that it does not pass for one without steps.
pub(crate) fn stand_in(run: &Manifest) -> Rows<WIDTH, 0> {
    let mut rows = Rows::default();
    if !run.has(Instructions::NUMBER) {
        rows.push([UNINDEXED, run.span.last.0.cast_signed(), 0, 0, 0], []);
    }
    rows
}

/// The last transaction of a run whose steps are not indexed.
pub(crate) fn last_unindexed(files: &ParquetFiles, run: &Manifest) -> io::Result<Option<Seq>> {
    if !run.has(Instructions::NUMBER) {
        return Ok(Some(run.span.last));
    }
    let (mut cursor, mut last) = (Cursor::<WIDTH>::seek::<Instructions>(files, run, (UNINDEXED, 0))?, None);
    while let Some(group) = cursor.next_group((UNINDEXED, i64::MAX))? {
        let rows = (0..group.len()).map(|row| group.numbers_at(row)).filter(|row| row[0] == UNINDEXED);
        last = last.max(rows.map(|row| Seq(row[1].cast_unsigned())).max());
    }
    Ok(last)
}

/// What a run has under some keys, which are in order, and within a span. No row group is read twice.
pub(crate) fn find(files: &ParquetFiles, run: &Manifest, keys: &[i64], span: Span) -> io::Result<Vec<Found>> {
    let (first, last) = (span.first.0.cast_signed(), span.last.0.cast_signed());
    let (mut rest, mut found) = (keys, Vec::new());
    while let Some(&key) = rest.first() {
        let mut cursor = Cursor::<WIDTH>::seek::<Instructions>(files, run, (key, first))?;
        let mut until = (key, last);
        loop {
            if let Some(group) = cursor.next_group(until)? {
                let rows = (0..group.len()).map(|row| group.numbers_at(row));
                let is_wanted =
                    |row: &Row| rest.binary_search(&row[0]).is_ok() && (first..=last).contains(&row[1]);
                decode(&Vec::from_iter(rows.filter(is_wanted)), &mut found)?;
            }
            let Some(next) = cursor.next_key()? else { return Ok(found) };
            rest = &rest[rest.partition_point(|&key| (key, last) < next)..];
            match rest.first() {
                Some(&key) if (key, first) <= next => until = (key, last),
                _ => break,
            }
        }
    }
    Ok(found)
}

fn decode(rows: &[Row], found: &mut Vec<Found>) -> io::Result<()> {
    for rows in rows.chunk_by(|row, next| row[..2] == next[..2]) {
        let bytes = Vec::from_iter(rows.iter().flat_map(|row| &row[2..]).flat_map(|word| word.to_le_bytes()));
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let ((id, step), tail) =
                postcard::take_from_bytes(rest).map_err(|error| damaged("the index", error))?;
            found.push((Seq(rows[0][1].cast_unsigned()), id, step));
            rest = &tail[tail.len() % ROW_BYTES..];
        }
    }
    Ok(())
}
