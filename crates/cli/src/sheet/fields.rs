//! What the cells of one row mean, whichever way they are translated.

use std::{collections::HashMap, sync::LazyLock};

use anyhow::{Context, ensure};
use keelhaul_clearing::{
    AssetId, Symbol,
    json::{FieldKind, all_fields},
};

use crate::amounts::{Catalog, Measure, Terms, Unit, parse_whole};

/// Follows a number that is not in whole units, because its asset has no decimals or is not known.
pub const SMALLEST_UNITS: &str = " smallest units";
/// A column that stands for `ref`.
pub const COMMON_REF: &str = "common_ref";

/// Reads an amount that says it is in smallest units, if it does.
pub fn in_smallest_units(cell: &str) -> Option<anyhow::Result<u64>> {
    cell.strip_suffix(SMALLEST_UNITS).map(|number| {
        ensure!(!number.contains(['.', ',']), "must be digits alone before{SMALLEST_UNITS}");
        parse_whole(number)
    })
}

/// A row, or a member of one of its lists: the cells that are not empty, by their columns.
#[derive(Clone, Copy)]
pub struct Fields<'a>(pub &'a [(&'a str, &'a str)]);

/// How a cell is spelled.
pub enum Spelling {
    /// In the whole units that this measures, of the row's asset.
    Measured(Measure),
    Plain(FieldKind),
}

pub fn kind_of(name: &str) -> Option<FieldKind> {
    static KINDS: LazyLock<HashMap<&str, FieldKind>> =
        LazyLock::new(|| all_fields().iter().copied().collect());
    KINDS.get(name).copied()
}

impl<'a> Fields<'a> {
    pub fn get(self, name: &str) -> Option<&'a str> {
        self.0.iter().find(|(known, _)| *known == name).map(|(_, cell)| *cell)
    }

    /// A listing gives its asset a symbol, so there alone `asset` is an id.
    pub fn is_listing(self) -> bool {
        self.get("symbol").is_some()
    }

    /// Then its amounts have a symbol of their own.
    pub fn has_no_asset(self) -> bool {
        self.get("asset").is_none() && !self.is_listing()
    }

    pub fn spelling(self, name: &str) -> Option<Spelling> {
        Some(Spelling::Measured(match (kind_of(name)?, name) {
            (FieldKind::Asset, "asset") if self.is_listing() => {
                return Some(Spelling::Plain(FieldKind::Number));
            }
            (FieldKind::Price, _) => Measure::Price,
            (FieldKind::Amount, "amount" | "keep" | "quantity" | "units" | "per") => Measure::Quantity,
            (FieldKind::Amount, "cash_amount" | "charge_max") => Measure::Cash,
            (FieldKind::Amount, "rate") if self.get("per").is_some() => Measure::Cash,
            (FieldKind::Amount, "rate") => Measure::Rate,
            // An account's limit is cash, and a broker's is a count.
            (FieldKind::Amount, "limit") if self.get("account").is_some() => Measure::Quantity,
            (FieldKind::Amount, "limit" | "param") => return Some(Spelling::Plain(FieldKind::Number)),
            (FieldKind::Amount, _) => unreachable!("nobody has said what `{name}` measures"),
            (kind, _) => return Some(Spelling::Plain(kind)),
        }))
    }

    /// Calls `work` with the unit of the row's asset, which `id` finds from a cell.
    pub fn in_unit<T>(
        self,
        assets: &Catalog,
        measure: Measure,
        id: impl Fn(&str) -> anyhow::Result<AssetId>,
        work: impl FnOnce(Unit<'_>) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let Some(symbol) = self.get("symbol") else {
            return work(assets.unit(id(self.get("asset").context("the row names no asset")?)?, measure)?);
        };
        let terms = Terms {
            symbol: Symbol(symbol.into()),
            cash: Some(id(self.get("cash").context("the row names no cash")?)?),
            is_bond: self.get("kind").is_some_and(|kind| kind.eq_ignore_ascii_case("bond")),
            decimals: self.get("decimals").and_then(|it| it.parse().ok()).filter(|&it| it <= 18),
        };
        work(assets.unit_of(&terms, measure)?)
    }
}

#[test]
fn every_field_of_every_operation_has_a_spelling() {
    assert!(all_fields().iter().all(|(name, _)| Fields(&[]).spelling(name).is_some()));
}
