//! A report says no more than its sources prove, and no less than an interrupted one would have.

use super::*;

#[test]
fn copies_of_one_moment_do_not_pass_for_the_present_though_no_source_shows_more() {
    let (venue, restored) = (Venue::new(), Venue::new());
    let trade = || {
        let cluster = venue.start();
        let connection = Connection::new(&cluster.manifest());
        let last = venue.submit(&connection, 100);
        await_settlement(&connection, last);
        last
    };
    let copied = trade();
    ["plan.json", "data", "store"].into_iter().for_each(|it| copy(&venue.path(it), &restored.path(it)));
    assert!(trade() > copied);
    for flags in ["", " --folders old", " --confirm --take-over"] {
        let report = recover(&restored.dir, flags);
        assert!(kept(&report) == copied && report["is_end_known"] == false, "{flags}");
        assert_eq!(report["may_have_lost"], "tail", "{flags}");
    }
}
