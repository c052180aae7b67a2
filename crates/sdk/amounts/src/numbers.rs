//! Decimal numbers, read and written exactly. One of `scale` 2 is kept in hundredths, and one of -2 in hundreds.

use anyhow::{Context, bail, ensure};
use keelhaul_clearing::Amount;

/// What is known of the mark in `1.234` or `1,234`, which by itself could as well separate thousands.
#[derive(Clone, Copy, PartialEq)]
pub enum Notation {
    /// Nothing is known, so such a number is refused.
    Unknown,
    /// A point begins the decimals, if the number can have three.
    DecimalPoint,
    /// The number is never in the thousands, so either mark begins the decimals.
    Small,
}

/// The marks that only ever separate thousands.
const SPACERS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '’'];

/// Reads a number as so many of its smallest units. Nothing is rounded.
pub fn parse(text: &str, scale: i32, notation: Notation) -> anyhow::Result<u64> {
    let (whole, fraction) = split(text, scale, notation)?;
    let is_digits = |text: &str| text.bytes().all(|it| it.is_ascii_digit());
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

/// What stands before the decimal mark, and what after.
fn split(text: &str, scale: i32, notation: Notation) -> anyhow::Result<(&str, &str)> {
    let Some(place) = text.rfind(['.', ',']) else { return Ok((text, "")) };
    let (whole, mark, fraction) = (&text[..place], &text[place..=place], &text[place + 1..]);
    if whole.contains(mark) {
        return Ok((text, ""));
    }
    let is_decimal = match notation {
        Notation::Unknown => false,
        Notation::DecimalPoint => mark == "." && scale >= 3,
        Notation::Small => true,
    };
    if !is_decimal && whole.len() <= 3 && is_grouped(text) {
        bail!("is ambiguous: write {whole}{fraction} for thousands, or {text}0 for decimals");
    }
    Ok((whole, fraction))
}

/// Whether it is digits in groups of three, with the same mark between all.
fn is_grouped(text: &str) -> bool {
    let Some(mark) = text.chars().find(|it| SPACERS.contains(it) || ['.', ','].contains(it)) else {
        return false;
    };
    !text.starts_with('0')
        && text.split(mark).enumerate().all(|(place, group)| {
            (group.len() == 3 || (place == 0 && (1..3).contains(&group.len())))
                && group.bytes().all(|it| it.is_ascii_digit())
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
    let cents = |text| parse(text, 2, Notation::DecimalPoint).map_err(|error| error.to_string());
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
    assert!(
        parse("1,234", 4, Notation::DecimalPoint).is_err() && parse("1.234", 4, Notation::Unknown).is_err()
    );
    assert_eq!(parse("99,125", 4, Notation::Small).unwrap(), 991_250);
}

#[test]
fn what_is_written_is_read_back_at_every_scale() {
    for scale in -12..=30 {
        for value in [0, 1, 1000, 1234, 120_000, Amount::MAX.0] {
            assert_eq!(parse(&format(value.into(), scale), scale, Notation::DecimalPoint).unwrap(), value);
        }
    }
}
