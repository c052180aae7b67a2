//! A file that has neither the path nor the first line of a run that stopped.

use std::{
    io::{BufRead, BufReader},
    sync::mpsc::{self, TryRecvError},
    thread,
    time::Duration,
};

use rustix::process::{Pid, Signal, kill_process};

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
    let said = venue.refusal(&submit("other"));
    let own_name = said.split_once("such as ").unwrap().1.split(',').next().unwrap();
    for words in [format!("other --stream {own_name}"), "other".into()] {
        venue.run(&submit(&words));
    }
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

    venue.write("file", &[&payment(1, 8), &payment(1, 6), &payment(1, 16)]);
    venue.write("elsewhere", &[&payment(1, 6)]);
    let name = venue.begin_only("file", 1).await;
    assert_eq!(offered(&venue.refusal(&submit("elsewhere"))), name);
    venue.run(&submit("elsewhere --stream another"));
    assert_eq!(venue.paid().await, 9);
}

#[tokio::test]
async fn no_line_of_a_killed_run_is_paid_without_a_name_even_if_it_is_not_yet_applied() {
    let venue = Venue::funded().await;
    let mut lines = Vec::from_iter((1..=6_000).map(|place| payment(1, 5_000 + place)));
    lines[20] = payment(1, 2);
    let mut command = venue.command(&submit("/dev/stdin --stream stopped --as 1"));
    let mut running = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    // A pipe's last request waits until it is full, so more lines follow than are needed, and the last is never sent.
    let text = [lines.clone(), vec![payment(1, 5_000); 20_000], vec![payment(1, 4)]].concat().join("\n");
    let before = venue.executed().await;
    running.stdin.as_mut().unwrap().write_all(text.as_bytes()).unwrap();
    until(async || (venue.executed().await >= before + 6_000).then_some(())).await;
    running.kill().unwrap();
    running.wait().unwrap();

    for kept in [&lines[20], &lines[4_096], &payment(1, 4)] {
        venue.write("elsewhere", &[&payment(1, 1), kept]);
        assert_eq!(offered(&venue.refusal(&submit("elsewhere --as 1"))), "stopped");
    }
    assert_eq!(venue.paid().await, 2);
}

#[tokio::test]
async fn a_broker_does_not_pay_again_a_line_of_the_venues_stopped_file_whoever_had_its_first() {
    let venue = Venue::funded().await;
    for first_by in [0, 1, 2] {
        let mut lines = Vec::from_iter((1..=64).map(|place| payment(1, 5_000 + place)));
        (lines[0], lines[20]) = (payment(first_by, 5_000), payment(1, 2));
        venue.write("file", &[&lines.join("\n")]);
        venue.submit_unfinished(&format!("file --stream stopped-{first_by}"));
        venue.write("elsewhere", &[&lines[20]]);
        assert!(venue.refusal(&submit("elsewhere --as 1")).contains("broker 0's key"));
        venue.run(&submit(&format!("file --stream stopped-{first_by}")));
    }
    assert_eq!(venue.paid().await, 6);
}

#[tokio::test]
async fn a_file_waits_for_a_run_that_is_sending_and_goes_on_only_if_that_finishes() {
    let venue = Venue::funded().await;
    for (amount, is_killed) in [(1, false), (2, true)] {
        let mut command = venue.command(&submit(&format!("/dev/stdin --stream first-{amount} --as 1")));
        let mut first = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
        let (mut pipe, before) = (first.stdin.take().unwrap(), venue.executed().await);
        let (stop, stopped) = mpsc::channel::<()>();
        thread::spawn(move || {
            let lines = (payment(1, 5_000) + "\n").repeat(100);
            while stopped.try_recv() == Err(TryRecvError::Empty) && pipe.write_all(lines.as_bytes()).is_ok() {
            }
        });
        until(async || (venue.executed().await > before).then_some(())).await;

        venue.write("second", &[&payment(1, amount)]);
        let mut command = venue.command(&submit("second --as 1"));
        let mut second = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        let mut said = BufReader::new(second.stderr.take().unwrap()).lines();
        assert!(said.next().unwrap().unwrap().starts_with("Waiting"));
        // It may ask ten times. After thirty, it would take a first run that is only starved for one that has stopped.
        tokio::time::sleep(Duration::from_secs(1)).await;
        kill_process(Pid::from_child(&second), Signal::STOP).unwrap();
        let has_waited = second.try_wait().unwrap().is_none();
        if is_killed {
            first.kill().unwrap();
        }
        drop(stop);
        first.wait().unwrap();
        assert!(has_waited);
        kill_process(Pid::from_child(&second), Signal::CONT).unwrap();
        assert_eq!([first, second].map(|mut run| run.wait().unwrap().success()), [!is_killed; 2]);
    }
    assert_eq!(venue.paid().await, 1);
}

#[tokio::test]
async fn a_run_that_stops_before_its_first_new_line_holds_up_no_other_file() {
    let venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1)]);
    venue.refusal(&submit("file --results missing/results"));
    venue.run(&submit("file --stream monday"));
    venue.write("file", &[&payment(1, 2), &payment(1, 4)]);
    assert!(venue.refusal(&submit("file --stream monday")).contains("differs"));
    venue.write("file", &[&payment(1, 8)]);
    venue.run(&submit("file"));
    assert_eq!(venue.paid().await, 9);
}

#[tokio::test]
async fn a_run_that_stopped_near_its_end_is_finished_by_a_file_that_covers_all_that_it_sent() {
    let venue = Venue::funded().await;
    for (first, source) in [(1_000, "/dev/stdin"), (2_000, "file")] {
        let mut lines = Vec::from_iter((first..first + 150).map(|amount| payment(1, amount)));
        venue.write("file", &[&lines.join("\n")]);
        let mut command = venue.command(&submit(&format!("{source} --stream {first} --results /dev/full")));
        let mut stopped = command.stdin(Stdio::piped()).spawn().unwrap();
        _ = stopped.stdin.take().unwrap().write_all(&venue.read("file"));
        assert!(!stopped.wait().unwrap().success());
        lines[148] = payment(1, first + 500);
        lines.push(payment(1, first + 501));
        venue.write("file", &[&lines.join("\n")]);
        venue.run(&submit(&format!("file --stream {first}")));
        venue.write("file", &[&payment(1, first + 502)]);
        venue.run(&submit("file"));
    }
}
