//! The console through rewrites of the base ledger, stopped settlement and a halt.

use std::{fs, process::Command};

use keelhaul_audit::LedgerSource;
use keelhaul_base_ledger::http;
use keelhaul_ledger_format::{Kind, Payload, Signed, SigningKey};
use keelhaul_node::Options;
use keelhaul_protocol::{Role, ledger::Request, mirror::Publish};
use serde_json::Value;

use crate::{
    PROGRAM,
    console_answers::{Desk, payments},
    until,
};

impl Desk {
    /// Where a node's tile is on a phone, a tablet and a desk.
    fn places(&mut self) -> [Value; 3] {
        [375, 1_024, 1_440].map(|width| {
            self.browser.set_width(width);
            self.browser.evaluate("document.querySelector('#referee-0').getBoundingClientRect().y + scrollY")
        })
    }

    fn is_emergency(&mut self) -> bool {
        self.browser.evaluate("document.querySelector('.emergency #settlement.stopped') !== null") == true
    }

    /// Signs an entry that holds no batch, and challenges it.
    fn halt(&mut self) {
        let plan: Value =
            serde_json::from_slice(&fs::read(self.dir.path().join("plan.json")).unwrap()).unwrap();
        let key = SigningKey::derive(&hex::FromHex::from_hex(plan["store_key"].as_str().unwrap()).unwrap());
        let ledger = http::Client::new(&self.cluster.manifest().ledgers, None).unwrap();
        let mut ledger = ledger.with_token(self.cluster.ledger_token());
        let watermarks = ledger.standing().unwrap().tip.watermarks;
        let payload = Payload { headers: Vec::new(), watermarks, body: "not a body".into() };
        let entry =
            Signed { generation: Default::default(), kind: Kind::Batches, payload, certificate: None };
        let run = |words: &[&str]| {
            let mut command = Command::new(PROGRAM);
            command.args(words).arg("--json").arg("--cluster").arg(self.cluster.manifest_path());
            serde_json::from_slice::<Value>(&command.output().unwrap().stdout).unwrap_or_default()
        };
        // A rewrite may take the entry back.
        let wrong = until(|| {
            let tip = ledger.head().unwrap().tip();
            _ = ledger.ask(Request::Append(entry.clone().sign(&key, tip)));
            let audit = run(&["audit"]);
            audit["wrong_batch"].as_u64().ok_or(audit.to_string())
        });
        run(&["challenge", "--batch", &wrong.to_string()]);
    }
}

#[test]
fn stopped_settlement_and_a_halt_are_emergencies_that_move_no_button_and_a_rewrite_is_none() {
    let Some(mut desk) = Desk::open_with(&["ledger.rewrite_one_in=5"]) else { return };
    let last = until(|| {
        let last = desk.submit(payments(10, 1));
        (desk.texts("#rewrites") != ["0"]).then_some(last).ok_or("no rewrite".into())
    });
    desk.browser.see("#stage-final", |text| text.replace(',', "") == last.to_string());
    desk.browser.see_text("#health", "nodes healthy");
    let places = desk.places();
    assert!(!desk.is_emergency() && places.iter().all(Value::is_number));

    desk.kill(Role::Poster);
    desk.browser.see_text("#health", "Settlement has stopped: no poster is running");
    assert_eq!((desk.is_emergency(), desk.places()), (true, places.clone()));
    desk.browser.keep_picture("settlement-stopped");

    for poster in desk.cluster.nodes().into_iter().filter(|id| id.role == Role::Poster) {
        desk.cluster.restart(poster).unwrap();
    }
    desk.browser.see_text("#health", "nodes healthy");
    desk.halt();
    desk.browser.see_text("#health", "Halted");
    assert_eq!((desk.is_emergency(), desk.places()), (true, places));
    desk.browser.set_width(375);
    desk.browser.keep_picture("halted");
    assert_eq!(desk.browser.complaints, Vec::<Value>::new());
}

#[test]
fn the_alarm_stays_while_the_ledgers_are_up_but_not_ready() {
    let Some(mut desk) = Desk::open() else { return };
    desk.browser.see_text("#health", "nodes healthy");
    // After all have stopped, they wait for the last one.
    desk.kill(Role::Ledger);
    for name in ["ledger-0", "ledger-1"] {
        desk.cluster.restart(name.parse().unwrap()).unwrap();
        desk.browser.see_text(&format!("#{name} .work"), "not ready");
    }
    desk.browser.reload();
    desk.browser.see_text("#health", "Settlement has stopped: most of the base ledger");
    desk.cluster.restart("ledger-2".parse().unwrap()).unwrap();
    desk.browser.see_text("#health", "nodes healthy");
}

#[test]
fn a_wrong_batch_is_an_emergency_before_the_venue_has_halted() {
    let Some(mut desk) = Desk::open() else { return };
    desk.browser.see("#stage-final", |text| text == "3");
    desk.kill(Role::Sequencer);
    desk.halt();
    desk.browser.see_text(".emergency #health", "The referee has found batch");
}

#[test]
fn without_a_majority_the_end_is_unknown_and_only_the_venue_gets_advice() {
    let Some(mut desk) = Desk::open() else { return };
    desk.kill(Role::Sequencer);
    desk.browser.see_text("#health", "Restart every sequencer");
    desk.browser.see_text("#stage-sequenced", "unknown");
    desk.sign_in_as(1);
    assert!(!desk.browser.see_text("#health", "No majority").contains("Restart"));
    assert_eq!(desk.browser.complaints, Vec::<Value>::new());
}

#[test]
fn without_archives_the_recent_lists_are_marked_as_old() {
    let Some(mut desk) = Desk::open() else { return };
    desk.browser.see_text("#recent", "issue");
    desk.browser.see_text("#batches", "final");
    desk.kill(Role::Archive);
    desk.submit(payments(10, 1));
    desk.browser.see_text("#recent-problem", "Out of date");
    desk.browser.see_text("#batches-problem", "Out of date");
}

#[test]
fn a_shard_whose_copies_are_all_down_stops_settlement_at_once_and_the_executors_are_named() {
    let counts = [(Role::Executor, 3)].into();
    let Some(mut desk) = Desk::open_on(Options { counts, shards: Some(2), ..Options::default() }) else {
        return;
    };
    desk.browser.see_text("#health", "nodes healthy");
    for name in ["executor-0", "executor-2"] {
        desk.cluster.kill(name.parse().unwrap()).unwrap();
        desk.browser.see_text(&format!("#{name} .work"), "down");
        assert_eq!(desk.is_emergency(), name == "executor-2");
    }
    let alarm =
        "Settlement has stopped: executor-0 and executor-2 are down and no other executor has shard 0";
    assert_eq!(desk.texts("#health"), [alarm]);
    desk.browser.see_text("#drain", "not draining");
    for width in [360, 1_024, 1_280] {
        desk.browser.set_width(width);
        let cut = "(it => it.scrollHeight - it.clientHeight + it.scrollWidth - it.clientWidth)(document.querySelector('#health'))";
        assert_eq!(desk.browser.evaluate(cut), 0, "at a width of {width}");
    }
    // The archives notice much later, and are not blamed then either.
    desk.submit(payments(10, 1));
    (0..3).for_each(|it| _ = desk.browser.see_text(&format!("#archive-{it} .work"), "not ready"));
    assert_eq!(desk.texts("#health"), [alarm]);
    desk.cluster.restart("executor-2".parse().unwrap()).unwrap();
    desk.browser.see_text("#health", "Serving, with executor-0 down");
    assert_eq!(desk.browser.complaints, Vec::<Value>::new());
}

#[test]
fn too_few_mirrors_stop_settlement_only_where_nothing_is_published() {
    for publish in [Publish::Never, Publish::Overflow] {
        let options = Options { mirrors: Some(3), publish: publish.into(), ..Options::default() };
        let Some(mut desk) = Desk::open_on(options) else { return };
        desk.browser.see_text("#health", "nodes healthy");
        for name in ["mirror-0", "mirror-2"] {
            assert!(!desk.is_emergency());
            desk.cluster.kill(name.parse().unwrap()).unwrap();
            desk.browser.see_text(&format!("#{name} .work"), "down");
        }
        let said = desk.texts("#health").remove(0);
        assert_eq!(
            said.starts_with("Settlement has stopped: mirror-0 and mirror-2 are down"),
            publish == Publish::Never,
            "{said}"
        );
    }
}
