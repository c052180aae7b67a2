//! Runs of `keelhaul submit` that began in a gap, and the files that follow them at the same paths.

use keelhaul_clearing::files::write_transaction;

use super::*;

fn submit(words: &str) -> String {
    format!("submit {words} --cluster cluster.json")
}

impl Venue {
    fn write(&self, name: &str, places: &[usize]) {
        let mut file = fs::File::create(self.path(name)).unwrap();
        places.iter().try_for_each(|&place| write_transaction(&mut file, &self.transactions[place])).unwrap();
    }

    fn refusal(&self, words: &str) -> String {
        failure(Command::new(PROGRAM).args(submit(words).split(' ')).current_dir(&self.dir))
    }

    /// Loses these folders of the store and all the nodes' history, once there are so many transactions.
    fn leave_a_gap(&self, cluster: LocalCluster, count: u64, folders: &[&str]) -> LocalCluster {
        await_settlement(&Connection::new(&cluster.manifest()), count);
        drop(cluster);
        self.destroy(&[SEQUENCERS, ARCHIVES].concat());
        folders.iter().try_for_each(|it| fs::remove_dir_all(self.path("store").join(it))).unwrap();
        assert_eq!(self.recover()["bridged"][0]["last"], count);
        self.start()
    }
}

/// The name that an error gives after a flag.
fn offered<'a>(said: &'a str, flag: &str) -> &'a str {
    said.rsplit_once(flag).unwrap().1.trim_start().split([':', ')', '\n']).next().unwrap()
}

/// One run finishes and two stop. After the loss, each path gets a file with another first line.
fn submit_again_after_losing(folders: &[&str]) {
    let venue = Venue::new();
    let write = |name: &str, places: &[usize]| venue.write(name, places);
    let refusal = |words: &str| venue.refusal(words);
    let cluster = venue.start();
    for (name, places) in [("daily", [0, 1]), ("plain", [2, 3]), ("named", [4, 5])] {
        write(name, &places);
    }
    keelhaul(&venue.dir, &submit("daily"));
    refusal("plain --results /dev/full");
    refusal("named --stream monday --results /dev/full");

    let cluster = venue.leave_a_gap(cluster, 6, folders);
    write("daily", &[6]);
    keelhaul(&venue.dir, &submit("daily"));
    // No note ties these to their runs, as on another machine.
    for places in [&[7, 2, 3][..], &[8, 4, 5], &[3]] {
        write("elsewhere", places);
        assert!(refusal("elsewhere").contains("is the same as transaction"), "{places:?}");
    }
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

    // A line may recur in a file that has a name, and in any file once the lost runs are given up.
    write("recurring", &[11, 1]);
    let said = refusal("recurring");
    keelhaul(&venue.dir, &submit("recurring --stream tuesday"));
    write("recurring", &[12, 1]);
    keelhaul(&venue.dir, &submit(&format!("recurring --abandon {}", offered(&said, "--abandon"))));
    write("recurring", &[13, 1]);
    keelhaul(&venue.dir, &submit("recurring"));
    await_settlement(&Connection::new(&cluster.manifest()), 17);
}

#[test]
fn a_file_that_was_mended_in_a_gap_is_not_paid_again_after_later_ones_that_began_alike() {
    let venue = Venue::new();
    let cluster = venue.start();
    for (name, places) in [("first", &[0][..]), ("mended", &[0, 1]), ("next", &[0, 2]), ("third", &[0, 3])] {
        venue.write(name, places);
    }
    let stream = offered(&venue.refusal("first --results /dev/full"), "--stream").to_owned();
    let go_on = submit(&format!("mended --stream {stream}"));
    keelhaul(&venue.dir, &go_on);
    keelhaul(&venue.dir, &submit("next"));

    let cluster = venue.leave_a_gap(cluster, 4, &["backup"]);
    keelhaul(&venue.dir, &submit("next"));
    let said = venue.refusal("third");
    keelhaul(&venue.dir, &submit(&format!("third --abandon {}", offered(&said, "--abandon"))));
    assert!(venue.refusal("mended").contains("mended version"));
    keelhaul(&venue.dir, &go_on);
    keelhaul(&venue.dir, &submit("mended"));
    await_settlement(&Connection::new(&cluster.manifest()), 6);
}

#[test]
fn a_file_that_had_a_name_in_a_gap_is_not_paid_again_under_it_with_the_other_key() {
    let venue = Venue::new();
    let cluster = venue.start();
    let ones = Vec::from_iter((0..20_000).filter(|&it| venue.transactions[it].by.0 == 1));
    ["own", "venues", "new"].iter().zip(ones.chunks(2)).for_each(|(name, places)| venue.write(name, places));
    venue.refusal("own --stream monday --as 1 --results /dev/full");
    keelhaul(&venue.dir, &submit("venues --stream tuesday"));

    let cluster = venue.leave_a_gap(cluster, 4, &["backup"]);
    assert!(venue.refusal("own --stream monday").contains("with broker 1's key"));
    assert!(venue.refusal("venues --stream tuesday --as 1").contains("with broker 0's key"));
    for words in ["own --stream monday --as 1", "venues --stream tuesday", "new --stream monday"] {
        keelhaul(&venue.dir, &submit(words));
    }

    // A second recovery, which has nothing of the first one's, knows as much.
    let cluster = venue.leave_a_gap(cluster, 6, &["backup", "snapshots"]);
    assert!(venue.refusal("venues --stream tuesday --as 1").contains("with broker 0's key"));
    venue.write("reordered", &[ones[6], ones[1], ones[0]]);
    assert!(venue.refusal("reordered").contains("line 2 is the same as transaction 2"));
    await_settlement(&Connection::new(&cluster.manifest()), 6);
}

/// Four runs stop in a gap. Each file gets another first line, and is sent under its run's name with the other key.
fn change_key_and_first_line_after_losing(folders: &[&str]) {
    let venue = Venue::new();
    let cluster = venue.start();
    let of = |broker| Vec::from_iter((0..20_000).filter(|&it| venue.transactions[it].by.0 == broker));
    let (ones, twos) = (of(1), of(2));
    let stop = |name: &str, places: &[usize], words: &str| {
        venue.write(name, places);
        venue.refusal(&format!("{name} {words}--results /dev/full"))
    };
    stop("own", &ones[..1], "--stream monday --as 1 ");
    stop("venues", &ones[1..2], "--stream tuesday ");
    stop("joined", &ones[2..3], "--stream wednesday --as 1 ");
    let mixed = offered(&stop("mixed", &[ones[3], twos[0]], ""), "--stream").to_owned();

    let cluster = venue.leave_a_gap(cluster, 5, folders);
    for (name, places, words, key) in [
        ("own", [ones[4], ones[0]], "monday", 1),
        ("venues", [ones[5], ones[1]], "tuesday --as 1", 0),
        ("joined", [twos[1], ones[2]], "wednesday", 1),
        ("mixed", [ones[6], ones[3]], &format!("{mixed} --as 1"), 0),
    ] {
        venue.write(name, &places);
        let said = venue.refusal(&format!("{name} --stream {words}"));
        assert!(said.contains(&format!("with broker {key}'s key")), "{said}");
        assert!(said.contains("line 2 is the same as transaction"), "{said}");
    }
    // The second begins with another broker's line.
    for (name, stream) in [("own", "monday"), ("joined", "wednesday")] {
        let (mut pipe, words) = (Command::new("sh"), submit(&format!("/dev/stdin --stream {stream}")));
        pipe.arg("-c").arg(format!("cat {name} | {PROGRAM} {words}"));
        assert!(failure(pipe.current_dir(&venue.dir)).contains("with broker 1's key"));
    }

    // A new name lets any lines through, and an old one lines that are new.
    keelhaul(&venue.dir, &submit("own --stream thursday"));
    keelhaul(&venue.dir, &submit("venues --stream friday --as 1"));
    venue.write("new", &ones[7..8]);
    keelhaul(&venue.dir, &submit("new --stream tuesday --as 1"));
    // A broker's word does not stand for the venue's.
    venue.write("recurring", &[ones[8], ones[0]]);
    let said = venue.refusal("recurring --as 1");
    keelhaul(&venue.dir, &submit(&format!("recurring --as 1 --abandon {}", offered(&said, "--abandon"))));
    assert!(venue.refusal("joined --stream wednesday").contains("with broker 1's key"));
    await_settlement(&Connection::new(&cluster.manifest()), 12);
}

#[test]
fn after_a_recovery_from_the_tables_a_named_file_with_a_new_first_line_is_not_paid_again_with_the_other_key()
{
    change_key_and_first_line_after_losing(&["backup"]);
}

#[test]
fn after_a_recovery_from_the_ledger_a_named_file_with_a_new_first_line_is_not_paid_again_with_the_other_key()
{
    change_key_and_first_line_after_losing(&["backup", "transactions", "legs"]);
}

/// Each key takes up a name that the other used in a gap, with a new line, and then adds that run's line.
fn grow_under_the_other_keys_name_after_losing(folders: &[&str]) {
    let venue = Venue::new();
    let cluster = venue.start();
    let ones = Vec::from_iter((0..20_000).filter(|&it| venue.transactions[it].by.0 == 1));
    for (name, place, key) in [("monday", ones[0], "--as 1 "), ("tuesday", ones[1], "")] {
        venue.write(name, &[place]);
        venue.refusal(&format!("{name} --stream {name} {key}--results /dev/full"));
    }

    let cluster = venue.leave_a_gap(cluster, 2, folders);
    for (name, key, old, new) in
        [("monday", "", ones[0], &ones[2..5]), ("tuesday", " --as 1", ones[1], &ones[5..8])]
    {
        let words = format!("{name} --stream {name}{key}");
        // Lines that are new may be added.
        for count in [1, 2] {
            venue.write(name, &new[..count]);
            keelhaul(&venue.dir, &submit(&words));
        }
        venue.write(name, &[new, &[old]].concat());
        let said = venue.refusal(&words);
        assert!(said.contains("line 4 is the same as transaction"), "{said}");
        // A new name for the whole file would pay its beginning again.
        assert!(said.contains("all but the first 2") && !said.contains("give it a new name"), "{said}");
        let (mut pipe, piped) = (Command::new("sh"), submit(&format!("/dev/stdin --stream {name}{key}")));
        pipe.arg("-c").arg(format!("cat {name} | {PROGRAM} {piped}"));
        assert!(failure(pipe.current_dir(&venue.dir)).contains("a pipe cannot be compared"));

        // The user's word lets it go on, and only the last two lines are applied.
        keelhaul(&venue.dir, &submit(&format!("/dev/null{key} --abandon {}", offered(&said, "--abandon"))));
        keelhaul(&venue.dir, &submit(&words));
    }
    await_settlement(&Connection::new(&cluster.manifest()), 10);
}

#[test]
fn after_a_recovery_from_the_tables_a_named_file_does_not_grow_by_the_other_keys_lines() {
    grow_under_the_other_keys_name_after_losing(&["backup"]);
}

#[test]
fn after_a_recovery_from_the_ledger_a_named_file_does_not_grow_by_the_other_keys_lines() {
    grow_under_the_other_keys_name_after_losing(&["backup", "transactions", "legs"]);
}

#[test]
fn a_brokers_own_key_is_held_up_only_by_its_own_lines_in_a_gap() {
    let venue = Venue::new();
    let cluster = venue.start();
    let of = |broker| Vec::from_iter((0..20_000).filter(|&it| venue.transactions[it].by.0 == broker));
    let (ones, twos) = (of(1), of(2));
    venue.write("stopped", &ones[..2]);
    venue.refusal("stopped --as 1 --results /dev/full");

    let cluster = venue.leave_a_gap(cluster, 2, &["backup", "transactions", "legs"]);
    venue.write("mended", &[ones[2], ones[0], ones[1]]);
    assert!(venue.refusal("mended --as 1").contains("line 2 is the same as transaction 1"));
    for (broker, places) in [(1, &ones[3..5]), (2, &twos[..2])] {
        venue.write("new", places);
        keelhaul(&venue.dir, &submit(&format!("new --as {broker}")));
    }
    await_settlement(&Connection::new(&cluster.manifest()), 6);
}

#[test]
fn after_a_recovery_from_the_tables_a_file_with_a_new_first_line_is_not_paid_again() {
    submit_again_after_losing(&["backup"]);
}

#[test]
fn after_a_recovery_from_the_ledger_a_file_with_a_new_first_line_is_not_paid_again() {
    submit_again_after_losing(&["backup", "transactions", "legs"]);
}
