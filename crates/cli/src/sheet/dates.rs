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

/// Whether it could name a day in any form or language. Each has a number that is no year.
pub fn could_be_date(cell: &str) -> bool {
    !numbers(cell).all(is_year)
}

/// Whether it has a day and a year, as `03/26/27`, `26-Mar-27` and `26. März 2027` have, even if [`date`] refuses it.
pub fn looks_like_date(cell: &str) -> bool {
    let is_number = |part: &str| (1..=4).contains(&part.len()) && part.bytes().all(|it| it.is_ascii_digit());
    let parts = Vec::from_iter(cell.split(['/', '.', '-']).take(4));
    matches!(parts[..], [first, _, last] if is_number(first) && is_number(last))
        || (numbers(cell).any(is_year) && numbers(cell).any(|it| matches!(it.parse(), Ok(1..=31_u8))))
}

fn numbers(cell: &str) -> impl Iterator<Item = &str> {
    cell.split(|it: char| !it.is_numeric()).filter(|it| !it.is_empty())
}

fn is_year(number: &str) -> bool {
    number.len() == 4 && matches!(number.parse(), Ok(1970..2200_u16))
}
