//! `keelhaul submit`, when its requests are held up, or another run takes its stream's first numbers just before it.

use std::{fs, io, time::Duration};

use keelhaul_clearing::{BrokerId, Date, Operation, Transaction, files};
use keelhaul_client::{Client, Code, OnRefusal, Options};
use tempfile::TempDir;
use tokio::process::Command;

use crate::{relay::Relay, venue::Venue};

/// The size of the command's first request.
const RIVALS_LINES: usize = 64;

fn line(days: u16) -> Transaction {
    Transaction { by: BrokerId::VENUE, operation: Operation::SetDateLimit { days } }
}

fn submit_through(relay: &Relay, dir: &TempDir, lines: &[Transaction]) -> Command {
    fs::write(dir.path().join("cluster.json"), serde_json::to_string(&relay.manifest).unwrap()).unwrap();
    let mut file = fs::File::create(dir.path().join("file")).unwrap();
    lines.iter().try_for_each(|line| files::write_transaction(&mut file, line)).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_keelhaul"));
    command.args(["submit", "file", "--stream", "day", "--cluster", "cluster.json"]).current_dir(dir);
    command
}

fn submit_piped(relay: &Relay, dir: &TempDir) -> (Command, io::PipeWriter) {
    fs::write(dir.path().join("cluster.json"), serde_json::to_string(&relay.manifest).unwrap()).unwrap();
    let ((reader, writer), mut command) = (io::pipe().unwrap(), Command::new(env!("CARGO_BIN_EXE_keelhaul")));
    command.args("submit /dev/stdin --stream day --results told --cluster cluster.json".split(' '));
    command.current_dir(dir).stdin(reader);
    (command, writer)
}

/// Whether the command succeeded, what it said, and how many lines the stream then has.
async fn submit_behind_a_rival(lines: &[Transaction]) -> (bool, String, usize) {
    let (venue, dir) = (Venue::start(1, false), TempDir::new().unwrap());
    let client =
        Client::new(Options { on_refusal: OnRefusal::Retry, ..Options::of(&venue.manifest) }).unwrap();
    let mut relay = Relay::start(&venue.manifest, 1).await;
    let mut command = submit_through(&relay, &dir, lines);
    let overtake = async {
        let first = relay.next().await;
        client.fresh_stream("day", 1).submit(vec![line(1); RIVALS_LINES].iter().collect()).await.unwrap();
        // Whatever was sent behind the first request lands before its sender hears of that one.
        _ = tokio::time::timeout(Duration::from_millis(500), relay.pass_all()).await;
        first.pass().await;
        relay.pass_all().await
    };
    let output =
        tokio::select! { output = command.output() => output.unwrap(), _ = overtake => unreachable!() };
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    (output.status.success(), said, client.stream_next("day").await.unwrap() as usize - 1)
}

#[tokio::test(flavor = "multi_thread")]
async fn no_line_is_applied_of_a_file_that_is_refused_for_differing_from_its_streams() {
    let (is_ok, said, applied) = submit_behind_a_rival(&vec![line(2); 1_000]).await;
    assert_eq!((is_ok, said.contains("stream_conflict"), applied), (false, true, RIVALS_LINES), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_whose_lines_another_applied_does_not_call_them_confirmed() {
    let (is_ok, said, applied) = submit_behind_a_rival(&vec![line(1); RIVALS_LINES]).await;
    assert_eq!((is_ok, said.contains("Confirmed"), applied), (true, false, RIVALS_LINES), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_distant_senders_requests_grow() {
    let (venue, dir) = (Venue::start(1, false), TempDir::new().unwrap());
    let mut relay = Relay::start(&venue.manifest, 1).await;
    // Requests that grow take these in six, and requests that do not in eight.
    let (mut command, mut requests) = (submit_through(&relay, &dir, &vec![line(1); 540]), 0);
    let delay = async {
        loop {
            let copy = relay.next().await;
            tokio::time::sleep(Duration::from_millis(550)).await;
            copy.pass().await;
            requests += 1;
        }
    };
    let output = tokio::select! { output = command.output() => output.unwrap(), _ = delay => unreachable!() };
    assert!(output.status.success() && requests < 8, "{requests} requests: {output:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rerun_sends_few_of_the_applied_lines_again_and_still_finds_any_change() {
    let (venue, dir) = (Venue::start(1, false), TempDir::new().unwrap());
    let mut relay = Relay::start(&venue.manifest, 1).await;
    let mut submit = async |lines: &[Transaction]| {
        let (mut command, mut sent) = (submit_through(&relay, &dir, lines), 0);
        let count = async {
            loop {
                let copy = relay.next().await;
                sent += copy.size_bytes();
                copy.pass().await;
            }
        };
        let output = command.args(["--results", "told"]).output();
        let output = tokio::select! { output = output => output.unwrap(), _ = count => unreachable!() };
        (output.status.success(), sent, fs::read(dir.path().join("told")).unwrap())
    };
    let mut lines = Vec::from_iter((0..5_000).map(|place| line(1 + place % 300)));
    let (first, again) = (submit(&lines).await, submit(&lines).await);
    assert!(first.0 && again.0 && first.2 == again.2);
    assert!(again.1 < first.1 / 4, "{} bytes count against the broker's share again", again.1);
    lines[3_333] = line(301);
    assert!(!submit(&lines).await.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn applied_lines_that_must_be_sent_again_go_in_requests_that_grow_as_slowly_as_new_ones() {
    let (venue, dir) = (Venue::start(1, false), TempDir::new().unwrap());
    let client =
        Client::new(Options { on_refusal: OnRefusal::Retry, ..Options::of(&venue.manifest) }).unwrap();
    // Too few of them lie together for the log to be of use.
    let stream = client.fresh_stream("day", 1);
    for _ in 0..20 {
        stream.submit(vec![line(1); 50].iter().collect()).await.unwrap();
        client.submit([line(2)].iter().collect()).await.unwrap();
    }
    let mut relay = Relay::start(&venue.manifest, 1).await;
    let (mut command, mut sizes) = (submit_through(&relay, &dir, &vec![line(1); 1_000]), Vec::new());
    let measure = async {
        loop {
            let copy = relay.next().await;
            sizes.push(copy.size_bytes());
            copy.pass().await;
        }
    };
    let output =
        tokio::select! { output = command.output() => output.unwrap(), _ = measure => unreachable!() };
    assert!(output.status.success(), "{output:?}");
    assert!(sizes.iter().all(|size| 3 * size < sizes.iter().sum()), "{sizes:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_whose_own_copy_went_unanswered_does_not_call_anothers_work_confirmed() {
    let (venue, dir) = (Venue::start(1, false), TempDir::new().unwrap());
    let client =
        Client::new(Options { on_refusal: OnRefusal::Retry, ..Options::of(&venue.manifest) }).unwrap();
    let mut relay = Relay::start(&venue.manifest, 1).await;
    let mut command = submit_through(&relay, &dir, &[line(1)]);
    let overtake = async {
        let lost = relay.next().await;
        client.fresh_stream("day", 1).submit([line(1)].iter().collect()).await.unwrap();
        lost.cut();
        relay.pass_all().await
    };
    let output =
        tokio::select! { output = command.output() => output.unwrap(), _ = overtake => unreachable!() };
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && !said.contains("Confirmed"), "{output:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pipe_with_a_malformed_line_reports_every_line_that_it_has_sent() {
    let (venue, dir) = (Venue::start(1, false), TempDir::new().unwrap());
    let client =
        Client::new(Options { on_refusal: OnRefusal::Retry, ..Options::of(&venue.manifest) }).unwrap();
    let mut relay = Relay::start(&venue.manifest, 1).await;
    let (mut piped, mut writer) = submit_piped(&relay, &dir);
    (1..=70).try_for_each(|days| files::write_transaction(&mut writer, &line(days))).unwrap();
    io::Write::write_all(&mut writer, b"TOTAL 70\n").unwrap();
    drop(writer);
    let output =
        tokio::select! { it = piped.output() => it.unwrap(), _ = relay.pass_all() => unreachable!() };
    let told = fs::read_to_string(dir.path().join("told")).unwrap().lines().count() as u64;
    assert!(!output.status.success() && told == 70, "{output:?}");
    assert_eq!(client.stream_next("day").await, Ok(told + 1));
}

fn close_through(relay: &Relay, dir: &TempDir) -> Command {
    fs::write(dir.path().join("cluster.json"), serde_json::to_string(&relay.manifest).unwrap()).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_keelhaul"));
    command.args(["submit", "--close", "day", "--for", "0", "--cluster", "cluster.json"]).current_dir(dir);
    command
}

#[tokio::test(flavor = "multi_thread")]
async fn closing_counts_a_request_that_overtakes_it_and_shuts_out_one_that_is_held_up() {
    let (venue, dirs) = (Venue::start(1, false), [(); 2].map(|()| TempDir::new().unwrap()));
    let (mut sending, mut closing) =
        (Relay::start(&venue.manifest, 1).await, Relay::start(&venue.manifest, 1).await);
    let (mut whole, mut close) =
        (submit_through(&sending, &dirs[0], &vec![line(1); 300]), close_through(&closing, &dirs[1]));
    let race = async {
        let first = sending.next().await;
        let overtake = async {
            let late = closing.next().await;
            first.call.deliver().await;
            late.pass().await;
            closing.pass_all().await
        };
        let output = tokio::select! { it = close.output() => it.unwrap(), _ = overtake => unreachable!() };
        assert_eq!(String::from_utf8_lossy(&output.stdout), "Closed, with 64 lines applied.\n", "{output:?}");
        first.pass().await;
        sending.pass_all().await
    };
    let output = tokio::select! { output = whole.output() => output.unwrap(), _ = race => unreachable!() };
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("closed after 64"),
        "{output:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn no_new_line_is_sent_if_the_venue_cannot_compare_the_applied_ones() {
    let (venue, dir) = (Venue::start(1, false), TempDir::new().unwrap());
    let client =
        Client::new(Options { on_refusal: OnRefusal::Retry, ..Options::of(&venue.manifest) }).unwrap();
    client.fresh_stream("day", 1).submit([line(1)].iter().collect()).await.unwrap();
    let mut relay = Relay::start(&venue.manifest, 1).await;
    let mut command = submit_through(&relay, &dir, &[line(1), line(2)]);
    let refuse = async {
        relay.next().await.refuse(Code::AlreadyApplied.because("the store cannot say").with_next(2));
        relay.pass_all().await
    };
    let output =
        tokio::select! { output = command.output() => output.unwrap(), _ = refuse => unreachable!() };
    assert!(String::from_utf8_lossy(&output.stderr).contains("already_applied"), "{output:?}");
    assert_eq!((output.status.success(), client.stream_next("day").await), (false, Ok(2)));
}

#[tokio::test(flavor = "multi_thread")]
async fn each_set_date_begins_a_request() {
    let (venue, dir) = (Venue::start(1, false), TempDir::new().unwrap());
    let client =
        Client::new(Options { on_refusal: OnRefusal::Retry, ..Options::of(&venue.manifest) }).unwrap();
    let date = |day| Transaction { by: BrokerId::VENUE, operation: Operation::SetDate { date: Date(day) } };
    let mut relay = Relay::start(&venue.manifest, 1).await;
    let lines = [date(1), line(1), line(2), date(2), date(3), line(3)];
    let (mut command, mut firsts) = (submit_through(&relay, &dir, &lines), std::collections::BTreeSet::new());
    let watch = async {
        loop {
            let copy = relay.next().await;
            firsts.insert(client.stream_next("day").await.unwrap());
            copy.pass().await;
        }
    };
    let output = tokio::select! { output = command.output() => output.unwrap(), _ = watch => unreachable!() };
    firsts.remove(&7);
    assert_eq!((output.status.success(), Vec::from_iter(firsts)), (true, vec![1, 4, 5]));
}
