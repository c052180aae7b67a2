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

/// One run finishes, one is mended and finishes, and four stop. After two losses, each file comes again, as it was or edited.
fn submit_again_after_losing(folders: &[&str]) {
    let venue = Venue::new();
    let ones = Vec::from_iter((0..20_000).filter(|&it| venue.transactions[it].by.0 == 1));
    let write =
        |name: &str, places: &[usize]| venue.write(name, &Vec::from_iter(places.iter().map(|&it| ones[it])));
    let stop = |words: &str| venue.refusal(&format!("{words} --results /dev/full"));
    let assert_is_refused = |words: &str| {
        let said = venue.refusal(words);
        assert!(said.contains("did not finish") || said.contains("'s key"), "{words}: {said}");
    };
    let cluster = venue.start();
    for (name, place) in ["daily", "mended", "plain", "named", "own", "own-named"].into_iter().zip(0..) {
        write(name, &[place]);
    }
    keelhaul(&venue.dir, &submit("daily"));
    let said = stop("mended");
    let stream = said.rsplit_once("--stream ").unwrap().1.split([':', ')', ' ', '\n']).next().unwrap();
    write("mended", &[1, 6]);
    let go_on = format!("mended --stream {stream}");
    keelhaul(&venue.dir, &submit(&go_on));
    stop("plain");
    let said = venue.refusal("own --as 1");
    let own =
        format!("own --as 1 --stream {}", said.split_once("such as ").unwrap().1.split(',').next().unwrap());
    let stopped = ["plain", "named --stream monday", &own, "own-named --stream tuesday --as 1"];
    stopped[1..].iter().for_each(|words| _ = stop(words));

    let cluster = venue.leave_a_gap(cluster, 7, folders);
    let cluster = venue.leave_a_gap(cluster, 7, folders);
    for words in ["daily", "mended", &go_on] {
        keelhaul(&venue.dir, &submit(words));
    }
    // Each of these first waits to see whether the runs have stopped.
    std::thread::scope(|scope| {
        for (name, place) in ["plain", "named", "own", "own-named"].into_iter().zip(2..) {
            for (suffix, lines) in [("", [7, place]), ("-grown", [place, 7]), ("-moved", [7, place])] {
                write(&format!("{name}{suffix}"), &lines);
                for key in ["", " --as 1"] {
                    scope.spawn(move || assert_is_refused(&format!("{name}{suffix}{key}")));
                }
            }
        }
    });
    for words in ["named --stream monday --as 1", "own-named --stream tuesday"] {
        assert_is_refused(words);
    }
    await_settlement(&Connection::new(&cluster.manifest()), 7);

    // The stopped runs go on, and a new file then needs no name, even if one of its lines is in the gap too.
    for (words, places) in stopped.into_iter().zip([&[2][..], &[3, 8], &[4], &[5]]) {
        write(words.split(' ').next().unwrap(), places);
        keelhaul(&venue.dir, &submit(words));
    }
    write("daily", &[9, 0, 10]);
    keelhaul(&venue.dir, &submit("daily"));
    await_settlement(&Connection::new(&cluster.manifest()), 11);
}

#[test]
fn after_recoveries_from_the_tables_submit_knows_every_run_and_refuses_no_new_file() {
    submit_again_after_losing(&["backup"]);
}

#[test]
fn after_recoveries_from_the_ledger_submit_knows_every_run_and_refuses_no_new_file() {
    submit_again_after_losing(&["backup", "transactions", "legs"]);
}
