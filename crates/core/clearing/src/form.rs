//! The "musts" of the contract: what a transaction has to satisfy, whatever the state, to be sequenced.
//!
//! Execution relies on them, so a gateway checks them, whether a transaction came as JSON or in binary, and a
//! resolver checks them again.

use std::fmt::Display;

use keelhaul_rules::limits::COST_MAX;

use crate::{
    AccountId, Amount, Date, Listing, Movement, Operation, RuleId, Security, Transaction,
    calendar::DATE_FORM, units::WHOLE_BPS,
};

/// The most accounts in the range of one `open_accounts` or `issue`.
pub const RANGE_ACCOUNTS_MAX: u32 = 1_000;
/// The most movements in one `atomic` group.
pub const GROUP_MOVEMENTS_MAX: usize = 16;
const SYMBOL_BYTES_MAX: usize = 32;

/// Why a transaction gets no sequence number.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}{problem}", field.as_ref().map(|field| format!("field `{field}` ")).unwrap_or_default())]
pub struct Malformed {
    /// The field at fault, such as `amount` or `txs[1].to`, unless the whole text is.
    pub field: Option<String>,
    /// What is wrong with it.
    pub problem: String,
}

impl Malformed {
    #[cold]
    pub(crate) fn new(field: &str, problem: impl Display) -> Self {
        Self { field: Some(field.to_owned()), problem: problem.to_string() }
    }

    /// The same fault, as that of a group's member.
    pub(crate) fn in_member(self, index: usize) -> Self {
        let field = self.field.map(|field| format!(".{field}")).unwrap_or_default();
        Self::new(&format!("txs[{index}]{field}"), self.problem)
    }
}

type Checked = Result<(), Malformed>;

impl Transaction {
    /// Checks all that its types do not already guarantee.
    pub fn check(&self) -> Checked {
        match &self.operation {
            Operation::Move(movement) => check_movement(movement),
            Operation::Atomic(movements) => check_group(movements),
            Operation::SetAuthority { band_bps, limit, .. } => {
                rate("band_bps", *band_bps)?;
                between("limit", limit.unwrap_or_default().0, 0, Amount::MAX.0)
            }
            Operation::SetFrozen { .. }
            | Operation::SetDateLimit { .. }
            | Operation::SetFeatureLevel { .. } => Ok(()),
            Operation::OpenAccounts { first, count, .. } => check_range(*first, *count),
            Operation::ListAsset { listing, .. } => check_listing(listing),
            Operation::Issue { first, count, amount, .. } => {
                check_range(*first, *count)?;
                positive("amount", amount.0)
            }
            Operation::Retire { amount, .. } => positive("amount", amount.0),
            Operation::SetPrice { price, .. } => positive("price", price.0),
            Operation::SetDate { date } => require(*date <= Date::MAX, "date", DATE_FORM),
            Operation::InstallRule { rule, module } => {
                require(*rule != RuleId::NONE, "rule", "must be above 0")?;
                keelhaul_rules::validate(module.wasm())
                    .map_err(|error| Malformed::new("wasm", format_args!("must be a valid rule: {error}")))
            }
            Operation::SetRule { param, cost_max, charge_max, .. } => {
                between("param", param.0, 0, Amount::MAX.0)?;
                between("cost_max", (*cost_max).into(), 1, COST_MAX.into())?;
                between("charge_max", charge_max.0, 0, Amount::MAX.0)
            }
        }
    }
}

fn check_movement(movement: &Movement) -> Checked {
    match *movement {
        Movement::Transfer { from, to, amount, .. } => {
            require(from != to, "to", "must differ from `from`")?;
            positive("amount", amount.0)
        }
        Movement::Sweep { from, to, keep, .. } => {
            require(from != to, "to", "must differ from `from`")?;
            between("keep", keep.0, 0, Amount::MAX.0)
        }
        Movement::Trade { buyer, seller, quantity, price, .. } => {
            require(buyer != seller, "seller", "must differ from `buyer`")?;
            positive("quantity", quantity.0)?;
            positive("price", price.0)
        }
        Movement::Subscribe { cash_amount, .. } => positive("cash_amount", cash_amount.0),
        Movement::Redeem { units, .. } => positive("units", units.0),
    }
}

fn check_group(movements: &[Movement]) -> Checked {
    require((2..=GROUP_MOVEMENTS_MAX).contains(&movements.len()), "txs", "must hold 2 to 16 operations")?;
    let check_member = |(index, movement)| check_movement(movement).map_err(|fault| fault.in_member(index));
    movements.iter().enumerate().try_for_each(check_member)
}

fn check_range(first: AccountId, count: u32) -> Checked {
    between("count", count.into(), 1, RANGE_ACCOUNTS_MAX.into())?;
    require(first.0.checked_add(count - 1).is_some(), "count", "takes the range past the last account id")
}

fn check_listing(Listing { symbol, security }: &Listing) -> Checked {
    let printable = symbol.0.bytes().all(|byte| matches!(byte, b' '..=b'~'));
    let fits = (1..=SYMBOL_BYTES_MAX).contains(&symbol.0.len());
    require(printable && fits, "symbol", "must be 1 to 32 printable ASCII characters")?;

    let Some(Security { price, band_bps, fee_bps, coupon, .. }) = *security else { return Ok(()) };
    positive("price", price.0)?;
    rate("band_bps", band_bps)?;
    rate("fee_bps", fee_bps)?;

    let Some(coupon) = coupon else { return Ok(()) };
    rate("coupon_bps", coupon.rate_bps)?;
    require(matches!(coupon.frequency, 1 | 2 | 4 | 12), "frequency", "must be 1, 2, 4 or 12")?;
    require(coupon.maturity <= Date::MAX, "maturity", DATE_FORM)?;
    let fits_month_end = !coupon.end_of_month || coupon.maturity.is_end_of_month();
    require(fits_month_end, "end_of_month", "needs a maturity on the last day of its month")?;
    require(coupon.dated.is_none_or(|dated| dated < coupon.maturity), "dated", "must be before the maturity")
}

fn rate(field: &str, bps: u16) -> Checked {
    between(field, bps.into(), 0, WHOLE_BPS.into())
}

fn positive(field: &str, value: u64) -> Checked {
    between(field, value, 1, Amount::MAX.0)
}

fn between(field: &str, value: u64, least: u64, most: u64) -> Checked {
    require((least..=most).contains(&value), field, format_args!("must be {least} to {most}"))
}

fn require(holds: bool, field: &str, problem: impl Display) -> Checked {
    if holds { Ok(()) } else { Err(Malformed::new(field, problem)) }
}
