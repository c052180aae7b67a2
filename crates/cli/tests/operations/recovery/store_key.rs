//! A recovery across a rotation of the store's key.

use keelhaul_audit::{LedgerSource, Published};
use keelhaul_ledger_format::Notice;
use keelhaul_node::Config;
use keelhaul_protocol::{RequestId, Timestamp, settlement::BatchNumber};

use super::{holes::send_with_id, *};

#[test]
fn a_store_with_objects_of_two_keys_is_whole_to_any_plan_and_an_older_copy_needs_the_operators_word() {
    let venue = Venue::new();
    let cluster = venue.start();
    let (connection, old_plan) =
        (Connection::new(&cluster.manifest()), fs::read(venue.path("plan.json")).unwrap());
    await_settlement(&connection, venue.submit(&connection, 500));
    drop(cluster);
    copy(&venue.path("store"), &venue.path("earlier"));

    let cluster = venue.start();
    let (connection, mut last) = (Connection::new(&cluster.manifest()), 0);
    for step in 1..=3 {
        keelhaul(&venue.dir, "rotate --dir .");
        venue.submit(&connection, 100);
        crate::rotation::await_credentials(&cluster, step);
        last = venue.submit(&connection, 100);
    }
    await_settlement(&connection, last);
    drop(cluster);
    assert!(venue.path("store/keys/0.0").exists());
    venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
    let new_plan = fs::read(venue.path("plan.json")).unwrap();
    for plan in [old_plan, new_plan] {
        fs::write(venue.path("plan.json"), plan).unwrap();
        let report = recover(&venue.dir, "");
        assert_eq!((kept(&report), &report["bridged"]), (last, &serde_json::json!([])));
        assert_eq!(["backup", "tables"].map(|it| condition(&report, it)), ["whole"; 2]);
    }

    fs::remove_dir_all(venue.path("store")).unwrap();
    fs::rename(venue.path("earlier"), venue.path("store")).unwrap();
    assert!(venue.recovery_fails().contains("--accept-replaced-key"));
    assert_eq!(kept(&recover(&venue.dir, " --confirm --take-over --accept-replaced-key")), last);
    venue.check(last);
}

/// What an archive's file opens on the base ledger: the last transaction with an annex, and how many postscripts.
fn opened_with(file: &Config, cluster: &LocalCluster) -> (u64, usize) {
    let (keys, manifest) = (keelhaul_history::annex_keys(&file.open_store().unwrap()), cluster.manifest());
    let mut ledger =
        keelhaul_base_ledger::http::Client::new(&manifest.ledgers, manifest.ledger_authority()).unwrap();
    let mut published = Published::after(&mut ledger, BatchNumber(0)).unwrap().unwrap();
    let frames = std::iter::from_fn(|| published.next_frame(&mut ledger).unwrap());
    let last = frames.filter_map(|frame| keys.open(&frame.annex)).last().unwrap().span().end().0;
    let mut postscripts = Vec::new();
    ledger.read_notes(&mut |note| postscripts.extend(Notice::postscript(note))).unwrap();
    (last, postscripts.iter().filter(|sealed| !keys.open_postscript(sealed).is_empty()).count())
}

#[test]
fn a_replaced_key_opens_no_later_annex_and_any_plan_recovers_from_the_ledger_alone() {
    let venue = Venue::new();
    let cluster = venue.start();
    let connection = Connection::new(&cluster.manifest());
    let file = || Config::read(&venue.path("config/archive-0.toml")).unwrap();
    let (stolen, old_plan) = (file(), fs::read(venue.path("plan.json")).unwrap());
    copy(&venue.path("store/owner"), &venue.path("old-marks"));
    await_settlement(&connection, venue.submit(&connection, 500));
    let rotate = |steps: std::ops::RangeInclusive<usize>| {
        for step in steps {
            keelhaul(&venue.dir, "rotate --dir .");
            crate::rotation::await_credentials(&cluster, step);
        }
    };
    rotate(1..=3);
    let stolen_later = file();
    await_settlement(&connection, venue.submit(&connection, 50));
    rotate(4..=6);
    let old_id = RequestId::new(Timestamp::now().0 - 30 * 86_400_000, 1);
    assert_eq!(send_with_id(&cluster, old_id)["error"]["code"], "expired");
    await_settlement(&connection, venue.submit(&connection, 50));
    assert_eq!([&stolen, &stolen_later].map(|it| opened_with(it, &cluster)), [(500, 0), (550, 0)]);
    assert!(matches!(opened_with(&file(), &cluster), (600, 1..)));
    drop(cluster);

    // Only the ledger still knows of the rotations. The old plan must replace its signing key, and so catches up with one.
    venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
    fs::remove_dir_all(venue.path("store")).unwrap();
    fs::create_dir(venue.path("store")).unwrap();
    fs::rename(venue.path("old-marks"), venue.path("store/owner")).unwrap();
    fs::write(venue.path("plan.json"), old_plan).unwrap();
    (0..3).for_each(|_| _ = keelhaul(&venue.dir, "rotate --dir ."));
    let report = venue.recover();
    assert_eq!(report["bridged"], serde_json::json!([{"first": 1, "last": 600, "from_ledger": true}]));
    let cluster = venue.start();
    venue.check_running(&cluster, 600, "");
    let connection = Connection::new(&cluster.manifest());
    await_settlement(&connection, venue.submit(&connection, 100));
    assert_eq!([&stolen_later, &file()].map(|it| opened_with(it, &cluster).0), [550, 700]);
}

#[test]
fn the_archives_store_the_lists_of_a_retired_key_again() {
    let venue = Venue::new();
    let cluster = venue.start();
    let connection = Connection::new(&cluster.manifest());
    await_settlement(&connection, venue.submit(&connection, 100));
    for step in 1..=3 {
        keelhaul(&venue.dir, "rotate --dir .");
        crate::rotation::await_credentials(&cluster, step);
    }
    let lists = contents(&venue.path("store/keys"));
    let are_back = || {
        // An idle venue is checked less often.
        venue.submit(&connection, 1);
        lists.iter().all(|(path, hash)| fs::read(path).is_ok_and(|it| blake3::hash(&it) == *hash))
    };
    fs::write(venue.path("store/keys/0.1"), "damaged").unwrap();
    until("one copy is mended from the other", are_back);
    lists.keys().try_for_each(fs::remove_file).unwrap();
    until("both are mended from memory", are_back);
    drop(cluster);
    assert!(kept(&recover(&venue.dir, "")) > 100);
}
