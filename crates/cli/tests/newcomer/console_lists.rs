//! The console's lists, and feature level 2 in it.

use serde_json::{Value, json};

use crate::console_answers::{Desk, cash, payments};

impl Desk {
    /// The first column of every page that the link "more" leads to.
    fn page_through(&mut self) -> Vec<String> {
        let (mut all, more) = (Vec::new(), "#found .pager a[href*=after]");
        loop {
            let rows = self.texts("#found .card > .grid td:first-child");
            all.extend(rows.clone());
            if self.texts(more).is_empty() {
                return all;
            }
            self.browser.click(more);
            self.browser.see("#found td", |first| first != rows[0]);
        }
    }

    pub fn sign_in_as(&mut self, broker: u16) {
        self.browser.click("#sign-out");
        self.browser.enter("#key", &self.cluster.manifest().keys[&broker]);
        self.browser.see_text("#broker", &format!("Broker {broker}"));
    }
}

#[test]
fn a_broker_pages_through_all_its_accounts_and_balances_and_finds_symbols_that_look_like_numbers() {
    let Some(mut desk) = Desk::open() else { return };
    let open = |first, broker| json!({"op": "open_accounts", "first": first, "count": 25, "broker": broker});
    desk.submit(json!([open(500, 2), open(70_000, 1), cash(100, "912828"), cash(101, "T30")]));
    let holding = |asset| {
        [cash(asset, &format!("C{asset}")), json!({"op": "issue", "asset": asset, "first": 11, "amount": 5})]
    };
    desk.submit((2..=45).flat_map(holding).collect());
    desk.submit(payments(10, 3));
    desk.sign_in_as(1);

    desk.browser.click("#all-accounts");
    desk.browser.see_text("#found td", "10");
    assert_eq!(desk.page_through(), Vec::from_iter((10..20).chain(70_000..70_025).map(|it| it.to_string())));
    desk.find("account 11");
    desk.browser.see_text("#found td", "");
    assert_eq!(desk.page_through().len(), 45);
    for (symbol, asset) in [("912828", "asset 100"), ("T30", "asset 101"), ("t30", "asset 101")] {
        desk.find(symbol);
        assert_eq!(desk.texts("#found h2")[0], asset);
    }

    desk.find("10");
    let hidden =
        "(table => table.scrollWidth - table.clientWidth)(document.querySelector('.statement .grid'))";
    for width in [375, 1_024, 1_440] {
        desk.browser.set_width(width);
        desk.browser.see_text(".statement", "+1,000,000,000");
        assert_eq!(desk.browser.evaluate(hidden), 0, "at a width of {width}");
        desk.browser.keep_picture(&format!("bare-number-{width}"));
    }
    assert_eq!(desk.browser.complaints, Vec::<Value>::new());
}

#[test]
fn a_broker_sees_what_is_reserved_and_what_each_instruction_waits_for() {
    let Some(mut desk) = Desk::open() else { return };
    let instruct = |by, reference, quantity| {
        json!({"op": "instruct", "by": by, "seller": 10, "buyer": 20, "ref": reference, "asset": 2, "quantity": quantity,
            "settle_date": "1970-01-01"})
    };
    let settled = desk.submit(json!([
        {"op": "set_feature_level", "level": 2},
        {"op": "open_accounts", "first": 20, "broker": 2},
        {"op": "list_asset", "asset": 2, "symbol": "FUND", "kind": "fund", "cash": 1, "issuer": 0, "price": 1_000_000},
        {"op": "set_asset", "asset": 2, "forward": true},
        {"op": "issue", "asset": 2, "first": 10, "amount": 510},
        {"op": "reserve", "account": 10, "ref": 9, "to": 20, "asset": 2, "amount": 120, "until": "2027-06-30"},
        {"op": "order", "account": 10, "asset": 2, "cash_amount": 7_000},
        {"op": "cut_off", "asset": 2},
        {"op": "announce", "asset": 2, "record_date": "2027-03-01"},
        instruct(1, 1, 5),
        instruct(0, 2, 400),
        instruct(0, 3, 10),
        {"op": "settle", "items": [{"seller": 10, "buyer": 20, "ref": 3}]},
    ]));
    desk.sign_in_as(1);
    desk.browser.see_text("#instructions", "10/20/1\tFUND\t1970-01-01\tthe buyer's agreement\t5");
    let expectations = [
        (
            "account 10",
            &["FUND\t120\t380\t500", "9\t20\t2027-06-30\tFUND\t120", "FUND\tclosed\t7,000\t0"][..],
        ),
        ("instructions securities", &["10/20/2\tFUND\t1970-01-01\tsecurities\t400"]),
        ("instruction 10/20/1", &["account 10 has agreed", "account 20 has not agreed"]),
        ("FUND", &["next event is 2027-03-01", "waits for its price"]),
        ("holders 2", &["10\t500"]),
        (&format!("tx {}", settled - 1), &["ok, matched"]),
        (&format!("tx {settled}"), &["10/20/3", "delivery\t10\t20\tFUND\t10"]),
    ];
    for (query, texts) in expectations {
        desk.find(query);
        texts.iter().for_each(|text| _ = desk.browser.see_text("#found", text));
        desk.browser.keep_picture(&query.replace([' ', '/'], "-"));
    }
    assert_eq!(desk.browser.complaints, Vec::<Value>::new());
}

#[test]
fn a_brokers_panel_drops_an_account_that_moves_away_and_follows_the_others() {
    let Some(mut desk) = Desk::open() else { return };
    desk.submit(json!([{"op": "set_feature_level", "level": 2}]));
    desk.submit(payments(10, 1));
    desk.sign_in_as(1);
    desk.browser.see_text("#accounts", "1,000,000,001");
    desk.submit(json!([
        {"op": "set_account", "account": 19, "broker": 2},
        {"op": "issue", "asset": 1, "first": 10, "amount": 778},
    ]));
    assert!(!desk.browser.see_text("#accounts", "1,000,000,777").contains("1,000,000,001"));
}
