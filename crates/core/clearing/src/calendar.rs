//! Dates and coupon schedules.
//!
//! Coupon dates are counted in months and accrual in days, so this module converts between the two. Its
//! years begin on 1 March, which puts the leap day last and gives all earlier months fixed starts.

use std::{fmt, ops::Range, str::FromStr};

use crate::{Coupon, Date};

/// Days from 1 March of year 0 to 1970-01-01.
const EPOCH_DAYS: u32 = 719_468;
/// The calendar repeats itself every 400 years.
const CYCLE_DAYS: u32 = 146_097;

/// Months since March of year 0.
#[derive(Clone, Copy)]
struct Month(u32);

impl Month {
    /// The month that holds a day, and the day's offset from the month's first.
    fn of(day: u32) -> (Self, u32) {
        let in_cycle = day % CYCLE_DAYS;
        let year = (in_cycle - in_cycle / 1460 + in_cycle / 36_524 - in_cycle / 146_096) / 365;
        let in_year = in_cycle - (365 * year + year / 4 - year / 100);
        let month = (5 * in_year + 2) / 153;
        (Self((day / CYCLE_DAYS * 400 + year) * 12 + month), in_year - (153 * month + 2) / 5)
    }

    /// Its days, counted from 1 March of year 0.
    fn days(self) -> Range<u32> {
        let first_day = |months: u32| {
            let (year, month) = (months / 12, months % 12);
            365 * year + year / 4 - year / 100 + year / 400 + (153 * month + 2) / 5
        };
        first_day(self.0)..first_day(self.0 + 1)
    }

    /// The day at this offset, or the last if the month is shorter.
    fn day_or_last(self, offset: u32) -> u32 {
        let days = self.days();
        (days.start + offset).min(days.end - 1)
    }
}

impl Date {
    /// 2199-12-31.
    pub const MAX: Self = Self(84_005);

    /// That day, if it exists and lies from 1970 to 2199.
    fn from_calendar(year: u32, month: u32, day: u32) -> Option<Self> {
        if !(1970..=2199).contains(&year) || !(1..=12).contains(&month) {
            return None;
        }
        let day = Month(year * 12 + month - 3).days().nth(day.checked_sub(1)? as usize)?;
        Some(Self(day - EPOCH_DAYS))
    }
}

impl fmt::Display for Date {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (month, offset) = Month::of(self.0.saturating_add(EPOCH_DAYS));
        let since_january = month.0 + 2;
        write!(formatter, "{:04}-{:02}-{:02}", since_january / 12, since_january % 12 + 1, offset + 1)
    }
}

/// What is said of anything that is not a date.
pub(crate) const DATE_FORM: &str = "must be a date from 1970-01-01 to 2199-12-31, as YYYY-MM-DD";

impl FromStr for Date {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = |place: Range<usize>| u32::try_from(crate::json::digits(text.get(place)?)?).ok();
        let read = || match text.as_bytes() {
            [_, _, _, _, b'-', _, _, b'-', _, _] => {
                Self::from_calendar(number(0..4)?, number(5..7)?, number(8..10)?)
            }
            _ => None,
        };
        read().ok_or(DATE_FORM)
    }
}

/// Where a date lies in a bond's coupon schedule.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Accrual {
    /// Since the last coupon date.
    pub elapsed_days: u32,
    /// From that date to the next.
    pub period_days: u32,
    /// How many coupon dates are still to come.
    pub coupons_left: u32,
}

impl Coupon {
    /// Where `date` lies, or `None` once the bond has matured.
    pub(crate) fn accrual(self, date: Date) -> Option<Accrual> {
        if date >= self.maturity {
            return None;
        }
        let today = date.0 + EPOCH_DAYS;
        let (last_month, offset) = Month::of(self.maturity.0 + EPOCH_DAYS);
        let step_months = 12 / u32::from(self.frequency);
        let coupon_date = |k: u32| Month(last_month.0 - k * step_months).day_or_last(offset);

        // The earliest coupon in this month or later is either the next one, or has just been paid.
        let k = (last_month.0 - Month::of(today).0.0) / step_months;
        let nearest = coupon_date(k);
        let (previous, next, coupons_left) = if nearest > today {
            (coupon_date(k + 1), nearest, k + 1)
        } else {
            (nearest, coupon_date(k - 1), k)
        };
        Some(Accrual { elapsed_days: today - previous, period_days: next - previous, coupons_left })
    }
}

#[cfg(test)]
mod tests {
    use chrono::{Days, Months, NaiveDate};
    use proptest::prelude::*;

    use super::*;

    fn civil(date: Date) -> NaiveDate {
        NaiveDate::default() + Days::new(date.0.into())
    }

    #[test]
    fn every_date_is_written_and_read_as_a_calendar_library_has_it() {
        for date in (0..=Date::MAX.0).map(Date) {
            assert_eq!(date.to_string(), civil(date).to_string());
            assert_eq!(date.to_string().parse(), Ok(date));
        }
        assert_eq!(Date::MAX.to_string(), "2199-12-31");
    }

    #[test]
    fn what_is_not_a_date_is_refused() {
        let days = ["1969-12-31", "2200-01-01", "2100-02-29", "2027-00-10", "2027-13-01", "2027-01-00"];
        let forms = ["2027-1-04", "2027-+1-04", "2027-01-04 ", "2027/01/04", "20é-01-04", ""];
        for text in days.into_iter().chain(forms) {
            assert!(text.parse::<Date>().is_err(), "{text}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn accrual_agrees_with_walking_back_from_maturity(
            maturity in prop_oneof![1..800u32, 1..=Date::MAX.0].prop_map(Date),
            days_to_run in prop_oneof![1..400u32, 1..20_000u32],
            frequency in prop::sample::select(vec![1u8, 2, 4, 12]),
        ) {
            let date = Date(maturity.0.saturating_sub(days_to_run));
            let coupon_date = |k: u32| civil(maturity) - Months::new(k * 12 / u32::from(frequency));
            let coupons_left = (0..).find(|&k| coupon_date(k) <= civil(date)).unwrap();
            let since_previous = |day: NaiveDate| (day - coupon_date(coupons_left)).num_days() as u32;
            let expected = Accrual {
                elapsed_days: since_previous(civil(date)),
                period_days: since_previous(coupon_date(coupons_left - 1)),
                coupons_left,
            };
            let coupon = Coupon { rate_bps: 0, frequency, maturity };
            prop_assert_eq!(coupon.accrual(date), Some(expected));
            prop_assert_eq!(coupon.accrual(maturity), None);
        }
    }
}
