//! The console for a back office: what is unsettled and why, an instruction's end, and paging backwards.

use serde_json::{Value, json};

use crate::console_answers::{Desk, payments};

const HIDDEN: &str = "Math.max(...[...document.querySelectorAll('#unsettled .grid')].map(it => it.scrollWidth - it.clientWidth))";

#[test]
fn what_is_unsettled_shows_by_reason_and_currency_with_the_overdue_first_on_a_phone_too() {
    let Some(mut desk) = Desk::open() else { return };
    let instruct = |by, reference: u64, asset, cash: u64, date| {
        json!({"op": "instruct", "by": by, "seller": 10, "buyer": 20, "ref": reference, "asset": asset, "quantity": 700,
            "cash_amount": cash, "settle_date": date, "reference": format!("<b>R{reference}")})
    };
    let fund = |asset, symbol, cash| json!({"op": "list_asset", "asset": asset, "symbol": symbol, "kind": "fund", "cash": cash, "issuer": 19, "price": 1, "decimals": 0});
    desk.submit(json!([{"op": "set_feature_level", "level": 4}]));
    let (late, long) = (u64::MAX >> 1, "2027-01-09");
    let mismatch = desk.submit(json!([
        {"op": "set_date", "date": "2027-01-05"},
        {"op": "open_accounts", "first": 20, "broker": 2},
        {"op": "set_decimals", "asset": 1, "decimals": 2},
        {"op": "list_asset", "asset": 2, "symbol": "EUR", "kind": "cash", "decimals": 2},
        fund(3, "F", 1),
        fund(4, "G", 2),
        {"op": "issue", "asset": 4, "first": 10, "amount": 500},
        instruct(0, 1, 3, 100, long),
        instruct(0, 2, 3, 250, long),
        instruct(1, 3, 4, 999, "2027-01-05"),
        instruct(1, 4, 4, 1, long),
        {"op": "cancel", "seller": 10, "buyer": 20, "ref": 4},
        instruct(0, late, 4, 10_575_242_000, "2027-01-04"),
        instruct(2, 3, 4, 998, "2027-01-05"),
    ]));
    desk.sign_in_as(1);
    desk.browser.see_text("#business-date", "2027-01-05");
    let totals = [
        "overdue",
        "securities",
        "1",
        "105752420.00 EUR",
        "on time",
        "its date",
        "2",
        "3.50 usd",
        "on time",
        "agreement",
        "1",
        "9.99 EUR",
    ];
    assert_eq!(desk.texts("#summary td"), totals);
    assert_eq!(desk.texts("#instructions td:first-child"), [late, 1, 2, 3].map(|it| format!("10/20/{it}")));
    for width in [375, 1_440] {
        desk.browser.set_width(width);
        desk.browser.see_text("#summary", "105,752,420.00 EUR");
        desk.browser.see_text("#instructions", "105,752,420.00 EUR");
        desk.browser.keep_picture(&format!("unsettled-{width}"));
        assert_eq!(desk.browser.evaluate(HIDDEN), 0, "at a width of {width}");
    }
    for (query, due) in [
        (format!("10/20/{late}"), "200 G in account 10"),
        ("10/20/4".into(), "state\ncancelled"),
        ("10/20/5".into(), "never given"),
        ("instructions overdue".into(), "2027-01-04"),
        ("unsettled".into(), "3.50 usd"),
        ("<b>R4".into(), "reference\n<b>R4"),
    ] {
        desk.find(&query);
        desk.browser.see_text("#found", due);
    }
    desk.sign_in_as(2);
    assert!(!desk.find(&format!("10/20/{late}")).contains("shortfall"));
    assert!(desk.find(&format!("tx {mismatch}")).contains("cash_amount: the other side has 9.99 EUR"));
    assert_eq!(desk.browser.complaints, Vec::<Value>::new());
}

#[test]
fn a_statement_pages_backwards_through_every_line_and_past_another_brokers_time() {
    let Some(mut desk) = Desk::open() else { return };
    let carry = |broker| json!([{"op": "set_account", "account": 10, "broker": broker}]);
    desk.submit(json!([{"op": "set_feature_level", "level": 2}]));
    let [before, _, _, _, after] =
        [payments(10, 20), carry(2), payments(10, 3), carry(1), payments(10, 15)].map(|it| desk.submit(it));
    desk.sign_in_as(1);
    desk.find("account 10");
    let (mut all, earlier) = (Vec::new(), "#found h3 a[href*='to%20']");
    loop {
        let rows = desk.texts(".statement td:first-child");
        all.splice(..0, rows.clone());
        if desk.texts(earlier).is_empty() {
            break;
        }
        desk.browser.click(earlier);
        desk.browser.see(".statement td", |first| first != rows[0]);
    }
    let due = [3].into_iter().chain(before - 19..=before).chain(after - 14..=after);
    assert_eq!(all, Vec::from_iter(due.map(|seq| seq.to_string())));
}
