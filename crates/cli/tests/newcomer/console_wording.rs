//! What the console says of instructions, coupons, quiet brokers and things that do not exist.

use keelhaul_protocol::Role;
use serde_json::{Value, json};

use crate::console_answers::{Desk, payments};

/// At level 2, with a bond that broker 2's accounts 100 to 119 hold.
fn desk_with_bond() -> Option<Desk> {
    let desk = Desk::open()?;
    desk.submit(json!([
        {"op": "set_feature_level", "level": 2},
        {"op": "set_date", "date": "2027-01-04"},
        {"op": "open_accounts", "first": 100, "count": 20, "broker": 2},
        {"op": "list_asset", "asset": 1_002, "symbol": "T30", "kind": "bond", "cash": 1, "issuer": 10, "price": 1_000_000,
            "coupon_bps": 400, "frequency": 2, "maturity": "2027-01-15"},
        {"op": "set_asset", "asset": 1_002, "forward": true},
        {"op": "issue", "asset": 1_002, "first": 100, "count": 20, "amount": 1_000},
    ]));
    Some(desk)
}

#[test]
fn an_instruction_names_whom_it_waits_for_and_missing_clerks_are_an_emergency() {
    let Some(mut desk) = desk_with_bond() else { return };
    let instruct = |by| {
        json!([{"op": "instruct", "by": by, "seller": 100, "buyer": 11, "ref": 8, "asset": 1_002, "quantity": 5,
            "settle_date": "2027-01-04"}])
    };
    desk.kill(Role::Clerk);
    desk.submit(instruct(2));
    desk.sign_in_as(1);
    desk.find("100/11/8");
    assert!(!desk.browser.see_text("#found", "the buyer's agreement").contains("stream"));
    desk.submit(instruct(1));
    desk.browser.see_text("#found .amber", "no clerk is ready");
    desk.browser.see_text(".emergency #health", "No clerk is ready");
    desk.cluster.restart("clerk-0".parse().unwrap()).unwrap();
    desk.browser.see_text("#found", "state\nsettled");
    desk.browser.see_text("#health", "Serving");
    assert_eq!(desk.browser.complaints, Vec::<Value>::new());
}

#[test]
fn a_quiet_broker_sees_its_last_ten_transactions_however_old() {
    let Some(mut desk) = Desk::open() else { return };
    let last = desk.submit(payments(10, 700));
    desk.submit(json!([{"op": "open_accounts", "first": 100, "count": 2, "broker": 2}]));
    let others = json!({"op": "transfer", "from": 100, "to": 101, "asset": 1, "amount": 1});
    (0..20).for_each(|_| _ = desk.submit(vec![others.clone(); 2_000].into()));
    desk.sign_in_as(1);
    desk.browser.see_text("#recent", "transfer");
    let due = Vec::from_iter((last - 9..=last).rev().map(|seq| seq.to_string()));
    assert_eq!(desk.texts("#recent td:first-child"), due);
    assert!(!desk.texts("#usage")[0].contains("the venue"));
    let new = desk.submit(payments(10, 1)).to_string();
    desk.browser.see("#recent td", |text| text.replace(',', "") == new);
    assert_eq!(desk.texts("#recent td:first-child")[1..], due[..9]);
}

#[test]
fn a_brokers_coupon_shows_all_its_legs_and_nothing_withheld_and_a_matured_bond_takes_no_orders() {
    let Some(mut desk) = desk_with_bond() else { return };
    desk.sign_in_as(2);
    desk.find("T30");
    desk.browser.see_text("#found .asset", "It takes orders");
    let declared = desk.submit(json!([
        {"op": "announce", "asset": 1_002, "record_date": "2027-01-15"},
        {"op": "set_date", "date": "2027-01-16"},
        {"op": "declare", "asset": 1_002, "rate": 20_000_000_000_u64},
    ]));
    assert!(!desk.browser.see_text("#found .asset", "It has matured").contains("It takes orders"));
    desk.browser.see_text("#recent", "400 in your legs");
    desk.find(&format!("tx {}", declared + 1));
    desk.browser.see_text("#found .pager", "4 more legs");
    assert!(!desk.texts("#found dt").iter().any(|name| name == "first" || name == "count"));
    desk.browser.click("#found .pager a");
    desk.browser.see_text("#found table", "\t119\t");
    assert_eq!(desk.browser.complaints, Vec::<Value>::new());
}

#[test]
fn a_bond_says_whether_it_is_tracked_and_which_payment_is_next_or_overdue() {
    let Some(mut desk) = desk_with_bond() else { return };
    desk.sign_in_as(2);
    desk.find("T30");
    for (tx, wanted) in [
        (json!({"op": "set_feature_level", "level": 4}), "It is not tracked"),
        (
            json!({"op": "track", "asset": 1_002, "due": "2027-01-15"}),
            "Its next payment is due on 2027-01-15",
        ),
        (json!({"op": "set_date", "date": "2027-01-15"}), "Its payment of 2027-01-15 is overdue"),
        (json!({"op": "coupon", "asset": 1_002, "date": "2027-01-15", "outside": true}), "It is redeemed"),
    ] {
        desk.submit(json!([tx]));
        desk.browser.see_text("#found .asset", wanted);
    }
}

#[test]
fn a_coupons_rate_is_shown_by_its_own_denominator() {
    let Some(mut desk) = desk_with_bond() else { return };
    desk.submit(json!([{"op": "set_feature_level", "level": 3}]));
    let declared = desk.submit(json!([
        {"op": "announce", "asset": 1_002, "record_date": "2027-01-05"},
        {"op": "set_date", "date": "2027-01-05"},
        {"op": "declare", "asset": 1_002, "rate": 1, "per": 300},
    ]));
    desk.sign_in_as(2);
    desk.find(&format!("tx {declared}"));
    desk.browser.see_text("#found", "1, or 0.333333333333 for each 100 units");
}

#[test]
fn a_search_takes_what_the_page_prints_and_says_truly_what_is_missing() {
    let Some(mut desk) = desk_with_bond() else { return };
    for (query, due) in [
        ("asset T30", "2027-01-15"),
        ("holders T30", "119\t1,000"),
        ("holders 1,002", "119\t1,000"),
        ("tx 99999999", "there is no transaction"),
        ("batch 0", "numbered from 1"),
        ("balances 9999999", "there is no account"),
        ("Instructions Cash", "None."),
        ("instructions rain", "No instruction can wait for"),
        ("account 10", "the latest lines"),
    ] {
        desk.find(query);
        desk.browser.see_text("#found", due);
    }
}

#[test]
fn paging_keeps_the_place_and_the_last_result_takes_no_click_while_the_next_loads() {
    let Some(mut desk) = Desk::open() else { return };
    desk.find("account 10");
    // The page's own listener was added first, so this one runs just after it.
    desk.browser.evaluate(
        "addEventListener('hashchange', () => (window.wasInert = document.querySelector('#found').inert)); \
         scrollTo({top: 60}); location.hash = '#find=account 10 from 1'",
    );
    desk.browser.see_text("#found", "from transaction 1");
    assert_eq!(desk.browser.evaluate("[wasInert, scrollY > 0]"), json!([true, true]));
}

#[test]
fn amounts_have_decimals_and_symbols_and_a_bonds_terms_are_in_per_cent() {
    let Some(mut desk) = Desk::open() else { return };
    desk.submit(json!([{"op": "set_feature_level", "level": 4}]));
    let traded = desk.submit(json!([
        {"op": "set_date", "date": "2027-01-04"},
        {"op": "open_accounts", "first": 100, "count": 2, "broker": 2},
        {"op": "list_asset", "asset": 2_001, "symbol": "CHF", "kind": "cash", "decimals": 2},
        {"op": "list_asset", "asset": 2_002, "symbol": "B31", "kind": "bond", "cash": 2_001, "issuer": 10, "price": 995_000,
            "coupon_bps": 412, "coupon_hundredths": 50, "frequency": 1, "maturity": "2031-01-15"},
        {"op": "list_asset", "asset": 2_003, "symbol": "F", "kind": "fund", "cash": 2_001, "issuer": 10, "price": 1_250_000,
            "decimals": 3},
        {"op": "issue", "asset": 2_001, "first": 100, "amount": 10_575_242},
        {"op": "issue", "asset": 2_003, "first": 101, "amount": 2_000},
        {"op": "trade", "buyer": 100, "seller": 101, "asset": 2_003, "quantity": 2_000, "price": 1_250_000},
    ]));
    for (query, due) in [
        ("asset B31", &["4.125%", "99.5%"][..]),
        ("account 100", &["CHF\t105,727.42", "+105,752.42", "-25.00"]),
        (&format!("tx {traded}"), &["ok, for 25.00 CHF", "2.000 F", "12.50 CHF"]),
    ] {
        desk.find(query);
        due.iter().for_each(|due| _ = desk.browser.see_text("#found", due));
    }
}
