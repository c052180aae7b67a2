//! Files that a seed draws as versions of each other, in runs that overlap, stop and resume.
//!
//! The seed fixes what is tried, and the machine how the runs interleave. What is checked holds however they do.

use std::{collections::BTreeMap, process::Child, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;

const SEEDS: u64 = 12;
const ROUNDS: usize = 4;
/// It is above any that sets the venue up.
const AMOUNT_MIN: u64 = 5_000;

/// A line is known by its amount, which no other has.
type Lines = Vec<u64>;

fn version_of(file: &Lines, unused: &mut impl Iterator<Item = u64>, rng: &mut StdRng) -> Lines {
    let mut lines = file.clone();
    let place = *[0, lines.len() - 1, rng.random_range(0..lines.len())].choose(rng).unwrap();
    match rng.random_range(0..7) {
        0 => lines.extend(unused.take(rng.random_range(1..200))),
        1 => lines.truncate(place + 1),
        2 => _ = lines.drain(..place),
        3 => lines[place] = unused.next().unwrap(),
        4 => lines.insert(place, unused.next().unwrap()),
        _ => {}
    }
    lines
}

impl Venue {
    fn start_run(&self, path: &str, lines: &Lines, flags: &str) -> Child {
        self.write(path, &[&Vec::from_iter(lines.iter().map(|&amount| payment(1, amount))).join("\n")]);
        let mut command = self.command(&submit(&format!("{path} --as 1{flags}")));
        command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
    }

    /// The place of each line in the log. It fails if any has two.
    fn places(&self, seed: u64) -> BTreeMap<u64, usize> {
        self.run("export log log --cluster cluster.json");
        let mut places = BTreeMap::new();
        for (place, line) in String::from_utf8(self.read("log")).unwrap().lines().enumerate() {
            let amount = &serde_json::from_str::<Value>(line).unwrap()["amount"];
            if let Ok(amount @ AMOUNT_MIN..) = amount.to_string().trim_matches('"').parse() {
                assert_eq!(places.insert(amount, place), None, "seed {seed} pays {amount} twice");
            }
        }
        places
    }
}

#[tokio::test]
async fn no_line_is_paid_twice_unasked_and_a_run_that_succeeds_has_all_its_lines_applied() {
    let venue = Venue::funded().await;
    let options = Options { on_refusal: OnRefusal::Retry, ..Options::of(&venue.manifest) };
    let client = Client::new(options).unwrap().with_key(&venue.manifest.keys[&1]);
    let mut unused = AMOUNT_MIN..;
    for seed in 0..SEEDS {
        let rng = &mut StdRng::seed_from_u64(seed);
        // A second name would ask for a second payment, so a seed's runs all have one name, or all have none.
        let name = if seed % 3 == 0 { format!(" --stream day-{seed}") } else { String::new() };
        let first = Lines::from_iter(unused.by_ref().take(*[3, 64, 144, 1_000].choose(rng).unwrap()));
        let mut versions = vec![first];
        for _ in 0..ROUNDS {
            let mut runs = Vec::new();
            for path in 0..rng.random_range(1..4) {
                let lines = loop {
                    let lines = version_of(versions.choose(rng).unwrap(), &mut unused, rng);
                    // Without a name, a file that differs from another at both ends is a new one.
                    let is_alike = |it: &Lines| it.first() == lines.first() || it.last() == lines.last();
                    if !name.is_empty() || versions.iter().all(is_alike) {
                        break lines;
                    }
                };
                let flags = name.clone() + if rng.random_ratio(1, 8) { " --results /dev/full" } else { "" };
                runs.push((venue.start_run(&path.to_string(), &lines, &flags), lines.clone()));
                versions.push(lines);
            }
            if rng.random_ratio(1, 4) {
                tokio::time::sleep(Duration::from_millis(rng.random_range(0..80))).await;
                runs[0].0.kill().unwrap();
            }
            runs.retain_mut(|(run, _)| run.wait().unwrap().success());
            let places = venue.places(seed);
            for (_, lines) in runs {
                let applied = lines.iter().map(|line| places.get(line)).collect::<Option<Vec<_>>>();
                assert!(applied.is_some_and(|it| it.is_sorted()), "seed {seed} succeeds with lines left out");
            }
        }

        // Once the stopped runs are given up, a new file needs no name.
        let (first, doubted_brokers) = (vec![0; 16].into(), vec![1]);
        let question = rpc::AppliedFilesRequest { first_by: 1, first, doubted_brokers, files: Vec::new() };
        let new = Lines::from_iter(unused.by_ref().take(2));
        loop {
            for run in client.applied_files(question.clone()).await.unwrap().doubts {
                client.record_run(rpc::file_run_change::Change::Abandon(run.stream)).await.unwrap();
            }
            if venue.start_run("0", &new, "").wait().unwrap().success() {
                break;
            }
            // The beginning of a killed run may land late.
            let stopped = client.applied_files(question.clone()).await.unwrap().doubts;
            assert_ne!(stopped, [], "seed {seed} refuses a new file");
        }
    }
}

#[tokio::test]
async fn a_finished_file_is_not_paid_again_with_both_ends_edited_however_it_was_sent() {
    let (venue, mut unused) = (Venue::funded().await, AMOUNT_MIN..);
    for seed in 0..SEEDS {
        let rng = &mut StdRng::seed_from_u64(seed);
        let sent = Lines::from_iter(unused.by_ref().take(*[12, 144, 3_000].choose(rng).unwrap()));
        let name = if seed % 3 == 0 { String::new() } else { format!(" --stream day-{seed}") };
        let mut run = if seed % 3 == 1 {
            let mut command = venue.command(&submit(&format!("/dev/stdin --as 1{name}")));
            let mut run = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
            let mut pipe = run.stdin.take().unwrap();
            sent.iter().for_each(|&amount| writeln!(pipe, "{}", payment(1, amount)).unwrap());
            run
        } else {
            venue.start_run("file", &sent, &name)
        };
        assert!(run.wait().unwrap().success(), "seed {seed} refuses a new file");

        let cuts = [(); 2].map(|()| rng.random_range(1..=sent.len() / 3));
        let mut edited = sent[cuts[0]..sent.len() - cuts[1]].to_vec();
        for _ in 0..rng.random_range(0..4) {
            edited.insert(*[0, edited.len() / 2, edited.len()].choose(rng).unwrap(), unused.next().unwrap());
        }
        assert!(!venue.start_run("file", &edited, "").wait().unwrap().success(), "seed {seed}");

        // One payment in common makes no edit.
        let mut other = Lines::from_iter(unused.by_ref().take(sent.len()));
        other[1] = sent[1];
        assert!(venue.start_run("file", &other, "").wait().unwrap().success(), "seed {seed}");
    }
}

#[tokio::test]
async fn of_files_that_begin_together_the_new_ones_are_applied_and_only_one_of_those_with_one_middle() {
    let (venue, mut unused) = (Venue::funded().await, AMOUNT_MIN..);
    for seed in 0..SEEDS {
        let middle = Lines::from_iter(unused.by_ref().take(20));
        let runs = [0, 1, 2, 3].map(|path| {
            let mut lines = Lines::from_iter(unused.by_ref().take(2));
            lines.splice(1..1, middle.iter().copied().filter(|_| path < 2));
            venue.start_run(&path.to_string(), &lines, "")
        });
        let [one, other, new @ ..] = runs.map(|mut run| run.wait().unwrap().success());
        venue.places(seed);
        assert!(one != other && new == [true; 2], "seed {seed}: {one} {other} {new:?}");
    }
}
