//! The amount of a `capture`, a `release` or a `settle` is scaled by the symbol beside it. That is checked here against the
//! asset of the reservation or instruction, so that a file with a wrong one is refused before any of it is sent.

use std::collections::{BTreeSet, HashMap, hash_map::Entry};

use anyhow::{Context, ensure};
use keelhaul_clearing::{AccountId, AssetId, InstructionId, Operation, Ref};
use keelhaul_client::{Client, Failure};

use crate::{amounts::Catalog, cluster::if_seen};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum OpenItem {
    Reservation(AccountId, Ref),
    Instruction(InstructionId),
}

/// What a cell says about the asset of an open item.
pub struct Claim {
    /// Its transaction's place in the file, from 1.
    pub place: u64,
    item: OpenItem,
    /// The symbol's asset.
    pub said: AssetId,
    /// Whether one `asset` can say what all of its row's amounts are in.
    pub is_rows_only_asset: bool,
    /// The assets with which earlier rows open such an item. Any of those rows may fail.
    opened_with: BTreeSet<AssetId>,
    pub cell: String,
}

impl Claim {
    /// `held` is the item's asset before the file's new rows, if it exists then.
    pub fn check(&self, held: Option<AssetId>, assets: &Catalog) -> anyhow::Result<()> {
        let possible = BTreeSet::from_iter(self.opened_with.iter().copied().chain(held));
        let (what, advice) = (self.item.kind(), "write it as in `1250 smallest units`");
        let real = *possible.first().with_context(|| {
            format!(
                "{}: its symbol cannot be checked, as there is no such {what}: see to that, or {advice}",
                self.cell
            )
        })?;
        ensure!(
            possible.len() == 1,
            "{}: its symbol cannot be checked, as the {what}'s `ref` is used for several assets: {advice}",
            self.cell
        );
        ensure!(real == self.said, "{}: must be in {}, as the {what} is", self.cell, assets.name(real));
        Ok(())
    }
}

impl OpenItem {
    fn kind(self) -> &'static str {
        match self {
            Self::Reservation(..) => "reservation",
            Self::Instruction(_) => "instruction",
        }
    }
}

/// What the rows so far have opened.
#[derive(Default)]
pub struct Openings {
    items: HashMap<OpenItem, BTreeSet<AssetId>>,
    rows: u64,
}

impl Openings {
    /// Takes the next row. `said` has the asset of each symbol in it, after the place of its member in the row's list.
    pub fn add(
        &mut self,
        operation: &Operation,
        said: &[(usize, AssetId)],
        describe: impl Fn(&str) -> String,
    ) -> Vec<Claim> {
        self.rows += 1;
        let opened = match *operation {
            Operation::Reserve { account, reference, ref pledge } => {
                Some((OpenItem::Reservation(account, reference), pledge.asset))
            }
            Operation::Instruct { id, ref deal, .. } => Some((OpenItem::Instruction(id), deal.asset)),
            _ => None,
        };
        if let Some((item, asset)) = opened {
            self.items.entry(item).or_default().insert(asset);
        }
        let (amounts, stated) = match *operation {
            Operation::Settle { ref items, asset } => {
                (items.iter().filter(|it| it.quantity.is_some()).count(), asset)
            }
            _ => (1, None),
        };
        let is_rows_only_asset =
            said.len() == amounts && said.iter().all(|it| it.1 == stated.unwrap_or(said[0].1));
        let claim = |&(member, said): &(usize, AssetId)| {
            let (item, cell) = match *operation {
                Operation::Release { account, reference, .. }
                | Operation::Capture { account, reference, .. } => {
                    (OpenItem::Reservation(account, reference), describe("amount"))
                }
                Operation::Settle { ref items, .. } => (
                    OpenItem::Instruction(items[member].id),
                    format!("{}: member {member}", describe("items")),
                ),
                _ => return None,
            };
            let opened_with = self.items.get(&item).cloned().unwrap_or_default();
            Some(Claim { place: self.rows, item, said, is_rows_only_asset, opened_with, cell })
        };
        said.iter().filter_map(claim).collect()
    }
}

/// The assets of the items that are open at the venue, which is asked once for each.
#[derive(Default)]
pub struct Held {
    reservations: HashMap<AccountId, HashMap<Ref, AssetId>>,
    instructions: HashMap<InstructionId, Option<AssetId>>,
}

impl Held {
    pub async fn asset(&mut self, client: &Client, claim: &Claim) -> Result<Option<AssetId>, Failure> {
        match claim.item {
            OpenItem::Reservation(account, reference) => {
                if let Entry::Vacant(place) = self.reservations.entry(account) {
                    place.insert(if_seen(reservations(client, account).await)?.unwrap_or_default());
                }
                Ok(self.reservations[&account].get(&reference).copied())
            }
            OpenItem::Instruction(id) => {
                if let Entry::Vacant(place) = self.instructions.entry(id) {
                    place.insert(if_seen(client.instruction(id).await)?.map(|it| AssetId(it.asset)));
                }
                Ok(self.instructions[&id])
            }
        }
    }
}

async fn reservations(client: &Client, account: AccountId) -> Result<HashMap<Ref, AssetId>, Failure> {
    let (mut assets, mut after) = (HashMap::new(), None);
    loop {
        let page = client.reservations(account, after).await?;
        assets.extend(page.reservations.iter().map(|it| (Ref(it.r#ref), AssetId(it.asset))));
        after = page.next;
        if after.is_none() {
            return Ok(assets);
        }
    }
}
