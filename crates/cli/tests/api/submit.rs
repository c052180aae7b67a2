//! `keelhaul submit`, interrupted and run again.

mod closing;
mod descriptors;
mod owners;

use std::{fs, io::Write, process::Stdio};

use serde_json::{Value, json};

use crate::{Venue, assert_refused, transfer, until};

impl Venue {
    async fn executed(&self) -> u64 {
        self.broker(0, 0).stage("executed").await
    }

    fn write(&self, name: &str, lines: &[&str]) {
        fs::write(self.dir.path().join(name), lines.join("\n")).unwrap();
    }

    /// Writes `file`, with payments of broker 1's.
    fn write_payments(&self, amounts: &[u64]) {
        self.write("file", &[&String::from_iter(amounts.iter().map(|&it| payment(1, it) + "\n"))]);
    }

    /// What account 10 has paid.
    async fn paid(&self) -> u64 {
        1000 - self.broker(1, 0).balance(10).await.as_str().unwrap().parse::<u64>().unwrap()
    }

    /// Runs `submit`, and gives what it printed.
    fn said(&self, words: &str) -> String {
        String::from_utf8(self.run(&submit(words))).unwrap()
    }

    /// Runs a command that must fail, and gives what it said.
    fn refusal(&self, line: &str) -> String {
        let output = self.command(line).output().unwrap();
        assert!(!output.status.success(), "{line}");
        String::from_utf8(output.stderr).unwrap()
    }
}

fn payment(by: u16, amount: u64) -> String {
    format!(r#"{{"op":"transfer","by":{by},"from":10,"to":11,"asset":1,"amount":{amount}}}"#)
}

fn submit(words: &str) -> String {
    format!("submit {words} --cluster cluster.json")
}

#[tokio::test]
async fn a_file_is_applied_once_however_often_submit_is_killed_and_run_again() {
    let mut venue = Venue::empty();
    let file = venue.run("workload plain --txs 300000 --accounts 2000");
    fs::write(venue.dir.path().join("file"), &file).unwrap();
    let submit = "submit file --stream day --results told --cluster cluster.json";
    for reached in [20_000, 100_000] {
        let mut running = venue.command(submit).stdout(Stdio::null()).spawn().unwrap();
        until(async || (venue.executed().await > reached).then_some(())).await;
        running.kill().unwrap();
        running.wait().unwrap();
    }
    // No resolver remembers the results any longer, and two runs overlap.
    for resolver in ["resolver-0", "resolver-1"] {
        venue.cluster.restart(resolver.parse().unwrap()).unwrap();
    }
    let mut rival = venue
        .command("submit file --stream day --cluster cluster.json")
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    venue.run(submit);
    assert!(rival.wait().unwrap().success());
    venue.run("export log log --cluster cluster.json");
    venue.run("replay log --results right-results --balances right-balances");
    assert!(venue.read("log") == file && venue.read("told") == venue.read("right-results"));

    // Through a pipe it is still the same file.
    let mut piped = venue.command("submit /dev/stdin --stream day --results again --cluster cluster.json");
    let mut piped = piped.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    piped.stdin.take().unwrap().write_all(&file).unwrap();
    assert!(piped.wait().unwrap().success() && venue.read("again") == venue.read("told"));
    assert_eq!(venue.executed().await, file.iter().filter(|&&byte| byte == b'\n').count() as u64);
}

#[tokio::test]
async fn under_one_name_a_file_may_grow_but_its_applied_lines_may_not_change() {
    let venue = Venue::funded().await;
    let pay = |amount| format!(r#"{{"op":"transfer","by":1,"from":10,"to":11,"asset":1,"amount":{amount}}}"#);
    let [one, two, four, eight] = [1, 2, 4, 8].map(pay);
    let submit = "submit file --as 1 --stream monday --results told --cluster cluster.json";
    venue.write("file", &[&one, &two]);
    venue.run(submit);
    for changed in [&[&*one, &eight][..], &[&eight, &two, &four], &[&one]] {
        venue.write("file", changed);
        let said = venue.refusal(submit);
        assert!(said.contains("differs from what was applied") || said.contains("has only 1"), "{said}");
    }
    venue.write("file", &[&one, &two, &four]);
    venue.run(submit);
    assert_eq!(venue.read("told").iter().filter(|&&byte| byte == b'\n').count(), 3);
    assert_eq!(venue.broker(1, 0).balance(10).await, "993");
    venue.run("submit file --as 1 --stream tuesday --cluster cluster.json");
    assert_eq!(venue.broker(1, 0).balance(10).await, "986");
}

/// Submits these lines through a pipe, which must fail, and gives what the command said.
fn refusal_of_pipe(venue: &Venue, lines: &[String]) -> String {
    let mut command = venue.command(&submit("/dev/stdin --as 1 --stream desk --results told"));
    let mut piped = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    piped.stdin.take().unwrap().write_all((lines.join("\n") + "\n").as_bytes()).unwrap();
    let output = piped.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[tokio::test]
async fn a_pipe_that_lacks_applied_lines_keeps_the_file_of_results() {
    let venue = Venue::funded().await;
    venue.write_payments(&[1, 2, 3]);
    venue.run(&submit("file --as 1 --stream desk --results told"));
    let told = venue.read("told");
    assert!(refusal_of_pipe(&venue, &[payment(1, 1), payment(1, 2)]).contains("has only 2"));
    assert_eq!(venue.read("told"), told);
}

#[tokio::test]
async fn a_pipe_is_sent_up_to_a_line_that_is_beyond_the_feature_level() {
    let venue = Venue::funded().await;
    let order = json!({"op": "order", "by": 1, "account": 10, "asset": 1, "units": 7}).to_string();
    let said = refusal_of_pipe(&venue, &[vec![payment(1, 1); 30], vec![order, payment(1, 100)]].concat());
    assert!(said.contains("line 31: malformed"), "{said}");
    assert_eq!(venue.paid().await, 30);
}

#[tokio::test]
async fn each_line_of_a_pipe_gets_its_result_before_the_next_is_written() {
    let venue = Venue::funded().await;
    venue.write("told", &[]);
    let mut command = venue.command(&submit("/dev/stdin --as 1 --stream desk --results told"));
    let mut piped = command.stdin(Stdio::piped()).spawn().unwrap();
    for count in 1..=3 {
        writeln!(piped.stdin.as_ref().unwrap(), "{}", payment(1, 1)).unwrap();
        let told = || String::from_utf8(venue.read("told")).unwrap().lines().count();
        until(async || (told() == count).then_some(())).await;
    }
    assert!(piped.wait().unwrap().success());
}

#[tokio::test]
async fn nothing_is_sent_of_a_file_with_a_line_that_the_feature_level_rules_out() {
    let venue = Venue::funded().await;
    let (line, too_early) = (payment(1, 1), r#"{"op":"cut_off","by":0,"asset":1}"#);
    for last in [too_early, r#"{"op":"set_feature_level","by":0,"level":99}"#] {
        venue.write("file", &[&[&*line; 100][..], &[last]].concat());
        let said = venue.refusal(&submit("file --stream day --for 0"));
        assert_eq!((venue.paid().await, said.contains("line 101")), (0, true), "{said}");
    }
    venue.write("file", &[&line, r#"{"op":"set_feature_level","by":0,"level":2}"#, too_early]);
    venue.run(&submit("file --stream day --for 0"));
}

#[tokio::test]
async fn a_file_may_grow_as_it_runs_but_not_change() {
    let venue = Venue::funded().await;
    let lines = (payment(1, 5_000) + "\n").repeat(20_000);
    for (text, is_taken) in [(lines.clone() + &payment(1, 1), true), (payment(1, 1) + "\n" + &lines, false)] {
        venue.write("file", &[&lines]);
        // The results do not fit in the pipe, so the command is held in the middle of the file.
        let mut command =
            venue.command(&submit(&format!("file --as 1 --stream {is_taken} --results /dev/stdout")));
        let before = venue.executed().await;
        let running = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        until(async || (venue.executed().await > before).then_some(())).await;
        venue.write("file", &[&text]);
        assert_eq!(running.wait_with_output().unwrap().status.success(), is_taken);
    }
}

#[tokio::test]
async fn a_file_of_the_longest_lines_can_be_run_again() {
    let venue = Venue::funded().await;
    venue.write("file", &[r#"{"op":"set_feature_level","by":0,"level":2}"#]);
    venue.run(&submit("file --stream level"));
    let items = Vec::from_iter(
        (0..256).map(|it| json!({"seller": 2_500_000 + it, "buyer": 2_600_000, "ref": 999_999_999_999_u64})),
    );
    let line = json!({"op": "settle", "by": 0, "items": items}).to_string();
    for count in [2_200, 2_201] {
        venue.write("file", &vec![&*line; count]);
        venue.run(&submit("file --stream day --results told"));
        assert_eq!(String::from_utf8(venue.read("told")).unwrap().lines().count(), count);
    }
}

#[tokio::test]
async fn a_refused_rerun_keeps_the_file_of_results() {
    let venue = Venue::funded().await;
    venue.write_payments(&Vec::from_iter(1..=200));
    venue.run(&submit("file --as 1 --stream monday --results told"));
    let told = venue.read("told");
    for changed in [Vec::from_iter(2..=201), Vec::from_iter((1..200).chain([9])), vec![1]] {
        venue.write_payments(&changed);
        venue.refusal(&submit("file --as 1 --stream monday --results told"));
        assert!(venue.read("told") == told);
    }
}

#[tokio::test]
async fn nothing_is_sent_of_a_file_without_a_name_or_with_a_forbidden_line() {
    let venue = Venue::funded().await;
    venue.write("file", &[&[&*payment(1, 1); 500][..], &["", &payment(2, 2)]].concat());
    for (words, cause) in [
        ("--as 1", "--stream"),
        ("--stream day --as 1", "line 502"),
        ("--stream day --for 1", "line 502"),
        ("--stream day --for 0 --results ./file", "another file"),
        ("--stream keelhaul-clerks --for 0", "the clerks' stream"),
    ] {
        let said = venue.refusal(&submit(&format!("file {words}")));
        assert!(said.contains(cause), "{words}: {said}");
    }
    assert_eq!(venue.paid().await, 0);
}

#[tokio::test]
async fn every_run_counts_each_status_and_a_strict_one_exits_with_3_unless_all_are_ok() {
    let venue = Venue::funded().await;
    venue.write_payments(&[1]);
    assert!(venue.said("file --stream day --as 1 --strict").contains("; 1 were ok."));
    let (too_much, forbidden) = (payment(1, 5_000), payment(1, 1).replace(":10,", ":20,"));
    venue.write("file", &[&payment(1, 1), &forbidden, &too_much, &payment(1, 2), &too_much]);
    for (flag, code, beginning) in
        [("--strict", 3, "Confirmed 5"), ("", 0, "Applied nothing"), ("--strict", 3, "Applied nothing")]
    {
        let output = venue
            .command(submit(&format!("file --stream day --as 1 {flag}")).replace("  ", " ").as_str())
            .output()
            .unwrap();
        let said = String::from_utf8(output.stdout).unwrap();
        assert!(
            said.starts_with(beginning) && said.contains("2 were ok, 2 insufficient_funds, 1 not_permitted."),
            "{said}"
        );
        assert_eq!((output.status.code(), venue.paid().await), (Some(code), 3));
    }
}
