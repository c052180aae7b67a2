//! When a bond pays, and how much.

use num_integer::Integer;

use crate::{Accrual, Amount, Coupon, Date, WHOLE_PPM, calendar::YearFraction, pricing};

/// All the terms that decide a bond's payments.
#[derive(Clone, Copy, Debug)]
pub struct Schedule(pub Coupon, pub Accrual);

/// An exact fraction in its lowest terms: so much cash for so many units.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rate {
    /// The numerator.
    pub cash: Amount,
    /// The denominator, which is above 0.
    pub units: Amount,
}

impl Rate {
    /// What it pays for a quantity, rounded down. That may be more than an amount can be.
    pub fn of(self, quantity: Amount) -> u128 {
        pricing::scale(quantity.0, self.cash.0, self.units.0)
    }
}

impl Schedule {
    /// The first date after this one on which the bond pays anything.
    pub fn next_after(&self, date: Date) -> Option<Date> {
        let Self(coupon, accrual) = self;
        let next = coupon.next_after(date.max(coupon.dated.unwrap_or_default()))?;
        let first = if self.yearly_ppm() == 0 { Some(coupon.maturity) } else { accrual.first_coupon };
        Some(next.max(first.unwrap_or_default()))
    }

    /// Whether this is one of its payment dates.
    pub fn pays_on(&self, date: Date) -> bool {
        let Self(coupon, accrual) = self;
        coupon.falls_on(date)
            && coupon.dated.is_none_or(|dated| date > dated)
            && accrual.first_coupon.is_none_or(|first| date >= first)
            && (self.yearly_ppm() > 0 || date == coupon.maturity)
    }

    /// The coupon of one of its payment dates, without any principal.
    pub fn coupon(&self, date: Date) -> Rate {
        self.rate_for(self.0.paid_on(date, self.1.first_coupon))
    }

    /// The coupon of every payment date but perhaps the first.
    pub(crate) fn regular_coupon(&self) -> Rate {
        self.rate_for(self.0.regular_period())
    }

    fn rate_for(&self, YearFraction { days, days_a_year }: YearFraction) -> Rate {
        let (cash, units) =
            (self.yearly_ppm() * u64::from(days), u64::from(WHOLE_PPM) * u64::from(days_a_year));
        let factor = cash.gcd(&units);
        Rate { cash: Amount(cash / factor), units: Amount(units / factor) }
    }

    /// The dates of its payments after one date, up to and including another.
    pub fn dates(self, after: Date, through: Date) -> impl Iterator<Item = Date> {
        let all = std::iter::successors(self.next_after(after), move |&date| self.next_after(date));
        all.take_while(move |&date| date <= through)
    }

    fn yearly_ppm(&self) -> u64 {
        100 * u64::from(self.0.rate_bps) + u64::from(self.1.coupon_hundredths)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::DayCount::{self, ActAct, Thirty360};

    fn date(text: &str) -> Date {
        text.parse().unwrap()
    }

    /// 4.125%, each 15 January and 15 July.
    fn bond(day_count: DayCount, dated: &str, first_coupon: Option<&str>) -> Schedule {
        let coupon =
            Coupon { day_count, dated: Some(date(dated)), ..Coupon::new(412, 2, date("2030-01-15")) };
        Schedule(coupon, Accrual { coupon_hundredths: 50, first_coupon: first_coupon.map(date) })
    }

    /// The coupons after one date and up to another, if there are any.
    fn paid(bond: Schedule, after: &str, through: &str) -> Option<u128> {
        let due = bond.dates(date(after), date(through));
        due.map(|day| bond.coupon(day).of(Amount(300_000_000))).reduce(|sum, next| sum + next)
    }

    #[test]
    fn first_coupons_are_short_or_long_by_their_day_count() {
        let (year, half) = (12_375_000, 6_187_500);
        for (day_count, stub) in [(ActAct, half * 61 / 181), (Thirty360, year * 60 / 360)] {
            let (short, long) =
                (bond(day_count, "2027-05-15", None), bond(day_count, "2027-05-15", Some("2028-01-15")));
            assert_eq!(paid(short, "2026-12-01", "2027-07-14"), None);
            assert_eq!(paid(short, "2027-07-14", "2027-07-15"), Some(stub));
            assert_eq!(paid(short, "2027-07-15", "2028-01-14"), None);
            assert_eq!(paid(short, "2028-01-14", "2028-01-17"), Some(half));
            assert_eq!(paid(long, "2027-07-14", "2027-07-15"), None);
            assert_eq!(paid(long, "2028-01-14", "2028-01-17"), Some(stub + half));
            assert_eq!(paid(long, "2029-07-14", "2030-02-01"), Some(year));
            assert_eq!(paid(long, "2030-01-15", "2031-01-15"), None);
        }
    }

    #[test]
    fn regular_coupons_are_equal_and_lose_no_unit_to_rounding() {
        let coupon =
            Coupon { end_of_month: true, day_count: Thirty360, ..Coupon::new(400, 12, date("2030-01-31")) };
        let bond = Schedule(Coupon { dated: Some(date("2027-01-31")), ..coupon }, Accrual::default());
        assert_eq!(paid(bond, "2027-01-30", "2027-02-28"), Some(1_000_000));
        assert_eq!(paid(bond, "2027-02-28", "2027-03-31"), Some(1_000_000));
    }

    #[test]
    fn a_bond_without_coupons_pays_only_at_maturity() {
        let bill = Schedule(Coupon::new(0, 2, date("2030-01-15")), Accrual::default());
        assert_eq!(paid(bill, "2027-01-01", "2030-01-14"), None);
        assert_eq!(paid(bill, "2030-01-14", "2030-01-15"), Some(0));
    }

    proptest! {
        #[test]
        fn a_coupon_pays_a_holding_of_any_size_its_exact_share_rounded_down(
            (bps, days) in (1..2_000u16, 1..181u32),
            (held, shift) in (0..=Amount::MAX.0, 0..50u32),
        ) {
            let (day, held) = (date("2027-07-15"), Amount(held >> shift));
            let coupon = Coupon { dated: Some(Date(day.0 - days)), ..Coupon::new(bps, 2, date("2030-01-15")) };
            let rate = Schedule(coupon, Accrual::default()).coupon(day);
            let owed = u128::from(held.0) * u128::from(bps) * u128::from(days) / (10_000 * 2 * 181);
            prop_assert_eq!(rate.of(held), owed);
        }
    }
}
