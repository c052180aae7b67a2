//! What a recovered venue says of ids, streams, statements and keys: the truth, or that it cannot know.

use keelhaul_protocol::{RequestId, Timestamp};
use reqwest::Method;
use serde_json::json;

use super::*;
use crate::process::paths_under;

/// A running venue, in which the brokers 1 and 2 have money.
pub(super) struct Desk {
    pub(super) cluster: LocalCluster,
    pub(super) connection: Connection,
}

impl Desk {
    fn open(venue: &Venue) -> Self {
        let desk = Self::resume(venue);
        let txs = json!([
            {"op": "list_asset", "asset": 1, "symbol": "EUR", "kind": "cash"},
            {"op": "open_accounts", "first": 10, "count": 10, "broker": 1},
            {"op": "open_accounts", "first": 20, "count": 10, "broker": 2},
            {"op": "issue", "asset": 1, "first": 10, "count": 20, "amount": 1_000_000},
        ]);
        desk.settle(&desk.insist(0, "transactions", Some(json!({"id": new_id(), "txs": txs}))));
        desk
    }

    pub(super) fn resume(venue: &Venue) -> Self {
        Self::of(venue.start())
    }

    pub(super) fn of(cluster: LocalCluster) -> Self {
        Self { connection: Connection::new(&cluster.manifest()), cluster }
    }

    fn ask(&self, broker: u16, path: &str, body: Option<Value>) -> Value {
        let (manifest, method) =
            (self.cluster.manifest(), if body.is_some() { Method::POST } else { Method::GET });
        self.connection.threads.block_on(async {
            let request =
                reqwest::Client::new().request(method, format!("{}/v1/{path}", manifest.gateways[0]));
            let request =
                body.iter().fold(request.bearer_auth(&manifest.keys[&broker]), |it, body| it.json(body));
            request.send().await.unwrap().json().await.unwrap()
        })
    }

    /// Asks until the answer is no error.
    pub(super) fn insist(&self, broker: u16, path: &str, body: Option<Value>) -> Value {
        let mut answer = Value::Null;
        until(path, || {
            answer = self.ask(broker, path, body.clone());
            answer["error"].is_null()
        });
        answer
    }

    pub(super) fn pay(&self, broker: u16, reference: Value, amounts: &[u64]) -> Value {
        self.insist(broker, "transactions", Some(payments(broker, reference, amounts)))
    }

    /// Waits until a request is final and stored, and gives its last sequence number.
    pub(super) fn settle(&self, answer: &Value) -> u64 {
        let last =
            answer["results"].as_array().unwrap().last().unwrap()["seq"].as_str().unwrap().parse().unwrap();
        await_settlement(&self.connection, last);
        last
    }

    /// Asserts that the venue says that it cannot know, and not merely that it is busy or starting.
    pub(super) fn assert_unknown(&self, path: &str, body: Option<Value>) {
        self.assert_unknown_to(1, path, body);
    }

    fn assert_unknown_to(&self, broker: u16, path: &str, body: Option<Value>) {
        until(path, || {
            let answer = self.ask(broker, path, body.clone());
            println!("{path}: {answer}");
            let code = answer["error"]["code"].as_str().unwrap_or_default();
            assert!(
                ["unavailable", "overloaded", "outcome_unknown"].contains(&code),
                "{path} gives {answer}"
            );
            answer["error"]["message"].as_str().unwrap().contains("recovered")
        });
    }
}

pub(super) fn new_id() -> String {
    static COUNT: AtomicU64 = AtomicU64::new(0);
    RequestId::new(Timestamp::now().0, COUNT.fetch_add(1, Ordering::Relaxed).into()).to_string()
}

pub(super) fn on(stream: &str, first: u64) -> Value {
    json!({"stream": stream, "first": first})
}

pub(super) fn payments(broker: u16, mut reference: Value, amounts: &[u64]) -> Value {
    let from = 10 * broker;
    let payment =
        |amount| json!({"op": "transfer", "from": from, "to": from + 1, "asset": 1, "amount": amount});
    reference["txs"] = amounts.iter().map(payment).collect();
    reference
}

/// Does something, and gives the objects that a folder of the store has gained by it.
fn gained(venue: &Venue, folder: &str, action: impl FnOnce()) -> Vec<PathBuf> {
    let before = paths_under(&venue.path(folder));
    action();
    paths_under(&venue.path(folder)).into_iter().filter(|path| !before.contains(path)).collect()
}

/// A venue that has taken what was sent during `in_gap` from the base ledger.
fn with_gap(
    venue: &Venue,
    before: impl Fn(&Desk) -> Value,
    in_gap: impl Fn(&Desk) -> Value,
    after: impl Fn(&Desk) -> Value,
) -> Desk {
    let desk = Desk::open(venue);
    desk.settle(&before(&desk));
    let lost = gained(venue, "store/transactions", || _ = desk.settle(&in_gap(&desk)));
    let last = desk.settle(&after(&desk));
    drop(desk);
    venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
    fs::remove_dir_all(venue.path("store/backup")).unwrap();
    lost.iter().try_for_each(fs::remove_file).unwrap();
    assert_eq!(kept(&venue.recover()), last);
    let desk = Desk::resume(venue);
    await_settlement(&desk.connection, last);
    desk
}

#[test]
fn a_reference_from_a_gap_is_not_denied_and_to_ask_for_it_harms_no_archive() {
    let (venue, id) = (Venue::new(), std::cell::OnceCell::new());
    let in_gap = |desk: &Desk| {
        desk.pay(1, json!({"id": id.get_or_init(new_id)}), &[3, 4]);
        desk.pay(1, on("desk", 3), &[5, 6]);
        desk.pay(1, on("late", 1), &[7, 8])
    };
    let after = |desk: &Desk| {
        desk.pay(1, on("desk", 5), &[9]);
        desk.pay(1, on("late", 3), &[10])
    };
    let desk = with_gap(&venue, |desk| desk.pay(1, on("desk", 1), &[1, 2]), in_gap, after);

    desk.assert_unknown(&format!("requests/{}", id.get().unwrap()), None);
    assert_eq!(desk.pay(1, on("desk", 3), &[5, 6])["replayed"], true);
    assert_eq!(desk.insist(1, "streams/late/2", None)["amount"], "8");
    for (number, amount) in [(2, "2"), (4, "6"), (5, "9")] {
        assert_eq!(desk.insist(1, &format!("streams/desk/{number}"), None)["amount"], amount);
    }
    for path in ["streams/desk/0", "streams/desk/6"] {
        until(path, || desk.ask(1, path, None)["error"]["code"] == "not_found");
    }
    for archive in ARCHIVES {
        assert_eq!(desk.cluster.metric(crate::node(archive), "damaged_files_total").unwrap(), 0.0);
    }
}

#[test]
fn a_reference_that_a_gap_has_lost_is_not_called_unused() {
    let venue = Venue::new();
    let pay = |desk: &Desk, reference: &str| {
        let mut request = payments(1, json!({"id": new_id()}), &[3]);
        request["txs"][0]["reference"] = reference.into();
        desk.insist(1, "transactions", Some(request))
    };
    let desk = with_gap(&venue, |it| pay(it, "before"), |it| pay(it, "lost"), |it| pay(it, "after"));
    for reference in ["before", "after"] {
        assert_eq!(
            desk.insist(1, &format!("references/{reference}"), None)["entries"][0]["tx"]["reference"],
            reference
        );
    }
    ["references/lost", "references/lost?from=6"]
        .into_iter()
        .for_each(|path| desk.assert_unknown(path, None));
    assert_eq!(desk.insist(1, "references/lost?from=7", None)["entries"], json!([]));
}

#[test]
fn an_id_from_a_gap_stays_unknown_though_the_next_recovery_has_only_the_tables_and_the_first_plan() {
    let venue = Venue::new();
    let desk = Desk::open(&venue);
    let (first_plan, id) = (fs::read(venue.path("plan.json")).unwrap(), new_id());
    desk.settle(&desk.pay(1, json!({"id": id}), &[3]));
    drop(desk);
    let recover_from = |survivors: [&str; 2]| {
        venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
        let folders = fs::read_dir(venue.path("store")).unwrap().map(|it| it.unwrap().path());
        folders
            .filter(|it| !survivors.iter().any(|name| it.ends_with(name)))
            .try_for_each(fs::remove_dir_all)
            .unwrap();
        venue.recover();
        let desk = Desk::resume(&venue);
        desk.settle(&desk.pay(1, on(survivors[0], 1), &[4]));
        desk.assert_unknown(&format!("requests/{id}"), None);
    };
    recover_from(["owner", "leases"]);
    fs::write(venue.path("plan.json"), first_plan).unwrap();
    recover_from(["transactions", "legs"]);
}

#[test]
fn an_id_is_not_left_on_the_part_of_its_request_that_follows_a_gap() {
    let venue = Venue::new();
    let (mirrors, publish) = (Some(2), Some(keelhaul_protocol::mirror::Publish::Never));
    drop(start(&venue.dir, Options { mirrors, publish, slot_ms: Some(SLOT_MS), ..Options::default() }));
    let (desk, id) = (Desk::open(&venue), new_id());
    let mut request = payments(1, json!({"id": id}), &[3]);
    request["txs"].as_array_mut().unwrap().push(json!({"op": "set_date", "date": "2027-01-05"}));
    let lost = gained(&venue, "store/transactions", || {
        _ = desk.settle(&desk.insist(0, "transactions", Some(request.clone())))
    });
    drop(desk);
    venue.recover();
    lost.iter().try_for_each(fs::remove_file).unwrap();
    venue.recover();
    let desk = Desk::resume(&venue);
    let log = desk.insist(0, "log?from=1", None).to_string();
    assert!(log.contains("set_date") && !log.contains(&id), "{log}");
    desk.assert_unknown_to(0, &format!("requests/{id}"), None);
    desk.assert_unknown_to(0, "transactions", Some(request));
}

#[test]
fn every_stream_goes_on_after_a_gap_and_its_resends_get_their_results() {
    let venue = Venue::new();
    let before = |desk: &Desk| {
        desk.pay(2, on("idle", 1), &[1]);
        desk.pay(1, on("busy", 1), &[1]);
        desk.pay(1, on("desk", 1), &[2])
    };
    let in_gap = |desk: &Desk| {
        desk.pay(1, on("late", 1), &[3, 4]);
        desk.pay(1, on("desk", 2), &[5, 6])
    };
    let desk = with_gap(&venue, before, in_gap, |desk| desk.pay(1, on("busy", 2), &[7]));

    for (stream, first, amounts) in [("desk", 1, &[2][..]), ("desk", 2, &[5, 6]), ("late", 1, &[3, 4])] {
        assert_eq!(desk.pay(1, on(stream, first), amounts)["replayed"], true);
        let other = Some(payments(1, on(stream, first), &[8]));
        until("it conflicts", || {
            desk.ask(1, "transactions", other.clone())["error"]["code"] == "stream_conflict"
        });
    }
    for (broker, stream, next) in
        [(2, "idle", 2), (1, "busy", 3), (1, "desk", 4), (1, "late", 3), (1, "new", 1)]
    {
        assert_eq!(
            desk.insist(broker, &format!("streams/{stream}"), None)["next"].to_string().trim_matches('"'),
            next.to_string()
        );
        desk.pay(broker, on(stream, next), &[100 + next]);
    }
}

#[test]
fn files_of_a_history_that_was_given_up_give_no_statement_when_they_come_back() {
    let venue = Venue::new();
    drop(Desk::open(&venue));
    fs::create_dir(venue.path("earlier")).unwrap();
    ["store", "data"].into_iter().for_each(|name| copy(&venue.path(name), &venue.path("earlier")));
    let desk = Desk::resume(&venue);
    for amount in [777, 888, 999] {
        desk.settle(&desk.pay(1, json!({"id": new_id()}), &[amount]));
    }
    drop(desk);
    fs::rename(venue.path("store"), venue.path("given-up")).unwrap();
    fs::remove_dir_all(venue.path("data")).unwrap();
    ["store", "data"]
        .into_iter()
        .for_each(|name| fs::rename(venue.path("earlier").join(name), venue.path(name)).unwrap());
    assert_eq!(kept(&venue.recover()), 4);

    // Two old files have the names of new ones, and the third begins within one.
    let desk = Desk::resume(&venue);
    for amounts in [&[5][..], &[6, 7], &[8]] {
        desk.settle(&desk.pay(1, json!({"id": new_id()}), amounts));
    }
    drop(desk);
    let tables = || ["store/transactions", "store/legs"].map(|folder| contents(&venue.path(folder)));
    let true_tables = tables();
    for folder in ["transactions", "legs", "index"] {
        copy(&venue.path("given-up").join(folder), &venue.path("store"));
    }
    // The running venue does not depend on this.
    fs::remove_dir_all(venue.path("store/generations")).unwrap();

    let desk = Desk::resume(&venue);
    let statement = desk.insist(1, "accounts/11/statement", None);
    let amounts: Vec<_> = statement["lines"].as_array().unwrap().iter().map(|line| &line["amount"]).collect();
    assert_eq!(amounts, ["1000000", "5", "6", "7", "8"]);
    let names = || ["store/transactions", "store/legs"].map(|folder| paths_under(&venue.path(folder)).len());
    until("the old files are gone", || {
        names() == true_tables.each_ref().map(|it| it.len()) && tables() == true_tables
    });
}

#[test]
fn a_revocation_in_a_hole_of_the_backup_holds_though_the_venue_approves_the_keys_unseen() {
    let venue = Venue::new();
    let desk = Desk::open(&venue);
    let Connection { client, threads } = &desk.connection;
    let revoke = |broker| {
        let keys = threads.block_on(client.keys()).unwrap();
        threads
            .block_on(client.revoke_key(&keys.iter().find(|key| key.broker == broker).unwrap().id))
            .unwrap();
        desk.settle(&desk.pay(1, json!({"id": new_id()}), &[1]));
    };
    let hole = gained(&venue, "store/backup/0/pieces", || revoke(7));
    revoke(8);
    let keys = desk.cluster.manifest().keys;
    drop(desk);
    venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
    hole.iter().try_for_each(fs::remove_file).unwrap();

    assert_eq!(venue.recover()["may_have_lost"], "revocations");
    let desk = Desk::resume(&venue);
    assert_eq!([7, 8, 9].map(|broker| works(&desk.connection, &keys[&broker])), [false, false, true]);
}

#[test]
fn the_base_ledger_never_ends_within_a_request_that_sets_the_date() {
    let venue = Venue::new();
    let (desk, set_date) = (Desk::open(&venue), json!({"op": "set_date", "date": "2027-01-05"}));
    let (start, mut ends) = (desk.connection.status().anchored(), std::collections::BTreeSet::new());
    until("forty entries are anchored", || {
        let mut request = payments(1, json!({"id": new_id()}), &[3, 4]);
        request["txs"].as_array_mut().unwrap().insert(1, set_date.clone());
        desk.insist(0, "transactions", Some(request));
        ends.insert(desk.connection.status().anchored() - start);
        ends.len() > 40
    });
    assert!(ends.iter().all(|end| end % 3 == 0), "{ends:?}");
}

type Copies = Vec<(PathBuf, Vec<u8>)>;

/// A venue that publishes nothing and has lost its mirrors and an old file, its last transaction, and what that file held.
fn with_a_file_lost() -> (Venue, u64, Copies) {
    let venue = Venue::new();
    let (mirrors, publish) = (Some(2), Some(keelhaul_protocol::mirror::Publish::Never));
    drop(start(&venue.dir, Options { mirrors, publish, slot_ms: Some(SLOT_MS), ..Options::default() }));
    let desk = Desk::open(&venue);
    let lost = gained(&venue, "store/transactions", || _ = desk.settle(&desk.pay(1, on("desk", 1), &[3])));
    let last = (2..4).map(|number| desk.settle(&desk.pay(1, on("desk", number), &[4]))).max().unwrap();
    drop(desk);
    // The backup then begins after that file.
    venue.recover();
    let copies = Vec::from_iter(lost.iter().map(|path| (path.clone(), fs::read(path).unwrap())));
    lost.iter().try_for_each(fs::remove_file).unwrap();
    venue.destroy(&["mirror-0", "mirror-1"]);
    (venue, last, copies)
}

fn with_a_file_given_up() -> (Venue, u64) {
    let (venue, last, _) = with_a_file_lost();
    assert!(venue.recovery_fails().contains("--accept-lost-tables"));

    let report = recover(&venue.dir, " --accept-lost-tables --confirm --take-over");
    assert_eq!((kept(&report), condition(&report, "tables")), (last, "damaged"));
    (venue, last)
}

#[test]
#[should_panic(expected = "nothing more becomes final")]
fn known_issue_mirrors_certify_again_after_a_file_was_given_up() {
    let (venue, last) = with_a_file_given_up();
    let desk = Desk::resume(&venue);
    desk.pay(1, on("desk", 4), &[5]);
    thread::sleep(Duration::from_millis(50 * SLOT_MS));
    assert!(desk.connection.status().r#final() > last, "nothing more becomes final");
}

fn on_a_new_ledger_without_a_file() -> (Venue, u64, Copies) {
    let (venue, last, copies) = with_a_file_lost();
    fs::remove_dir_all(venue.path("data")).unwrap();
    assert!(failure(&mut recover_command(&venue.dir, " --new-ledger")).contains("--accept-lost-tables"));
    let report = recover(&venue.dir, " --new-ledger --accept-lost-tables --confirm");
    assert_eq!((kept(&report), &report["cannot_settle"]), (last, &json!(true)));
    (venue, last, copies)
}

#[test]
fn a_new_ledger_begins_without_an_old_file_and_all_settles_once_that_is_found() {
    let (venue, last, copies) = on_a_new_ledger_without_a_file();
    let desk = Desk::resume(&venue);
    desk.pay(1, on("desk", 4), &[5]);
    until("the new payment is anchored", || desk.connection.status().anchored() == last + 1);
    assert!(desk.connection.status().r#final() < last - 2);
    drop(desk);
    assert_eq!(recover(&venue.dir, " --accept-lost-tables")["kept_through"], last + 1);

    copies.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    let report = recover(&venue.dir, " --accept-lost-tables --folders current --confirm");
    assert!(report["cannot_settle"].is_null(), "{report}");
    let desk = Desk::resume(&venue);
    assert_eq!(desk.settle(&desk.pay(1, on("desk", 5), &[6])), last + 2);
}

#[test]
#[should_panic(expected = "nothing more becomes final")]
fn known_issue_a_new_ledger_settles_past_a_file_that_was_given_up() {
    let (venue, last, _) = on_a_new_ledger_without_a_file();
    let desk = Desk::resume(&venue);
    thread::sleep(Duration::from_millis(50 * SLOT_MS));
    assert!(desk.connection.status().r#final() == last, "nothing more becomes final");
}

#[test]
fn an_old_file_of_the_tables_that_no_mirror_can_replace_may_be_given_up() {
    let (venue, last) = with_a_file_given_up();
    // A mirror signs only for a whole history.
    let publish = Some(keelhaul_protocol::mirror::Publish::Always);
    drop(start(&venue.dir, Options { publish, slot_ms: Some(SLOT_MS), ..Options::default() }));
    let desk = Desk::resume(&venue);
    assert_eq!(desk.settle(&desk.pay(1, on("desk", 4), &[5])), last + 1);

    // A reader that follows `next` misses only what is lost.
    let (lost, mut refusal) = (last - 2, Value::Null);
    until("the loss is known", || {
        refusal = desk.ask(0, &format!("log?from={lost}"), None)["error"].take();
        refusal["code"] == "pruned"
    });
    assert_eq!(refusal["next"], lost + 1);
    for (broker, path) in [(0, "log"), (1, "log")] {
        let mut page = Value::Null;
        until(path, || {
            page = desk.ask(broker, path, None);
            page["error"]["code"] != "unavailable"
        });
        assert_eq!(page["next"], lost.to_string(), "{path}: {page}");
    }
}

#[test]
fn more_dates_than_fit_in_an_entry_are_settled_and_no_entry_ends_within_a_request() {
    use keelhaul_audit::LedgerSource;
    let venue = Venue::new();
    let desk = Desk::open(&venue);
    let dates = |count| {
        Some(json!({"id": new_id(), "txs": vec![json!({"op": "set_date", "date": "2027-01-05"}); count]}))
    };
    let refusal = desk.ask(0, "transactions", dates(1_100))["error"].take();
    assert_eq!((&refusal["code"], &refusal["fits"]), (&json!("too_large"), &json!(400)));

    let answers = thread::scope(|scope| {
        let senders = [(); 6].map(|()| scope.spawn(|| desk.insist(0, "transactions", dates(400))));
        senders.map(|sender| sender.join().unwrap())
    });
    assert!(answers.iter().all(|answer| answer["results"].as_array().unwrap().len() == 400));
    await_settlement(&desk.connection, 2_404);
    let manifest = desk.cluster.manifest();
    let mut ledger =
        keelhaul_base_ledger::http::Client::new(&manifest.ledgers, manifest.ledger_authority()).unwrap();
    for height in 1..=ledger.head().unwrap().finalized.height.0 {
        let anchored = ledger.watermarks_at(keelhaul_protocol::ledger::Height(height)).unwrap().anchored.seq;
        assert_eq!(anchored.0.saturating_sub(4) % 400, 0, "an entry ends within a request");
    }
}

#[test]
fn up_moves_a_store_only_if_asked_and_then_no_old_plan_recovers_from_the_stale_one() {
    let venue = Venue::new();
    drop(Desk::open(&venue));
    let old_plan = fs::read(venue.path("plan.json")).unwrap();
    assert!(
        Command::new("cp").args(["-a", "store", "copy"]).current_dir(&venue.dir).status().unwrap().success()
    );
    let up = |name, store_change| {
        let store = Some(format!("file://{}", venue.path(name).display()).parse().unwrap());
        LocalCluster::start(
            Path::new(PROGRAM),
            venue.dir.path(),
            Options { store, store_change, ..Options::default() },
        )
        .map(drop)
    };
    assert!(up("copy", None).is_err_and(|it| it.to_string().contains("--move-store")));
    up("copy", Some(keelhaul_node::StoreChange::Move)).unwrap();
    assert!(up("store", None).is_err());
    fs::rename(venue.path("copy"), venue.path("renamed")).unwrap();
    up("renamed", None).unwrap();
    fs::write(venue.path("plan.json"), old_plan).unwrap();
    let reason = venue.recovery_fails();
    assert!(reason.contains("moved to another store"), "{reason}");
}

#[test]
fn a_new_ledger_takes_a_lost_file_from_the_mirrors_with_its_streams() {
    let venue = Venue::new();
    let (mirrors, publish) = (Some(2), Some(keelhaul_protocol::mirror::Publish::Never));
    drop(start(&venue.dir, Options { mirrors, publish, slot_ms: Some(SLOT_MS), ..Options::default() }));
    let desk = Desk::open(&venue);
    desk.settle(&desk.pay(1, on("desk", 1), &[2]));
    let lost = gained(&venue, "store/transactions", || _ = desk.settle(&desk.pay(1, on("late", 1), &[3])));
    let last = desk.settle(&desk.pay(1, on("desk", 2), &[4]));
    drop(desk);
    // The backup then begins after that file.
    venue.recover();
    lost.iter().try_for_each(fs::remove_file).unwrap();
    venue.destroy(&[SEQUENCERS, ARCHIVES, LEDGERS].concat());

    let report = recover(&venue.dir, " --new-ledger --confirm");
    assert_eq!(kept(&report), last);
    let desk = Desk::resume(&venue);
    assert_eq!(desk.pay(1, on("late", 1), &[3])["replayed"], true);
    assert_eq!(desk.settle(&desk.pay(1, on("late", 2), &[5])), last + 1);
}
