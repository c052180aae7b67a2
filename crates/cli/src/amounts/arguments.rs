//! Assets and amounts on the command line. A bare number is an id or a count of smallest units, and needs no lookup.

use std::str::FromStr;

use anyhow::{Context, ensure};
use keelhaul_clearing::{Amount, AssetId, Price};
use keelhaul_client::Client;

use super::{Catalog, Measure};

fn is_bare(text: &str) -> bool {
    text.strip_prefix('+').unwrap_or(text).bytes().all(|it| it.is_ascii_digit())
}

#[derive(Clone)]
pub enum AssetArg {
    Id(AssetId),
    Symbol(String),
}

impl FromStr for AssetArg {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        Ok(if is_bare(text) { Self::Id(text.parse()?) } else { Self::Symbol(text.to_owned()) })
    }
}

/// An amount or a price.
#[derive(Clone)]
pub enum AmountArg {
    Bare(u64),
    Whole { number: String, unit: String },
}

impl FromStr for AmountArg {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        if is_bare(text) {
            return Ok(Self::Bare(text.parse()?));
        }
        let parts = text.trim().split_once(' ').or_else(|| Some((text.strip_suffix('%')?, "%")));
        let (number, unit) = parts
            .context("give a whole number of the smallest unit, or add the symbol, as in '12.50 EUR'")?;
        Ok(Self::Whole { number: number.to_owned(), unit: unit.trim().to_owned() })
    }
}

impl AmountArg {
    /// The asset that its symbol names.
    pub fn asset(&self) -> Option<AssetArg> {
        let Self::Whole { unit, .. } = self else { return None };
        Some(AssetArg::Symbol(unit.clone()))
    }
}

/// Turns arguments into the venue's numbers, and asks it only what that takes.
pub struct Lookup<'a> {
    pub client: &'a Client,
    pub catalog: Catalog,
}

impl<'a> Lookup<'a> {
    pub fn new(client: &'a Client) -> Self {
        Self { client, catalog: Catalog::default() }
    }

    pub async fn asset(&mut self, given: &AssetArg) -> anyhow::Result<AssetId> {
        let symbol = match given {
            AssetArg::Id(asset) => return Ok(*asset),
            AssetArg::Symbol(symbol) => symbol,
        };
        let records = self.client.assets_with_symbol(symbol).await?;
        let cash = Vec::from_iter(records.iter().filter_map(|it| it.cash));
        self.catalog.extend(records);
        self.catalog.fetch(self.client, cash).await?;
        self.catalog.find(symbol).with_context(|| format!("`{symbol}`"))
    }

    pub async fn number(
        &mut self,
        given: &AmountArg,
        asset: AssetId,
        measure: Measure,
    ) -> anyhow::Result<Amount> {
        let (number, unit) = match given {
            AmountArg::Bare(number) => return Ok(Amount(*number)),
            AmountArg::Whole { number, unit } => (number, unit),
        };
        self.catalog.fetch(self.client, [asset.0]).await?;
        self.catalog.unit(asset, measure)?.parse_in(number, unit).map(Amount)
    }

    pub async fn price(&mut self, given: &AmountArg, asset: AssetId) -> anyhow::Result<Price> {
        Ok(Price(self.number(given, asset, Measure::Price).await?.0))
    }

    /// An amount of an asset, which may be named by the amount's symbol alone.
    pub async fn holding(
        &mut self,
        asset: Option<AssetArg>,
        amount: &AmountArg,
    ) -> anyhow::Result<(AssetId, Amount)> {
        ensure!(
            asset.is_some() || amount.asset().is_some(),
            "give --asset, or a symbol as in --amount '12.50 EUR'"
        );
        let asset = self.asset(&asset.or(amount.asset()).expect("one is given")).await?;
        Ok((asset, self.number(amount, asset, Measure::Quantity).await?))
    }
}
