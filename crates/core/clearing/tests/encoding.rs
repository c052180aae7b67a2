//! The canonical encoding of what the golden schemas cannot show: tagged fields, and the two older forms of them.

use keelhaul_clearing::{BrokerId, Operation, Packed, Transaction, files, json};

fn operation(fields: &str) -> Operation {
    json::parse(format!("{{{fields}}}").as_bytes(), Some(BrokerId::VENUE)).unwrap().operation
}

#[test]
fn tagged_fields_have_the_documented_bytes() {
    let declare = r#""op":"declare","asset":7,"rate":3"#;
    let cash = r#""op":"list_asset","asset":7,"symbol":"E","kind":"cash""#;
    let bond = r#""op":"list_asset","asset":7,"symbol":"E","kind":"bond","cash":1,"issuer":2,"price":3,"band_bps":4,
        "coupon_bps":5,"frequency":2,"maturity":"1970-01-07""#;
    for (start, more, bytes) in [
        (declare, "", &b"\x1a\x07\x03\0\0"[..]),
        (declare, r#","per":9"#, b"\x21\x07\x03\x09\0\0"),
        (declare, r#","extra":false"#, b"\x5a\x07\x03\0\0\x02\x01\0"),
        (declare, r#","per":9,"extra":true"#, b"\x5a\x07\x03\0\0\x04\0\x09\x01\x01"),
        (r#""op":"release","account":7,"ref":3"#, r#","asset":9"#, b"\x53\x07\x03\0\x02\0\x09"),
        (r#""op":"capture","account":7,"ref":3"#, r#","asset":9"#, b"\x54\x07\x03\0\x02\0\x09"),
        (
            r#""op":"settle","items":[{"seller":1,"buyer":2,"ref":3}]"#,
            r#","asset":9"#,
            b"\x58\x01\x01\x02\x03\0\x02\0\x09",
        ),
        (cash, "", b"\x04\x07\x01E\0"),
        (cash, r#","decimals":2"#, b"\x44\x07\x01E\0\x02\x01\x02"),
        (
            bond,
            r#","coupon_hundredths":9"#,
            b"\x0e\x07\x01E\x01\x01\x02\x03\x04\0\x01\x05\x02\x06\0\0\0\x09\0",
        ),
    ] {
        let operation = operation(&format!("{start}{more}"));
        assert_eq!(postcard::to_extend(&operation, Vec::new()).unwrap(), bytes, "{operation:?}");
        assert_eq!(postcard::from_bytes(bytes), Ok(operation));
    }
}

#[test]
fn a_tag_that_is_unknown_repeated_out_of_order_or_cut_short_is_refused() {
    for bytes in [
        &b"\x5a\x07\x03\0\0\x02\x02\0"[..],
        b"\x5a\x07\x03\0\0\x04\x01\x01\x01\x01",
        b"\x5a\x07\x03\0\0\x04\x01\x01\0\x09",
        b"\x5a\x07\x03\0\0\x01\x01",
        b"\x5a\x07\x03\0\0\x02\0\0",
        b"\x21\x07\x03\0\0\0",
        // Operations that have no tagged field, and numbers that no operation has.
        b"\x48\x07\x02\0\0",
        b"\x61\x07\x03\x09\0\0\x02\x01\x01",
        b"\x40\0\x01\x02\x03\x04\0",
        b"\x3f\0",
        b"\x88\x01\0",
    ] {
        assert!(postcard::from_bytes::<Operation>(bytes).is_err(), "{bytes:x?}");
    }
}

#[test]
fn every_transaction_of_the_vectors_is_decoded_as_it_was() {
    let level_2 = &include_bytes!("../../../../tests/vectors/level-2.jsonl")[..];
    for file in [level_2, include_bytes!("../../../../tests/vectors/level-4.jsonl")] {
        let transactions = Vec::from_iter(files::read_transactions(file).map(Result::unwrap));
        assert!(Packed::<Transaction>::from_iter(&transactions).iter().eq(transactions));
    }
}
