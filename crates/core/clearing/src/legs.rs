//! The legs of a transaction: what moved, from whom to whom, and why.
//!
//! [`lay_out`] is the one place that says which legs a movement has. Execution calls it to learn what to try,
//! and [`for_each_leg`] calls it again afterwards, to say what happened. So a movement's legs are never stored or sent
//! between nodes. They follow from the transaction, its outcome, the [`Terms`] of its assets, which never change, and
//! now and then a [`Detail`]. The legs of an operation that depends on rows cannot be derived, so they are [`Recorded`].

use serde::{Deserialize, Serialize};
use strum::{EnumString, FromRepr, IntoStaticStr};

use crate::{
    AccountId, Amount, AssetId, BrokerId, Leg, Movement, Operation, Outcome, Reason, Security, Status,
    Transaction, Unopened, pricing,
};

/// Why a leg moved what it did.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, EnumString, FromRepr, IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum LegKind {
    /// It moves the asset that the transaction names, even if that is cash.
    Delivery,
    /// It pays for a trade, a subscription or a redemption.
    Cash,
    /// The venue's fee on a trade.
    Fee,
    /// What the asset's rule charged.
    Charge,
    /// The venue created the amount.
    Issue,
    /// The venue destroyed the amount.
    Retire,
    /// An issuer paid a holder, as for a coupon.
    Payout,
    /// The seller of a bond passed on the coupons that fell due while its delivery was late.
    Claim,
}

impl LegKind {
    /// Its name in files and answers, from which it can be parsed.
    pub fn name(self) -> &'static str {
        self.into()
    }
}

/// A leg that took effect. Its amount is above 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettledLeg {
    /// Why it moved.
    pub kind: LegKind,
    /// Who gave. Nobody gives what is issued.
    pub from: Option<AccountId>,
    /// Who received. Nobody receives what is retired.
    pub to: Option<AccountId>,
    /// In what.
    pub asset: AssetId,
    /// How much.
    pub amount: Amount,
}

impl Leg {
    /// What it is once it has taken effect, unless it is of nothing.
    #[inline]
    pub(crate) fn settled(self, kind: LegKind) -> Option<SettledLeg> {
        let Self { from, to, asset, amount } = self;
        (amount.0 > 0).then_some(SettledLeg { kind, from: Some(from), to: Some(to), asset, amount })
    }
}

impl SettledLeg {
    /// The accounts that it touches.
    pub fn accounts(&self) -> impl Iterator<Item = AccountId> + use<> {
        self.from.into_iter().chain(self.to)
    }
}

/// What legs depend on of a bond or a fund. It is fixed when the asset is listed, so any later state has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// What it is paid for in.
    pub cash: AssetId,
    /// Who receives charges, and stands behind subscriptions and redemptions.
    pub issuer: AccountId,
    /// The venue's fee on a trade's value.
    pub fee_bps: u16,
}

impl Security {
    /// The part of it that legs depend on.
    #[inline]
    pub fn terms(&self) -> Terms {
        Terms { cash: self.cash, issuer: self.issuer, fee_bps: self.fee_bps }
    }
}

/// What only execution knows of a transaction, beyond its outcome. Most transactions have none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Detail {
    /// A movement settled, and its asset's rule charged this much, which is above 0.
    Charge(Amount),
    /// A group settled: each member's `amount`, and what it was charged.
    Members(Vec<(Amount, Amount)>),
    /// A group or a `settle` failed at this member or item, counted from 0.
    FailedMember(u8),
    /// A rule stopped it for this reason, and if it is a group, at this member.
    Stopped(Reason, Option<u8>),
    /// An operation on rows moved something, or concerned an account that it does not name.
    Recorded(Box<Recorded>),
    /// A `set_account` took the account away from this broker.
    FormerBroker(BrokerId),
    /// One of the venue's failed, and named accounts that were not open.
    Unopened(Box<Unopened>),
}

/// What an operation on rows did to accounts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recorded {
    /// Its legs, in order.
    pub legs: Vec<SettledLeg>,
    /// The accounts that it concerned without naming them or moving anything of theirs: the beneficiary of what was
    /// released, and those whose orders were dropped.
    pub parties: Vec<AccountId>,
}

impl Detail {
    pub(crate) fn recorded(legs: Vec<SettledLeg>, parties: Vec<AccountId>) -> Option<Self> {
        (!legs.is_empty() || !parties.is_empty())
            .then(|| Self::Recorded(Box::new(Recorded { legs, parties })))
    }

    /// The [`Recorded::parties`], if it has any.
    pub fn parties(&self) -> &[AccountId] {
        if let Self::Recorded(recorded) = self { &recorded.parties } else { &[] }
    }

    /// Why a rule stopped the transaction, if one did.
    pub fn reason(&self) -> Option<Reason> {
        match self {
            &Self::Stopped(reason, _) => Some(reason),
            Self::Unopened(unopened) => unopened.reason,
            _ => None,
        }
    }

    /// The member or item at which it failed, if any.
    pub fn failed_member(&self) -> Option<u8> {
        match self {
            &Self::FailedMember(member) => Some(member),
            &Self::Stopped(_, member) => member,
            Self::Unopened(unopened) => unopened.member,
            _ => None,
        }
    }
}

/// Gives `leg` each leg of a movement whose result is `amount`, in order, but for the rule's charge.
/// Some may be of nothing.
///
/// # Panics
/// If the operation takes only bonds or funds, and there are no `terms`.
#[inline]
pub(crate) fn lay_out(
    movement: &Movement,
    terms: Option<Terms>,
    amount: Amount,
    mut leg: impl FnMut(LegKind, Leg),
) {
    let terms = || terms.expect("only a bond or a fund is traded, subscribed to or redeemed");
    match *movement {
        Movement::Transfer { from, to, asset, .. } | Movement::Sweep { from, to, asset, .. } => {
            leg(LegKind::Delivery, Leg { from, to, asset, amount });
        }
        Movement::Trade { buyer, seller, asset, quantity, price } => {
            let Terms { cash, fee_bps, .. } = terms();
            let fee = pricing::fee(quantity, price, fee_bps);
            leg(LegKind::Delivery, Leg { from: seller, to: buyer, asset, amount: quantity });
            leg(LegKind::Cash, Leg { from: buyer, to: seller, asset: cash, amount });
            leg(LegKind::Fee, Leg { from: seller, to: AccountId::FEES, asset: cash, amount: fee });
        }
        Movement::Subscribe { account, asset, cash_amount } => {
            let Terms { cash, issuer, .. } = terms();
            leg(LegKind::Cash, Leg { from: account, to: issuer, asset: cash, amount: cash_amount });
            leg(LegKind::Delivery, Leg { from: issuer, to: account, asset, amount });
        }
        Movement::Redeem { account, asset, units } => {
            let Terms { cash, issuer, .. } = terms();
            leg(LegKind::Delivery, Leg { from: account, to: issuer, asset, amount: units });
            leg(LegKind::Cash, Leg { from: issuer, to: account, asset: cash, amount });
        }
    }
}

/// The last leg of a movement, which pays its asset's rule.
#[inline]
pub fn charge_leg(movement: &Movement, terms: Terms, charge: Amount) -> Leg {
    let (Movement::Transfer { from: payer, .. }
    | Movement::Sweep { from: payer, .. }
    | Movement::Trade { seller: payer, .. }
    | Movement::Subscribe { account: payer, .. }
    | Movement::Redeem { account: payer, .. }) = *movement;
    Leg { from: payer, to: terms.issuer, asset: terms.cash, amount: charge }
}

/// Gives `visit` each leg of an executed transaction, in the order in which they ran.
///
/// # Panics
/// If `detail` is not what execution gave, or `terms` does not know a bond or a fund that moved.
pub fn for_each_leg(
    transaction: &Transaction,
    outcome: Outcome,
    detail: Option<&Detail>,
    terms: impl Fn(AssetId) -> Option<Terms>,
    mut visit: impl FnMut(SettledLeg),
) {
    if outcome.status != Status::Ok {
        return;
    }
    let mut settle = |movement: &Movement, amount, charge: Amount| {
        let mut leg = |kind, leg: Leg| {
            if let Some(settled) = leg.settled(kind) {
                visit(settled);
            }
        };
        let terms = terms(movement.asset());
        lay_out(movement, terms, amount, &mut leg);
        if charge.0 > 0 {
            let terms = terms.expect("only a bond or a fund has a rule");
            leg(LegKind::Charge, charge_leg(movement, terms, charge));
        }
    };
    match (&transaction.operation, detail) {
        (Operation::Move(movement), None) => settle(movement, outcome.amount, Amount(0)),
        (Operation::Move(movement), Some(&Detail::Charge(charge))) => {
            settle(movement, outcome.amount, charge)
        }
        (Operation::Atomic(movements), Some(Detail::Members(members))) => {
            assert_eq!(movements.len(), members.len(), "a group that settled has a result for each member");
            for (movement, &(amount, charge)) in movements.iter().zip(members) {
                settle(movement, amount, charge);
            }
        }
        (&Operation::Issue { asset, first, count, amount }, None) => {
            for account in first.range(count) {
                visit(SettledLeg { kind: LegKind::Issue, from: None, to: Some(account), asset, amount });
            }
        }
        (&Operation::Retire { asset, account, amount }, None) => {
            visit(SettledLeg { kind: LegKind::Retire, from: Some(account), to: None, asset, amount });
        }
        (
            Operation::Move(_) | Operation::Atomic(_) | Operation::Issue { .. } | Operation::Retire { .. },
            _,
        ) => panic!("a transaction comes with its own detail"),
        (_, Some(Detail::Recorded(recorded))) => recorded.legs.iter().copied().for_each(visit),
        // Any other operation that moves something records its legs, so this one moved nothing.
        _ => {}
    }
}
