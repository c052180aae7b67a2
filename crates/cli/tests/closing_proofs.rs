//! Which moment a proof is of, on real processes.

mod common;

use std::{path::Path, process::Command};

use keelhaul_clearing::{Transaction, json};
use keelhaul_client::Client;
use keelhaul_node::{LocalCluster, Options};

const PROGRAM: &str = env!("CARGO_BIN_EXE_keelhaul");

#[test]
fn a_proof_of_a_dates_close_has_all_of_that_day_and_nothing_of_the_next() {
    let (dir, runtime) = (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let options = Options { slot_ms: Some(200), ..Options::default() };
    let cluster = LocalCluster::start(Path::new(PROGRAM), dir.path(), options).unwrap();
    let _context = runtime.enter();
    let client = Client::new(keelhaul_client::Options::of(&cluster.manifest())).unwrap();
    let issue = |amount: u32| format!(r#"{{"op":"issue","by":0,"asset":1,"first":0,"amount":{amount}}}"#);
    let set_date = |date: &str| format!(r#"{{"op":"set_date","by":0,"date":"{date}"}}"#);
    let lines = [
        set_date("2027-01-28"),
        r#"{"op":"list_asset","by":0,"asset":1,"symbol":"USD","kind":"cash"}"#.to_owned(),
        issue(1),
        set_date("2027-01-29"),
        issue(20),
        set_date("2027-01-29"),
        set_date("2027-01-01"),
        issue(300),
        set_date("2027-02-01"),
        issue(4000),
    ];
    // They are one request, which also ends more batches than executors keep roots for.
    let lines = lines.into_iter().chain((0..600).flat_map(|_| [set_date("2027-02-01"), issue(1)]));
    let request: Vec<Transaction> = lines.map(|line| json::parse(line.as_bytes(), None).unwrap()).collect();
    runtime.block_on(client.submit(request.iter().collect())).unwrap();
    common::until("all is final", || {
        runtime.block_on(client.status()).is_ok_and(|status| status.r#final() == request.len() as u64)
    });

    let store = format!("--snapshot=file://{}/store", dir.path().display());
    for (date, wanted) in [
        ("2027-01-27", "no batch ended at the close of 2027-01-27"),
        ("2027-01-28", "held 1 of asset 1 after transaction 3"),
        ("2027-01-29", "held 321 of asset 1 after transaction 8"),
        ("2027-01-31", "held 321 of asset 1 after transaction 8"),
        ("2027-02-01", "2027-02-01 has not closed"),
    ] {
        for snapshots in [None, Some(&store)] {
            let mut prove = Command::new(PROGRAM);
            prove.args(["prove", "--cluster=cluster.json", "--account=0", "--asset=1", "--date", date]);
            let output = prove.args(snapshots).current_dir(&dir).output().unwrap();
            let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            assert!(
                text.contains(wanted) && output.status.success() == wanted.starts_with("held"),
                "{date}: {text}"
            );
        }
    }
}

#[test]
fn after_a_close_day_a_proof_of_that_date_is_of_that_moment_or_is_refused() {
    let (dir, runtime) = (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let options = Options { slot_ms: Some(200), ..Options::default() };
    let cluster = LocalCluster::start(Path::new(PROGRAM), dir.path(), options).unwrap();
    let _context = runtime.enter();
    let mut options = keelhaul_client::Options::of(&cluster.manifest());
    options.on_refusal = keelhaul_client::OnRefusal::Retry;
    let client = Client::new(options).unwrap();
    let finalize = |lines: &[&str]| {
        let parse = |line| json::parse(format!(r#"{{"by":0,"op":{line}}}"#).as_bytes(), None).unwrap();
        let results = runtime.block_on(client.submit(lines.iter().map(parse).collect())).unwrap();
        assert!(results.iter().all(|(_, outcome)| outcome.status.name() == "ok"), "{results:?}");
        let last = results.last().unwrap().0.0;
        common::until("all is final", || {
            runtime.block_on(client.status()).is_ok_and(|it| it.r#final() >= last)
        });
    };
    let check = |date: &str| {
        for (what, wanted) in [
            ("--account=0 --asset=1", "held 9 of asset 1 after transaction 9"),
            ("--item=reservation/0/1", "held 2 of asset 1"),
            ("--item=reservation/0/2", "changed between the close"),
        ] {
            let mut prove = Command::new(PROGRAM);
            prove.args(["prove", "--cluster=cluster.json", "--date", date]).args(what.split(' '));
            let output = prove.current_dir(&dir).output().unwrap();
            let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            assert!(text.contains(wanted) && output.status.success() == wanted.starts_with("held"), "{text}");
        }
    };
    finalize(&[r#""set_date","date":"2027-01-29""#, r#""set_feature_level","level":4"#]);
    finalize(&[
        r#""list_asset","asset":1,"symbol":"USD","kind":"cash""#,
        r#""open_accounts","first":1,"broker":1"#,
        r#""issue","asset":1,"first":0,"amount":9"#,
        r#""reserve","account":0,"ref":1,"to":1,"asset":1,"amount":2"#,
        r#""reserve","account":0,"ref":2,"to":1,"asset":1,"amount":3"#,
        r#""close_day","date":"2027-01-29""#,
        r#""release","account":0,"ref":2"#,
    ]);
    check("2027-01-29");
    finalize(&[r#""release","account":0,"ref":1"#]);
    finalize(&[r#""set_date","date":"2027-02-01""#, r#""issue","asset":1,"first":0,"amount":50"#]);
    check("2027-01-29");
    check("2027-01-31");
}

#[test]
fn an_accounts_new_broker_gets_no_proof_from_before_the_move() {
    use keelhaul_clearing::{AccountId, AssetId};
    let (dir, runtime) = (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let cluster = LocalCluster::start(Path::new(PROGRAM), dir.path(), Options::default()).unwrap();
    let _context = runtime.enter();
    let mut options = keelhaul_client::Options::of(&cluster.manifest());
    options.on_refusal = keelhaul_client::OnRefusal::Retry;
    let venue = Client::new(options).unwrap();
    let submit = |line: &str| {
        let transaction = json::parse(line.as_bytes(), None).unwrap();
        runtime.block_on(venue.submit([transaction].iter().collect())).unwrap()[0].0
    };
    submit(r#"{"op":"set_feature_level","by":0,"level":2}"#);
    submit(r#"{"op":"list_asset","by":0,"asset":1,"symbol":"USD","kind":"cash"}"#);
    submit(r#"{"op":"open_accounts","by":0,"first":7,"broker":1}"#);
    for broker in 2..5 {
        let moved = submit(&format!(r#"{{"op":"set_account","by":0,"account":7,"broker":{broker}}}"#));
        let client = venue.with_key(&cluster.manifest().keys[&broker]);
        common::until("there is a proof", || {
            let proof = runtime.block_on(client.proof(AccountId(7), AssetId(1)));
            proof.map(|proof| assert!(proof.header.unwrap().last >= moved.0)).is_ok()
        });
    }
}

#[test]
fn open_items_are_proven_as_they_stood_and_a_file_that_says_otherwise_is_false() {
    let dir = tempfile::tempdir().unwrap();
    let options = Options { slot_ms: Some(200), ..Options::default() };
    let _cluster = LocalCluster::start(Path::new(PROGRAM), dir.path(), options).unwrap();
    let run = |words: &str| {
        let mut command = Command::new(PROGRAM);
        let output =
            command.args(words.split(' ')).arg("--cluster=cluster.json").current_dir(&dir).output().unwrap();
        (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    };
    let lines = r#"{"op":"set_feature_level","by":0,"level":2}
        {"op":"set_date","by":0,"date":"2027-01-04"}
        {"op":"open_accounts","by":0,"first":7,"broker":1}
        {"op":"list_asset","by":0,"asset":1,"symbol":"USD","kind":"cash"}
        {"op":"list_asset","by":0,"asset":2,"symbol":"F","kind":"fund","cash":1,"issuer":0,"price":1000000}
        {"op":"set_date","by":0,"date":"2027-01-05"}
        {"op":"set_asset","by":0,"asset":2,"forward":true}
        {"op":"issue","by":0,"asset":1,"first":7,"amount":1000}
        {"op":"reserve","by":1,"account":7,"ref":3,"to":0,"asset":1,"amount":100}
        {"op":"instruct","by":1,"seller":0,"buyer":7,"ref":4,"asset":2,"quantity":5,"settle_date":"2027-01-08"}
        {"op":"order","by":1,"account":7,"asset":2,"cash_amount":20}
        {"op":"cut_off","by":0,"asset":2}
        {"op":"set_date","by":0,"date":"2027-01-06"}
        {"op":"release","by":0,"account":7,"ref":3}"#;
    std::fs::write(dir.path().join("file"), lines).unwrap();
    assert!(run("submit file --stream day").1.contains("14 were ok"));
    for (item, wanted) in [
        ("reservation/7/3", "account 7 had no reservation 3 after transaction 14"),
        (
            "instruction/0/7/4",
            "5 of asset 2 left to deliver against 0 on 2027-01-08 (not in parts; agreed by the buyer,",
        ),
        (
            "orders/7/2",
            "no order in asset 2's open cycle, and an order to invest 20 and redeem 0 in a closed one",
        ),
        ("reserved/7/1 --date 2027-01-05", "had 120 of asset 1 reserved after transaction 12"),
        ("reservation/7/3 --date 2027-01-05", "held 100 of asset 1 for account 0"),
    ] {
        for (code, said) in [run(&format!("prove --out proof --item {item}")), run("verify proof")] {
            assert!(code == 0 && said.contains(wanted), "{item}: {said}");
        }
    }
    let proof = std::fs::read_to_string(dir.path().join("proof")).unwrap();
    for forged in [
        proof.replace("held 100", "held 900"),
        proof.replace("7/3", "7/4").replace("reservation 3", "reservation 4"),
    ] {
        std::fs::write(dir.path().join("forged"), forged).unwrap();
        assert_eq!(run("verify forged").0, 1);
    }
    for slip in ["--out absent/proof", "--out cluster.json", "--snapshot nowhere", "--bodies nowhere"] {
        let (code, said) = run(&format!("prove --item reserved/7/1 --date 2027-01-05 {slip}"));
        assert_eq!(code, 2, "{slip}: {said}");
    }
    // The venue had no row at all then.
    for (code, said) in [run("prove --out proof --item reserved/7/1 --date 2027-01-04"), run("verify proof")]
    {
        assert!(code == 0 && said.contains("had 0 of asset 1 reserved"), "{said}");
    }
    let mut forged: serde_json::Value =
        serde_json::from_slice(&std::fs::read(dir.path().join("proof")).unwrap()).unwrap();
    forged["batch"] = serde_json::from_str::<serde_json::Value>(&proof).unwrap()["batch"].take();
    std::fs::write(dir.path().join("forged"), forged.to_string()).unwrap();
    assert_eq!(run("verify forged").0, 1);
}

#[test]
fn a_proof_that_no_gateway_gives_is_not_called_false() {
    let dir = tempfile::TempDir::new().unwrap();
    drop(LocalCluster::start(Path::new(PROGRAM), dir.path(), Options::default()).unwrap());
    let words = "prove --account 0 --asset 1 --cluster cluster.json".split(' ');
    let output = Command::new(PROGRAM).args(words).current_dir(&dir).output().unwrap();
    assert_eq!(output.status.code(), Some(2), "{output:?}");
}
