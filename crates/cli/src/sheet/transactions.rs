//! Reading each row as a transaction.

use std::io::{Read, Write};

use anyhow::{Context, anyhow, bail, ensure};
use chrono::{Datelike, NaiveDate};
use keelhaul_clearing::{
    AssetId, BrokerId, Malformed,
    files::Line,
    json::{self, FieldKind},
};
use serde_json::{Map, Value};

use super::{
    Names,
    claims::{Claim, Openings},
    fields::{Fields, SMALLEST_UNITS, Spelling, kind_of},
    rows::{Rows, keyword},
    spills,
};
use crate::amounts::{Catalog, Measure, Notation, common_ref, parse_number};

/// A column that stands for `ref`.
const COMMON_REF: &str = "common_ref";
/// The ways to write a date that have one reading everywhere.
const DATE_FORMS: [&str; 7] =
    ["%Y-%m-%d", "%Y/%m/%d", "%d.%m.%Y", "%d-%b-%Y", "%d %B %Y", "%B %d, %Y", "%Y-%m-%d 00:00:00"];

pub fn read<'a>(
    file: impl Read + 'a,
    mut names: Names,
    owner: Option<BrokerId>,
    mut on_claim: impl FnMut(Claim, &Catalog) -> anyhow::Result<()> + 'a,
) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Line>> + 'a> {
    let mut rows = Rows::open(file, "op", |name| name == COMMON_REF || kind_of(name).is_some())?;
    let mut openings = Openings::default();
    let mut next = move || {
        if !rows.advance()? {
            return Ok(None);
        }
        let parse = |fields: Fields<'_>| {
            let (out, said) = (Vec::with_capacity(256), Vec::new());
            let mut translator = Translator { names: &names, notation: rows.notation, out, member: 0, said };
            translator.object(fields)?;
            Ok((json::parse_noted(&translator.out, owner.or(Some(BrokerId::VENUE)))?, translator.said))
        };
        let cells = Vec::from_iter(rows.cells());
        let ((transaction, note), said) =
            parse(Fields(&cells)).map_err(|Malformed { field, problem }| match field {
                Some(field) => anyhow!("{}: {problem}", rows.describe(&field)),
                None => anyhow!("line {}: {problem}", rows.line),
            })?;
        if let Some(column) = spills::find(&rows, Fields(&cells), |fields| parse(fields).is_ok()) {
            bail!("{}: {}", rows.describe(column), spills::ADVICE);
        }
        if owner.is_none() && Fields(&cells).get("by").is_none() && !transaction.operation.is_venue_only() {
            bail!(
                "line {} has no `by`, so say whose file this is: --for BROKER if that broker's key could send it too, \
                 or --for 0 if it is the venue's own",
                rows.line
            );
        }
        for claim in openings.add(&transaction.operation, &said, |column| rows.describe(column)) {
            on_claim(claim, &names.assets)?;
        }
        names.assets.learn(&transaction).with_context(|| rows.describe("asset"))?;
        Ok(Some(Line { number: rows.line, transaction, note }))
    };
    Ok(std::iter::from_fn(move || next().transpose()))
}

/// Writes cells as JSON.
struct Translator<'a> {
    names: &'a Names,
    notation: Notation,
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
            return Ok(write!(self.out, "\"ref\":{}", common_ref(cell))?);
        }
        let spelling = fields.spelling(name).context("is unknown")?;
        self.out.extend([b"\"", name.as_bytes(), b"\":"].into_iter().flatten());
        let number = match spelling {
            Spelling::Measured(measure) => self.measured(fields, cell, measure)?,
            Spelling::Plain(FieldKind::Account) => self.names.accounts.find(cell)?.0.into(),
            Spelling::Plain(FieldKind::Asset) => match self.names.assets.find(cell) {
                Err(_)
                    if cell
                        .trim_start_matches('#')
                        .parse::<u32>()
                        .is_ok_and(|it| self.is_only_an_id(cell, it)) =>
                {
                    bail!("is an asset's id, but CSV names assets by symbol, and has amounts in whole units")
                }
                asset => asset?.0.into(),
            },
            Spelling::Plain(FieldKind::Number | FieldKind::Amount | FieldKind::Price) => {
                parse_number(cell, 0, Notation::Unknown)?
            }
            Spelling::Plain(FieldKind::Flag) => return self.put(&flag(cell)?),
            Spelling::Plain(FieldKind::Date) => return self.put(&date(cell)?.to_string()),
            Spelling::Plain(FieldKind::Keyword) => return self.put(&keyword(cell)),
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
        if let Some(number) = cell.strip_suffix(SMALLEST_UNITS) {
            return parse_number(number, 0, Notation::Unknown);
        }
        if fields.get("asset").is_none() && !fields.is_listing() {
            let (number, symbol) = cell
                .rsplit_once(' ')
                .context("needs a symbol, as in 12.50 EUR, since the row has no `asset`")?;
            // Both a number and a symbol can have spaces in them.
            let mut splits = cell.match_indices(' ').map(|(place, _)| (&cell[..place], &cell[place + 1..]));
            let (number, symbol) = splits.find(|it| assets.find(it.1).is_ok()).unwrap_or((number, symbol));
            let asset = assets.find(symbol)?;
            let is_cash = assets.terms(asset).is_some_and(|terms| terms.cash.is_none());
            ensure!(
                is_cash || fields.get("limit").is_none(),
                "must be in cash, which is what a limit counts"
            );
            self.said.push((self.member, asset));
            return assets.unit(asset, measure)?.parse(number.trim_end(), self.notation);
        }
        fields.in_unit(assets, measure, |symbol| assets.find(symbol), |unit| unit.parse(cell, self.notation))
    }

    /// A list is JSON within its cell, and each member's values are strings that are spelled as cells are.
    fn list(&mut self, cell: &str) -> anyhow::Result<()> {
        let members: Vec<Map<String, Value>> =
            serde_json::from_str(cell).context("must be a JSON list of objects")?;
        self.out.push(b'[');
        for (place, member) in members.iter().enumerate() {
            let cells = member.iter().map(|(name, value)| {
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

fn flag(cell: &str) -> anyhow::Result<bool> {
    match &*cell.to_ascii_lowercase() {
        "true" | "yes" | "y" | "1" => Ok(true),
        "false" | "no" | "n" | "0" => Ok(false),
        _ => bail!("must be true or false"),
    }
}

pub(super) fn date(cell: &str) -> anyhow::Result<NaiveDate> {
    let mut readings = DATE_FORMS.iter().filter_map(|form| NaiveDate::parse_from_str(cell, form).ok());
    readings.find(|date| date.year() >= 1000).context("is ambiguous, or no date: write it as YYYY-MM-DD")
}
