//! What a number counts, and so how it is written.

use anyhow::{Context, ensure};
use keelhaul_clearing::{AssetId, Movement, Operation};

use super::{Notation, numbers};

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
            Release { .. } | Capture { .. } => (Self::Quantity, None),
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
    pub fn parse(self, text: &str, notation: Notation) -> anyhow::Result<u64> {
        let Some(symbol) = self.symbol else {
            return numbers::parse(
                text.strip_suffix('%').unwrap_or(text).trim_end(),
                self.scale,
                Notation::Small,
            );
        };
        let number = match (text.strip_suffix(symbol), text.strip_prefix(symbol)) {
            // In `5 100`, a symbol of digits could be part of the number.
            _ if symbol.bytes().all(|it| it.is_ascii_digit()) => text,
            (Some(number), _) if number.ends_with(char::is_whitespace) => number.trim_end(),
            (_, Some(number)) if number.starts_with(char::is_whitespace) => number.trim_start(),
            _ => text,
        };
        let other = number.rsplit_once(' ').filter(|(_, word)| word.starts_with(char::is_alphabetic));
        ensure!(other.is_none(), "must be in {symbol}");
        numbers::parse(number, self.scale, notation)
    }

    /// Reads a number whose unit was given apart from it.
    pub fn parse_in(self, number: &str, unit: &str) -> anyhow::Result<u64> {
        let own = self.symbol.unwrap_or("%");
        ensure!(unit == own, "`{number} {unit}` must be in {own}");
        let notation = if self.symbol.is_some() { Notation::DecimalPoint } else { Notation::Small };
        numbers::parse(number, self.scale, notation).with_context(|| format!("`{number} {unit}`"))
    }

    /// As in `12.50`.
    pub fn number(self, value: impl Into<i128>) -> String {
        numbers::format(value.into(), self.scale)
    }

    /// As in `12.50 EUR`.
    pub fn words(self, value: impl Into<i128>) -> String {
        format!("{} {}", self.number(value), self.symbol.unwrap_or("%"))
    }
}
