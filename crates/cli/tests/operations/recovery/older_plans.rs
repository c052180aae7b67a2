//! A copy of `plan.json` from before a change that the store or the base ledger has seen.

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
    // An earlier release kept no such record.
    fs::remove_dir_all(venue.path("store/plan")).unwrap();
    let new_plan = fs::read(venue.path("plan.json")).unwrap();
    fs::write(venue.path("plan.json"), old_plan).unwrap();
    until("the store shows an accepted certificate", || {
        let rehearsal = recover_command(&venue.dir, "").output().unwrap();
        String::from_utf8_lossy(&[rehearsal.stdout, rehearsal.stderr].concat())
            .contains("before the venue had mirrors")
    });
    drop(cluster);
    let said = failure(&mut recover_command(&venue.dir, " --confirm --take-over"));
    assert!(said.contains("before the venue had mirrors") && !said.contains("stolen"), "{said}");
    fs::write(venue.path("plan.json"), new_plan).unwrap();
    assert_eq!(kept(&venue.recover()), 200);
}
