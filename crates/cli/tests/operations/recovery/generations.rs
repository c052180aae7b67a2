//! A recovery beside a venue that lives, and one that is interrupted.

use std::{io::Write, net::TcpStream, os::unix::fs::MetadataExt};

use keelhaul_client::Code;
use rustix::process::{Pid, WaitOptions, waitpid};

use super::*;
use crate::{node, process::Running, stores::health};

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

    // Nobody without the plan can give that order.
    let url = cluster.manifest().nodes.into_iter().find(|it| it.name == SEQUENCERS[0]).unwrap().url;
    let forged = serde_json::json!({"generation": 1, "proof": ([0; 32])});
    let order = reqwest::Client::new().post(format!("{url}/generation")).json(&forged);
    assert_eq!(connection.threads.block_on(async { order.send().await }).unwrap().status(), 401);
    venue.submit(&connection, REQUEST_SIZE);

    let report = recover(&spare, " --confirm --take-over");
    assert!(kept(&report) == 1_000 && report.to_string().contains("was stopped"));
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

    // A pause alone heals, and so does one in which somebody without the plan has left an order.
    pause();
    let forged = serde_json::json!({"generation": 1, "proof": ([0; 32])}).to_string();
    for sequencer in cluster.manifest().nodes.iter().filter(|it| SEQUENCERS.contains(&&*it.name)) {
        let mut socket = TcpStream::connect(sequencer.url.trim_start_matches("https://")).unwrap();
        socket.write_all(forged.as_bytes()).unwrap();
    }
    thread::sleep(Duration::from_millis(1_500));
    wake();
    venue.submit(&connection, REQUEST_SIZE);

    pause();
    let report = recover(&spare(&venue, &store), " --confirm --take-over");
    let answer = connection.threads.block_on(async {
        let options = keelhaul_client::Options::of(&cluster.manifest());
        let client = Client::new(keelhaul_client::Options { timeout: Duration::from_secs(6), ..options });
        let stream = client.unwrap().stream("late", 1);
        // The request waits in the sequencers' sockets, beside the order.
        let wake_soon = async {
            tokio::time::sleep(Duration::from_millis(300)).await;
            wake();
        };
        tokio::join!(stream.submit(venue.transactions[..1].iter().collect()), wake_soon).0
    });
    assert!(answer.is_err(), "the old venue went on");
    assert!(report.to_string().contains("was left at its port"));
    for name in SEQUENCERS {
        until("it keeps the order", || venue.path(&format!("data/{name}/superseded-by.1")).exists());
    }
}

/// A venue that runs again after a recovery, and spare machines with its plan and a `store` from before that.
fn recovered_beside_a_stale_copy(store: &Path) -> (Venue, LocalCluster, TempDir) {
    let venue = Venue::new();
    let cluster = venue.start();
    let connection = Connection::new(&cluster.manifest());
    await_settlement(&connection, venue.submit(&connection, 1_000));
    drop(cluster);
    copy(&venue.path("store"), store);
    recover(&venue.dir, " --confirm --take-over");
    let (cluster, spare) = (venue.start(), spare(&venue, store));
    let mut plan: Value = serde_json::from_slice(&fs::read(spare.path().join("plan.json")).unwrap()).unwrap();
    (plan["generation"], plan["tables_kept"]) = (0.into(), serde_json::json!([]));
    fs::write(spare.path().join("plan.json"), plan.to_string()).unwrap();
    (venue, cluster, spare)
}

#[test]
fn a_plan_and_a_store_from_before_the_last_recovery_do_not_take_over_a_venue_that_hangs() {
    let elsewhere = TempDir::new().unwrap();
    let stale_store = elsewhere.path().join("store");
    let (venue, mut cluster, spare) = recovered_beside_a_stale_copy(&stale_store);
    SEQUENCERS.into_iter().chain(ARCHIVES).for_each(|name| cluster.pause(node(name)).unwrap());

    let before = contents(&stale_store);
    let assert_is_refused = || {
        let reason = failure(&mut recover_command(&spare, " --confirm --take-over"));
        assert!(reason.contains("of a later generation") && contents(&stale_store) == before, "{reason}");
    };
    assert_is_refused();
    fs::create_dir(spare.path().join("data")).unwrap();
    for name in LEDGERS {
        cluster.kill(node(name)).unwrap();
        copy(&venue.path(&format!("data/{name}")), &spare.path().join(format!("data/{name}")));
    }
    assert_is_refused();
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
    nodes().for_each(|id| cluster.restart(id).unwrap());
    assert_stops_acknowledging(&venue, &cluster);
}

#[test]
fn a_stale_copy_does_not_take_over_a_venue_that_hangs_and_whose_ledgers_kept_their_old_files() {
    let elsewhere = TempDir::new().unwrap();
    let (venue, mut cluster, spare) = recovered_beside_a_stale_copy(&elsewhere.path().join("store"));
    for name in LEDGERS {
        let config = venue.path(&format!("config/{name}.toml"));
        let old = fs::read_to_string(&config).unwrap().replace("generation = 1", "generation = 0");
        cluster.kill(node(name)).unwrap();
        fs::write(&config, old).unwrap();
    }
    LEDGERS.into_iter().for_each(|name| cluster.restart(node(name)).unwrap());
    cluster.wait_until_ready(&LEDGERS.map(node)).unwrap();
    SEQUENCERS.into_iter().chain(ARCHIVES).for_each(|name| cluster.pause(node(name)).unwrap());
    // The ledgers may be too busy to answer at first.
    until("it has an opinion", || {
        let output = recover_command(&spare, " --confirm --take-over").output().unwrap();
        assert!(!spare.path().join("recovery-1").exists(), "the order is one that the venue ignores");
        output.status.success() || String::from_utf8_lossy(&output.stderr).contains("of a later generation")
    });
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
    let reason = failure(&mut recover_command(&second, " --confirm --take-over"));
    assert!(reason.contains("of a later generation"), "{reason}");

    holders().for_each(|name| cluster.kill(node(name)).unwrap());
    assert_eq!(kept(&recover(&second, " --confirm --take-over")), 1_000);
    assert!(second.path().join("recovery-2").exists());
}

fn address(cluster: &LocalCluster, name: &str) -> String {
    let url = cluster.manifest().nodes.into_iter().find(|it| it.name == name).unwrap().url;
    url.trim_start_matches("http://").to_owned()
}

#[test]
fn a_recovery_makes_no_files_for_a_number_that_most_ledgers_have_given_to_another() {
    let (venue, elsewhere) = (Venue::new(), TempDir::new().unwrap());
    let cluster = dead_beside_its_ledgers(&venue, &elsewhere.path().join("store"));
    let claim = reqwest::Client::new().put(format!("http://{}/generation", address(&cluster, LEDGERS[0])));
    let answer = Connection::new(&cluster.manifest()).threads.block_on(async { claim.json(&1).send().await });
    assert!(answer.unwrap().status() == 401 && !venue.path("data/ledger-0/generation.1").exists());

    // It skips at most 100, so to it these are like the claim of a rival that began at the same time.
    let give_away = |name, number| fs::write(venue.path(&format!("data/{name}/generation.{number}")), "");
    LEDGERS[1..].iter().for_each(|name| give_away(name, 101).unwrap());
    let spare = spare(&venue, &venue.path("store"));
    let reason = failure(&mut recover_command(&spare, " --confirm --take-over"));
    assert!(reason.contains("another recovery has") && !spare.path().join("config").exists(), "{reason}");

    // One ledger alone, which may be stolen, keeps no recovery from its end.
    give_away(&LEDGERS[0], u32::MAX).unwrap();
    assert_eq!(kept(&recover(&spare, " --confirm --take-over")), 1_000);

    // Nor does a plan whose secrets the ledgers do not know.
    let mut plan: Value = serde_json::from_slice(&fs::read(spare.path().join("plan.json")).unwrap()).unwrap();
    plan["secrets"]["root"] = "0".repeat(64).into();
    fs::write(spare.path().join("plan.json"), plan.to_string()).unwrap();
    assert!(recover(&spare, " --confirm --take-over").to_string().contains("has no note of this recovery"));
}

#[test]
fn a_take_over_that_could_not_claim_its_number_changes_nothing() {
    let (venue, elsewhere) = (Venue::new(), TempDir::new().unwrap());
    let store = elsewhere.path().join("store");
    let cluster = dead_beside_its_ledgers(&venue, &store);
    let (spare, before) = (spare(&venue, &store), contents(&store));
    put_out_of_reach(&spare, &LEDGERS);
    // It can read the base ledger only through a proxy, for which a ledger stands in.
    let mut command = recover_command(&spare, " --confirm --take-over");
    let proxy = format!("http://{}", address(&cluster, LEDGERS[0]));
    let reason = failure(command.env_clear().env("http_proxy", proxy));
    assert!(reason.contains("nothing was changed: no ledger says") && contents(&store) == before, "{reason}");
}

#[test]
#[should_panic(expected = "they are twins")]
fn known_issue_recoveries_from_two_copies_of_the_ledgers_folders_make_two_generations() {
    let (venue, elsewhere) = (Venue::new(), TempDir::new().unwrap());
    let stale_store = elsewhere.path().join("store");
    drop(dead_beside_its_ledgers(&venue, &stale_store));
    let is_first = [venue.path("store"), stale_store].map(|store| {
        let spare = spare(&venue, &store);
        copy(&venue.path("data"), &spare.path().join("data"));
        recover(&spare, " --confirm --take-over");
        spare.path().join("recovery-1").exists()
    });
    assert!(is_first != [true, true], "they are twins");
}

#[test]
#[should_panic(expected = "they are twins")]
fn known_issue_recoveries_that_reach_different_ledgers_make_two_generations() {
    let (venue, elsewhere) = (Venue::new(), TempDir::new().unwrap());
    let stale_store = elsewhere.path().join("store");
    let _cluster = dead_beside_its_ledgers(&venue, &stale_store);
    let is_first =
        [(venue.path("store"), &LEDGERS[1..]), (stale_store, &LEDGERS[..1])].map(|(store, far)| {
            let spare = spare(&venue, &store);
            put_out_of_reach(&spare, far);
            recover(&spare, " --confirm --take-over");
            spare.path().join("recovery-1").exists()
        });
    assert!(is_first != [true, true], "they are twins");
}

#[test]
#[cfg(target_os = "linux")]
#[should_panic(expected = "they are twins")]
fn known_issue_recoveries_beside_ledgers_that_cannot_write_make_two_generations() {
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
    let is_first = [venue.path("store"), stale_store].map(|store| {
        let spare = spare(&venue, &store);
        let report = recover(&spare, " --confirm --take-over").to_string();
        assert!(report.contains("has no note of this recovery"), "{report}");
        spare.path().join("recovery-1").exists()
    });
    assert!(is_first != [true, true], "they are twins");
}

fn delete_claims(venue: &Venue, number: u32) {
    for name in LEDGERS {
        fs::remove_file(venue.path(&format!("data/{name}/generation.{number}"))).unwrap();
    }
}

#[test]
fn a_drill_that_was_confirmed_holds_up_a_take_over_of_a_node_that_hangs_until_its_claim_is_deleted() {
    let (venue, elsewhere) = (Venue::new(), TempDir::new().unwrap());
    let copied_store = elsewhere.path().join("store");
    let mut cluster = dead_beside_its_ledgers(&venue, &copied_store);
    recover(&spare(&venue, &copied_store), " --confirm --take-over");

    let hung = SEQUENCERS[0];
    cluster.restart(node(hung)).unwrap();
    until("it listens", || TcpStream::connect(address(&cluster, hung)).is_ok());
    cluster.pause(node(hung)).unwrap();
    let spare = spare(&venue, &venue.path("store"));
    let reason = failure(&mut recover_command(&spare, " --confirm --take-over"));
    assert!(reason.contains("nothing was changed") && reason.contains("of a later generation"), "{reason}");

    delete_claims(&venue, 1);
    assert_eq!(kept(&recover(&spare, " --confirm --take-over")), 1_000);
}

#[test]
fn a_claim_of_the_highest_number_holds_up_a_recovery_until_it_is_deleted() {
    let (venue, elsewhere) = (Venue::new(), TempDir::new().unwrap());
    let _cluster = dead_beside_its_ledgers(&venue, &elsewhere.path().join("store"));
    for name in LEDGERS {
        fs::write(venue.path(&format!("data/{name}/generation.{}", u32::MAX)), "").unwrap();
    }
    let spare = spare(&venue, &venue.path("store"));
    let reason = failure(&mut recover_command(&spare, " --confirm --take-over"));
    assert!(reason.contains("another recovery has"), "{reason}");

    delete_claims(&venue, u32::MAX);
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
    assert_eq!(kept(&recover(&venue.dir, " --confirm --take-over")), last);
    assert!(contents(&venue.path("data/sequencer-1/recovery-1/disk")).into_values().eq(old.into_values()));
    assert_eq!(kept(&recover(&venue.dir, "")), last);
    venue.check(last);
}

#[test]
fn a_second_recovery_does_not_discard_what_a_venue_acknowledged_while_it_could_not_reach_its_store() {
    let (venue, elsewhere) = (Venue::new(), TempDir::new().unwrap());
    let (mut cluster, store) = (venue.start(), elsewhere.path().join("store"));
    // These sequencers never reach the store, so they can learn of the recovery only from the archives.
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
    assert_eq!(kept(&recover(&spare, " --confirm")), 1_000);
    (0..5).for_each(|_| _ = venue.submit(&connection, 1_000));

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
    fs::create_dir(venue.path("old-config")).unwrap();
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
    let config = fs::read_to_string(venue.path("config/archive-0.toml")).unwrap();
    fs::write(venue.path("old-config/archive-0.toml"), config.replace("generation = 1", "generation = 0"))
        .unwrap();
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
    // The first cannot store its snapshot. The second stops with some of the old folders moved away.
    for obstacle in ["store/backup/1/snapshots", "recovery-2/sequencer-1"] {
        let obstacle = venue.path(obstacle);
        fs::create_dir_all(obstacle.parent().unwrap()).unwrap();
        std::os::unix::fs::symlink("/dev/null", &obstacle).unwrap();
        assert!(failure(&mut recover_command(&venue.dir, " --confirm --take-over")).contains("unfinished"));
        failure(Command::new(PROGRAM).args(["up", "--dir"]).arg(venue.dir.path()));
        fs::remove_file(obstacle).unwrap();
    }
    let last = kept(&venue.recover());
    assert!(last >= acknowledged);
    venue.check(last);
}
