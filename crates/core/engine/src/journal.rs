//! What executed transactions did, in order, until it is packed into the blocks of their entries.
//!
//! The journal holds only the outcome of each transaction and the changes of those that succeeded. It does not
//! show how they were executed, so every resolver packs the same bytes, whatever its waves and workers were.

use std::ops::Range;

use keelhaul_clearing::{
    AccountId, Amount, AssetId, Date, Detail, Leg, Outcome, Packed, Packer, Status, Write,
};
use keelhaul_state::{Sink, WriteCoalescer};

/// A long run is packed in pieces of so many transactions, so that several workers can share it. Writes are coalesced
/// only within a piece, so this is part of what makes every resolver's blocks the same.
const PIECE: usize = 512;

/// Something that a transaction did.
pub(crate) enum Effect {
    /// A leg, with the balance that it left the payer and the one that it brought the payee to, and how many more
    /// balances are above 0 for it.
    Leg { from: AccountId, to: AccountId, asset: AssetId, left: Amount, reached: Amount, new_balances: i8 },
    /// Any other change. These are rare, so they are boxed to keep the legs small.
    Write(Box<Write>),
    /// Not a change, but what readers of the block need besides the outcome. It is its transaction's last effect.
    Detail(Detail),
}

impl Effect {
    #[inline]
    pub(crate) fn leg(Leg { from, to, asset, amount }: Leg, left: Amount, reached: Amount) -> Self {
        let new_balances = i8::from(reached == amount) - i8::from(left == Amount(0));
        Self::Leg {
            from,
            to,
            asset,
            left,
            reached,
            new_balances: if amount == Amount(0) { 0 } else { new_balances },
        }
    }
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
    /// How many balances and authorities transactions added, by their places in the run. Blocks leave it out.
    pub new_entries: Vec<(u32, i32)>,
}

impl Executed {
    /// Joins the pieces of one run.
    pub(crate) fn join(mut pieces: Vec<Self>) -> Self {
        if pieces.len() <= 1 {
            return pieces.pop().unwrap_or_default();
        }
        Self {
            outcomes: Packed::concat(pieces.iter().map(|piece| &piece.outcomes)),
            details: Packed::concat(pieces.iter().map(|piece| &piece.details)),
            new_date: pieces.iter().rev().find_map(|piece| piece.new_date),
            writes: Packed::concat(pieces.iter().map(|piece| &piece.writes)),
            new_entries: pieces.into_iter().flat_map(|piece| piece.new_entries).collect(),
        }
    }
}

/// Part of a run, which one worker packs.
pub(crate) struct Piece {
    transactions: Range<usize>,
    /// Its first transaction's place in the run.
    first_place: u32,
}

/// The pieces that a run is always packed in.
pub(crate) fn pieces(run: Range<usize>) -> impl Iterator<Item = Piece> {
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

/// The transactions that are executed and not yet packed.
#[derive(Default)]
pub struct Journal {
    /// For each transaction, its outcome and where its effects end.
    outcomes: Vec<(Outcome, usize)>,
    effects: Vec<Effect>,
}

impl Journal {
    /// How many transactions it holds.
    pub(crate) fn len(&self) -> usize {
        self.outcomes.len()
    }

    #[inline]
    pub(crate) fn push(&mut self, effect: Effect) {
        self.effects.push(effect);
    }

    /// Ends the present transaction.
    #[inline]
    pub(crate) fn end(&mut self, (outcome, detail): (Outcome, Option<Detail>)) {
        if outcome.status != Status::Ok {
            self.discard();
        }
        if let Some(detail) = detail {
            self.effects.push(Effect::Detail(detail));
        }
        self.outcomes.push((outcome, self.effects.len()));
    }

    /// Forgets the effects of the present transaction, all of which must have been taken back.
    #[inline]
    pub(crate) fn discard(&mut self) {
        self.effects.truncate(self.effects_before(self.len()));
    }

    /// Packs one piece of a run.
    pub(crate) fn pack(&self, piece: &Piece, packers: &mut Packers) -> Executed {
        let new_date = self.feed(piece, packers);
        let Packers { outcomes, details, writes, new_entries } = packers;
        Executed {
            outcomes: outcomes.take_copy(),
            details: details.take_copy(),
            new_date,
            writes: writes.take(),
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
        for piece in pieces(0..self.len()) {
            self.feed(&piece, &mut packers);
            let is_whole = piece.transactions.len() == PIECE;
            made += if is_whole { packers.writes.take().len() } else { packers.writes.abandon() };
        }
        self.release(self.len());
        made
    }

    /// Forgets the first `count` transactions.
    pub(crate) fn release(&mut self, count: usize) {
        let effects = self.effects_before(count);
        self.effects.drain(..effects);
        self.outcomes.drain(..count);
        self.outcomes.iter_mut().for_each(|(_, end)| *end -= effects);
    }

    /// Gives a piece to the packers, and returns the last business date that it set.
    fn feed(&self, piece: &Piece, packers: &mut Packers) -> Option<Date> {
        let (mut start, mut new_date) = (self.effects_before(piece.transactions.start), None);
        for (place, (outcome, end)) in (piece.first_place..).zip(&self.outcomes[piece.transactions.clone()]) {
            packers.outcomes.push(outcome);
            let mut new_entries = 0;
            for effect in &self.effects[start..*end] {
                match *effect {
                    Effect::Leg { from, to, asset, left, reached, new_balances } => {
                        new_entries += i32::from(new_balances);
                        packers.writes.push(&Write::Balance { account: from, asset, amount: left });
                        packers.writes.push(&Write::Balance { account: to, asset, amount: reached });
                    }
                    Effect::Write(ref write) => {
                        if let Write::Date(date) = **write {
                            new_date = Some(date);
                        }
                        // A trade rewrites the authority that it relies on, but only after its legs.
                        if let Write::Authority { record: Some(_), .. } = **write {
                            new_entries += i32::from(*end - start == 1);
                        }
                        packers.writes.push(write);
                    }
                    Effect::Detail(ref detail) => packers.details.push_alike(&(place, detail)),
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
    fn effects_before(&self, transaction: usize) -> usize {
        transaction.checked_sub(1).map_or(0, |previous| self.outcomes[previous].1)
    }
}
