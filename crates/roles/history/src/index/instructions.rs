//! The table of instructions: what happened to each, and which of them each line of a `settle` is for.
//!
//! All that is about one account lies together, so a page of its statement finds its references in few row groups.
//! The steps that begin or end a use of an instruction have a key of their own, as a broker can make any number of the others.
//! The index holds only integers, so a step's encoding is cut into words, and fills as many rows as it needs.

use std::io;

use keelhaul_clearing::{AccountId, BrokerId, InstructionId, Operation, Seq, Status};
use keelhaul_protocol::{Formats, history::Entry};
use keelhaul_store::VenueStore;
use serde::{Deserialize, Serialize};

use super::{
    Manifest, Span,
    sorted::{Cursor, Seeker, Table},
};
use crate::parquet_file::{Column, Kind, ParquetFiles, Rows, damaged};

pub(crate) const WIDTH: usize = 5;
type Row = [i64; WIDTH];
const ROW_BYTES: usize = 24;
/// Under this key a merged run has the last transaction of each run in it that had no such table.
const UNINDEXED: i64 = -1;
/// A run has this table, which is always empty, if none of its steps is under a [`former_key`].
pub(crate) const SECRET_KEYS: usize = 10;
/// The bit of a key that sets the other steps apart from those of uses.
const OTHER_STEPS: i64 = 1 << 30;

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

/// Where runs of 0.6 have all of an instruction's steps, for each of its sides. Others may share the key.
fn former_key(account: AccountId, id: InstructionId) -> i64 {
    let mixed = id.reference.0 ^ u64::from(id.seller.0 ^ id.buyer.0).rotate_left(32);
    key_of_lines(account) | (mixed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 33).max(1).cast_signed()
}

/// Makes keys with a secret, so that no broker can choose instructions whose steps lie among another's.
pub(crate) struct KeyMaker([u8; 32]);

impl KeyMaker {
    pub fn new(store: &VenueStore) -> Self {
        Self(store.derive("the keys of instructions", &[]))
    }

    pub fn keys(&self, id: InstructionId) -> Keys {
        let name = u128::from(id.seller.0) << 96 | u128::from(id.buyer.0) << 64 | u128::from(id.reference.0);
        let hash = blake3::keyed_hash(&self.0, &name.to_le_bytes());
        let hash = i64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        Keys { id, hash: (hash & (OTHER_STEPS - 1)).max(1) }
    }
}

/// Where one instruction's steps lie. Others may share a key by chance.
#[derive(Clone, Copy)]
pub(crate) struct Keys {
    pub id: InstructionId,
    hash: i64,
}

impl Keys {
    /// Each side has the steps that [bound a use](bounds_use) here.
    pub fn of_uses(self, side: AccountId) -> i64 {
        key_of_lines(side) | self.hash
    }

    /// Only a history shows the others, so only the seller has them.
    pub fn of_others(self) -> i64 {
        self.of_uses(self.id.seller) | OTHER_STEPS
    }

    /// Where a run may have any of them besides.
    pub fn former(self, side: AccountId, run: &Manifest) -> Option<i64> {
        (!run.has(SECRET_KEYS)).then(|| former_key(side, self.id))
    }
}

/// Whether an entry's step, if it has one, opens an instruction, matches it or calls it off.
pub(crate) fn bounds_use(entry: &Entry) -> bool {
    match entry.transaction.operation {
        Operation::Instruct { .. } => true,
        Operation::Cancel { .. } => entry.outcome.amount.0 > 0,
        _ => false,
    }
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
pub(crate) struct UnsortedSteps {
    rows: Vec<Row>,
    /// Without one, the steps get their former keys.
    key_maker: Option<KeyMaker>,
}

impl UnsortedSteps {
    pub fn new(store: &VenueStore, formats: Formats) -> Self {
        Self { rows: Vec::new(), key_maker: (!formats.is_old()).then(|| KeyMaker::new(store)) }
    }

    #[inline]
    pub fn note_entry(&mut self, entry: &Entry) {
        for_each_step(entry, |id, step| {
            let sides = [id.seller, id.buyer];
            let keys: &[i64] = match self.key_maker.as_ref().map(|it| it.keys(id)) {
                Some(keys) if bounds_use(entry) => &sides.map(|side| keys.of_uses(side)),
                Some(keys) => &[keys.of_others()],
                None => &sides.map(|side| former_key(side, id)),
            };
            keys.iter().for_each(|&key| self.push(key, entry.seq, id, &step));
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
            self.rows.push([key, seq.0.cast_signed(), word(0), word(1), word(2)]);
        }
    }

    pub fn into_sorted(mut self) -> Vec<Row> {
        self.rows.sort_by_key(|row| row[0]);
        self.rows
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

/// Gives `take` the steps that a run has under a key and within a span, until it says that it has enough.
pub(crate) fn read(
    files: &ParquetFiles,
    run: &Manifest,
    (key, span): (i64, Span),
    mut take: impl FnMut(Found) -> bool,
) -> io::Result<()> {
    let wanted = span.first.0.cast_signed()..=span.last.0.cast_signed();
    let mut cursor = Cursor::<WIDTH>::seek::<Instructions>(files, run, (key, *wanted.start()))?;
    while let Some(group) = cursor.next_group_of((key, *wanted.end()))? {
        let rows = (0..group.len()).map(|row| group.numbers_at(row));
        let rows = Vec::from_iter(rows.filter(|row| wanted.contains(&row[1])));
        for rows in rows.chunk_by(|row, next| row[1] == next[1]) {
            if !decode(rows)?.into_iter().all(&mut take) {
                return Ok(());
            }
        }
    }
    Ok(())
}

pub(crate) type StepSeeker<'a> = Seeker<'a, Instructions, WIDTH>;

/// An instruction's last step under a key and before a transaction, of those that are `wanted`.
pub(crate) fn last_before(
    seeker: &mut StepSeeker,
    (key, id): (i64, InstructionId),
    mut before: Seq,
    wanted: impl Fn(&Step) -> bool,
) -> io::Result<Option<(Seq, Step)>> {
    loop {
        let found = decode(&seeker.last_through((key, before.0.cast_signed() - 1))?)?;
        let Some(&(seq, ..)) = found.first() else { return Ok(None) };
        if let Some((.., step)) = found.into_iter().find(|(_, its, step)| *its == id && wanted(step)) {
            return Ok(Some((seq, step)));
        }
        before = seq;
    }
}

/// The steps in all the rows of one key and one transaction.
fn decode(rows: &[Row]) -> io::Result<Vec<Found>> {
    let bytes = Vec::from_iter(rows.iter().flat_map(|row| &row[2..]).flat_map(|word| word.to_le_bytes()));
    let (mut rest, mut found) = (&bytes[..], Vec::new());
    while !rest.is_empty() {
        let ((id, step), tail) =
            postcard::take_from_bytes(rest).map_err(|error| damaged("the index", error))?;
        found.push((Seq(rows[0][1].cast_unsigned()), id, step));
        rest = &tail[tail.len() % ROW_BYTES..];
    }
    Ok(found)
}
