//! Codes a transaction field by field, each in the light of those before it:
//! submitter, operation, accounts, asset, amount, price.

mod level_2;

use keelhaul_clearing::{Amount, AssetId, BrokerId, Movement, Operation, Price, Transaction};
use rustc_hash::FxHashMap;

use crate::{
    accounts::{AccountContext, AccountSource, Accounts},
    assets::Assets,
    coder::Coder,
    movements::{FlatMovement, Shape},
    predictor::{Context, Field, Predictor},
    verbatim::Verbatim,
};

/// A well-formed group has at most 2 to this power movements.
const GROUP_SIZE_BITS: u32 = 4;
/// Runs of one submitter are told apart up to this length.
const RUN_MAX: u64 = 32;
/// Places in a group are told apart up to this one. A movement on its own has place 0.
const GROUP_PLACE_MAX: u64 = 4;

/// Everything learnt from a stream. Writing and reading it leave the same model.
#[derive(Clone, Debug, Default)]
pub struct Model {
    predictor: Predictor,
    accounts: Accounts,
    assets: Assets,
    verbatim: Verbatim,
    open_items: level_2::OpenItems,
    last_by: BrokerId,
    /// How many times running `last_by` has repeated.
    run: u64,
    last_shape: Shape,
    /// By situation and kind of asset.
    last_amounts: FxHashMap<[u64; 2], Amount>,
}

impl Model {
    /// Codes how many transactions follow.
    pub fn count(&mut self, coder: &mut impl Coder, count: u32) -> u32 {
        self.predictor.id(coder, Context::new(Field::Length, [], 0), count)
    }

    /// Codes one transaction. Gives `None` if what was read is not one.
    pub fn transaction(&mut self, coder: &mut impl Coder, given: &Transaction) -> Option<Transaction> {
        let by = self.submitter(coder, given.by);
        let operation = match self.shape(coder, by, 0, shape_of(&given.operation)) {
            Shape::Atomic => Operation::Atomic(self.group(coder, by, given.movements())?),
            Shape::SetPrice => self.set_price(coder, &given.operation),
            Shape::Verbatim => self.other_operation(coder, by, &given.operation)?,
            shape => {
                let flat = given.movements().first().map(FlatMovement::from).unwrap_or_default();
                Operation::Move(self.flat_movement(coder, by, 0, FlatMovement { shape, ..flat }).movement()?)
            }
        };
        Some(Transaction { by, operation })
    }

    fn submitter(&mut self, coder: &mut impl Coder, by: BrokerId) -> BrokerId {
        let (last, after_venue) = (self.last_by.0.into(), u64::from(self.last_by == BrokerId::VENUE));
        let context = Context::new(Field::SameBroker, [after_venue, self.run], last);
        if self.predictor.flag(coder, context, by == self.last_by) {
            self.run = (self.run + 1).min(RUN_MAX);
        } else {
            let context = Context::new(Field::Broker, [after_venue], last);
            self.last_by = BrokerId(self.predictor.id(coder, context, by.0.into()) as u16);
            self.run = 0;
        }
        self.last_by
    }

    fn shape(&mut self, coder: &mut impl Coder, by: BrokerId, place: u64, shape: Shape) -> Shape {
        let broad = [u64::from(by == BrokerId::VENUE), place, self.last_shape as u64];
        let context = Context::new(Field::Shape, broad, by.0.into());
        self.last_shape = Shape::ALL[self.predictor.bits(coder, context, Shape::BITS, shape as u64) as usize];
        self.last_shape
    }

    fn group(&mut self, coder: &mut impl Coder, by: BrokerId, given: &[Movement]) -> Option<Vec<Movement>> {
        let context = Context::new(Field::GroupSize, [], by.0.into());
        let last = self.predictor.bits(coder, context, GROUP_SIZE_BITS, given.len().saturating_sub(1) as u64);
        (0..=last)
            .map(|index| {
                let flat = given.get(index as usize).map(FlatMovement::from).unwrap_or_default();
                let place = (index + 1).min(GROUP_PLACE_MAX);
                let shape = self.shape(coder, by, place, flat.shape);
                self.flat_movement(coder, by, place, FlatMovement { shape, ..flat }).movement()
            })
            .collect()
    }

    fn flat_movement(
        &mut self,
        coder: &mut impl Coder,
        by: BrokerId,
        place: u64,
        given: FlatMovement,
    ) -> FlatMovement {
        let shape = given.shape;
        let situation = (place << Shape::BITS) | shape as u64;
        let account_context = AccountContext { situation, after: None, by, consents: true };
        let (giver, found) = self.accounts.code(coder, &mut self.predictor, account_context, given.giver);
        let mut taker = giver;
        if shape.has_taker() {
            let account_context =
                AccountContext { after: Some(found), consents: shape == Shape::Trade, ..account_context };
            (taker, _) = self.accounts.code(coder, &mut self.predictor, account_context, given.taker);
        }
        self.accounts.recent = [giver, taker];

        // An account that deals with everybody says little about the asset.
        let holder = if found == AccountSource::Regular { taker } else { giver };
        let usage = (situation, shape.implied_kind());
        let asset = self.assets.code(coder, &mut self.predictor, usage, holder, given.asset);
        let amount = self.amount(coder, situation, asset, given.amount);
        let mut price = Price(0);
        if shape == Shape::Trade {
            price = self.assets.code_trade_price(coder, &mut self.predictor, asset, given.price);
        }
        FlatMovement { shape, giver, taker, asset, amount, price }
    }

    fn amount(&mut self, coder: &mut impl Coder, situation: u64, asset: AssetId, amount: Amount) -> Amount {
        let broad = [situation, self.assets.kind(asset) as u64];
        let context = |field| Context::new(field, broad, asset.0.into());
        let last = self.last_amounts.entry(broad).or_default();
        // A round amount is learnt whole anyway, and a flag for it would only take away from its odds.
        let is_odd = !last.0.is_multiple_of(100) && last.0 > 100;
        if !(is_odd && self.predictor.flag(coder, context(Field::SameAmount), amount == *last)) {
            *last = Amount(self.predictor.decimal(coder, context(Field::Amount), amount.0));
        }
        *last
    }

    fn set_price(&mut self, coder: &mut impl Coder, given: &Operation) -> Operation {
        let (asset, price) = match *given {
            Operation::SetPrice { asset, price } => (asset, price),
            _ => Default::default(),
        };
        let (asset, price) = self.assets.code_new_mark(coder, &mut self.predictor, asset, price);
        Operation::SetPrice { asset, price }
    }

    fn other_operation(
        &mut self,
        coder: &mut impl Coder,
        by: BrokerId,
        given: &Operation,
    ) -> Option<Operation> {
        let bytes = postcard::to_stdvec(given).expect("encoding into memory cannot fail");
        let variant = self.verbatim.variant(coder, &mut self.predictor, &bytes);
        let modelled = self.level_2(coder, by, variant, given);
        let operation = modelled.or_else(|| self.verbatim.code(coder, &mut self.predictor, &bytes))?;
        match operation {
            _ if by != BrokerId::VENUE => {}
            Operation::ListAsset { asset, ref listing, .. } => self.assets.note_listing(asset, listing),
            Operation::Issue { asset, first, count, .. } => self.assets.note_issue(asset, first, count),
            _ => {}
        }
        Some(operation)
    }
}

fn shape_of(operation: &Operation) -> Shape {
    match operation {
        Operation::Move(movement) => FlatMovement::from(movement).shape,
        Operation::Atomic(group) if (1..=1 << GROUP_SIZE_BITS).contains(&group.len()) => Shape::Atomic,
        Operation::SetPrice { .. } => Shape::SetPrice,
        _ => Shape::Verbatim,
    }
}
