//! Reading each row as a transaction.

use std::io::{Read, Write};

use anyhow::{Context, anyhow, bail, ensure};
use keelhaul_clearing::{
    AssetId, BrokerId, Malformed,
    files::Line,
    json::{self, FieldKind},
};

use super::{
    Names,
    cells::unwrapped,
    claims::{Claim, Openings},
    dates::date,
    doubts::{self, Reading},
    fields::{COMMON_REF, Fields, Spelling, in_smallest_units, kind_of},
    header::{Layout, keyword},
    members::Member,
    rows::Rows,
};
use crate::amounts::{Catalog, Measure, common_ref, parse_whole};

/// The longest symbol, and the space before it.
const SYMBOL_BYTES_MAX: usize = 33;
const REFS: [&str; 2] = ["ref", COMMON_REF];

pub fn read<'a>(
    file: impl Read + 'a,
    mut names: Names,
    owner: Option<BrokerId>,
    mut on_claim: impl FnMut(Claim, &Catalog) -> anyhow::Result<()> + 'a,
) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Line>> + 'a> {
    let allows = |name: &str| name == COMMON_REF || kind_of(name).is_some();
    let accounts = names.accounts.clone();
    let could_be_row = Box::new(move |fields: Fields<'_>| doubts::could_be_row(fields, &accounts));
    let layout = Layout { required: &["op"], allows, could_be_row };
    let mut rows = Rows::open(file, layout)?;
    let mut openings = Openings::default();
    let mut next = move || {
        if !rows.advance()? {
            return Ok(None);
        }
        let parse = |fields: Fields<'_>| {
            let (out, said) = (Vec::with_capacity(256), Vec::new());
            let mut translator = Translator { names: &names, out, member: 0, said };
            translator.object(fields)?;
            Ok((json::parse_noted(&translator.out, owner.or(Some(BrokerId::VENUE)))?, translator.said))
        };
        let cells = Vec::from_iter(rows.cells());
        let ((transaction, note), said) =
            parse(Fields(&cells)).map_err(|Malformed { field, problem }| match field {
                Some(field) => anyhow!("{}: {problem}", rows.describe(&field)),
                None => anyhow!("line {}: {problem}", rows.line()),
            })?;
        let reading = Reading { names: &names, fields: Fields(&cells), transaction: &transaction, owner };
        rows.ensure_no_spill(
            |column, cells| reading.could_be_one(column, cells),
            |column, cell| reading.is_anchor(column, cell),
            // With both in the header, a cell could have moved from one to the other.
            |column| {
                reading.is_required(column)
                    && !(REFS.contains(&column) && REFS.iter().all(|it| rows.has_column(it)))
            },
        )?;
        rows.ensure_whole(|column, begun| reading.could_change(column, begun))?;
        if owner.is_none() && Fields(&cells).get("by").is_none() && !transaction.operation.is_venue_only() {
            bail!(
                "line {} has no `by`, so say whose file this is: --for BROKER if that broker's key could send it too, \
                 or --for 0 if it is the venue's own",
                rows.line()
            );
        }
        for claim in openings.add(&transaction.operation, &said, |column| rows.describe(column)) {
            on_claim(claim, &names.assets)?;
        }
        names.assets.learn(&transaction);
        Ok(Some(Line { number: rows.line(), transaction, note }))
    };
    Ok(std::iter::from_fn(move || next().transpose()))
}

impl Names {
    /// An amount's number and its symbol. Both can have spaces in them.
    pub(super) fn split_at_symbol<'a>(&self, cell: &'a str) -> Option<(&'a str, &'a str)> {
        let places = (cell.len().saturating_sub(SYMBOL_BYTES_MAX)..cell.len())
            .filter(|&it| cell.as_bytes()[it] == b' ');
        let mut splits = places.map(|place| (&cell[..place], &cell[place + 1..]));
        splits.find(|it| self.assets.find(it.1).is_ok()).or_else(|| cell.rsplit_once(' '))
    }
}

/// Writes cells as JSON.
struct Translator<'a> {
    names: &'a Names,
    out: Vec<u8>,
    /// The place in its list of the member that is being written.
    member: usize,
    /// The members whose amounts were scaled by a symbol of their own, each with that asset.
    said: Vec<(usize, AssetId)>,
}

impl Translator<'_> {
    fn object(&mut self, fields: Fields<'_>) -> Result<(), Malformed> {
        self.out.push(b'{');
        // Assets come first, so that a wrong one is not blamed on its amount.
        let is_asset = |(name, _): &&(&str, &str)| matches!(*name, "asset" | "cash");
        let ordered = fields.0.iter().filter(is_asset).chain(fields.0.iter().filter(|it| !is_asset(it)));
        for (place, &(name, cell)) in ordered.enumerate() {
            self.out.extend((place > 0).then_some(b','));
            self.field(fields, name, cell)
                .map_err(|error| Malformed { field: Some(name.to_owned()), problem: format!("{error:#}") })?;
        }
        self.out.push(b'}');
        Ok(())
    }

    fn field(&mut self, fields: Fields<'_>, name: &str, cell: &str) -> anyhow::Result<()> {
        if name == COMMON_REF {
            ensure!(fields.get("ref").is_none(), "stands for `ref`, which the row has too");
            ensure!(!cell.contains(['\r', '\n']), "must be one line");
            ensure!(!is_rounded(cell), "is a number that a spreadsheet has rounded: make the column text");
            return Ok(write!(self.out, "\"ref\":{}", common_ref(cell))?);
        }
        let spelling = fields.spelling(name).context("is unknown")?;
        self.out.extend([b"\"", name.as_bytes(), b"\":"].into_iter().flatten());
        let number = match spelling {
            Spelling::Measured(measure) => self.measured(fields, cell, measure)?,
            Spelling::Plain(FieldKind::Account) => self.names.accounts.find(cell)?.0.into(),
            Spelling::Plain(FieldKind::Asset) => match self.names.assets.find_name(cell) {
                Err(_) if cell.parse().is_ok_and(|it| self.is_only_an_id(cell, it)) => {
                    bail!("is an asset's id, but CSV names assets by symbol, and has amounts in whole units")
                }
                asset => asset?.0.into(),
            },
            Spelling::Plain(FieldKind::Number | FieldKind::Amount | FieldKind::Price) => parse_whole(cell)?,
            Spelling::Plain(FieldKind::Flag) => return self.put(&flag(cell)?),
            Spelling::Plain(FieldKind::Date) => return self.put(&date(cell)?.to_string()),
            Spelling::Plain(FieldKind::Keyword) => return self.put(&keyword(cell)),
            Spelling::Plain(FieldKind::Text) if name == "symbol" => return self.put(&unwrapped(cell)),
            Spelling::Plain(FieldKind::Text) => return self.put(&cell),
            Spelling::Plain(FieldKind::List) => return self.list(cell),
        };
        self.put(&number)
    }

    fn is_only_an_id(&self, cell: &str, id: u32) -> bool {
        self.names.assets.terms(AssetId(id)).is_some_and(|terms| *terms.symbol.0 != *cell)
    }

    fn put(&mut self, value: &impl serde::Serialize) -> anyhow::Result<()> {
        Ok(serde_json::to_writer(&mut self.out, value)?)
    }

    fn measured(&mut self, fields: Fields<'_>, cell: &str, measure: Measure) -> anyhow::Result<u64> {
        let assets = &self.names.assets;
        if let Some(number) = in_smallest_units(cell) {
            return number;
        }
        if fields.has_no_asset() {
            let (number, symbol) = self
                .names
                .split_at_symbol(cell)
                .context("needs a symbol, as in 12.50 EUR, since the row has no `asset`")?;
            let asset = assets.find(symbol)?;
            let is_cash = assets.terms(asset).is_some_and(|terms| terms.cash.is_none());
            ensure!(
                is_cash || fields.get("limit").is_none(),
                "must be in cash, which is what a limit counts"
            );
            self.said.push((self.member, asset));
            return assets.unit(asset, measure)?.parse(number.trim_end());
        }
        fields.in_unit(assets, measure, |name| assets.find_name(name), |unit| unit.parse(cell))
    }

    /// A list is JSON within its cell, and each member's values are strings that are spelled as cells are.
    fn list(&mut self, cell: &str) -> anyhow::Result<()> {
        let members: Vec<Member> = serde_json::from_str(cell).context("must be a JSON list of objects")?;
        self.out.push(b'[');
        for (place, member) in members.iter().enumerate() {
            let cells = member.0.iter().map(|(name, value)| {
                let cell = value.as_str().filter(|_| kind_of(name) != Some(FieldKind::List));
                Ok((
                    &**name,
                    cell.with_context(|| format!("member {place}: {name:?} must be a string, and no list"))?,
                ))
            });
            self.out.extend((place > 0).then_some(b','));
            self.member = place;
            self.object(Fields(&cells.collect::<anyhow::Result<Vec<_>>>()?))
                .with_context(|| format!("member {place}"))?;
        }
        self.out.push(b']');
        Ok(())
    }
}

/// As in `1.23457E+17`, which many trades' texts would share.
fn is_rounded(cell: &str) -> bool {
    let is_number =
        |text: &str| !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit() || b".,".contains(&it));
    cell.split_once("E+")
        .or_else(|| cell.split_once("e+"))
        .is_some_and(|it| is_number(it.0) && is_number(it.1))
}

fn flag(cell: &str) -> anyhow::Result<bool> {
    match &*cell.to_ascii_lowercase() {
        "true" | "yes" | "y" | "1" => Ok(true),
        "false" | "no" | "n" | "0" => Ok(false),
        _ => bail!("must be true or false"),
    }
}
