//! What a number counts, and so how it is written.

use anyhow::{Context, ensure};
use keelhaul_clearing::{AssetId, Movement, Operation};

use super::numbers::{self, Notation};

/// What a number says about an asset.
#[derive(Clone, Copy, PartialEq)]
pub enum Measure {
    /// So much of it.
    Quantity,
    /// So much of its cash.
    Cash,
    /// Cash for 10^6 of its smallest units.
    Price,
    /// Cash for 10^12 of them.
    Rate,
}

impl Measure {
    /// What a result's amount is, and of which asset if the operation says. A count has none.
    pub fn of_result(operation: &Operation) -> Option<(Self, Option<AssetId>)> {
        use Operation::*;
        Some(match *operation {
            Move(it @ (Movement::Trade { .. } | Movement::Redeem { .. })) => (Self::Cash, Some(it.asset())),
            Move(it @ (Movement::Transfer { .. } | Movement::Sweep { .. } | Movement::Subscribe { .. })) => {
                (Self::Quantity, Some(it.asset()))
            }
            Reserve { ref pledge, .. } => (Self::Quantity, Some(pledge.asset)),
            Release { asset, .. } | Capture { asset, .. } => (Self::Quantity, asset),
            Declare { asset, .. }
            | Coupon { asset, .. }
            | Strike { asset, .. }
            | PayHolders { asset, .. } => (Self::Cash, Some(asset)),
            _ => return None,
        })
    }
}

/// A whole unit of an asset, or a per cent of a bond's face value.
#[derive(Clone, Copy)]
pub struct Unit<'a> {
    /// The asset's symbol. A per cent has none.
    pub(crate) symbol: Option<&'a str>,
    /// The power of ten by which the venue's number is greater.
    pub(crate) scale: i32,
}

impl Unit<'_> {
    /// Reads a number, beside which the unit may stand.
    pub fn parse(self, text: &str) -> anyhow::Result<u64> {
        let number = self.before_unit(text).unwrap_or_else(|| self.after_unit(text));
        let other = number.rsplit_once(' ').filter(|(_, word)| word.starts_with(char::is_alphabetic));
        ensure!(other.is_none(), "must be in {}", self.name());
        numbers::parse(number, self.scale, self.notation())
    }

    /// Reads a number whose unit was given apart from it.
    pub fn parse_in(self, number: &str, unit: &str) -> anyhow::Result<u64> {
        ensure!(unit == self.name(), "`{number} {unit}` must be in {}", self.name());
        numbers::parse(number, self.scale, self.notation()).with_context(|| format!("`{number} {unit}`"))
    }

    /// Whether more characters could give another value to a text that [`Self::parse`] reads.
    pub fn could_grow(self, text: &str) -> bool {
        self.before_unit(text).is_none() && numbers::could_grow(self.after_unit(text), self.scale)
    }

    /// Whether two texts could be one amount, valid or not, that was cut in two at a comma.
    pub fn could_be_halves(self, first: &str, rest: &str) -> bool {
        let rest = self.before_unit(rest).unwrap_or(rest);
        self.before_unit(first).is_none()
            && numbers::could_be_halves(self.after_unit(first), rest, self.scale)
    }

    /// As in `12.50`. Three decimals could be thousands, so they get a fourth, as in `1.5000`.
    pub fn number(self, value: impl Into<i128>) -> String {
        numbers::format(value.into(), self.scale) + if self.scale == 3 { "0" } else { "" }
    }

    /// As in `12.50 EUR`.
    pub fn words(self, value: impl Into<i128>) -> String {
        format!("{} {}", self.number(value), self.name())
    }

    fn name(&self) -> &str {
        self.symbol.unwrap_or("%")
    }

    fn notation(self) -> Notation {
        if self.symbol.is_some() { Notation::Unknown } else { Notation::Decimals }
    }

    /// In `5 100`, a symbol of digits could be part of the number, so it is never looked for.
    fn symbol_beside_numbers(&self) -> Option<&str> {
        self.symbol.filter(|symbol| !symbol.bytes().all(|it| it.is_ascii_digit()))
    }

    /// The number, if the text ends in the unit.
    fn before_unit(self, text: &str) -> Option<&str> {
        let number = match self.symbol {
            None => text.strip_suffix('%'),
            Some(_) => text
                .strip_suffix(self.symbol_beside_numbers()?)
                .filter(|it| it.ends_with(char::is_whitespace)),
        };
        number.map(str::trim_end)
    }

    /// The text, without the unit if it begins with that.
    fn after_unit(self, text: &str) -> &str {
        let number = self.symbol_beside_numbers().and_then(|symbol| text.strip_prefix(symbol));
        number.filter(|it| it.starts_with(char::is_whitespace)).map_or(text, str::trim_start)
    }
}

#[test]
fn what_is_written_is_read_back_at_every_scale() {
    for scale in -12..=30 {
        let unit = Unit { symbol: Some("F"), scale };
        for value in [0, 1, 1000, 1234, 120_000, keelhaul_clearing::Amount::MAX.0] {
            assert_eq!(unit.parse(&unit.number(value)).unwrap(), value);
            assert_eq!(unit.parse(&unit.words(value)).unwrap(), value);
        }
    }
    let unit = Unit { symbol: Some("F"), scale: 3 };
    assert_eq!(unit.number(1500), "1.5000");
}
