//! The balances of one wave, copied out of the state into a dense array.
//!
//! The state is far larger than any cache, and finding a balance in it is most of what a leg costs. So that work is
//! partitioned by account. One worker *gathers* each stripe: it finds which of the plans' balances are the same one,
//! and loads it into a cell of the array. The serial pass then works on cells, with no lookup and no wait for memory.
//! Afterwards each worker commits the cells of its stripe that have changed.

use std::collections::HashMap;

use keelhaul_clearing::{Amount, View};
use keelhaul_protocol::speculation::Key;
use keelhaul_state::{PREFETCH_BATCH, STRIPES, State, prefetch, stripe_of};

use crate::{plan::Plans, workers::Workers};

const LINE_BYTES: usize = 64;

/// Where a balance is in the overlay.
#[derive(Clone, Copy, Default)]
pub(crate) struct Cell(u32);

/// One stripe's part of the overlay. It is aligned so that no two share a cache line.
#[derive(Default)]
#[repr(align(128))]
struct Part {
    /// Brokers choose the keys, so the hash is seeded at random. The table's order is never looked at.
    cells: HashMap<u64, Cell, foldhash::fast::RandomState>,
    /// Each balance with its cell, and its value in the state.
    loaded: Vec<(Key, Cell, Amount)>,
    changed: Vec<(Key, Amount)>,
}

#[derive(Default)]
pub(crate) struct Overlay {
    parts: [Part; STRIPES],
    values: Vec<Amount>,
    /// The cell of every balance that plans have listed: stripe after stripe, and within each, slice after slice.
    listed: Vec<Cell>,
}

impl Overlay {
    /// Loads every balance that the slices' plans have listed, and tells each slice where its lists now begin.
    pub fn gather(&mut self, state: &State, slices: &mut [Plans], workers: &mut Workers) {
        let (mut end, mut bounds) = (0, [(0, 0); STRIPES]);
        for (stripe, bounds) in bounds.iter_mut().enumerate() {
            let start = end;
            for slice in &mut *slices {
                slice.list_starts[stripe] = end as u32;
                end += slice.listed(stripe).len();
            }
            *bounds = (start, end - start);
        }
        // A stripe has as many cells as would be needed if none of its balances were listed twice.
        self.values.resize(end, Amount(0));
        self.listed.resize(end, Cell::default());
        let (mut values, mut listed, slices) = (&mut self.values[..], &mut self.listed[..], &*slices);
        let tasks = self.parts.iter_mut().zip(bounds).enumerate().map(|(stripe, (part, (start, length)))| {
            let room = values.split_off_mut(..length).zip(listed.split_off_mut(..length));
            (stripe, part, start, room.expect("the stripes' lengths add up to the whole"))
        });
        workers.for_each(tasks, |(stripe, part, start, (values, listed))| {
            part.assign_cells(slices.iter().map(|slice| slice.listed(stripe)), start, listed);
            part.load(state, values);
        });
        // The serial pass would jump among the stripes, and wait for another core's cache at every new line. A sweep
        // from end to end brings them all over several times as fast.
        self.listed.iter().step_by(LINE_BYTES / size_of::<Cell>()).for_each(|cell| prefetch(cell));
        for (part, (start, _)) in self.parts.iter().zip(bounds) {
            let lines = self.values[start..][..part.loaded.len()]
                .iter_mut()
                .step_by(LINE_BYTES / size_of::<Amount>());
            lines.for_each(|value| *value = std::hint::black_box(*value));
        }
    }

    /// The cell of the balance at a place in the plans' lists.
    #[inline]
    pub fn listed(&self, place: u32) -> Cell {
        self.listed[place as usize]
    }

    /// The cell of any balance. If no plan has listed it, it is loaded now.
    #[inline]
    pub fn find(&mut self, key: Key, state: &State) -> Cell {
        let part = &mut self.parts[stripe_of(key.0)];
        *part.cells.entry(join(key)).or_insert_with(|| {
            let (cell, start) = (Cell(self.values.len() as u32), state.balance(key.0, key.1));
            self.values.push(start);
            part.loaded.push((key, cell, start));
            cell
        })
    }

    /// A balance's value, if it has a cell.
    #[inline]
    pub fn get(&self, key: Key) -> Option<Amount> {
        self.parts[stripe_of(key.0)].cells.get(&join(key)).map(|&cell| self[cell])
    }

    /// Moves an amount if the payer holds it, and returns both balances as that left them.
    #[inline]
    pub fn transfer(&mut self, [payer, payee]: [Cell; 2], amount: Amount) -> Option<[Amount; 2]> {
        let left = Amount(self[payer].0.checked_sub(amount.0)?);
        self[payer] = left;
        self[payee].0 += amount.0;
        Some([left, self[payee]])
    }

    /// Writes to the state every balance that has changed.
    pub fn commit(&mut self, state: &mut State, workers: &mut Workers) {
        workers.for_each(state.stripes().into_iter().zip(&mut self.parts), |(mut stripe, part)| {
            part.changed.clear();
            for &(key, cell, start) in &part.loaded {
                // This also leaves out what was only read, which need not be of an open account.
                if self.values[cell.0 as usize] != start {
                    part.changed.push((key, self.values[cell.0 as usize]));
                }
            }
            stripe.set_balances(&part.changed);
        });
    }
}

impl std::ops::Index<Cell> for Overlay {
    type Output = Amount;

    #[inline]
    fn index(&self, cell: Cell) -> &Amount {
        &self.values[cell.0 as usize]
    }
}

impl std::ops::IndexMut<Cell> for Overlay {
    #[inline]
    fn index_mut(&mut self, cell: Cell) -> &mut Amount {
        &mut self.values[cell.0 as usize]
    }
}

impl Part {
    /// Gives each different balance in `lists` the next cell from `first` on, and notes every one's in `listed`.
    fn assign_cells<'a>(
        &mut self,
        lists: impl Iterator<Item = &'a [Key]>,
        first: usize,
        listed: &mut [Cell],
    ) {
        self.cells.clear();
        self.loaded.clear();
        for (&key, listed) in lists.flatten().zip(listed) {
            let next = Cell((first + self.loaded.len()) as u32);
            *listed = *self.cells.entry(join(key)).or_insert_with(|| {
                self.loaded.push((key, next, Amount(0)));
                next
            });
        }
    }

    fn load(&mut self, state: &State, values: &mut [Amount]) {
        for (batch, values) in self.loaded.chunks_mut(PREFETCH_BATCH).zip(values.chunks_mut(PREFETCH_BATCH)) {
            state.prefetch_balances(batch.iter().map(|&(key, ..)| key));
            for (((account, asset), _, start), value) in batch.iter_mut().zip(values) {
                *start = state.balance(*account, *asset);
                *value = *start;
            }
        }
    }
}

/// One word hashes faster than two halves.
#[inline]
fn join((account, asset): Key) -> u64 {
    u64::from(account.0) << 32 | u64::from(asset.0)
}
