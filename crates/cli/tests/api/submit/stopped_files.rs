//! A file that has neither the path nor the first line of a run that stopped.

use super::*;

#[tokio::test]
async fn a_stopped_file_is_known_by_any_stretch_of_its_applied_lines() {
    let venue = Venue::funded().await;
    let lines = Vec::from_iter((1..=200).map(|place| payment(1, 5_000 + place)));
    venue.write("file", &[&lines.join("\n")]);
    let name = venue.submit_unfinished("file");
    for (kept, key) in [0..1, 1..200, 199..200, 101..114].into_iter().zip(["", " --as 1"].iter().cycle()) {
        venue.write("elsewhere", &[&payment(1, 1), &lines[kept].join("\n")]);
        assert_eq!(offered(&venue.refusal(&submit(&format!("elsewhere{key}")))), name);
    }
    assert_eq!(venue.paid().await, 0);

    venue.write("other", &[&payment(1, 2)]);
    venue.run(&submit("other"));
    venue.run(&submit(&format!("elsewhere --abandon {name}")));
    assert_eq!(venue.paid().await, 3);
}

#[tokio::test]
async fn a_stopped_run_that_cannot_be_compared_holds_up_every_file_without_a_name() {
    let venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1), &payment(1, 2)]);
    venue.write("elsewhere", &[&payment(1, 4), &payment(1, 2)]);
    venue.submit_unfinished("file --stream secret-name");
    let said = venue.refusal(&submit("elsewhere --as 1"));
    assert!(said.contains("broker 0's key") && !said.contains("secret-name"), "{said}");
    venue.run(&submit("file --stream secret-name"));

    // This one stops before it has sent anything, which looks just like a request that is still on its way.
    venue.refusal(&submit("file --stream late --results missing/results"));
    assert_eq!(offered(&venue.refusal(&submit("elsewhere"))), "late");
    venue.run(&submit("elsewhere --stream another"));
    assert_eq!(venue.paid().await, 9);
}
