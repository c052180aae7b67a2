//! Wherever the surviving folders lie, a recovery whose rehearsal passed is finished at its first run.

use super::*;

fn stopped_venue() -> Venue {
    let venue = Venue::new();
    let cluster = venue.start();
    let connection = Connection::new(&cluster.manifest());
    await_settlement(&connection, venue.submit(&connection, 10));
    venue
}

#[test]
fn a_lost_folder_may_be_a_link_to_its_dead_disk() {
    let venue = stopped_venue();
    venue.destroy(&["sequencer-2"]);
    std::os::unix::fs::symlink("../dead/disk", venue.path("data/sequencer-2")).unwrap();
    venue.check(kept(&recover(&venue.dir, " --confirm --take-over --folders current")));
}

#[test]
fn a_rescued_folder_may_have_the_name_of_one_in_data() {
    let venue = stopped_venue();
    copy(&venue.path("data/archive-0"), venue.dir.path());
    venue.check(kept(&venue.recover()));
}
