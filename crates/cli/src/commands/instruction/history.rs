//! `keelhaul instruction history`.

use keelhaul_clearing::InstructionId;
use keelhaul_client::{
    Client,
    rpc::{LogEntry, transaction::Operation},
};

use crate::amounts::{Catalog, Measure};

pub async fn print(client: &Client, id: InstructionId, as_json: bool) -> anyhow::Result<()> {
    let mut history = client.instruction_history(id, None).await?;
    while let Some(from) = history.next {
        let earlier = std::mem::replace(&mut history, client.instruction_history(id, Some(from)).await?);
        history.entries.splice(..0, earlier.entries);
    }
    if as_json {
        say!("{}", serde_json::to_string_pretty(&history)?);
        return Ok(());
    }
    let mut assets = Catalog::default();
    if let Some(seq) = history.known_from {
        say!("What happened before transaction {seq} is not indexed.");
    }
    for entry in &history.entries {
        let transaction = entry.transaction.clone().unwrap_or_default();
        let named = transaction.operation.iter().filter_map(|it| match it {
            Operation::Instruct(it) => Some(it.asset),
            _ => None,
        });
        assets.fetch(client, named.chain(entry.legs.iter().map(|it| it.asset))).await?;
        let what =
            transaction.operation.as_ref().map(|it| describe(it, entry, id, &assets)).unwrap_or_default();
        let reference = transaction.reference.as_ref().map(|it| format!(" ({it})")).unwrap_or_default();
        let by =
            transaction.by.filter(|&by| by > 0).map_or("the venue".to_owned(), |by| format!("broker {by}"));
        say!("{:>10}  {}  {by} {what}{reference}", entry.seq, entry.date);
    }
    say!("It is {}.", history.state);
    Ok(())
}

fn describe(operation: &Operation, entry: &LogEntry, id: InstructionId, assets: &Catalog) -> String {
    match operation {
        Operation::Instruct(it) => format!(
            "instructed {} for {} on {}{}",
            assets.words(it.asset, Measure::Quantity, it.quantity),
            assets.words(it.asset, Measure::Cash, it.cash_amount()),
            it.settle_date,
            if entry.amount > 0 { ", which matched" } else { "" }
        ),
        Operation::SetHold(it) => if it.held { "put it on hold" } else { "lifted its hold" }.to_owned(),
        Operation::Cancel(_) => {
            if entry.amount > 0 { "cancelled it" } else { "asked to cancel it" }.to_owned()
        }
        Operation::Settle(it) => {
            let named = (id.seller.0, id.buyer.0, id.reference.0);
            let item = it.items.iter().find(|it| (it.seller, it.buyer, it.r#ref) == named);
            let part = item.is_some_and(|it| it.quantity.is_some());
            if part { "settled a stated part" } else { "settled all that was left" }.to_owned()
        }
        _ => String::new(),
    }
}
