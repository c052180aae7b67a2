//! The runs of `keelhaul submit` that are unfinished, or whose streams their files' contents do not name.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::{
    Formats,
    file_runs::{
        EarlierRun, FileRun, NAME_PREFIX, RunChange, name_of_forgotten, name_of_lost, parse_name, stream_name,
    },
    log::StreamId,
};
use serde::{Deserialize, Serialize};

use crate::forgotten_runs::{Filter, ForgottenRuns};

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
    /// Where each broker's key may have sent lines in batches that were recovered without an annex, until it gives those runs up.
    pub lost: BTreeMap<BrokerId, RangeInclusive<Seq>>,
}

impl FileRuns {
    /// Whether it only ends again what has ended, as each rerun of a finished file does.
    pub fn is_unchanged_by(&self, change: &RunChange) -> bool {
        let RunChange::End(stream, Some(_)) = change else { return false };
        let has_ended = |it: &Remembered| it.is_finished || it.run.stream != *stream;
        self.lists.get(&stream.broker).is_some_and(|runs| runs.iter().all(has_ended))
    }

    /// All of a broker's lost runs go by one name.
    fn lost_of(&self, broker: BrokerId) -> Option<EarlierRun> {
        let stream = StreamId { broker, name: name_of_lost(self.lost.get(&broker)?) };
        Some(EarlierRun { stream, is_same_file: false, is_finished: false })
    }

    pub fn change(&mut self, change: &RunChange, formats: Formats) {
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
                    if is_finished && !formats.is_old() {
                        self.forgotten.add_finished(&run);
                        self.forgotten.raise(run.stream.broker, Filter::HasMadeRoom);
                    }
                }
                runs.push(Remembered { run: run.clone(), is_finished: false });
            }
            RunChange::End(stream, contents) => {
                if contents.is_none() && stream.name == name_of_forgotten(stream.broker) {
                    self.forgotten.abandon(stream.broker);
                }
                if contents.is_none()
                    && self.lost.get(&stream.broker).is_some_and(|it| name_of_lost(it) == stream.name)
                {
                    self.lost.remove(&stream.broker);
                }
                let is_other_version =
                    |it: &&mut Remembered| contents.is_some_and(|own| it.run.contents != own);
                let versions = runs.iter_mut().rev().filter(|it| it.run.stream == *stream);
                versions.skip_while(is_other_version).for_each(|it| it.is_finished = true);
                // The stream itself shows that such a file was applied.
                let is_shown = |run: &FileRun| {
                    run.stream == *stream && stream.name == stream_name(stream.broker, &run.contents)
                };
                for shown in runs.extract_if(.., |it| it.is_finished && is_shown(&it.run)) {
                    if !formats.is_old() {
                        self.forgotten.add_finished(&shown.run);
                    }
                }
            }
        }
    }

    /// Only the venue and the broker of a file's first line can have sent that line. But a file may get another first line,
    /// so the venue is told of every unfinished run that ends alike. A broker is told nothing of the venue's files that begin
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
            let is_same_last = is_own && file.last.is_some() && run.last == file.last;
            // A file that has finished under a name of the user's may be applied anew under any other.
            let is_alike = if *is_finished {
                ((run.first_by == file.first_by || is_same_last) && is_same_name)
                    || (is_same_file && parse_name(&run.stream.name).is_some())
            } else {
                is_same_file || is_same_first || is_same_name || is_same_last
            };
            ((is_own || run.first_by == reader) && (is_alike || run.stream == file.stream)).then(|| {
                let mut stream = run.stream.clone();
                stream.name.retain(|_| is_own || is_same_name);
                EarlierRun { stream, is_same_file, is_finished: *is_finished }
            })
        };
        let forgotten = lists.clone().filter_map(|(&owner, _)| self.among_forgotten(owner, reader, file));
        let known = lists.flat_map(|(_, runs)| runs.iter().filter_map(earlier));
        known.chain(forgotten).chain(self.lost_of(reader)).collect()
    }

    /// The same of one broker's forgotten runs, which all go by one name.
    fn among_forgotten(&self, owner: BrokerId, reader: BrokerId, file: &FileRun) -> Option<EarlierRun> {
        let is_own = [owner, BrokerId::VENUE].contains(&reader);
        let first_by = if is_own { file.first_by } else { reader };
        let may_have = |filter, broker, digest| self.forgotten.may_have(owner, filter, broker, digest);
        // So a broker that fills this filter holds up only files that are all its own.
        let may_be_owners = |stream: &StreamId| [stream.broker, BrokerId::VENUE].contains(&owner);
        let is_same_file = may_be_owners(&file.stream) && may_have(Filter::Mended, first_by, &file.contents);
        let is_unfinished = may_have(Filter::Unfinished, first_by, &file.first)
            || is_own && file.last.as_ref().is_some_and(|last| may_have(Filter::Unfinished, owner, last));
        (is_same_file || is_unfinished).then(|| {
            let name = if is_own { name_of_forgotten(owner) } else { String::new() };
            EarlierRun { stream: StreamId { broker: owner, name }, is_same_file, is_finished: !is_unfinished }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Registry;

    const ONE: BrokerId = BrokerId(1);

    /// A file that begins with a line of broker 1's.
    fn file(owner: BrokerId, first: u128, contents: u128) -> FileRun {
        let (first, contents) = (first.to_be_bytes(), contents.to_be_bytes());
        let stream = StreamId { broker: owner, name: stream_name(owner, &contents) };
        FileRun { stream, contents, first, first_by: ONE, last: None }
    }

    impl FileRuns {
        fn take(&mut self, change: &RunChange) {
            self.change(change, Formats::V0_5);
        }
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
            runs.take(&change);
        }
        assert_eq!(runs.earlier(ONE, &file(ONE, 7, 3)).len(), 1);
        runs.take(&end(&mended));
        assert_eq!(runs.earlier(ONE, &file(ONE, 7, 3)), []);
        assert_eq!(runs.earlier(ONE, &file(ONE, 7, 2))[0].stream, old.stream);
    }

    #[test]
    fn a_broker_learns_only_that_the_venue_has_begun_a_file_with_its_own_line() {
        let (mut runs, two) = (FileRuns::default(), BrokerId(2));
        runs.take(&RunChange::Begin(file(BrokerId::VENUE, 7, 1)));
        runs.take(&RunChange::Begin(file(ONE, 8, 2)));
        assert_eq!(runs.earlier(ONE, &file(ONE, 7, 3))[0].stream.name, "");
        for (first, contents) in [(7, 1), (8, 2)] {
            assert_eq!(runs.earlier(two, &file(two, first, contents)), []);
        }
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
            runs.take(&RunChange::Begin(mended.clone()));
            runs.take(&end(&mended));
        }
        runs.take(&RunChange::End(StreamId { broker: ONE, name: name_of_forgotten(ONE) }, None));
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
            let ending_alike = |run| FileRun { last: Some([9; 16]), ..run };
            runs.take(&RunChange::Begin(ending_alike(file(owner, 7, 1))));
            (0..FILE_RUNS_MAX as u128)
                .for_each(|day| runs.take(&RunChange::Begin(file(owner, 100 + day, 100 + day))));
            let mut runs = through_a_checkpoint(runs);
            let (stream, mended) = (
                StreamId { broker: owner, name: name_of_forgotten(owner) },
                [file(ONE, 7, 2), ending_alike(file(ONE, 8, 2))],
            );
            let forgotten = [EarlierRun { stream: stream.clone(), is_same_file: false, is_finished: false }];
            // The last line of a file of the venue's may be anybody's, so no broker can test a guess of it.
            for (mended, shown) in mended.iter().zip([1, usize::from(owner == ONE)]) {
                assert_eq!(runs.earlier(venue, mended), forgotten);
                assert_eq!([ONE, two].map(|reader| runs.earlier(reader, mended).len()), [shown, 0]);
            }
            assert_eq!(runs.earlier(ONE, &file(ONE, 8, 2)), []);
            runs.take(&RunChange::End(stream, None));
            assert!(mended.iter().all(|mended| runs.earlier(ONE, mended).is_empty()));
        }
    }

    #[test]
    fn each_key_that_may_have_had_a_lost_run_is_told_until_it_gives_those_up() {
        let (mut runs, two, lines) = (FileRuns::default(), BrokerId(2), Seq(5)..=Seq(9));
        runs.lost.extend([ONE, BrokerId::VENUE].map(|broker| (broker, lines.clone())));
        let mut runs = through_a_checkpoint(runs);
        let mut give_up = |broker, lines| {
            runs.take(&RunChange::End(StreamId { broker, name: name_of_lost(&lines) }, None));
            [ONE, BrokerId::VENUE, two].map(|reader| runs.earlier(reader, &file(ONE, 7, 1)).len())
        };
        assert_eq!(give_up(two, lines.clone()), [1, 1, 0]);
        assert_eq!(give_up(ONE, Seq(5)..=Seq(6)), [1, 1, 0]);
        assert_eq!(give_up(ONE, lines), [0, 1, 0]);
    }

    #[test]
    fn finished_runs_make_room_before_unfinished_ones() {
        let mut runs = FileRuns::default();
        runs.take(&RunChange::Begin(file(ONE, 0, 0)));
        for day in 1..2 * FILE_RUNS_MAX as u128 {
            let named =
                FileRun { stream: StreamId { broker: ONE, name: day.to_string() }, ..file(ONE, day, day) };
            runs.take(&RunChange::Begin(named.clone()));
            runs.take(&end(&named));
        }
        assert_eq!(runs.lists[&ONE].len(), FILE_RUNS_MAX);
        assert_eq!(runs.earlier(ONE, &file(ONE, 0, 1)).len(), 1);
    }
}
