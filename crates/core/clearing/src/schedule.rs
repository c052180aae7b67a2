//! When a bond pays, and how much.

use num_integer::Integer;

use crate::{Accrual, Amount, AssetId, Coupon, Date, Operation, WHOLE_PPM, calendar::YearFraction, pricing};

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

/// The payments of a stretch of days, as one event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Payment {
    /// The date of the first.
    pub due: Date,
    /// Exactly what it pays for `units`.
    pub cash: Amount,
    /// The fewest units that are owed a whole amount.
    pub units: Amount,
    /// The date of the next payment. There is none if this one redeems the bond.
    pub next: Option<Date>,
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

    /// All that falls due after one date, up to and including another.
    pub fn due(&self, after: Date, through: Date) -> Option<Payment> {
        self.joined(&Vec::from_iter(self.dates(after, through)), through)
    }

    /// The payments of some of its dates, which must be in order, as one that is made `through` a later date.
    pub fn joined(&self, dates: &[Date], through: Date) -> Option<Payment> {
        let (&due, &last) = dates.first().zip(dates.last())?;
        let (next, whole) = (self.next_after(through), u64::from(WHOLE_PPM));
        let (mut cash, mut units) = (u64::from(self.next_after(last).is_none()), 1);
        for &date in dates {
            let YearFraction { days, days_a_year } = self.0.paid_on(date, self.1.first_coupon);
            // Only a first coupon's year can differ from the others', so the common denominator stays small.
            let its_units = whole * u64::from(days_a_year);
            let common = its_units.lcm(&units);
            cash = cash * (common / units) + self.yearly_ppm() * u64::from(days) * (common / its_units);
            units = common;
        }
        let factor = cash.gcd(&units);
        Some(Payment { due, cash: Amount(cash / factor), units: Amount(units / factor), next })
    }

    fn yearly_ppm(&self) -> u64 {
        100 * u64::from(self.0.rate_bps) + u64::from(self.1.coupon_hundredths)
    }
}

impl Payment {
    /// The cash that it takes for this many units, unless that is more than an amount can be.
    pub fn pot(&self, entitled: Amount) -> Option<Amount> {
        pricing::payout(entitled, self.cash, self.units).ok()
    }

    /// What several payments of one bond come to, each for its own holding. It is rounded once, as a joined `declare` is.
    pub fn total(parts: &[(Self, Amount)]) -> u64 {
        let units = parts.iter().fold(1, |units, (it, _)| it.units.0.lcm(&units));
        let scaled = |(it, held): &(Self, Amount)| {
            (u128::from(it.cash.0) * u128::from(units / it.units.0)).saturating_mul(held.0.into())
        };
        let sum = parts.iter().map(scaled).fold(0, u128::saturating_add);
        u64::try_from(sum / u128::from(units)).unwrap_or(u64::MAX)
    }

    /// The same at its rounded rate, whose `declare` needs no `per`.
    #[must_use]
    pub fn rounded(&self) -> Self {
        Self { cash: self.rate(), units: Amount(pricing::RATE_UNITS), ..*self }
    }

    /// The cash for 1,000,000,000,000 units, rounded up.
    pub fn rate(&self) -> Amount {
        Amount(self.scaled_cash().div_ceil(self.units.0.into()) as u64)
    }

    fn scaled_cash(&self) -> u128 {
        u128::from(self.cash.0) * u128::from(pricing::RATE_UNITS)
    }

    /// The `declare` that pays each holding of a bond with this supply its exact share, rounded down.
    ///
    /// It states `per` only where the rounded rate could pay too much, since programs that read the log may not know that field.
    pub fn declaration(&self, asset: AssetId, supply: Amount) -> Operation {
        let (rate, next) = (self.rate(), self.next);
        let retire_ppm = if next.is_none() { WHOLE_PPM } else { 0 };
        // An exact share lies at least 1 / `units` below the next whole amount, and the rounding must add less than that.
        let excess = u128::from(rate.0) * u128::from(self.units.0) - self.scaled_cash();
        match excess * u128::from(supply.0) < pricing::RATE_UNITS.into() {
            true => Operation::declare(asset, rate, retire_ppm, next),
            false => Operation::Declare {
                asset,
                rate: self.cash,
                retire_ppm,
                next,
                per: self.units.0.try_into().ok(),
                extra: None,
            },
        }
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

    fn paid(bond: Schedule, after: &str, through: &str) -> Option<u64> {
        bond.due(date(after), date(through)).map(|it| it.pot(Amount(300_000_000)).unwrap().0)
    }

    #[test]
    fn first_coupons_are_short_or_long_by_their_day_count_and_the_last_comes_with_the_face_value() {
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
            assert_eq!(paid(long, "2029-07-14", "2030-02-01"), Some(300_000_000 + year));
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
        assert_eq!(paid(bill, "2030-01-14", "2030-01-15"), Some(300_000_000));
    }

    proptest! {
        #[test]
        fn a_bond_pays_the_same_in_all_however_its_days_are_opened(
            frequency in prop::sample::select(vec![1u8, 2, 4, 12]),
            (dated, maturity) in (0..400u32, 800..1_500u32),
            is_long: bool,
            step in 1..100u32,
        ) {
            let coupon = Coupon { dated: Some(Date(dated)), ..Coupon::new(10_000, frequency, Date(maturity)) };
            let first_coupon = coupon.next_after(coupon.next_after(Date(dated)).unwrap()).filter(|_| is_long);
            let bond = Schedule(coupon, Accrual { coupon_hundredths: 99, first_coupon });
            let days = (0..maturity).step_by(step as usize);
            let payments = Vec::from_iter(days.filter_map(|day| bond.due(Date(day), Date(day + step))));
            let held = Amount(payments.iter().fold(1, |held, it| it.units.0.lcm(&held)));
            let total: u64 = payments.iter().map(|it| it.pot(held).unwrap().0).sum();
            prop_assert_eq!(total, bond.due(Date(0), Date(maturity)).unwrap().pot(held).unwrap().0);
        }

        #[test]
        fn a_declared_coupon_pays_a_holding_of_any_size_its_exact_share_rounded_down(
            (bps, days) in (1..2_000u16, 1..181u32),
            (held, shift) in (0..=Amount::MAX.0, 0..50u32),
        ) {
            let (day, held) = (date("2027-07-15"), Amount(held >> shift));
            let coupon = Coupon { dated: Some(Date(day.0 - days)), ..Coupon::new(bps, 2, date("2030-01-15")) };
            let payment = Schedule(coupon, Accrual::default()).due(Date(0), day).unwrap();
            let (rate, per) = match payment.declaration(AssetId(2), held) {
                Operation::Declare { rate, per, .. } => (rate, Amount(per.map_or(pricing::RATE_UNITS, u64::from))),
                other => panic!("{other:?}"),
            };
            let owed = u128::from(held.0) * u128::from(bps) * u128::from(days) / (10_000 * 2 * 181);
            prop_assert_eq!(pricing::payout(held, rate, per), Ok(Amount(owed as u64)));
        }
    }
}
