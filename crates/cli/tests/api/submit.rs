//! `keelhaul submit`, interrupted and run again.

mod drawn_files;
mod finished_files;
mod stopped_files;

use std::{fs, io::Write, process::Stdio};

use keelhaul_clearing::{BrokerId, Packed, Transaction, files};
use keelhaul_client::{Client, OnRefusal, Options, rpc};
use keelhaul_protocol::file_runs::{digest, digest_of_line, stream_name};
use keelhaul_sequencing::FILE_RUNS_MAX;
use serde_json::{Value, json};

use crate::{Venue, assert_refused, transfer, until};

impl Venue {
    async fn executed(&self) -> u64 {
        self.broker(0, 0).stage("executed").await
    }

    fn write(&self, name: &str, lines: &[&str]) {
        fs::write(self.dir.path().join(name), lines.join("\n")).unwrap();
    }

    /// What account 10 has paid.
    async fn paid(&self) -> u64 {
        1000 - self.broker(1, 0).balance(10).await.as_str().unwrap().parse::<u64>().unwrap()
    }

    /// Runs `submit` so that it stops once its lines are applied, and gives the name that it offers.
    fn submit_unfinished(&self, words: &str) -> String {
        offered(&self.refusal(&submit(&format!("{words} --results /dev/full")))).to_owned()
    }

    /// Leaves what a run of this file does that is killed with its first request on its way, and gives its name.
    async fn begin_only(&self, file: &str, owner: u16) -> String {
        let lines = files::read_lines(&*self.read(file)).map(|line| line.unwrap().1).collect::<Vec<_>>();
        let contents = digest(blake3::hash(Packed::<Transaction>::from_iter(&lines).bytes()));
        let run = rpc::FileRun {
            stream: stream_name(BrokerId(owner), &contents),
            contents: contents.to_vec().into(),
            first: digest_of_line(lines.first()).to_vec().into(),
            first_by: lines[0].by.0.into(),
            ..Default::default()
        };
        let client =
            Client::new(Options { on_refusal: OnRefusal::Retry, ..Options::of(&self.manifest) }).unwrap();
        client.record_run(rpc::file_run_change::Change::Begin(run.clone())).await.unwrap();
        run.stream
    }

    /// Writes the cluster's file as another machine has it, with these brokers' keys.
    fn copy_for_another_machine(&self, brokers: &[u16]) {
        let mut manifest = self.manifest.clone();
        manifest.keys.retain(|broker, _| brokers.contains(broker));
        fs::create_dir(self.dir.path().join("elsewhere")).unwrap();
        self.write("elsewhere/cluster.json", &[&serde_json::to_string(&manifest).unwrap()]);
    }

    /// Runs `submit` on that machine, and gives what it said if it failed.
    fn submit_elsewhere(&self, words: &str) -> Result<(), String> {
        let mut command = self.command(&format!("submit {words} --cluster elsewhere/cluster.json"));
        let output = command.env("HOME", self.dir.path().join("elsewhere")).output().unwrap();
        if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
    }

    /// Runs a command that must fail, and gives what it said.
    fn refusal(&self, line: &str) -> String {
        let output = self.command(line).output().unwrap();
        assert!(!output.status.success(), "{line}");
        String::from_utf8(output.stderr).unwrap()
    }
}

#[tokio::test]
async fn a_file_is_applied_once_however_often_submit_is_killed_and_run_again() {
    let mut venue = Venue::empty();
    let file = venue.run("workload plain --txs 300000 --accounts 2000");
    fs::write(venue.dir.path().join("file"), &file).unwrap();
    let submit = "submit file --results told --cluster cluster.json";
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
    let mut rival =
        venue.command("submit file --cluster cluster.json").stdout(Stdio::null()).spawn().unwrap();
    venue.run(submit);
    assert!(rival.wait().unwrap().success());
    venue.run("export log log --cluster cluster.json");
    venue.run("replay log --results right-results --balances right-balances");
    assert!(venue.read("log") == file && venue.read("told") == venue.read("right-results"));

    // Through a pipe it is still the same file.
    let mut piped = venue.command("submit /dev/stdin --results again --cluster cluster.json");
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
    let submit = "submit file --stream monday --results told --cluster cluster.json";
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
    venue.run("submit file --stream tuesday --cluster cluster.json");
    assert_eq!(venue.broker(1, 0).balance(10).await, "986");
}

fn payment(by: u16, amount: u64) -> String {
    format!(r#"{{"op":"transfer","by":{by},"from":10,"to":11,"asset":1,"amount":{amount}}}"#)
}

fn submit(words: &str) -> String {
    format!("submit {words} --cluster cluster.json")
}

/// The name that an error offers for `--stream`.
fn offered(said: &str) -> &str {
    let (_, offer) =
        said.split_once("give --stream ").unwrap_or_else(|| panic!("no way on is offered: {said}"));
    offer.split(['.', ':', ')', '\n']).next().unwrap()
}

#[tokio::test]
async fn a_file_that_is_mended_or_grows_or_comes_with_another_key_is_not_paid_twice() {
    let venue = Venue::funded().await;
    let paid = async || venue.paid().await;
    let [one, two, forbidden] = [payment(1, 1), payment(1, 2), payment(2, 2)];

    venue.write("file", &[&[&*one; 500][..], &["", &forbidden]].concat());
    assert!(venue.refusal(&submit("file --as 1")).contains("line 502"));
    venue.write("file", &[&one, &two]);
    assert!(venue.refusal(&submit("file --as 1 --results ./file")).contains("another file"));
    assert_eq!(paid().await, 0);

    // This run stops once its lines are applied, for it cannot write their results.
    let name = offered(&venue.refusal(&submit("file --as 1 --results /dev/full"))).to_owned();
    venue.write("file", &[&two, &two]);
    venue.write("mended", &[&one, &two, &two]);
    for run in ["file --as 1", "mended --as 1", "mended"] {
        assert_eq!(offered(&venue.refusal(&submit(run))), name);
    }
    venue.run(&submit(&format!("mended --as 1 --stream {name}")));
    venue.run(&submit("mended --as 1"));
    assert_eq!(paid().await, 5);

    // Nothing is unfinished now, so these are new files.
    venue.write("file", &[&payment(1, 3), &payment(1, 5)]);
    venue.write("others", &[&payment(1, 4)]);
    for run in ["file --as 1", "file", "others", "others --as 1"] {
        venue.run(&submit(run));
    }
    assert_eq!(paid().await, 17);

    // The results do not fit in the pipe, so the command is held in the middle of the file.
    let lines = vec![payment(1, 5_000) + "\n"; 20_000].concat();
    fs::write(venue.dir.path().join("growing"), &lines).unwrap();
    let (before, mut command) =
        (venue.executed().await, venue.command(&submit("growing --results /dev/stdout")));
    let running = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    until(async || (venue.executed().await > before).then_some(())).await;
    fs::write(venue.dir.path().join("growing"), lines + &one).unwrap();
    let output = running.wait_with_output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && said.contains("has changed"), "{said}");
    assert_eq!(offered(&venue.refusal(&submit("growing"))), offered(&said));
    venue.run(&submit(&format!("growing --stream {}", offered(&said))));
    assert_eq!((venue.executed().await, paid().await), (before + 20_001, 18));
}

#[tokio::test]
async fn a_file_that_is_mended_so_that_only_the_venue_may_submit_it_is_not_paid_twice() {
    let venue = Venue::funded().await;
    let one = payment(1, 1);
    venue.write("file", &[&one]);
    let name = venue.submit_unfinished("file --as 1");
    venue.write("file", &[&one, &payment(2, 2)]);
    for run in ["file".to_owned(), format!("file --stream {name}")] {
        assert!(venue.refusal(&submit(&run)).contains("broker 1's key"));
    }
    assert_eq!(venue.paid().await, 1);
}

#[tokio::test]
async fn a_mended_file_is_not_paid_twice_if_the_first_runs_request_lands_late() {
    let venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1)]);
    venue.begin_only("file", 1).await;
    venue.write("file", &[&payment(1, 1), &payment(1, 2)]);
    let name = offered(&venue.refusal(&submit("file --as 1"))).to_owned();
    // This is what a gateway that was paused would pass on.
    venue.broker(1, 0).submit(&name, 1, json!([transfer(10, 11, 1)])).await.unwrap();
    venue.run(&submit(&format!("file --as 1 --stream {name}")));
    assert_eq!(venue.paid().await, 3);
}

#[tokio::test]
async fn every_version_of_a_file_that_went_on_under_its_first_name_stays_known() {
    let venue = Venue::funded().await;
    let lines = [1, 2, 4, 8].map(|amount| payment(1, amount));
    let lines = lines.each_ref().map(String::as_str);
    (1..=4).for_each(|count| venue.write(&count.to_string(), &lines[..count]));
    let name = venue.submit_unfinished("1");
    // This one stops before its first new line.
    venue.submit_unfinished(&format!("2 --stream {name}"));
    for later in ["3", "4"] {
        venue.run(&submit(&format!("{later} --stream {name}")));
    }
    for earlier in ["1", "2", "3"] {
        assert!(venue.refusal(&submit(earlier)).contains("has only"));
    }
    venue.run(&submit("4"));
    assert_eq!(venue.paid().await, 15);
}

#[tokio::test]
async fn a_file_that_is_mended_on_another_machine_is_not_paid_twice() {
    let venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1)]);
    let name = venue.submit_unfinished("file");
    venue.write("mended", &[&payment(1, 1), &payment(1, 2)]);
    venue.copy_for_another_machine(&[0, 1]);
    for run in ["mended", "mended --as 1"] {
        assert_eq!(offered(&venue.submit_elsewhere(run).unwrap_err()), name);
    }
    venue.submit_elsewhere(&format!("mended --as 1 --stream {name}")).unwrap();
    venue.run(&submit("mended"));
    assert_eq!(venue.paid().await, 3);

    // Every machine knows that it has finished, so only a file like it still needs a name.
    venue.write("file", &[&payment(1, 1), &payment(1, 4)]);
    assert_eq!(offered(&venue.refusal(&submit("file"))), name);
    venue.write("file", &[&payment(1, 5)]);
    venue.run(&submit("file"));
    assert_eq!(venue.paid().await, 8);
}

#[tokio::test]
async fn a_run_that_is_given_up_holds_up_no_other_file() {
    let venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1), &payment(1, 8)]);
    let name = venue.submit_unfinished("file");
    venue.write("file", &[&payment(1, 1), &payment(1, 2)]);
    assert!(venue.refusal(&submit("file")).contains(&format!("--abandon {name}")));
    venue.run(&submit(&format!("file --abandon {name}")));
    venue.write("file", &[&payment(1, 4)]);
    venue.run(&submit("file"));
    assert_eq!(venue.paid().await, 16);
}

#[tokio::test]
async fn a_broker_without_the_venues_key_does_not_pay_again_what_the_venue_has_submitted() {
    let venue = Venue::funded().await;
    venue.copy_for_another_machine(&[1]);
    venue.write("file", &[&payment(1, 1)]);
    venue.run(&submit("file --results told"));
    venue.submit_elsewhere("file --as 1 --results again").unwrap();
    assert_eq!((venue.paid().await, venue.read("again")), (1, venue.read("told")));

    venue.write("named", &[&payment(1, 2)]);
    venue.run(&submit("named --stream monday"));
    assert!(venue.submit_elsewhere("named --as 1 --stream monday").unwrap_err().contains("broker 0's key"));

    // The broker is not told the name of a file that holds others' lines too.
    venue.write("mixed", &[&payment(1, 4), &payment(2, 8)]);
    let name = venue.submit_unfinished("mixed");
    venue.write("own", &[&payment(1, 4)]);
    let said = venue.submit_elsewhere("own --as 1").unwrap_err();
    assert!(said.contains("broker 0's key") && !said.contains(&name), "{said}");
    assert_eq!(venue.paid().await, 7);
}

#[tokio::test]
async fn no_broker_can_use_or_end_anothers_run() {
    let venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1)]);
    let name = venue.submit_unfinished("file");
    let stream = format!("/v1/streams/{name}");
    for (broker, next) in [(0, 2), (1, 2), (2, 1)] {
        assert_eq!(venue.broker(broker, 0).get(&stream).await.unwrap()["next"], next);
    }
    let client =
        Client::new(Options { on_refusal: OnRefusal::Retry, ..Options::of(&venue.manifest) }).unwrap();
    let abandon = rpc::file_run_change::Change::Abandon(name.clone());
    client.with_key(&venue.manifest.keys[&2]).record_run(abandon).await.unwrap();
    venue.write("file", &[&payment(1, 1), &payment(1, 2)]);
    assert_eq!(offered(&venue.refusal(&submit("file"))), name);

    // Nor can the venue show a broker another's transaction on its stream.
    let others = serde_json::from_str::<Value>(&payment(2, 1)).unwrap();
    assert_refused(venue.broker(0, 0).submit(&name, 2, json!([others])).await, 403, "forbidden");
}

#[tokio::test]
async fn an_unfinished_run_is_remembered_through_a_restart_of_every_node() {
    let mut venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1)]);
    let name = venue.submit_unfinished("file");
    venue.cluster.stop_for(|_, _| Ok(())).unwrap();
    venue.cluster.wait_until_ready(&venue.cluster.nodes()).unwrap();
    venue.write("file", &[&payment(1, 1), &payment(1, 2)]);
    assert_eq!(offered(&venue.refusal(&submit("file"))), name);
}

#[tokio::test]
async fn a_file_that_is_mended_with_a_first_line_of_the_venues_is_not_paid_twice() {
    let venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1)]);
    let name = venue.submit_unfinished("file");
    venue.write("file", &[r#"{"op":"set_date_limit","by":0,"days":9}"#, &payment(1, 1)]);
    assert!(venue.refusal(&submit("file")).contains(&name));

    // A broker's run holds up no file that has none of its lines.
    venue.write("file", &[&payment(2, 1)]);
    venue.run(&submit("file"));
    assert_eq!(venue.paid().await, 1);
}

#[tokio::test]
async fn a_broker_does_not_pay_again_what_is_left_of_a_file_that_the_venue_has_mended() {
    let venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1), &payment(2, 2)]);
    venue.begin_only("file", 0).await;
    venue.write("file", &[&payment(1, 1)]);
    let name = offered(&venue.refusal(&submit("file"))).to_owned();
    venue.run(&submit(&format!("file --stream {name}")));
    let said = venue.refusal(&submit("file --as 1"));
    assert!(said.contains("broker 0's key") && !said.contains(&name), "{said}");
    assert_eq!(venue.paid().await, 1);
}

#[tokio::test]
async fn a_pipe_that_has_a_name_is_a_run_like_any_other() {
    let venue = Venue::funded().await;
    let pipe = |amount, words: &str| {
        let mut command = venue.command(&submit(&format!("/dev/stdin {words}")));
        let mut running = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
        running.stdin.take().unwrap().write_all(payment(1, amount).as_bytes()).unwrap();
        running.wait().unwrap().success()
    };
    assert!(pipe(1, "--stream monday") && pipe(1, "--stream monday"));
    assert!(!pipe(1, "--stream monday --as 1"));
    venue.write("file", &[&payment(1, 1)]);
    assert!(venue.refusal(&submit("file --stream monday --as 1")).contains("broker 0's key"));

    assert!(!pipe(2, "--stream tuesday --results /dev/full"));
    venue.write("file", &[&payment(1, 2), &payment(1, 4)]);
    assert_eq!(offered(&venue.refusal(&submit("file"))), "tuesday");
    assert!(pipe(2, "--stream tuesday"));
    assert_eq!(offered(&venue.refusal(&submit("file"))), "tuesday");
    assert_eq!(venue.paid().await, 3);
}

#[tokio::test]
async fn a_mended_file_that_went_on_through_a_pipe_is_not_paid_again() {
    let venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1)]);
    let name = venue.submit_unfinished("file");
    venue.write("file", &[&payment(1, 1), &payment(1, 2)]);
    let mut command = venue.command(&submit(&format!("/dev/stdin --stream {name}")));
    let mut running = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    running.stdin.take().unwrap().write_all(&venue.read("file")).unwrap();
    assert!(running.wait().unwrap().success());
    venue.run(&submit("file"));
    assert_eq!(venue.paid().await, 3);
}

#[tokio::test]
async fn files_whose_runs_had_to_make_room_are_not_paid_again() {
    let venue = Venue::funded().await;
    let [one, two, four, eight] = [1, 2, 4, 8].map(|amount| payment(1, amount));
    venue.write("mended", &[&one]);
    let name = venue.submit_unfinished("mended");
    venue.write("mended", &[&one, &two]);
    venue.run(&submit(&format!("mended --stream {name}")));
    venue.write("stopped", &[&four, &four]);
    venue.submit_unfinished("stopped");

    let client =
        Client::new(Options { on_refusal: OnRefusal::Retry, ..Options::of(&venue.manifest) }).unwrap();
    for day in 1..=FILE_RUNS_MAX as u128 {
        let (stream, digest) = (format!("file-of-broker-1-{day:032x}"), day.to_be_bytes().to_vec());
        let run = rpc::FileRun {
            stream,
            contents: digest.clone().into(),
            first: digest.into(),
            first_by: 1,
            ..Default::default()
        };
        client.record_run(rpc::file_run_change::Change::Begin(run)).await.unwrap();
    }
    assert!(venue.refusal(&submit("mended")).contains("long ago"));
    venue.write("grown", &[&four, &eight]);
    let said = venue.refusal(&submit("grown --as 1"));
    assert_eq!(venue.paid().await, 11);

    // Any file may be a forgotten one that was mended. All are served once their sender has said what they are.
    venue.write("other", &[&eight]);
    assert!(venue.refusal(&submit("other")).contains("long ago"));
    assert!(said.contains("--abandon"), "{said}");
    for run in
        [format!("mended --stream {name}"), "grown --stream grown".into(), "other --stream other".into()]
    {
        venue.run(&submit(&run));
    }
    assert_eq!(venue.paid().await, 31);
}

#[tokio::test]
async fn two_keys_that_give_a_file_one_name_at_once_do_not_both_pay() {
    let venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1)]);
    for day in 0..10 {
        let before = venue.paid().await;
        let runs = [0, 1].map(|broker| {
            let mut command = venue.command(&submit(&format!("file --stream day-{day} --as {broker}")));
            command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
        });
        runs.into_iter().for_each(|mut run| _ = run.wait().unwrap());
        assert!(venue.paid().await <= before + 1, "on day {day}");
    }
}

#[tokio::test]
async fn a_file_that_was_tried_under_anothers_name_is_told_the_way_on() {
    let venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1)]);
    let name = venue.submit_unfinished("file");
    venue.write("file", &[&payment(1, 2), &payment(1, 4)]);
    for words in [format!("file --stream {name}"), format!("file --abandon {name}")] {
        assert!(venue.refusal(&submit(&words)).contains("a new name with --stream"));
    }
    venue.run(&submit("file --stream another"));
    assert_eq!(venue.paid().await, 7);
}

#[tokio::test]
async fn a_name_that_only_looks_like_a_files_is_the_venues_own() {
    let venue = Venue::funded().await;
    for broker in [0, 1] {
        let payments = json!([serde_json::from_str::<Value>(&payment(1, 1)).unwrap()]);
        venue.broker(broker, 0).submit("file-of-broker-1-20270102", 1, payments).await.unwrap();
    }
    assert_eq!(venue.paid().await, 2);
}

#[tokio::test]
async fn results_and_summary_share_a_standard_output_that_is_a_file() {
    let venue = Venue::funded().await;
    venue.write("file", &[&*payment(1, 1); 12]);
    let out = fs::File::create(venue.dir.path().join("out")).unwrap();
    assert!(venue.command(&submit("file --results /dev/stdout")).stdout(out).status().unwrap().success());
    let said = String::from_utf8(venue.read("out")).unwrap();
    assert_eq!(said.matches(" ok 1\n").count(), 12, "{said}");
}

#[tokio::test]
async fn an_export_to_standard_output_under_any_name_keeps_what_the_file_had() {
    let venue = Venue::funded().await;
    for name in ["/dev/stdout", "/dev/fd/1"] {
        venue.write("out", &["kept", ""]);
        let out = fs::File::options().append(true).open(venue.dir.path().join("out")).unwrap();
        let mut export = venue.command(&format!("export log {name} --cluster cluster.json"));
        assert!(export.stdout(out).status().unwrap().success());
        assert!(venue.read("out").starts_with(b"kept\n{"), "{name}");
    }
}

#[tokio::test]
async fn an_export_to_any_other_descriptor_keeps_what_the_file_had() {
    let venue = Venue::funded().await;
    venue.write("out", &["kept", ""]);
    let out = fs::File::options().append(true).open(venue.dir.path().join("out")).unwrap();
    assert!(
        venue.command("export log /dev/fd/0 --cluster cluster.json").stdin(out).status().unwrap().success()
    );
    assert!(venue.read("out").starts_with(b"kept\n{"));
}

#[tokio::test]
async fn a_later_write_to_a_descriptor_comes_after_an_export_to_it() {
    let venue = Venue::funded().await;
    venue.run("export log whole --cluster cluster.json");
    std::os::unix::fs::symlink("/dev/fd/0", venue.dir.path().join("link")).unwrap();
    for path in ["/dev/fd/0", "link"] {
        let mut out = fs::File::create(venue.dir.path().join("out")).unwrap();
        let mut command = venue.command(&format!("export log {path} --cluster cluster.json"));
        assert!(command.stdin(out.try_clone().unwrap()).status().unwrap().success());
        out.write_all(b"end").unwrap();
        let all = venue.read("out");
        assert!(all.starts_with(&venue.read("whole")) && all.ends_with(b"}\nend"), "{path}");
    }
}

#[tokio::test]
async fn lines_that_were_already_read_from_a_descriptor_are_not_paid() {
    use std::io::{Seek, SeekFrom};
    let venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1), &payment(1, 2)]);
    let mut file = fs::File::open(venue.dir.path().join("file")).unwrap();
    let second = SeekFrom::Start(payment(1, 1).len() as u64 + 1);
    for (position, is_ok) in [(second, true), (SeekFrom::Current(0), true), (SeekFrom::End(0), false)] {
        file.seek(position).unwrap();
        let status = venue.command(&submit("/dev/stdin")).stdin(file.try_clone().unwrap()).status().unwrap();
        assert_eq!((status.success(), venue.paid().await), (is_ok, 2));
    }
}

#[tokio::test]
async fn each_line_of_a_named_pipe_gets_its_result_before_the_next_is_written() {
    let venue = Venue::funded().await;
    venue.write("told", &[]);
    let mut command = venue.command(&submit("/dev/stdin --stream desk --results told"));
    let mut piped = command.stdin(Stdio::piped()).spawn().unwrap();
    for count in 1..=3 {
        writeln!(piped.stdin.as_ref().unwrap(), "{}", payment(1, 1)).unwrap();
        let told = || String::from_utf8(venue.read("told")).unwrap().lines().count();
        until(async || (told() == count).then_some(())).await;
    }
    assert!(piped.wait().unwrap().success());
}

#[tokio::test]
async fn a_key_is_not_set_aside_for_that_of_another_broker() {
    let venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1)]);
    let words = |broker| submit(&format!("file --as 1 --key {}", venue.manifest.keys[&broker]));
    assert!(venue.refusal(&words(2)).contains("broker 2's"));
    assert_eq!(venue.paid().await, 0);
    // A flag still goes before the environment.
    let mut command = venue.command(&submit("file --as 1"));
    assert!(command.env("KEELHAUL_KEY", &venue.manifest.keys[&2]).output().unwrap().status.success());
    venue.copy_for_another_machine(&[]);
    venue.submit_elsewhere(&format!("file --as 1 --key {}", venue.manifest.keys[&1])).unwrap();
}

#[tokio::test]
async fn nothing_is_paid_if_the_descriptor_for_the_results_is_not_open() {
    let venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1)]);
    let script = format!("exec \"$0\" {} 3>&-", submit("file --stream day --results /dev/fd/3"));
    let mut shell = std::process::Command::new("sh");
    shell.args(["-c", &script, env!("CARGO_BIN_EXE_keelhaul")]).current_dir(venue.dir.path());
    let output = shell.output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("is not open"), "{output:?}");
    assert_eq!(venue.paid().await, 0);
}
