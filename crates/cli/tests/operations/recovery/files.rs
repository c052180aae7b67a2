//! Runs of `keelhaul submit` that began in a gap, and the files that follow them at the same paths.

use keelhaul_clearing::files::write_transaction;

use super::*;

/// One run finishes and two stop. After the loss, each path gets a file with another first line.
fn submit_again_after_losing(folders: &[&str]) {
    let venue = Venue::new();
    let write = |name: &str, places: &[usize]| {
        let mut file = fs::File::create(venue.path(name)).unwrap();
        places
            .iter()
            .try_for_each(|&place| write_transaction(&mut file, &venue.transactions[place]))
            .unwrap();
    };
    let submit = |words: &str| format!("submit {words} --cluster cluster.json");
    let refusal =
        |words: &str| failure(Command::new(PROGRAM).args(submit(words).split(' ')).current_dir(&venue.dir));
    let cluster = venue.start();
    for (name, places) in [("daily", [0, 1]), ("plain", [2, 3]), ("named", [4, 5])] {
        write(name, &places);
    }
    keelhaul(&venue.dir, &submit("daily"));
    refusal("plain --results /dev/full");
    refusal("named --stream monday --results /dev/full");
    await_settlement(&Connection::new(&cluster.manifest()), 6);
    drop(cluster);
    venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
    folders.iter().try_for_each(|it| fs::remove_dir_all(venue.path("store").join(it))).unwrap();
    assert_eq!(venue.recover()["bridged"][0]["last"], 6);

    let cluster = venue.start();
    write("daily", &[6]);
    keelhaul(&venue.dir, &submit("daily"));
    for (name, places) in [("plain", [7, 2, 3]), ("named", [8, 4, 5])] {
        write(name, &places);
        let said = refusal(name);
        let (_, run) = said.trim_end().split_once("--abandon ").unwrap();
        // The question comes only once.
        write(name, &places[..1]);
        keelhaul(&venue.dir, &submit(&format!("{name} --abandon {run}")));
        write(name, &[places[0] + 2]);
        keelhaul(&venue.dir, &submit(name));
    }
    await_settlement(&Connection::new(&cluster.manifest()), 11);
}

#[test]
fn after_a_recovery_from_the_tables_a_file_with_a_new_first_line_is_not_paid_again() {
    submit_again_after_losing(&["backup"]);
}

#[test]
fn after_a_recovery_from_the_ledger_a_file_with_a_new_first_line_is_not_paid_again() {
    submit_again_after_losing(&["backup", "transactions", "legs"]);
}
