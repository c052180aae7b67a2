//! The frequent operations of feature level 2. No earlier release wrote any, so older streams read as they always did.
//!
//! An instruction, a pledge or an order is coded as the movement that it stands for. Whatever follows it only points back.
//! In each function, `given` is the operation when writing, and anything when reading.

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Date, Deal, InstructionId, Item, Operation, Pledge, Price, Ref,
    WHOLE_PPM,
};
use rustc_hash::FxHashMap;

use super::{GROUP_PLACE_MAX, Model};
use crate::{
    coder::Coder,
    movements::{FlatMovement, Shape},
    predictor::{Context, Field},
    recent::Recent,
};

// The first bytes of their canonical encodings.
const RESERVE: u8 = 18;
const RELEASE: u8 = 19;
const CAPTURE: u8 = 20;
const INSTRUCT: u8 = 21;
const SET_HOLD: u8 = 22;
const CANCEL: u8 = 23;
const SETTLE: u8 = 24;
const ORDER: u8 = 28;

/// A longer `settle` is malformed, and goes verbatim.
const ITEMS_MAX: u64 = 256;
/// Tells these movements from those that are alone or in a group.
const PLACE: u64 = GROUP_PLACE_MAX + 1;

const NO_ID: InstructionId = InstructionId { seller: AccountId(0), buyer: AccountId(0), reference: Ref(0) };
const NO_DEAL: Deal = Deal {
    asset: AssetId(0),
    quantity: Amount(0),
    cash_amount: Amount(0),
    settle_date: Date(0),
    partial: false,
};

/// What has been learnt of them.
#[derive(Clone, Debug, Default)]
pub struct OpenItems {
    instructions: Recent<InstructionId, Deal>,
    reservations: Recent<(AccountId, Ref), ()>,
    /// Each broker's latest reference, since most count up.
    references: FxHashMap<BrokerId, u64>,
    last_date: Date,
}

/// The small fields, each of which is learnt by itself.
#[derive(Clone, Copy)]
enum Term {
    IsSameDeal,
    IsPartial,
    IsHeld,
    HasDate,
    HasAmount,
    IsRedemption,
}

impl Model {
    /// Codes the rest of an operation, if it is of a variant that is modelled here.
    pub(super) fn level_2(
        &mut self,
        coder: &mut impl Coder,
        by: BrokerId,
        variant: u8,
        given: &Operation,
    ) -> Option<Operation> {
        let (id, held) = match *given {
            Operation::Instruct { id, held, .. } | Operation::SetHold { id, held } => (id, held),
            Operation::Cancel { id } => (id, false),
            _ => (NO_ID, false),
        };
        Some(match variant {
            INSTRUCT => {
                let deal = if let Operation::Instruct { deal, .. } = given { **deal } else { NO_DEAL };
                let (id, deal) = self.instruction(coder, by, id, deal);
                Operation::Instruct { id, deal: deal.into(), held: self.term(coder, Term::IsHeld, by, held) }
            }
            SET_HOLD => Operation::SetHold {
                id: self.instruction_id(coder, variant, id),
                held: self.term(coder, Term::IsHeld, by, held),
            },
            CANCEL => Operation::Cancel { id: self.instruction_id(coder, variant, id) },
            SETTLE => self.settle(coder, by, given)?,
            RESERVE => self.reserve(coder, by, given),
            RELEASE | CAPTURE => self.end_reservation(coder, by, variant, given),
            ORDER => self.order(coder, by, given),
            _ => return None,
        })
    }

    fn instruction(
        &mut self,
        coder: &mut impl Coder,
        by: BrokerId,
        id: InstructionId,
        deal: Deal,
    ) -> (InstructionId, Deal) {
        let known = self.open_items.instructions.code(coder, &mut self.predictor, INSTRUCT.into(), id);
        if let Some(other_side) =
            known.filter(|other_side| self.term(coder, Term::IsSameDeal, by, other_side.1 == deal))
        {
            return other_side;
        }
        let (whole, Deal { asset, quantity: amount, cash_amount, .. }) = (u128::from(WHOLE_PPM), deal);
        let price = Price((u128::from(cash_amount.0) * whole).div_ceil(amount.0.max(1).into()) as u64);
        let trade =
            FlatMovement { shape: Shape::Trade, giver: id.seller, taker: id.buyer, asset, amount, price };
        let FlatMovement { giver: seller, taker: buyer, asset, amount: quantity, price, .. } =
            self.flat_movement(coder, by, PLACE, trade);
        let value = (u128::from(quantity.0) * u128::from(price.0) / whole) as u64;
        let cash_amount =
            Amount(self.predictor.step(coder, Context::new(Field::Rounding, [], 0), value, cash_amount.0));
        let id = InstructionId { seller, buyer, reference: self.reference(coder, by, id.reference) };
        let (settle_date, partial) =
            (self.date(coder, deal.settle_date), self.term(coder, Term::IsPartial, by, deal.partial));
        let deal = Deal { asset, quantity, cash_amount, settle_date, partial };
        if known.is_none() {
            self.open_items.instructions.push(id, deal);
        }
        (id, deal)
    }

    fn instruction_id(&mut self, coder: &mut impl Coder, variant: u8, id: InstructionId) -> InstructionId {
        if let Some((id, _)) =
            self.open_items.instructions.code(coder, &mut self.predictor, variant.into(), id)
        {
            return id;
        }
        let ([seller, buyer], reference) = self.forgotten(coder, [id.seller, id.buyer], id.reference);
        InstructionId { seller, buyer, reference }
    }

    fn settle(&mut self, coder: &mut impl Coder, by: BrokerId, given: &Operation) -> Option<Operation> {
        let given = if let Operation::Settle { items, .. } = given { &items[..] } else { &[] };
        let count = self.predictor.magnitude(
            coder,
            Context::new(Field::Length, [SETTLE.into(), 0], 0),
            given.len() as u64,
        );
        let item = |place| {
            let Item { id, quantity } =
                given.get(place).copied().unwrap_or(Item { id: NO_ID, quantity: None });
            Item {
                id: self.instruction_id(coder, SETTLE, id),
                quantity: self.optional_amount(coder, by, quantity),
            }
        };
        (count <= ITEMS_MAX).then(|| Operation::settle((0..count as usize).map(item).collect()))
    }

    fn reserve(&mut self, coder: &mut impl Coder, by: BrokerId, given: &Operation) -> Operation {
        let (mut transfer, mut reference, mut until) =
            (FlatMovement { shape: Shape::Transfer, ..Default::default() }, Ref(0), None);
        if let Operation::Reserve { account, reference: name, ref pledge } = *given {
            transfer = FlatMovement {
                giver: account,
                taker: pledge.to,
                asset: pledge.asset,
                amount: pledge.amount,
                ..transfer
            };
            (reference, until) = (name, pledge.until);
        }
        let FlatMovement { giver: account, taker: to, asset, amount, .. } =
            self.flat_movement(coder, by, PLACE, transfer);
        let reference = self.reference(coder, by, reference);
        let until = self
            .term(coder, Term::HasDate, by, until.is_some())
            .then(|| self.date(coder, until.unwrap_or_default()));
        self.open_items.reservations.push((account, reference), ());
        Operation::Reserve { account, reference, pledge: Pledge { to, asset, amount, until }.into() }
    }

    fn end_reservation(
        &mut self,
        coder: &mut impl Coder,
        by: BrokerId,
        variant: u8,
        given: &Operation,
    ) -> Operation {
        let (name, amount) = match *given {
            Operation::Release { account, reference, amount, .. }
            | Operation::Capture { account, reference, amount, .. } => ((account, reference), amount),
            _ => Default::default(),
        };
        let ([account], reference) =
            match self.open_items.reservations.code(coder, &mut self.predictor, 0, name) {
                Some(((account, reference), ())) => ([account], reference),
                None => self.forgotten(coder, [name.0], name.1),
            };
        match (variant, self.optional_amount(coder, by, amount)) {
            (RELEASE, amount) => Operation::Release { account, reference, amount, asset: None },
            (_, amount) => Operation::Capture { account, reference, amount, asset: None },
        }
    }

    fn order(&mut self, coder: &mut impl Coder, by: BrokerId, given: &Operation) -> Operation {
        let (giver, asset, amounts) = match *given {
            Operation::Order { account, asset, cash_amount, units } => (account, asset, [cash_amount, units]),
            _ => Default::default(),
        };
        let side = usize::from(self.term(coder, Term::IsRedemption, by, amounts[0] == Amount(0)));
        let (shape, amount) = ([Shape::Subscribe, Shape::Redeem][side], amounts[side]);
        let order = self.flat_movement(
            coder,
            by,
            PLACE,
            FlatMovement { shape, giver, asset, amount, ..Default::default() },
        );
        let other = self.optional_amount(coder, by, Some(amounts[1 - side]).filter(|it| it.0 > 0));
        let mut amounts = [other.unwrap_or_default(); 2];
        amounts[side] = order.amount;
        Operation::Order {
            account: order.giver,
            asset: order.asset,
            cash_amount: amounts[0],
            units: amounts[1],
        }
    }

    /// Spells out a name from before the model's memory.
    fn forgotten<const N: usize>(
        &mut self,
        coder: &mut impl Coder,
        accounts: [AccountId; N],
        reference: Ref,
    ) -> ([AccountId; N], Ref) {
        let accounts = accounts.map(|account| self.accounts.code_any(coder, &mut self.predictor, account));
        (accounts, Ref(self.predictor.magnitude(coder, Context::new(Field::Reference, [1], 0), reference.0)))
    }

    fn reference(&mut self, coder: &mut impl Coder, by: BrokerId, given: Ref) -> Ref {
        let last = self.open_items.references.entry(by).or_default();
        *last = self.predictor.step(coder, Context::new(Field::Reference, [], by.0.into()), *last, given.0);
        Ref(*last)
    }

    fn date(&mut self, coder: &mut impl Coder, given: Date) -> Date {
        let last = &mut self.open_items.last_date;
        last.0 = self.predictor.step(coder, Context::new(Field::Date, [], 0), last.0.into(), given.0.into())
            as u32;
        *last
    }

    fn optional_amount(
        &mut self,
        coder: &mut impl Coder,
        by: BrokerId,
        given: Option<Amount>,
    ) -> Option<Amount> {
        let context = Context::new(Field::Amount, [], 0);
        self.term(coder, Term::HasAmount, by, given.is_some())
            .then(|| Amount(self.predictor.decimal(coder, context, given.unwrap_or_default().0)))
    }

    fn term(&mut self, coder: &mut impl Coder, term: Term, by: BrokerId, given: bool) -> bool {
        self.predictor.flag(coder, Context::new(Field::Term, [term as u64], by.0.into()), given)
    }
}
