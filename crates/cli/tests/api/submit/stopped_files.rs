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

#[tokio::test]
async fn a_stopped_file_is_known_by_one_applied_line_that_no_sample_has() {
    let venue = Venue::funded().await;
    let mut lines = Vec::from_iter((1..=6_000).map(|place| payment(1, 5_000 + place)));
    lines[20] = payment(1, 2);
    let mut command = venue.command(&submit("/dev/stdin --stream stopped --as 1"));
    let mut running = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    // A pipe's last request waits until it is full, so more lines follow than are needed.
    let text = [lines.clone(), vec![payment(1, 5_000); 20_000]].concat().join("\n") + "\n";
    let before = venue.executed().await;
    running.stdin.as_mut().unwrap().write_all(text.as_bytes()).unwrap();
    until(async || (venue.executed().await >= before + 6_000).then_some(())).await;
    running.kill().unwrap();
    running.wait().unwrap();

    venue.write("other", &[&payment(1, 4)]);
    venue.run(&submit("other --as 1"));
    for kept in [20, 4_096] {
        venue.write("elsewhere", &[&payment(1, 1), &lines[kept]]);
        assert_eq!(offered(&venue.refusal(&submit("elsewhere --as 1"))), "stopped");
    }
    assert_eq!(venue.paid().await, 6);
}

#[tokio::test]
#[should_panic(expected = "a line was paid twice")]
async fn known_issue_the_other_keys_stopped_file_is_known_by_one_applied_line() {
    let venue = Venue::funded().await;
    let mut lines = Vec::from_iter((1..=64).map(|place| payment(1, 5_000 + place)));
    lines[20] = payment(1, 2);
    venue.write("file", &[&lines.join("\n")]);
    venue.submit_unfinished("file --stream stopped");
    venue.write("elsewhere", &[&lines[20]]);
    venue.command(&submit("elsewhere --as 1")).output().unwrap();
    assert!(venue.paid().await <= 2, "a line was paid twice");
}
