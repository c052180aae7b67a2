//! Files on either side of each of the reader's rules.

use std::io::Read;

use keelhaul_clearing::{BrokerId, Note, files, json};

use super::{
    super::{Accounts, Names, Report, read_books},
    names, read_lines,
};
use crate::output::Output;

/// The transactions as JSON, or the error.
fn read(text: &str) -> Result<String, String> {
    let mut out = Vec::new();
    for line in read_lines(text.as_bytes(), &names()).map_err(|error| format!("{error:#}"))? {
        json::write_noted(&line.transaction, line.note.borrowed(), &mut out);
    }
    Ok(String::from_utf8(out).unwrap())
}

fn assert_refused(text: &str, complaint: &str) {
    let error = read(text).expect_err(text);
    assert!(error.contains(complaint), "{text:?}: {error}");
}

fn payment(cells: &str) -> String {
    format!("op,from,to,asset,amount,reference,memo\ntransfer,10,20,{cells}")
}

#[test]
fn three_digits_after_one_mark_are_refused_between_any_delimiters() {
    for delimiter in [",", ";", "\t"] {
        assert_refused(
            &payment("GROW,25.000\n").replace(',', delimiter),
            "cell E2 (`amount`), \"25.000\": is ambiguous",
        );
    }
    assert!(read(&payment("GROW,25.0000\n")).unwrap().contains("\"amount\":25000}"));
    assert!(read("op,asset,price\nset_price,B31,99.125\n").unwrap().contains("991250"));
}

#[test]
fn an_amount_that_spills_is_refused_even_if_it_is_wrong_in_a_second_way() {
    let long_memo = format!("1,250.00,{}", "x".repeat(100));
    let spills = [
        "1,250.00 €,INV-17",
        "12,50€",
        "1,250.00 eur",
        "1,250.-",
        "1,250.125",
        "1, 250.00",
        "1,250 US dollars",
        "1,250.00 B31 nominal",
        "1,250 b31",
        "12,50 € net",
        "12,5 euros net",
        "1,250-B31",
        "1,250.00/B31",
        "1234,567",
    ];
    for cells in spills.into_iter().chain([
        "EUR 1,250.00",
        "1.234.567,50",
        "1,25,000",
        "0.,50",
        "12,50.00",
        &long_memo,
    ]) {
        assert!(read(&payment(&format!("EUR,{cells}\n"))).is_err(), "{cells}");
    }
    assert_refused(&payment("EUR,12,50.00\n").replace(',', ";"), "one number");
    assert_refused("op,from,asset,amount,to,reference,memo\ntransfer,10,EUR,1,250,000.00,20\n", "one number");
    assert_refused("op,account,asset,cash_amount,units\norder,10,GROW,0,50\n", "one number");
    for cells in [
        "500,4711",
        "500,2027-01-14",
        "500,\"3 months rent\"",
        "500,4 January 2027",
        "500,17/2027",
        "\"500\",17",
        "500,\"17\"",
        "500,'000417",
        "500.00,17",
    ] {
        assert!(read(&payment(&format!("EUR,{cells}\n"))).unwrap().contains("\"amount\":50000"), "{cells}");
    }
}

#[test]
fn an_amount_that_spills_is_refused_even_if_a_later_cell_is_wrong_too() {
    for text in [
        "op,from,asset,amount,to,reference\ntransfer,10,EUR,1,250,Smyth\n",
        "op,account,to,asset,amount,reference,ref,common_ref\nreserve,10,20,EUR,1,250,,7\n",
        "op,from,asset,amount,to,reference,memo\ntransfer,10,EUR,1,250,,Rent\n",
        "op,buyer,seller,asset,quantity,price,reference\ntrade,11,10,B31,1,100.00,99.50 €\n",
        "op;from;to;asset;amount;reference;memo\ntransfer;10;20;EUR;12;50.00;INV-17\n",
        "op,asset,first,amount,count,reference\nissue,EUR,10,5.00,1,000\n",
    ] {
        assert_refused(text, "one number");
    }
    // The payee is called as the asset is.
    let names = Names { accounts: Accounts::read(&b"name,account\nEUR,20\n"[..]).unwrap(), ..names() };
    let text = "op,from,amount,to,asset,reference\ntransfer,10,1,250,EUR,EUR\n";
    assert!(read_lines(text.as_bytes(), &names).is_err());
}

#[test]
fn a_whole_amount_before_a_number_is_read_if_a_later_cell_can_be_in_no_other_column() {
    for text in [
        "op,from,asset,amount,to,reference\ntransfer,10,EUR,500,20,\n",
        "op,amount,from,to,asset,reference\ntransfer,500,10,20,EUR,INV-17\n",
        "asset,amount,from,to,op,reference\nEUR,500,10,20,transfer,INV-17\n",
        "op,seller,buyer,asset,quantity,cash_amount,settle_date,ref,memo\ninstruct,10,20,B31,500,495,2027-01-04,1,Rent\n",
    ] {
        assert!(read(text).expect(text).contains(":50000"), "{text}");
    }
}

#[test]
fn a_last_row_needs_a_line_end_only_if_more_bytes_could_change_it() {
    let to = |cell| format!("op,asset,amount,from,to\ntransfer,EUR,5.00,30,{cell}");
    let asset = |cell| format!("op,from,to,amount,asset\ntransfer,10,20,5,{cell}");
    let capture = |cells| format!("op,account,memo,ref,amount,to\ncapture,10,,{cells}");
    let reserve = |cells| format!("op,account,ref,to,asset,amount,until\nreserve,10,1,20,EUR,1234.50{cells}");
    let whole = [
        "EUR,1234.50",
        "EUR,0.50",
        "EUR,5 EUR",
        "EUR,\"123\"",
        "EUR,123,",
        "EUR,123,INV",
        "EUR,5 smallest units",
    ]
    .map(payment);
    let others = [
        to("Smithson"),
        to("\"20\""),
        asset("JPY"),
        capture("1,5 JPY"),
        capture("1,,"),
        reserve(",2027-01-14"),
    ];
    for text in whole.into_iter().chain(others) {
        assert_eq!(read(&text).expect(&text), read(&format!("{text}\n")).unwrap());
    }
    let cut = ["EUR,123", "EUR,1234.5", "EUR,12.50", "JPY,500", "EURC,1234.50"].map(payment);
    let others = [
        to("Smith"),
        to("20"),
        asset("EUR"),
        capture("1"),
        capture("1,"),
        capture("1,5 EUR"),
        reserve(""),
        reserve(",2027-01-1"),
    ];
    for text in cut.into_iter().chain(others) {
        assert_refused(&text, "add a line end");
        read(&format!("{text}\n")).unwrap();
    }
}

#[test]
fn quotes_are_strict_and_may_have_spaces_around_them() {
    assert!(
        read(&payment("EUR, 12.00, \"INV-17\" , \"Rent, \"\"March\"\"\"\n"))
            .unwrap()
            .contains(r#""INV-17","memo":"Rent, \"March\"""#)
    );
    for (cells, complaint) in
        [("\"Big\" rent", "stray quote"), ("5\" disk", "stray quote"), ("\"Rent", "never closed")]
    {
        let text = payment(&format!("EUR,12.00,{cells}\n"));
        assert_refused(&text, "line 2, cell F2 (`reference`)");
        assert_refused(&text, complaint);
    }
    assert_refused(&format!("\"Monday\n{}", payment("EUR,12.00\n")), "cell A1: its quote is never closed");
    read(&format!("Payments for \"Alder\"\nTransfer\n\"Two\nlines\"\n{}", payment("EUR,12.00\n"))).unwrap();
}

#[test]
fn a_mistyped_row_is_no_title() {
    let good = payment("EUR,7.00\n");
    for row in ["transfre,10,20,EUR,500.00", ",10,20,EUR,500.00", "transfer;10;20;EUR;500.00"] {
        assert_refused(&format!("{row}\n{good}"), "above the header");
    }
    assert_refused(&format!("Bank,OP\n{good}from,to,op,asset,amount\n10,20,transfer,EUR,7.00\n"), "cell A1");
    read(&format!("Broker,12,Date,2027-01-04\nTotal,,,EUR,7.00\n{good}")).unwrap();
    let books = read_books(&b"Smtih,EUR,5.00\naccount,asset,amount\n"[..], &names());
    assert!(books.unwrap_err().to_string().contains("above the header"));
}

#[test]
fn an_endless_row_is_refused() {
    for (start, byte) in [("\"", b'\n'), ("", b','), ("", b'x'), ("", b' ')] {
        let head = payment(&format!("EUR,1.00,{start}"));
        let endless = head.as_bytes().chain(std::io::repeat(byte));
        let mut lines =
            names().read_lines(endless, "day.csv".as_ref(), Some(BrokerId(1)), |_, _| Ok(())).unwrap();
        assert!(format!("{:#}", lines.next().unwrap().unwrap_err()).contains("longer than 16 MiB"));
    }
}

#[test]
fn a_cell_that_has_lost_its_meaning_or_has_two_is_refused() {
    let cancel = |cell| format!("op,seller,buyer,common_ref\ncancel,10,20,{cell}\n");
    assert_refused(&cancel("1.23457E+17"), "rounded");
    assert_refused(&cancel("\"XT-1\nXT-2\""), "one line");
    assert_eq!(read(&cancel("'000417")).unwrap(), read(&cancel("000417")).unwrap());
    let member = r#"{"op":"transfer","from":"10","to":"20","asset":"EUR","amount":"1","amount":"2"}"#;
    assert_refused(
        &format!("op,txs\natomic,\"[{}]\"\n", member.replace('"', "\"\"")),
        "\"amount\" is repeated",
    );
}

#[test]
fn books_and_names_may_have_titles_and_other_columns() {
    let books = |text: &str| read_books(text.as_bytes(), &names()).map_err(|error| format!("{error:#}"));
    for next in [
        "2027-01-14",
        "14.01.2027",
        "14-Jan-2027",
        "99.5",
        "14 January 2027",
        "\"12 High Street\"",
        "\"Two\nlines\"",
    ] {
        let text = format!("Account,12345\naccount,asset,amount,other\nSmith,EUR,3750,{next}\n");
        assert_eq!(Vec::from_iter(books(&text).unwrap().into_values()), [375_000]);
    }
    for (cells, complaint) in
        [("3,750.00", "one number"), (",17", "is missing"), ("n/a,17", "must be a number")]
    {
        assert!(
            books(&format!("account,asset,amount,other\nSmith,EUR,{cells}\n"))
                .unwrap_err()
                .contains(complaint)
        );
    }
    let accounts =
        Accounts::read(&b"Name,Alder\nExported,2027-01-14\n\nname,account\nSmith,10\n"[..]).unwrap();
    assert_eq!(accounts.find("Smith").unwrap().0, 10);
}

#[test]
fn a_log_that_is_written_is_read_back() {
    let mut names = names();
    names.accounts = Accounts::read(&b"name,account\n0012,10\nMAR27,20\n"[..]).unwrap();
    let lines = [
        r#""op":"transfer","from":10,"to":20,"asset":4,"amount":1500,"reference":"000417","memo":"'1.50""#,
        r#""op":"transfer","from":10,"to":21,"asset":3,"amount":500,"reference":"-0012""#,
        r#""op":"order","account":10,"asset":6,"cash_amount":500"#,
        r#""op":"order","account":10,"asset":6,"units":50"#,
        r#""op":"trade","buyer":10,"seller":20,"asset":6,"quantity":1,"price":250000000"#,
    ];
    let lines: [(_, Note); 5] =
        lines.map(|it| json::parse_noted(format!("{{{it}}}").as_bytes(), Some(BrokerId(1))).unwrap());
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("log.csv");
    let mut log = Report::begin(&path, Output::replace, &Report::log_columns()).unwrap();
    log.transactions(&mut names, lines.iter().map(|it| (&it.0, &it.1))).unwrap();
    log.finish().unwrap();
    let text = std::fs::read_to_string(&path).unwrap();
    assert!(text.contains("transfer,1,'000417,''1.50,'0012,'MAR27,GROW,1.5000,"), "{text}");
    let read = read_lines(text.as_bytes(), &names).unwrap();
    assert_eq!(Vec::from_iter(read.into_iter().map(|it| (it.transaction, it.note))), lines);
}

#[test]
fn any_log_is_read_back_by_one_who_knows_no_asset() {
    let awkward = [
        r#""op":"transfer","from":1,"to":2,"asset":7,"amount":5"#,
        r##""op":"list_asset","asset":1,"symbol":"#7","kind":"cash""##,
        r#""op":"transfer","from":1,"to":2,"asset":7,"amount":5"#,
        r#""op":"transfer","from":1,"to":2,"asset":1,"amount":5"#,
        r#""op":"set_decimals","asset":1,"decimals":2"#,
        r#""op":"transfer","from":1,"to":2,"asset":1,"amount":5"#,
        r#""op":"list_asset","asset":2,"symbol":" =E ","kind":"cash","decimals":3"#,
        r#""op":"list_asset","asset":3,"symbol":"' E '","kind":"cash","decimals":3"#,
        r#""op":"list_asset","asset":1,"symbol":"E","kind":"cash","decimals":3"#,
        r#""op":"transfer","from":1,"to":2,"asset":1,"amount":5"#,
        r#""op":"capture","account":1,"ref":2,"asset":2,"amount":5"#,
        r#""op":"settle","asset":2,"items":[{"seller":1,"buyer":2,"ref":3,"quantity":4}]"#,
    ];
    let awkward = awkward.map(|it| format!(r#"{{"by":0,{it}}}"#)).join("\n");
    for log in [
        &awkward,
        include_str!("../../../../../tests/vectors/basic.jsonl"),
        include_str!("../../../../../tests/vectors/extremes.jsonl"),
        include_str!("../../../../../tests/vectors/terms.jsonl"),
        include_str!("../../../../../tests/vectors/level-2.jsonl"),
        include_str!("../../../../../tests/vectors/level-4.jsonl"),
    ] {
        let lines = Vec::from_iter(files::read_lines(log.as_bytes()).map(Result::unwrap));
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("log.csv");
        let mut file = Report::begin(&path, Output::replace, &Report::log_columns()).unwrap();
        file.transactions(&mut Names::default(), lines.iter().map(|it| (&it.transaction, &it.note))).unwrap();
        file.finish().unwrap();
        let read = read_lines(&std::fs::read(&path).unwrap(), &Names::default()).unwrap();
        assert_eq!(read.len(), lines.len());
        read.iter().zip(&lines).for_each(|(read, line)| assert_eq!(read.transaction, line.transaction));
    }
}

#[test]
fn csv_under_another_name_is_told_what_name_it_needs() {
    let text = payment("EUR,12.50\n");
    let mut lines = crate::output::read_lines(text.as_bytes(), "day.txt".as_ref());
    assert!(format!("{:#}", lines.next().unwrap().unwrap_err()).contains("ends in .csv"));
}
