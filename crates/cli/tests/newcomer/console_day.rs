//! The console through a business day: amounts in their true units, parts, references, unpaid coupons and the close.

use serde_json::{Value, json};

use crate::console_answers::Desk;

const HIDDEN: &str =
    "Math.max(...[...document.querySelectorAll('div.grid')].map(it => it.scrollWidth - it.clientWidth))";
const ISIN: &str = "DE000BU2Z023";

/// Cash 1 has no decimals, and cash 2 has two. Account 10 holds a fund in each, and 19 has issued a bond.
fn open_at_level_4() -> Option<Desk> {
    let desk = Desk::open()?;
    desk.submit(json!([{"op": "set_feature_level", "level": 4}]));
    desk.submit(json!([
        {"op": "set_date", "date": "2027-01-05"},
        {"op": "open_accounts", "first": 200_000_000, "broker": 2},
        {"op": "list_asset", "asset": 2, "symbol": "EUR", "kind": "cash", "decimals": 2},
        {"op": "list_asset", "asset": 3, "symbol": "F", "kind": "fund", "cash": 1, "issuer": 19, "price": 1},
        {"op": "list_asset", "asset": 4, "symbol": ISIN, "kind": "fund", "cash": 2, "issuer": 19, "price": 1, "decimals": 2},
        {"op": "issue", "asset": 4, "first": 10, "amount": 9_000_000_000_000_u64},
        {"op": "issue", "asset": 2, "first": 200_000_000, "amount": 415_942_000_000_u64},
    ]));
    Some(desk)
}

fn instruct(seller: u32, reference: u64, asset: u32, amount: u64, date: &str) -> Value {
    json!({"op": "instruct", "seller": seller, "buyer": 200_000_000, "ref": reference, "asset": asset, "quantity": amount,
        "cash_amount": amount, "settle_date": date, "partial": true})
}

#[test]
fn amounts_keep_their_units_and_their_digits_and_a_part_is_not_called_settled() {
    let Some(mut desk) = open_at_level_4() else { return };
    let item = json!({"seller": 10, "buyer": 200_000_000, "ref": 2, "quantity": 415_942_000_000_u64});
    let part = desk.submit(json!([
        instruct(10, 1, 3, 4_987_650, "2027-02-01"),
        instruct(10, 2, 4, 900_000_000_000, "2027-01-04"),
        {"op": "settle", "items": [item]},
    ]));
    desk.browser.see_text("#summary", "4,987,650 smallest units of usd");
    desk.find("10/200000000/2");
    desk.browser.see_text("#found .life tr:last-child", "settled in part");
    assert!(desk.find(&format!("tx {part}")).contains(&format!("for 4,159,420,000.00 {ISIN}")));
    desk.browser.set_width(360);
    desk.browser.see_text("#instructions", "4,840,580,000.00 EUR");
    desk.browser.keep_picture("a-part-on-a-phone");
    assert_eq!(desk.browser.evaluate(HIDDEN), 0);
    let mark = "getComputedStyle(document.querySelector('#instructions .overdue'), '::after').content";
    assert_eq!(desk.browser.evaluate(mark), "\"overdue\"");

    desk.submit(json!([{"op": "issue", "asset": 2, "first": 200_000_000, "amount": 900_000_000_000_u64}]));
    desk.find("10/200000000/2");
    assert!(desk.browser.see_text("#found", "state\nsettled").contains("9,000,000,000.00 EUR"));
    assert_eq!(desk.texts("#found .life td:last-child")[1..], ["settled in part", "settled"]);
    assert_eq!(desk.browser.complaints, Vec::<Value>::new());
}

#[test]
fn a_settled_instruction_whose_halves_differ_shows_no_cash_that_was_not_paid() {
    let Some(mut desk) = open_at_level_4() else { return };
    let half = |by: u16, cash: u64| {
        let mut half = instruct(10, 1, 4, 100_000, "2027-01-05");
        (half["by"], half["cash_amount"]) = (by.into(), cash.into());
        half
    };
    desk.submit(
        json!([{"op": "set_tolerance", "asset": 2, "amount": 2_500}, half(1, 100_000), half(2, 98_000)]),
    );
    desk.find("10/200000000/1");
    assert!(!desk.browser.see_text("#found", "state\nsettled").contains("980.00"));
}

#[test]
fn a_reference_is_found_whatever_else_it_looks_like() {
    let Some(mut desk) = open_at_level_4() else { return };
    for reference in ["INV/2027/17", "20270104001", "A1001", "TX123", "10/11/12", "EUR"] {
        let payment =
            json!({"op": "transfer", "from": 10, "to": 11, "asset": 1, "amount": 1, "reference": reference});
        let seq = desk.submit(json!([payment]));
        assert!(!desk.find(reference).contains("of which this is none"));
        assert_eq!(desk.texts("#found h2")[0], format!("transaction {seq}"), "{reference}");
    }
    assert_eq!(desk.browser.complaints, Vec::<Value>::new());
}

#[test]
fn overdue_instructions_come_first_even_beyond_those_that_are_counted() {
    let Some(mut desk) = open_at_level_4() else { return };
    for first in (0..33_000).step_by(3_000) {
        desk.submit((first..first + 3_000).map(|it| instruct(10, it, 3, 1, "2027-02-01")).collect());
    }
    desk.submit(json!([instruct(18, 7, 3, 1, "2027-01-04")]));
    desk.browser.reload();
    desk.browser.see_text("#summary", "Only the first");
    desk.browser.see_text("#instructions td", "18/200000000/7");
}

#[test]
fn an_unpaid_coupon_is_unsettled_and_a_closed_day_shows_to_every_key() {
    let Some(mut desk) = open_at_level_4() else { return };
    desk.submit(
        json!([{"op": "list_asset", "asset": 5, "symbol": "B30", "kind": "bond", "cash": 2, "issuer": 19,
        "price": 1_000_000, "coupon_bps": 500, "frequency": 1, "maturity": "2030-01-06"}]),
    );
    assert!(desk.find("unsettled").contains("No payment to holders is unfinished"));
    desk.submit(json!([{"op": "set_date", "date": "2027-01-06"}]));
    assert!(desk.find("unsettled").contains("B30\tnot declared, and due on 2027-01-06"));

    desk.browser.see_text("#health.teal", "nodes healthy");
    desk.submit(json!([{"op": "close_day", "date": "2027-01-06"}]));
    desk.browser.see_text("#health.amber", "The day is closed");
    desk.sign_in_as(1);
    desk.browser.see_text("#health.amber", "The day is closed");
    let key = desk.command("keys add 1 --read-only --cluster cluster.json");
    desk.browser.click("#sign-out");
    desk.browser.enter("#key", key.split_whitespace().last().unwrap());
    desk.browser.see_text("#health.amber", "The day is closed");
    desk.submit(json!([{"op": "set_date", "date": "2027-01-07"}]));
    desk.browser.see_text("#health.teal", "nodes healthy");
    assert_eq!(desk.browser.complaints, Vec::<Value>::new());
}
