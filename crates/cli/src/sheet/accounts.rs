//! A broker's own names for accounts.

use std::{collections::HashMap, io::Read, sync::Arc};

use anyhow::{Context, anyhow, ensure};
use keelhaul_clearing::AccountId;

use super::{
    fields::Fields,
    header::Layout,
    rows::{Begun, Rows},
};

#[derive(Clone, Default)]
pub struct Accounts(Arc<Maps>);

#[derive(Default)]
struct Maps {
    ids: HashMap<String, AccountId>,
    names: HashMap<AccountId, String>,
    /// Then a mistyped name could be somebody else's id, so an id needs a `#`.
    has_numeric_name: bool,
}

impl Accounts {
    pub fn read(file: impl Read) -> anyhow::Result<Self> {
        let could_be_row = Box::new(|fields: Fields<'_>| {
            fields.get("name").and(fields.get("account")).is_some_and(|it| it.parse::<AccountId>().is_ok())
        });
        let layout = Layout { required: &["name", "account"], allows: |_| true, could_be_row };
        let (mut rows, mut maps) = (Rows::open(file, layout)?, Maps::default());
        while rows.advance()? {
            let cell = |column| {
                let cell = rows.cells().find(|(name, _)| *name == column);
                cell.map(|(_, cell)| cell).with_context(|| format!("{}: is missing", rows.describe(column)))
            };
            let (name, account) = (cell("name")?, cell("account")?);
            let account = account
                .parse()
                .map_err(|_| anyhow!("{}: must be an account's id", rows.describe("account")))?;
            ensure!(!name.starts_with('#'), "{}: only an id may begin with #", rows.describe("name"));
            rows.ensure_whole(|column, begun| {
                column == "name" || (column == "account" && begun.bare().is_some())
            })?;
            let known = *maps.ids.entry(name.to_owned()).or_insert(account);
            ensure!(known == account, "{}: is already the name of account {known}", rows.describe("name"));
            maps.names.entry(account).or_insert_with(|| name.to_owned());
            maps.has_numeric_name |= name.parse::<u128>().is_ok();
        }
        Ok(Self(Arc::new(maps)))
    }

    pub fn find(&self, cell: &str) -> anyhow::Result<AccountId> {
        if let Some(&account) = self.0.ids.get(cell) {
            return Ok(account);
        }
        let id = cell.strip_prefix('#').or((!self.0.has_numeric_name).then_some(cell));
        let id = id
            .context("is no name in --accounts. As some of those are numbers, an id needs a #, as in #201")?;
        id.parse().ok().context("is neither an account's id nor a name in --accounts")
    }

    /// Whether more bytes could make a cell name another account.
    pub fn could_change(&self, begun: Begun<'_>) -> bool {
        let is_id = |cell: &str| !self.0.ids.contains_key(cell);
        begun.bare().is_some_and(is_id) || self.0.ids.keys().any(|name| begun.could_become(name))
    }

    /// Its first name, or else its id.
    pub fn name(&self, account: AccountId) -> String {
        let mark = if self.0.has_numeric_name { "#" } else { "" };
        self.0.names.get(&account).cloned().unwrap_or_else(|| format!("{mark}{account}"))
    }
}
