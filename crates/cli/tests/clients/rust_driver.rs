//! The driver of the Rust client, which runs in this process.

use std::time::Duration;

use futures_util::TryStreamExt;
use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Deal, InstructionId, Operation, Pledge, Ref, Seq, Transaction,
    json::Draft,
};
use keelhaul_client::{Client, Failure, OnRefusal, Options, rpc};
use keelhaul_manifest::Manifest;
use serde_json::json;
use tokio::{sync::mpsc::UnboundedReceiver, task::JoinSet};

use crate::driver::Order;

pub async fn serve(manifest: Manifest, timeout: Duration, waits: bool, mut orders: UnboundedReceiver<Order>) {
    let on_refusal = if waits { OnRefusal::Retry } else { OnRefusal::Report };
    let options = Options { key: manifest.keys[&1].clone(), timeout, on_refusal, ..Options::of(&manifest) };
    let (client, mut running) = (Client::new(options).unwrap(), JoinSet::new());
    while let Some((command, answers)) = orders.recv().await {
        while running.try_join_next().is_some() {}
        let client = client.clone();
        running.spawn(async move {
            let say = |answer: String| _ = answers.send(answer);
            match obey(&client, &command.trim_start_matches("why ").split(' ').collect::<Vec<_>>(), say).await
            {
                Ok(()) => {}
                Err(failure) if command.starts_with("why ") => say(failure.to_string()),
                Err(Failure { progress: Some(progress), .. }) => say(match progress.refusal {
                    Some(code) => format!("partly {} {}", code.name(), progress.confirmed.len()),
                    None => format!("unknown {}", progress.id),
                }),
                Err(Failure { recovered: Some(it), .. }) => {
                    say(format!("refused recovered {} {}", it.generation, it.kept_through))
                }
                Err(failure) => say(format!("refused {}", failure.code.name())),
            }
        });
    }
}

async fn obey(client: &Client, words: &[&str], say: impl Fn(String)) -> Result<(), Failure> {
    match *words {
        ["balance", account] => {
            let reply = client.query(&[AccountId(account.parse().unwrap())]).await?;
            say(reply.accounts[0].balances[&1].to_string());
        }
        ["part", account, asset, after, limit, only] => {
            let given = |word: &str| word.parse().ok().filter(|&number| number > 0);
            let (account, assets) =
                (AccountId(account.parse().unwrap()), Vec::from_iter(given(only).map(AssetId)));
            let part =
                keelhaul_client::Part { assets, after_asset: given(after).map(AssetId), limit: given(limit) };
            let reply = client.query_part(&[account], &part, None).await?;
            let amount = part.balance_in(&reply, account, AssetId(asset.parse().unwrap()));
            say(amount.map_or("unread".into(), |amount| amount.to_string()));
        }
        ["statement", account] => {
            let mut request =
                rpc::StatementRequest { account: account.parse().unwrap(), ..Default::default() };
            let mut lines = 0;
            for pages in 1.. {
                let page = client.statement(request.clone()).await?;
                (request.from, lines) = (page.next, lines + page.lines.len());
                if page.next.is_none() {
                    say(format!("{pages} {lines} {}", page.closing[&1]));
                    break;
                }
            }
        }
        ["crowd", callers, each, from, to] => {
            let (mut running, each) = (JoinSet::new(), each.parse::<u64>().unwrap());
            for amount in 0..callers.parse::<u64>().unwrap() {
                let (client, payment) = (client.clone(), transfer(from, to, &amount.to_string()));
                running.spawn(async move {
                    let (mut paid, mut malformed) = (0, 0);
                    for _ in 0..each {
                        match client.submit([&payment].into_iter().collect()).await {
                            Ok(results) => paid += u64::from(results[0].1.amount.0 == amount),
                            Err(failure) => malformed += u64::from(failure.code.name() == "malformed"),
                        }
                    }
                    (paid, malformed)
                });
            }
            let (paid, malformed): (Vec<u64>, Vec<u64>) = running.join_all().await.into_iter().unzip();
            say(format!("{} {}", paid.iter().sum::<u64>(), malformed.iter().sum::<u64>()));
        }
        ["book", at, symbol] => {
            let (at, asset) = (at.parse().ok(), client.assets_with_symbol(symbol).await?[0].asset);
            let add = async |sum, page: rpc::PositionsReply| {
                Ok(page.positions.iter().fold(sum, |sum, it| sum + it.amount))
            };
            let all = client
                .positions(rpc::PositionsRequest { at, ..Default::default() })
                .try_fold(0_u64, add)
                .await?;
            let held = client
                .holders(rpc::HoldersRequest { at, asset, ..Default::default() })
                .try_fold(0, add)
                .await?;
            let pages: Vec<_> =
                client.accounts(rpc::AccountsRequest { at, ..Default::default() }).try_collect().await?;
            say(format!("{} {all} {held}", pages.iter().map(|page| page.accounts.len()).sum::<usize>()));
        }
        ["generation"] => say(client.generation().unwrap()),
        ["note", reference, count] => say(note(client, reference, count.parse().unwrap()).await?),
        ["agree", account, count] => {
            say(agree(client, account.parse().unwrap(), count.parse().unwrap()).await?)
        }
        ["renew", generation] => say(client.renew_key(generation).await?.key.unwrap()),
        ["feed", from, ..] => {
            let mut feed =
                client.saved_in(words.get(2).map(|&name| name.into())).feed(Seq(from.parse().unwrap()));
            loop {
                feed.next_entries().await?.iter().for_each(|entry| say(entry.seq.to_string()));
            }
        }
        ["try", _, from, to, amount] => {
            let [result] = &client.dry_run(&[transfer(from, to, amount)].iter().collect()).await?.results[..]
            else {
                panic!("one transaction has one result")
            };
            say(format!("{} {}", result.status, result.reason()));
        }
        [verb, id, from, to, ref amounts @ ..] => {
            let transactions: Vec<_> = amounts.iter().map(|amount| transfer(from, to, amount)).collect();
            let transactions = transactions.iter().collect();
            let results = match id {
                "-" => client.submit(transactions).await?,
                _ if verb == "resend" => client.resend(id.parse().unwrap(), transactions).await?,
                _ => client.submit_with_id(id.parse().unwrap(), transactions).await?,
            };
            let seqs = results.iter().map(|(seq, _)| seq.0.to_string()).collect::<Vec<_>>().join(" ");
            say(format!("{} {seqs}", if results.replayed { "replayed" } else { "ok" }));
        }
        _ => panic!("there is no command {words:?}"),
    }
    Ok(())
}

fn transfer(from: &str, to: &str, amount: &str) -> Transaction {
    let fields = match amount {
        "date" => json!({"op": "set_date", "by": 0, "date": "2030-01-02"}),
        "range" => json!({"op": "fill_orders", "by": 0, "asset": 1, "first": 0, "count": 1_000}),
        _ => json!({"op": "transfer", "by": 1, "from": from, "to": to, "asset": 1, "amount": amount}),
    };
    serde_json::from_str::<Draft>(&fields.to_string()).unwrap().unchecked(None).unwrap()
}

async fn note(client: &Client, reference: &str, count: u64) -> Result<String, Failure> {
    let transfer = serde_json::json!({"op": "transfer", "by": client.status().await?.broker, "from": 7, "to": 8, "asset": 1, "amount": 1});
    let transfer = keelhaul_clearing::json::parse(transfer.to_string().as_bytes(), None).unwrap();
    let noted = |place: u64| {
        (transfer.clone(), keelhaul_clearing::Note::Both(reference.to_owned(), place.to_string()))
    };
    client.submit_noted((0..count).map(noted).collect()).await?;
    let (mut memos, mut next) = (Vec::new(), Some(1));
    while let Some(from) = next {
        let page = client.reference_entries(reference, keelhaul_clearing::Seq(from)).await?;
        memos.extend(page.entries.into_iter().filter_map(|entry| entry.transaction?.memo));
        next = page.next;
    }
    Ok(memos.join(" "))
}

async fn agree(client: &Client, account: AccountId, count: u64) -> Result<String, Failure> {
    let (asset, to, cash_amount) = (AssetId(1), AccountId(0), Amount(0));
    let id = |reference| InstructionId { seller: account, buyer: to, reference };
    let deal = Deal {
        asset,
        quantity: Amount(2),
        cash_amount,
        settle_date: "2027-07-02".parse().unwrap(),
        partial: false,
    };
    let mut operations = vec![Operation::Order { account, asset, cash_amount, units: Amount(7) }];
    for reference in (0..count).map(Ref) {
        let pledge = Pledge { to, asset, amount: Amount(3), until: None };
        operations.push(Operation::Instruct { id: id(reference), deal: deal.into(), held: false });
        operations.push(Operation::Reserve { account, reference, pledge: pledge.into() });
    }
    client
        .submit(operations.into_iter().map(|operation| Transaction { by: BrokerId(1), operation }).collect())
        .await?;
    let first = client.instructions(Some("unmatched"), None).await?;
    let (mut instructions, mut next) = (first.instructions, first.next);
    while next.is_some() {
        let page = client.instructions(Some("unmatched"), next).await?;
        instructions.extend(page.instructions);
        next = page.next;
    }
    let instructed: u64 = instructions.iter().filter(|it| it.seller == account.0).map(|it| it.quantity).sum();
    let first = client.reservations(account, None).await?;
    let second = client.reservations(account, first.next).await?;
    let pledged: u64 = first.reservations.iter().chain(&second.reservations).map(|it| it.amount).sum();
    let ordered = client.orders(account, None).await?.orders[0].units;
    let reserved = client.query(&[account]).await?.accounts[0].reserved.as_ref().unwrap().amounts[&1];
    Ok(format!(
        "{instructed} {pledged} {ordered} {reserved} {}",
        client.instruction(id(Ref(0))).await?.waiting_for()
    ))
}
