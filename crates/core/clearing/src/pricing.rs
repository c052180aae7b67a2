//! The arithmetic of prices, fees and accrued interest. It is exact, and rounds down unless it says otherwise.

use crate::{
    Accrual, Amount, Date, Price, Security, Status,
    transaction::ensure,
    units::{WHOLE_BPS, WHOLE_PPM},
};

/// A price is for this many units.
const LOT_UNITS: u64 = 1_000_000;
/// An event's rate is for this many.
pub(crate) const RATE_UNITS: u64 = 1_000_000_000_000;

/// A trade's own checks, and what the buyer owes the seller.
#[inline]
pub(crate) fn trade(
    security: &Security,
    accrual: Accrual,
    quantity: Amount,
    price: Price,
    authorities_band_bps: u16,
    date: Date,
) -> Result<Amount, Status> {
    let mut accrued = 0;
    if let Some(coupon) = &security.coupon {
        let fraction = coupon.accrual(date, accrual.first_coupon).ok_or(Status::Matured)?;
        // Both give the same amount for a whole number of basis points, but the smaller product more often fits in 64 bits.
        let (rate, whole) = match u64::from(accrual.coupon_hundredths) {
            0 => (coupon.rate_bps.into(), u64::from(WHOLE_BPS)),
            hundredths => (100 * u64::from(coupon.rate_bps) + hundredths, WHOLE_PPM.into()),
        };
        accrued = scale(quantity.0, rate * u64::from(fraction.days), whole * u64::from(fraction.days_a_year));
    }
    ensure(
        is_in_band(price, security.price, security.band_bps.min(authorities_band_bps)),
        Status::OffMarket,
    )?;

    // An overflow of the value is one of `due`, which is never less.
    let value = value(quantity, price)?;
    let due = narrow(u128::from(value.0) + accrued)?;
    ensure(value.0 > 0, Status::TooSmall)?;
    Ok(due)
}

/// What the seller owes the venue for a trade that passed its checks. It is at most the trade's value.
#[inline]
pub(crate) fn fee(quantity: Amount, price: Price, fee_bps: u16) -> Amount {
    fee_on(Amount(scale(quantity.0, price.0, LOT_UNITS) as u64), fee_bps)
}

#[inline]
pub(crate) fn fee_on(value: Amount, fee_bps: u16) -> Amount {
    share(value, fee_bps.into(), WHOLE_BPS.into())
}

#[inline]
pub(crate) fn millionths(amount: Amount, ppm: u32) -> Amount {
    share(amount, ppm.into(), WHOLE_PPM.into())
}

/// `amount * part / whole`, where the part is at most the whole.
#[inline]
pub(crate) fn share(amount: Amount, part: u64, whole: u64) -> Amount {
    Amount(scale(amount.0, part, whole) as u64)
}

#[inline]
pub(crate) fn value(quantity: Amount, price: Price) -> Result<Amount, Status> {
    narrow(scale(quantity.0, price.0, LOT_UNITS))
}

/// The value of units that an order has bought, rounded up.
pub(crate) fn cost_of(units: Amount, price: Price) -> Amount {
    Amount(product(units.0, price.0).div_ceil(LOT_UNITS.into()) as u64)
}

/// The price at which a quantity above 0 costs `due`, or the highest price.
pub(crate) fn implied_price(due: Amount, quantity: Amount) -> Price {
    Price(narrow(scale(due.0, LOT_UNITS, quantity.0)).unwrap_or(Amount::MAX).0)
}

/// What an event pays for a quantity.
#[inline]
pub(crate) fn payout(quantity: Amount, rate: Amount, per: Amount) -> Result<Amount, Status> {
    narrow(scale(quantity.0, rate.0, per.0))
}

#[inline]
pub(crate) fn is_in_band(price: Price, mark: Price, band_bps: u16) -> bool {
    product(price.0.abs_diff(mark.0), WHOLE_BPS.into()) <= product(mark.0, band_bps.into())
}

/// The units that some cash buys, which may be more than an amount can be.
#[inline]
pub(crate) fn units_for(cash: Amount, price: Price) -> u128 {
    scale(cash.0, LOT_UNITS, price.0)
}

/// The units that a subscription buys.
#[inline]
pub(crate) fn subscription(cash: Amount, mark: Price) -> Result<Amount, Status> {
    payable(units_for(cash, mark))
}

/// The cash that a redemption pays.
#[inline]
pub(crate) fn redemption(units: Amount, mark: Price) -> Result<Amount, Status> {
    payable(scale(units.0, mark.0, LOT_UNITS))
}

#[inline]
pub(crate) fn narrow(exact: u128) -> Result<Amount, Status> {
    ensure(exact <= Amount::MAX.0.into(), Status::Overflow)?;
    Ok(Amount(exact as u64))
}

#[inline]
fn payable(exact: u128) -> Result<Amount, Status> {
    ensure(exact > 0, Status::TooSmall)?;
    narrow(exact)
}

/// `value * numerator / denominator`. Dividing in 128 bits is a library call, so it is avoided if it can be.
#[inline]
pub(crate) fn scale(value: u64, numerator: u64, denominator: u64) -> u128 {
    match value.checked_mul(numerator) {
        Some(small) => (small / denominator).into(),
        None => product(value, numerator) / u128::from(denominator),
    }
}

#[inline]
fn product(left: u64, right: u64) -> u128 {
    u128::from(left) * u128::from(right)
}
