//! Decimal numbers, read and written exactly. One of `scale` 2 is kept in hundredths, and one of -2 in hundreds.

use anyhow::{Context, ensure};
use keelhaul_clearing::Amount;

/// What is known of the mark in `1.234` or `1,234`, which by itself could as well separate thousands.
#[derive(Clone, Copy, PartialEq)]
pub enum Notation {
    /// Nothing is known, so such a number is refused.
    Unknown,
    /// It begins the decimals, as in a per cent, which is never in the thousands.
    Decimals,
}

/// The marks that only ever separate thousands.
const SPACERS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '’'];

/// Reads a number as so many of its smallest units. Nothing is rounded.
pub fn parse(text: &str, scale: i32, notation: Notation) -> anyhow::Result<u64> {
    let (whole, fraction) = split(text).unwrap_or((text, ""));
    ensure!(
        notation == Notation::Decimals || fraction.len() != 3 || !is_grouped(text),
        "is ambiguous: write {whole}{fraction} for thousands, or {text}0 for decimals"
    );
    ensure!(
        (is_digits(whole) || is_grouped(whole)) && is_digits(fraction) && whole.len() + fraction.len() > 0,
        "must be a number with no sign or exponent, such as 1250 or 12.50"
    );
    let fraction = fraction.trim_end_matches('0');
    let mut digits = whole.bytes().chain(fraction.bytes()).filter(u8::is_ascii_digit);
    let digits = digits.try_fold(0u128, |sum, digit| sum.checked_mul(10)?.checked_add((digit - b'0').into()));
    let digits = digits.context("has too many digits")?;
    let shift = i64::from(scale) - fraction.len() as i64;
    let power = 10u128.saturating_pow(shift.unsigned_abs().try_into().unwrap_or(u32::MAX));
    ensure!(
        shift >= 0 || digits.is_multiple_of(power),
        "does not come out exactly: it must be a multiple of {}",
        format(1, scale)
    );
    let value = if shift >= 0 { digits.saturating_mul(power) } else { digits / power };
    ensure!(value <= Amount::MAX.0.into(), "is above the largest, {}", format(Amount::MAX.0.into(), scale));
    Ok(value as u64)
}

/// Reads a number that has no unit and no decimals, such as a count.
pub fn parse_whole(text: &str) -> anyhow::Result<u64> {
    parse(text, 0, Notation::Unknown)
}

/// What stands before the decimal mark and what after, if there is one.
fn split(text: &str) -> Option<(&str, &str)> {
    let place = text.rfind(['.', ','])?;
    let (whole, mark, fraction) = (&text[..place], &text[place..=place], &text[place + 1..]);
    (!whole.contains(mark)).then_some((whole, fraction))
}

/// Whether a number with another value could begin with this one. `12.50` is how `12.500,00` begins, but `1234.50` has all
/// its decimals, and too many digits before them for that.
pub fn could_grow(text: &str, scale: i32) -> bool {
    split(text).is_none_or(|(whole, fraction)| {
        (fraction.len() as i64) < scale.into() || (fraction.len() <= 3 && could_lead_thousands(whole))
    })
}

/// Whether two texts could be the halves of one number that has a comma in it. That number need not be valid: it may be
/// inexact, or have any words after it, and its first half is still not what was meant.
pub fn could_be_halves(first: &str, rest: &str, scale: i32) -> bool {
    let is_digit = |it: char| it.is_ascii_digit();
    let (digits, tail) = rest.split_at(rest.find(|it| !is_digit(it)).unwrap_or(rest.len()));
    if digits.is_empty() || !first.ends_with(is_digit) || split(first).is_some() {
        return false;
    }
    // In `14.01.2027`, `14-Jan-27` and `17/4` the digits begin a longer code, and are no number of their own.
    let is_code = |tail: &str| {
        let marks = ['.', '-', '/', ':'];
        let last_part =
            tail.split_whitespace().next().and_then(|it| it.rsplit(marks).find(|it| !it.is_empty()));
        tail.starts_with(marks) && last_part.is_some_and(|it| it.starts_with(is_digit))
    };
    let after_decimals = tail.strip_prefix('.').map_or(tail, |it| it.trim_start_matches(is_digit));
    let as_thousands = digits.len() == 3 && could_lead_thousands(first) && !is_code(after_decimals);
    let fits = digits.len() <= 3 || digits.trim_end_matches('0').len() as i64 <= scale.into();
    as_thousands || (fits && !is_code(tail))
}

fn could_lead_thousands(text: &str) -> bool {
    (1..=3).contains(&text.len()) && is_digits(text) && !text.starts_with('0')
}

fn is_digits(text: &str) -> bool {
    text.bytes().all(|it| it.is_ascii_digit())
}

/// Whether it is digits in groups of three, with the same mark between all.
fn is_grouped(text: &str) -> bool {
    let Some(mark) = text.chars().find(|it| SPACERS.contains(it) || ['.', ','].contains(it)) else {
        return false;
    };
    !text.starts_with('0')
        && text.split(mark).enumerate().all(|(place, group)| {
            (group.len() == 3 || (place == 0 && (1..3).contains(&group.len()))) && is_digits(group)
        })
}

/// With a decimal point, all the decimals, and nothing between thousands.
pub fn format(value: i128, scale: i32) -> String {
    let (sign, size, places) = (if value < 0 { "-" } else { "" }, value.unsigned_abs(), scale.unsigned_abs());
    let (width, power) = (places as usize, 10u128.pow(places));
    match scale {
        1.. => format!("{sign}{}.{:0width$}", size / power, size % power),
        _ if size == 0 => "0".to_owned(),
        _ => format!("{sign}{size}{}", "0".repeat(width)),
    }
}

#[test]
fn every_way_to_write_a_number_gives_the_same_or_says_why_not() {
    let cents = |text| parse(text, 2, Notation::Unknown).map_err(|error| error.to_string());
    for text in ["1234.5", "1234,50", "1,234.50", "1.234,50", "1 234,5", "1'234.500", "01234.5000"] {
        assert_eq!(cents(text), Ok(123_450), "{text}");
    }
    assert_eq!(cents("1,234,567"), Ok(123_456_700));
    assert_eq!(cents("92233720368547758.07"), Ok(Amount::MAX.0));
    let refused = [
        ("ambiguous", &["1,234", "1.000", "999,000"][..]),
        ("exactly", &["0.125", "1234.567"]),
        ("largest", &["92233720368547758.08"]),
        (
            "must be a number",
            &["", ".", "-5", "(5)", "1.2E+11", "1,23,456", "12 50", "1.2.3", "1,234.567,890", "٣"],
        ),
    ];
    for (cause, texts) in refused {
        texts.iter().for_each(|text| assert!(cents(text).unwrap_err().contains(cause), "{text}"));
    }
    for text in ["25.000", "1,234", "1.500"] {
        assert!((0..=6).all(|scale| parse(text, scale, Notation::Unknown).is_err()), "{text}");
    }
    assert_eq!(parse("99,125", 4, Notation::Decimals).unwrap(), 991_250);
}

/// The oracle tries every short way to go on.
#[test]
fn a_number_could_grow_just_if_more_characters_can_give_it_another_value() {
    let endings =
        ["1", "10", "01", "001", "0001", ".1", ",1", "0,1", "0.1", "00,1", "00.1", "000,1", "000.1"];
    let endings = Vec::from_iter(endings.into_iter().chain([".000", ",000", "0.000", "00.000", "000.000"]));
    for text in [
        "123",
        "1234.50",
        "1234.5",
        "12.50",
        "0.50",
        "1.234,50",
        "1 234,50",
        "1.5000",
        "1.234.567",
        "7.",
        "1234.",
    ] {
        for scale in 0..=4 {
            let read = |text: &str| parse(text, scale, Notation::Unknown).ok();
            let Some(value) = read(text) else { continue };
            let grows = endings.iter().filter_map(|it| read(&format!("{text}{it}"))).any(|it| it != value);
            assert_eq!(could_grow(text, scale), grows, "{text} at scale {scale}");
        }
    }
}
