//! Dates and coupon schedules.
//!
//! Coupon dates are counted in months and accrual in days, so this module converts between the two. Its
//! years begin on 1 March, which puts the leap day last and gives all earlier months fixed starts.

use std::{fmt, ops::Range, str::FromStr};

use crate::{Coupon, Date, DayCount};

/// Days from 1 March of year 0 to 1970-01-01.
const EPOCH_DAYS: u32 = 719_468;
/// The calendar repeats itself every 400 years.
const CYCLE_DAYS: u32 = 146_097;
/// The offset of the 31st from the first of its month.
const LAST_OFFSET: u32 = 30;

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

    /// Whether it is the last day of its month.
    pub fn is_end_of_month(self) -> bool {
        let (_, tomorrows_offset) = Month::of(self.0.saturating_add(EPOCH_DAYS + 1));
        tomorrows_offset == 0
    }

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

/// The coupon period that a date lies in. Its days are counted from 1 March of year 0, as it may begin before 1970.
#[derive(Debug, PartialEq, Eq)]
struct Period {
    previous: u32,
    next: u32,
    /// How many coupon dates are still to come.
    coupons_left: u32,
}

/// The part of a year for which interest has accrued.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct YearFraction {
    pub days: u32,
    pub days_a_year: u32,
}

impl Coupon {
    /// How many coupon dates lie after `date`.
    pub fn coupons_left(&self, date: Date) -> u32 {
        self.period(date).map_or(0, |period| period.coupons_left)
    }

    /// Whether this is one of its coupon dates.
    pub(crate) fn falls_on(&self, date: Date) -> bool {
        date == self.maturity
            || self.period(date).is_some_and(|period| period.previous == date.0 + EPOCH_DAYS)
    }

    /// The first coupon date after `date`, unless the bond has matured.
    pub fn next_after(&self, date: Date) -> Option<Date> {
        self.period(date).map(|period| Date(period.next - EPOCH_DAYS))
    }

    /// For how long interest has accrued on `date`, or `None` once the bond has matured.
    #[inline]
    pub(crate) fn accrual(&self, date: Date, first_coupon: Option<Date>) -> Option<YearFraction> {
        let Period { previous, next, .. } = self.period(date)?;
        let today = date.0 + EPOCH_DAYS;
        if first_coupon.is_some_and(|first| first.0 + EPOCH_DAYS == next)
            && let Some(dated) = self.dated.filter(|dated| dated.0 + EPOCH_DAYS < previous)
        {
            return self.long_accrual(dated, today, next);
        }
        // Before its dated date a bond accrues nothing, which is the same as starting today.
        let start = self.dated.map_or(previous, |dated| previous.max(dated.0 + EPOCH_DAYS)).min(today);
        Some(match self.day_count {
            DayCount::ActAct => YearFraction {
                days: today - start,
                days_a_year: u32::from(self.frequency) * (next - previous),
            },
            DayCount::Thirty360 => YearFraction { days: days_360(start, today), days_a_year: 360 },
        })
    }

    /// For how long the coupon of a coupon date after the dated date pays. Only an odd first one depends on the day count.
    pub(crate) fn paid_on(&self, date: Date, first_coupon: Option<Date>) -> YearFraction {
        let Some(dated) = self.dated else { return self.regular_period() };
        let Period { previous, next, .. } = self.period(Date(date.0 - 1)).expect("it is a coupon date");
        let start = dated.0 + EPOCH_DAYS;
        match self.day_count {
            _ if start < previous && first_coupon == Some(date) => {
                self.long_accrual(dated, next, next).expect("it is dated before its maturity")
            }
            _ if start <= previous => self.regular_period(),
            DayCount::ActAct => YearFraction {
                days: next - start,
                days_a_year: u32::from(self.frequency) * (next - previous),
            },
            DayCount::Thirty360 => YearFraction { days: days_360(start, next), days_a_year: 360 },
        }
    }

    pub(crate) fn regular_period(&self) -> YearFraction {
        YearFraction { days: 1, days_a_year: self.frequency.into() }
    }

    /// The accrual in the second period of a long first coupon, which still owes the interest of the first.
    #[cold]
    fn long_accrual(&self, dated: Date, today: u32, next: u32) -> Option<YearFraction> {
        let (Period { previous: before, next: previous, .. }, start) =
            (self.period(dated)?, dated.0 + EPOCH_DAYS);
        let (first_days, second_days) = (previous - before, next - previous);
        Some(match self.day_count {
            DayCount::ActAct => YearFraction {
                days: (previous - start) * second_days + (today - previous) * first_days,
                days_a_year: u32::from(self.frequency) * first_days * second_days,
            },
            DayCount::Thirty360 => YearFraction { days: days_360(start, today), days_a_year: 360 },
        })
    }

    fn period(&self, date: Date) -> Option<Period> {
        if date >= self.maturity {
            return None;
        }
        let today = date.0 + EPOCH_DAYS;
        let (last_month, maturity_offset) = Month::of(self.maturity.0 + EPOCH_DAYS);
        let offset = if self.end_of_month { LAST_OFFSET } else { maturity_offset };
        let step_months = 12 / u32::from(self.frequency);
        let coupon_date = |k: u32| Month(last_month.0 - k * step_months).day_or_last(offset);

        // The earliest coupon in this month or later is either the next one, or has just been paid.
        let k = (last_month.0 - Month::of(today).0.0) / step_months;
        let nearest = coupon_date(k);
        Some(if nearest > today {
            Period { previous: coupon_date(k + 1), next: nearest, coupons_left: k + 1 }
        } else {
            Period { previous: nearest, next: coupon_date(k - 1), coupons_left: k }
        })
    }
}

/// The days from `start` to `end`, which is not earlier, on the 30/360 bond basis.
fn days_360(start: u32, end: u32) -> u32 {
    const THIRTIETH: u32 = LAST_OFFSET - 1;
    let ((start_month, start_offset), (end_month, end_offset)) = (Month::of(start), Month::of(end));
    let start_offset = start_offset.min(THIRTIETH);
    let end_offset = if start_offset == THIRTIETH { end_offset.min(THIRTIETH) } else { end_offset };
    30 * (end_month.0 - start_month.0) + end_offset - start_offset
}

#[cfg(test)]
mod tests {
    use chrono::{Datelike, Days, Months, NaiveDate};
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
            end_of_month: bool,
            dated_days_before in prop::option::of(1..800u32),
        ) {
            let month_end = |day: NaiveDate| day.with_day(1).unwrap() + Months::new(1) - Days::new(1);
            let end_of_month = end_of_month && civil(maturity) == month_end(civil(maturity));
            let date = Date(maturity.0.saturating_sub(days_to_run));
            let dated = dated_days_before.map(|days| Date(maturity.0.saturating_sub(days)));
            let coupon_date = |k: u32| {
                let day = civil(maturity) - Months::new(k * 12 / u32::from(frequency));
                if end_of_month { month_end(day) } else { day }
            };
            let today = civil(date);
            let coupons_left = (0..).find(|&k| coupon_date(k) <= today).unwrap();
            let (previous, next) = (coupon_date(coupons_left), coupon_date(coupons_left - 1));
            let start = dated.map_or(previous, |dated| previous.max(civil(dated)));

            let coupon = Coupon { end_of_month, dated, ..Coupon::new(0, frequency, maturity) };
            let days = (today - start).num_days().max(0) as u32;
            let days_a_year = (next - previous).num_days() as u32 * u32::from(frequency);
            prop_assert_eq!(coupon.accrual(date, None), Some(YearFraction { days, days_a_year }));
            prop_assert_eq!(coupon.coupons_left(date), coupons_left);
            prop_assert_eq!(coupon.accrual(maturity, None), None);

            let d1 = if start.day() == 31 { 30 } else { start.day() };
            let d2 = if today.day() == 31 && d1 == 30 { 30 } else { today.day() };
            let ordinal = |day: NaiveDate, d: u32| 360 * day.year() as u32 + 30 * day.month() + d;
            let days = if today < start { 0 } else { ordinal(today, d2) - ordinal(start, d1) };
            let coupon = Coupon { day_count: DayCount::Thirty360, ..coupon };
            prop_assert_eq!(coupon.accrual(date, None), Some(YearFraction { days, days_a_year: 360 }));
        }
    }
}
