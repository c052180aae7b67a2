//! Dates in cells.

use anyhow::Context;
use chrono::{Datelike, Month, NaiveDate, Weekday};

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

/// Whether it could name a day in any form or language. Each has a number that is no year and no part of a word.
pub fn could_be_day(cell: &str) -> bool {
    days(cell).next().is_some()
}

/// Whether a name is rather a date: `29-Mar` and `31. Dezember 2027` have more numbers than words beside the month, and
/// `2. Weihnachtstag` has not. A short number alone is a label.
pub fn is_mostly_date(cell: &str) -> bool {
    let is_label = cell.len() <= 4 && cell.bytes().all(|it| it.is_ascii_digit());
    let other_words = words(cell).filter(|it| it.parse::<Month>().is_err());
    could_be_day(cell) && !is_label && numbers(cell).count() > other_words.count()
}

/// Whether it only says this date again, as `1 May` does.
pub fn repeats(cell: &str, day: NaiveDate) -> bool {
    let is_its_month = |month: Month| month.number_from_month() == day.month();
    date(cell).is_ok_and(|it| it == day)
        || (days(cell).map(str::parse).eq([Ok(day.day())])
            && numbers(cell).all(|(_, number)| !is_year(number) || number.parse() == Ok(day.year()))
            && words(cell).map(str::parse).map(|it| it.is_ok_and(is_its_month)).eq([true]))
}

/// The English ones that it names, as `Sat.`, `Saturdays` and `Good Friday` do.
pub fn weekdays(cell: &str) -> impl Iterator<Item = Weekday> {
    words(cell).filter_map(|word| word.trim_end_matches(['s', 'S']).parse().ok())
}

/// The numbers that could be part of a day. Neither in `2027/28` could, nor that in `T2S`, but that in `Mar29` could.
fn days(cell: &str) -> impl Iterator<Item = &str> {
    let mut year = None;
    numbers(cell).filter_map(move |(before, number)| {
        let word = before.rsplit(|it: char| !it.is_ascii_alphabetic()).next().unwrap_or_default();
        let is_in_word = !word.is_empty() && word.parse::<Month>().is_err();
        let before_year =
            std::mem::replace(&mut year, number.parse::<u16>().ok().filter(|_| is_year(number)));
        let is_next_year = before.chars().count() == 1
            && before_year.is_some_and(|it| number == format!("{:02}", (it + 1) % 100));
        (year.is_none() && !is_in_word && !is_next_year).then_some(number)
    })
}

/// Each run of digits, after what stands between it and the one before.
fn numbers(mut rest: &str) -> impl Iterator<Item = (&str, &str)> {
    std::iter::from_fn(move || {
        let (before, tail) = rest.split_at(rest.find(char::is_numeric)?);
        let number;
        (number, rest) = tail.split_at(tail.find(|it: char| !it.is_numeric()).unwrap_or(tail.len()));
        Some((before, number))
    })
}

fn words(cell: &str) -> impl Iterator<Item = &str> {
    cell.split(|it: char| !it.is_alphabetic()).filter(|it| !it.is_empty())
}

fn is_year(number: &str) -> bool {
    number.len() == 4 && matches!(number.parse(), Ok(1970..2200_u16))
}
