//! What a recovery does to the API keys, and to the positions that brokers have saved.

use keelhaul_manifest::Manifest;
use reqwest::Method;
use serde_json::json;

use super::*;

/// The HTTP API of a running venue.
struct Api {
    connection: Connection,
    manifest: Manifest,
    _cluster: LocalCluster,
}

impl Api {
    fn of(venue: &Venue) -> Self {
        let cluster = venue.start();
        Self {
            connection: Connection::new(&cluster.manifest()),
            manifest: cluster.manifest(),
            _cluster: cluster,
        }
    }

    fn key(&self, broker: u16) -> String {
        self.manifest.keys[&broker].clone()
    }

    /// The answer's body, with its `status` and its `header`.
    fn ask_once(&self, key: &str, method: Method, path: &str, body: &Value) -> Value {
        self.connection.threads.block_on(async {
            let request =
                reqwest::Client::new().request(method, format!("{}/v1/{path}", self.manifest.gateways[0]));
            let request = if body.is_null() { request } else { request.json(body) };
            let response = request.bearer_auth(key).send().await.unwrap();
            let (status, header) =
                (response.status().as_u16(), response.headers()["keelhaul-generation"].clone());
            let mut answer: Value = response.json().await.unwrap();
            (answer["status"], answer["header"]) = (status.into(), header.to_str().unwrap().into());
            answer
        })
    }

    fn ask(&self, key: &str, method: Method, path: &str, body: Value) -> Value {
        let mut answers = (0..100).map(|_| self.ask_once(key, method.clone(), path, &body));
        let is_passing = |answer: &Value| answer["status"].as_u64() > Some(500);
        answers
            .find(|answer| is_passing(answer).then(|| thread::sleep(Duration::from_millis(200))).is_none())
            .unwrap()
    }

    fn get(&self, key: &str, path: &str) -> Value {
        self.ask(key, Method::GET, path, Value::Null)
    }

    fn generation(&self) -> String {
        text(&self.get(&self.key(0), "status")["header"])
    }

    fn add(&self, terms: Value) -> Value {
        self.ask(&self.key(0), Method::POST, "keys", terms)
    }

    fn revoke(&self, key: &Value) {
        let path = format!("keys/{}", text(&key["id"]));
        assert_eq!(self.ask(&self.key(0), Method::DELETE, &path, Value::Null)["status"], 200);
    }

    fn renew(&self, key: &str) -> Value {
        self.ask(key, Method::POST, "keys/renew", json!({"generation": self.generation()}))
    }

    fn approved(self) -> Self {
        let named = json!({"generation": self.generation()});
        assert_eq!(self.ask(&self.key(0), Method::POST, "keys/approve", named)["status"], 200);
        self
    }

    #[track_caller]
    fn assert_recovered(&self, answer: Value, kept_through: u64) {
        let Value::Object(error) = &answer["error"] else { panic!("{answer}") };
        let said =
            json!([answer["status"], error["code"], error.get("generation"), error.get("kept_through")]);
        assert_eq!(said, json!([409, "recovered", self.generation(), kept_through.to_string()]));
    }

    /// Trades, and stops once that is settled.
    fn trade_and_stop(self, venue: &Venue) -> u64 {
        let last = venue.submit(&self.connection, 500);
        await_settlement(&self.connection, last);
        last
    }
}

fn text(value: &Value) -> String {
    value.as_str().unwrap_or_else(|| panic!("{value} is no text")).to_owned()
}

fn lose_every_disk(venue: &Venue) -> Value {
    venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
    venue.recover()
}

#[test]
fn older_keys_get_recovered_and_those_that_were_in_force_renew_through_two_recoveries() {
    let venue = Venue::new();
    let api = Api::of(&venue);
    let [own, prompt, absent] = [0, 7, 8].map(|broker| api.key(broker));
    let limited = api.add(json!({"broker": 7, "read_only": true, "valid_for_seconds": 86_400}));
    let [revoked, expired] =
        [None, Some(1)].map(|life| api.add(json!({"broker": 9, "valid_for_seconds": life})));
    api.revoke(&revoked);
    thread::sleep(Duration::from_secs(1));
    let first_cut = api.trade_and_stop(&venue);
    assert_eq!(lose_every_disk(&venue)["may_have_lost"], "revocations");

    let api = Api::of(&venue).approved();
    for key in [&own, &prompt, &text(&limited["key"])] {
        api.assert_recovered(api.get(key, "status"), first_cut);
        api.assert_recovered(api.ask(key, Method::POST, "transactions", json!({"txs": []})), first_cut);
    }
    let unread = json!({"generation": "0".repeat(32)});
    api.assert_recovered(api.ask(&prompt, Method::POST, "keys/renew", unread), first_cut);
    let refused = [own, api.key(7), text(&revoked["key"]), text(&expired["key"])];
    assert_eq!(refused.map(|key| api.renew(&key)["status"].clone()), [403, 403, 401, 401]);
    let renewed = api.renew(&text(&limited["key"]));
    assert!(
        ["broker", "read_only", "expires"].iter().all(|term| renewed[term] == limited[term]),
        "{renewed}"
    );
    assert_eq!(api.renew(&text(&limited["key"])), renewed);
    assert_eq!(api.get(&text(&renewed["key"]), "status")["broker"], 7);
    // The venue may know only the older key's id.
    api.revoke(&limited);
    assert_eq!(api.get(&text(&renewed["key"]), "status")["status"], 401);
    let printed = keelhaul(
        &venue.dir,
        &format!("keys renew {} --key {prompt} --cluster cluster.json", api.generation()),
    );
    let (second, from_file) = (printed.trim_end().rsplit(' ').next().unwrap(), api.key(5));
    let second_cut = api.trade_and_stop(&venue);
    lose_every_disk(&venue);

    let api = Api::of(&venue).approved();
    for (key, cut) in
        [(&*absent, first_cut), (&prompt, first_cut), (second, second_cut), (&from_file, second_cut)]
    {
        api.assert_recovered(api.get(key, "status"), cut);
        assert_eq!(api.get(&text(&api.renew(key)["key"]), "status")["status"], 200);
    }
    assert_eq!(api.renew(&prompt), api.renew(second));
    assert_eq!([limited, renewed].map(|key| api.renew(&text(&key["key"]))["status"].clone()), [401, 401]);
}

#[test]
fn revoking_a_key_whose_renewal_was_lost_ends_the_older_key() {
    let venue = Venue::new();
    let api = Api::of(&venue);
    let old = api.key(7);
    api.trade_and_stop(&venue);
    lose_every_disk(&venue);

    let api = Api::of(&venue).approved();
    await_settlement(&api.connection, venue.submit(&api.connection, 10));
    fs::rename(venue.path("store"), venue.path("away")).unwrap();
    let renewed = api.renew(&old);
    drop(api);
    fs::rename(venue.path("away"), venue.path("store")).unwrap();
    lose_every_disk(&venue);

    let api = Api::of(&venue).approved();
    api.revoke(&renewed);
    assert_eq!(api.renew(&old)["status"], 401);
}

#[test]
fn a_recovery_with_the_whole_log_keeps_the_keys_unless_its_plan_lacks_their_secrets() {
    let venue = Venue::new();
    let api = Api::of(&venue);
    let (key, first) = (api.key(7), api.generation());
    let last = api.trade_and_stop(&venue);
    let old_plan = fs::read(venue.path("plan.json")).unwrap();
    assert_eq!(recover(&venue.dir, " --confirm --take-over --folders current")["may_have_lost"], "nothing");
    let api = Api::of(&venue);
    assert!(api.key(7) == key && api.generation() != first);
    assert_eq!(api.get(&key, &format!("log?from={}&generation={first}", last + 1))["status"], 200);
    api.trade_and_stop(&venue);
    lose_every_disk(&venue);

    let api = Api::of(&venue);
    let (key, last) = (api.key(7), api.trade_and_stop(&venue));
    fs::write(venue.path("plan.json"), old_plan).unwrap();
    assert_eq!(
        recover(&venue.dir, " --confirm --take-over --folders current")["may_have_lost"],
        "revocations"
    );
    let api = Api::of(&venue).approved();
    api.assert_recovered(api.get(&key, "status"), last);
    assert_eq!(api.renew(&key)["broker"], 7);
}

#[test]
fn while_the_store_is_away_no_revocation_is_confirmed_and_positions_from_then_get_recovered() {
    let venue = Venue::new();
    let api = Api::of(&venue);
    let (first, stolen) = (api.generation(), api.add(json!({"broker": 7})));
    await_settlement(&api.connection, venue.submit(&api.connection, 3_000));
    fs::rename(venue.path("store"), venue.path("away")).unwrap();
    venue.submit(&api.connection, 5);
    let path = format!("keys/{}", text(&stolen["id"]));
    for _ in 0..2 {
        assert_eq!(
            api.ask_once(&api.key(0), Method::DELETE, &path, &Value::Null)["error"]["code"],
            "outcome_unknown"
        );
        assert_eq!(api.get(&text(&stolen["key"]), "status")["status"], 401);
    }
    drop(api);
    fs::rename(venue.path("away"), venue.path("store")).unwrap();
    assert_eq!(kept(&lose_every_disk(&venue)), 3_000);

    let api = Api::of(&venue);
    venue.submit(&api.connection, 10);
    let (key, present, foreign) = (api.key(0), api.generation(), "f".repeat(32));
    for path in ["log", "feed/next", "accounts/1/statement"] {
        let read = |from: u64, name: &str| api.get(&key, &format!("{path}?from={from}&generation={name}"));
        assert!(
            [read(3_001, &first), read(3_006, &present)].iter().all(|answer| answer["status"] == 200),
            "{path}"
        );
        api.assert_recovered(read(3_002, &first), 3_000);
        api.assert_recovered(read(2, &foreign), 0);
        assert_eq!(read(1, "1")["error"]["code"], "malformed");
    }
    let up_to = |to: u64| api.get(&key, &format!("accounts/1/statement?to={to}&generation={first}"));
    assert_eq!(up_to(3_000)["status"], 200);
    api.assert_recovered(up_to(3_001), 3_000);
    let between = |to: u64| api.get(&key, &format!("accounts/1/statement?from=9&to={to}&generation={first}"));
    assert_eq!(between(3_000)["status"], 200);
    api.assert_recovered(between(3_005), 3_000);
    await_settlement(&api.connection, 3_010);
    for (seq, status) in [(1, 200), (3_010, 409)] {
        let batch = api.get(&key, &format!("transactions/{seq}"))["batch"].to_string().replace('"', "");
        for path in [format!("transactions/{seq}"), format!("batches/{batch}"), format!("bodies/{batch}")] {
            until(&path, || {
                let read = reqwest::Client::new().get(format!("{}/v1/{path}", api.manifest.gateways[0]));
                let read = read.bearer_auth(&key).header("Keelhaul-Generation", &first);
                let found = api.connection.threads.block_on(async { read.send().await.unwrap().status() });
                assert!(found == status || ![200, 409].contains(&found.as_u16()), "{path} gives {found}");
                found == status
            });
        }
    }
    let query = |seq: u64| {
        api.ask(&key, Method::POST, "query", json!({"accounts": [], "min_seq": seq, "generation": first}))
    };
    assert_eq!(query(3_000)["status"], 200);
    api.assert_recovered(query(3_001), 3_000);
    for (last_event, status) in [("3000", 200), ("3001", 409)] {
        let feed =
            reqwest::Client::new().get(format!("{}/v1/feed?generation={first}", api.manifest.gateways[0]));
        let feed = feed.bearer_auth(&key).header("Last-Event-ID", last_event);
        assert_eq!(api.connection.threads.block_on(async { feed.send().await.unwrap().status() }), status);
    }
    for command in [
        "feed --from 3002",
        "feed --from 3002 --to 3000",
        "statement 1 --from 3002",
        "balance 1 --min-seq 3001",
    ] {
        let words = format!("{command} --generation {first} --cluster cluster.json");
        let said = failure(Command::new(PROGRAM).args(words.split(' ')).current_dir(&venue.dir));
        assert!(said.contains(&present) && said.contains("up to 3000"), "{said}");
    }
}

#[test]
fn no_key_renews_unapproved_though_nothing_shows_that_the_store_lacks_a_revocation() {
    let venue = Venue::new();
    let api = Api::of(&venue);
    let (honest, stolen) = (api.key(8), api.add(json!({"broker": 7})));
    api.trade_and_stop(&venue);
    let kept = ["store", "data/ledger-0", "data/ledger-1", "data/ledger-2"];
    let saved = TempDir::new().unwrap();
    fs::create_dir(saved.path().join("data")).unwrap();
    kept.iter().for_each(|name| copy(&venue.path(name), &saved.path().join(name)));
    Api::of(&venue).revoke(&stolen);
    for name in kept {
        fs::remove_dir_all(venue.path(name)).unwrap();
        fs::rename(saved.path().join(name), venue.path(name)).unwrap();
    }
    assert_eq!(lose_every_disk(&venue)["may_have_lost"], "revocations");
    // A recovery that has no doubt of its own must not end that one's.
    Api::of(&venue).trade_and_stop(&venue);
    let report = recover(&venue.dir, " --confirm --take-over --folders current");
    assert!(report["may_have_lost"] == "nothing" && report["awaits_earlier_approval"] == true);

    let api = Api::of(&venue);
    let keys = [honest, text(&stolen["key"])];
    assert_eq!(keys.each_ref().map(|key| api.renew(key)["error"]["code"].clone()), ["forbidden"; 2]);
    let listed = keelhaul(&venue.dir, "keys list --cluster cluster.json");
    assert!(listed.contains(" renewable after `keys approve`") && listed.contains(&text(&stolen["id"])));
    api.revoke(&stolen);
    assert_eq!(
        keelhaul(&venue.dir, "keys approve --cluster cluster.json").trim(),
        "200 keys can be renewed."
    );
    assert_eq!(keys.map(|key| api.renew(&key)["status"].clone()), [200, 401]);
}

#[test]
fn a_revocation_that_only_the_ledger_has_holds_once_the_keys_are_approved() {
    let venue = Venue::new();
    let api = Api::of(&venue);
    let (honest, stolen) = (api.key(8), api.add(json!({"broker": 7})));
    api.trade_and_stop(&venue);
    copy(&venue.path("store"), &venue.path("earlier"));
    let api = Api::of(&venue);
    api.revoke(&stolen);
    api.trade_and_stop(&venue);
    fs::remove_dir_all(venue.path("store")).unwrap();
    fs::rename(venue.path("earlier"), venue.path("store")).unwrap();
    assert_eq!(lose_every_disk(&venue)["may_have_lost"], "revocations");

    let api = Api::of(&venue);
    assert_eq!(api.renew(&honest)["error"]["code"], "forbidden");
    let api = api.approved();
    assert_eq!([honest, text(&stolen["key"])].map(|key| api.renew(&key)["status"].clone()), [200, 401]);
}
