//! What else a valid row of transactions could have been meant as: the questions that [`Rows`](super::rows::Rows) asks.

use keelhaul_clearing::{
    BrokerId, Operation, Transaction,
    json::{self, FieldKind},
};

use super::{
    Names,
    accounts::Accounts,
    dates,
    fields::{COMMON_REF, Fields, SMALLEST_UNITS, Spelling, kind_of},
    header::keyword,
    rows::{Begun, Neighbours, is_plain_word},
};
use crate::amounts::{Measure, Unit, parse_whole};

/// No result depends on a note.
pub fn is_note(column: &str) -> bool {
    matches!(column, "reference" | "memo")
}

/// Every operation has a field, so its name alone is a title. An account with an amount is a row whatever its `op` says.
pub fn could_be_row(fields: Fields<'_>, accounts: &Accounts) -> bool {
    let is_operation = |cell| {
        let object = serde_json::json!({"op": keyword(cell)}).to_string();
        json::parse(object.as_bytes(), None).err().is_none_or(|fault| fault.field.as_deref() != Some("op"))
    };
    let cells_of = |kind| fields.0.iter().filter(move |it| kind_of(it.0) == Some(kind)).map(|it| it.1);
    let is_payment = fields.0.len() > 2
        && cells_of(FieldKind::Account).any(|it| accounts.find(it).is_ok())
        && cells_of(FieldKind::Amount).any(|it| it.contains(|it: char| it.is_ascii_digit()));
    is_payment || (fields.0.len() > 1 && fields.get("op").is_some_and(is_operation))
}

/// A row that has been read as a transaction.
pub struct Reading<'a> {
    pub names: &'a Names,
    pub fields: Fields<'a>,
    pub transaction: &'a Transaction,
    pub owner: Option<BrokerId>,
}

impl Reading<'_> {
    /// Whether a column's cell and the next could be one amount.
    pub fn could_be_one(&self, column: &str, cells: Neighbours<'_>) -> bool {
        let is_number = |it: char| it.is_ascii_digit() || it == '.' || it == ',';
        if !cells.first.ends_with(is_number) || !cells.rest.starts_with(is_number) {
            return false;
        }
        let Some(Spelling::Measured(measure)) = self.fields.spelling(column) else {
            let grouped = || parse_whole(&[cells.first, cells.rest].join(" "));
            return column == "count" && is_note(cells.rest_column) && grouped().is_ok();
        };
        // A note such as `50.00` is what a stray delimiter leaves of `1250.00`.
        let has_mark = cells.rest.contains(['.', ',']) || cells.first.ends_with(['.', ',']);
        self.ask_unit(measure, |unit| {
            cells.could_be_halves(unit)
                || (is_note(cells.rest_column)
                    && has_mark
                    && unit.parse(&[cells.first, cells.rest].concat()).is_ok())
        })
    }

    /// Whether a cell cannot have been meant for another column, since the row has only one of its kind.
    pub fn is_anchor(&self, column: &str, cell: &str) -> bool {
        column == "settle_date"
            || (matches!(column, "op" | "asset") && is_plain_word(cell, &self.names.accounts))
    }

    /// Whether its operation cannot do without a column.
    pub fn is_required(&self, column: &str) -> bool {
        let (field, mut text) = (if column == COMMON_REF { "ref" } else { column }, Vec::new());
        json::write(self.transaction, &mut text);
        let mut object: serde_json::Map<_, _> = serde_json::from_slice(&text).expect("it is an object");
        object.remove(field);
        let text = serde_json::to_vec(&object).expect("memory can be written");
        json::parse(&text, Some(BrokerId::VENUE)).is_err_and(|fault| fault.problem == "is missing")
    }

    /// Whether more bytes in a column could give another transaction.
    pub fn could_change(&self, column: &str, begun: Begun<'_>) -> bool {
        if matches!(begun, Begun::Nothing) {
            return self.could_follow(column);
        }
        let could_be_longer_symbol =
            |begun: Begun<'_>| self.names.assets.symbols().any(|it| begun.could_become(it));
        match self.fields.spelling(column) {
            None | Some(Spelling::Plain(FieldKind::Text)) => !is_note(column),
            Some(Spelling::Measured(_))
                if self.fields.get(column).is_some_and(|it| it.ends_with(SMALLEST_UNITS)) =>
            {
                false
            }
            Some(Spelling::Measured(_)) if self.fields.has_no_asset() => {
                let (Begun::Bare(cell) | Begun::Quoted(cell)) = begun else { return true };
                let symbol = self.names.split_at_symbol(cell).map_or("", |it| it.1);
                could_be_longer_symbol(begun.bare().map_or(Begun::Quoted(symbol), |_| Begun::Bare(symbol)))
            }
            Some(Spelling::Measured(measure)) => {
                begun.bare().is_some_and(|cell| self.ask_unit(measure, |unit| unit.could_grow(cell)))
            }
            Some(Spelling::Plain(FieldKind::Account)) => self.names.accounts.could_change(begun),
            Some(Spelling::Plain(FieldKind::Asset)) => {
                begun.bare().is_some_and(|it| it.starts_with('#')) || could_be_longer_symbol(begun)
            }
            Some(Spelling::Plain(FieldKind::Date)) => dates::could_grow(begun),
            Some(Spelling::Plain(FieldKind::Number | FieldKind::Amount | FieldKind::Price)) => {
                begun.bare().is_some()
            }
            // No valid one begins with another that would fit the same row.
            Some(Spelling::Plain(FieldKind::Flag | FieldKind::Keyword | FieldKind::List)) => false,
        }
    }

    /// Whether the transaction has an optional field for a column that the row does not reach.
    fn could_follow(&self, column: &str) -> bool {
        match column {
            // A broker's file can name nobody else.
            "by" => self.owner.is_none_or(|it| it == BrokerId::VENUE),
            // A valid row has just one of each pair, if its operation takes any.
            "ref" | COMMON_REF => false,
            // Where it is optional, it only confirms what the amount says.
            "asset" => false,
            "cash_amount" | "units" if matches!(self.transaction.operation, Operation::Order { .. }) => false,
            _ if is_note(column) => false,
            _ => {
                let mut object = Vec::new();
                json::write(self.transaction, &mut object);
                object.pop();
                object.extend(format!(",\"{column}\":0}}").bytes());
                !json::parse(&object, None).is_err_and(|fault| fault.problem.starts_with("does not belong"))
            }
        }
    }

    /// Without a unit the amount has said its own, after which no more of it can come.
    fn ask_unit(&self, measure: Measure, ask: impl FnOnce(Unit<'_>) -> bool) -> bool {
        let assets = &self.names.assets;
        self.fields
            .in_unit(assets, measure, |name| assets.find_name(name), |unit| Ok(ask(unit)))
            .unwrap_or(false)
    }
}
