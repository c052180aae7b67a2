//! Real processes whose time of day is wrong.

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Command, Output},
    thread,
    time::Duration,
};

use keelhaul_node::{LocalCluster, Options};
use keelhaul_protocol::{NodeId, RequestId, Role, Timestamp};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{PROGRAM, SLOT_MS, broker::Connection, node, process::keelhaul, start, until};

const DAY: i64 = 86_400;

const LIBRARY: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int outcome = real(clock, now);
    if (clock == CLOCK_REALTIME && getenv("AHEAD")) now->tv_sec += atol(getenv("AHEAD"));
    // A long pause becomes a suspension, which the monotonic clock does not count.
    static _Atomic long last, slept;
    if (clock == CLOCK_MONOTONIC && getenv("SLEEPS")) {
        long before = atomic_exchange(&last, now->tv_sec);
        if (before && now->tv_sec > before + 2) slept += now->tv_sec - before - 1;
        now->tv_sec -= slept;
    }
    return outcome;
}
"#;

/// A stand-in for the program, which runs it with a wrong clock if its arguments hold some word.
pub struct WrongClock(TempDir);

impl WrongClock {
    pub fn new(word: &str, seconds_ahead: i64) -> Self {
        Self::with_variables(word, seconds_ahead, "")
    }

    fn with_variables(word: &str, seconds_ahead: i64, variables: &str) -> Self {
        let clock = Self(TempDir::new().unwrap());
        let dir = clock.0.path().display();
        let script = format!(
            "#!/bin/sh\ncase \"$*\" in *{word}*) export {variables} AHEAD=$(cat {dir}/ahead) LD_PRELOAD={dir}/clock.so;; esac\n\
             exec {PROGRAM} \"$@\"\n"
        );
        fs::write(clock.0.path().join("clock.c"), LIBRARY).unwrap();
        fs::write(clock.0.path().join("script"), script).unwrap();
        // Another process makes the file, as one that this process has had open for writing may be too busy to run.
        let build = "cc -shared -fPIC -o clock.so clock.c && install -m 700 script keelhaul";
        assert!(Command::new("sh").args(["-c", build]).current_dir(&clock.0).status().unwrap().success());
        clock.set(seconds_ahead);
        clock
    }

    pub fn program(&self) -> PathBuf {
        self.0.path().join("keelhaul")
    }

    /// It holds for the processes that start from now on.
    fn set(&self, seconds_ahead: i64) {
        fs::write(self.0.path().join("ahead"), seconds_ahead.to_string()).unwrap();
    }

    fn start(&self, dir: &Path) -> LocalCluster {
        let options = Options { slot_ms: Some(SLOT_MS), ..Options::default() };
        LocalCluster::start(&self.program(), dir, crate::ports::with_ports(dir, options)).unwrap()
    }
}

/// Posts to one gateway, with the venue's first key unless it is given another.
pub fn post(cluster: &LocalCluster, gateway: usize, key: Option<&Value>, path: &str, body: Value) -> Value {
    let manifest = cluster.manifest();
    let key = key.map_or(&*manifest.keys[&0], |made| made["key"].as_str().unwrap());
    Connection::new(&manifest).threads.block_on(async {
        let request = reqwest::Client::new().post(format!("{}{path}", manifest.gateways[gateway]));
        request.bearer_auth(key).json(&body).send().await.unwrap().json().await.unwrap()
    })
}

/// Sends a transaction under the id of a clock that is so far ahead.
fn send(cluster: &LocalCluster, seconds_ahead: i64) -> Value {
    let id = RequestId::new(Timestamp::now().0.saturating_add_signed(1_000 * seconds_ahead), rand::random());
    let body = json!({"id": id.to_string(), "txs": [{"op": "set_date", "date": "2031-01-01"}]});
    post(cluster, 0, None, "/v1/transactions", body)
}

fn add_key(cluster: &LocalCluster, gateway: usize, seconds: i64) -> Value {
    let mut made = Value::Null;
    until("a key is added", || {
        made = post(cluster, gateway, None, "/v1/keys", json!({"broker": 0, "valid_for_seconds": seconds}));
        made["key"].is_string()
    });
    made
}

/// The error of a read that needs no majority. It puts nothing in the log, so the log's time stands still.
fn read(cluster: &LocalCluster, gateway: usize, key: &Value) -> Value {
    post(cluster, gateway, Some(key), "/v1/query", json!({"accounts": [], "min_seq": "0"}))["error"].take()
}

fn kill_all(cluster: &mut LocalCluster, role: Role) -> Vec<NodeId> {
    let nodes: Vec<_> = cluster.topology().of(role).collect();
    nodes.iter().for_each(|&id| cluster.kill(id).unwrap());
    nodes
}

fn restart_all(cluster: &mut LocalCluster, role: Role) {
    kill_all(cluster, role).into_iter().for_each(|id| cluster.restart(id).unwrap());
}

#[test]
fn a_gateways_clock_neither_lengthens_nor_ends_a_keys_life() {
    let (dir, clock) = (TempDir::new().unwrap(), WrongClock::new("gateway-0", 30 * DAY));
    let cluster = clock.start(dir.path());
    let (short, long) = (add_key(&cluster, 0, 1), add_key(&cluster, 1, DAY));
    for gateway in 0..2 {
        until("the long key works", || read(&cluster, gateway, &long).is_null());
        until("the short key has expired", || {
            read(&cluster, gateway, &short).to_string().contains("expired")
        });
    }
}

#[test]
fn up_resumes_after_any_stop_and_other_starts_ask_an_operator_after_an_implausible_one() {
    let (dir, clock) = (TempDir::new().unwrap(), WrongClock::new("sequencer", 30 * DAY));
    let cluster = start(&dir, Options::default());
    until("an id is taken", || send(&cluster, 0)["error"].is_null());
    drop(cluster);
    let mut cluster = clock.start(dir.path());
    until("an id is taken a month later", || send(&cluster, 30 * DAY)["error"].is_null());

    let key = add_key(&cluster, 0, DAY);
    clock.set(60 * DAY);
    restart_all(&mut cluster, Role::Sequencer);
    until("brokers are told why", || {
        let error = &send(&cluster, 60 * DAY)["error"];
        assert!(error["code"] == "unavailable" || error["code"] == "outcome_unknown", "{error}");
        error["message"].as_str().unwrap().contains("keelhaul resume --confirm")
    });
    // The key has expired during the stop, though the log's time has not passed its end. A resolver that ran on would know better.
    restart_all(&mut cluster, Role::Resolver);
    cluster.kill(node("gateway-1")).unwrap();
    cluster.restart(node("gateway-1")).unwrap();
    until("the gateway answers", || {
        cluster.metric(node("gateway-1"), "keys_version").is_some_and(|it| it > 0.0)
    });
    until("the key is not taken on a guess", || {
        let answer = post(&cluster, 1, Some(&key), "/v1/query", json!({"accounts": [], "min_seq": "0"}));
        assert_eq!(answer["error"]["code"], "unavailable");
        answer["error"].to_string().contains("learn the time")
    });
    until("`resume` says why", || {
        keelhaul(&dir, "resume --dir .").contains("days ahead of the venue's last time")
    });
    keelhaul(&dir, "resume --dir . --confirm");
    until("an id is taken two months later", || send(&cluster, 60 * DAY)["error"].is_null());
}

#[test]
fn to_resume_without_a_sequencer_does_not_confirm_a_jump_of_the_clocks() {
    let (dir, clock) = (TempDir::new().unwrap(), WrongClock::new("sequencer", 0));
    let mut cluster = clock.start(dir.path());
    until("an id is taken", || send(&cluster, 0)["error"].is_null());
    let sequencers = kill_all(&mut cluster, Role::Sequencer);
    clock.set(30 * DAY);
    sequencers[1..].iter().for_each(|&id| cluster.restart(id).unwrap());
    until("there are two things to decide", || {
        let report = String::from_utf8(resume(dir.path()).stdout).unwrap();
        report.contains("can go on") && report.contains("days ahead")
    });
    let report = keelhaul(&dir, "resume --dir . --confirm");
    assert!(report.contains("They have resumed") && !report.contains("is now what most"), "{report}");
    assert!(keelhaul(&dir, "resume --dir .").contains("days ahead"));
    keelhaul(&dir, "resume --dir . --confirm");
    until("an id is taken a month later", || send(&cluster, 30 * DAY)["error"].is_null());
}

/// It fails until the sequencers have heard their witnesses.
fn resume(dir: &Path) -> Output {
    Command::new(PROGRAM).args(["resume", "--dir", "."]).current_dir(dir).output().unwrap()
}

#[test]
fn a_gateway_that_starts_without_a_majority_learns_the_time_from_a_resolver_and_ends_keys_by_it() {
    let dir = TempDir::new().unwrap();
    let mut cluster = start(&dir, Options::default());
    let (key, short) = (add_key(&cluster, 0, DAY), add_key(&cluster, 0, 1));
    kill_all(&mut cluster, Role::Sequencer);
    restart_all(&mut cluster, Role::Gateway);
    until("the gateway answers", || {
        cluster.metric(node("gateway-1"), "keys_version").is_some_and(|it| it > 0.0)
    });
    until("the key works again", || read(&cluster, 1, &key).is_null());
    until("the short key has expired", || read(&cluster, 1, &short).to_string().contains("expired"));
}

#[test]
fn a_jump_that_every_node_restarts_in_is_not_believed_and_leaves_no_trace_once_it_is_corrected() {
    let (dir, clock) = (TempDir::new().unwrap(), WrongClock::new("node", 0));
    let mut cluster = clock.start(dir.path());
    until("an id is taken", || send(&cluster, 0)["error"].is_null());
    let key = add_key(&cluster, 0, 3_600);
    let restart_with = |cluster: &mut LocalCluster, seconds_ahead| {
        clock.set(seconds_ahead);
        let nodes = Role::ALL.map(|role| kill_all(cluster, role)).concat();
        nodes.into_iter().for_each(|id| cluster.restart(id).unwrap());
        until("the gateway answers", || cluster.metric(node("gateway-0"), "keys_version").is_some());
    };
    for seconds_ahead in [80, DAY / 2, -600] {
        restart_with(&mut cluster, seconds_ahead);
        until("brokers are told why", || {
            let error = send(&cluster, seconds_ahead)["error"].take();
            assert!(!error.is_null(), "the jump was believed");
            error.to_string().contains("the store's clock does not bear that out")
        });
        restart_with(&mut cluster, 0);
        until("an id is taken again", || {
            let error = send(&cluster, 0)["error"].take();
            assert_ne!(error["code"], "expired", "the jump was believed");
            error.is_null()
        });
        until("the key still works", || read(&cluster, 0, &key).is_null());
    }
}

#[test]
fn a_key_that_expires_while_a_gateway_is_suspended_does_not_work_there() {
    let (dir, clock) = (TempDir::new().unwrap(), WrongClock::with_variables("gateway-1", 0, "SLEEPS=1"));
    let mut cluster = clock.start(dir.path());
    let (key, short) = (add_key(&cluster, 1, DAY), add_key(&cluster, 1, 4));
    cluster.pause(node("gateway-1")).unwrap();
    kill_all(&mut cluster, Role::Sequencer);
    thread::sleep(Duration::from_secs(5));
    cluster.resume(node("gateway-1")).unwrap();
    assert_eq!(read(&cluster, 1, &short)["code"], "unauthenticated");
    until("the other key works", || read(&cluster, 1, &key).is_null());
}

#[test]
fn after_a_jump_that_was_believed_and_taken_back_a_new_key_expires_in_time_and_no_old_one_returns() {
    let (dir, clock) = (TempDir::new().unwrap(), WrongClock::new("sequencer", 0));
    let mut cluster = clock.start(dir.path());
    let old = add_key(&cluster, 0, DAY);
    for seconds_ahead in [30 * DAY, 0] {
        clock.set(seconds_ahead);
        restart_all(&mut cluster, Role::Sequencer);
        until("an id is taken", || {
            let error = send(&cluster, seconds_ahead)["error"].take();
            if error.to_string().contains("keelhaul resume --confirm") {
                keelhaul(&dir, "resume --dir . --confirm");
            }
            error.is_null()
        });
    }
    until("a new key ends in time", || {
        let limit = Timestamp(Timestamp::now().0 + 2_000 * DAY as u64).to_string();
        add_key(&cluster, 0, 1)["expires"].as_str().unwrap() < limit.as_str()
    });
    let (key, short) = (add_key(&cluster, 0, DAY), add_key(&cluster, 0, 1));
    until("a new key works", || read(&cluster, 0, &key).is_null());
    until("the short key has expired", || read(&cluster, 0, &short).to_string().contains("expired"));
    assert!(read(&cluster, 0, &old).to_string().contains("expired"));
}
