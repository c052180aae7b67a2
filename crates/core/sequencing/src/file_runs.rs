//! The runs of `keelhaul submit` that are unfinished, or whose streams their files' contents do not name.

use std::{collections::BTreeMap, sync::Arc};

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::file_runs::{EarlierRun, FileRun, RunChange, owner_in, stream_name};
use serde::{Deserialize, Serialize};

/// The most runs that are remembered of one broker's streams.
pub const FILE_RUNS_MAX: usize = 1_024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Remembered {
    run: FileRun,
    is_finished: bool,
}

/// Each broker's, from the oldest. No broker's can push out another's.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct FileRuns(pub BTreeMap<BrokerId, Arc<Vec<Remembered>>>);

impl FileRuns {
    pub fn change(&mut self, change: &RunChange) {
        let runs = Arc::make_mut(self.0.entry(change.stream().broker).or_default());
        match change {
            RunChange::Begin(run) => {
                runs.retain(|it| (&it.run.stream, it.run.contents) != (&run.stream, run.contents));
                if runs.len() == FILE_RUNS_MAX {
                    // A user who has named a file can name it again, and has the least need of the record.
                    let worth = |it: &Remembered| (!it.is_finished, owner_in(&it.run.stream.name).is_some());
                    let least = (0..runs.len()).min_by_key(|&place| worth(&runs[place]));
                    runs.remove(least.expect("it is full"));
                }
                runs.push(Remembered { run: run.clone(), is_finished: false });
            }
            RunChange::End(stream, contents) => {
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

    /// Only the venue and the broker of a file's first line can have sent that line. A broker is told nothing of the
    /// venue's files that begin with another's.
    pub fn earlier(&self, reader: BrokerId, file: &FileRun) -> Vec<EarlierRun> {
        let broker = if reader == BrokerId::VENUE { file.first_by } else { reader };
        let lists = self.0.iter().filter(|&(&owner, _)| owner == broker || owner == BrokerId::VENUE);
        let earlier = |Remembered { run, is_finished }: &Remembered| {
            let is_own = reader == BrokerId::VENUE || run.stream.broker == reader;
            let (is_same_file, is_same_name) =
                (run.contents == file.contents, run.stream.name == file.stream.name);
            let is_alike = if *is_finished {
                is_same_name && run.first == file.first
            } else {
                run.first == file.first || (file.path.is_some() && run.path == file.path)
            };
            ((is_own || run.first_by == reader) && (is_same_file || is_alike)).then(|| {
                let mut stream = run.stream.clone();
                stream.name.retain(|_| is_own || is_same_name);
                EarlierRun { stream, is_same_file, is_finished: *is_finished }
            })
        };
        lists.flat_map(|(_, runs)| runs.iter().filter_map(earlier)).collect()
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_protocol::log::StreamId;

    use super::*;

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
    fn finished_runs_make_room_before_unfinished_ones() {
        let mut runs = FileRuns::default();
        runs.change(&RunChange::Begin(file(ONE, 0, 0)));
        for day in 1..2 * FILE_RUNS_MAX as u128 {
            let named =
                FileRun { stream: StreamId { broker: ONE, name: day.to_string() }, ..file(ONE, day, day) };
            runs.change(&RunChange::Begin(named.clone()));
            runs.change(&end(&named));
        }
        assert_eq!(runs.0[&ONE].len(), FILE_RUNS_MAX);
        assert_eq!(runs.earlier(ONE, &file(ONE, 0, 1)).len(), 1);
    }
}
