//! What executed transactions did, in order, until it is packed into the blocks of their entries.
//!
//! The journal holds only the outcome of each transaction and the changes of those that succeeded. It does not
//! show how they were executed, so every resolver packs the same bytes, whatever its steps and workers were.

use std::ops::Range;

use keelhaul_clearing::{
    AccountId, Amount, AssetId, Date, Detail, Leg, Outcome, Packed, Packer, Status, View, Write, WriteRun,
};
use keelhaul_protocol::{Formats, brokers::Brokers};
use keelhaul_state::{State, WriteCoalescer};

use crate::undo::Replaced;

/// A long run is packed in pieces of so many transactions, so that several workers can share it. Writes are coalesced
/// only within a piece, so this is part of what makes every resolver's blocks the same.
const PIECE: usize = 512;

/// Something that a transaction did. It owns no memory, so that a journal is emptied without being read.
#[derive(Clone, Copy)]
enum Effect {
    /// A leg, with the balances that the payer was `left` with and the payee `reached`.
    Leg {
        from: AccountId,
        to: AccountId,
        asset: AssetId,
        amount: Amount,
        left: Amount,
        reached: Amount,
        new_balances: i8,
    },
    /// The commonest detail. A detail is what readers of the block need besides the outcome, and it is its
    /// transaction's last effect.
    Charge(Amount),
    /// It stands for the next of the journal's rare effects, which are larger and have a list of their own.
    Rare,
}

enum RareEffect {
    /// With the change that it made to the number of balances above 0, the formats in force, and what it replaced.
    Write(Write, i8, Formats, Option<Replaced>),
    Detail(Detail),
}

/// A place in both of a journal's lists of effects, and in its brokers.
#[derive(Clone, Copy, Default)]
struct Mark {
    effects: u32,
    rare: u32,
    brokers: u32,
}

/// What a run of transactions came to, as a block carries it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Executed {
    /// One for each transaction.
    pub outcomes: Packed<Outcome>,
    /// The details of those that have any, by their places in the run.
    pub details: Packed<(u32, Detail)>,
    /// The business date after the run, if the run set it.
    pub new_date: Option<Date>,
    /// Writes that take another copy of the state from before the run to after it.
    pub writes: Packed<Write>,
    /// Where each group's balances lie in those. Like the next, it is empty before the blocks' switch.
    pub runs: Packed<WriteRun>,
    /// One for each transaction.
    pub brokers: Packed<Brokers>,
    /// How many balances and authorities transactions added, by their places in the run. Blocks leave it out.
    pub new_entries: Vec<(u32, i32)>,
}

impl Executed {
    /// Joins the pieces of one run.
    fn join(mut pieces: Vec<Self>) -> Self {
        if pieces.len() <= 1 {
            return pieces.pop().unwrap_or_default();
        }
        Self {
            outcomes: Packed::concat(pieces.iter().map(|piece| &piece.outcomes)),
            details: Packed::concat(pieces.iter().map(|piece| &piece.details)),
            new_date: pieces.iter().rev().find_map(|piece| piece.new_date),
            writes: Packed::concat(pieces.iter().map(|piece| &piece.writes)),
            runs: Packed::concat(pieces.iter().map(|piece| &piece.runs)),
            brokers: Packed::concat(pieces.iter().map(|piece| &piece.brokers)),
            new_entries: pieces.into_iter().flat_map(|piece| piece.new_entries).collect(),
        }
    }
}

/// Part of a run, which one worker packs.
struct Piece {
    transactions: Range<usize>,
    /// Its first transaction's place in the run.
    first_place: u32,
}

/// The pieces that a run is always packed in.
fn pieces(run: Range<usize>) -> impl Iterator<Item = Piece> {
    run.clone().step_by(PIECE).map(move |start| Piece {
        transactions: start..run.end.min(start + PIECE),
        first_place: (start - run.start) as u32,
    })
}

/// One worker's buffers for packing.
#[derive(Default)]
pub(crate) struct Packers {
    outcomes: Packer<Outcome>,
    details: Packer<(u32, Detail)>,
    writes: WriteCoalescer,
    new_entries: Vec<(u32, i32)>,
}

/// Runs that are being packed.
pub(crate) struct Packing<'a> {
    journal: &'a Journal,
    pieces: Vec<(Piece, Executed)>,
    /// How many pieces each run has.
    counts: Vec<usize>,
}

impl<'a> Packing<'a> {
    /// Moves the oldest transactions from `open` to `closed`, to be packed there in runs of the given lengths.
    pub fn begin(open: &mut Journal, closed: &'a mut Journal, run_lengths: &[usize]) -> Self {
        let (mut all, mut counts, mut end) = (Vec::new(), Vec::new(), 0);
        for length in run_lengths {
            all.extend(pieces(end..end + length).map(|piece| (piece, Executed::default())));
            counts.push(length.div_ceil(PIECE));
            end += length;
        }
        if end > 0 {
            // The few transactions that stay are copied back, rather than the many that go.
            std::mem::swap(open, closed);
            closed.move_tail(end, open);
        }
        Self { journal: closed, pieces: all, counts }
    }

    /// The packing of each piece, which any worker may do.
    pub fn tasks(&mut self) -> impl Iterator<Item = impl FnOnce(&mut Packers) + Send> {
        let journal = self.journal;
        self.pieces.iter_mut().map(move |(piece, packed)| move |it: &mut _| *packed = journal.pack(piece, it))
    }

    /// Gives the runs, once every task is done.
    pub fn finish(self) -> Vec<Executed> {
        let mut packed = self.pieces.into_iter().map(|(_, packed)| packed);
        self.counts.into_iter().map(|count| Executed::join(packed.by_ref().take(count).collect())).collect()
    }
}

/// The transactions that are executed and not yet packed.
#[derive(Default)]
pub(crate) struct Journal {
    /// For each transaction, its outcome and where its effects end.
    outcomes: Vec<(Outcome, Mark)>,
    effects: Vec<Effect>,
    rare: Vec<RareEffect>,
    /// The encoded [`Brokers`] of each transaction since the blocks' switch.
    brokers: Vec<u8>,
}

impl Journal {
    /// Notes a leg, with the balances that it left the payer and the payee.
    #[inline]
    pub fn push_leg(&mut self, Leg { from, to, asset, amount }: Leg, left: Amount, reached: Amount) {
        let new_balances = i8::from(reached == amount) - i8::from(left == Amount(0));
        let new_balances = if amount == Amount(0) { 0 } else { new_balances };
        self.effects.push(Effect::Leg { from, to, asset, amount, left, reached, new_balances });
    }

    /// Notes any other change.
    pub fn push_write(
        &mut self,
        write: Write,
        new_balances: i8,
        formats: Formats,
        replaced: Option<Replaced>,
    ) {
        self.push_rare(RareEffect::Write(write, new_balances, formats, replaced));
    }

    /// Ends the present transaction.
    #[inline]
    pub fn end(&mut self, outcome: Outcome, detail: Option<Detail>) {
        if outcome.status != Status::Ok {
            self.discard();
        }
        match detail {
            None => {}
            Some(Detail::Charge(charge)) => self.effects.push(Effect::Charge(charge)),
            Some(detail) => self.push_rare(RareEffect::Detail(detail)),
        }
        self.outcomes.push((outcome, self.mark()));
    }

    /// Gives the last transaction its brokers. All of a run get theirs, or else none does, and the run is packed as before
    /// the blocks' switch.
    #[inline]
    pub fn name_brokers(&mut self, brokers: &Brokers) {
        Packer::encode_onto(&mut self.brokers, brokers);
        self.extend_last();
    }

    #[inline]
    fn extend_last(&mut self) {
        self.outcomes.last_mut().expect("a transaction has ended").1 = self.mark();
    }

    #[inline]
    fn mark(&self) -> Mark {
        Mark {
            effects: self.effects.len() as u32,
            rare: self.rare.len() as u32,
            brokers: self.brokers.len() as u32,
        }
    }

    /// Gives the last transaction, which failed, a write that changes nothing.
    pub fn restate(&mut self, write: Write) {
        self.push_write(write, 0, Formats::V0_5, None);
        self.extend_last();
    }

    /// Forgets the effects of the present transaction, all of which must have been taken back.
    pub fn discard(&mut self) {
        let start = self.start_of(self.outcomes.len());
        self.effects.truncate(start.effects as usize);
        self.rare.truncate(start.rare as usize);
    }

    /// Takes the last transactions back, in the state too.
    pub fn undo(&mut self, count: usize, state: &mut State) {
        self.outcomes.truncate(self.outcomes.len().checked_sub(count).expect("they are not packed yet"));
        let start = self.start_of(self.outcomes.len());
        self.brokers.truncate(start.brokers as usize);
        for effect in self.effects.drain(start.effects as usize..).rev() {
            match effect {
                Effect::Leg { from, to, asset, amount, .. } => {
                    state.undo_leg(Leg { from, to, asset, amount })
                }
                Effect::Charge(_) => {}
                Effect::Rare => {
                    if let Some(RareEffect::Write(write, .., replaced)) = self.rare.pop() {
                        state.apply(&replaced.expect("they can be undone").restored(write));
                    }
                }
            }
        }
    }

    fn push_rare(&mut self, effect: RareEffect) {
        self.effects.push(Effect::Rare);
        self.rare.push(effect);
    }

    /// Packs one piece of a run.
    fn pack(&self, piece: &Piece, packers: &mut Packers) -> Executed {
        let [start, end] =
            [piece.transactions.start, piece.transactions.end].map(|it| self.start_of(it).brokers);
        let brokers = &self.brokers[start as usize..end as usize];
        packers.writes.is_grouping = !brokers.is_empty();
        let new_date = self.feed(piece, packers);
        let Packers { outcomes, details, writes, new_entries } = packers;
        let named_count = if brokers.is_empty() { 0 } else { outcomes.count() };
        let (writes, runs) = writes.take_with_runs();
        Executed {
            outcomes: outcomes.take_copy(),
            details: details.take_copy(),
            new_date,
            writes,
            runs,
            brokers: Packed::from_parts(named_count, brokers.to_vec().into()),
            new_entries: std::mem::take(new_entries),
        }
    }

    /// Gives up all that it holds, because another node has packed a run that begins with these transactions.
    /// Returns how many of that run's writes are made already.
    pub fn abandon(&mut self) -> usize {
        if self.outcomes.is_empty() {
            return 0;
        }
        let mut packers = Packers::default();
        let mut made = 0;
        for piece in pieces(0..self.outcomes.len()) {
            self.feed(&piece, &mut packers);
            let is_whole = piece.transactions.len() == PIECE;
            made += if is_whole { packers.writes.take().len() } else { packers.writes.abandon() };
        }
        self.clear();
        made
    }

    fn clear(&mut self) {
        self.outcomes.clear();
        self.effects.clear();
        self.rare.clear();
        self.brokers.clear();
    }

    /// Replaces what `other` holds with the transactions from place `start` on.
    fn move_tail(&mut self, start: usize, other: &mut Self) {
        let cut = self.start_of(start);
        let shifted = |end: Mark| Mark {
            effects: end.effects - cut.effects,
            rare: end.rare - cut.rare,
            brokers: end.brokers - cut.brokers,
        };
        other.clear();
        other.outcomes.extend(self.outcomes.drain(start..).map(|(outcome, end)| (outcome, shifted(end))));
        other.effects.extend(self.effects.drain(cut.effects as usize..));
        other.rare.extend(self.rare.drain(cut.rare as usize..));
        other.brokers.extend(self.brokers.drain(cut.brokers as usize..));
    }

    /// Gives a piece to the packers, and returns the last business date that it set.
    fn feed(&self, piece: &Piece, packers: &mut Packers) -> Option<Date> {
        let (mut start, mut new_date) = (self.start_of(piece.transactions.start), None);
        let mut rare = self.rare[start.rare as usize..].iter();
        for (place, (outcome, end)) in (piece.first_place..).zip(&self.outcomes[piece.transactions.clone()]) {
            packers.outcomes.push_outcome(*outcome);
            let effects = &self.effects[start.effects as usize..end.effects as usize];
            let mut new_entries = 0;
            for effect in effects {
                match *effect {
                    Effect::Leg { from, to, asset, left, reached, new_balances, .. } => {
                        new_entries += i32::from(new_balances);
                        packers.writes.push_balance(from, asset, left);
                        packers.writes.push_balance(to, asset, reached);
                    }
                    Effect::Charge(charge) => packers.details.push(&(place, Detail::Charge(charge))),
                    Effect::Rare => match rare.next().expect("each rare effect is in both lists") {
                        RareEffect::Detail(detail) => packers.details.push_alike(&(place, detail)),
                        RareEffect::Write(write, new_balances, formats, _) => {
                            new_entries += i32::from(*new_balances);
                            if let Write::Date(date) = *write {
                                new_date = Some(date);
                            }
                            // An authority is new only if it is the sole effect. A trade rewrites one after its legs.
                            if let Write::Authority { record: Some(_), .. } = write {
                                new_entries += i32::from(effects.len() == 1);
                            }
                            if formats.is_old() {
                                packers.writes.push(write)
                            } else {
                                packers.writes.push_ahead(write)
                            }
                        }
                    },
                }
            }
            if new_entries != 0 {
                packers.new_entries.push((place, new_entries));
            }
            start = *end;
        }
        new_date
    }

    #[inline]
    fn start_of(&self, transaction: usize) -> Mark {
        transaction.checked_sub(1).map_or_else(Mark::default, |previous| self.outcomes[previous].1)
    }
}
