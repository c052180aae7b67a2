//! An instruction's life, as its history and its accounts' statements show it.

use serde_json::{Value, json};

use crate::{
    Caller, assert_refused,
    level_2::{column, depository, instruct},
    transfer, until,
};

fn with_reference(mut tx: Value, reference: &str) -> Value {
    tx["reference"] = reference.into();
    tx
}

async fn statement(caller: &Caller, account: u32, query: &str) -> Value {
    caller.get(&format!("/v1/accounts/{account}/statement?{query}")).await.unwrap()
}

#[tokio::test]
async fn each_use_of_a_ref_is_in_the_history_and_on_its_lines_before_and_after_it_is_stored() {
    let (_venue, [operator, one, two, three, _]) = depository().await;
    let named = |op: &str, reference: u64| json!({"op": op, "seller": 20, "buyer": 10, "ref": reference});
    let settle = |references: &[u64]| json!({"op": "settle", "items": Vec::from_iter(references.iter().map(|it| json!({"seller": 20, "buyer": 10, "ref": it})))});
    let deal = |reference, text| with_reference(instruct(20, 10, reference, 5, 7), text);
    let long = "é".repeat(35);
    two.settles(json!([
        deal(1, "sold"),
        deal(2, &long),
        deal(3, "dropped"),
        named("cancel", 3),
        deal(4, "open")
    ]))
    .await;
    one.settles(json!([deal(1, "bought"), instruct(20, 10, 2, 5, 7)])).await;
    let first = operator.settles(json!([settle(&[2, 1])])).await;
    operator.settles(json!([{"op": "set_date", "date": "2027-01-05"}])).await;
    one.settles(json!([instruct(20, 10, 1, 5, 7)])).await;
    let last = two.settles(json!([deal(1, "again"), settle(&[1])])).await;

    for is_stored in [false, true] {
        until(async || (!is_stored || operator.stage("stored").await >= last).then_some(())).await;
        let lines = &statement(&two, 20, &format!("from={first}")).await["lines"];
        assert_eq!(column(lines, "reference"), json!([long, long, "sold", "sold", "again", "again"]));
        assert_eq!(
            column(lines, "instruction"),
            json!(["20/10/2", "20/10/2", "20/10/1", "20/10/1", "20/10/1", "20/10/1"])
        );
        assert_eq!(column(lines, "security"), json!([null, 2, null, 2, null, 2]));
        assert_eq!(column(lines, "op"), json!(vec!["settle"; 6]));
        assert_eq!([&lines[3]["date"], &lines[4]["date"]], ["2027-01-04", "2027-01-05"]);
        let lines = &statement(&one, 10, &format!("from={first}")).await["lines"];
        assert_eq!(column(lines, "reference"), json!([null, null, "bought", "bought", null, null]));

        let history =
            async |caller: &Caller, rest: &str| caller.get(&format!("/v1/instructions/20/10/{rest}")).await;
        let again = history(&one, "1/history").await.unwrap();
        let txs = column(&again["entries"], "tx");
        assert_eq!(
            column(&txs, "op"),
            json!(["instruct", "instruct", "settle", "instruct", "instruct", "settle"])
        );
        assert_eq!(column(&txs, "reference"), json!([null, "bought", null, null, null, null]));
        for (reference, state) in [(1, "settled"), (2, "settled"), (3, "cancelled"), (4, "open")] {
            let found = history(&operator, &format!("{reference}/history")).await;
            assert_eq!(found.map(|it| it["state"].clone()), Ok(state.into()), "{reference}, {is_stored}");
            assert_refused(history(&three, &format!("{reference}/history")).await, 403, "forbidden");
        }
        assert_refused(history(&one, "5/history").await, 404, "not_found");
        assert_eq!(history(&one, "1/history?limit=2").await.unwrap()["next"], first.to_string());
    }
    operator.settles(json!([{"op": "set_account", "account": 10, "broker": 3}])).await;
    assert_refused(three.get("/v1/instructions/20/10/1/history").await, 404, "not_found");
    assert_eq!(
        three.get("/v1/instructions/20/10/4/history").await,
        Ok(json!({"state": "open", "entries": []}))
    );
}

#[tokio::test]
async fn a_statement_goes_by_dates_and_backwards() {
    let (_venue, [operator, one, ..]) = depository().await;
    for day in 5..8 {
        operator.settles(json!([{"op": "set_date", "date": format!("2027-01-0{day}")}])).await;
        one.settles(json!([transfer(10, 11, day), transfer(12, 13, 1), transfer(11, 10, 1)])).await;
    }
    let past = statement(&one, 10, "from_date=2027-01-05&to_date=2027-01-06").await;
    assert_eq!(
        (column(&past["lines"], "amount"), &past["provisional"]),
        (json!(["-5", "1", "-6", "1"]), &Value::Null)
    );
    for query in ["from_date=2027-01-06", "from_date=2027-01-06&to_date=2027-01-07"] {
        let open = statement(&one, 10, query).await;
        assert_eq!(
            (column(&open["lines"], "amount"), &open["provisional"]),
            (json!(["-6", "1", "-7", "1"]), &json!(true))
        );
    }
    let query = "from_date=2027-01-05&order=newest&limit=4";
    let newest = statement(&one, 10, query).await;
    assert_eq!(column(&newest["lines"], "amount"), json!(["1", "-7", "1", "-6"]));
    let rest = statement(&one, 10, &format!("{query}&to={}", newest["next"].as_str().unwrap())).await;
    assert_eq!((column(&rest["lines"], "amount"), &rest["next"]), (json!(["1", "-5"]), &Value::Null));
    assert_eq!([&rest["closing"], &rest["opening"]], [&newest["opening"], &past["opening"]]);
    for wrong in [
        "order=up",
        "from_date=2027-01-06&to_date=2027-01-05",
        "date=2027-01-05&to_date=2027-01-05",
        "to_date=5",
    ] {
        assert_refused(one.get(&format!("/v1/accounts/10/statement?{wrong}")).await, 400, "malformed");
    }
    assert_refused(one.get("/v1/accounts/10/statement?to_date=2027-01-08").await, 404, "not_found");
}

#[tokio::test]
async fn the_summary_adds_up_each_readers_own_instructions() {
    let (_venue, [operator, one, two, three, _]) = depository().await;
    let (short, ready) = (instruct(20, 10, 1, 501, 7), instruct(20, 10, 2, 1, 11));
    two.settles(json!([short, ready, instruct(20, 10, 3, 1, 100), instruct(20, 30, 1, 1, 1_000)])).await;
    one.settles(json!([short, ready, instruct(19, 10, 1, 1, 20)])).await;
    let total = |wait, count: u64, amount: u64| json!({"waiting_for": wait, "cash": 1, "count": count.to_string(), "cash_amount": amount.to_string()});
    let summary = async |caller: &Caller| caller.get("/v1/instructions/summary").await.unwrap();
    let own = summary(&one).await;
    assert_eq!(
        own["totals"],
        json!([total("match", 1, 100), total("ready", 2, 31), total("securities", 1, 7)])
    );
    assert_eq!((&own["by_broker"], &own["next"]), (&json!([]), &Value::Null));
    assert_eq!(summary(&three).await["totals"], json!([total("match", 1, 1_000)]));
    let all = summary(&operator).await;
    assert_eq!(column(&all["totals"], "cash_amount"), json!(["1100", "31", "7"]));
    assert_eq!(column(&all["by_broker"], "broker"), json!([1, 1, 1, 2, 2, 2, 3]));
    assert_eq!(
        column(&all["by_broker"], "cash_amount"),
        json!(["100", "31", "7", "1100", "11", "7", "1000"])
    );
}
