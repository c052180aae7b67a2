//! Messages that cannot be taken, and files in every form.

use std::{
    fs::File,
    time::{Duration, SystemTime},
};

use serde_json::json;

use super::{Desk, Prowide, delivery, receipt, venue};

#[tokio::test]
async fn a_message_that_cannot_be_honoured_is_rejected_once_with_its_reason() {
    let Some(prowide) = &mut Prowide::start() else { return };
    let venue = venue().await;
    let desk = Desk::new(&venue, 1);
    let changed = [
        (json!({"common": null}), "=IIND|CmonId is missing"),
        (json!({"isin": "US0378331005"}), "=DSEC|no asset has this symbol"),
        (json!({"units": "5000"}), "=DQUA|must be a FaceAmt"),
        (json!({"face": "0"}), "=DQUA|above 0"),
        (json!({"amount": "4956.255"}), "=DMON|does not come out exactly"),
        (json!({"amount": "-1"}), "=DMON|must be digits"),
        (json!({"amount": "0.00"}), "=DMON|APMT needs"),
        (json!({"account": "21", "other": "10"}), "=SAFE|you do not carry"),
        (json!({"side": "RECE", "other": "11"}), "=ICAG|send only the DELI"),
        (json!({"other": "99"}), "=ICAG|unknown_account"),
        (json!({"date": "2031-01-02"}), "=DDAT|matured"),
        (json!({"partial": "PARQ"}), "=OTHR|PrtlSttlmInd must be PART or NPAR"),
        (json!({"linked": "S-0"}), "=OTHR|cannot be honoured|Lnkgs/Ref"),
        (json!({"write": "sese.020"}), "sese.027|=NRGN"),
    ];
    let edited = [
        ("\"EUR\"", "\"USD\"", "=DMON|paid for in EUR"),
        ("CRDT", "DBIT", "=DMON|must be CRDT"),
        ("TRAD<", "REPU<", "=SETR"),
        ("</sese:FaceAmt>", "</sese:FaceAmt><sese:FaceAmt>1</sese:FaceAmt>", "is repeated"),
        ("023.001.11", "023.001.02", "sese.023.001.02 is not supported"),
        ("<sese:Document", "<!DOCTYPE d [<!ENTITY e 'x'>]><sese:Document", "=NONREF|has a DOCTYPE"),
        (">20<", ">&e;<", "=NONREF|has an entity"),
        (">S-", ">S&#9;", "=NONREF|=REFE|no control character"),
        ("</sese:Pmt>", "</sese:Other>", "=NONREF|not well-formed"),
        (">20<", &format!(">{}20<", " ".repeat(300_000)), "=NONREF|larger than 256 KiB"),
        (">20<", &format!(">{}<", "<a>".repeat(50_000)), "=NONREF|nested too deeply"),
    ];
    let mut cases = Vec::new();
    for (changes, wanted) in changed {
        cases.push((prowide.write(&delivery(&cases.len().to_string()), changes), wanted));
    }
    for (old, new, wanted) in edited {
        cases.push((prowide.write(&delivery(&cases.len().to_string()), json!({})).replace(old, new), wanted));
    }
    let wanted = Vec::from_iter(cases.iter().map(|it| format!("PrcgSts/Rjctd|{}", it.1)));
    for wanted in [Vec::from_iter(wanted.iter().map(String::as_str)), Vec::new()] {
        cases.iter().enumerate().for_each(|(place, it)| desk.send(&format!("<{place}>\u{1}.xml"), &it.0));
        desk.expect(prowide, &wanted);
    }
    assert_eq!(venue.broker(1, 0).get("/v1/instructions").await.unwrap()["instructions"], json!([]));

    // Each form of one message is that message, and no beginning of it is taken for it.
    let xml = prowide.write(&delivery("ü&"), json!({}));
    let marked = format!("\u{feff}{}", xml.replace('\n', "\r\n"));
    let forms: [Vec<u8>; 5] = [
        xml.replace("sese:", "")
            .replace("xmlns:sese", "xmlns")
            .replace("&amp;", "<![CDATA[&]]><!-- -->")
            .into(),
        prowide.write(&delivery("ü&"), json!({"header": "H"})).into(),
        marked.replace("UTF-8", "UTF-16").encode_utf16().flat_map(u16::to_le_bytes).collect(),
        marked.replace("UTF-8", "UTF-16").encode_utf16().flat_map(u16::to_be_bytes).collect(),
        marked.into(),
    ];
    let slow = Desk::new(&venue, 1);
    for (form, bytes) in forms.iter().enumerate() {
        (0..bytes.len() - 5).for_each(|length| slow.send(&format!("{form}-{length}"), &bytes[..length]));
    }
    assert!(slow.command().arg("--once").output().unwrap().status.success());
    assert_eq!(slow.collect().into_iter().filter(|it| it.1.contains("NONREF")).collect::<Vec<_>>(), []);
    forms.iter().enumerate().for_each(|(form, bytes)| desk.send(&form.to_string(), bytes));
    desk.send("cut", &xml[..500]);
    desk.send(".taken/begun-again", &xml[..400]);
    desk.expect(prowide, &["TxId=S-ü&\n|AckdAccptd"]);
    let long_ago = SystemTime::now() - Duration::from_secs(61);
    File::open(desk.dir.path().join("in/cut")).unwrap().set_modified(long_ago).unwrap();
    desk.expect(prowide, &["=NONREF|the file ends early: cut"]);

    // Nothing disturbs the instruction that was accepted.
    desk.send("1", prowide.write(&delivery("ü&"), json!({"face": "6000"})));
    desk.send("2", prowide.write(&delivery("ü&"), json!({"tx": "another"})));
    desk.send("3", prowide.write(&delivery("ü&"), json!({"write": "sese.020", "account": "11"})));
    desk.expect(prowide, &["=REFE", "TxId=another|=IIND|already_exists", "sese.027|Rjctd|SfkpgAcct is not"]);
    let buyer = Desk::new(&venue, 2);
    buyer.send("1", prowide.write(&receipt("ü&"), json!({})));
    buyer.expect(prowide, &["Mtchd", "SttldQty/Qty/FaceAmt=5000\n"]);
}
