//! A backup that has holes, or objects that do not belong in it.

use keelhaul_clearing::{BrokerId, files::write_transaction};
use keelhaul_protocol::{RequestId, Timestamp};
use serde_json::json;

use super::*;
use crate::process::paths_under;

/// The objects under a folder of a store. A live venue may be writing others, under names with a `#`.
fn files(venue: &Venue, folder: &str) -> Vec<PathBuf> {
    let mut paths = paths_under(&venue.path(folder));
    paths.retain(|path| !path.to_string_lossy().contains('#'));
    paths
}

/// Sends a transaction under an id, until the gateway knows what to say, or says that it cannot know.
pub(super) fn send_with_id(cluster: &LocalCluster, id: RequestId) -> Value {
    let (manifest, body) = (
        cluster.manifest(),
        json!({"id": id.to_string(), "txs": [{"op": "set_date", "date": "2031-01-01"}]}),
    );
    Connection::new(&manifest).threads.block_on(async {
        let request = reqwest::Client::new().post(format!("{}/v1/transactions", manifest.gateways[0]));
        request.bearer_auth(&manifest.keys[&0]).json(&body).send().await.unwrap().json().await.unwrap()
    })
}

#[test]
fn holes_before_and_after_a_snapshot_are_bridged_from_the_tables_and_revive_no_key() {
    let venue = Venue::new();
    venue.trade_and_die();
    let cluster = venue.start();
    let (connection, revoked) = (Connection::new(&cluster.manifest()), cluster.manifest().keys[&7].clone());
    let before = files(&venue, "store/backup/0/pieces");
    let added = connection.threads.block_on(async {
        let keys = connection.client.keys().await.unwrap();
        connection.client.revoke_key(&keys.iter().find(|key| key.broker == 7).unwrap().id).await.unwrap();
        connection.client.add_key(BrokerId(7)).await.unwrap().key.unwrap()
    });
    await_settlement(&connection, venue.submit(&connection, 500));
    let lost: Vec<_> =
        files(&venue, "store/backup/0/pieces").into_iter().filter(|it| !before.contains(it)).collect();
    let last = venue.submit(&connection, 500);
    await_settlement(&connection, last);
    drop(cluster);
    venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
    lost.iter().try_for_each(fs::remove_file).unwrap();
    // Some pieces hold only a header, so a bit is flipped in several.
    for piece in &before[10..20] {
        let mut flipped = fs::read(piece).unwrap();
        flipped[40] ^= 1;
        fs::write(piece, flipped).unwrap();
    }

    let report = venue.recover();
    assert_eq!((kept(&report), report["certain_through"].as_u64()), (last, Some(last)));
    assert_eq!(["backup", "tables"].map(|it| condition(&report, it)), ["damaged", "whole"]);
    let bridged = json!({"first": last - 999, "last": last - 500, "from_ledger": false});
    assert!(report["bridged"].as_array().unwrap().contains(&bridged));
    assert!(report["bridged"][0]["last"].as_u64() < report["executed_after"].as_u64());
    venue.check(last);
    let cluster = venue.start();
    let connection = Connection::new(&cluster.manifest());
    assert_eq!([&revoked, &added].map(|key| works(&connection, key)), [false, true]);
}

#[test]
fn an_id_is_replayed_from_the_tables_and_is_never_new_or_expired_if_only_the_ledger_has_its_request() {
    let (venue, bare) = (Venue::new(), Venue::new());
    let cluster = venue.start();
    let (connection, id) = (Connection::new(&cluster.manifest()), RequestId::new(Timestamp::now().0, 1));
    venue.submit(&connection, 3_000);
    assert_eq!(send_with_id(&cluster, id)["results"][0]["seq"], "3001");
    await_settlement(&connection, 3_001);
    drop(cluster);
    venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
    fs::remove_dir_all(venue.path("store/backup")).unwrap();
    ["plan.json", "data", "store"].into_iter().for_each(|name| copy(&venue.path(name), &bare.path(name)));

    // The tables alone also show whose store it is.
    fs::remove_dir_all(venue.path("store/owner")).unwrap();
    assert_eq!(venue.recover()["bridged"], json!([{"first": 1, "last": 3_001, "from_ledger": false}]));
    let cluster = venue.start();
    until("it is replayed", || send_with_id(&cluster, id)["replayed"] == true);
    drop(cluster);

    // The index outlives the rows, and remembers their times.
    ["transactions", "legs"]
        .into_iter()
        .for_each(|it| fs::remove_dir_all(bare.path("store").join(it)).unwrap());
    assert_eq!(bare.recover()["bridged"], json!([{"first": 1, "last": 3_001, "from_ledger": true}]));
    let cluster = bare.start();
    await_settlement(&Connection::new(&cluster.manifest()), 3_001);
    // The second may have been applied for all that the venue knows.
    for id in [id, RequestId::new(id.made_at_ms(), 2)] {
        assert_eq!(send_with_id(&cluster, id)["error"]["code"], "unavailable");
    }
}

#[test]
fn an_id_from_before_the_logs_time_at_a_gap_is_not_called_expired_either() {
    let venue = Venue::new();
    let cluster = venue.start();
    let connection = Connection::new(&cluster.manifest());
    venue.submit(&connection, 3_000);
    await_settlement(&connection, 3_000);
    drop(cluster);
    copy(&venue.path("store"), &venue.path("earlier"));
    let cluster = venue.start();
    let id = RequestId::new(Timestamp::now().0 - 30_000, 1);
    assert_eq!(send_with_id(&cluster, id)["results"][0]["seq"], "3001");
    await_settlement(&Connection::new(&cluster.manifest()), 3_001);
    drop(cluster);
    venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
    fs::remove_dir_all(venue.path("store")).unwrap();
    copy(&venue.path("earlier"), &venue.path("store"));

    assert_eq!(venue.recover()["bridged"], json!([{"first": 3_001, "last": 3_001, "from_ledger": true}]));
    let cluster = venue.start();
    await_settlement(&Connection::new(&cluster.manifest()), 3_001);
    until("an id that is older than any of the gap's has expired", || {
        send_with_id(&cluster, RequestId::new(id.made_at_ms() - 900_000, 2))["error"]["code"] == "expired"
    });
    assert_eq!(send_with_id(&cluster, id)["error"]["code"], "unavailable");
}

/// Leaves the base ledger as the only source.
fn lose_all_but_the_ledger(venue: &Venue) {
    venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
    for folder in ["backup", "transactions", "legs"] {
        fs::remove_dir_all(venue.path("store").join(folder)).unwrap();
    }
}

#[test]
fn an_id_that_one_recovery_lost_has_not_expired_after_later_ones_that_find_no_snapshot() {
    let venue = Venue::new();
    let cluster = venue.start();
    let (connection, id) = (Connection::new(&cluster.manifest()), RequestId::new(Timestamp::now().0, 1));
    venue.submit(&connection, 3_000);
    assert_eq!(send_with_id(&cluster, id)["results"][0]["seq"], "3001");
    await_settlement(&connection, 3_001);
    drop(cluster);
    lose_all_but_the_ledger(&venue);
    // The second recovery has the lineage of the first. The third has not even that.
    for also_lost in [&["backup"][..], &["backup", "generations"], &[]] {
        assert_eq!(kept(&venue.recover()), 3_001);
        let cluster = venue.start();
        await_settlement(&Connection::new(&cluster.manifest()), 3_001);
        assert_eq!(send_with_id(&cluster, id)["error"]["code"], "unavailable");
        drop(cluster);
        also_lost.iter().try_for_each(|it| fs::remove_dir_all(venue.path("store").join(it))).unwrap();
        venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
    }
}

#[test]
fn a_file_that_only_the_ledger_remembers_is_not_applied_again_though_a_new_one_is() {
    let venue = Venue::new();
    for (name, transactions) in
        ["first.jsonl", "second.jsonl", "third.jsonl"].into_iter().zip(venue.transactions.chunks(3_000))
    {
        let mut file = fs::File::create(venue.path(name)).unwrap();
        transactions.iter().try_for_each(|it| write_transaction(&mut file, it)).unwrap();
    }
    let cluster = venue.start();
    keelhaul(&venue.dir, "submit first.jsonl --stream first.jsonl --for 0 --cluster cluster.json");
    await_settlement(&Connection::new(&cluster.manifest()), 3_000);
    drop(cluster);
    lose_all_but_the_ledger(&venue);
    // The second recovery has the tables that were made from the first one's findings.
    for (name, kept_through) in [("second.jsonl", 3_000), ("third.jsonl", 6_000)] {
        assert_eq!(kept(&venue.recover()), kept_through);
        let cluster = venue.start();
        for name in [name, "first.jsonl"] {
            keelhaul(&venue.dir, &format!("submit {name} --stream {name} --for 0 --cluster cluster.json"));
        }
        await_settlement(&Connection::new(&cluster.manifest()), kept_through + 3_000);
        drop(cluster);
        venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
        fs::remove_dir_all(venue.path("store/backup")).unwrap();
    }
}

#[test]
fn a_store_that_has_lost_everything_is_made_again_from_the_ledger_and_the_archives_keys_and_streams_survive()
{
    let venue = Venue::new();
    let cluster = venue.start();
    let connection = Connection::new(&cluster.manifest());
    let added = connection.threads.block_on(connection.client.add_key(BrokerId(7))).unwrap().key.unwrap();
    drop(cluster);
    let LastWords { acknowledged, .. } = venue.trade_and_die();
    fs::remove_file(venue.path("data/archive-2/disk/history-00000000000000000000")).unwrap();
    for folder in ["backup", "snapshots", "transactions", "legs", "index"] {
        fs::remove_dir_all(venue.path("store").join(folder)).unwrap();
    }
    venue.destroy(&["archive-0", "archive-1"]);
    // What is left of the log begins after a checkpoint, so it can be read only with that one's registry.
    let report = venue.recover();
    assert!(kept(&report) >= acknowledged && report["bridged"][0]["from_ledger"] == true);
    venue.check(kept(&report));
    let cluster = venue.start();
    assert!(works(&Connection::new(&cluster.manifest()), &added));
}

#[test]
fn a_key_cannot_be_planted_in_a_snapshots_registry() {
    let [venue, forger] = [(); 2].map(|()| Venue::new());
    let mut planted = String::new();
    for each in [&venue, &forger] {
        let cluster = each.start();
        let connection = Connection::new(&cluster.manifest());
        planted =
            connection.threads.block_on(connection.client.add_key(BrokerId::VENUE)).unwrap().key.unwrap();
        await_settlement(&connection, each.submit(&connection, 1_000));
        drop(cluster);
        each.recover();
    }
    let [own, forged] = [&venue, &forger].map(|each| files(each, "store/backup/1/registry").remove(0));
    fs::copy(&forged, own.with_file_name(forged.file_name().unwrap())).unwrap();
    // Nor can a generation be made up, whose backup would then seem to be lost.
    fs::write(venue.path("store/generations/9"), "").unwrap();
    let report = recover(&venue.dir, "");
    assert_eq!(["backup", "snapshots"].map(|it| condition(&report, it)), ["whole", "whole"]);
    fs::copy(&forged, &own).unwrap();

    let report = venue.recover();
    assert_eq!((kept(&report), condition(&report, "snapshots")), (1_000, "damaged"));
    venue.check(1_000);
    let cluster = venue.start();
    assert!(!works(&Connection::new(&cluster.manifest()), &planted));
}

#[test]
fn snapshots_of_entries_that_are_lost_do_not_outlive_them() {
    let (venue, earlier) = (Venue::new(), Venue::new());
    let cluster = venue.start();
    let connection = Connection::new(&cluster.manifest());
    await_settlement(&connection, venue.submit(&connection, 1_000));
    drop(cluster);
    ["plan.json", "data", "store"].into_iter().for_each(|name| copy(&venue.path(name), &earlier.path(name)));
    venue.trade_and_die();
    copy(&venue.path("store/snapshots"), &earlier.path("store"));
    // With its private half, a snapshot proves that there was more.
    copy(&venue.path("store/backup/0/snapshots"), &earlier.path("store/backup/0"));
    assert!(earlier.recovery_fails().contains("in the backup, but only those up to 1000"));
    fs::remove_dir_all(earlier.path("store/backup/0/snapshots")).unwrap();

    assert_eq!(kept(&earlier.recover()), 1_000);
    let manifests = files(&earlier, "store/snapshots/manifests");
    let last_of =
        |path| serde_json::from_slice::<Value>(&fs::read(path).unwrap()).unwrap()["header"]["last"].clone();
    assert_eq!(manifests.iter().map(last_of).collect::<Vec<_>>(), [1_000]);
    earlier.check(1_000);
}
