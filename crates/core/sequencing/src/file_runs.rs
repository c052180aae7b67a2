//! The runs of `keelhaul submit` that are unfinished, or whose streams their files' contents do not name.

use std::{collections::BTreeMap, sync::Arc};

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{
    file_runs::{EarlierRun, FileRun, NAME_PREFIX, RunChange, name_of_forgotten, parse_name, stream_name},
    log::StreamId,
};
use serde::{Deserialize, Serialize};

use crate::{
    forgotten_runs::{Filter, ForgottenRuns},
    lost_runs::LostRuns,
};

/// The most runs that are remembered of one broker's streams.
pub const FILE_RUNS_MAX: usize = 1_024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Remembered {
    pub run: FileRun,
    pub is_finished: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct FileRuns {
    /// Each broker's, from the oldest. No broker's can push out another's.
    pub lists: BTreeMap<BrokerId, Arc<Vec<Remembered>>>,
    pub forgotten: ForgottenRuns,
    pub lost: LostRuns,
}

impl FileRuns {
    pub fn change(&mut self, change: &RunChange) {
        let runs = Arc::make_mut(self.lists.entry(change.stream().broker).or_default());
        match change {
            RunChange::Begin(run) => {
                runs.retain(|it| (&it.run.stream, it.run.contents) != (&run.stream, run.contents));
                if runs.len() == FILE_RUNS_MAX {
                    // A user who has named a file can name it again, and has the least need of the record.
                    let worth =
                        |it: &Remembered| (!it.is_finished, it.run.stream.name.starts_with(NAME_PREFIX));
                    let least = (0..runs.len()).min_by_key(|&place| worth(&runs[place]));
                    let Remembered { run, is_finished } = runs.remove(least.expect("it is full"));
                    self.forgotten.add(&run, is_finished);
                }
                runs.push(Remembered { run: run.clone(), is_finished: false });
            }
            RunChange::End(stream, contents) => {
                if contents.is_none() && stream.name == name_of_forgotten(stream.broker) {
                    self.forgotten.abandon(stream.broker);
                }
                if contents.is_none() && self.lost.of(stream.broker).is_some_and(|it| it.stream == *stream) {
                    self.lost.stretches.remove(&stream.broker);
                }
                let is_other_version =
                    |it: &&mut Remembered| contents.is_some_and(|own| it.run.contents != own);
                let versions = runs.iter_mut().rev().filter(|it| it.run.stream == *stream);
                versions.skip_while(is_other_version).for_each(|it| it.is_finished = true);
                // The stream itself shows that such a file was applied.
                let is_shown = |run: &FileRun| {
                    run.stream == *stream && stream.name == stream_name(stream.broker, &run.contents)
                };
                runs.retain(|it| !(it.is_finished && is_shown(&it.run)));
            }
        }
    }

    /// Only the venue and the broker of a file's first line can have sent that line. But a file may get another first line,
    /// so the venue is told of every unfinished run at its path. A broker is told nothing of the venue's files that begin
    /// with another's.
    pub fn earlier(&self, reader: BrokerId, file: &FileRun) -> Vec<EarlierRun> {
        let is_venue = reader == BrokerId::VENUE;
        let lists =
            self.lists.iter().filter(|(owner, _)| is_venue || [reader, BrokerId::VENUE].contains(owner));
        let earlier = |Remembered { run, is_finished }: &Remembered| {
            let is_own = is_venue || run.stream.broker == reader;
            let may_have_first = !is_venue || [file.first_by, BrokerId::VENUE].contains(&run.stream.broker);
            let is_same_file = may_have_first && run.contents == file.contents;
            let (is_same_first, is_same_name) =
                (may_have_first && run.first == file.first, run.stream.name == file.stream.name);
            // A file that has finished under a name of the user's may be applied anew under any other.
            let is_alike = if *is_finished {
                (is_same_first && is_same_name) || (is_same_file && parse_name(&run.stream.name).is_some())
            } else {
                is_same_file || is_same_first || (file.path.is_some() && run.path == file.path)
            };
            ((is_own || run.first_by == reader) && (is_alike || run.stream == file.stream)).then(|| {
                let mut stream = run.stream.clone();
                stream.name.retain(|_| is_own || is_same_name);
                EarlierRun { stream, is_same_file, is_finished: *is_finished }
            })
        };
        let forgotten = lists.clone().filter_map(|(&owner, _)| self.among_forgotten(owner, reader, file));
        let known = lists.flat_map(|(_, runs)| runs.iter().filter_map(earlier));
        known.chain(forgotten).chain(self.lost.of(reader)).collect()
    }

    /// The same of one broker's forgotten runs, which all go by one name.
    fn among_forgotten(&self, owner: BrokerId, reader: BrokerId, file: &FileRun) -> Option<EarlierRun> {
        let is_own = [owner, BrokerId::VENUE].contains(&reader);
        let (first_by, path_by) = if is_own { (file.first_by, owner) } else { (reader, reader) };
        let may_have = |filter, broker, digest| self.forgotten.may_have(owner, filter, broker, digest);
        // So a broker that fills this filter holds up only files that are all its own.
        let may_be_owners = |stream: &StreamId| [stream.broker, BrokerId::VENUE].contains(&owner);
        let is_same_file = may_be_owners(&file.stream) && may_have(Filter::Mended, first_by, &file.contents);
        let is_unfinished = may_have(Filter::Unfinished, first_by, &file.first)
            || file.path.as_ref().is_some_and(|path| may_have(Filter::Unfinished, path_by, path));
        (is_same_file || is_unfinished).then(|| {
            let name = if is_own { name_of_forgotten(owner) } else { String::new() };
            EarlierRun { stream: StreamId { broker: owner, name }, is_same_file, is_finished: !is_unfinished }
        })
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_clearing::{Date, Operation, Packed, Seq, Transaction};
    use keelhaul_protocol::{
        NodeId, RequestId, Role,
        file_runs::{digest, digest_of_first, name_of_lost, parse_lost},
        keys::KeyProof,
        log::{Bundle, Channel, Command, Reference, Request},
    };

    use super::*;
    use crate::{Registry, STREAMS_KEPT, StreamKey, lost_runs::TALLY_LOOKS};

    const ONE: BrokerId = BrokerId(1);

    /// A file that begins with a line of broker 1's.
    fn file(owner: BrokerId, first: u128, contents: u128) -> FileRun {
        let (first, contents) = (first.to_be_bytes(), contents.to_be_bytes());
        let stream = StreamId { broker: owner, name: stream_name(owner, &contents) };
        FileRun { stream, contents, first, first_by: ONE, path: None }
    }

    fn end(run: &FileRun) -> RunChange {
        RunChange::End(run.stream.clone(), Some(run.contents))
    }

    #[test]
    fn a_late_end_leaves_a_later_version_unfinished() {
        let (mut runs, old) = (FileRuns::default(), file(ONE, 7, 1));
        let mended = FileRun { stream: old.stream.clone(), ..file(ONE, 7, 2) };
        for change in [RunChange::Begin(old.clone()), RunChange::Begin(mended.clone()), end(&old), end(&old)]
        {
            runs.change(&change);
        }
        assert_eq!(runs.earlier(ONE, &file(ONE, 7, 3)).len(), 1);
        runs.change(&end(&mended));
        assert_eq!(runs.earlier(ONE, &file(ONE, 7, 3)), []);
        assert_eq!(runs.earlier(ONE, &file(ONE, 7, 2))[0].stream, old.stream);
    }

    #[test]
    fn a_broker_learns_only_that_the_venue_has_begun_a_file_with_its_own_line() {
        let (mut runs, two) = (FileRuns::default(), BrokerId(2));
        runs.change(&RunChange::Begin(file(BrokerId::VENUE, 7, 1)));
        runs.change(&RunChange::Begin(file(ONE, 8, 2)));
        assert_eq!(runs.earlier(ONE, &file(ONE, 7, 3))[0].stream.name, "");
        for (first, contents) in [(7, 1), (8, 2)] {
            assert_eq!(runs.earlier(two, &file(two, first, contents)), []);
        }
    }

    #[test]
    fn after_a_recovery_from_the_tables_the_last_file_that_began_alike_counts_as_unfinished() {
        let line = Transaction { by: ONE, operation: Operation::SetDate { date: Date(2) } };
        let alike = |contents| file(ONE, u128::from_be_bytes(digest_of_first(Some(&line))), contents);
        let requests = [1, 2].map(|contents| {
            let reference = Some(Reference::Stream(alike(contents).stream, 1));
            (
                Request::Submit { reference, transactions: [&line].into_iter().collect(), recall: None },
                KeyProof::of("key"),
            )
        });
        let gateway = NodeId { role: Role::Gateway, index: 0 };
        let bundle = Bundle::new(Channel { gateway, nonce: 0, opened: Default::default() }, 0, requests);
        let mut registry = Registry::default();
        registry.assume(bundle.time, &Command::Bundle(bundle), &[true; 2], Seq(1));

        let mut loaded = Registry::default();
        registry.into_pages().for_each(|page| loaded.load_page(&page).unwrap());
        let unfinished = EarlierRun { stream: alike(2).stream, is_same_file: false, is_finished: false };
        let stream = StreamId { broker: ONE, name: name_of_lost(&(Seq(1)..=Seq(2))) };
        let lost = EarlierRun { stream, ..unfinished.clone() };
        assert_eq!(loaded.earlier_runs(ONE, &alike(3)), [unfinished, lost]);
    }

    fn through_a_checkpoint(file_runs: FileRuns) -> FileRuns {
        let mut loaded = Registry::default();
        Registry { file_runs, ..Registry::default() }
            .into_pages()
            .for_each(|page| loaded.load_page(&page).unwrap());
        loaded.file_runs
    }

    #[test]
    fn a_mended_file_is_known_however_many_were_mended_since() {
        let (mut runs, days) = (FileRuns::default(), 1..=10_000);
        for day in days.clone() {
            let mended = FileRun { stream: file(ONE, day, 2 * day).stream, ..file(ONE, day, 2 * day + 1) };
            runs.change(&RunChange::Begin(mended.clone()));
            runs.change(&end(&mended));
        }
        runs.change(&RunChange::End(StreamId { broker: ONE, name: name_of_forgotten(ONE) }, None));
        let runs = through_a_checkpoint(runs);
        for (day, reader) in days.zip([ONE, BrokerId::VENUE].into_iter().cycle()) {
            let earlier = runs.earlier(reader, &file(ONE, day, 2 * day + 1));
            assert!(earlier.iter().any(|run| run.is_same_file), "that of day {day} would be paid again");
            assert_eq!(runs.earlier(reader, &file(ONE, day, u128::MAX - day)), []);
        }
    }

    #[test]
    fn an_unfinished_run_holds_up_its_file_until_it_is_given_up_however_many_began_since() {
        let (venue, two) = (BrokerId::VENUE, BrokerId(2));
        for owner in [ONE, venue] {
            let mut runs = FileRuns::default();
            let at_path = |run| FileRun { path: Some([9; 16]), ..run };
            runs.change(&RunChange::Begin(at_path(file(owner, 7, 1))));
            (0..FILE_RUNS_MAX as u128)
                .for_each(|day| runs.change(&RunChange::Begin(file(owner, 100 + day, 100 + day))));
            let mut runs = through_a_checkpoint(runs);
            let (stream, mended) = (
                StreamId { broker: owner, name: name_of_forgotten(owner) },
                [file(ONE, 7, 2), at_path(file(ONE, 8, 2))],
            );
            let forgotten = [EarlierRun { stream: stream.clone(), is_same_file: false, is_finished: false }];
            for mended in &mended {
                assert_eq!(runs.earlier(venue, mended), forgotten);
                assert_eq!([ONE, two].map(|reader| runs.earlier(reader, mended).len()), [1, 0]);
            }
            assert_eq!(runs.earlier(ONE, &file(ONE, 8, 2)), []);
            runs.change(&RunChange::End(stream, None));
            assert!(mended.iter().all(|mended| runs.earlier(ONE, mended).is_empty()));
        }
    }

    fn lines(days: &[u16]) -> Packed<Transaction> {
        let line =
            |&day: &u16| Transaction { by: ONE, operation: Operation::SetDate { date: Date(day.into()) } };
        days.iter().map(line).collect()
    }

    /// The file that has these lines.
    fn file_of(days: &[u16]) -> FileRun {
        let (first, contents) = (lines(days).iter().next(), digest(blake3::hash(lines(days).bytes())));
        file(ONE, u128::from_be_bytes(digest_of_first(first.as_ref())), u128::from_be_bytes(contents))
    }

    fn send_in_a_gap(runs: &mut FileRuns, file: &FileRun, number: u64, days: &[u16]) {
        runs.assume(Some(&Reference::Stream(file.stream.clone(), number)), &lines(days), Seq(1));
    }

    fn give_up_the_lost(runs: &mut FileRuns) {
        runs.change(&RunChange::End(runs.lost.of(ONE).unwrap().stream, None));
    }

    #[test]
    fn each_key_that_may_have_had_a_run_in_a_gap_is_told_where_until_it_gives_those_up() {
        let (mut runs, two) = (FileRuns::default(), BrokerId(2));
        runs.assume(Some(&Reference::Id(ONE, RequestId([0; 16]))), &lines(&[1]), Seq(4));
        runs.assume(Some(&Reference::Stream(file_of(&[2, 3]).stream, 1)), &lines(&[2, 3]), Seq(5));
        runs.assume(None, &lines(&[4]), Seq(9));
        runs.end_recovery();
        let mut runs = through_a_checkpoint(runs);
        let told = |runs: &FileRuns| {
            [ONE, BrokerId::VENUE, two].map(|reader| {
                runs.earlier(reader, &file_of(&[1, 2, 3])).iter().find_map(|it| parse_lost(&it.stream.name))
            })
        };
        let stretch = Some(Seq(5)..=Seq(9));
        for (broker, last) in [(two, 9), (ONE, 6)] {
            let name = name_of_lost(&(Seq(5)..=Seq(last)));
            runs.change(&RunChange::End(StreamId { broker, name }, None));
        }
        assert_eq!(told(&runs), [stretch.clone(), stretch.clone(), None]);
        give_up_the_lost(&mut runs);
        assert_eq!(told(&runs), [None, stretch, None]);
    }

    #[test]
    fn a_file_that_was_mended_in_a_gap_is_known_however_many_began_alike_since() {
        for later_count in [1, FILE_RUNS_MAX as u16] {
            let (mut runs, stopped) = (FileRuns::default(), file_of(&[1, 2]));
            send_in_a_gap(&mut runs, &stopped, 1, &[1]);
            send_in_a_gap(&mut runs, &stopped, 2, &[3, 4]);
            let later = Vec::from_iter((10..10 + later_count).map(|day| [1, day]));
            later.iter().for_each(|days| send_in_a_gap(&mut runs, &file_of(days), 1, days));
            runs.end_recovery();
            let mut runs = through_a_checkpoint(runs);
            runs.change(&end(&file_of(later.last().unwrap())));
            give_up_the_lost(&mut runs);
            assert!(runs.earlier(ONE, &file_of(&[1, 3, 4])).iter().any(|it| it.is_same_file));
            assert_eq!(runs.earlier(ONE, &file_of(&[1, 3, 5])), []);
        }
    }

    #[test]
    fn a_run_that_was_under_way_when_a_gap_began_stays_unfinished_though_the_next_began_alike() {
        let (mut runs, stopped, next) = (FileRuns::default(), file_of(&[1, 2]), file_of(&[1, 9]));
        runs.change(&RunChange::Begin(stopped.clone()));
        send_in_a_gap(&mut runs, &stopped, 2, &[3]);
        send_in_a_gap(&mut runs, &next, 1, &[1, 9]);
        runs.end_recovery();
        runs.change(&end(&next));
        give_up_the_lost(&mut runs);
        assert_eq!(runs.earlier(ONE, &file_of(&[1, 3]))[0].stream, stopped.stream);
    }

    #[test]
    fn only_the_other_key_is_told_of_a_name_that_was_used_in_a_gap_and_only_until_it_gives_those_runs_up() {
        let (mut runs, venue, two) = (FileRuns::default(), BrokerId::VENUE, BrokerId(2));
        let named = |broker, name: &str| StreamId { broker, name: name.into() };
        // The second was opened before the gap.
        for (stream, number) in [(named(venue, "monday"), 1), (named(ONE, "friday"), 5)] {
            send_in_a_gap(&mut runs, &FileRun { stream, ..file_of(&[1]) }, number, &[1]);
        }
        runs.lost.stretches.insert(two, Seq(1)..=Seq(1));
        let told = |runs: &FileRuns, reader, name| {
            let runs = through_a_checkpoint(runs.clone());
            let lost = runs.lost_namesakes(reader, &named(reader, name), |_| false);
            Vec::from_iter(lost.into_iter().map(|it| it.stream.broker))
        };
        assert_eq!(told(&runs, ONE, "monday"), [venue]);
        for (reader, name) in
            [(ONE, "tuesday"), (ONE, "friday"), (venue, "monday"), (two, "monday"), (two, "friday")]
        {
            assert_eq!(told(&runs, reader, name), []);
        }
        give_up_the_lost(&mut runs);
        assert_eq!(told(&runs, ONE, "monday"), []);
        assert_eq!(told(&runs, venue, "friday"), [ONE]);
    }

    #[test]
    fn the_base_ledger_may_have_had_any_name_that_the_other_key_used_before_even_one_that_is_forgotten() {
        for (stream_count, expected) in [(1, [true, false]), (STREAMS_KEPT + 1, [true, true])] {
            let mut registry = Registry::default();
            let named = |broker, number: u32| StreamId { broker, name: number.to_string() };
            for number in 1..=stream_count {
                registry.streams.advance(StreamKey::of(&named(ONE, number)), 1, 1, Seq(number.into()));
            }
            registry.file_runs.assume(None, &lines(&[1]), Seq(100_000));
            registry.lose_streams(lines(&[1]).iter());
            let is_told = |number| {
                let file = FileRun { stream: named(BrokerId::VENUE, number), ..file_of(&[2, 1]) };
                registry.earlier_runs(BrokerId::VENUE, &file).iter().any(|it| it.stream.broker == ONE)
            };
            assert_eq!([1, 0].map(is_told), expected);
        }
    }

    #[test]
    fn a_name_that_went_on_after_the_base_ledgers_gap_may_have_had_anyones_lines_in_it() {
        let named = |broker| StreamId { broker, name: "monday".into() };
        let line = Transaction { by: BrokerId(2), operation: Operation::SetDate { date: Date(2) } };
        // The stream had the gap's line only if it goes on at 2.
        for (number, is_told) in [(2, true), (1, false)] {
            let mut registry = Registry::default();
            registry.file_runs.assume(None, &lines(&[1]), Seq(1));
            registry.lose_streams(lines(&[1]).iter());
            let reference = Some(Reference::Stream(named(BrokerId::VENUE), number));
            let request =
                Request::Submit { reference, transactions: [&line].into_iter().collect(), recall: None };
            let gateway = NodeId { role: Role::Gateway, index: 0 };
            let channel = Channel { gateway, nonce: 0, opened: Default::default() };
            let bundle = Bundle::new(channel, 0, [(request, KeyProof::of("key"))]);
            registry.assume(bundle.time, &Command::Bundle(bundle), &[true], Seq(2));

            let runs = registry.earlier_runs(ONE, &FileRun { stream: named(ONE), ..file_of(&[3, 1]) });
            assert_eq!(runs.iter().any(|it| it.stream.broker == BrokerId::VENUE), is_told, "from {number}");
        }
    }

    #[test]
    fn a_file_in_a_gap_costs_one_pass_over_the_tallies_however_many_unfinished_runs_began_alike() {
        let (mut runs, most) = (FileRuns::default(), FILE_RUNS_MAX as u16);
        (1..most).for_each(|day| runs.change(&RunChange::Begin(file_of(&[1, day]))));
        for (tally_count, day) in (most..2 * most).enumerate() {
            TALLY_LOOKS.set(0);
            send_in_a_gap(&mut runs, &file_of(&[1, day]), 1, &[1, day]);
            let looks = TALLY_LOOKS.get();
            assert!(
                (tally_count..=2 * tally_count + 2).contains(&looks),
                "{looks} looks at {tally_count} tallies"
            );
        }
        assert_eq!(
            runs.earlier(ONE, &file_of(&[1])).len(),
            FILE_RUNS_MAX + 1,
            "all of them, and the lost ones"
        );
    }

    #[test]
    fn finished_runs_make_room_before_unfinished_ones() {
        let mut runs = FileRuns::default();
        runs.change(&RunChange::Begin(file(ONE, 0, 0)));
        for day in 1..2 * FILE_RUNS_MAX as u128 {
            let named =
                FileRun { stream: StreamId { broker: ONE, name: day.to_string() }, ..file(ONE, day, day) };
            runs.change(&RunChange::Begin(named.clone()));
            runs.change(&end(&named));
        }
        assert_eq!(runs.lists[&ONE].len(), FILE_RUNS_MAX);
        assert_eq!(runs.earlier(ONE, &file(ONE, 0, 1)).len(), 1);
    }
}
