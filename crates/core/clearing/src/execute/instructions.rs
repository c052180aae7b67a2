//! Instructions until they settle: `instruct`, `set_hold` and `cancel`.

use super::books::{count_open, ensure_room, opened, security};
use crate::{
    Account, Amount, AssetId, BrokerId, Deal, FeatureLevel, Instruction, InstructionId, Record, Sides,
    Status, View, transaction::ensure,
};

/// The sides for which `by` acts, of which there must be one, and both sides' accounts.
pub(super) fn acting(
    view: &impl View,
    id: InstructionId,
    by: BrokerId,
) -> Result<(Sides, [Account; 2]), Status> {
    let (seller, buyer) = (opened(view, id.seller)?, opened(view, id.buyer)?);
    let sides = Sides::SELLER.only_if(by.carries(seller)) | Sides::BUYER.only_if(by.carries(buyer));
    ensure(sides != Sides::NEITHER, Status::NotPermitted)?;
    Ok((sides, [seller, buyer]))
}

pub(super) fn instruct(
    view: &mut impl View,
    by: BrokerId,
    id: InstructionId,
    deal: Deal,
    held: bool,
) -> Result<Amount, Status> {
    let (_, terms) = security(view, deal.asset)?;
    let (sides, _) = acting(view, id, by)?;
    terms.ensure_unmatured(deal.settle_date)?;
    let mut instruction = match Instruction::read(view, id) {
        Some(known) => {
            ensure(!known.agreed.contains(sides), Status::AlreadyExists)?;
            let (first, second) = (known.deal.cash_amount, deal.cash_amount);
            ensure(
                Deal { partial: deal.partial, cash_amount: second, ..known.deal } == deal,
                Status::Mismatch,
            )?;
            ensure(first == second || is_tolerated(view, terms.cash, first, second), Status::Mismatch)?;
            let cash_amount =
                if sides.without(known.agreed).contains(Sides::SELLER) { second } else { first };
            Instruction { deal: Deal { cash_amount, ..known.deal }, ..known }
        }
        None => {
            ensure_room(view, by)?;
            count_open(view, by, 1);
            Instruction::new(deal, by)
        }
    };
    instruction.deal.partial &= deal.partial;
    instruction.held = instruction.held | sides.without(instruction.agreed).only_if(held);
    instruction.agreed = instruction.agreed | sides;
    if instruction.is_matched() && view.feature_level() >= FeatureLevel::FOURTH {
        view.store_match(id, instruction);
    } else {
        instruction.store(view, id);
    }
    Ok(Amount(instruction.is_matched().into()))
}

/// Whether two different amounts of cash count as the same.
fn is_tolerated(view: &impl View, cash: AssetId, Amount(one): Amount, Amount(other): Amount) -> bool {
    one.min(other) > 0 && view.asset(cash).is_some_and(|record| one.abs_diff(other) <= record.tolerance.0)
}

pub(super) fn set_hold(
    view: &mut impl View,
    by: BrokerId,
    id: InstructionId,
    held: bool,
) -> Result<(), Status> {
    let mut instruction = Instruction::read(view, id).ok_or(Status::UnknownRef)?;
    let sides = acting(view, id, by)?.0 & instruction.agreed;
    ensure(sides != Sides::NEITHER, Status::NotPermitted)?;
    instruction.held = instruction.held.without(sides) | sides.only_if(held);
    instruction.store(view, id);
    Ok(())
}

pub(super) fn cancel(view: &mut impl View, by: BrokerId, id: InstructionId) -> Result<Amount, Status> {
    let mut instruction = Instruction::read(view, id).ok_or(Status::UnknownRef)?;
    instruction.cancelling = instruction.cancelling | acting(view, id, by)?.0;
    let is_over = !instruction.is_matched() || instruction.cancelling == Sides::BOTH;
    instruction.store_unless(is_over, view, id);
    if is_over {
        count_open(view, instruction.maker, -1);
    }
    Ok(Amount(is_over.into()))
}

impl Instruction {
    pub(super) fn new(deal: Deal, maker: BrokerId) -> Self {
        Self {
            deal,
            agreed: Sides::NEITHER,
            held: Sides::NEITHER,
            cancelling: Sides::NEITHER,
            maker,
            number: None,
        }
    }

    /// Whether both sides have agreed.
    pub fn is_matched(&self) -> bool {
        self.agreed == Sides::BOTH
    }
}
