//! Dates in cells.

use anyhow::Context;
use chrono::{Datelike, NaiveDate};

use super::rows::Begun;

/// The ways to write a date that have one reading everywhere.
const DATE_FORMS: [&str; 7] =
    ["%Y-%m-%d", "%Y/%m/%d", "%d.%m.%Y", "%d-%b-%Y", "%d %B %Y", "%B %d, %Y", "%Y-%m-%d 00:00:00"];

pub fn date(cell: &str) -> anyhow::Result<NaiveDate> {
    let mut readings = DATE_FORMS.iter().filter_map(|form| NaiveDate::parse_from_str(cell, form).ok());
    readings.find(|date| date.year() >= 1000).context("is ambiguous, or no date: write it as YYYY-MM-DD")
}

/// `2027-01-1` is how `2027-01-14` begins.
pub fn could_grow(begun: Begun<'_>) -> bool {
    let Some(cell) = begun.bare() else { return false };
    (0..=9)
        .filter_map(|digit| date(&format!("{cell}{digit}")).ok())
        .any(|longer| date(cell).ok() != Some(longer))
}

/// Whether it is a date in any order, such as `03/26/27`, even one that [`date`] refuses.
pub fn looks_like_date(cell: &str) -> bool {
    let is_number = |part: &str| (1..=4).contains(&part.len()) && part.bytes().all(|it| it.is_ascii_digit());
    let parts = || cell.split(['/', '.', '-']);
    date(cell).is_ok() || (parts().count() == 3 && parts().all(is_number))
}
