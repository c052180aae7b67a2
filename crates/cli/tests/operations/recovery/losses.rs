//! What is kept when disks are lost.

use std::io::Write;

use keelhaul_protocol::Role;

use super::*;
use crate::node;

#[test]
fn a_venue_comes_back_from_the_store_alone_with_all_that_was_anchored_and_again_later() {
    let (venue, mut last) = (Venue::new(), 0);
    for _ in 0..2 {
        let LastWords { anchored, .. } = venue.trade_and_die();
        venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
        let report = recover(&venue.dir, " --confirm");
        last = kept(&report);
        assert!(last >= anchored && anchored > 0 && report["certain_through"] == last);
        let conditions =
            ["backup", "snapshots", "tables", "ledger", "archive-1"].map(|it| condition(&report, it));
        assert_eq!(conditions, ["whole", "whole", "whole", "whole", "missing"]);
    }
    venue.check(last);
}

#[test]
fn nothing_is_lost_with_the_archives_while_the_sequencers_survive_and_the_store_lags() {
    let venue = Venue::new();
    let LastWords { acknowledged, .. } = venue.trade_and_die();
    venue.destroy(&ARCHIVES);
    // The newest piece of the backup is damaged, and so is one sequencer's newest file.
    for (folder, prefix) in [("store/backup/0/pieces", ""), ("data/sequencer-1/disk", "log-")] {
        let is_meant = |name: &str| name.starts_with(prefix) && !name.contains('#');
        let mut files = contents(&venue.path(folder)).into_keys();
        fs::write(
            files.rfind(|path| is_meant(&path.file_name().unwrap().to_string_lossy())).unwrap(),
            "rubbish",
        )
        .unwrap();
    }
    let report = venue.recover();
    assert!(
        kept(&report) >= acknowledged
            && report["certain_through"].as_u64() >= Some(acknowledged - REQUEST_SIZE as u64)
    );
    let conditions = ["backup", "data/sequencer-0", "data/sequencer-1"].map(|it| condition(&report, it));
    assert_eq!(conditions, ["damaged", "whole", "damaged"]);
    // The store now has all that only the sequencers had.
    venue.destroy(&SEQUENCERS);
    assert_eq!(venue.recover()["root"], report["root"]);
    venue.check(kept(&report));
}

/// The store has seen nothing, and the only other log ends sooner.
#[test]
fn the_last_requests_are_kept_from_a_log_with_an_old_entry_that_is_damaged_or_has_lost_its_header() {
    let venue = Venue::new();
    let mut cluster = venue.start();
    let connection = Connection::new(&cluster.manifest());
    fs::rename(venue.path("store"), venue.path("away")).unwrap();
    venue.submit(&connection, 5_000);
    let durable = |name| cluster.metric(node(name), "log_durable_index");
    let shared = SEQUENCERS.map(durable);
    until("all logs have that", || {
        SEQUENCERS.map(durable).iter().all(|own| shared.iter().all(|it| own >= it))
    });
    let filled = |path: PathBuf| (fs::read(&path).unwrap().iter().rposition(|&byte| byte != 0), path);
    let (length, old_file) =
        contents(&venue.path("data/sequencer-1/disk")).into_keys().map(filled).max().unwrap();
    cluster.kill(node("sequencer-2")).unwrap();
    let acknowledged = venue.submit(&connection, 1_000);
    drop(cluster);
    fs::rename(venue.path("away"), venue.path("store")).unwrap();
    venue.destroy(&[&ARCHIVES[..], &["sequencer-0"]].concat());

    let (mut bytes, middle) = (fs::read(&old_file).unwrap(), length.unwrap() / 2);
    for damaged in [middle..middle + 200, 0..512] {
        bytes[damaged].iter_mut().for_each(|byte| *byte ^= 1);
        fs::write(&old_file, &bytes).unwrap();
        let report = recover(&venue.dir, "");
        assert_eq!((kept(&report), condition(&report, "data/sequencer-1")), (acknowledged, "damaged"));
    }
    assert_eq!(kept(&venue.recover()), acknowledged);
    venue.check(acknowledged);
}

#[test]
fn folders_are_found_under_their_default_names_and_none_is_passed_over_in_silence() {
    let (venue, other) = (Venue::new(), Venue::new());
    drop(other.start());
    let cluster = venue.start();
    fs::rename(venue.path("store"), other.path("away")).unwrap();
    let acknowledged = venue.submit(&Connection::new(&cluster.manifest()), 5_000);
    drop(cluster);
    fs::rename(other.path("away"), venue.path("store")).unwrap();
    venue.destroy(&ARCHIVES);
    let places = ["config/sequencer-0.data", "data/sequencer-1.data", "sequencer-2.data"];
    for (name, place) in SEQUENCERS.into_iter().zip(places) {
        fs::rename(venue.path(&format!("data/{name}")), venue.path(place)).unwrap();
    }
    fs::rename(other.path("data/archive-0"), venue.path("data/archive-0")).unwrap();

    let report = venue.recover();
    assert_eq!((kept(&report), report["certain_through"].as_u64()), (acknowledged, Some(acknowledged)));
    assert!(places.iter().any(|place| condition(&report, place) == "whole"));
    assert!(places.iter().all(|place| condition(&report, place) != "not listed"));
    assert_eq!(condition(&report, "data/archive-0"), "unused");
    venue.check(acknowledged);
}

/// A leader that is cut off appends many requests, and the others commit one request in their place.
#[test]
fn an_overruled_tail_gives_way_to_a_newer_log_and_is_left_out_without_one() {
    const COMMON: usize = 3_000;
    const OVERRULED_REQUESTS: usize = 40;
    let (venue, mut deposed) = (Venue::new(), Venue::new());
    let settings = vec!["sequencer.election_ms=4000".to_owned()];
    let mut cluster = start(&venue.dir, Options { slot_ms: Some(SLOT_MS), settings, ..Options::default() });
    let at = |gateway: usize| {
        let manifest = cluster.manifest();
        Connection::new(&keelhaul_manifest::Manifest {
            gateways: vec![manifest.gateways[gateway].clone()],
            ..manifest
        })
    };
    let (stranded, connection) = (at(0), at(1));
    await_settlement(&connection, venue.submit(&connection, COMMON));
    let leader =
        connection.status().nodes.into_iter().find(|it| it.name.starts_with("sequencer") && it.leader);
    let leader = node(&leader.unwrap().name);
    let cut_off = [leader, node("gateway-0")];
    let others = cluster.nodes().into_iter().filter(|id| !cut_off.contains(id) && id.role <= Role::Sequencer);
    let links = others.flat_map(|a| cut_off.into_iter().flat_map(move |b| [(a, b), (b, a)]));
    let cuts =
        Vec::from_iter(links.map(|(from, to)| format!(r#"{{from = "{from}", to = "{to}"}}"#))).join(", ");
    let concerned = Vec::from_iter(cluster.nodes().into_iter().filter(|id| id.role <= Role::Sequencer));
    deposed.transactions.swap(COMMON, COMMON + 1);
    let stream = stranded.client.fresh_stream("desk", COMMON as u64 + 1);
    fs::rename(venue.path("store"), deposed.path("store")).unwrap();
    // A leader that hears no peer's clock appends for only 2 s. A busy disk can take as long over the syncs of `set_faults`.
    for id in &concerned {
        let mut config =
            fs::File::options().append(true).open(venue.path(&format!("config/{id}.toml"))).unwrap();
        config.write_all(format!("\n[faults]\ncuts = [{cuts}]\n").as_bytes()).unwrap();
    }
    let has_taken = |&id| fs::read_to_string(cluster.log_path(id)).unwrap().contains("reconfigured");
    until("the links are cut", || concerned.iter().all(has_taken));
    for transaction in &deposed.transactions[COMMON..][..OVERRULED_REQUESTS] {
        stranded.threads.block_on(async { stream.submit_then([transaction].into_iter().collect(), drop) });
        thread::sleep(REQUEST_PAUSE);
    }
    let durable = || cluster.metric(leader, "log_durable_index").unwrap();
    until("the old leader has them", || {
        durable() > cluster.metric(leader, "log_committed_index").unwrap() + 20.0
    });
    cluster.kill(node("gateway-0")).unwrap();
    cluster.kill(leader).unwrap();
    let acknowledged = venue.submit(&connection, REQUEST_SIZE);
    drop(cluster);
    venue.destroy(&ARCHIVES);
    copy(&deposed.path("store"), &venue.path("store"));
    ["plan.json", "data"].into_iter().for_each(|name| copy(&venue.path(name), &deposed.path(name)));

    assert_eq!(kept(&venue.recover()), acknowledged);
    venue.check(acknowledged);

    deposed.destroy(&SEQUENCERS.into_iter().filter(|name| node(name) != leader).collect::<Vec<_>>());
    let report = deposed.recover();
    assert!(kept(&report) == COMMON as u64 && report["certain_through"] == COMMON);
    assert!(report["left_out"][0]["stream"] == "desk" && report["left_out"][0]["first"] == COMMON + 1);
    assert_eq!(deposed.recover()["left_out"], report["left_out"], "a repeat lists them too");
    deposed.check(kept(&report));
}
