//! The arithmetic of prices, fees and accrued interest. It is exact, and every division rounds down.

use crate::{Amount, Date, Price, Security, Status, transaction::ensure, units::WHOLE_BPS};

/// A price is for this many units.
const LOT_UNITS: u64 = 1_000_000;

/// A trade's own checks, and what the buyer owes the seller.
#[inline]
pub(crate) fn trade(
    security: &Security,
    quantity: Amount,
    price: Price,
    authorities_band_bps: u16,
    date: Date,
) -> Result<Amount, Status> {
    let whole_bps = u64::from(WHOLE_BPS);
    let mut accrued = 0;
    if let Some(coupon) = &security.coupon {
        let accrual = coupon.accrual(date).ok_or(Status::Matured)?;
        let earned = u64::from(coupon.rate_bps) * u64::from(accrual.days);
        accrued = scale(quantity.0, earned, whole_bps * u64::from(accrual.days_a_year));
    }
    let mark = security.price.0;
    let band_bps = security.band_bps.min(authorities_band_bps);
    let in_band = product(price.0.abs_diff(mark), whole_bps) <= product(mark, band_bps.into());
    ensure(in_band, Status::OffMarket)?;

    // An overflow of the value is one of `due`, which is never less.
    let value = narrow(scale(quantity.0, price.0, LOT_UNITS))?;
    let due = narrow(u128::from(value.0) + accrued)?;
    ensure(value.0 > 0, Status::TooSmall)?;
    Ok(due)
}

/// What the seller owes the venue for a trade that passed its checks. It is at most the trade's value.
#[inline]
pub(crate) fn fee(quantity: Amount, price: Price, fee_bps: u16) -> Amount {
    let value = scale(quantity.0, price.0, LOT_UNITS) as u64;
    Amount(scale(value, fee_bps.into(), WHOLE_BPS.into()) as u64)
}

/// The units that a subscription buys.
#[inline]
pub(crate) fn subscription(cash: Amount, mark: Price) -> Result<Amount, Status> {
    payable(scale(cash.0, LOT_UNITS, mark.0))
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
fn scale(value: u64, numerator: u64, denominator: u64) -> u128 {
    match value.checked_mul(numerator) {
        Some(small) => (small / denominator).into(),
        None => product(value, numerator) / u128::from(denominator),
    }
}

#[inline]
fn product(left: u64, right: u64) -> u128 {
    u128::from(left) * u128::from(right)
}
