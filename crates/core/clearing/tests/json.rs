//! Parsing transactions: what is read, what is refused, and which field is blamed.

use keelhaul_clearing::{Amount, BrokerId, FeatureLevel, Malformed, Movement, Transaction, files, json};
use proptest::{prelude::*, sample::Index};

const BASIC: &str = include_str!("../../../../tests/vectors/basic.jsonl");
const TERMS: &str = include_str!("../../../../tests/vectors/terms.jsonl");
const EXTREMES: &str = include_str!("../../../../tests/vectors/extremes.jsonl");
const MALFORMED: &str = include_str!("../../../../tests/vectors/malformed.jsonl");
const LEVEL_2: &str = include_str!("../../../../tests/vectors/level-2.jsonl");
const LONG_COUPON: &str = include_str!("../../../../tests/vectors/level-2-long-coupon.jsonl");
const LEVEL_2_MALFORMED: &str = include_str!("../../../../tests/vectors/level-2.malformed.jsonl");
const LEVEL_4: &str = include_str!("../../../../tests/vectors/level-4.jsonl");
const LEVEL_4_MALFORMED: &str = include_str!("../../../../tests/vectors/level-4.malformed.jsonl");

fn parse(text: &str) -> Result<Transaction, Malformed> {
    json::parse(text.as_bytes(), None)
}

/// The field at fault, or `-` for the text as a whole. No vector is above level 4.
fn blamed(text: &str) -> String {
    let checked = parse(text).and_then(|it| it.check_level(FeatureLevel::FOURTH));
    checked.expect_err(text).field.unwrap_or("-".to_owned())
}

fn sweep(keep: &str) -> String {
    format!(r#"{{"keep":{keep},"by":1,"from":1,"to":2,"asset":3,"op":"sweep"}}"#)
}

fn group(members: &[&str]) -> String {
    format!(r#"{{"op":"atomic","by":1,"txs":[{}]}}"#, members.join(","))
}

fn assert_survives_writing(transaction: &Transaction) {
    for write in [json::write_noted, json::write_quoted] {
        let mut text = Vec::new();
        write(transaction, keelhaul_clearing::Note::None, &mut text);
        assert_eq!(json::parse(&text, None).as_ref(), Ok(transaction));
    }
}

#[test]
fn every_malformed_vector_is_refused_for_its_own_fault() {
    let expected = "- - op purpose seller by param asset amount amount keep units account by allowed cash_amount \
                    seller count count date maturity frequency symbol fee_bps txs txs[1].op wasm wasm wasm wasm wasm wasm \
                    cost_max band_bps days end_of_month dated day_count wasm";
    let expected: Vec<_> = expected.split(' ').collect();
    assert_eq!(MALFORMED.lines().map(blamed).collect::<Vec<_>>(), expected);
}

#[test]
fn every_malformed_vector_of_level_2_is_refused_for_its_own_fault() {
    let expected = "level account broker class broker frozen suspended forward limit limit broker coupon_hundredths \
        forward coupon_hundredths to to amount ref ref ref ref until until amount asset amount amount to seller quantity \
        cash_amount settle_date settle_date partial held price held seller ref seller items items items - items items \
        items[0].seller items[0].quantity items[0].by items[0].ref ref items record_date record_date rate rate rate \
        retire_ppm next first count count count cash_amount cash_amount cash_amount ref asset closed asset price price \
        fill_ppm count count txs[1].op txs[1].op txs[1].op items[0].ref";
    assert_eq!(Vec::from_iter(LEVEL_2_MALFORMED.lines().map(blamed)), Vec::from_iter(expected.split(' ')));
}

#[test]
fn every_malformed_vector_of_level_4_is_refused_for_its_own_fault() {
    let expected = "per per per extra extra outside date asset date date outside outside rate extra due due due date date \
        decimals decimals amount amount tolerance decimals tolerance decimals decimals txs[1].op reference reference reference \
        reference reference reference memo memo memo memo memo memo - memo txs[1].reference txs[0].memo items[0].reference";
    assert_eq!(Vec::from_iter(LEVEL_4_MALFORMED.lines().map(blamed)), Vec::from_iter(expected.split(' ')));
}

#[test]
fn level_3_refuses_each_operation_and_field_of_level_4_even_at_its_default() {
    for (fields, named) in [
        (r#""op":"declare","asset":1,"rate":1,"extra":false"#, "`extra`"),
        (r#""op":"declare","asset":1,"rate":1,"per":2,"extra":true"#, "`extra`"),
        (r#""op":"list_asset","asset":1,"symbol":"E","kind":"cash","decimals":0"#, "`decimals`"),
        (r#""op":"coupon","asset":1,"date":"2027-01-01""#, "`coupon`"),
        (r#""op":"track","asset":1,"due":"2027-01-01""#, "`track`"),
        (r#""op":"close_day","date":"2027-01-01""#, "`close_day`"),
        (r#""op":"set_decimals","asset":1,"decimals":2"#, "`set_decimals`"),
        (r#""op":"set_tolerance","asset":1,"amount":0"#, "`set_tolerance`"),
    ] {
        let transaction = parse(&format!(r#"{{"by":0,{fields}}}"#)).unwrap();
        let message = transaction.check_level(FeatureLevel::THIRD).unwrap_err().to_string();
        assert!(message.contains(named) && message.contains("`keelhaul activate 4`"), "{message}");
        assert_eq!(transaction.check_level(FeatureLevel::FOURTH), Ok(()));
    }
}

fn bond(more: &str) -> String {
    format!(
        r#"{{"op":"list_asset","by":0,"asset":2,"symbol":"B","kind":"bond","cash":1,"issuer":3,"price":9,"band_bps":5,
            "fee_bps":5,"coupon_bps":7,"frequency":2,"maturity":"2030-06-30","end_of_month":true,"day_count":"30_360"{more}}}"#
    )
}

#[test]
fn a_first_coupon_is_one_of_the_two_coupon_dates_after_the_dated_date() {
    let listing =
        |dated, first| bond(&format!(r#","coupon_hundredths":1,"dated":"{dated}","first_coupon":"{first}""#));
    for (dated, first) in
        [("2028-06-29", "2028-06-30"), ("2028-06-30", "2029-06-30"), ("2030-01-01", "2030-06-30")]
    {
        assert_survives_writing(&parse(&listing(dated, first)).unwrap());
    }
    for (dated, first) in [
        ("2028-06-30", "2028-06-30"),
        ("2028-06-29", "2029-06-30"),
        ("2028-07-01", "2028-12-30"),
        ("2030-01-01", "2030-12-31"),
    ] {
        assert_eq!(blamed(&listing(dated, first)), "first_coupon");
    }
    assert_eq!(blamed(&bond(r#","first_coupon":"2030-06-30""#)), "first_coupon");
}

#[test]
fn a_listing_names_its_issuer_at_either_level() {
    for more in ["", r#","coupon_hundredths":1"#] {
        assert!(parse(&bond(more)).unwrap().named_accounts().eq([(keelhaul_clearing::AccountId(3), 1)]));
    }
}

#[test]
fn level_1_refuses_a_new_operation_and_a_new_field_even_at_its_default() {
    let refusal =
        |text: &str, level| parse(text).unwrap().check_level(level).err().map(|fault| fault.to_string());
    assert_eq!(refusal(&bond(""), FeatureLevel::FIRST), None);
    for (text, named) in [
        (&*bond(r#","coupon_hundredths":0"#), "`coupon_hundredths`"),
        (r#"{"op":"cut_off","by":1,"asset":2}"#, "`cut_off`"),
    ] {
        let message = refusal(text, FeatureLevel::FIRST).unwrap();
        assert!(message.contains(named) && message.contains("`keelhaul activate 2`"), "{message}");
        assert_eq!(refusal(text, FeatureLevel::SECOND), None);
    }
}

#[test]
fn what_is_written_is_read_back_the_same() {
    [BASIC, TERMS, EXTREMES, LEVEL_2, LONG_COUPON, LEVEL_4]
        .into_iter()
        .flat_map(str::lines)
        .for_each(|line| assert_survives_writing(&parse(line).unwrap()));
}

#[test]
fn an_integer_is_digits_only_as_a_number_or_a_string() {
    let padded = format!("\"{}7\"", "0".repeat(50));
    let largest = Amount::MAX.0.to_string();
    for (text, value) in
        [("0", 0), ("\"007\"", 7), (&padded, 7), (r#""\u00317""#, 17), (&largest, Amount::MAX.0)]
    {
        let transaction = parse(&sweep(text)).unwrap();
        assert!(
            matches!(transaction.movements(), [Movement::Sweep { keep, .. }] if keep.0 == value),
            "{text}"
        );
    }
    let numbers = ["-0", "-1", "1.0", "1e3", "0E0", "9223372036854775808", "18446744073709551617"];
    let strings = ["", "+1", "-0", " 1", "1 ", "1_0", "0x1", "١", "18446744073709551617"]
        .map(|text| format!("\"{text}\""));
    let others = ["null", "true", "[]", "{}"];
    for text in numbers.into_iter().chain(others).chain(strings.iter().map(String::as_str)) {
        assert_eq!(blamed(&sweep(text)), "keep", "{text}");
    }
    assert!(parse(&sweep("007")).unwrap_err().to_string().contains("`keep`"));
}

#[test]
fn an_escaped_name_is_the_same_name() {
    assert!(parse(&sweep("1").replace("\"by\"", r#""b\u0079""#)).is_ok());
    assert_eq!(blamed(&sweep(r#"1,"b\u0079":1"#)), "by");
}

#[test]
fn nothing_may_follow_the_object() {
    assert_eq!(blamed(&format!("{} x", sweep("1"))), "-");
}

#[test]
fn by_may_be_left_out_only_where_there_is_a_default() {
    let (stated, unstated) = (sweep("1"), sweep("1").replace("\"by\":1,", ""));
    let by = |text: &str| json::parse(text.as_bytes(), Some(BrokerId(9))).unwrap().by;
    assert_eq!((by(&stated), by(&unstated)), (BrokerId(1), BrokerId(9)));
    assert_eq!(blamed(&unstated), "by");
}

#[test]
fn a_group_is_2_to_16_movements_without_by() {
    let member = r#"{"op":"redeem","account":1,"asset":2,"units":3}"#;
    for count in 0..20 {
        assert_eq!(parse(&group(&vec![member; count])).is_ok(), (2..=16).contains(&count), "{count}");
    }
    assert_eq!(blamed(&group(&[member, &sweep("1")])), "txs[1].by");
    assert_eq!(blamed(&group(&[member, &member.replace('3', "0")])), "txs[1].units");
    assert_eq!(blamed(&group(&[&group(&[member, member]), member])), "txs[0].op");
}

#[test]
fn a_range_may_end_at_the_last_id() {
    let open =
        |count| format!(r#"{{"op":"open_accounts","by":0,"first":4294967294,"count":{count},"broker":1}}"#);
    assert!(parse(&open(2)).is_ok());
    assert_eq!([blamed(&open(3)), blamed(&open(0))], ["count"; 2]);
}

#[test]
fn a_symbol_is_1_to_32_printable_characters() {
    let list =
        |symbol: &str| format!(r#"{{"op":"list_asset","by":0,"asset":1,"kind":"cash","symbol":"{symbol}"}}"#);
    for symbol in [" ", "~", r#"\"\\\/"#, &r"\u0041".repeat(32)] {
        assert_survives_writing(&parse(&list(symbol)).unwrap());
    }
    for symbol in ["", r"\t", r"\u007f", "é", &"A".repeat(33)] {
        assert_eq!(blamed(&list(symbol)), "symbol");
    }
}

#[test]
fn a_bad_transaction_in_a_list_does_not_hide_the_others() {
    let list = format!("[{},{},{}]", sweep("1"), sweep(r#"1,"memo":{"a":[1]}"#), sweep("2"));
    let drafts: Vec<json::Draft> = serde_json::from_str(&list).unwrap();
    let fine: Vec<_> = drafts.into_iter().map(|draft| draft.finish(None).is_ok()).collect();
    assert_eq!(fine, [true, false, true]);
}

#[test]
fn deep_nesting_is_refused_without_using_up_the_stack() {
    for opening in ["[", r#"{"txs":["#, r#"{"a":"#] {
        assert!(parse(&sweep(&opening.repeat(200_000))).is_err());
    }
}

#[test]
fn a_file_names_its_bad_line_and_field() {
    let file = format!("{0}\r\n\n{0}\n{1}", sweep("1"), sweep("-1"));
    let error = files::read_transactions(file.as_bytes()).find_map(Result::err).unwrap();
    assert!(error.to_string().starts_with("line 4: field `keep` "), "{error}");
}

/// Pieces that make a mutant likelier to get past the syntax.
const TOKENS: &[&str] = &[
    "",
    "0",
    "9",
    "\"",
    ",",
    "-",
    "null",
    "true",
    "[",
    "{}",
    r"\u0030",
    r"\ud800",
    "4294967295",
    "9223372036854775807",
    r#""by":1,"#,
    r#""count":1000,"#,
    r#""txs":[],"#,
    "A",
    "=",
];

proptest! {
    #![proptest_config(ProptestConfig::with_cases(90_000))]
    #[test]
    fn a_mutated_line_is_refused_or_is_json_that_survives_writing(
        line in any::<Index>(),
        edits in prop::collection::vec((any::<Index>(), 0..3usize, prop::sample::select(TOKENS), any::<u8>()), 1..4),
    ) {
        let lines: Vec<_> = [BASIC, MALFORMED, LEVEL_2, LEVEL_4].into_iter().flat_map(str::lines).collect();
        let mut text = line.get(&lines).as_bytes().to_vec();
        for (place, removed, token, byte) in edits {
            let start = place.index(text.len());
            let inserted = if byte % 5 == 0 { &[byte][..] } else { token.as_bytes() };
            text.splice(start..(start + removed).min(text.len()), inserted.iter().copied());
        }
        if let Ok(transaction) = json::parse(&text, None) {
            prop_assert!(serde_json::from_slice::<serde_json::Value>(&text).is_ok());
            assert_survives_writing(&transaction);
        }
    }
}

#[test]
fn the_error_for_a_file_of_another_form_names_the_cause() {
    let line = r#"{"op":"set_date_limit","by":0,"days":1}"#;
    for (file, cause) in [
        (format!("{line}\r{line}\r"), "A lone CR"),
        (format!("[{line},\n{line}]"), "no array"),
        (format!("{line},\n{line}"), "comma"),
        (line.replace(',', ",\n"), "one whole object on each line"),
        (format!("# Monday\n{line}"), r##"begins "# Monday""##),
        (format!("{line}\n\u{feff}{line}"), r#"begins "\u{feff}"#),
        (format!("{line}\r\n\x1a"), r#"begins "\u{1a}""#),
        (line.replace("limit", "limit\u{a0}"), r#"not a known operation: "set_date_limit\u{a0}""#),
    ] {
        let error = files::read_transactions(file.as_bytes()).find_map(Result::err).unwrap().to_string();
        assert!(error.contains(cause), "{error}");
    }
}
