//! When a recovery fails, changing nothing.

use keelhaul_protocol::Role;

use super::*;

#[test]
fn it_refuses_to_contradict_the_ledger_and_changes_nothing() {
    let venue = Venue::new();
    venue.trade_and_die();
    let elsewhere = TempDir::new().unwrap();
    copy(&venue.path("store"), &elsewhere.path().join("store"));
    // Headers go ahead of bodies, and these are too large for the ledger to keep up with.
    let options = Options { slot_ms: Some(3_000), ..Options::default() };
    let mut running = start(&venue.dir, options);
    assert!(failure(&mut recover_command(&venue.dir, " --confirm")).contains("stop the venue"));
    let connection = Connection::new(&running.manifest());
    // Nothing is posted meanwhile, however slowly they are submitted.
    let posters = Vec::from_iter(running.topology().of(Role::Poster));
    posters.iter().for_each(|&id| running.kill(id).unwrap());
    let last = (0..50).map(|_| venue.submit(&connection, 8_000)).max();
    posters.iter().for_each(|&id| running.restart(id).unwrap());
    until("more is anchored than published", || Some(connection.status().anchored()) == last);
    drop(running);
    venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
    fs::remove_dir_all(venue.path("store")).unwrap();
    assert!(venue.recovery_fails().contains("cannot read the store"));
    copy(&elsewhere.path().join("store"), &venue.path("store"));
    assert!(venue.recovery_fails().contains("in the base ledger, but only those up to"));
}

#[test]
fn it_refuses_a_history_that_is_as_long_as_the_ledgers_but_another() {
    let (venue, mut other) = (Venue::new(), Venue::new());
    other.transactions.swap(100, 101);
    other.outcomes = Serial::new().execute_all(&other.transactions);
    other.trade_and_die();
    (0..2).for_each(|_| _ = venue.trade_and_die());
    for disk in LEDGERS.map(|name| format!("data/{name}/disk")) {
        fs::remove_dir_all(venue.path(&disk)).unwrap();
        fs::rename(other.path(&disk), venue.path(&disk)).unwrap();
    }
    assert!(venue.recovery_fails().contains("on the base ledger is not the one that survives here"));
}

#[test]
fn it_refuses_to_end_before_the_rows_that_the_store_shows_or_what_a_log_has_committed() {
    let (venue, saved) = (Venue::new(), TempDir::new().unwrap());
    drop(venue.start());
    copy(&venue.path("data"), &saved.path().join("empty"));
    venue.trade_and_die();
    // With no header on the ledger, only the tables and a pruned log remember that there was more.
    fs::rename(venue.path("data"), saved.path().join("full")).unwrap();
    fs::rename(saved.path().join("empty"), venue.path("data")).unwrap();
    venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
    fs::remove_dir_all(venue.path("store/backup")).unwrap();
    fs::remove_file(contents(&venue.path("store/transactions")).into_keys().next().unwrap()).unwrap();
    assert!(venue.recovery_fails().contains("in the tables, but only those up to 0"));

    fs::remove_dir_all(venue.path("store/transactions")).unwrap();
    assert!(venue.recovery_fails().contains("in the tables, but only those up to 0"));

    ["store/legs", "store/index"].into_iter().for_each(|it| fs::remove_dir_all(venue.path(it)).unwrap());
    fs::rename(saved.path().join("full/sequencer-0"), venue.path("data/sequencer-0")).unwrap();
    assert!(venue.recovery_fails().contains("data/sequencer-0 shows that the log was committed"));
}

/// A log notes that an entry is committed only when it writes a later one.
#[test]
fn it_refuses_to_drop_a_last_entry_that_most_logs_hold_though_a_gap_keeps_it_from_reading_them() {
    let (venue, away) = (Venue::new(), TempDir::new().unwrap());
    // A restart brings back the pruned entries of a file that is still in use, so the files are small.
    let settings = vec!["sequencer.segment_bytes=16384".to_owned()];
    drop(start(&venue.dir, Options { settings, ..Options::default() }));
    venue.trade_and_die();
    // With slots so long, no seal follows the last request.
    let cluster = start(&venue.dir, Options { slot_ms: Some(600_000), ..Options::default() });
    let connection = Connection::new(&cluster.manifest());
    until("every log is pruned", || {
        SEQUENCERS.iter().all(|it| connection.metric(it, "log_pruned_index") > 1)
    });
    let backed_up = venue.submit(&connection, REQUEST_SIZE);
    until("it is backed up", || connection.status().backed_up == backed_up);
    fs::rename(venue.path("store"), away.path().join("store")).unwrap();
    venue.submit(&connection, REQUEST_SIZE);
    drop(cluster);
    fs::rename(away.path().join("store"), venue.path("store")).unwrap();
    venue.destroy(&ARCHIVES);
    fs::remove_dir_all(venue.path("store/backup/0/snapshots")).unwrap();
    let pieces = contents(&venue.path("store/backup/0/pieces"));
    pieces.into_keys().take(20).try_for_each(fs::remove_file).unwrap();
    assert!(venue.recovery_fails().contains("shows that the log was committed"));
}

#[test]
fn it_refuses_a_plan_whose_signing_key_was_replaced_until_that_has_new_secrets_itself() {
    let venue = Venue::new();
    let rotate =
        || (0..3).for_each(|_| _ = keelhaul_node::rotate(venue.dir.path(), false, None, drop).unwrap());
    let settle = || {
        let cluster = venue.start();
        let connection = Connection::new(&cluster.manifest());
        let last = venue.submit(&connection, 100);
        until("all is final", || connection.status().r#final() == last);
        last
    };
    settle();
    let old_plan = fs::read(venue.path("plan.json")).unwrap();
    rotate();
    let last = settle();
    fs::write(venue.path("plan.json"), old_plan).unwrap();

    let before = contents(venue.dir.path());
    assert!(recover(&venue.dir, "")["warnings"][0].as_str().unwrap().contains("rotate"));
    assert!(failure(&mut recover_command(&venue.dir, " --confirm --take-over")).contains("rotate"));
    assert!(contents(venue.dir.path()) == before);
    rotate();
    assert_eq!(kept(&venue.recover()), last);
    venue.check(last);
}

#[test]
fn it_refuses_a_plan_whose_certificates_have_expired_until_they_are_renewed() {
    let venue = Venue::new();
    drop(start(&venue.dir, Options { tls: true, ..Options::default() }));
    let mut params = rcgen::CertificateParams::default();
    params.not_after = rcgen::date_time_ymd(2000, 1, 1);
    let expired = params.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap().pem();
    let own = keelhaul_node::Config::read(&venue.path("config/gateway-0.toml")).unwrap().tls.unwrap();
    let [own, expired] = [own.certificate, expired].map(|pem| Value::from(pem).to_string());
    let plan = fs::read_to_string(venue.path("plan.json")).unwrap();
    fs::write(venue.path("plan.json"), plan.replace(&own, &expired)).unwrap();

    assert!(venue.recovery_fails().contains("expired"));
    keelhaul_node::rotate(venue.dir.path(), true, None, drop).unwrap();
    venue.recover();
}
