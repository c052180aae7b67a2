//! `keelhaul submit`, when its requests are held up, or another run takes its stream's first numbers just before it.

use std::{fs, io, process::Output, time::Duration};

use keelhaul_clearing::{BrokerId, Operation, Transaction, files};
use keelhaul_client::{Client, OnRefusal, Options, rpc};
use tempfile::TempDir;
use tokio::process::Command;

use crate::{
    relay::{Relay, frame, take_frame},
    venue::Venue,
};

/// The size of the command's first request.
const RIVALS_LINES: usize = 64;

fn line(days: u16) -> Transaction {
    Transaction { by: BrokerId::VENUE, operation: Operation::SetDateLimit { days } }
}

fn submit_through(relay: &Relay, dir: &TempDir, lines: &[Transaction]) -> Command {
    let mut command = submit_unnamed(relay, dir, lines);
    command.args(["--stream", "day"]);
    command
}

fn submit_unnamed(relay: &Relay, dir: &TempDir, lines: &[Transaction]) -> Command {
    fs::write(dir.path().join("cluster.json"), serde_json::to_string(&relay.manifest).unwrap()).unwrap();
    let mut file = fs::File::create(dir.path().join("file")).unwrap();
    lines.iter().try_for_each(|line| files::write_transaction(&mut file, line)).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_keelhaul"));
    command.args(["submit", "file", "--cluster", "cluster.json"]).current_dir(dir);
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
async fn a_distant_sender_compares_a_file_with_eight_earlier_ones() {
    let (venue, dir) = (Venue::start(1, false), TempDir::new().unwrap());
    let submit = async |relay: &mut Relay, days: Vec<u16>| {
        let mut command = submit_unnamed(relay, &dir, &Vec::from_iter(days.into_iter().map(line)));
        tokio::select! { output = command.output() => output.unwrap(), _ = relay.pass_all() => unreachable!() }
    };
    let mut near = Relay::start(&venue.manifest, 1).await;
    for first in (1..160).step_by(20) {
        assert!(submit(&mut near, Vec::from_iter(first..first + 20)).await.status.success());
    }
    let mut far = Relay::distant(&venue.manifest, Duration::from_millis(320)).await;
    let output = submit(&mut far, Vec::from_iter(2..20)).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("this file repeats"), "{output:?}");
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
async fn a_run_that_was_held_up_does_not_go_on_once_its_file_has_been_sent_in_two_halves() {
    let (venue, dirs) = (Venue::start(1, false), [(); 2].map(|()| TempDir::new().unwrap()));
    let client =
        Client::new(Options { on_refusal: OnRefusal::Retry, ..Options::of(&venue.manifest) }).unwrap();
    let lines = Vec::from_iter((1..=300).map(line));
    let (mut slow, mut quick) =
        (Relay::start(&venue.manifest, 1).await, Relay::start(&venue.manifest, 1).await);
    let mut whole = submit_through(&slow, &dirs[0], &lines);
    let split = async {
        let held = slow.next().await;
        for (half, flags) in [(&lines[..100], &["--stream", "day"][..]), (&lines[100..299], &[])] {
            let mut command = submit_unnamed(&quick, &dirs[1], half);
            let output = command.args(flags).output();
            let output =
                tokio::select! { it = output => it.unwrap(), _ = quick.pass_all() => unreachable!() };
            assert!(output.status.success(), "{output:?}");
        }
        held.pass().await;
        slow.pass_all().await
    };
    let output = tokio::select! { output = whole.output() => output.unwrap(), _ = split => unreachable!() };
    assert_eq!((output.status.success(), client.stream_next("day").await), (false, Ok(101)), "{output:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_skips_applied_lines_does_not_go_on_once_a_shorter_version_has_ended_it() {
    use keelhaul_protocol::file_runs::{digest, stream_name};
    let (venue, dirs) = (Venue::start(1, false), [(); 2].map(|()| TempDir::new().unwrap()));
    let client =
        Client::new(Options { on_refusal: OnRefusal::Retry, ..Options::of(&venue.manifest) }).unwrap();
    let lines = Vec::from_iter((1..=300).map(line));
    let packed = keelhaul_clearing::Packed::<Transaction>::from_iter(&lines);
    let name = stream_name(BrokerId::VENUE, &digest(blake3::hash(packed.bytes())));
    let (mut slow, mut quick) =
        (Relay::start(&venue.manifest, 1).await, Relay::start(&venue.manifest, 1).await);
    let mut whole = submit_unnamed(&slow, &dirs[0], &lines);
    let shorten = async {
        let held = slow.next().await;
        let mut command = submit_unnamed(&quick, &dirs[1], &lines[..100]);
        let output = command.args(["--stream", &name]).output();
        let output = tokio::select! { it = output => it.unwrap(), _ = quick.pass_all() => unreachable!() };
        assert!(output.status.success(), "{output:?}");
        held.refuse(keelhaul_client::Code::AlreadyApplied.because("the store cannot say").with_next(101));
        slow.pass_all().await
    };
    let output = tokio::select! { output = whole.output() => output.unwrap(), _ = shorten => unreachable!() };
    assert_eq!((output.status.success(), client.stream_next(&name).await), (false, Ok(101)), "{output:?}");
}

async fn apply_file(relay: &mut Relay, days: impl Iterator<Item = u16>, flags: &[&str]) {
    let dir = TempDir::new().unwrap();
    let mut command = submit_unnamed(relay, &dir, &Vec::from_iter(days.map(line)));
    let output = command.args(flags).output();
    let output = tokio::select! { it = output => it.unwrap(), _ = relay.pass_all() => unreachable!() };
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_file_is_applied_though_the_earlier_ones_take_longer_than_the_timeout_to_read() {
    let venue = Venue::start(1, false);
    let mut near = Relay::start(&venue.manifest, 1).await;
    for days in 1..=54 {
        apply_file(&mut near, days..=days, &["--stream", &days.to_string()]).await;
    }
    let mut far = Relay::distant(&venue.manifest, Duration::from_millis(300)).await;
    apply_file(&mut far, 100..110, &["--timeout", "15"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_is_compared_though_a_resolver_that_lists_no_streams_has_taken_over() {
    let (venue, dir) = (Venue::start(1, false), TempDir::new().unwrap());
    let mut relay = Relay::holding(&venue.manifest, "FindAppliedFiles").await;
    apply_file(&mut relay, 10..20, &[]).await;
    let mut command = submit_unnamed(&relay, &dir, &Vec::from_iter((5..25).map(line)));
    let answer_as_0_5_0 = async {
        loop {
            let mut copy = relay.next().await;
            if copy.call.is_to("FindAppliedFiles") {
                // To that release, the digest of no line is like that of any line which no file has.
                let question = take_frame(&mut copy.call.body.to_vec()).unwrap();
                copy.call.body = frame(&rpc::AppliedFilesRequest { first: vec![0; 16].into(), ..question });
            }
            copy.pass().await;
        }
    };
    let output =
        tokio::select! { it = command.output() => it.unwrap(), _ = answer_as_0_5_0 => unreachable!() };
    assert!(String::from_utf8_lossy(&output.stderr).contains("this file repeats 10"), "{output:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pipe_does_not_go_on_once_its_file_has_been_sent_in_two_halves() {
    for is_held_at_its_record in [true, false] {
        let (venue, dir) = (Venue::start(1, false), TempDir::new().unwrap());
        let client =
            Client::new(Options { on_refusal: OnRefusal::Retry, ..Options::of(&venue.manifest) }).unwrap();
        let (mut slow, mut quick) =
            (Relay::holding(&venue.manifest, "RecordFileRun").await, Relay::start(&venue.manifest, 1).await);
        let (mut piped, mut writer) = submit_piped(&slow, &dir);
        let split = async {
            files::write_transaction(&mut writer, &line(1)).unwrap();
            let mut held = slow.next().await;
            let mut records = Vec::new();
            while held.call.is_to("RecordFileRun") {
                records.push(held.call.body.clone());
                held.pass().await;
                held = slow.next().await;
            }
            held.call.deliver().await;
            (2..=200).try_for_each(|days| files::write_transaction(&mut writer, &line(days))).unwrap();
            drop(writer);
            while is_held_at_its_record
                && (!held.call.is_to("RecordFileRun") || records.contains(&held.call.body))
            {
                held.pass().await;
                held = slow.next().await;
            }
            apply_file(&mut quick, 1..=100, &["--stream", "day"]).await;
            apply_file(&mut quick, 101..=200, &[]).await;
            held.pass().await;
            slow.pass_all().await
        };
        let output = tokio::select! { it = piped.output() => it.unwrap(), _ = split => unreachable!() };
        assert_eq!(
            (output.status.success(), client.stream_next("day").await),
            (false, Ok(101)),
            "{output:?}"
        );
    }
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
    assert!(!output.status.success() && told > 0, "{output:?}");
    assert_eq!(client.stream_next("day").await, Ok(told + 1));
}

/// Gives a pipe its first 100 lines, and 100 more once those have their results and `meanwhile` has run.
async fn stall_pipe(venue: &Venue, meanwhile: impl Future<Output = ()>) -> Output {
    let (mut relay, dir) = (Relay::start(&venue.manifest, 1).await, TempDir::new().unwrap());
    let (mut piped, mut writer) = submit_piped(&relay, &dir);
    let feed = async {
        (1..=100).try_for_each(|days| files::write_transaction(&mut writer, &line(days))).unwrap();
        while fs::read_to_string(dir.path().join("told")).unwrap_or_default().lines().count() < 100 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        meanwhile.await;
        // The command may stop before it has read them all.
        _ = (101..=200).try_for_each(|days| files::write_transaction(&mut writer, &line(days)));
        drop(writer);
        std::future::pending::<()>().await
    };
    tokio::select! { it = piped.output() => it.unwrap(), _ = feed => unreachable!(), _ = relay.pass_all() => unreachable!() }
}

async fn assert_stopped_at(venue: &Venue, output: &Output, applied: u64) {
    let client =
        Client::new(Options { on_refusal: OnRefusal::Retry, ..Options::of(&venue.manifest) }).unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("has ended this one"), "{output:?}");
    assert_eq!((output.status.success(), client.stream_next("day").await), (false, Ok(applied + 1)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stalled_pipe_stops_once_a_pipe_of_its_applied_lines_has_ended_its_run() {
    let (venue, dir) = (Venue::start(1, false), TempDir::new().unwrap());
    let mut relay = Relay::start(&venue.manifest, 1).await;
    let split = async {
        let (mut piped, mut writer) = submit_piped(&relay, &dir);
        (1..=100).try_for_each(|days| files::write_transaction(&mut writer, &line(days))).unwrap();
        drop(writer);
        let output =
            tokio::select! { it = piped.output() => it.unwrap(), _ = relay.pass_all() => unreachable!() };
        assert!(output.status.success(), "{output:?}");
    };
    assert_stopped_at(&venue, &stall_pipe(&venue, split).await, 100).await;
    let rerun = stall_pipe(&venue, async {}).await;
    assert!(rerun.status.success(), "{rerun:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stalled_pipe_stops_if_its_file_was_split_before_its_first_new_line() {
    let venue = Venue::start(1, false);
    let mut relay = Relay::start(&venue.manifest, 1).await;
    apply_file(&mut relay, 1..=100, &["--stream", "day"]).await;
    let split = async {
        apply_file(&mut relay, 1..=190, &["--stream", "day"]).await;
        apply_file(&mut relay, 191..=200, &[]).await;
    };
    assert_stopped_at(&venue, &stall_pipe(&venue, split).await, 190).await;
}
