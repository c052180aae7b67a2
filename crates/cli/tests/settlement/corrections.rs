//! Lifting a halt through the command line, as docs/operators/recovery-cases.md#lifting-a-halt says.

mod verdicts;

use keelhaul_ledger_format::{Certificate, Watermarks};

use super::*;

impl Venue {
    /// Stops the venue, recovers it with these flags, and starts it again. Gives the report.
    fn correct(&mut self, flags: &str) -> Value {
        let mut report = Value::Null;
        let recover = |program: &Path, dir: &Path| {
            let line = format!("recover --correct --confirm --take-over --folders current --json {flags}");
            let mut command = Command::new(program);
            command
                .args(line.split_whitespace())
                .arg("--dir")
                .arg(dir)
                .env("KEELHAUL_TEST_VENUE_IS_DEAD", "1");
            let output = command.output()?;
            assert!(output.status.success(), "{output:?}");
            Ok(serde_json::from_slice(&output.stdout).map(|it| report = it)?)
        };
        self.cluster.stop_for(recover).unwrap();
        // The sequencers may elect their leader before the ledgers do, and a request is refused until then.
        for id in self.cluster.topology().of(Role::Sequencer) {
            until("it holds the lease", || self.cluster.metric(id, "lease_held") == Some(1.0));
        }
        report
    }

    fn wait_until_halted(&self, batch: u64) {
        assert_eq!(self.json(&format!("challenge --batch {batch}"), 0)["upheld"], true);
        until("the venue halts", || {
            self.runtime.block_on(self.client.status()).is_ok_and(|it| it.halted.is_some())
        });
    }

    /// Submits a transaction, and has a false entry take the place of the one that would have carried it.
    fn submit_under(&mut self, transaction: Transaction, entry: Payload) -> u64 {
        let (posters, batch) =
            (Vec::from_iter(self.cluster.topology().of(Role::Poster)), entry.headers[0].number);
        posters.iter().for_each(|&id| self.cluster.kill(id).unwrap());
        self.submit([transaction].into_iter());
        until("it is sealed", || self.runtime.block_on(self.client.batch(batch)).is_ok());
        self.sign_and_append(entry);
        posters.iter().for_each(|&id| self.cluster.restart(id).unwrap());
        batch.0
    }
}

fn assert_corrects(reason: &str, forge: impl FnOnce(&mut Venue, Transaction) -> Payload) {
    let (mut venue, workload) = (Venue::start(&["ledger.rewrite_one_in=0"]), workload());
    let mut traffic = workload.traffic();
    venue.submit(workload.setup());
    venue.assert_audit_holds();
    let transaction = traffic.next().unwrap();
    let entry = forge(&mut venue, transaction.clone());
    let wrong = venue.submit_under(transaction, entry);
    venue.wait_until_halted(wrong);
    assert_eq!(venue.json("audit --state audit.state", 1)["reason"], reason);

    let report = venue.correct("");
    assert_eq!(report["correction"]["wrong"], json!({"batch": wrong, "reason": reason}));
    assert!(report["kept_through"] == venue.submitted && report["may_have_lost"] == "nothing", "{report}");
    venue.submit(traffic.take(100));
    venue.assert_audit_holds();
    let correction = venue.json("audit", 0)["corrections"][0].take();
    assert!(
        correction["wrong_batch"] == wrong && correction["generation"] == report["generation"],
        "{correction}"
    );
    assert_eq!(venue.json(&format!("challenge --batch {wrong}"), 0)["upheld"], false);
}

#[test]
fn a_signed_false_root_is_corrected() {
    assert_corrects("re-execution gives another state root", |venue, next| {
        venue.next_batch(next, Some([6; 32]))
    });
}

#[test]
fn a_signed_false_body_is_corrected() {
    assert_corrects("its transactions are not those that its header commits to", false_body);
}

/// An entry with the true header of this transaction's batch, and another's body.
fn false_body(venue: &mut Venue, next: Transaction) -> Payload {
    let (truth, mut forgery) =
        (venue.next_batch(next, None), venue.next_batch(workload().setup().next().unwrap(), None));
    (forgery.headers, forgery.watermarks.header_hash) = (truth.headers, truth.watermarks.header_hash);
    forgery
}

/// Forges the next batch's entry while only the ledgers run. `recover` must refuse, until it is given the remedy.
fn assert_recovery_refuses(
    forge: impl FnOnce(&mut Venue, Transaction) -> Signed,
    refusal: &str,
    remedy: impl Fn(u64) -> String,
) -> Venue {
    let (mut venue, workload) = (Venue::start(&["ledger.rewrite_one_in=0"]), workload());
    venue.submit(workload.setup());
    venue.wait_until_final();
    let watchers =
        [Role::Poster, Role::Referee].map(|role| Vec::from_iter(venue.cluster.topology().of(role)));
    watchers.concat().into_iter().for_each(|id| venue.cluster.kill(id).unwrap());
    let transaction = workload.traffic().next().unwrap();
    let forgery = forge(&mut venue, transaction.clone());
    let wrong = forgery.payload.headers[0].number;
    venue.submit([transaction].into_iter());
    until("it is sealed", || venue.runtime.block_on(venue.client.batch(wrong)).is_ok());
    let others = venue.cluster.nodes().into_iter().filter(|id| id.role != Role::Ledger);
    Vec::from_iter(others).into_iter().for_each(|id| venue.cluster.kill(id).unwrap());
    venue.append_signed(forgery);

    let recover = |program: &Path, dir: &Path| {
        let run = |flags: &str| {
            let line = format!("recover --confirm --take-over --folders current {flags}");
            let mut command = Command::new(program);
            command.args(line.split_whitespace()).arg("--dir").arg(dir);
            command.env("KEELHAUL_TEST_VENUE_IS_DEAD", "1").output().unwrap()
        };
        let refused = run("");
        assert!(String::from_utf8_lossy(&refused.stderr).contains(refusal), "{refused:?}");
        let corrected = run(&remedy(wrong.0));
        assert!(corrected.status.success(), "{corrected:?}");
        Ok(())
    };
    venue.cluster.stop_for(recover).unwrap();
    venue.submit(workload.traffic().skip(1).take(10));
    venue
}

#[test]
fn a_recovery_refuses_a_false_body_that_came_while_no_archive_or_referee_ran() {
    let forge = |venue: &mut Venue, next| Signed::batches(Default::default(), false_body(venue, next));
    assert_recovery_refuses(forge, "lacks the bodies that it claims", |_| "--correct".to_owned())
        .assert_audit_holds();
}

#[test]
fn a_recovery_refuses_a_certificate_in_a_venue_that_never_had_a_mirror() {
    let forge = |venue: &mut Venue, next| {
        let (before, Payload { headers, watermarks, .. }) =
            (venue.ledger.standing().unwrap().tip.watermarks, venue.next_batch(next, None));
        let Watermarks { anchored, header_hash, .. } = watermarks;
        let watermarks = Watermarks { anchored, header_hash, ..before }.certifying(anchored);
        let mut certificate = Certificate::blank(&headers[0], 3);
        for key in [1, 2, 3].map(|seed| SigningKey::from_seed(&[seed; 32])) {
            certificate.signatures.insert(key.public(), key.vouch_for(&headers[0]));
        }
        let payload = Payload { headers, watermarks, body: Default::default() };
        Signed { certificate: Some(certificate), ..Signed::batches(Default::default(), payload) }
    };
    let mut venue =
        assert_recovery_refuses(forge, "never had a mirror", |batch| format!("--correct --disown {batch}"));
    venue.wait_until_final();
    assert!(venue.ledger.standing().unwrap().tip.watermarks.certified.is_none());
    let generation = venue.json("audit", 1)["corrections"][0]["generation"].take();
    let accepting = format!("audit --accept-correction {}", generation.as_str().unwrap());
    assert_eq!(venue.json(&accepting, 0)["root"], hex::encode(venue.serial.root()));
}

#[test]
fn archives_with_empty_disks_do_not_believe_a_false_body_that_is_final() {
    let (mut venue, workload) = (Venue::start(&["ledger.rewrite_one_in=0"]), workload());
    venue.submit(workload.setup());
    venue.wait_until_final();
    let (topology, true_final) = (venue.cluster.topology(), venue.submitted);
    topology.of(Role::Referee).for_each(|id| venue.cluster.kill(id).unwrap());
    let transaction = workload.traffic().next().unwrap();
    let forgery = false_body(&mut venue, transaction.clone());
    venue.submit_under(transaction, forgery);
    for count in [1, 3] {
        let archives = Vec::from_iter(topology.of(Role::Archive).take(count));
        archives.iter().for_each(|&id| venue.cluster.wipe(id).unwrap());
        let log = venue.cluster.log_path(archives[0]);
        let findings = || std::fs::read_to_string(&log).unwrap().matches("lacks the bodies").count();
        let before = findings();
        archives.iter().for_each(|&id| venue.cluster.restart(id).unwrap());
        until("it finds the entry false", || {
            let shown = venue.runtime.block_on(venue.client.status()).map_or(0, |it| it.r#final());
            assert!(shown <= true_final, "{count} empty archives made a false entry final");
            findings() > before
        });
    }
}

#[test]
fn a_venue_whose_plan_was_stolen_replaces_its_signing_key_and_disowns_the_thiefs_batch() {
    let (mut venue, workload) = (Venue::start(&["ledger.rewrite_one_in=0"]), workload());
    let mut traffic = workload.traffic();
    venue.submit(workload.setup());
    venue.wait_until_final();
    let stolen_key = venue.json("audit", 0)["archives_key"].take();
    let payment = venue.next_batch(traffic.next().unwrap(), None);
    let forged = payment.headers[0].number.0;
    venue.sign_and_append(payment);
    assert_eq!(venue.json("audit --state audit.state", 0)["batches"], forged);

    for step in 1..=3 {
        keelhaul_node::rotate(&venue.folder.path().join("venue"), false, None, drop).unwrap();
        let log = |id| std::fs::read_to_string(venue.cluster.log_path(id)).unwrap();
        let has_taken = |id| log(id).matches("took new credentials").count() == step;
        until("every node has taken its file", || venue.cluster.nodes().into_iter().all(has_taken));
    }
    until("the new key is published", || venue.json("audit", 0)["archives_key"] != stolen_key);
    let report = venue.correct(&format!("--disown {forged}"));
    assert_eq!(report["kept_through"], venue.submitted);
    assert_eq!(venue.ledger.published_key().unwrap().unwrap().replaced.len(), 1);
    venue.submit(traffic.take(100));
    venue.wait_until_final();

    assert_eq!(venue.json("audit", 1)["corrections"][0]["judgement"], "disowning");
    let accepting =
        format!("audit --state audit.state --accept-correction {}", report["generation"].as_str().unwrap());
    assert_eq!(venue.json(&accepting, 0)["root"], hex::encode(venue.serial.root()));
}
