//! `settle`: instructions settle together, and only the net of their legs must be covered.

use serde::{Deserialize, Serialize};

use super::{
    Done, Netting, Stop,
    books::{count_open, ensure_movable, security},
    entitlements,
    instructions::acting,
    netting::Nets,
    rule_call::{self, Op},
};
use crate::{
    AccountId, Amount, AssetId, BrokerId, Instruction, InstructionId, Item, Leg, LegKind, Lifecycle, Record,
    Reserved, RuleId, Rules, SettledLeg, Sides, Status, View, Write, pricing, transaction::ensure,
};

/// The most that `cost_max` may add up to, over the items of one `settle` whose assets have rules.
pub const SETTLE_COST_MAX: u64 = 160_000_000;

/// What the items so far would do.
pub(super) struct Settlement<'a> {
    netting: Netting<'a>,
    legs: Vec<SettledLeg>,
    /// What would be left of each one's instruction.
    left: Vec<Instruction>,
    cost_max: u64,
    /// Whether any of their assets has an event.
    has_event: bool,
}

pub(super) fn settle(
    view: &mut impl View,
    by: BrokerId,
    items: &[Item],
    asset: Option<AssetId>,
    rules: &mut impl for<'a> Rules<Netting<'a>>,
) -> Result<Done, Stop> {
    let Settlement { netting, legs, left, has_event, .. } = plan(view, by, items, asset, rules)?;
    let nets = netting.into_nets();
    let balances = Vec::from_iter(nets.keys().map(|&(asset, account)| view.balance(account, asset)));
    ensure_covered(view, &nets, &balances).map_err(|(status, _)| status)?;

    for ((&(asset, account), &net), before) in nets.iter().zip(balances).filter(|&((_, &net), _)| net != 0) {
        if has_event {
            entitlements::keep(view, asset, Lifecycle::of(view, asset).event, account, before);
        }
        let after = u64::try_from(i128::from(before.0) + net).expect("each net was checked");
        view.write(Write::Balance { account, asset, amount: Amount(after) });
    }
    for (item, instruction) in items.iter().zip(&left) {
        instruction.store_unless(instruction.deal.quantity.0 == 0, view, item.id);
    }
    // Each maker's count is written once, and not for every item.
    let mut makers = Vec::from_iter(left.iter().filter(|it| it.deal.quantity.0 == 0).map(|it| it.maker));
    makers.sort_unstable();
    makers.chunk_by(BrokerId::eq).for_each(|same| count_open(view, same[0], -(same.len() as i64)));
    Ok(Done::with_legs(Amount(0), legs))
}

/// The legs of the venue's `settle` of these items, whether or not their net is covered. Or else the status of the first item that
/// fails another check, and its place.
pub fn settlement_legs<'a>(
    view: &'a impl View,
    items: &[Item],
    rules: &mut impl Rules<Netting<'a>>,
) -> Result<Vec<SettledLeg>, (Status, usize)> {
    let planned = plan(view, BrokerId::VENUE, items, None, rules);
    planned.map(|settlement| settlement.legs).map_err(|stop| (stop.status, stop.member.unwrap_or(0).into()))
}

/// How much more of an asset an account must have available.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it")]
pub struct Shortfall {
    pub account: AccountId,
    pub asset: AssetId,
    pub amount: Amount,
}

/// The status of the venue's `settle` of all of one instruction, were the day open, and what that lacks if it is not covered.
pub fn try_settlement<'a>(
    view: &'a impl View,
    id: InstructionId,
    rules: &mut impl Rules<Netting<'a>>,
) -> (Status, Option<Shortfall>) {
    let nets = match plan(view, BrokerId::VENUE, &[Item { id, quantity: None }], None, rules) {
        Ok(settlement) => settlement.netting.into_nets(),
        Err(stop) => return (stop.status, None),
    };
    let balances = Vec::from_iter(nets.keys().map(|&(asset, account)| view.balance(account, asset)));
    ensure_covered(view, &nets, &balances).err().map_or((Status::Ok, None), |(status, it)| (status, Some(it)))
}

/// Steps 1 to 5 of every item, which only read.
pub(super) fn plan<'a>(
    view: &'a impl View,
    by: BrokerId,
    items: &[Item],
    asset: Option<AssetId>,
    rules: &mut impl Rules<Netting<'a>>,
) -> Result<Settlement<'a>, Stop> {
    let (legs, left) = (Vec::with_capacity(3 * items.len()), Vec::with_capacity(items.len()));
    let mut settlement = Settlement {
        netting: Netting::new(view, 4 * items.len() + 1),
        legs,
        left,
        cost_max: 0,
        has_event: false,
    };
    for (place, item) in items.iter().enumerate() {
        settlement.add(view, by, item, asset, rules).map_err(|stop| stop.at_member(place))?;
    }
    Ok(settlement)
}

impl<'a> Settlement<'a> {
    fn add(
        &mut self,
        view: &impl View,
        by: BrokerId,
        &Item { id, quantity }: &Item,
        asset: Option<AssetId>,
        rules: &mut impl Rules<Netting<'a>>,
    ) -> Result<(), Stop> {
        let mut instruction = Instruction::read(view, id).ok_or(Status::UnknownRef)?;
        let (deal, (sides, accounts)) = (instruction.deal, acting(view, id, by)?);
        ensure(quantity.and(asset).is_none_or(|it| it == deal.asset), Status::Mismatch)?;
        ensure(instruction.is_matched(), Status::Unmatched)?;
        ensure(deal.settle_date <= view.date(), Status::NotDue)?;
        ensure(instruction.held == Sides::NEITHER, Status::OnHold)?;

        let Lifecycle { event, accrual, .. } = ensure_movable(view, deal.asset, &accounts)?;
        self.has_event |= event.is_some();
        let (record, terms) = security(view, deal.asset)?;
        terms.ensure_unmatured(view.date())?;
        let quantity = quantity.unwrap_or(deal.quantity);
        ensure(quantity <= deal.quantity, Status::TooMuch)?;
        ensure(
            quantity == deal.quantity || (deal.partial && sides.contains(Sides::SELLER)),
            Status::NoPartial,
        )?;

        let due = pricing::share(deal.cash_amount, quantity.0, deal.quantity.0);
        let claim = instruction.claim(record, accrual, quantity, view.date())?;
        self.cost_max += if record.rule == RuleId::NONE { 0 } else { record.cost_max.into() };
        ensure(self.cost_max <= SETTLE_COST_MAX, Status::OverLimit)?;

        let delivery = Leg { from: id.seller, to: id.buyer, asset: deal.asset, amount: quantity };
        let call = match due {
            Amount(0) => (Op::Transfer, delivery, terms.price),
            _ => (Op::Trade, delivery, pricing::implied_price(due, quantity)),
        };
        let charge = rule_call::charge(record, call, &self.netting, rules)?;

        let cash = |from, to, amount| Leg { from, to, asset: terms.cash, amount };
        for (kind, leg) in [
            (LegKind::Delivery, delivery),
            (LegKind::Cash, cash(id.buyer, id.seller, due)),
            (LegKind::Fee, cash(id.seller, AccountId::FEES, pricing::fee_on(due, terms.fee_bps))),
            (LegKind::Charge, cash(id.seller, terms.issuer, charge)),
            (LegKind::Claim, cash(id.seller, id.buyer, claim)),
        ] {
            if let Some(settled) = leg.settled(kind) {
                self.netting.try_leg(leg);
                self.legs.push(settled);
            }
        }
        instruction.deal.quantity -= quantity;
        instruction.deal.cash_amount -= due;
        self.left.push(instruction);
        Ok(())
    }
}

/// Checks that what each account gives on balance is available. A lack of securities is named before one of cash.
fn ensure_covered(view: &impl View, nets: &Nets, balances: &[Amount]) -> Result<(), (Status, Shortfall)> {
    let mut of_cash = Ok(());
    for ((&(asset, account), &net), balance) in nets.iter().zip(balances).filter(|((_, net), _)| **net < 0) {
        let lacking = -net - i128::from(balance.0.saturating_sub(Reserved::of(view, account, asset).0));
        if lacking > 0 {
            let amount = Amount(lacking.min(u64::MAX.into()) as u64);
            let shortfall = Shortfall { account, asset, amount };
            if security(view, asset).is_ok() {
                return Err((Status::ShortOfSecurities, shortfall));
            }
            of_cash = of_cash.and(Err((Status::InsufficientFunds, shortfall)));
        }
    }
    of_cash
}
