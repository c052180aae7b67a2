//! A recovery beside a venue that lives, and one that is interrupted.

use std::{net::TcpStream, os::unix::fs::MetadataExt, sync::mpsc, time::Instant};

use keelhaul_client::Code;
use keelhaul_manifest::Manifest;
use rustix::process::{Pid, WaitOptions, waitpid};

use super::*;
use crate::{node, process::Running, stores::health};

/// Here the old venue may live, so a recovery waits for its lease as a real one does.
fn recover_command(dir: &TempDir, flags: &str) -> Command {
    let mut command = super::recover_command(dir, flags);
    command.env_remove(VENUE_IS_DEAD);
    command
}

fn recover(dir: &TempDir, flags: &str) -> Value {
    report_of(recover_command(dir, flags))
}

/// Spare machines, which have a copy of the plan and reach the store at this path.
fn spare(venue: &Venue, store: &Path) -> TempDir {
    let (dir, plan) = (TempDir::new().unwrap(), fs::read(venue.path("plan.json")).unwrap());
    let mut plan: Value = serde_json::from_slice(&plan).unwrap();
    plan["store"] = format!("file://{}", store.display()).into();
    fs::write(dir.path().join("plan.json"), plan.to_string()).unwrap();
    dir
}

fn put_out_of_reach(spare: &TempDir, names: &[&str]) {
    let mut plan: Value = serde_json::from_slice(&fs::read(spare.path().join("plan.json")).unwrap()).unwrap();
    for name in names {
        plan["members"][name]["place"]["host"] = "127.0.0.2".into();
    }
    fs::write(spare.path().join("plan.json"), plan.to_string()).unwrap();
}

/// A write that is inside the kernel would follow the folder to its new place, so its writers first come to a halt.
fn take_store_away(venue: &Venue, cluster: &LocalCluster, to: &Path) {
    let writers = [ARCHIVES, SEQUENCERS].concat();
    for writer in cluster.manifest().nodes.iter().filter(|it| writers.contains(&&*it.name)) {
        cluster.pause(node(&writer.name)).unwrap();
        let pid = Pid::from_raw(writer.pid.unwrap().cast_signed());
        assert!(waitpid(pid, WaitOptions::UNTRACED).unwrap().unwrap().1.stopped());
    }
    fs::rename(venue.path("store"), to).unwrap();
    writers.into_iter().for_each(|name| cluster.resume(node(name)).unwrap());
}

fn assert_stops_acknowledging(venue: &Venue, cluster: &LocalCluster) {
    let has_stopped = |name| health(cluster, name).contains("the venue was recovered");
    until("the old nodes learn of it", || SEQUENCERS.into_iter().chain(ARCHIVES).all(has_stopped));
    assert_takes_nothing(venue, cluster);
}

/// For a venue that has just woken or started, and must take nothing even before it has learnt why.
fn assert_ledger_stops_it(venue: &Venue, cluster: &LocalCluster) {
    assert_takes_nothing(venue, cluster);
    assert_stops_acknowledging(venue, cluster);
}

fn assert_takes_nothing(venue: &Venue, cluster: &LocalCluster) {
    let (threads, manifest) = (Connection::new(&cluster.manifest()).threads, cluster.manifest());
    let answer = threads.block_on(async {
        let options = keelhaul_client::Options {
            timeout: Duration::from_secs(6),
            ..keelhaul_client::Options::of(&manifest)
        };
        Client::new(options).unwrap().stream("late", 1).submit(venue.transactions[..1].iter().collect()).await
    });
    assert!(matches!(answer.unwrap_err().code, Code::Unavailable | Code::OutcomeUnknown));
}

#[test]
fn a_live_venue_is_not_disturbed_by_rehearsals_and_is_replaced_only_if_it_is_taken_over() {
    let venue = Venue::new();
    let cluster = venue.start();
    let (spare, acknowledged) = (spare(&venue, &venue.path("store")), AtomicU64::new(0));
    let (trader, watcher) = (Connection::new(&cluster.manifest()), Connection::new(&cluster.manifest()));
    let (stop, stopped) = tokio::sync::oneshot::channel::<()>();
    thread::scope(|scope| {
        scope.spawn(|| {
            trader.threads.block_on(async {
                tokio::select! { () = venue.trade(&trader.client, &acknowledged) => {}, _ = stopped => {} }
            });
        });
        let _stop = stop;
        until("rehearsals have met a snapshot", || {
            let anchored = watcher.status().anchored();
            [&venue.dir, &spare].map(|dir| recover(dir, "")).iter().all(|report| {
                assert!(kept(report) >= anchored && !report.to_string().contains("damaged"));
                report["executed_after"] != 0
            })
        });
    });
    // An idle venue holds its lease too.
    let before = contents(spare.path());
    assert!(failure(&mut recover_command(&spare, " --confirm")).contains("has renewed its lease"));
    assert!(contents(spare.path()) == before);
    let last = venue.submit(&watcher, REQUEST_SIZE);
    await_settlement(&watcher, last);

    assert_eq!(kept(&recover(&spare, " --confirm --take-over")), last);
    assert_stops_acknowledging(&venue, &cluster);
    drop(cluster);
    // The old site's plan is out of date, and its folders have nothing that was not kept.
    assert!(
        failure(Command::new(PROGRAM).args(["up", "--dir"]).arg(venue.dir.path())).contains("was recovered")
    );
    let report = recover(&venue.dir, "");
    assert_eq!(condition(&report, "data/archive-0"), "unused");
    assert_eq!(kept(&venue.recover()), last);
    venue.check(last);
}

#[test]
fn a_venue_that_lives_without_its_store_is_found_by_its_sequencers_and_is_stopped_if_it_is_taken_over() {
    let (venue, elsewhere) = (Venue::new(), TempDir::new().unwrap());
    let (mut cluster, store) = (venue.start(), elsewhere.path().join("store"));
    let connection = Connection::new(&cluster.manifest());
    await_settlement(&connection, venue.submit(&connection, 1_000));
    take_store_away(&venue, &cluster, &store);
    let spare = spare(&venue, &store);
    let reason = failure(&mut recover_command(&spare, " --confirm"));
    assert!(reason.contains("nothing was changed") && reason.contains("sequencer-0 answers"), "{reason}");

    venue.submit(&connection, REQUEST_SIZE);

    let report = recover(&spare, " --confirm --take-over");
    assert_eq!(kept(&report), 1_000);
    assert_ledger_stops_it(&venue, &cluster);
    let has_stopped =
        |cluster: &LocalCluster, name| health(cluster, name).contains("the venue was recovered");
    SEQUENCERS.into_iter().for_each(|name| cluster.kill(node(name)).unwrap());
    for name in SEQUENCERS {
        cluster.restart(node(name)).unwrap();
        until("it remembers", || has_stopped(&cluster, name));
    }
    assert_takes_nothing(&venue, &cluster);
}

#[test]
fn sequencers_that_hang_without_their_store_while_it_is_taken_over_stop_when_they_wake() {
    let (venue, elsewhere) = (Venue::new(), TempDir::new().unwrap());
    let cluster = start(&venue.dir, Options { slot_ms: Some(SLOT_MS), tls: true, ..Options::default() });
    let (connection, store) = (Connection::new(&cluster.manifest()), elsewhere.path().join("store"));
    await_settlement(&connection, venue.submit(&connection, 1_000));
    take_store_away(&venue, &cluster, &store);
    let pause = || SEQUENCERS.into_iter().for_each(|name| cluster.pause(node(name)).unwrap());
    let wake = || SEQUENCERS.into_iter().for_each(|name| cluster.resume(node(name)).unwrap());

    // A pause alone heals.
    pause();
    thread::sleep(Duration::from_millis(1_500));
    wake();
    venue.submit(&connection, REQUEST_SIZE);

    pause();
    recover(&spare(&venue, &store), " --confirm --take-over");
    let answer = connection.threads.block_on(async {
        let options = keelhaul_client::Options::of(&cluster.manifest());
        let client = Client::new(keelhaul_client::Options { timeout: Duration::from_secs(6), ..options });
        let stream = client.unwrap().stream("late", 1);
        // The request waits in the sequencers' sockets.
        let wake_soon = async {
            tokio::time::sleep(Duration::from_millis(300)).await;
            wake();
        };
        tokio::join!(stream.submit(venue.transactions[..1].iter().collect()), wake_soon).0
    });
    assert!(answer.is_err(), "the old venue went on");
    for name in SEQUENCERS {
        until("it keeps a note of that", || venue.path(&format!("data/{name}/disk/superseded")).exists());
    }
}

#[test]
fn an_isolated_venues_last_acknowledgement_precedes_its_successors_first() {
    let (venue, elsewhere) = (Venue::new(), TempDir::new().unwrap());
    let (cluster, store) = (venue.start(), elsewhere.path().join("store"));
    let connection = Connection::new(&cluster.manifest());
    await_settlement(&connection, venue.submit(&connection, 1_000));
    // The successor's nodes have other ports, and share only the ledgers.
    let (spare, names) =
        (spare(&venue, &store), Vec::from_iter(cluster.manifest().nodes.into_iter().map(|it| it.name)));
    let plan_path = spare.path().join("plan.json");
    let read_plan = || serde_json::from_slice::<Value>(&fs::read(&plan_path).unwrap()).unwrap();
    let old_plan = read_plan();
    crate::ports::move_to_next_block(spare.path());
    let mut plan = read_plan();
    LEDGERS.into_iter().for_each(|name| plan["members"][name] = old_plan["members"][name].clone());
    fs::write(&plan_path, plan.to_string()).unwrap();
    let others = || names.iter().filter(|name| !LEDGERS.contains(&name.as_str()));

    for name in others() {
        let (config, cuts) = (
            venue.path(&format!("config/{name}.toml")),
            LEDGERS.map(|to| format!("{{from = {name:?}, to = {to:?}}}")).join(", "),
        );
        fs::write(&config, format!("{}\n[faults]\ncuts = [{cuts}]\n", fs::read_to_string(&config).unwrap()))
            .unwrap();
    }
    until("the ledger is cut off", || {
        SEQUENCERS.iter().all(|name| connection.metric(name, "lease_ledger_silent") == 1)
    });
    take_store_away(&venue, &cluster, &store);

    let pays = |manifest: &Manifest| {
        let body = serde_json::json!({"txs": [{"op": "set_date", "date": "2031-01-01"}]});
        let request = reqwest::Client::new().post(format!("{}/v1/transactions", manifest.gateways[0]));
        let answer = connection
            .threads
            .block_on(async { request.bearer_auth(&manifest.keys[&0]).json(&body).send().await });
        answer.is_ok_and(|answer| answer.status() == 200)
    };
    let (old, (stop, stopped)) = (cluster.manifest(), mpsc::channel::<()>());
    thread::scope(|scope| {
        let broker = scope.spawn(|| {
            let (stopped, mut last) = (stopped, None);
            while stopped.recv_timeout(REQUEST_PAUSE) == Err(mpsc::RecvTimeoutError::Timeout) {
                last = pays(&old).then(Instant::now).or(last);
            }
            last
        });
        let (stop, began) = (stop, Instant::now());
        assert_eq!(kept(&recover(&spare, " --confirm --take-over")), 1_000);
        let ended = Instant::now();
        // Until the ledgers know the successor's addresses, they believe the old nodes of the same names.
        for config in LEDGERS.map(|name| format!("config/{name}.toml")) {
            fs::rename(spare.path().join(&config), venue.path(&config)).unwrap();
        }
        let _nodes = Vec::from_iter(others().map(|name| {
            let files =
                format!("node --config config/{name}.toml --data-dir data/{name} --log-file {name}.log");
            Running::start(Command::new(PROGRAM).args(files.split(' ')).current_dir(&spare))
        }));
        let new = Manifest::read(&spare.path().join("cluster.json")).unwrap();
        until("the successor acknowledges", || pays(&new));
        assert_takes_nothing(&venue, &cluster);
        drop(stop);
        assert!((began..ended).contains(&broker.join().unwrap().unwrap()));
    });
    assert!(health(&cluster, SEQUENCERS[0]).contains("holds no lease"));
}

/// A venue that runs again after a recovery, and spare machines with its plan and a `store` from before that.
fn recovered_beside_a_stale_copy(store: &Path) -> (Venue, LocalCluster, TempDir) {
    let venue = Venue::new();
    let cluster = venue.start();
    let connection = Connection::new(&cluster.manifest());
    await_settlement(&connection, venue.submit(&connection, 1_000));
    drop(cluster);
    copy(&venue.path("store"), store);
    let spare = spare(&venue, store);
    super::recover(&venue.dir, " --confirm --take-over");
    let cluster = venue.start();
    (venue, cluster, spare)
}

#[test]
fn a_plan_and_a_store_from_before_the_last_recovery_must_take_over_and_then_shut_out_a_venue_that_hangs() {
    let elsewhere = TempDir::new().unwrap();
    let stale_store = elsewhere.path().join("store");
    let (venue, cluster, spare) = recovered_beside_a_stale_copy(&stale_store);
    let holders = || SEQUENCERS.into_iter().chain(ARCHIVES).map(node);
    holders().for_each(|id| cluster.pause(id).unwrap());
    // Copies of the ledgers' folders must not pass for the ledger that runs.
    fs::create_dir(spare.path().join("data")).unwrap();
    for name in LEDGERS {
        cluster.pause(node(name)).unwrap();
        copy(&venue.path(&format!("data/{name}")), &spare.path().join(format!("data/{name}")));
        cluster.resume(node(name)).unwrap();
    }

    let before = contents(&stale_store);
    let reason = failure(&mut recover_command(&spare, " --confirm"));
    assert!(reason.contains("another copy of the store") && contents(&stale_store) == before, "{reason}");
    recover(&spare, " --confirm --take-over");
    holders().for_each(|id| cluster.resume(id).unwrap());
    assert_ledger_stops_it(&venue, &cluster);
}

#[test]
fn a_plan_and_a_store_from_before_the_last_recovery_shut_out_a_venue_that_is_down() {
    let elsewhere = TempDir::new().unwrap();
    let stale_store = elsewhere.path().join("store");
    let (venue, mut cluster, spare) = recovered_beside_a_stale_copy(&stale_store);
    let nodes = || SEQUENCERS.into_iter().chain(ARCHIVES).map(node);
    nodes().for_each(|id| cluster.kill(id).unwrap());
    assert_eq!(kept(&recover(&spare, " --confirm --take-over")), 1_000);
    assert_eq!(kept(&recover(&spare, "")), 1_000);

    fs::remove_dir_all(venue.path("store")).unwrap();
    fs::rename(stale_store, venue.path("store")).unwrap();
    let before = contents(&venue.path("store"));
    nodes().for_each(|id| cluster.restart(id).unwrap());
    assert_ledger_stops_it(&venue, &cluster);
    assert!(contents(&venue.path("store")) == before);
}

#[test]
fn ledgers_that_have_a_successors_files_still_tell_an_old_venue_that_has_its_own_store() {
    let elsewhere = TempDir::new().unwrap();
    let (venue, mut cluster, spare) = recovered_beside_a_stale_copy(&elsewhere.path().join("store"));
    let holders = || SEQUENCERS.into_iter().chain(ARCHIVES).map(node);
    holders().for_each(|id| cluster.pause(id).unwrap());
    recover(&spare, " --confirm --take-over");
    for name in LEDGERS {
        let config = format!("config/{name}.toml");
        cluster.kill(node(name)).unwrap();
        fs::copy(spare.path().join(&config), venue.path(&config)).unwrap();
    }
    LEDGERS.into_iter().for_each(|name| cluster.restart(node(name)).unwrap());
    cluster.wait_until_ready(&LEDGERS.map(node)).unwrap();
    holders().for_each(|id| cluster.resume(id).unwrap());
    assert_ledger_stops_it(&venue, &cluster);
}

/// Leaves only the ledgers running, as they are in a recovery on several machines.
fn dead_beside_its_ledgers(venue: &Venue, stale_store: &Path) -> LocalCluster {
    let mut cluster = venue.start();
    let connection = Connection::new(&cluster.manifest());
    await_settlement(&connection, venue.submit(&connection, 1_000));
    for entry in cluster.manifest().nodes.iter().filter(|it| !LEDGERS.contains(&&*it.name)) {
        cluster.kill(node(&entry.name)).unwrap();
    }
    copy(&venue.path("store"), stale_store);
    cluster
}

#[test]
fn a_stale_copy_makes_no_twin_of_a_generation_whose_files_the_ledgers_have_never_had() {
    let (venue, elsewhere) = (Venue::new(), TempDir::new().unwrap());
    let stale_store = elsewhere.path().join("store");
    let mut cluster = dead_beside_its_ledgers(&venue, &stale_store);
    let (first, second) = (spare(&venue, &venue.path("store")), spare(&venue, &stale_store));
    recover(&first, " --confirm --take-over");
    let holders = || SEQUENCERS.into_iter().chain(ARCHIVES);
    for name in holders() {
        venue.destroy(&[name]);
        for path in [format!("config/{name}.toml"), format!("data/{name}")] {
            fs::rename(first.path().join(&path), venue.path(&path)).unwrap();
        }
        cluster.restart(node(name)).unwrap();
    }
    until("they listen", || holders().all(|name| TcpStream::connect(address(&cluster, name)).is_ok()));

    holders().for_each(|name| cluster.pause(node(name)).unwrap());
    let reason = failure(&mut recover_command(&second, " --confirm"));
    assert!(reason.contains("another copy of the store"), "{reason}");

    assert_eq!(kept(&recover(&second, " --confirm --take-over")), 1_000);
    holders().for_each(|name| cluster.resume(node(name)).unwrap());
    until("the first one stops", || {
        SEQUENCERS.into_iter().all(|name| health(&cluster, name).contains("was recovered"))
    });
}

fn address(cluster: &LocalCluster, name: &str) -> String {
    let url = cluster.manifest().nodes.into_iter().find(|it| it.name == name).unwrap().url;
    url.trim_start_matches("http://").to_owned()
}

#[test]
fn of_two_recoveries_at_once_from_two_copies_of_the_store_only_one_makes_files() {
    let (venue, elsewhere) = (Venue::new(), TempDir::new().unwrap());
    let stale_store = elsewhere.path().join("store");
    let _cluster = dead_beside_its_ledgers(&venue, &stale_store);
    let rivals = [(venue.path("store"), &LEDGERS[1..]), (stale_store, &LEDGERS[..1])].map(|(store, far)| {
        let spare = spare(&venue, &store);
        put_out_of_reach(&spare, far);
        (recover_command(&spare, " --confirm").spawn().unwrap(), spare)
    });
    let mut outcomes = rivals.map(|(mut recovery, spare)| {
        [recovery.wait().unwrap().success(), spare.path().join("config").exists()]
    });
    outcomes.sort_unstable();
    assert_eq!(outcomes, [[false; 2], [true; 2]]);
}

#[test]
fn a_take_over_that_the_ledger_would_refuse_or_cannot_record_changes_nothing() {
    let (venue, elsewhere) = (Venue::new(), TempDir::new().unwrap());
    let store = elsewhere.path().join("store");
    let cluster = dead_beside_its_ledgers(&venue, &store);
    let assert_is_refused = |change: &dyn Fn(&mut Value, &Path), words| {
        let (spare, before) = (spare(&venue, &store), contents(&store));
        let mut plan: Value =
            serde_json::from_slice(&fs::read(spare.path().join("plan.json")).unwrap()).unwrap();
        change(&mut plan, spare.path());
        fs::write(spare.path().join("plan.json"), plan.to_string()).unwrap();
        assert!(recover(&spare, "")["warnings"].to_string().contains(words));
        let reason = failure(&mut recover_command(&spare, " --confirm --take-over"));
        assert!(reason.contains("nothing was changed") && reason.contains(words), "{reason}");
        assert!(contents(&store) == before && !spare.path().join("config").exists());
    };
    assert_is_refused(&|plan, _| plan["secrets"]["root"] = "0".repeat(64).into(), "would not take");
    drop(cluster);
    let on_many_machines = |plan: &mut Value, dir: &Path| {
        plan["is_store_beside"] = false.into();
        copy(&venue.path("data"), &dir.join("data"));
    };
    assert_is_refused(&on_many_machines, "start the ledgers");
}

/// A venue on one machine takes its base ledger along, so each copy of its folder has its own.
#[test]
fn of_recoveries_from_two_copies_of_the_ledgers_folders_only_one_runs_beside_either_copy() {
    let (venue, elsewhere) = (Venue::new(), TempDir::new().unwrap());
    let stale_store = elsewhere.path().join("store");
    drop(dead_beside_its_ledgers(&venue, &stale_store));
    let spare = spare(&venue, &stale_store);
    copy(&venue.path("data"), &spare.path().join("data"));
    let [first, second] = [&venue.dir, &spare].map(|dir| recover(dir, " --confirm --take-over"));
    assert_ne!(first["generation"], second["generation"]);

    let mut cluster = venue.start();
    cluster.topology().nodes.into_iter().for_each(|id| cluster.kill(id).unwrap());
    let mut command = Command::new(PROGRAM);
    command.args(["node", "--config"]).arg(venue.path("config/sequencer-0.toml"));
    assert!(
        failure(command.arg("--data-dir").arg(spare.path().join("data/sequencer-0")))
            .contains("belongs to another")
    );
    venue.destroy(&LEDGERS);
    for folder in LEDGERS.map(|name| format!("data/{name}")) {
        copy(&spare.path().join(&folder), &venue.path(&folder));
    }
    cluster.topology().nodes.into_iter().for_each(|id| cluster.restart(id).unwrap());
    assert_takes_nothing(&venue, &cluster);
    // The other copy is below the archives' floor, unless both came to the same place in the same term.
    let all_say = |names: &[&str], words| names.iter().all(|name| health(&cluster, name).contains(words));
    until("the ledgers or the venue have stopped", || {
        all_say(&LEDGERS, "has seen committed")
            || all_say(&SEQUENCERS, "the venue was recovered")
                && all_say(&ARCHIVES, "the venue was recovered")
    });
    assert_takes_nothing(&venue, &cluster);
}

#[test]
#[cfg(target_os = "linux")]
fn recoveries_beside_ledgers_that_can_write_only_their_logs_make_no_twins() {
    let (venue, elsewhere) = (Venue::new(), TempDir::new().unwrap());
    let link = |name, to: &Path| std::os::unix::fs::symlink(to, venue.path(&format!("data/{name}"))).unwrap();
    fs::create_dir_all(venue.path("data")).unwrap();
    for name in LEDGERS {
        fs::create_dir(elsewhere.path().join(name)).unwrap();
        link(name, &elsewhere.path().join(name));
    }
    let stale_store = elsewhere.path().join("store");
    let _cluster = dead_beside_its_ledgers(&venue, &stale_store);
    // Not even root can make a file in `/proc`. The ledgers' logs stay where the links led at the start.
    for name in LEDGERS {
        fs::remove_file(venue.path(&format!("data/{name}"))).unwrap();
        link(name, Path::new("/proc"));
    }
    recover(&spare(&venue, &venue.path("store")), " --confirm --take-over");
    let reason = failure(&mut recover_command(&spare(&venue, &stale_store), " --confirm"));
    assert!(reason.contains("another copy of the store"), "{reason}");
}

#[test]
fn a_drill_that_was_confirmed_does_not_hold_up_a_take_over_of_a_node_that_hangs() {
    let (venue, elsewhere) = (Venue::new(), TempDir::new().unwrap());
    let copied_store = elsewhere.path().join("store");
    let mut cluster = dead_beside_its_ledgers(&venue, &copied_store);
    recover(&spare(&venue, &copied_store), " --confirm --take-over");

    let hung = SEQUENCERS[0];
    cluster.restart(node(hung)).unwrap();
    until("it listens", || TcpStream::connect(address(&cluster, hung)).is_ok());
    cluster.pause(node(hung)).unwrap();
    let spare = spare(&venue, &venue.path("store"));
    assert_eq!(kept(&recover(&spare, " --confirm --take-over")), 1_000);
}

#[test]
fn a_claim_of_the_highest_number_that_0_4_took_holds_up_no_recovery() {
    let (venue, elsewhere) = (Venue::new(), TempDir::new().unwrap());
    let _cluster = dead_beside_its_ledgers(&venue, &elsewhere.path().join("store"));
    for name in LEDGERS {
        fs::write(venue.path(&format!("data/{name}/generation.{}", u32::MAX)), "").unwrap();
    }
    let spare = spare(&venue, &venue.path("store"));
    assert_eq!(kept(&recover(&spare, " --confirm --take-over")), 1_000);
}

#[test]
fn sequencers_that_are_down_in_a_take_over_do_not_start_again_on_the_word_of_the_old_archives() {
    let (venue, elsewhere) = (Venue::new(), TempDir::new().unwrap());
    let (mut cluster, store) = (venue.start(), elsewhere.path().join("store"));
    let connection = Connection::new(&cluster.manifest());
    await_settlement(&connection, venue.submit(&connection, 1_000));
    take_store_away(&venue, &cluster, &store);
    SEQUENCERS.into_iter().for_each(|name| cluster.kill(node(name)).unwrap());
    recover(&spare(&venue, &store), " --confirm --take-over");
    SEQUENCERS.into_iter().for_each(|name| cluster.restart(node(name)).unwrap());
    assert_stops_acknowledging(&venue, &cluster);
}

#[test]
fn folders_on_another_file_system_are_left_there_and_the_recovery_finishes() {
    let (venue, rescued) = (Venue::new(), TempDir::new_in("/dev/shm").unwrap());
    assert_ne!(venue.dir.path().metadata().unwrap().dev(), rescued.path().metadata().unwrap().dev());
    let cluster = venue.start();
    let last = venue.submit(&Connection::new(&cluster.manifest()), 1_000);
    drop(cluster);
    // The nodes' own folders are there, and so is a copy of one.
    copy(&venue.path("data"), &rescued.path().join("data"));
    fs::remove_dir_all(venue.path("data")).unwrap();
    std::os::unix::fs::symlink(rescued.path().join("data"), venue.path("data")).unwrap();
    copy(&venue.path("data/sequencer-0"), &venue.path("data/saved"));
    let old = contents(&venue.path("data/sequencer-1/disk"));
    let folders = word_on_folders(&recover(&venue.dir, ""));
    assert_eq!(kept(&recover(&venue.dir, &format!(" --confirm --take-over{folders}"))), last);
    assert!(contents(&venue.path("data/sequencer-1/recovery-1/disk")).into_values().eq(old.into_values()));
    assert_eq!(kept(&recover(&venue.dir, "")), last);
    venue.check(last);
}

#[test]
fn a_second_recovery_does_not_discard_what_a_venue_acknowledged_while_it_could_not_reach_its_store() {
    let (venue, elsewhere) = (Venue::new(), TempDir::new().unwrap());
    let (mut cluster, store) = (venue.start(), elsewhere.path().join("store"));
    // These sequencers never reach the store, so they can learn of the recovery only from others.
    for name in SEQUENCERS {
        let config = venue.path(&format!("config/{name}.toml"));
        fs::write(&config, fs::read_to_string(&config).unwrap().replace("/store", "/nowhere")).unwrap();
        cluster.restart(node(name)).unwrap();
        cluster.wait_until_ready(&[node(name)]).unwrap();
    }
    let connection = Connection::new(&cluster.manifest());
    await_settlement(&connection, venue.submit(&connection, 1_000));
    take_store_away(&venue, &cluster, &store);
    // The spare machines have other addresses, so they do not reach the old nodes either.
    let spare = spare(&venue, &store);
    put_out_of_reach(&spare, &[SEQUENCERS, ARCHIVES].concat());
    (0..5).for_each(|_| _ = venue.submit(&connection, 1_000));
    assert_eq!(kept(&recover(&spare, " --confirm")), 1_000);

    let before = contents(&store);
    fs::rename(&store, venue.path("store")).unwrap();
    assert_stops_acknowledging(&venue, &cluster);
    drop(cluster);
    assert!(
        contents(&venue.path("store")).into_values().eq(before.into_values()),
        "the old venue wrote to the store"
    );
    venue.destroy(&ARCHIVES);
    assert!(venue.recovery_fails().contains("that an earlier recovery did not keep"));
}

#[test]
fn one_archive_and_one_sequencer_are_enough_without_a_snapshot_and_the_old_nodes_are_shut_out() {
    let venue = Venue::new();
    let LastWords { anchored, .. } = venue.trade_and_die();
    copy(&venue.path("config"), &venue.path("old-config"));
    venue.destroy(&["sequencer-0", "sequencer-1", "archive-1", "archive-2"]);
    fs::remove_dir_all(venue.path("store/snapshots")).unwrap();
    let report = venue.recover();
    assert!(kept(&report) >= anchored && report["executed_after"] != 0);
    assert_eq!(condition(&report, "snapshots"), "damaged");
    venue.check(kept(&report));

    let mut cluster = venue.start();
    let node_command = |config: &str, name: &str| {
        let mut command = Command::new(PROGRAM);
        let files = format!(
            "node --config {config}/{name}.toml --data-dir recovery-1/{name} --log-file old-{name}.log"
        );
        command.args(files.split(' ')).current_dir(venue.dir.path());
        command
    };
    cluster.kill(node("archive-0")).unwrap();
    assert!(failure(&mut node_command("config", "archive-0")).contains("predates a recovery"));
    let _old = Running::start(&mut node_command("old-config", "archive-0"));
    let has_logged =
        |words| fs::read_to_string(venue.path("old-archive-0.log")).is_ok_and(|log| log.contains(words));
    until("the cluster refuses it", || has_logged("differ in `generation`"));
    until("the store refuses it", || has_logged("the venue was recovered"));
}

#[test]
fn a_recovery_that_is_stopped_while_it_writes_the_store_or_moves_the_folders_is_finished_by_the_next() {
    let venue = Venue::new();
    let LastWords { acknowledged, .. } = venue.trade_and_die();
    let flags = format!(" --confirm --take-over{}", word_on_folders(&recover(&venue.dir, "")));
    // The first cannot store its snapshot. The second stops with some of the old folders moved away.
    for obstacle in ["store/backup/1/snapshots", "recovery-2/sequencer-1"] {
        let obstacle = venue.path(obstacle);
        fs::create_dir_all(obstacle.parent().unwrap()).unwrap();
        std::os::unix::fs::symlink("/dev/null", &obstacle).unwrap();
        let said = failure(&mut recover_command(&venue.dir, &flags));
        assert!(said.contains("unfinished"), "{said}");
        failure(Command::new(PROGRAM).args(["up", "--dir"]).arg(venue.dir.path()));
        fs::remove_file(obstacle).unwrap();
    }
    let last = kept(&venue.recover());
    assert!(last >= acknowledged);
    venue.check(last);
}

#[test]
fn a_recovery_that_is_stopped_once_it_has_the_ledger_keeps_the_keys_unless_its_generation_may_have_run() {
    let (venue, saved) = (Venue::new(), TempDir::new().unwrap());
    let cluster = venue.start();
    let connection = Connection::new(&cluster.manifest());
    await_settlement(&connection, venue.submit(&connection, 100));
    drop(cluster);
    let old_plan = fs::read(venue.path("plan.json")).unwrap();
    copy(&venue.path("data"), &saved.path().join("data"));
    let flags = " --confirm --folders current";
    // Two runs cannot write their lineage.
    std::os::unix::fs::symlink("/dev/null", venue.path("store/generations")).unwrap();
    for _ in 0..2 {
        assert!(failure(&mut super::recover_command(&venue.dir, flags)).contains("unfinished"));
    }
    fs::remove_file(venue.path("store/generations")).unwrap();
    assert_eq!(super::recover(&venue.dir, flags)["may_have_lost"], "nothing");

    // This one has given out its folders, and the store has lost all else that says so.
    fs::remove_file(venue.path("store/generations/3")).unwrap();
    fs::write(venue.path("plan.json"), old_plan).unwrap();
    venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
    for name in [SEQUENCERS, ARCHIVES].concat() {
        copy(&saved.path().join("data").join(name), &venue.path("data").join(name));
    }
    assert_eq!(super::recover(&venue.dir, " --folders current")["may_have_lost"], "revocations");
}

#[test]
fn trading_outlasts_the_lease_without_the_ledger_even_if_only_the_archives_reach_the_store() {
    let venue = Venue::new();
    let mut cluster = venue.start();
    for name in SEQUENCERS {
        let config = venue.path(&format!("config/{name}.toml"));
        fs::write(&config, fs::read_to_string(&config).unwrap().replace("/store", "/nowhere")).unwrap();
        cluster.restart(node(name)).unwrap();
        cluster.wait_until_ready(&[node(name)]).unwrap();
    }
    LEDGERS.into_iter().for_each(|name| cluster.kill(node(name)).unwrap());
    thread::sleep(2 * keelhaul_protocol::timing::LEASE_TERM_MIN);
    assert_eq!(venue.submit(&Connection::new(&cluster.manifest()), 1_000), 1_000);
}
