//! What `audit`, `prove` and `verify` conclude when they could not check everything.

use super::*;

fn assert_fails(output: Output, exit_code: i32, words: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(exit_code) && said.contains(words), "{output:?}");
}

#[test]
fn nothing_is_ok_or_proven_or_awaited_beyond_a_halt_whose_batch_was_never_published() {
    let (mut venue, workload) = (Venue::start(&["ledger.rewrite_one_in=0"]), workload());
    venue.submit(workload.setup());
    venue.wait_until_final();
    let transaction = workload.traffic().next().unwrap();
    let mut header = venue.next_batch(transaction.clone(), None).headers[0];
    header.results_hash = [6; 32];
    let (wrong, before) = (header.number.0, venue.ledger.standing().unwrap().tip.watermarks);
    (0..2).for_each(|index| venue.cluster.kill(NodeId { role: Role::Poster, index }).unwrap());
    venue.submit([transaction].into_iter());
    until("it is sealed", || venue.runtime.block_on(venue.client.batch(header.number)).is_ok());
    let nothing = BodyEncoder::new(CodecSegment { after: before.published, start: before.cursor });
    venue.sign_and_append(compose(&before, &[header], &nothing).unwrap());
    until("the referee has decided", || venue.ledger.verdict(header.number).unwrap().is_some());

    let audit = venue.json("audit", 2);
    assert!(audit["ok"] == false && audit["halted_batch"] == wrong, "{audit}");
    assert_eq!(venue.json(&format!("audit --batch {}", wrong - 1), 0)["ok"], true);

    let proof = venue.serial.prove(AccountId(7), AssetId(1));
    let amount = proof.verify(&header.root).unwrap().to_string();
    let proof = hex::encode(postcard::to_stdvec(&proof).unwrap());
    let claim = json!({"account": 7, "asset": 1, "amount": amount, "batch": wrong, "proof": proof});
    std::fs::write(venue.folder.path().join("proof.json"), claim.to_string()).unwrap();
    assert_fails(venue.run("verify proof.json"), 2, "proves nothing");
    assert_fails(venue.run("verify proof.json --final"), 2, "has halted the venue");
    assert!(
        venue.run(&format!("prove --account 7 --asset 1 --batch {} --final", wrong - 1)).status.success()
    );
}

#[test]
fn an_audit_whose_state_file_has_reached_the_batch_finds_the_same_again() {
    let mut venue = Venue::start(&[]);
    venue.submit(workload().setup());
    venue.wait_until_final();
    let [first, second] = [(); 2].map(|()| venue.json("audit --state audit.state --batch 1", 0));
    for field in ["batches", "transactions", "root"] {
        assert_eq!(first[field], second[field], "{field}");
    }
}

#[test]
fn a_result_that_cannot_be_printed_is_no_finding_against_the_venue() {
    let mut venue = Venue::start(&[]);
    venue.submit(workload().setup());
    venue.wait_until_final();
    assert!(venue.run("prove --account 7 --asset 1 --batch 1 --out proof.json").status.success());
    for arguments in [&["audit"][..], &["verify", "proof.json"]] {
        let mut command = Command::new(PROGRAM);
        command.current_dir(venue.folder.path()).args(arguments).args(["--cluster", "venue/cluster.json"]);
        command.stdout(std::fs::File::create("/dev/full").unwrap());
        assert_fails(command.output().unwrap(), 2, "cannot print");
    }
}

#[test]
fn prove_does_not_wait_for_a_batch_that_a_halted_venue_will_not_post() {
    let (mut venue, workload) = (Venue::start(&["ledger.rewrite_one_in=0"]), workload());
    venue.submit(workload.setup());
    venue.wait_until_final();
    let posters = [0, 1].map(|index| NodeId { role: Role::Poster, index });
    posters.iter().for_each(|&id| venue.cluster.kill(id).unwrap());
    venue.submit(workload.traffic().take(1));
    let watermarks = venue.ledger.standing().unwrap().tip.watermarks;
    venue.sign_and_append(Payload { headers: Vec::new(), watermarks, body: "not a body".into() });
    let wrong = watermarks.published.next_batch();
    until("the referee has decided", || venue.ledger.verdict(wrong).unwrap().is_some());
    posters.iter().for_each(|&id| venue.cluster.restart(id).unwrap());
    let output = venue.run("prove --item reserved/7/1 --cluster venue/cluster.json");
    assert_fails(output, 2, "has halted the venue");
}
