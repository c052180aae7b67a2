//! Venues with mirrors.

use std::fs;

use keelhaul_protocol::mirror::Publish;

use super::*;

fn mirror(index: u16) -> NodeId {
    NodeId { role: Role::Mirror, index }
}

impl Venue {
    fn with_mirrors(publish: Publish, settings: &[&str]) -> Self {
        Self::start_with(Options { mirrors: Some(3), publish: Some(publish), ..Options::default() }, settings)
    }

    fn entry_of(&self, id: NodeId) -> keelhaul_manifest::NodeEntry {
        self.cluster.manifest().nodes.into_iter().find(|node| node.name == id.to_string()).unwrap()
    }

    fn assert_audit_holds_with(&mut self, bodies: &str) -> Value {
        self.wait_until_final();
        let audit = self.json(&format!("audit --state audit.state --bodies {bodies}"), 0);
        assert_eq!(audit["checked_transactions"], self.submitted);
        assert_eq!(audit["root"], hex::encode(self.serial.root()));
        audit
    }

    fn add_key(&self, request: &Value) -> Value {
        let manifest = self.cluster.manifest();
        let post = reqwest::blocking::Client::new().post(format!("{}/v1/keys", manifest.gateways[0]));
        let post = post.header("Idempotency-Key", keelhaul_client::new_id().to_string());
        lasting_answer(post.bearer_auth(&manifest.keys[&0]).json(request))
            .error_for_status()
            .unwrap()
            .json()
            .unwrap()
    }
}

fn status_of(url: &str, key: &str) -> u16 {
    lasting_answer(reqwest::blocking::Client::new().get(url).bearer_auth(key)).status().as_u16()
}

#[test]
fn an_overflow_is_certified_through_kills_and_rewrites_and_audited_from_a_refilled_mirror() {
    let budget = "gateway.backlog_budget_bytes=1000000";
    let (mut venue, workload) = (Venue::with_mirrors(Publish::Overflow, &[budget]), workload());
    let mut traffic = workload.traffic();
    venue.submit(workload.setup());
    venue.assert_audit_holds();
    let posters = [0, 1].map(|index| NodeId { role: Role::Poster, index });
    let status = |venue: &Venue| venue.runtime.block_on(venue.client.status()).unwrap();
    let included = |venue: &mut Venue| venue.ledger.standing().unwrap().included.watermarks;
    for round in 0..2 {
        let victims = [posters[0], posters[1], mirror(round)];
        venue.cluster.kill(mirror(round)).unwrap();
        let before = included(&mut venue).certified;
        // If one of the two mirrors that are left stalls, the backlog is rightly published, and another is needed.
        until("there is a certificate", || {
            venue.wait_until_final();
            posters.iter().for_each(|&id| venue.cluster.kill(id).unwrap());
            let stalled = included(&mut venue).published;
            until("the backlog overflows", || {
                venue.submit(traffic.by_ref().take(1000));
                status(&venue).backlog_bytes > 550_000
            });
            posters.iter().for_each(|&id| venue.cluster.restart(id).unwrap());
            until("settlement goes on", || included(&mut venue).published > stalled);
            included(&mut venue).certified != before
        });
        if round == 0 {
            venue.ledger.ask(Request::Rewrite(Rewrite { depth: 2, replace: true })).unwrap();
        }
        venue.wait_until_final();
        fs::remove_dir_all(venue.entry_of(mirror(round)).data_dir).unwrap();
        venue.cluster.restart(mirror(round)).unwrap();
        venue.cluster.wait_until_ready(&victims).unwrap();
        venue.submit(traffic.by_ref().take(1000));
    }
    let url = venue.entry_of(mirror(1)).url;
    let audit = venue.assert_audit_holds_with(&url);
    let holding: Value =
        lasting_answer(reqwest::blocking::Client::new().get(venue.entry_of(mirror(2)).url + "/v1/mirror"))
            .json()
            .unwrap();
    assert!(audit["mirror_keys"].as_array().unwrap().contains(&holding["key"]), "{audit}");
    let published = included(&mut venue).certified.unwrap().after.seq.0;
    assert_eq!(
        (status(&venue).published, status(&venue).certified),
        (Some(published), Some(venue.submitted))
    );
    let without_bodies = venue.run("audit");
    assert_eq!(without_bodies.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&without_bodies.stderr).contains("--bodies"), "{without_bodies:?}");
    until("the referee has checked it all", || status(&venue).checked == Some(venue.submitted));
    let paths = ["0", "1000000", "one", "1?hash=00", "1?colour=red"];
    assert_eq!(
        paths.map(|path| status_of(&format!("{url}/v1/bodies/{path}"), "")),
        [404, 404, 400, 400, 400]
    );
}

#[test]
fn a_private_venue_serves_bodies_only_to_auditors_and_is_rebuilt_from_a_mirror_that_runs_elsewhere() {
    let mut venue = Venue::with_mirrors(Publish::Never, &[]);
    venue.submit(workload().setup());
    let [key, revoked] = [(); 2].map(|()| venue.add_key(&json!({"auditor": true})));
    let (manifest, url) = (venue.cluster.manifest(), venue.entry_of(mirror(0)).url);
    let (body, key) = (format!("{url}/v1/bodies/1"), key["key"].as_str().unwrap());
    until("the mirror knows the keys", || status_of(&body, revoked["key"].as_str().unwrap()) == 200);
    venue.assert_audit_holds_with(&format!("{url} --key {key}"));
    assert_eq!(venue.ledger.standing().unwrap().tip.watermarks.cursor.offset, 0);
    for server in [&url, &manifest.gateways[0]] {
        let refusals = ["", &manifest.keys[&1]].map(|key| status_of(&format!("{server}/v1/bodies/1"), key));
        assert!(refusals.iter().all(|status| [401, 403].contains(status)), "{server}: {refusals:?}");
    }
    let revocation = format!("{}/v1/keys/{}", manifest.gateways[0], revoked["id"].as_str().unwrap());
    let answer =
        lasting_answer(reqwest::blocking::Client::new().delete(revocation).bearer_auth(&manifest.keys[&0]));
    // A revocation that had to be repeated finds no key.
    assert!([200, 404].contains(&answer.status().as_u16()), "{answer:?}");
    until("the mirror refuses a revoked key", || status_of(&body, revoked["key"].as_str().unwrap()) == 401);

    // All is lost but the ledger, and one mirror whose folder is not the venue's.
    let (dir, elsewhere) = (venue.folder.path().join("venue"), venue.folder.path().join("elsewhere"));
    let lost = || manifest.nodes.iter().filter(|node| node.role != Role::Ledger);
    lost().for_each(|node| venue.cluster.kill(node.name.parse().unwrap()).unwrap());
    fs::rename(venue.entry_of(mirror(0)).data_dir, &elsewhere).unwrap();
    std::os::unix::fs::symlink(&elsewhere, venue.entry_of(mirror(0)).data_dir).unwrap();
    venue.cluster.restart(mirror(0)).unwrap();
    fs::create_dir_all(dir.join("old-copy/mirror-0/disk")).unwrap();
    until("the mirror serves while the venue is down", || status_of(&body, key) == 200);
    assert_eq!(status_of(&body, revoked["key"].as_str().unwrap()), 401);
    let referee = NodeId { role: Role::Referee, index: 0 };
    fs::remove_dir_all(venue.entry_of(referee).data_dir).unwrap();
    venue.cluster.restart(referee).unwrap();
    let last = venue.ledger.standing().unwrap().tip.watermarks.anchored.batch.0;
    until("the referee has checked it all from the mirror", || {
        let metrics =
            reqwest::blocking::get(venue.entry_of(referee).url + "/metrics").and_then(|it| it.text());
        let is_done =
            |line: &str| line.starts_with("keelhaul_verified_batch") && line.ends_with(&format!(" {last}"));
        metrics.is_ok_and(|text| text.lines().any(is_done))
    });
    let history =
        ["backup", "index", "transactions", "legs", "snapshots"].map(|name| dir.join("store").join(name));
    for path in lost().map(|node| &node.data_dir).chain(&history).filter(|path| path.exists()) {
        fs::remove_dir_all(path).unwrap();
    }
    let rehearsal = Command::new(PROGRAM).args(["recover", "--json", "--dir"]).arg(dir).output().unwrap();
    assert!(rehearsal.status.success(), "{rehearsal:?}");
    let report: Value = serde_json::from_slice(&rehearsal.stdout).unwrap();
    assert_eq!(report["kept_through"].to_string().trim_matches('"'), venue.submitted.to_string());
}

#[test]
fn the_public_gets_a_body_that_is_larger_than_its_budget_at_the_port() {
    let venue = Venue::with_mirrors(Publish::Overflow, &[]);
    let entry = venue.entry_of(mirror(0));
    let mut body = vec![0; 70 << 20];
    blake3::Hasher::new().finalize_xof().fill(&mut body);
    let (hash, mut file) = (blake3::hash(&body), Vec::new());
    let contents = (b"annex".to_vec(), zstd::bulk::compress(&body, 1).unwrap());
    keelhaul_disk::record::append(&mut file, &postcard::to_stdvec(&contents).unwrap());
    fs::write(entry.data_dir.join(format!("disk/body-000000000009-{hash}")), &file).unwrap();
    for (path, expected) in [("bodies", body), ("body-files", file)] {
        let request = reqwest::blocking::Client::new().get(format!("{}/v1/{path}/9?hash={hash}", entry.url));
        assert!(lasting_answer(request).bytes().unwrap() == expected, "{path}");
    }
}
