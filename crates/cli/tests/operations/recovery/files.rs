//! Files that were sent or closed in a gap, and come again after the recovery.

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

/// One file is finished, one stops, and one is closed. After two losses, each comes again, as it was, edited and grown.
fn submit_again_after_losing(folders: &[&str]) {
    let venue = Venue::new();
    let ones = Vec::from_iter((0..20_000).filter(|&it| venue.transactions[it].by.0 == 1));
    let write = |places: &[usize]| venue.write("file", &Vec::from_iter(places.iter().map(|&it| ones[it])));
    let cluster = venue.start();
    write(&[0]);
    keelhaul(&venue.dir, &submit("file --stream finished --as 1"));
    venue.refusal("file --stream stopped --for 1 --results /dev/full");
    keelhaul(&venue.dir, &submit("file --stream closed --as 1"));
    keelhaul(&venue.dir, &submit("--close closed --as 1"));

    let cluster = venue.leave_a_gap(cluster, 4, folders);
    let cluster = venue.leave_a_gap(cluster, 4, folders);
    for name in ["finished", "stopped", "closed"] {
        let words = format!("file --stream {name} --as 1");
        write(&[0]);
        keelhaul(&venue.dir, &submit(&words));
        write(&[1, 0]);
        assert!(venue.refusal(&words).contains("differs"));
        write(&[0, 1]);
        match name {
            "closed" => assert!(venue.refusal(&words).contains("closed after 1")),
            _ => _ = keelhaul(&venue.dir, &submit(&words)),
        }
    }
    await_settlement(&Connection::new(&cluster.manifest()), 6);
}

#[test]
fn after_recoveries_from_the_tables_each_file_goes_on_where_it_stopped_unless_it_was_closed() {
    submit_again_after_losing(&["backup"]);
}

#[test]
fn after_recoveries_from_the_ledger_each_file_goes_on_where_it_stopped_unless_it_was_closed() {
    submit_again_after_losing(&["backup", "transactions", "legs"]);
}
