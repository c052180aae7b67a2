//! What a command knows of the assets: their symbols and their decimals, neither of which ever changes.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, bail, ensure};
use keelhaul_clearing::{AssetId, BrokerId, Operation, Outcome, Status, Symbol, Transaction};
use keelhaul_client::{Client, Code, Failure, rpc::AssetRecord};

use super::{Measure, Unit};

/// To fetch more assets than this one by one would be slower than to list them.
const SINGLE_FETCHES_MAX: usize = 64;

/// What is needed to read and write the amounts of one asset.
#[derive(Clone, PartialEq)]
pub struct Terms {
    /// Its name.
    pub symbol: Symbol,
    /// What a bond or a fund is paid for in.
    pub cash: Option<AssetId>,
    /// Whether its quantity is a face value.
    pub is_bond: bool,
    /// A bond's own count for nothing.
    pub decimals: Option<u8>,
}

/// The terms of assets, by id and by symbol.
#[derive(Clone, Default)]
pub struct Catalog {
    /// Each with whether the venue has said so. Otherwise a file has, and the listing may yet fail.
    assets: BTreeMap<AssetId, (Terms, bool)>,
    ids: HashMap<Box<str>, Vec<AssetId>>,
    /// A symbol for each spelling in small letters, to suggest it without a search.
    similar: HashMap<String, Symbol>,
    /// Those that a file lists twice with different terms. Either listing may be the one that fails.
    doubtful: BTreeSet<AssetId>,
}

impl Catalog {
    /// Every asset that is listed now.
    pub async fn of_all(client: &Client) -> Result<Self, Failure> {
        client.assets().await.map(Self::of)
    }

    /// These assets.
    pub fn of(records: Vec<AssetRecord>) -> Self {
        let mut catalog = Self::default();
        catalog.extend(records);
        catalog
    }

    /// Learns those of these assets that exist, and their cash.
    pub async fn fetch(
        &mut self,
        client: &Client,
        assets: impl IntoIterator<Item = u32>,
    ) -> Result<(), Failure> {
        let mut wanted = Vec::from_iter(assets.into_iter().map(AssetId));
        wanted.sort_unstable_by(|a, b| b.cmp(a));
        wanted.dedup();
        wanted.retain(|asset| !self.assets.contains_key(asset));
        while let Some(asset) = wanted.pop() {
            if !self.assets.contains_key(&asset) {
                match client.asset(asset).await {
                    Err(failure) if failure.code == Code::NotFound => continue,
                    record => self.extend([record?]),
                }
                if wanted.len() > SINGLE_FETCHES_MAX {
                    self.extend(client.assets_from(asset).await?.assets);
                }
            }
            wanted.extend(self.assets[&asset].0.cash.filter(|cash| !self.assets.contains_key(cash)));
        }
        Ok(())
    }

    /// Learns those of these assets that are new to it.
    pub fn extend(&mut self, records: impl IntoIterator<Item = AssetRecord>) {
        for AssetRecord { asset, symbol, kind, cash, decimals, .. } in records {
            let (symbol, decimals) = (Symbol(symbol.into()), decimals.map(|it| it as u8));
            let terms = Terms { symbol, cash: cash.map(AssetId), is_bond: kind == "bond", decimals };
            self.insert(AssetId(asset), terms, true);
        }
    }

    fn insert(&mut self, asset: AssetId, terms: Terms, is_listed: bool) {
        self.assets.entry(asset).or_insert_with(|| {
            self.ids.entry((*terms.symbol.0).into()).or_default().push(asset);
            self.similar.entry(terms.symbol.0.to_ascii_lowercase()).or_insert_with(|| terms.symbol.clone());
            (terms, is_listed)
        });
    }

    /// Learns what a file's line will list. A line that has been applied teaches nothing more, so every run reads a file alike.
    pub fn learn(&mut self, transaction: &Transaction) {
        match transaction.operation {
            _ if transaction.by != BrokerId::VENUE => {}
            Operation::ListAsset { asset, ref listing, decimals, .. } => {
                let (symbol, cash) = (listing.symbol.clone(), listing.security.map(|it| it.cash));
                let terms = Terms { symbol, cash, is_bond: listing.is_bond(), decimals };
                if self.assets.get(&asset).is_some_and(|(known, is_listed)| !is_listed && *known != terms) {
                    self.doubtful.insert(asset);
                }
                self.insert(asset, terms, false);
            }
            Operation::SetDecimals { asset, decimals } => {
                self.assets.entry(asset).and_modify(|(terms, _)| _ = terms.decimals.get_or_insert(decimals));
            }
            _ => {}
        }
    }

    /// Takes an asset as it was before its `set_decimals`.
    pub fn forget_decimals(&mut self, asset: AssetId) {
        self.assets.entry(asset).and_modify(|(terms, _)| terms.decimals = None);
    }

    /// Learns what these have listed.
    pub fn learn_executed<'a>(&mut self, executed: impl Iterator<Item = (&'a Transaction, Outcome)>) {
        for (transaction, _) in executed.filter(|(_, outcome)| outcome.status == Status::Ok) {
            self.learn(transaction);
        }
    }

    /// The one asset with exactly this symbol.
    pub fn find(&self, symbol: &str) -> anyhow::Result<AssetId> {
        match self.ids.get(symbol).map(Vec::as_slice) {
            Some(&[asset]) => self.listed(asset).map(|_| asset),
            Some([first, second, ..]) => bail!("assets {first} and {second} both have this symbol"),
            _ => match self.similar.get(&symbol.to_ascii_lowercase()) {
                Some(similar) => bail!("no asset has this symbol, but one has {}", similar.0),
                None => bail!("no asset has this symbol"),
            },
        }
    }

    /// Every asset's symbol, in no order.
    pub fn symbols(&self) -> impl Iterator<Item = &str> {
        self.ids.keys().map(|it| &**it)
    }

    /// An asset's terms, if it is known.
    pub fn terms(&self, asset: AssetId) -> Option<&Terms> {
        self.assets.get(&asset).map(|(terms, _)| terms)
    }

    /// Its symbol, or `#` and its id if no symbol names it alone. A reader would not see spaces around one.
    pub fn name(&self, asset: AssetId) -> String {
        let symbol = self.listed(asset).ok().map(|terms| &*terms.symbol.0);
        if let Some(symbol) = symbol.filter(|it| self.ids[*it].len() == 1 && *it == it.trim()) {
            return symbol.to_owned();
        }
        let mut name = format!("#{asset}");
        while self.ids.contains_key(&*name) {
            name.insert(1, '0');
        }
        name
    }

    /// The asset with this [name](Self::name).
    pub fn find_name(&self, name: &str) -> anyhow::Result<AssetId> {
        let id = name.strip_prefix('#').filter(|_| !self.ids.contains_key(name));
        id.and_then(|it| it.parse().ok()).map_or_else(|| self.find(name), Ok)
    }

    /// How a number about an asset is written. It fails if the asset has no decimals.
    pub fn unit(&self, asset: AssetId, measure: Measure) -> anyhow::Result<Unit<'_>> {
        self.unit_of(self.listed(asset)?, measure)
    }

    /// The same for an asset that may have yet to be listed.
    pub fn unit_of<'a>(&'a self, terms: &'a Terms, measure: Measure) -> anyhow::Result<Unit<'a>> {
        let cash = || terms.cash.map_or(Ok(terms), |cash| self.listed(cash));
        let scale = |terms: &Terms| {
            let fault =
                || format!("{} has no decimals: the venue gives it some with `set decimals`", terms.symbol.0);
            terms.decimals.map(i32::from).with_context(fault)
        };
        let power = if measure == Measure::Rate { 12 } else { 6 };
        let (named, scale) = match measure {
            Measure::Quantity => (terms, scale(if terms.is_bond { cash()? } else { terms })?),
            Measure::Cash => (cash()?, scale(cash()?)?),
            _ if terms.is_bond => return Ok(Unit { symbol: None, scale: power - 2 }),
            _ => (cash()?, power + scale(cash()?)? - scale(terms)?),
        };
        Ok(Unit { symbol: Some(&named.symbol.0), scale })
    }

    /// As in `12.50 EUR`. Without decimals it is the bare number, which means smallest units on the command line too.
    pub fn words(&self, asset: u32, measure: Measure, value: impl Into<i128> + Copy) -> String {
        self.unit(AssetId(asset), measure).map_or_else(|_| value.into().to_string(), |unit| unit.words(value))
    }

    fn listed(&self, asset: AssetId) -> anyhow::Result<&Terms> {
        ensure!(
            !self.doubtful.contains(&asset),
            "asset {asset} is listed twice with different terms, so write it as #{asset}, in smallest units"
        );
        self.terms(asset).with_context(|| format!("there is no asset {asset}"))
    }
}
