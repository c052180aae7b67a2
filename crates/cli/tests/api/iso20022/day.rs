//! What each event in an instruction's life is answered with.

use std::time::Instant;

use serde_json::json;

use super::{Desk, FUND, Prowide, delivery, receipt, venue};
use crate::{TIMEOUT, open_day::issue};

#[tokio::test]
async fn trades_are_matched_settled_cancelled_and_stated_at_the_close() {
    let Some(prowide) = &mut Prowide::start() else { return };
    let venue = venue().await;
    let (seller, buyer) = (Desk::new(&venue, 1), Desk::new(&venue, 2));
    let cancel = json!({"write": "sese.020"});

    // The buyer names a cent too much, which is within the tolerance, after an amount that is not.
    let text = "../<b>&\"ü' ]]>";
    seller.send("a.xml", prowide.write(&delivery(text), json!({})));
    seller.expect(
        prowide,
        &[&format!("sese.024.001.12|TxId=S-{text}\n|CmonId={text}\n|AckdAccptd|Umtchd/Rsn/Cd/Cd=CMIS")],
    );
    buyer.send("a.xml", prowide.write(&receipt(text), json!({"amount": "4965.25"})));
    buyer.expect(prowide, &["Rjctd/Rsn/Cd/Cd=DMON|the other side has the amount 4956.25 EUR"]);
    buyer.send("a.xml", prowide.write(&receipt(text), json!({"amount": "4956.26"})));
    let settled = "sese.025.001.11|ISIN=DE0001102580|SttldQty/Qty/FaceAmt=5000\n|SttldAmt/Amt=4956.25 EUR|FctvSttlmDt/Dt/Dt=2028-01-14";
    buyer.expect(
        prowide,
        &["AckdAccptd|Mtchd|SttlmAmt/Amt=4956.26 EUR", &format!("{settled}|SttldAmt/CdtDbtInd=DBIT")],
    );
    seller.expect(prowide, &["Mtchd", &format!("{settled}|SttldAmt/CdtDbtInd=CRDT|ChrgsFees/Amt=0.99 EUR")]);
    seller.send("a.xml", prowide.write(&delivery(text), json!({"header": "again"})));
    seller.send("b.xml", prowide.write(&delivery(text), cancel.clone()));
    seller.expect(prowide, &["sese.027.001.07|Dnd/Rsn/Cd/Cd=DSET"]);

    // A cancellation that overtook its instruction, and then one that needs the other side's.
    seller.send("1.xml", prowide.write(&delivery("alone"), json!({"write": "sese.020", "header": "X-1"})));
    seller.send("2.xml", prowide.write(&delivery("alone"), json!({})));
    seller.send("3.xml", prowide.write(&delivery("held"), json!({"held": true})));
    let cancelled = ["sese.024|PrcgSts/Canc/Rsn/Cd/Cd=CANI", "sese.027|PrcgSts/Canc"];
    let accepted = ["S-alone|AckdAccptd", "S-held|AckdAccptd|Pdg/Rsn/Cd/Cd=PREA"];
    seller.expect(prowide, &[accepted[0], accepted[1], cancelled[0], "CxlReqRef=X-1|S-alone|PrcgSts/Canc"]);
    buyer.send("1.xml", prowide.write(&receipt("held"), json!({})));
    buyer.send("2.xml", prowide.write(&receipt("held"), cancel.clone()));
    buyer.expect(prowide, &["AckdAccptd|Mtchd", "sese.027|CxlReqRef=B-held|PdgCxl/Rsn/Cd/Cd=CONF"]);
    seller.send("4.xml", prowide.write(&delivery("held"), cancel.clone()));
    seller.expect(prowide, &["Mtchd", "CxlReqd", cancelled[0], cancelled[1]]);
    buyer.expect(prowide, &cancelled);

    // The seller has 4 units of the 10 at first.
    let fund = json!({"isin": FUND, "units": "10.000", "amount": "125", "partial": "PART"});
    seller.send("f.xml", prowide.write(&delivery("fund"), fund.clone()));
    seller.expect(prowide, &["AckdAccptd|SttlmQty/Qty/Unit=10\n"]);
    buyer.send("f.xml", prowide.write(&receipt("fund"), fund));
    let part = "PrtlSttlm=PAIN|SttldQty/Qty/Unit=4\n|RmngToBeSttldQty/Unit=6\n|SttldAmt/Amt=50.00 EUR";
    buyer.expect(prowide, &["AckdAccptd", part]);
    venue.apply(&[issue(3, 10, 6_500)]).await;
    let rest = "PrtlSttlm=PARC|SttldQty/Qty/Unit=6\n|PrevslySttldQty/Unit=4\n|SttldAmt/Amt=75.00 EUR";
    buyer.expect(prowide, &[rest]);
    seller.expect(prowide, &["Mtchd", part, rest]);

    // One day is closed, and the next is only left.
    let statements = |date: &str, account: u32, holdings: &str| {
        let empty = (account + 1..account + 10).map(|it| format!("SfkpgAcct/Id={it}\n|ActvtyInd=false"));
        let all = empty.chain([format!("SfkpgAcct/Id={account}\n|{holdings}")]);
        Vec::from_iter(all.map(|it| format!("semt.002.001.11|StmtDtTm/Dt={date}|{it}")))
    };
    let expect = |desk: &Desk, prowide: &mut Prowide, wanted: Vec<String>| {
        desk.expect(prowide, &Vec::from_iter(wanted.iter().map(String::as_str)))
    };
    let (sold, bought) = ("FaceAmt=9995000\n|Unit=0.5\n", "FaceAmt=5000\n|Unit=10\n");
    venue.apply(&[json!({"op": "close_day", "date": "2028-01-14"})]).await;
    expect(&seller, prowide, statements("2028-01-14", 10, sold));
    venue.apply(&[json!({"op": "set_date", "date": "2028-01-15"})]).await;
    venue.apply(&[json!({"op": "coupon", "asset": 2, "date": "2028-01-15", "outside": true})]).await;
    venue.apply(&[json!({"op": "set_date", "date": "2028-01-17"})]).await;
    expect(&seller, prowide, statements("2028-01-15", 10, sold));
    expect(
        &buyer,
        prowide,
        [statements("2028-01-14", 20, bought), statements("2028-01-15", 20, bought)].concat(),
    );

    // A delivery free of payment that is late over the coupon passes that on.
    seller.send("l.xml", prowide.write(&delivery("late"), json!({"amount": null})));
    seller.expect(prowide, &["AckdAccptd|Pmt=FREE"]);
    buyer.send("l.xml", prowide.write(&receipt("late"), json!({"amount": null})));
    buyer.expect(
        prowide,
        &["Mtchd", "Pmt=FREE|Othr/Amt=100.00 EUR|Othr/CdtDbtInd=CRDT|FctvSttlmDt/Dt/Dt=2028-01-17"],
    );
    seller.expect(prowide, &["Mtchd", "Othr/Amt=100.00 EUR|Othr/CdtDbtInd=DBIT"]);

    // Each side learns whose fault a fail is. The trade that is not yet due is none.
    let trades = [
        ("short", json!({"face": "99000000"})),
        ("poor", json!({"amount": "99000000000"})),
        ("early", json!({"date": "2028-01-18"})),
    ];
    trades.iter().for_each(|(name, it)| seller.send(name, prowide.write(&delivery(name), it.clone())));
    seller.expect(prowide, &["Umtchd"; 3]);
    trades.iter().for_each(|(name, it)| buyer.send(name, prowide.write(&receipt(name), it.clone())));
    buyer.expect(prowide, &["Mtchd"; 3]);
    seller.expect(prowide, &["Mtchd"; 3]);
    venue.apply(&[json!({"op": "close_day", "date": "2028-01-17"})]).await;
    for (desk, account, codes) in [(&seller, 10, ["LACK", "CMON"]), (&buyer, 20, ["CLAC", "MONY"])] {
        let fails = ["short", "poor"]
            .iter()
            .zip(codes)
            .map(|(name, code)| format!("CmonId={name}|Flng/Rsn/Cd/Cd={code}"));
        expect(desk, prowide, fails.chain(statements("2028-01-17", account, "ISIN")).collect());
    }
}

#[tokio::test]
async fn one_delivery_between_a_brokers_own_named_accounts_settles_once() {
    let Some(prowide) = &mut Prowide::start() else { return };
    let venue = venue().await;
    let desk = Desk::new(&venue, 1);
    std::fs::write(desk.dir.path().join("names.csv"), "name,account\nR&D,10\nCLIENT-7,11\n").unwrap();
    let own = json!({"account": "R&D", "other": "CLIENT-7", "amount": null});
    let (mut answers, began) = (Vec::new(), Instant::now());
    while answers.len() < 2 && began.elapsed() < TIMEOUT {
        desk.send("a.xml", prowide.write(&delivery("own"), own.clone()));
        assert!(desk.command().args(["--once", "--accounts", "names.csv"]).status().unwrap().success());
        answers.extend(desk.collect());
    }
    answers.sort();
    let [accepted, settled] = &Vec::from_iter(answers.iter().map(|it| prowide.read(&it.1).join("\n")))[..]
    else {
        panic!("{answers:?}")
    };
    assert!(accepted.contains("Mtchd") && settled.contains("SfkpgAcct/Id=R&D\n"), "{answers:?}");
    desk.expect(prowide, &[]);
    assert_eq!(venue.broker(1, 0).get("/v1/accounts/11").await.unwrap()["balances"]["2"], "500000");
}
