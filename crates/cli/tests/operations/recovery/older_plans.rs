//! A copy of `plan.json` from before a change that the store or the base ledger has seen.

use keelhaul_audit::LedgerSource;
use keelhaul_base_ledger::http::Client as LedgerClient;
use keelhaul_ledger_format::Watermarks;
use keelhaul_node::StoreChange;
use keelhaul_protocol::mirror::Publish;

use super::*;

fn options(mirrors: u16, publish: Option<Publish>) -> Options {
    Options { mirrors: Some(mirrors), publish, slot_ms: Some(SLOT_MS), ..Options::default() }
}

/// Trades with these options, stops, and gives the plan.
fn trade(venue: &Venue, options: Options) -> Vec<u8> {
    let cluster = start(&venue.dir, options);
    let connection = Connection::new(&cluster.manifest());
    await_settlement(&connection, venue.submit(&connection, 100));
    fs::read(venue.path("plan.json")).unwrap()
}

#[test]
fn a_plan_from_before_publish_never_publishes_nothing_unless_it_is_told_to() {
    let venue = Venue::new();
    let old_plans = [None, Some(Publish::Overflow)].map(|publish| trade(&venue, options(2, publish)));
    trade(&venue, options(2, Some(Publish::Never)));
    for plan in &old_plans {
        fs::write(venue.path("plan.json"), plan).unwrap();
        let said = venue.recovery_fails();
        assert!(said.contains("was given `--publish never`"), "{said}");
        let started = LocalCluster::start(Path::new(PROGRAM), venue.dir.path(), options(2, None));
        assert!(started.is_err_and(|it| it.to_string().contains("was given `--publish never`")));
    }
    fs::write(venue.path("store/plan/publish"), "always").unwrap();
    assert!(venue.recovery_fails().contains("plan/publish in the store is damaged"));

    trade(&venue, options(2, Some(Publish::Always)));
    assert_eq!(kept(&venue.recover()), 400);
}

#[test]
fn certificates_that_the_archives_accepted_show_a_plan_without_mirrors_to_be_old_and_no_key_to_be_stolen() {
    let venue = Venue::new();
    let old_plan = trade(&venue, options(0, None));
    let cluster = start(&venue.dir, options(2, Some(Publish::Never)));
    let connection = Connection::new(&cluster.manifest());
    await_settlement(&connection, venue.submit(&connection, 100));
    let new_plan = fs::read(venue.path("plan.json")).unwrap();
    fs::write(venue.path("plan.json"), old_plan).unwrap();
    until("the store shows an accepted certificate", || {
        // An earlier release kept no such record.
        _ = fs::remove_dir_all(venue.path("store/plan"));
        let rehearsal = recover_command(&venue.dir, "").output().unwrap();
        String::from_utf8_lossy(&[rehearsal.stdout, rehearsal.stderr].concat())
            .contains("before the venue had mirrors")
    });
    drop(cluster);
    _ = fs::remove_dir_all(venue.path("store/plan"));
    let said = failure(&mut recover_command(&venue.dir, " --confirm --take-over"));
    assert!(said.contains("before the venue had mirrors") && !said.contains("stolen"), "{said}");
    fs::write(venue.path("plan.json"), new_plan).unwrap();
    assert_eq!(kept(&venue.recover()), 200);
}

pub(super) fn tip(cluster: &LocalCluster) -> Watermarks {
    LedgerClient::new(&cluster.manifest().ledgers, None).unwrap().standing().unwrap().tip.watermarks
}

#[test]
fn nodes_keep_a_venue_private_on_the_files_of_an_older_plan_that_no_command_could_refuse() {
    let venue = Venue::new();
    let old_plans = [None, Some(Publish::Overflow)].map(|publish| trade(&venue, options(2, publish)));
    trade(&venue, options(2, Some(Publish::Never)));
    fs::write(venue.path("plan.json"), &old_plans[0]).unwrap();
    let mut rotation = Command::new(PROGRAM);
    let said = failure(rotation.args(["rotate", "--certificates", "--dir"]).arg(venue.dir.path()));
    assert!(said.contains("was given `--publish never`"), "{said}");
    let moving = Options {
        store: format!("file://{}", venue.path("second").display()).parse().ok(),
        store_change: Some(StoreChange::Move),
        ..options(2, None)
    };
    let started = LocalCluster::start(Path::new(PROGRAM), venue.dir.path(), moving);
    assert!(started.is_err_and(|it| it.to_string().contains("was given `--publish never`")));

    for plan in old_plans {
        fs::write(venue.path("plan.json"), plan).unwrap();
        fs::remove_dir_all(venue.path("store/plan")).unwrap();
        venue.destroy(&["mirror-0"]);
        let cluster = start(&venue.dir, options(2, None));
        let (connection, before) = (Connection::new(&cluster.manifest()), tip(&cluster));
        await_settlement(&connection, venue.submit(&connection, 100));
        assert_eq!(tip(&cluster).cursor, before.cursor);
        for mirror in cluster.manifest().nodes.iter().filter(|it| it.name.starts_with("mirror")) {
            let answer = crate::deployment::get(mirror, "/v1/bodies/1").unwrap();
            assert!(answer.contains("need an auditor's key"), "{answer}");
        }
        until("the record is mended", || venue.path("store/plan/publish").exists());
    }
}

#[test]
fn a_new_ledger_gets_certificates_for_a_private_past_and_bodies_for_what_followed() {
    let venue = Venue::new();
    trade(&venue, options(2, Some(Publish::Never)));
    trade(&venue, options(0, Some(Publish::Always)));
    fs::remove_dir_all(venue.path("data")).unwrap();
    let said = failure(&mut recover_command(&venue.dir, " --new-ledger --confirm"));
    assert!(said.contains("--mirrors 3"), "{said}");

    // It has no disks to start on, but writes the plan.
    assert!(LocalCluster::start(Path::new(PROGRAM), venue.dir.path(), options(3, None)).is_err());
    assert_eq!(kept(&recover(&venue.dir, " --new-ledger --confirm")), 200);
    let cluster = start(&venue.dir, options(3, None));
    await_settlement(&Connection::new(&cluster.manifest()), 200);
    let tip = tip(&cluster);
    let resumption = tip.certified.expect("the private batches are certified").resumption;
    assert_eq!((resumption.start.offset, resumption.after.seq), (0, Seq(100)));
    assert!(tip.cursor.offset > 0);
}

#[test]
fn a_new_ledger_gets_no_body_of_a_venue_with_mirrors_unless_a_record_says_that_it_was_public() {
    for has_record in [true, false] {
        let venue = Venue::new();
        trade(&venue, options(2, None));
        if !has_record {
            // An earlier release kept none.
            _ = fs::remove_dir_all(venue.path("store/plan"));
        }
        fs::remove_dir_all(venue.path("data")).unwrap();
        recover(&venue.dir, " --new-ledger --confirm");
        let cluster = start(&venue.dir, options(2, None));
        await_settlement(&Connection::new(&cluster.manifest()), 100);
        assert_eq!(tip(&cluster).cursor.offset > 0, has_record);
    }
}

#[test]
fn an_older_plan_that_makes_the_venue_private_again_is_the_newest_choice() {
    let venue = Venue::new();
    let private_plan = trade(&venue, options(2, Some(Publish::Never)));
    let public_plan = trade(&venue, options(2, Some(Publish::Always)));
    fs::write(venue.path("plan.json"), private_plan).unwrap();
    trade(&venue, options(2, None));
    fs::write(venue.path("plan.json"), public_plan).unwrap();
    assert!(venue.recovery_fails().contains("was given `--publish never`"));
}

#[test]
fn up_gives_a_plan_from_before_a_recovery_the_mode_and_the_store_that_recover_asks_for() {
    let venue = Venue::new();
    let old_plan = trade(&venue, options(2, None));
    venue.recover();
    copy(&venue.path("store"), &venue.path("second"));
    let later = || Options {
        store: format!("file://{}", venue.path("second").display()).parse().ok(),
        store_change: Some(StoreChange::Move),
        ..options(2, Some(Publish::Never))
    };
    trade(&venue, later());
    fs::write(venue.path("plan.json"), old_plan).unwrap();
    assert!(venue.recovery_fails().contains("--move-store"));
    let started = LocalCluster::start(Path::new(PROGRAM), venue.dir.path(), later());
    assert!(started.is_err_and(|it| it.to_string().contains("run `keelhaul recover --confirm`")));
    assert_eq!(kept(&venue.recover()), 200);
    trade(&venue, options(2, None));
}

#[test]
fn a_rotation_that_missed_the_store_still_shows_an_older_plan_once_the_ledger_is_lost() {
    let venue = Venue::new();
    let old_plan = trade(&venue, options(0, None));
    fs::rename(venue.path("store"), venue.path("away")).unwrap();
    for _ in 0..3 {
        // Each step warns of the store.
        Command::new(PROGRAM).args(["rotate", "--dir"]).arg(venue.dir.path()).output().unwrap();
    }
    fs::rename(venue.path("away"), venue.path("store")).unwrap();
    let new_plan = trade(&venue, options(0, None));
    fs::remove_dir_all(venue.path("data")).unwrap();
    fs::write(venue.path("plan.json"), old_plan).unwrap();
    let said = failure(&mut recover_command(&venue.dir, " --new-ledger --confirm"));
    assert!(said.contains("from before a `keelhaul rotate`"), "{said}");
    fs::write(venue.path("plan.json"), new_plan).unwrap();
    assert_eq!(kept(&recover(&venue.dir, " --new-ledger --confirm")), 200);
}

#[test]
fn a_plan_from_before_a_new_ledger_does_not_take_the_lost_one_for_a_witness() {
    let venue = Venue::new();
    let old_plan = trade(&venue, options(0, None));
    let lost = TempDir::new().unwrap();
    fs::rename(venue.path("data"), lost.path().join("data")).unwrap();
    recover(&venue.dir, " --new-ledger --confirm");
    trade(&venue, options(0, None));

    fs::remove_dir_all(venue.path("data")).unwrap();
    fs::create_dir(venue.path("data")).unwrap();
    LEDGERS.iter().for_each(|name| copy(&lost.path().join("data").join(name), &venue.path("data")));
    fs::write(venue.path("plan.json"), old_plan).unwrap();
    let said = failure(&mut recover_command(&venue.dir, " --confirm --accept-lost-ledger-entries"));
    assert!(said.contains("has replaced"), "{said}");
}

#[test]
fn the_record_of_a_ledger_from_before_a_move_to_an_empty_store_does_not_refuse_a_later_one() {
    let venue = Venue::new();
    let replace_ledger = || {
        fs::remove_dir_all(venue.path("data")).unwrap();
        recover(&venue.dir, " --new-ledger --confirm");
    };
    trade(&venue, options(0, None));
    replace_ledger();
    // The new store has only the name of the generation that moves there.
    recover(&venue.dir, " --confirm");
    trade(&venue, options(0, None));
    fs::remove_dir_all(venue.path("store")).unwrap();
    trade(&venue, Options { store_change: Some(StoreChange::Move), ..options(0, None) });
    replace_ledger();
    assert_eq!(kept(&recover(&venue.dir, "")), 300);
}
