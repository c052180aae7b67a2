//! The "musts" of the contract: what a transaction has to satisfy, whatever the state, to be sequenced.
//!
//! Execution relies on them, so a gateway checks them, whether a transaction came as JSON or in binary, and a
//! resolver checks them again.

use std::fmt::Display;

use keelhaul_rules::limits::COST_MAX;

use crate::{
    AccountId, Accrual, Amount, Date, FeatureLevel, InstructionId, Item, Listing, Movement, Operation,
    RuleId, Security, Transaction,
    calendar::DATE_FORM,
    units::{WHOLE_BPS, WHOLE_PPM},
};

/// The most accounts in the range of one operation.
pub const RANGE_ACCOUNTS_MAX: u32 = 1_000;
/// The most movements in one `atomic` group.
pub const GROUP_MOVEMENTS_MAX: usize = 16;
/// The most items in one `settle`.
pub const SETTLE_ITEMS_MAX: usize = 256;
const SYMBOL_BYTES_MAX: usize = 32;
const DECIMALS_MAX: u64 = 18;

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

    /// The same fault, as that of a member of a list.
    pub(crate) fn in_member(self, list: &str, index: usize) -> Self {
        let field = self.field.map(|field| format!(".{field}")).unwrap_or_default();
        Self::new(&format!("{list}[{index}]{field}"), self.problem)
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
            | Operation::SetAccount { .. }
            | Operation::SetAsset { .. }
            | Operation::WithdrawOrder { .. }
            | Operation::CutOff { .. }
            | Operation::SetFeatureLevel { .. } => Ok(()),
            Operation::OpenAccounts { first, count, .. }
            | Operation::PayHolders { first, count, .. }
            | Operation::FillOrders { first, count, .. } => check_range(*first, *count),
            Operation::ListAsset { listing, accrual, decimals, .. } => {
                check_listing(listing)?;
                accrual.map_or(Ok(()), |accrual| check_accrual(listing, accrual))?;
                let Some(decimals) = *decimals else { return Ok(()) };
                require(!listing.is_bond(), "decimals", "is not for a bond, which has those of its cash")?;
                check_decimals(decimals)
            }
            Operation::SetDecimals { decimals, .. } => check_decimals(*decimals),
            Operation::SetTolerance { amount, .. } => in_range("amount", amount.0),
            Operation::Track { due, .. } => check_date("due", Some(*due)),
            Operation::Issue { first, count, amount, .. } => {
                check_range(*first, *count)?;
                positive("amount", amount.0)
            }
            Operation::Retire { amount, .. } => positive("amount", amount.0),
            Operation::SetPrice { price, .. } => positive("price", price.0),
            Operation::SetDate { date } | Operation::CloseDay { date } | Operation::Coupon { date, .. } => {
                check_date("date", Some(*date))
            }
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
            Operation::SetOpenLimit { limit, .. } => in_range("limit", limit.0),
            Operation::Reserve { account, reference, pledge } => {
                in_range("ref", reference.0)?;
                require(pledge.to != *account, "to", "must differ from `account`")?;
                positive("amount", pledge.amount.0)?;
                check_date("until", pledge.until)
            }
            Operation::Release { reference, amount, .. } | Operation::Capture { reference, amount, .. } => {
                in_range("ref", reference.0)?;
                amount.map_or(Ok(()), |amount| positive("amount", amount.0))
            }
            Operation::Instruct { id, deal, .. } => {
                check_instruction(*id)?;
                positive("quantity", deal.quantity.0)?;
                in_range("cash_amount", deal.cash_amount.0)?;
                check_date("settle_date", Some(deal.settle_date))
            }
            Operation::SetHold { id, .. } | Operation::Cancel { id } => check_instruction(*id),
            Operation::Settle { items, .. } => check_items(items),
            Operation::Announce { record_date, .. } => check_date("record_date", *record_date),
            Operation::Declare { rate, retire_ppm, next, per, .. } => {
                per.map_or(Ok(()), |per| positive("per", per.get()))?;
                in_range("rate", rate.0)?;
                between("retire_ppm", (*retire_ppm).into(), 0, WHOLE_PPM.into())?;
                check_date("next", *next)
            }
            Operation::Order { cash_amount, units, .. } => {
                in_range("cash_amount", cash_amount.0)?;
                in_range("units", units.0)?;
                require(
                    (cash_amount.0 > 0) != (units.0 > 0),
                    "cash_amount",
                    "or `units` must be above 0, but not both",
                )
            }
            Operation::Strike { price, fill_ppm, .. } => {
                positive("price", price.0)?;
                between("fill_ppm", (*fill_ppm).into(), 0, WHOLE_PPM.into())
            }
        }
    }

    /// Checks that it has no operation or field of a feature level above the one in force.
    #[inline]
    pub fn check_level(&self, in_force: FeatureLevel) -> Checked {
        if self.operation.level() <= in_force { Ok(()) } else { Err(self.too_early(in_force)) }
    }

    #[cold]
    fn too_early(&self, in_force: FeatureLevel) -> Malformed {
        let (field, subject) = match (self.operation.profile().newest_field, &self.operation) {
            (Some("accrual"), Operation::ListAsset { accrual: Some(accrual), .. }) => {
                (field_of(*accrual), String::new())
            }
            (Some(field), _) => (field, String::new()),
            (None, operation) => ("op", format!("is `{}`, which ", operation.name())),
        };
        let needed = self.operation.level();
        let problem = format_args!(
            "{subject}needs feature level {needed}, but level {in_force} is in force: the venue must first activate it, \
             with `keelhaul activate {needed}` or a `set_feature_level`"
        );
        Malformed::new(field, problem)
    }
}

fn check_instruction(id: InstructionId) -> Checked {
    require(id.buyer != id.seller, "seller", "must differ from `buyer`")?;
    in_range("ref", id.reference.0)
}

fn check_items(items: &[Item]) -> Checked {
    require((1..=SETTLE_ITEMS_MAX).contains(&items.len()), "items", "must hold 1 to 256 items")?;
    for (index, &Item { id, quantity }) in items.iter().enumerate() {
        check_instruction(id)
            .and_then(|()| quantity.map_or(Ok(()), |quantity| positive("quantity", quantity.0)))
            .map_err(|fault| fault.in_member("items", index))?;
    }
    let mut ids = Vec::from_iter(items.iter().map(|item| item.id));
    ids.sort_unstable();
    require(ids.is_sorted_by(|one, next| one < next), "items", "must name different instructions")
}

/// The field to blame for a bond's terms of level 2.
fn field_of(accrual: Accrual) -> &'static str {
    if accrual.first_coupon.is_some() { "first_coupon" } else { "coupon_hundredths" }
}

fn check_decimals(decimals: u8) -> Checked {
    between("decimals", decimals.into(), 0, DECIMALS_MAX)
}

fn check_accrual(
    listing: &Listing,
    accrual @ Accrual { coupon_hundredths, first_coupon }: Accrual,
) -> Checked {
    let coupon = listing.security.and_then(|security| security.coupon);
    let coupon = coupon.ok_or_else(|| Malformed::new(field_of(accrual), "is only for a bond"))?;
    between("coupon_hundredths", coupon_hundredths.into(), 0, 99)?;
    let mut allowed = std::iter::successors(coupon.dated, |&date| coupon.next_after(date)).skip(1).take(2);
    let is_allowed = first_coupon.is_none_or(|first| allowed.any(|date| date == first));
    require(is_allowed, "first_coupon", "must be the first or second coupon date after a given `dated`")
}

fn check_date(field: &str, date: Option<Date>) -> Checked {
    require(date.is_none_or(|date| date <= Date::MAX), field, DATE_FORM)
}

fn in_range(field: &str, value: u64) -> Checked {
    between(field, value, 0, Amount::MAX.0)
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
    let check_member =
        |(index, movement)| check_movement(movement).map_err(|fault| fault.in_member("txs", index));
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
