//! Why instructions have not settled, for a person to read.

use std::collections::BTreeMap;

use keelhaul_clearing::{AssetId, Deal, InstructionId};
use keelhaul_client::{Client, rpc::InstructionTotal};

use crate::{
    amounts::{Catalog, Measure},
    listing::print_table,
};

/// The totals of all the caller's open instructions.
#[derive(serde::Serialize)]
pub struct Summary {
    pub totals: Vec<InstructionTotal>,
    by_broker: Vec<InstructionTotal>,
}

impl Summary {
    pub async fn read(client: &Client) -> anyhow::Result<Self> {
        let (mut sums, mut after) = (BTreeMap::<_, InstructionTotal>::new(), None);
        loop {
            let page = client.instruction_summary(after).await?;
            for it in page.totals.into_iter().chain(page.by_broker) {
                let sum = sums.entry((it.broker, it.waiting_for.clone(), it.cash)).or_default();
                let add = |sum: &str, more: &str| (cash(sum) + cash(more)).to_string();
                *sum = InstructionTotal {
                    count: sum.count + it.count,
                    cash_amount: add(&sum.cash_amount, &it.cash_amount),
                    overdue_count: Some(sum.overdue_count() + it.overdue_count()),
                    overdue_cash_amount: Some(add(sum.overdue_cash_amount(), it.overdue_cash_amount())),
                    ..it
                };
            }
            after = page.next;
            if after.is_none() {
                let (totals, by_broker) = sums.into_values().partition(|it| it.broker.is_none());
                return Ok(Self { totals, by_broker });
            }
        }
    }

    pub fn print(&self, assets: &Catalog) {
        say!("Open instructions: {}.", self.totals.iter().map(|it| it.count).sum::<u64>());
        let row = |it: &InstructionTotal| {
            let words = |amount| assets.words(it.cash, Measure::Quantity, cash(amount));
            let (count, overdue) = (it.count.to_string(), it.overdue_count().to_string());
            [it.waiting_for.clone(), count, words(&it.cash_amount), overdue, words(it.overdue_cash_amount())]
        };
        print_table(["waiting for", "count", "cash", "overdue", "their cash"], self.totals.iter().map(row));
    }
}

fn cash(digits: &str) -> i128 {
    digits.parse().unwrap_or(0)
}

/// Says which fields of an `instruct` that gave `mismatch` differ from those of the instruction that is open now.
pub async fn explain_mismatch(client: &Client, id: InstructionId, sent: Deal) -> Option<String> {
    let (open, mut assets) = (client.instruction(id).await.ok()?, Catalog::default());
    assets.fetch(client, [open.asset, sent.asset.0]).await.ok()?;
    let fields = |asset: u32, quantity: u64, cash: u64, date: String| {
        [
            ("asset", u64::from(asset).to_string(), assets.name(AssetId(asset))),
            ("quantity", quantity.to_string(), assets.words(asset, Measure::Quantity, quantity)),
            ("cash_amount", cash.to_string(), assets.words(asset, Measure::Cash, cash)),
            ("settle_date", date.clone(), date),
        ]
    };
    let own = fields(sent.asset.0, sent.quantity.0, sent.cash_amount.0, sent.settle_date.to_string());
    let other = fields(open.asset, open.quantity, open.cash_amount, open.settle_date);
    let differing = own.iter().zip(&other).filter(|(own, other)| own.1 != other.1);
    let words = differing
        .map(|((name, _, own), (.., other))| format!("`{name}` is {own}, and the other side has {other}"));
    Some(Vec::from_iter(words).join("; ")).filter(|it| !it.is_empty())
}
