//! A recovery across a rotation of the store's key.

use super::*;

#[test]
fn a_store_with_objects_of_two_keys_is_whole_to_any_plan_and_an_older_copy_needs_the_operators_word() {
    let venue = Venue::new();
    let cluster = venue.start();
    let (connection, old_plan) =
        (Connection::new(&cluster.manifest()), fs::read(venue.path("plan.json")).unwrap());
    await_settlement(&connection, venue.submit(&connection, 500));
    drop(cluster);
    copy(&venue.path("store"), &venue.path("earlier"));

    let cluster = venue.start();
    let (connection, mut last) = (Connection::new(&cluster.manifest()), 0);
    for step in 1..=3 {
        keelhaul(&venue.dir, "rotate --dir .");
        venue.submit(&connection, 100);
        crate::rotation::await_credentials(&cluster, step);
        last = venue.submit(&connection, 100);
    }
    await_settlement(&connection, last);
    drop(cluster);
    assert!(venue.path("store/keys/0.0").exists());
    venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
    let new_plan = fs::read(venue.path("plan.json")).unwrap();
    for plan in [old_plan, new_plan] {
        fs::write(venue.path("plan.json"), plan).unwrap();
        let report = recover(&venue.dir, "");
        assert_eq!((kept(&report), &report["bridged"]), (last, &serde_json::json!([])));
        assert_eq!(["backup", "tables"].map(|it| condition(&report, it)), ["whole"; 2]);
    }

    fs::remove_dir_all(venue.path("store")).unwrap();
    fs::rename(venue.path("earlier"), venue.path("store")).unwrap();
    assert!(venue.recovery_fails().contains("--accept-replaced-key"));
    assert_eq!(kept(&recover(&venue.dir, " --confirm --take-over --accept-replaced-key")), last);
    venue.check(last);
}
