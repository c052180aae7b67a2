//! Amounts as people write them: in CSV files, on the command line and in tables.

use std::{fs, process::Command};

use serde_json::json;

use crate::{PROGRAM, Venue};

const VENUE: &str = include_str!("../sheets/venue.csv");
const PAYMENTS: &str = "\
op,from,to,buyer,seller,account,asset,amount,quantity,price,cash_amount,reference,memo
transfer,Smith,20,,,,EUR,1234.50,,,,=A1,\"=cmd, now\"
trade,,,11,Smith,,BUND31,,1000,99.125,,T-2,
subscribe,,,,,Smith,GROWTH,,,,100,,
";
const SAVED: &str = "\u{feff}Payments, Monday;;\r\n\r\n\
Op;From;To;Buyer;Seller;Account;Asset;Amount;Quantity;Price;Cash Amount;Reference;Memo\r\n\
Transfer; Smith ;20;;;;EUR;1.234,50;;;;'=A1;\"=cmd, now\"\r\n\
;;;;;;;;;;;;\r\n\
TRADE;;;11;Smith;;BUND31;;1 000;99,125%;;T-2;\r\n\
subscribe;;;;;Smith;GROWTH;;;;100,00 EUR\r\n";
const RESULTS: &str = "\u{feff}seq,op,reference,status,asset,amount
12,transfer,'=A1,ok,EUR,1234.50
13,trade,T-2,ok,EUR,991.25
14,subscribe,,ok,GROWTH,8.0000
";

/// Broker 1 carries accounts 10 to 19, of which it calls the first Smith.
pub fn listed_venue() -> Venue {
    let venue = Venue::empty();
    venue.put("venue.csv", VENUE);
    venue.put("names.csv", "name,account\nSmith,10\n");
    venue.answer("submit|venue.csv|--stream|set-up|--strict").unwrap();
    venue
}

impl Venue {
    pub fn put(&self, name: &str, text: &str) {
        fs::write(self.dir.path().join(name), text).unwrap();
    }

    pub fn text(&self, name: &str) -> String {
        String::from_utf8(self.read(name)).unwrap()
    }

    /// What a command prints, or its error. Its arguments have `|` between them.
    pub fn answer(&self, line: &str) -> Result<String, String> {
        let mut command = Command::new(PROGRAM);
        command.current_dir(&self.dir).args(line.split('|'));
        command.args((!line.starts_with("replay")).then_some("--cluster=cluster.json"));
        let output = command.output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    }

    pub fn submit_sheet(&self, text: &str, options: &str) -> Result<String, String> {
        self.put("day.csv", text);
        self.answer(&format!("submit|day.csv|--stream|day|--accounts|names.csv|--results|out.csv|{options}"))
    }
}

#[test]
fn a_csv_file_is_applied_once_however_it_is_saved_and_what_is_exported_replays() {
    let venue = listed_venue();
    venue.submit_sheet(PAYMENTS, "--as|1").unwrap();
    assert_eq!(venue.text("out.csv"), RESULTS);
    for options in ["--as|1", "--for|1"] {
        assert!(venue.submit_sheet(SAVED, options).unwrap().contains("Applied nothing now"));
        assert_eq!(venue.text("out.csv"), RESULTS);
    }
    assert!(
        venue
            .submit_sheet(&PAYMENTS.replace("1234.50", "1234.51"), "--as|1")
            .unwrap_err()
            .contains("differs")
    );
    assert!(venue.answer("submit|venue.csv|--stream|set-up").unwrap().contains("Applied nothing now"));

    let rest = r#"op,by,seller,buyer,common_ref,asset,quantity,cash_amount,settle_date,txs
instruct,1,10,20, abc ,BUND31,10,9.95,05.01.2027
atomic,1,,,,,,,,"[{""op"":""sweep"",""from"":""11"",""to"":""12"",""asset"":""EUR"",""keep"":""0.50""},{""op"":""redeem"",""account"":""10"",""asset"":""GROWTH"",""units"":""1.5""}]"
"#;
    venue.put("rest.csv", rest);
    venue.answer("submit|rest.csv|--stream|rest|--as|1|--strict").unwrap();
    let listed = venue.answer("instruction|list").unwrap();
    let name = format!("10/20/{}", 0x3a78_16bf_8f01_cfea_u64);
    assert!(
        [&*name, "10.00 BUND31", "9.95 EUR", "2027-01-05"].iter().all(|it| listed.contains(it)),
        "{listed}"
    );

    for what in ["log", "results", "legs", "balances"] {
        venue.answer(&format!("export|{what}|{what}.csv|--accounts|names.csv")).unwrap();
    }
    assert!(venue.text("log.csv").contains("transfer,1,'=A1,\"'=cmd, now\",Smith,20,EUR,1234.50,"));
    assert!(venue.text("balances.csv").contains("\nSmith,GROWTH,6.5000\n11,EUR,0.50\n"));
    assert!(venue.text("legs.csv").contains("\n13,cash,11,Smith,EUR,991.25\n"));
    venue.answer("export|log|log.jsonl").unwrap();
    let replay = "replay|log.csv|--accounts|names.csv|--results|results2.csv|--legs|legs2.csv|--balances|balances2.csv";
    assert_eq!(venue.answer(replay).unwrap(), venue.answer("replay|log.jsonl").unwrap());
    for what in ["results", "legs", "balances"] {
        assert_eq!(venue.text(&format!("{what}2.csv")), venue.text(&format!("{what}.csv")));
    }
}

#[tokio::test]
async fn an_exported_log_replays_though_an_asset_was_unknown_or_had_no_decimals_at_first() {
    let venue = Venue::funded().await.at_level(4).await;
    let unknown = json!({"op": "transfer", "from": 10, "to": 11, "asset": 9, "amount": 5});
    venue.broker(0, 0).submit("unknown", 1, json!([unknown])).await.unwrap();
    venue.apply(&[json!({"op": "set_decimals", "asset": 1, "decimals": 2})]).await;
    let [sheet, lines] = ["log.csv", "log.jsonl"].map(|name| {
        venue.answer(&format!("export|log|{name}")).unwrap();
        venue.answer(&format!("replay|{name}")).unwrap()
    });
    assert_eq!(sheet, lines);
}

#[tokio::test]
async fn a_wrong_cell_is_named_and_nothing_is_sent() {
    let venue = listed_venue();
    let wrong = [
        ("transfer,10,20,EUR,\"1,234\"", "cell E4 (`amount`), \"1,234\": is ambiguous"),
        ("transfer,10,20,EUR,1,234,", "line 4: has more cells"),
        ("transfer,10,20,EUR,0.001", "cell E4 (`amount`), \"0.001\": does not come out exactly"),
        ("transfer,10,20,EUR,5 PLAIN", "must be in EUR"),
        ("transfer,10,20,EUR", "cell E4 (`amount`), \"\": is missing"),
        ("transfer,10,20,PLAIN,5", "cell E4 (`amount`), \"5\": PLAIN has no decimals"),
        ("transfer,10,20,1,5", "cell D4 (`asset`), \"1\": is an asset's id"),
        ("transfer,Smyth,20,EUR,5", "cell B4 (`from`)"),
        ("reserve,10,20,EUR,5,03/04/2027", "cell F4 (`until`), \"03/04/2027\": is ambiguous"),
    ];
    for (row, complaint) in wrong {
        let text = format!("op,from,to,asset,amount,until\r\ntransfer,10,20,EUR,1\r\n\r\n{row}");
        let error = venue.submit_sheet(&text, "--as|1").unwrap_err();
        assert!(error.contains(complaint), "{error}");
    }
    // Among names that are numbers, one that has lost its zeros must not pay the account with that id.
    venue.put("names.csv", "name,account\n0012,10\n");
    assert!(
        venue
            .submit_sheet("op,from,to,asset,amount\ntransfer,12,#20,EUR,1", "--as|1")
            .unwrap_err()
            .contains("cell B2")
    );
    assert_eq!(venue.broker(1, 0).get("/v1/streams/day").await.unwrap()["next"], json!(1));
}

#[test]
fn a_file_that_is_cut_within_an_amount_pays_nothing_until_it_is_whole() {
    let venue = listed_venue();
    let file = "op,from,to,asset,amount,reference\ntransfer,10,20,EUR,300.00,A\ntransfer,10,20,EUR,1250.00";
    let error = venue.submit_sheet(file.strip_suffix("50.00").unwrap(), "--as|1").unwrap_err();
    assert!(error.contains("cell E3 (`amount`)") && error.contains("add a line end"), "{error}");
    venue.submit_sheet(file, "--as|1|--strict").unwrap();
    assert!(venue.text("out.csv").ends_with(",A,ok,EUR,300.00\n13,transfer,,ok,EUR,1250.00\n"));
}

#[tokio::test]
async fn a_number_that_spills_into_the_next_column_is_named() {
    let venue = listed_venue();
    let sheet = |row| format!("op,from,to,buyer,seller,asset,amount,quantity,price,reference,memo\n{row}");
    let short = |cells| format!("op,from,to,asset,amount,reference,memo\ntransfer,10,20,EUR,{cells}");
    let spills = ["1,234", "1,234.50", "1,234,", "1,234,INV-1", "1,234,567", "1,234 EUR", "12,50", "1234,5"];
    // These have as many cells as the header.
    let full = ["12,50,INV-1", "12,5,", "1 234,50,INV-1", "12,50 EUR,INV-1", "1,234,rent"];
    for cells in spills.into_iter().chain(full) {
        let error = venue.submit_sheet(&short(cells), "--as|1").unwrap_err();
        assert!(error.contains("cell E2 (`amount`)") && error.contains("one number"), "{cells}: {error}");
    }
    let error = venue.submit_sheet(&sheet("trade,,,11,10,BUND31,,1,100,99.5"), "--as|1").unwrap_err();
    assert!(error.contains("cell H2 (`quantity`)"), "{error}");
    assert_eq!(venue.broker(1, 0).get("/v1/streams/day").await.unwrap()["next"], json!(1));

    let clear = short("1.00,234\ntransfer,10,20,EUR,1,2027,\ntransfer,10,20,EUR,1,INV-234");
    venue.submit_sheet(&clear, "--as|1|--strict").unwrap();
    venue.put("trade.csv", &sheet("trade,,,11,10,BUND31,,100,100\n"));
    venue.answer("submit|trade.csv|--stream|trade|--as|1|--strict").unwrap();
}

#[tokio::test]
async fn the_symbol_on_an_amount_must_be_that_of_its_reservation_or_instruction() {
    let venue = listed_venue();
    let header =
        "op,account,ref,to,asset,amount,seller,buyer,quantity,settle_date,items,broker,allowed,limit";
    let opening = "reserve,10,1,11,EUR,2000\ninstruct,,2,,BUND31,,10,11,100,2027-02-01";
    venue.put("open.csv", &format!("{header}\n{opening}"));
    venue.answer("submit|open.csv|--stream|open|--as|1|--strict").unwrap();
    let settle = |quantity| {
        let item = json!([{"seller": "10", "buyer": "11", "ref": "2", "quantity": quantity}]);
        format!("settle,,,,,,,,,,\"{}\"", item.to_string().replace('"', "\"\""))
    };
    let wrong = [
        ("capture,10,1,,,1 GROWTH", "cell F2 (`amount`), \"1 GROWTH\": must be in EUR"),
        ("release,10,1,,,1 GROWTH", "must be in EUR"),
        ("capture,10,9,,,1 EUR", "cannot be checked"),
        (
            "reserve,10,3,11,EUR,50\ncapture,10,3,,,1 GROWTH",
            "cell F3 (`amount`), \"1 GROWTH\": must be in EUR",
        ),
        // That `reserve` would fail, as the number is taken.
        ("reserve,10,1,11,GROWTH,1\ncapture,10,1,,,1 GROWTH", "cell F3"),
        (&settle("1 GROWTH"), "must be in BUND31"),
        ("set_authority,10,,,,,,,,,,2,yes,5 GROWTH", "must be in cash"),
    ];
    for (rows, complaint) in wrong {
        let error = venue.submit_sheet(&format!("{header}\n{rows}"), "--as|1").unwrap_err();
        assert!(error.contains(complaint), "{rows}: {error}");
    }
    assert_eq!(venue.broker(1, 0).get("/v1/streams/day").await.unwrap()["next"], json!(1));

    // The second run finds the reservations gone.
    let right = format!(
        "{header}\ncapture,10,1,,,2 000.00 EUR\nreserve,10,3,11,EUR,50\nrelease,10,3,,,50 EUR\n{}",
        settle("40 BUND31")
    );
    assert!(venue.submit_sheet(&right, "--as|1").unwrap().contains("3 were ok, 1 not_due"));
    assert!(venue.submit_sheet(&right, "--as|1").unwrap().contains("Applied nothing now"));

    let columns = VENUE.replacen("date\n", "date,account,ref,to\n", 1);
    let rows = "reserve,,,,,EUR,,,,,,,,,,50,,10,1,11\ncapture,,,,,,,,,,,,,,,1 GROWTH,,10,1\n";
    venue.put("replayed.csv", &format!("{columns}{rows}"));
    assert!(venue.answer("replay|replayed.csv").unwrap_err().contains("must be in EUR"));
}

#[test]
fn commands_take_symbols_and_whole_units_and_tables_show_them() {
    let venue = listed_venue();
    let said = [
        ("transfer|--from|10|--to|11|--amount|12.50 EUR", "amount 12.50 EUR\n"),
        ("transfer|--from|10|--to|11|--asset|EUR|--amount|50", "amount 0.50 EUR\n"),
        ("transfer|--from|10|--to|11|--asset|1|--amount|100", "amount 100\n"),
        ("balance|11|--assets|EUR", " 10014.00 EUR\n"),
        ("statement|11", " 12.50\n"),
        ("transfer|--from|19|--to|12|--amount|1.5000 GROWTH", "amount 1.5000 GROWTH\n"),
        ("transfer|--from|12|--to|19|--amount|1,5 GROWTH", "amount 1.5000 GROWTH\n"),
        (
            "trade|--buyer|11|--seller|10|--asset|BUND31|--quantity|200 BUND31|--price|99.125%",
            "amount 198.25 EUR",
        ),
        (
            "trade|--buyer|11|--seller|19|--asset|GROWTH|--quantity|2.5 GROWTH|--price|12.40 EUR",
            "amount 31.00 EUR",
        ),
        ("reservation|add|--account|10|--ref|7|--to|11|--amount|5 EUR", "reserved 5.00 EUR"),
        ("reservation|release|--account|10|--ref|7|--amount|1.25 EUR", "released"),
        ("reservation|list|--account|10", " 3.75 EUR"),
        ("event|announce|--asset|GROWTH|--record-date|2027-01-04", "announced"),
        ("event|declare|--asset|GROWTH|--rate|0.40 EUR", "with 1.00 EUR reserved"),
    ];
    for (line, words) in said {
        let answer = venue.answer(line).unwrap();
        assert!(answer.contains(words), "{line}: {answer}");
    }
    let refused = [
        ("transfer|--from|10|--to|11|--asset|EUR|--amount|12.50", "add the symbol"),
        ("transfer|--from|10|--to|11|--asset|GROWTH|--amount|1 EUR", "must be in GROWTH"),
        ("transfer|--from|19|--to|11|--amount|1.500 GROWTH", "is ambiguous"),
        ("transfer|--from|10|--to|11|--amount|1 PLAIN", "has no decimals"),
        ("transfer|--from|10|--to|11|--amount|1 USD", "no asset has this symbol"),
        ("reservation|capture|--account|10|--ref|7|--amount|0.1 GROWTH", "must be in EUR"),
    ];
    for (line, words) in refused {
        let error = venue.answer(line).unwrap_err();
        assert!(error.contains(words), "{line}: {error}");
    }
}

#[tokio::test]
async fn a_symbol_that_two_older_assets_share_is_refused() {
    let venue = Venue::funded().await;
    let twin = json!([{"op": "list_asset", "asset": 2, "symbol": "EUR", "kind": "cash"}]);
    venue.broker(0, 0).submit("twin", 1, twin).await.unwrap();
    let error = venue.answer("transfer|--from|10|--to|11|--asset|EUR|--amount|1").unwrap_err();
    assert!(error.contains("assets 1 and 2 both have this symbol"), "{error}");
}

#[tokio::test]
async fn an_asset_whose_symbol_ends_in_a_space_is_not_written_as_another() {
    let venue = listed_venue();
    let lines = json!([
        {"op": "list_asset", "asset": 5, "symbol": "EUR ", "kind": "cash", "decimals": 2},
        {"op": "issue", "asset": 5, "first": 10, "amount": 700},
    ]);
    venue.broker(0, 0).submit("spaced", 1, lines).await.unwrap();
    venue.answer("export|balances|balances.csv").unwrap();
    assert!(venue.text("balances.csv").contains("\n10,#5,7.00\n"), "{}", venue.text("balances.csv"));
}

#[test]
fn a_statement_is_written_as_csv_or_as_a_page_and_text_stays_text() {
    let venue = listed_venue();
    venue.submit_sheet(&PAYMENTS.replace("T-2", "<b>&T"), "--as|1").unwrap();
    let write = |name: &str| {
        let line =
            format!("statement|10|--as|1|--from|12|--from-date|2027-01-04|--accounts|names.csv|--out|{name}");
        venue.answer(&line).map(|_| venue.text(name))
    };
    let sheet = write("s.csv").unwrap();
    for cells in [
        "\nSmith,12,,,,opening,EUR,10000.00,,,,,\n",
        "Z,transfer,delivery,EUR,-1234.50,20,,,'=A1,\"'=cmd, now\"\n",
        "Z,trade,cash,EUR,991.25,11,BUND31,,<b>&T,\n",
        "\nSmith,14,,,,closing,EUR,9656.75,,,,,\n",
        ",provisional,",
    ] {
        assert!(sheet.contains(cells), "{cells} is not in {sheet}");
    }
    let page = write("s.html").unwrap();
    assert!(
        page.contains("<td>991.25<td>11<td>BUND31<td><td>&lt;b&gt;&amp;T<td>\n")
            && page.ends_with("</html>\n")
    );
    assert!(write("s.pdf").unwrap_err().contains(".csv or .html"));
}
