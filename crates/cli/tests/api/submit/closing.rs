//! `submit --close`, after which the rest of a file can safely go under a new name.

use super::*;

#[tokio::test]
async fn a_closed_stream_refuses_every_later_number_through_a_restart_and_still_gives_its_results() {
    let mut venue = Venue::funded().await;
    venue.write_payments(&[1, 2]);
    venue.run(&submit("file --stream day --as 1 --results told"));
    for has_restarted in [false, true] {
        if has_restarted {
            venue.cluster.stop_for(|_, _| Ok(())).unwrap();
            venue.cluster.wait_until_ready(&venue.cluster.nodes()).unwrap();
        }
        for key in ["as", "for"] {
            assert_eq!(venue.said(&format!("--close day --{key} 1")), "Closed, with 2 lines applied.\n");
        }
        assert_eq!(venue.broker(0, 0).stage("backed_up").await, 7);
        assert_eq!(
            venue.broker(1, 0).get("/v1/streams/day").await.unwrap(),
            json!({"next": 4, "closed": true})
        );
        for number in 3..6 {
            let late = venue.broker(1, 0).submit("day", number, json!([transfer(10, 11, 4)])).await;
            assert_refused(late, 409, "stream_conflict");
        }
        venue.write("file", &[&payment(1, 1), "", &payment(1, 2), &payment(1, 4)]);
        let said = venue.refusal(&submit("file --stream day --as 1"));
        assert!(said.contains("closed after 2") && said.contains("begin at line 4"), "{said}");
        venue.write_payments(&[1, 2]);
        venue.run(&submit("file --stream day --as 1 --strict --results again"));
        assert_eq!(
            (venue.paid().await, venue.executed().await, venue.read("again")),
            (3, 7, venue.read("told"))
        );
    }
}

#[tokio::test]
async fn closing_changes_no_balance_at_any_level_and_the_log_can_be_replayed_and_submitted_elsewhere() {
    let venue = Venue::funded().await;
    for level in 1..=keelhaul_clearing::FeatureLevel::SUPPORTED.0 {
        if level > 1 {
            let raise = json!([{"op": "set_feature_level", "level": level}]);
            venue.broker(0, 0).submit("levels", u64::from(level) - 1, raise).await.unwrap();
        }
        for key in [0, 1] {
            assert!(venue.said(&format!("--close {level} --as {key} --for {key}")).contains("0 lines"));
        }
    }
    for what in ["log", "results", "balances"] {
        venue.run(&format!("export {what} {what} --cluster cluster.json"));
    }
    venue.run("replay log --results right-results --balances right-balances");
    assert!(
        venue.read("results") == venue.read("right-results")
            && venue.read("balances") == venue.read("right-balances")
    );
    assert_eq!(venue.paid().await, 0);

    let other = Venue::empty();
    fs::write(other.dir.path().join("log"), venue.read("log")).unwrap();
    assert!(other.refusal(&submit("log --stream 1")).contains("line 5: this is the transaction that closes"));
    other.run(&submit("log --stream copy --results results"));
    assert_eq!(other.read("results"), venue.read("results"));
}

#[tokio::test]
async fn the_venue_closes_no_stream_until_it_says_whose() {
    let venue = Venue::funded().await;
    venue.write_payments(&[1]);
    // A broker's run may have yet to apply its first line, so that no stream shows whose the name is.
    assert!(venue.refusal(&submit("--close day")).contains("say whose stream to close"));
    venue.run(&submit("file --stream day --for 1"));
    assert!(venue.refusal(&submit("--close day")).contains("say whose stream to close"));
    assert!(venue.said("--close day --for 0").contains("0 lines"));
    assert!(venue.said("--close day --for 1").contains("1 lines"));

    venue.write("keyless", &[r#"{"op":"transfer","by":700,"from":10,"to":11,"asset":1,"amount":1}"#]);
    venue.run(&submit("keyless --stream night --for 700"));
    assert!(venue.refusal(&submit("--close night")).contains("say whose stream to close"));
    assert!(venue.said("--close night --for 700").contains("1 lines"));
}

#[tokio::test]
async fn a_pipe_that_stood_still_pays_nothing_more_once_its_name_is_closed_and_its_rest_is_sent() {
    let venue = Venue::funded().await;
    let lines = Vec::from_iter((1..=10).map(|amount| payment(1, amount) + "\n"));
    // It stands still among the lines that an earlier run has applied, at their end, or after a new one.
    for (day, written) in (1..).zip([2, 4, 5]) {
        venue.write("file", &[&lines[..4].concat()]);
        venue.run(&submit(&format!("file --stream {day} --as 1")));
        venue.write("told", &[]);
        let mut command = venue.command(&submit(&format!("/dev/stdin --stream {day} --as 1 --results told")));
        let piped = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        piped.stdin.as_ref().unwrap().write_all(lines[..written].concat().as_bytes()).unwrap();
        until(async || {
            (String::from_utf8(venue.read("told")).unwrap().lines().count() == written).then_some(())
        })
        .await;

        let applied = written.max(4);
        assert!(venue.said(&format!("--close {day} --as 1")).contains(&format!("with {applied} lines")));
        venue.write("rest", &[&lines[applied..].concat()]);
        venue.run(&submit(&format!("rest --stream {day}-rest --as 1")));
        piped.stdin.as_ref().unwrap().write_all(lines[written..].concat().as_bytes()).unwrap();
        let output = piped.wait_with_output().unwrap();
        assert!(
            String::from_utf8_lossy(&output.stderr).contains(&format!("closed after {applied}")),
            "{output:?}"
        );
        assert_eq!((output.status.code(), venue.paid().await), (Some(1), day * 55));
    }
}
