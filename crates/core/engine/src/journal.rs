//! What executed transactions did, in order, until it is packed into the blocks of their entries.
//!
//! The journal holds only the outcome of each transaction and the changes of those that succeeded. It does not
//! show how they were executed, so every resolver packs the same bytes, whatever its steps and workers were.

use std::{borrow::Cow, ops::Range};

use keelhaul_clearing::{
    AccountId, Amount, AssetId, Authority, BrokerId, Detail, Leg, Outcome, Packer, Row, Status, View, Write,
};
use keelhaul_protocol::{Formats, brokers::Brokers};
use keelhaul_state::State;

use crate::{packing::Packers, undo::Replaced};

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
    Write(Unboxed, i8, Formats, Option<Replaced>),
    Detail(Detail),
}

/// A write. The common ones leave their boxes, as memory that the packer has freed would be slow to use again.
enum Unboxed {
    Authority(AccountId, BrokerId, Authority),
    Row(Row),
    Other(Write),
}

impl Unboxed {
    #[inline]
    fn new(write: Write) -> Self {
        match write {
            Write::Authority { account, broker, record: Some(record) } => {
                Self::Authority(account, broker, *record)
            }
            Write::Row(row) => Self::Row(*row),
            other => Self::Other(other),
        }
    }

    #[inline]
    fn boxed(&self) -> Cow<'_, Write> {
        match *self {
            Self::Authority(account, broker, record) => {
                Cow::Owned(Write::Authority { account, broker, record: Some(Box::new(record)) })
            }
            Self::Row(ref row) => Cow::Owned(Write::Row(Box::new(row.clone()))),
            Self::Other(ref write) => Cow::Borrowed(write),
        }
    }
}

/// A place in both of a journal's lists of effects, and in its brokers.
#[derive(Clone, Copy, Default)]
struct Mark {
    effects: u32,
    rare: u32,
    brokers: u32,
}

/// Consecutive transactions that one thread has executed.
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
    /// An empty one, with room for about as much as this one holds.
    pub fn successor(&self) -> Self {
        Self {
            outcomes: Vec::with_capacity(self.outcomes.len().next_power_of_two()),
            effects: Vec::with_capacity(self.effects.len().next_power_of_two()),
            rare: Vec::with_capacity(self.rare.len() * 5 / 4),
            brokers: Vec::with_capacity(self.brokers.len().next_power_of_two()),
        }
    }

    /// How many transactions have ended.
    pub fn len(&self) -> usize {
        self.outcomes.len()
    }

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
        self.push_rare(RareEffect::Write(Unboxed::new(write), new_balances, formats, replaced));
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
    pub fn name_encoded_brokers(&mut self, brokers: &[u8]) {
        self.brokers.extend_from_slice(brokers);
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

    /// Takes some transactions back in the state, where they must be the last.
    pub fn undo(&self, transactions: Range<usize>, state: &mut State) {
        let [start, end] = [transactions.start, transactions.end].map(|it| self.start_of(it));
        let mut rare = self.rare[..end.rare as usize].iter();
        for effect in self.effects[start.effects as usize..end.effects as usize].iter().rev() {
            match *effect {
                Effect::Leg { from, to, asset, amount, .. } => {
                    state.undo_leg(Leg { from, to, asset, amount })
                }
                Effect::Charge(_) => {}
                Effect::Rare => {
                    if let Some(RareEffect::Write(write, .., replaced)) = rare.next_back() {
                        let write = write.boxed().into_owned();
                        state.apply(&replaced.clone().expect("they can be undone").restored(write));
                    }
                }
            }
        }
    }

    /// The encoded brokers of some transactions.
    pub fn brokers(&self, transactions: Range<usize>) -> &[u8] {
        let [start, end] = [transactions.start, transactions.end].map(|it| self.start_of(it).brokers);
        &self.brokers[start as usize..end as usize]
    }

    fn push_rare(&mut self, effect: RareEffect) {
        self.effects.push(Effect::Rare);
        self.rare.push(effect);
    }

    /// Gives the packers some transactions, of which the first has `first_place` in its run.
    pub fn feed(&self, transactions: Range<usize>, first_place: u32, packers: &mut Packers) {
        let mut start = self.start_of(transactions.start);
        let mut rare = self.rare[start.rare as usize..].iter();
        for (place, (outcome, end)) in (first_place..).zip(&self.outcomes[transactions]) {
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
                            let write = &*write.boxed();
                            new_entries += i32::from(*new_balances);
                            if let Write::Date(date) = *write {
                                packers.new_date = Some(date);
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
    }

    #[inline]
    fn start_of(&self, transaction: usize) -> Mark {
        transaction.checked_sub(1).map_or_else(Mark::default, |previous| self.outcomes[previous].1)
    }
}
