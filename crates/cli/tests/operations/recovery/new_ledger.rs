//! `recover --new-ledger`: a venue that has only its store and its plan left.

use super::*;
use crate::process::Running;

/// The exit code of an audit, its JSON and what else it says.
fn audit(dir: &Path, flags: &str) -> (i32, Value, String) {
    let words = format!("audit --cluster cluster.json --json{flags}");
    let output = Command::new(PROGRAM).args(words.split(' ')).current_dir(dir).output().unwrap();
    let line = serde_json::from_slice(&output.stdout).unwrap_or_default();
    (output.status.code().unwrap(), line, String::from_utf8(output.stderr).unwrap())
}

fn accepting(report: &Value) -> String {
    format!(" --accept-correction {}", report["generation"].as_str().unwrap())
}

#[test]
fn a_pruned_history_goes_onto_a_new_ledger_unchanged_but_only_when_asked_for() {
    let venue = Venue::new();
    let LastWords { anchored, .. } = venue.trade_and_die();
    let cluster = venue.start();
    until("something is final", || audit(venue.dir.path(), " --state saved").1["batches"].as_u64() > Some(0));
    drop(cluster);
    let refusal = || failure(&mut recover_command(&venue.dir, " --new-ledger --confirm"));
    assert!(refusal().contains("holds entries, so it is not lost"));
    fs::rename(venue.path("data/ledger-0"), venue.path("old-ledger")).unwrap();
    fs::copy(venue.path("config/ledger-0.toml"), venue.path("old-ledger.toml")).unwrap();
    fs::remove_dir_all(venue.path("data")).unwrap();
    assert!(venue.recovery_fails().contains("give --new-ledger"));

    let before = contents(venue.dir.path());
    let rehearsal = recover(&venue.dir, " --new-ledger");
    assert!(contents(venue.dir.path()) == before, "a rehearsal changes nothing");
    let report = recover(&venue.dir, " --new-ledger --confirm");
    assert!(kept(&report) >= anchored && kept(&report) == kept(&rehearsal));
    assert_eq!(report["may_have_lost"], "revocations");

    let mut cluster = venue.start();
    await_settlement(&Connection::new(&cluster.manifest()), kept(&report));
    let (code, line, said) = audit(venue.dir.path(), " --state saved");
    assert!(code == 1 && line["ok"] == false && said.contains("history is unchanged"), "{said}");
    assert_eq!(line["corrections"][0]["generation"], report["generation"]);
    let (code, line, _) = audit(venue.dir.path(), &accepting(&report));
    assert_eq!((code, &line["root"]), (0, &report["root"]));
    venue.check_running(&cluster, kept(&report), &accepting(&report));

    // A poster turns to another replica only if its own is silent.
    LEDGERS.into_iter().for_each(|name| cluster.kill(crate::node(name)).unwrap());
    let words = "node --config config/ledger-0.toml --data-dir old-ledger".split(' ');
    assert!(failure(Command::new(PROGRAM).args(words).current_dir(&venue.dir)).contains("has replaced"));

    // With its old file it starts, but neither a node nor a recovery believes it.
    let words = "node --config old-ledger.toml --data-dir old-ledger --log-file old-ledger.log".split(' ');
    let woken = Running::start(Command::new(PROGRAM).args(words).current_dir(&venue.dir));
    let log = cluster.log_path(crate::node("poster-0"));
    until("a poster refuses it", || fs::read_to_string(&log).unwrap().contains("differ in `ledger_name`"));
    drop((woken, cluster));
    venue.destroy(&LEDGERS);
    fs::rename(venue.path("old-ledger"), venue.path("data/ledger-0")).unwrap();
    assert!(venue.recovery_fails().contains("has replaced"));
}

#[test]
fn a_saved_audit_shows_that_the_new_ledger_was_made_from_an_old_copy_of_the_store() {
    let venue = Venue::new();
    let trade = || {
        let cluster = venue.start();
        let connection = Connection::new(&cluster.manifest());
        await_settlement(&connection, venue.submit(&connection, 100));
        cluster
    };
    drop(trade());
    copy(&venue.path("store"), &venue.path("earlier"));
    let cluster = trade();
    assert_eq!(audit(venue.dir.path(), " --state saved").0, 0);
    drop(cluster);
    ["data", "store"].into_iter().for_each(|name| fs::remove_dir_all(venue.path(name)).unwrap());
    fs::rename(venue.path("earlier"), venue.path("store")).unwrap();
    let report = recover(&venue.dir, " --new-ledger --confirm");

    let (cluster, saved) = (venue.start(), fs::read(venue.path("saved")).unwrap());
    let connection = Connection::new(&cluster.manifest());
    // At first the new ledger lacks the batch, and then it has another of that number.
    for count in [None, Some(150)] {
        await_settlement(&connection, count.map_or(100, |count| venue.submit(&connection, count)));
        let (code, line, said) = audit(venue.dir.path(), &format!(" --state saved{}", accepting(&report)));
        assert!(code == 1 && line["ok"] == false && said.contains("history has changed"), "{said}");
    }
    assert!(fs::read(venue.path("saved")).unwrap() == saved, "the evidence stays");
}

#[test]
fn a_mirror_shows_that_a_new_ledger_would_be_made_from_an_old_copy_of_the_store() {
    let venue = Venue::new();
    let trade = || {
        let publish = Some(keelhaul_protocol::mirror::Publish::Never);
        let cluster = start(
            &venue.dir,
            Options { mirrors: Some(2), publish, slot_ms: Some(SLOT_MS), ..Options::default() },
        );
        let connection = Connection::new(&cluster.manifest());
        await_settlement(&connection, venue.submit(&connection, 100));
    };
    trade();
    copy(&venue.path("store"), &venue.path("earlier"));
    trade();
    venue.destroy(&[SEQUENCERS, ARCHIVES, LEDGERS].concat());
    assert_eq!(kept(&recover(&venue.dir, " --new-ledger")), 200);
    fs::remove_dir_all(venue.path("store")).unwrap();
    fs::rename(venue.path("earlier"), venue.path("store")).unwrap();
    let said = failure(&mut recover_command(&venue.dir, " --new-ledger --confirm"));
    assert!(said.contains("this store is an old copy"), "{said}");
    assert_eq!(kept(&recover(&venue.dir, " --new-ledger --accept-lost-ledger-entries --confirm")), 100);
}

#[test]
fn a_plan_that_accepts_replaced_secrets_is_refused_though_the_ledger_that_knew_of_it_is_lost() {
    let venue = Venue::new();
    let plan = || fs::read(venue.path("plan.json")).unwrap();
    let rotate = || _ = keelhaul(&venue.dir, "rotate --dir .");
    drop(venue.start());
    let old_plans = [(); 3].map(|()| (plan(), rotate()).0);
    let cluster = venue.start();
    let connection = Connection::new(&cluster.manifest());
    await_settlement(&connection, venue.submit(&connection, 100));
    drop(cluster);
    fs::remove_dir_all(venue.path("data")).unwrap();
    let assert_refuses = |flags: &str| {
        for old_plan in &old_plans {
            fs::write(venue.path("plan.json"), old_plan).unwrap();
            let before = contents(venue.dir.path());
            let said = failure(&mut recover_command(&venue.dir, flags));
            assert!(said.contains("from before a `keelhaul rotate`"), "{said}");
            assert!(contents(venue.dir.path()) == before);
        }
    };
    let newest = plan();
    assert_refuses(" --new-ledger --confirm");
    fs::write(venue.path("plan.json"), newest).unwrap();
    recover(&venue.dir, " --new-ledger --confirm");
    // The new ledger has never seen the replaced key.
    assert_refuses(" --confirm");

    fs::remove_dir_all(venue.path("data")).unwrap();
    fs::write(venue.path("plan.json"), &old_plans[0]).unwrap();
    (0..3).for_each(|_| rotate());
    let report = recover(&venue.dir, " --new-ledger --confirm");
    venue.check_running(&venue.start(), 100, &accepting(&report));
}

#[test]
fn a_plan_that_accepts_replaced_secrets_is_refused_after_a_move_to_an_empty_store() {
    let venue = Venue::new();
    let plan = || serde_json::from_slice::<Value>(&fs::read(venue.path("plan.json")).unwrap()).unwrap();
    drop(venue.start());
    let [_, _, mut old_plan] = [(); 3].map(|()| (plan(), keelhaul(&venue.dir, "rotate --dir .")).0);
    fs::remove_dir_all(venue.path("store")).unwrap();
    let store_change = Some(keelhaul_node::StoreChange::Move);
    let cluster = start(&venue.dir, Options { store_change, ..Options::default() });
    let connection = Connection::new(&cluster.manifest());
    await_settlement(&connection, venue.submit(&connection, 100));
    drop(cluster);
    fs::remove_dir_all(venue.path("data")).unwrap();

    // So it is once `init` has told it of the move.
    old_plan["store_id"] = plan()["store_id"].clone();
    fs::write(venue.path("plan.json"), old_plan.to_string()).unwrap();
    let said = failure(&mut recover_command(&venue.dir, " --new-ledger --confirm"));
    assert!(said.contains("from before a `keelhaul rotate`"), "{said}");
}

#[test]
fn a_second_new_ledger_does_not_begin_from_the_folders_that_the_first_has_left_behind() {
    let (venue, saved) = (Venue::new(), TempDir::new().unwrap());
    let trade = |count| {
        let cluster = venue.start();
        let connection = Connection::new(&cluster.manifest());
        await_settlement(&connection, venue.submit(&connection, count));
        cluster
    };
    drop(trade(100));
    fs::remove_dir_all(venue.path("data")).unwrap();
    let first = recover(&venue.dir, " --new-ledger --confirm");
    // Until a node has run, a repeat goes on with the same ledger.
    recover(&venue.dir, " --new-ledger --confirm");
    copy(&venue.path("data"), &saved.path().join("data"));
    let cluster = trade(10);
    assert_eq!(audit(venue.dir.path(), &accepting(&first)).0, 0);
    drop(cluster);

    fs::remove_dir_all(venue.path("data")).unwrap();
    copy(&saved.path().join("data"), &venue.path("data"));
    let said = failure(&mut recover_command(&venue.dir, " --new-ledger --confirm"));
    assert!(said.contains("has run on that since"), "{said}");
    venue.destroy(&LEDGERS);
    let second = recover(&venue.dir, " --new-ledger --confirm");
    let cluster = venue.start();
    venue.check_running(&cluster, 110, &accepting(&second));
    assert_eq!(audit(venue.dir.path(), &accepting(&first)).0, 1);
}

/// The three machines of deploy/small.txt, each with an address of its own on loopback.
#[cfg(target_os = "linux")]
mod small {
    use std::collections::BTreeMap;

    use keelhaul_manifest::Manifest;

    use super::*;

    struct Machines {
        running: BTreeMap<String, Running>,
        venue: Venue,
        /// The first three numbers of each address.
        network: String,
    }

    impl Machines {
        /// A running venue, which has the machines of `more` too.
        fn begin(more: &str) -> Self {
            let (venue, [second, third]) = (Venue::new(), [0; 2].map(|_| rand::random_range(1..=255)));
            let mut machines =
                Self { running: BTreeMap::new(), venue, network: format!("127.{second}.{third}") };
            machines.init(more);
            machines.start("");
            keelhaul(&machines.venue.dir, "bootstrap --dir .");
            machines
        }

        fn init(&self, more: &str) -> String {
            let list = format!("\n{more}\n{}", include_str!("../../../../../deploy/small.txt"));
            let list = list.replace(".example.com", "").replace("\nvenue", &format!("\n{}.", self.network));
            fs::write(self.venue.path("list"), list).unwrap();
            let store = self.venue.path("store").display().to_string();
            keelhaul(
                &self.venue.dir,
                &format!("init list --dir . --slot-ms {} --store file://{store}", crate::SLOT_MS),
            )
        }

        fn manifest(&self) -> Manifest {
            Manifest::read(&self.venue.path("cluster.json")).unwrap()
        }

        fn start(&mut self, prefix: &str) {
            for name in
                self.manifest().nodes.into_iter().map(|it| it.name).filter(|it| it.starts_with(prefix))
            {
                let words = format!("node --config config/{name}.toml --log-file {name}.log");
                let mut command = Command::new(PROGRAM);
                command.args(words.split(' ')).current_dir(&self.venue.dir);
                self.running.insert(name, Running::start(&mut command));
            }
        }

        fn await_ports(&self, prefix: &str) {
            for node in self.manifest().nodes.iter().filter(|it| it.name.starts_with(prefix)) {
                until("it listens", || crate::deployment::get(node, "/health").is_ok());
            }
        }

        fn trade(&self, count: usize) -> u64 {
            let connection = Connection::new(&self.manifest());
            let last = self.venue.submit(&connection, count);
            await_settlement(&connection, last);
            last
        }

        fn lose(&mut self, is_lost: impl Fn(&str) -> bool) {
            for (name, process) in self.running.extract_if(.., |name, _| is_lost(name)) {
                drop(process);
                fs::remove_dir_all(self.venue.path(&format!("config/{name}.data"))).unwrap();
            }
        }
    }

    /// The first two of each log, so that the three which stay are no more than a bare majority of the founders.
    const FOUNDERS_THAT_LEAVE: &str = "venue4 sequencer ledger\nvenue5 sequencer ledger";

    fn after_shrinking() -> Machines {
        let mut machines = Machines::begin(FOUNDERS_THAT_LEAVE);
        until("both logs have let them go", || !machines.init("").contains("is leaving"));
        let staying = Vec::from_iter(machines.manifest().nodes.into_iter().map(|it| it.name));
        machines.lose(|name| staying.iter().all(|it| it != name));
        machines
    }

    fn comes_back(mut machines: Machines, do_ledgers_run: bool) {
        let (last, old_key) = (machines.trade(300), machines.manifest().keys[&7].clone());
        assert_eq!(audit(machines.venue.dir.path(), " --state saved").0, 0);
        machines.lose(|name| name != "ledger-2");
        let said = failure(&mut recover_command(&machines.venue.dir, " --new-ledger --confirm"));
        assert!(said.contains("holds entries"), "{said}");
        machines.lose(|_| true);
        if do_ledgers_run {
            machines.start("ledger");
            machines.await_ports("ledger");
        }
        let report = recover(&machines.venue.dir, " --new-ledger --confirm");
        assert_eq!(kept(&report), last);

        machines.running.clear();
        machines.start("");
        machines.await_ports("");
        assert_eq!(machines.trade(10), last + 10);
        let (code, _, said) = audit(machines.venue.dir.path(), " --state saved");
        assert!(code == 1 && said.contains("history is unchanged"), "{said}");
        let (code, line, _) =
            audit(machines.venue.dir.path(), &format!(" --state saved{}", accepting(&report)));
        assert_eq!((code, line["transactions"].as_u64()), (0, Some(last + 10)));
        let Connection { client, threads } = &Connection::new(&machines.manifest());
        let generation = report["generation"].as_str().unwrap();
        let renewal = threads.block_on(client.with_key(&old_key).renew_key(generation)).map(drop);
        assert_eq!(renewal.map_err(|failure| failure.code), Err(Code::Forbidden));
    }

    #[test]
    fn a_small_venue_that_loses_every_machine_comes_back_on_ledgers_that_run_empty() {
        comes_back(Machines::begin(""), true);
    }

    #[test]
    fn a_small_venue_that_loses_every_machine_comes_back_on_the_ledgers_folders_that_it_is_given() {
        comes_back(Machines::begin(""), false);
    }

    #[test]
    fn a_new_ledger_begins_on_running_ledgers_though_some_founders_have_left() {
        comes_back(after_shrinking(), true);
    }

    #[test]
    fn a_new_ledger_begins_in_folders_though_some_founders_have_left() {
        comes_back(after_shrinking(), false);
    }

    fn comes_back_without_the_leavers(do_ledgers_run: bool) {
        let mut machines = Machines::begin(FOUNDERS_THAT_LEAVE);
        let last = machines.trade(100);
        machines.lose(|_| true);
        assert!(machines.init("").contains("ledger-0 is leaving"));
        fs::remove_dir_all(machines.venue.path("machines")).unwrap();
        if do_ledgers_run {
            machines.start("ledger");
            machines.await_ports("ledger");
        }
        assert_eq!(kept(&recover(&machines.venue.dir, " --new-ledger --confirm")), last);
        assert!(machines.venue.path(&format!("machines/{}.1.toml", machines.network)).exists());
        machines.running.clear();
        machines.start("");
        machines.await_ports("");
        assert_eq!(machines.trade(10), last + 10);
    }

    #[test]
    fn a_new_ledger_begins_on_running_ledgers_without_the_lost_ones_that_are_off_the_list() {
        comes_back_without_the_leavers(true);
    }

    #[test]
    fn a_new_ledger_begins_without_the_founders_that_were_leaving_and_each_host_gets_its_file() {
        comes_back_without_the_leavers(false);
    }
}
