//! A file that equals or continues one whose run has finished.

use super::*;

impl Venue {
    async fn set_date(&self, date: &str) {
        self.broker(0, 0).submit(date, 1, json!([{"op": "set_date", "date": date}])).await.unwrap();
    }

    fn said(&self, words: &str) -> String {
        String::from_utf8(self.run(&submit(words))).unwrap()
    }
}

#[tokio::test]
async fn a_file_that_equals_an_earlier_business_dates_needs_a_name() {
    let venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1), &payment(1, 2)]);
    venue.write("stopped", &[&payment(1, 4)]);
    assert!(venue.said("file --as 1").starts_with("Confirmed 2"));
    let again = venue.said("file --as 1");
    assert!(again.starts_with("Applied nothing") && !again.contains("Confirmed"), "{again}");
    venue.submit_unfinished("stopped");

    venue.set_date("2027-01-05").await;
    for words in ["file --as 1", "file", "stopped"] {
        let said = venue.refusal(&submit(words));
        assert!(said.contains("1970-01-01, and it is now 2027-01-05"), "{said}");
        assert!(venue.said(&format!("{words} --stream {}", offered(&said))).starts_with("Applied nothing"));
    }
    assert_eq!(venue.paid().await, 7);
    venue.run(&submit("file --as 1 --stream tuesday"));
    assert_eq!(venue.paid().await, 10);
}

#[tokio::test]
async fn a_file_that_sets_the_date_itself_may_be_run_again() {
    let venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1), r#"{"op":"set_date","by":0,"date":"2027-01-05"}"#]);
    venue.run(&submit("file --results told"));
    venue.run(&submit("file --results again"));
    assert_eq!((venue.paid().await, venue.read("again")), (1, venue.read("told")));
}

#[tokio::test]
async fn a_finished_file_that_has_grown_needs_a_name_however_it_was_sent() {
    let venue = Venue::funded().await;
    let ways = [("", ""), (" --as 1", ""), ("", " --as 1"), (" --as 1 --stream monday", " --as 1")];
    for (first, (words, key)) in (1..).zip(ways) {
        let (before, mut lines) = (venue.paid().await, vec![payment(1, first), payment(1, 10 + first)]);
        venue.write("file", &[&lines.join("\n")]);
        venue.run(&submit(&format!("file{words}")));
        // The second time, the finished file is no longer the one that its stream is named after.
        for path in ["file", "copy"] {
            lines.push(payment(1, 20));
            venue.write(path, &[&lines.join("\n")]);
            let said = venue.refusal(&submit(&format!("{path}{key}")));
            assert!(said.contains(&format!("begins with all {} transactions", lines.len() - 1)), "{said}");
            venue.run(&submit(&format!("{path}{key} --stream {}", offered(&said))));
        }
        assert_eq!(venue.paid().await - before, 2 * first + 50, "{words}");
    }
}

#[tokio::test]
async fn a_finished_file_that_has_grown_by_another_brokers_line_needs_a_name() {
    let venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1)]);
    venue.run(&submit("file --as 1"));
    venue.write("file", &[&payment(1, 1), &payment(2, 2)]);
    let said = venue.refusal(&submit("file"));
    assert!(venue.refusal(&submit(&format!("file --stream {}", offered(&said)))).contains("in another file"));
    assert_eq!(venue.paid().await, 1);
}

#[tokio::test]
async fn a_file_that_has_grown_is_found_among_more_streams_than_one_question_holds() {
    let venue = Venue::funded().await;
    let client =
        Client::new(Options { on_refusal: OnRefusal::Retry, ..Options::of(&venue.manifest) }).unwrap();
    let (by, operation) =
        (keelhaul_clearing::BrokerId::VENUE, keelhaul_clearing::Operation::SetDateLimit { days: 9 });
    let filler = keelhaul_clearing::Transaction { by, operation };
    let most = keelhaul_protocol::file_runs::FILE_VERSIONS_MAX + 10;
    for length in 1..most {
        let stream = client.fresh_stream(&length.to_string(), 1);
        stream.submit(std::iter::repeat_n(&filler, length).collect()).await.unwrap();
    }
    let line = payment(1, 5_000);
    venue.write("file", &vec![&*line; most]);
    venue.run(&submit("file"));
    venue.write("file", &vec![&*line; most + 1]);
    assert!(venue.refusal(&submit("file")).contains(&format!("all {most} transactions")));
}

#[tokio::test]
async fn a_file_that_finished_under_a_name_is_not_paid_again_without_one() {
    let venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1)]);
    venue.run(&submit("file --stream secret-name"));
    assert_eq!(offered(&venue.refusal(&submit("file"))), "secret-name");
    let said = venue.refusal(&submit("file --as 1"));
    assert!(said.contains("broker 0's key") && !said.contains("secret-name"), "{said}");
    assert_eq!(venue.paid().await, 1);
}

#[tokio::test]
async fn a_broker_learns_nothing_of_anothers_applied_files() {
    let venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1)]);
    let name = venue.submit_unfinished("file");
    for words in ["file", "file --stream monday"] {
        venue.run(&submit(words));
    }
    let client =
        Client::new(Options { on_refusal: OnRefusal::Retry, ..Options::of(&venue.manifest) }).unwrap();
    let request = rpc::AppliedFilesRequest {
        first_by: 1,
        first: vec![0; 16].into(),
        doubted_brokers: vec![0, 1],
        files: vec![rpc::FileVersion { name, count: 1 }],
    };
    for (broker, due) in [(1, (2, vec![1])), (2, (0, vec![]))] {
        let found =
            client.with_key(&venue.manifest.keys[&broker]).applied_files(request.clone()).await.unwrap();
        assert_eq!((found.files.len(), found.stream_lengths), due);
    }
}

#[tokio::test]
async fn a_broker_does_not_pay_again_a_file_that_the_venue_finished_and_that_has_grown() {
    let venue = Venue::funded().await;
    venue.write("file", &[&payment(1, 1)]);
    venue.run(&submit("file --stream secret-name"));
    venue.write("copy", &[&payment(1, 1), &payment(1, 2)]);
    let said = venue.refusal(&submit("copy --as 1"));
    assert!(said.contains("broker 0's key") && !said.contains("secret-name"), "{said}");
    venue.write("other", &[&payment(1, 4)]);
    venue.run(&submit("other --as 1"));
    assert_eq!(venue.paid().await, 5);
}

impl Venue {
    fn write_payments(&self, amounts: &[u64]) {
        self.write("file", &[&Vec::from_iter(amounts.iter().map(|&it| payment(1, it))).join("\n")]);
    }
}

#[tokio::test]
async fn an_edit_of_a_finished_file_needs_a_name_even_after_that_was_continued() {
    let venue = Venue::funded().await;
    venue.write_payments(&[1, 2, 4]);
    venue.run(&submit("file"));
    for edit in [&[1, 2, 9][..], &[1, 9, 4], &[9, 2, 4], &[1, 2], &[2, 4], &[1, 4], &[4, 2, 1]] {
        venue.write_payments(edit);
        for words in ["file", "file --as 1"] {
            assert!(venue.refusal(&submit(words)).contains("a new name with --stream"), "{edit:?}");
        }
    }
    venue.write_payments(&[1, 2, 4, 8]);
    let name = offered(&venue.refusal(&submit("file"))).to_owned();
    venue.run(&submit(&format!("file --stream {name}")));
    venue.write_payments(&[1, 2, 4, 9]);
    assert_eq!(offered(&venue.refusal(&submit("file"))), name);
    assert_eq!(venue.paid().await, 15);
}

#[tokio::test]
async fn a_file_that_equals_one_which_began_yesterday_and_finished_today_needs_a_name() {
    let venue = Venue::funded().await;
    venue.write_payments(&[1, 2]);
    let name = venue.begin_only("file", 1).await;
    venue.broker(1, 0).submit(&name, 1, json!([transfer(10, 11, 1)])).await.unwrap();
    venue.set_date("2027-01-05").await;
    venue.run(&submit(&format!("file --stream {name}")));
    assert!(venue.refusal(&submit("file")).contains("and it is now 2027-01-05"));
}

#[tokio::test]
async fn the_applied_part_of_a_stopped_file_does_not_finish_its_run() {
    let venue = Venue::funded().await;
    venue.write_payments(&[1, 2, 4]);
    let name = venue.begin_only("file", 1).await;
    venue.broker(1, 0).submit(&name, 1, json!([transfer(10, 11, 1)])).await.unwrap();
    venue.write_payments(&[1]);
    venue.run(&submit(&format!("file --stream {name}")));
    venue.write_payments(&[2]);
    assert_eq!(offered(&venue.refusal(&submit("file"))), name);
}

#[tokio::test]
async fn nothing_is_sent_of_a_file_with_a_line_that_the_feature_level_rules_out() {
    let venue = Venue::funded().await;
    let (line, too_early) = (payment(1, 1), r#"{"op":"cut_off","by":0,"asset":1}"#);
    for last in [too_early, r#"{"op":"set_feature_level","by":0,"level":99}"#] {
        venue.write("file", &[&[&*line; 100][..], &[last]].concat());
        let said = venue.refusal(&submit("file"));
        assert_eq!((venue.paid().await, said.contains("line 101")), (0, true), "{said}");
    }
    venue.write("file", &[&line, r#"{"op":"set_feature_level","by":0,"level":2}"#, too_early]);
    venue.run(&submit("file"));
}

#[tokio::test]
async fn a_named_file_may_grow_as_it_runs_but_not_change() {
    let venue = Venue::funded().await;
    let lines = (payment(1, 5_000) + "\n").repeat(20_000);
    for (text, is_taken) in [(lines.clone() + &payment(1, 1), true), (payment(1, 1) + "\n" + &lines, false)] {
        venue.write("file", &[&lines]);
        // The results do not fit in the pipe, so the command is held in the middle of the file.
        let mut command = venue.command(&submit(&format!("file --stream {is_taken} --results /dev/stdout")));
        let before = venue.executed().await;
        let running = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        until(async || (venue.executed().await > before).then_some(())).await;
        venue.write("file", &[&text]);
        assert_eq!(running.wait_with_output().unwrap().status.success(), is_taken);
    }
}

#[tokio::test]
async fn a_finished_file_that_is_changed_at_both_ends_needs_a_name() {
    let venue = Venue::funded().await;
    venue.write_payments(&[1, 2, 4]);
    venue.run(&submit("file"));
    venue.write_payments(&[8, 2, 16]);
    venue.command(&submit("file")).output().unwrap();
    assert_eq!(venue.paid().await, 7, "its middle is paid again");
}

#[tokio::test]
async fn a_shorter_version_that_adds_a_line_does_not_finish_a_stopped_run() {
    let venue = Venue::funded().await;
    venue.write_payments(&[1, 2, 4]);
    let name = venue.begin_only("file", 1).await;
    venue.write_payments(&[1]);
    venue.run(&submit(&format!("file --stream {name}")));
    venue.write_payments(&[2]);
    venue.command(&submit("file")).output().unwrap();
    // This is what a gateway that was paused would pass on.
    venue.broker(1, 0).submit(&name, 1, json!([1, 2, 4].map(|it| transfer(10, 11, it)))).await.unwrap();
    assert_eq!(venue.paid().await, 7, "the middle line is paid twice");
}

#[tokio::test]
async fn the_venue_does_not_pay_again_a_brokers_named_file_with_another_first_line() {
    let venue = Venue::funded().await;
    venue.write_payments(&[1, 2, 4]);
    venue.run(&submit("file --as 1 --stream day"));
    venue.write_payments(&[8, 2, 4]);
    assert!(venue.refusal(&submit("file --stream day")).contains("broker 1's key"));
}

#[tokio::test]
async fn a_pipes_last_line_is_remembered_after_many_other_files() {
    let venue = Venue::funded().await;
    let mut piped = venue.command(&submit("/dev/stdin --stream day")).stdin(Stdio::piped()).spawn().unwrap();
    writeln!(piped.stdin.take().unwrap(), "{}\n{}", payment(1, 1), payment(1, 2)).unwrap();
    assert!(piped.wait().unwrap().success());
    for amount in 10..20 {
        venue.write_payments(&[amount, amount + 10]);
        venue.run(&submit("file"));
    }
    venue.write_payments(&[4, 2]);
    assert_eq!(offered(&venue.refusal(&submit("file"))), "day");
}

#[tokio::test]
async fn a_file_of_the_longest_lines_can_be_run_again() {
    let venue = Venue::funded().await;
    venue.write("file", &[r#"{"op":"set_feature_level","by":0,"level":2}"#]);
    venue.run(&submit("file"));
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
async fn a_small_file_may_share_a_standing_payment_with_a_large_one_but_not_be_a_piece_of_it() {
    let venue = Venue::funded().await;
    let (mut large, fee) = (Vec::from_iter(1..=1_501), 9_000);
    (large[200], large[300]) = (fee, fee);
    venue.write_payments(&large);
    venue.run(&submit("file"));
    for (first, standing) in [(2_000, 501), (3_000, fee)] {
        let mut small = Vec::from_iter(first..first + 90);
        small[40] = standing;
        venue.write_payments(&small);
        venue.run(&submit("file"));
    }
    for piece in [&large[660..750], &large[795..910]] {
        venue.write_payments(piece);
        assert!(venue.refusal(&submit("file")).contains("this file repeats"));
    }
}

#[tokio::test]
async fn a_stopped_run_is_finished_from_a_pipe_or_a_file_or_by_a_mended_and_grown_version() {
    let venue = Venue::funded().await;
    let succeeds = |is_piped: bool, words: &str| {
        let source = if is_piped { "/dev/stdin" } else { "file" };
        let mut run =
            venue.command(&submit(&format!("{source} {words}"))).stdin(Stdio::piped()).spawn().unwrap();
        _ = run.stdin.take().unwrap().write_all(&venue.read("file"));
        run.wait().unwrap().success()
    };
    for (first, was_piped, is_piped) in [(1_000, true, false), (3_000, false, true), (5_000, false, false)] {
        let mut amounts = Vec::from_iter(first..first + 1_000);
        venue.write_payments(&amounts);
        assert!(!succeeds(was_piped, &format!("--stream {first} --results /dev/full")));
        if was_piped == is_piped {
            amounts[900] = 7_000;
            amounts.push(7_001);
            venue.write_payments(&amounts);
        }
        assert!(succeeds(is_piped, &format!("--stream {first}")));
        venue.write_payments(&[first - 1]);
        venue.run(&submit("file"));
    }
}

#[tokio::test]
async fn a_short_file_with_one_earlier_line_needs_no_name_if_that_is_under_a_third() {
    let venue = Venue::funded().await;
    for amounts in [[1, 2, 3, 4], [5, 2, 6, 5]] {
        venue.write_payments(&amounts);
        venue.run(&submit("file"));
    }
    assert_eq!(venue.paid().await, 28);
}

#[tokio::test]
async fn two_lines_in_a_row_of_any_earlier_file_need_a_name_whichever_key_sent_it() {
    let venue = Venue::funded().await;
    venue.write("file", &[r#"{"op":"issue","by":0,"asset":1,"first":10,"count":1,"amount":1000000000}"#]);
    venue.run(&submit("file"));
    let ways = ["", " --as 1 --stream own", " --stream venues"];
    for (first, words) in [1_000, 2_000, 3_000].into_iter().zip(ways) {
        venue.write_payments(&Vec::from_iter(first..first + 900));
        venue.run(&submit(&format!("file{words}")));
    }
    for amount in 1..40 {
        venue.write_payments(&[amount, amount + 100]);
        venue.run(&submit("file"));
    }
    for shared in [1_333, 2_333, 3_333] {
        venue.write_payments(&Vec::from_iter((5_000..5_050).chain([shared, shared + 1]).chain(6_000..6_050)));
        for words in ["file", "file --as 1"] {
            assert!(venue.refusal(&submit(words)).contains("a new name with --stream"));
        }
    }
}

#[tokio::test]
async fn giving_up_a_finished_run_does_not_pay_its_file_again() {
    let venue = Venue::funded().await;
    venue.write_payments(&[1, 2]);
    venue.run(&submit("file --stream monday"));
    venue.refusal(&submit("file --abandon monday"));
    assert_eq!(venue.paid().await, 3);
}

#[tokio::test]
async fn a_refused_rerun_keeps_the_file_of_results() {
    let venue = Venue::funded().await;
    venue.write_payments(&Vec::from_iter(1..=200));
    venue.run(&submit("file --stream monday --results told"));
    let told = venue.read("told");
    for changed in [Vec::from_iter(2..=201), Vec::from_iter((1..200).chain([9])), vec![1]] {
        venue.write_payments(&changed);
        venue.refusal(&submit("file --stream monday --results told"));
        assert!(venue.read("told") == told);
    }
}

#[tokio::test]
async fn another_keys_stream_of_the_same_name_hides_no_lines_of_a_file_that_has_grown() {
    let venue = Venue::funded().await;
    for (first, key, other_key, by) in [(2_000, 0, 2, 2), (3_000, 0, 1, 1), (4_000, 1, 0, 1)] {
        let amounts = Vec::from_iter(first..first + 12);
        venue.write_payments(&amounts[..10]);
        venue.run(&submit(&format!("file --as {key} --stream {first}")));
        let others = Vec::from_iter(amounts[..10].iter().map(|it| payment(by, it + 500)));
        venue.write("other", &[&others.join("\n")]);
        if by == 1 {
            // The command would take this for a version of the same broker's file.
            let txs = others.iter().map(|it| serde_json::from_str::<Value>(it).unwrap()).collect();
            venue.broker(other_key, 0).submit(&first.to_string(), 1, txs).await.unwrap();
        } else {
            venue.run(&submit(&format!("other --as {other_key} --stream {first}")));
        }
        venue.write_payments(&amounts);
        venue.run(&submit(&format!("file --as {key} --stream {first}")));
        venue.write_payments(&amounts[1..9]);
        assert!(venue.refusal(&submit("file")).contains(["this file repeats 8", "broker 1's key"][key]));
    }
}

#[tokio::test]
async fn a_named_file_is_compared_after_its_run_is_forgotten_and_a_programs_stream_is_not() {
    let venue = Venue::funded().await;
    venue.write_payments(&[1, 2, 3, 4]);
    venue.run(&submit("file --as 1 --stream payroll"));
    venue.broker(1, 0).submit("program", 1, json!([5, 6, 7].map(|it| transfer(10, 11, it)))).await.unwrap();
    let options = Options { on_refusal: OnRefusal::Retry, ..Options::of(&venue.manifest) };
    let client = Client::new(options).unwrap().with_key(&venue.manifest.keys[&1]);
    for version in 0..FILE_RUNS_MAX as u128 {
        let [contents, first] = [(); 2].map(|()| version.to_be_bytes().to_vec().into());
        let run = rpc::FileRun { stream: "later".into(), contents, first, first_by: 1, ..Default::default() };
        client.record_run(rpc::file_run_change::Change::Begin(run)).await.unwrap();
    }
    client.record_run(rpc::file_run_change::Change::Abandon("later".into())).await.unwrap();
    venue.write_payments(&[2, 3]);
    assert!(venue.refusal(&submit("file --as 1")).contains("--stream payroll"));
    assert!(venue.refusal(&submit("file")).contains("broker 1's key"));
    venue.write_payments(&[6, 7]);
    venue.run(&submit("file --as 1"));
}

#[tokio::test]
async fn files_of_one_line_are_not_paid_again_when_merged_into_another() {
    let venue = Venue::funded().await;
    for amount in 1..=5 {
        venue.write_payments(&[amount]);
        venue.run(&submit("file"));
    }
    for merged in [&[10, 1, 2, 3, 4, 5, 11][..], &[10, 11, 12, 4, 2, 13, 14, 15], &[10, 1, 11, 3, 12]] {
        venue.write_payments(merged);
        assert!(venue.refusal(&submit("file")).contains("files of one line"), "{merged:?}");
    }
    venue.write_payments(&[10, 1, 11, 3, 12, 13, 14]);
    venue.run(&submit("file"));
}

#[tokio::test]
async fn a_file_that_lost_its_turn_is_applied_when_it_is_run_again() {
    let venue = Venue::funded().await;
    let files = 1..=16;
    for file in files.clone() {
        venue.write(&file.to_string(), &[&payment(1, file), &payment(1, 20 + file)]);
    }
    // Whichever gets its turn stops unfinished, and so all that have stepped back for it are refused.
    let start = |file| {
        let mut command = venue.command(&submit(&format!("{file} --results /dev/full")));
        command.stderr(Stdio::piped()).spawn().unwrap()
    };
    let runs = Vec::from_iter(files.clone().map(start));
    let said = runs.into_iter().map(|run| String::from_utf8(run.wait_with_output().unwrap().stderr).unwrap());
    let mut ended = Vec::from_iter(files.clone().zip(said));
    ended.sort_by_key(|(_, said)| !said.contains("/dev/full"));
    for (file, _) in ended {
        venue.run(&submit(&file.to_string()));
    }
    assert_eq!(venue.paid().await, files.map(|it| 2 * it + 20).sum::<u64>());
}

#[tokio::test]
async fn a_broker_does_not_pay_again_its_lines_of_the_venues_finished_file_whoever_had_its_first() {
    let venue = Venue::funded().await;
    for (amount, name) in [(1, ""), (10, " --stream secret-name")] {
        let lines = Vec::from_iter((amount..amount + 3).map(|it| payment(1, it))).join("\n");
        venue.write("file", &[&payment(2, 5_000 + amount), &lines, &payment(2, 6_000 + amount)]);
        venue.run(&submit(&format!("file{name}")));
        venue.write("own", &[&lines]);
        let said = venue.refusal(&submit("own --as 1"));
        assert!(said.contains("broker 0's key") && !said.contains("secret-name"), "{said}");
    }
    venue.write("own", &[&payment(1, 100), &payment(1, 200)]);
    venue.run(&submit("own --as 1"));
    assert_eq!(venue.paid().await, 339);
}

#[tokio::test]
async fn the_other_key_does_not_pay_a_named_file_again_though_both_its_ends_have_changed() {
    let venue = Venue::funded().await;
    for (key, first) in [(0, 10), (1, 20)] {
        venue.write_payments(&[first + 1, first + 2]);
        venue.run(&submit(&format!("file --as {key} --stream {first}")));
        venue.write_payments(&[first, first + 1, first + 2, first + 3]);
        let said = venue.refusal(&submit(&format!("file --as {} --stream {first}", 1 - key)));
        assert!(said.contains(&format!("broker {key}'s key")), "{said}");
    }
    assert_eq!(venue.paid().await, 66);
}

#[tokio::test]
async fn a_broker_does_not_pay_again_one_of_the_venues_several_files() {
    let venue = Venue::funded().await;
    for (name, amounts) in [("large", Vec::from_iter(5_000..5_100)), ("small", vec![3, 8, 13])] {
        venue.write_payments(&amounts);
        venue.run(&submit(&format!("file --stream {name}")));
    }
    venue.write_payments(&Vec::from_iter(1..30));
    assert!(venue.refusal(&submit("file --as 1")).contains("broker 0's key"));
}

#[tokio::test]
async fn a_file_that_lost_its_turn_needs_a_name_once_another_with_its_ends_is_applied() {
    use rpc::file_run_change::Change;
    let venue = Venue::funded().await;
    let version = |middle| Vec::from_iter([1].into_iter().chain(middle..middle + 8).chain([2]));
    venue.write_payments(&version(10));
    // These are the records of a run that steps back.
    let stream = venue.begin_only("file", 1).await;
    let (_, contents) = keelhaul_protocol::file_runs::parse_name(&stream).unwrap();
    let first = blake3::derive_key("keelhaul file that stepped back", &contents)[..16].to_vec().into();
    let run =
        rpc::FileRun { stream, contents: contents.to_vec().into(), first, first_by: 1, ..Default::default() };
    let client =
        Client::new(Options { on_refusal: OnRefusal::Retry, ..Options::of(&venue.manifest) }).unwrap();
    for change in [Change::Finish, Change::Begin, Change::Finish] {
        client.record_run(change(run.clone())).await.unwrap();
    }
    venue.write_payments(&version(20));
    venue.run(&submit(&format!("file --stream {}", venue.begin_only("file", 1).await)));
    venue.write_payments(&version(10));
    assert!(venue.refusal(&submit("file")).contains("begins or ends like"));
}

#[tokio::test]
async fn a_broker_does_not_pay_again_the_venues_named_files_of_one_line() {
    let venue = Venue::funded().await;
    let lines = |amounts: std::ops::Range<u64>| Vec::from_iter(amounts.map(|it| payment(1, it))).join("\n");
    for (name, amounts) in [10..30, 3..4, 2..3, 1..2].into_iter().enumerate() {
        venue.write("file", &[&lines(amounts)]);
        venue.run(&submit(&format!("file --stream {name}")));
    }
    let paid = venue.paid().await;
    venue.write("own", &[&lines(30..40), &lines(1..5)]);
    let said = venue.refusal(&submit("own --as 1"));
    assert!(said.contains("3 files of one line"), "{said}");
    assert_eq!(venue.paid().await, paid);
}
