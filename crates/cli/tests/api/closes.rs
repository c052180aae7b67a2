//! The end of a day: closing it, opening the next by a calendar, and what was unsettled then.

mod recoveries;
mod remaking;
mod reports;

use std::collections::BTreeMap;

use keelhaul_clearing::{
    AccountId, BrokerId, Date, Instruction, InstructionId, Item, Operation, Record, Ref, RowKey, Shard,
    Status, Table, Transaction, View, files,
};
use keelhaul_protocol::{NodeId, Role};
use keelhaul_state::{Serial, State};
use serde_json::{Value, json};

use crate::{
    Caller, Venue, assert_refused,
    level_2::{column, depository, instruct, without_clerks},
    until,
};

/// At level 4 on 2027-01-04, when broker 2's account 20 lacks 100 of the fund that it has sold.
async fn with_a_fail() -> Venue {
    add_a_fail(depository().await).await
}

async fn add_a_fail((venue, [operator, one, two, ..]): (Venue, [Caller; 5])) -> Venue {
    operator.settles(json!([{"op": "set_feature_level", "level": 4}])).await;
    for broker in [one, two] {
        broker.settles(json!([instruct(20, 10, 1, 600, 5)])).await;
    }
    venue
}

/// Every page, of a few each.
async fn open_at(caller: &Caller, date: &str) -> Vec<Value> {
    let (mut all, mut after) = (Vec::new(), String::new());
    loop {
        let page = caller.get(&format!("/v1/instructions?date={date}&limit=40{after}")).await.unwrap();
        all.extend(page["instructions"].as_array().unwrap().iter().cloned());
        let Some(next) = page["next"].as_str() else { return all };
        after = format!("&after={next}");
    }
}

/// Each open instruction's name, what is left of it, what it waits for, and its sides' brokers. A real `settle` tells.
fn tried(state: &State) -> Vec<(Value, [BrokerId; 2])> {
    let rows = state.rows_between(
        RowKey::first(Table::Instruction, 0),
        RowKey::first(Table::Instruction, u32::MAX).last(),
    );
    let copy = || {
        let mut copy = State::genesis(Shard::WHOLE);
        copy.apply_all(state.writes());
        Serial::resume(copy)
    };
    let mut scratch = copy();
    Vec::from_iter(rows.map(|(key, row)| {
        let id = InstructionId { seller: key.home(), buyer: AccountId(key.minor), reference: Ref(key.major) };
        let operation = Operation::settle(vec![Item { id, quantity: None }]);
        let wait = match scratch.execute(&Transaction { by: BrokerId::VENUE, operation }).status {
            Status::Ok => {
                scratch = copy();
                None
            }
            Status::Unmatched => Some("match"),
            Status::NotDue => Some("date"),
            Status::OnHold => Some("hold"),
            Status::ShortOfSecurities => Some("securities"),
            Status::InsufficientFunds => Some("cash"),
            status => Some(status.name()),
        };
        let left = Instruction::decode(row).deal.quantity.to_string();
        let brokers = [id.seller, id.buyer].map(|it| state.account(it).unwrap().broker);
        (json!([id.seller.0, id.reference.to_string(), id.buyer.0, left, wait]), brokers)
    }))
}

#[tokio::test]
async fn each_close_of_a_random_history_has_the_instructions_and_reasons_of_that_moment_through_kills() {
    let (mut venue, mut serial) = (without_clerks(), Serial::new());
    let mut all = keelhaul_workload::conflict::level_4(3, 6_000);
    // So many batches make a checkpoint, from which the later closes are worked out.
    let half = all.len() / 2;
    let today = all[..half].iter().map(|it| (serial.execute(it), serial.state().date()).1).last().unwrap();
    let same_day = Transaction { by: BrokerId::VENUE, operation: Operation::SetDate { date: today } };
    all.splice(half..half, vec![same_day; 300]);

    let (mut serial, mut expected) = (Serial::new(), BTreeMap::<Date, _>::new());
    for transaction in &all {
        let (date, was_closed) = (serial.state().date(), serial.state().is_day_closed());
        let ends = matches!(transaction.operation, Operation::SetDate { date: new } if new > date)
            || matches!(transaction.operation, Operation::CloseDay { .. });
        let open = (ends && !was_closed).then(|| tried(serial.state()));
        if serial.execute(transaction).status == Status::Ok {
            expected.extend(open.map(|open| (date, open)));
        }
    }
    let archives = Vec::from_iter(venue.cluster.nodes().into_iter().filter(|it| it.role == Role::Archive));
    for (part, lines) in all.chunks(half + 300).enumerate() {
        let mut text = Vec::new();
        lines.iter().for_each(|it| files::write_transaction(&mut text, it).unwrap());
        std::fs::write(venue.dir.path().join("part.jsonl"), text).unwrap();
        venue.run(&format!("submit part.jsonl --stream part-{part} --for 0 --cluster cluster.json"));
        restart(&mut venue, &archives);
        let has_checkpoint = |&id: &NodeId| venue.cluster.metric(id, "checkpoint_index") > Some(0.0);
        until(async || archives.iter().all(has_checkpoint).then_some(())).await;
    }

    let mut reasons = BTreeMap::<String, usize>::new();
    for (date, open) in expected.iter().filter(|(date, _)| date.0 > 0) {
        for reader in 0..4 {
            let found = open_at(&venue.broker(reader, 0), &date.to_string()).await;
            let brief = |it: &Value| {
                json!([it["seller"], it["ref"], it["buyer"], it["quantity"], it["waiting_for"]]).to_string()
            };
            let own = open.iter().filter(|(_, brokers)| reader == 0 || brokers.contains(&BrokerId(reader)));
            let mut lists =
                [Vec::from_iter(found.iter().map(brief)), own.map(|it| it.0.to_string()).collect()];
            lists.iter_mut().for_each(|list| list.sort());
            assert_eq!(lists[0], lists[1], "broker {reader} on {date}");
            found.iter().for_each(|it| *reasons.entry(it["waiting_for"].to_string()).or_default() += 1);
        }
    }
    assert!(expected.len() > 10 && reasons.len() > 6, "{} closes, {reasons:?}", expected.len());
}

/// Kills them all before any is started again.
fn restart(venue: &mut Venue, nodes: &[NodeId]) {
    nodes.iter().for_each(|&id| venue.cluster.kill(id).unwrap());
    nodes.iter().for_each(|&id| venue.cluster.restart(id).unwrap());
}

#[tokio::test]
async fn a_close_shows_a_shortfall_to_the_side_that_is_short_and_nothing_of_what_follows_it() {
    let (venue, [operator, one, two, ..]) = depository().await;
    let instruct = |by: u16, reference: u64, quantity: u64, cash: u64| {
        json!({"op": "instruct", "by": by, "seller": 20, "buyer": 10, "ref": reference, "asset": 2, "quantity": quantity,
               "cash_amount": cash, "settle_date": "2027-01-04", "reference": format!("{by}-{reference}")})
    };
    operator.settles(json!([{"op": "set_feature_level", "level": 4}])).await;
    let reserve = json!({"op": "reserve", "account": 10, "ref": 1, "to": 11, "asset": 1, "amount": 100});
    one.settles(json!([instruct(1, 1, 600, 5), instruct(1, 2, 5, 1000), reserve])).await;
    two.settles(json!([instruct(2, 1, 600, 5), instruct(2, 2, 5, 1000)])).await;
    let expected = [json!(["100", "100"]), json!([null, "100"]), json!(["100", null])];
    for (caller, shortfalls) in [&operator, &one, &two].into_iter().zip(&expected) {
        assert_eq!(
            column(&caller.get("/v1/instructions").await.unwrap()["instructions"], "shortfall"),
            *shortfalls
        );
    }
    let early = one.call_once(reqwest::Method::GET, "/v1/instructions?date=2027-01-04", String::new()).await;
    assert_refused(early, 503, "unavailable");

    // One request is one block, which the close divides.
    let release = json!({"op": "release", "account": 10, "ref": 1});
    let (frozen, close) = (
        json!({"op": "set_frozen", "account": 20, "frozen": true}),
        json!({"op": "close_day", "date": "2027-01-04"}),
    );
    operator.settles(json!([instruct(2, 3, 1, 1), close, release, frozen, instruct(2, 4, 1, 1)])).await;
    operator.settles(json!([{"op": "set_date", "date": "2027-01-06"}, {"op": "set_account", "account": 10, "broker": 3}])).await;
    let (bought, sold) = (json!(open_at(&one, "2027-01-04").await), json!(open_at(&two, "2027-01-05").await));
    assert_eq!(column(&bought, "waiting_for"), json!(["securities", "cash", "match"]));
    assert_eq!(column(&bought, "shortfall"), json!([null, "100", null]));
    assert_eq!(column(&bought, "reference"), json!(["1-1", "1-2", null]));
    assert_eq!(column(&sold, "shortfall_asset"), json!([2, null, null]));
    assert_eq!(column(&sold, "reference"), json!(["2-1", "2-2", "2-3"]));
    assert!(open_at(&venue.broker(3, 0), "2027-01-04").await.is_empty());

    venue.answer("report|2027-01-04|--out|day|--as|1").unwrap();
    assert!(venue.text("day/fails.csv").contains("20/10/2,'1-2,20,10,FUND,5 smallest units,EUR,"));
}

#[tokio::test]
async fn a_report_counts_an_accounts_movements_for_whoever_carried_it_then() {
    let venue = crate::sheets::listed_venue();
    let day = "op,by,from,to,asset,amount,account,broker,first,reference\n\
        transfer,1,10,20,EUR,1.00,,,,a\nopen_accounts,0,,,,,,1,40\ntransfer,2,20,40,EUR,2.00,,,,b\n\
        set_account,0,,,,,10,2\ntransfer,2,10,11,EUR,4.00,,,,c\ntransfer,2,10,20,EUR,8.00,,,,d\ntransfer,1,11,12,EUR,16.00,,,,=e";
    venue.submit_sheet(day, "--for|0|--strict").unwrap();
    assert!(venue.answer("report|2027-01-04|--out|day").unwrap_err().contains("has not closed yet"));
    venue.answer("close-day|2027-01-04|--confirm").unwrap();
    venue.put("books.csv", "account,asset,amount,remark\n40,EUR,2,01");
    assert!(
        venue.answer("report|2027-01-04|--out|day|--books|books.csv").unwrap_err().contains("one number")
    );
    venue.put("books.csv", "account;asset;amount;remark\n40;EUR;2,01;new\n41;EUR;0\n42;EUR;1\n");
    venue.answer("report|2027-01-04|--out|day|--as|1|--books|books.csv").unwrap_err();
    assert!(venue.text("day/settled.csv").contains("\nEUR,transfer,delivery,4,22.00,17.00,5.00\n"));
    let references = Vec::from_iter(
        venue.text("day/payments.csv").lines().map(|it| it.split(',').nth(9).unwrap().to_owned()),
    );
    assert_eq!(references, ["reference", "a", "b", "c", "'=e"]);
    assert!(venue.text("day/breaks.csv").ends_with("\n40,EUR,2.00,2.01,-0.01\n42,EUR,0.00,1.00,-1.00\n"));
}

#[tokio::test]
async fn next_opens_one_business_day_after_each_close() {
    let venue = crate::sheets::listed_venue();
    venue.put("days.csv", "closed,name\nSaturday\nSunday\n2027-01-05,Founders' Day");
    let next = || venue.answer("open-day|next|--calendar|days.csv|--confirm");
    assert!(next().unwrap_err().contains("2027-01-04 is open"));
    assert!(venue.answer("close-day|2027-01-05|--confirm").unwrap_err().contains("is 2027-01-04"));
    assert!(venue.answer("close-day|2027-01-04|--confirm|--as|1").unwrap_err().contains("venue's key"));
    assert!(venue.answer("close-day|2027-01-04").unwrap().contains("Nothing was changed"));
    assert!(venue.answer("close-day|2027-01-04|--confirm").unwrap().contains("is closed."));
    assert!(venue.answer("close-day|2027-01-04|--confirm").unwrap().contains("is closed already"));
    for (day, complaint) in [("2027-01-05", "Founders' Day"), ("2027-01-09", "Saturday")] {
        let opened = venue.answer(&format!("open-day|{day}|--calendar|days.csv|--confirm"));
        assert!(opened.unwrap_err().contains(complaint));
    }
    assert!(next().unwrap().contains("2027-01-06 is open"));
    assert!(next().unwrap_err().contains("2027-01-06 is open, and `next` needs a closed day"));
}

#[tokio::test]
async fn only_its_agent_and_the_venue_see_a_cycles_totals() {
    let (venue, [operator, one, two, agent, _]) = depository().await;
    one.settles(json!([{"op": "order", "account": 10, "asset": 2, "cash_amount": 70}])).await;
    two.settles(json!([{"op": "order", "account": 20, "asset": 2, "units": 9}])).await;
    agent.settles(json!([{"op": "cut_off", "asset": 2}])).await;
    let cycles = json!([{"cycle": "closed", "orders": "2", "cash_amount": "70", "units": "9"},
                        {"cycle": "open", "orders": "0", "cash_amount": "0", "units": "0"}]);
    for (caller, seen) in [(&operator, &cycles), (&agent, &cycles), (&one, &Value::Null)] {
        assert_eq!(caller.get("/v1/assets/2").await.unwrap()["cycles"], *seen);
        assert_eq!(caller.get("/v1/assets").await.unwrap()["assets"][1]["cycles"], *seen);
    }
    assert!(
        venue
            .answer("order|totals|--asset|FUND|--as|3")
            .unwrap()
            .contains("closed       2         70          9")
    );
    assert!(
        venue.answer("order|totals|--asset|FUND|--as|1").unwrap_err().contains("only the issuer's agent")
    );

    let issuer = operator.get("/v1/assets/2").await.unwrap()["issuer"].take();
    operator.settles(json!([{"op": "set_frozen", "account": issuer, "frozen": true}])).await;
    for (caller, seen) in [(&operator, &cycles), (&agent, &Value::Null)] {
        assert_eq!(caller.get("/v1/assets/2").await.unwrap()["cycles"], *seen);
        assert_eq!(caller.get("/v1/assets").await.unwrap()["assets"][1]["cycles"], *seen);
    }
}
