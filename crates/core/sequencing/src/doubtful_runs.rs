//! The runs of `keelhaul submit` that may have sent a file's lines, though no digest of its contents can show that.
//!
//! The registry forgets streams and runs, and a recovery can lose them. It must then say "I cannot tell", and not "none".

use std::collections::{BTreeMap, BTreeSet};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::{
    clerical,
    file_runs::{Digest, EarlierRun, FileRun, digest_of_line, name_of_forgotten, parse_name},
    history::moment::OPEN_DAY_STREAM,
    log::StreamId,
    results::Standing,
};

use crate::{
    FILE_RUNS_MAX, Registry, StreamKey, file_runs::Remembered, forgotten_runs::Filter,
    streams::is_named_after,
};

impl Registry {
    /// Every unfinished run that may have lines of `reader`'s, and every finished one that may have begun or ended with this
    /// line, each with its stream's last transaction. Those with the line count as the same file. The gateway shows a broker no
    /// name of the venue's. The digest of no line asks instead for the streams of `by`. That list ends with an entry that counts
    /// as the same file and has no transaction, which tells it from any answer of 0.5.0's.
    pub fn doubtful_runs(&self, reader: BrokerId, by: BrokerId, line: Digest) -> Vec<(EarlierRun, u64)> {
        let is_venue = reader == BrokerId::VENUE;
        if line == digest_of_line(None) {
            let mut streams = self.streams_of(by, reader);
            streams.extend(self.bound_of_venues_files().filter(|_| by == BrokerId::VENUE && !is_venue));
            let stream = StreamId { broker: by, name: String::new() };
            streams.push((EarlierRun { stream, is_same_file: true, is_finished: true }, 0));
            return streams;
        }
        let by = if is_venue { by } else { reader };
        let owners = BTreeSet::from([by, BrokerId::VENUE]);
        // The last line of a file of the venue's may be anybody's, so no broker may test a guess of it.
        let is_own = |owner| is_venue || owner == reader;
        let lists = self.file_runs.lists.iter().filter(|(owner, _)| is_venue || owners.contains(owner));
        let known =
            lists.flat_map(|(_, runs)| runs.iter()).filter_map(|&Remembered { ref run, is_finished }| {
                let is_same_file = run.first == line && run.first_by == by
                    || run.last == Some(line) && is_own(run.stream.broker);
                let is_same_file = is_same_file && owners.contains(&run.stream.broker);
                (is_same_file || !is_finished).then(|| EarlierRun {
                    stream: run.stream.clone(),
                    is_same_file,
                    is_finished,
                })
            });
        let forgotten = owners.iter().filter_map(|&owner| {
            let is_marked =
                |broker| self.file_runs.forgotten.may_have(owner, Filter::Finished, broker, &line);
            let is_same_file = is_marked(by) || is_own(owner) && is_marked(owner);
            let is_finished = !self.file_runs.forgotten.has_unfinished(owner);
            let stream = StreamId { broker: owner, name: name_of_forgotten(owner) };
            (is_same_file || !is_finished || self.may_have_forgotten(owner, reader, by, &line))
                .then_some(EarlierRun { stream, is_same_file, is_finished })
        });
        let with_last_use = |run: EarlierRun| {
            let last = self.streams.kept.get(StreamKey::of(&run.stream)).map_or(0, |kept| kept.last_used.0);
            (run, last)
        };
        known.chain(forgotten).map(with_last_use).collect()
    }

    /// Only those of remembered runs have a name, but the log has that of any other. Of the venue's, a broker gets those of
    /// files that began with its own line. One that may be a forgotten run's counts as the same file.
    fn streams_of(&self, owner: BrokerId, reader: BrokerId) -> Vec<(EarlierRun, u64)> {
        let is_own = [owner, BrokerId::VENUE].contains(&reader);
        let runs = self.file_runs.lists.get(&owner).into_iter().flat_map(|runs| runs.iter());
        let runs = runs.filter(|it| is_own || owner == BrokerId::VENUE && it.run.first_by == reader);
        let named = BTreeMap::from_iter(runs.map(|it| (StreamKey::of(&it.run.stream), &it.run.stream.name)));
        let streams = self.streams.kept.range(StreamKey::all_of(owner));
        let shown = streams.filter(|(key, kept)| kept.is_in_history() && (is_own || named.contains_key(key)));
        let has_made_room = self.file_runs.forgotten.is_raised(owner, Filter::HasMadeRoom);
        let listed = shown.map(|(key, kept)| {
            let stream =
                StreamId { broker: owner, name: named.get(&key).copied().cloned().unwrap_or_default() };
            let is_same_file = has_made_room && !named.contains_key(&key);
            (EarlierRun { stream, is_same_file, is_finished: true }, kept.last_used.0)
        });
        listed.collect()
    }

    /// One entry for all the venue's files, any of which may have lines of any broker's. None has a transaction beyond this
    /// number, which is rounded up so far that it says next to nothing of when the venue sent them.
    fn bound_of_venues_files(&self) -> Option<(EarlierRun, u64)> {
        let named = |name: &str| StreamId { broker: BrokerId::VENUE, name: name.to_owned() };
        let routine = [clerical::stream(), named(OPEN_DAY_STREAM)].map(|it| StreamKey::of(&it));
        let streams = self.streams.kept.range(StreamKey::all_of(BrokerId::VENUE));
        let files = streams.filter(|(key, kept)| kept.is_in_history() && !routine.contains(key));
        let last = files
            .map(|(_, kept)| kept.last_used)
            .fold(self.streams.forgotten_through(BrokerId::VENUE), Seq::max);
        let all = EarlierRun { stream: named(""), is_same_file: false, is_finished: true };
        (last > Seq(0)).then(|| (all, last.0.next_power_of_two()))
    }

    /// Whether a file that began with this line may have finished on a stream of `owner`'s, and be known no more.
    fn may_have_forgotten(
        &self,
        owner: BrokerId,
        reader: BrokerId,
        first_by: BrokerId,
        first: &Digest,
    ) -> bool {
        let is_raised = |flag| self.file_runs.forgotten.is_raised(owner, flag);
        // A file that only a stream of the venue's shows has lines that no broker may submit.
        let lacks_streams =
            [owner, BrokerId::VENUE].contains(&reader) && self.streams.forgotten_through(owner) > Seq(0);
        if self.formats.is_old() {
            return lacks_streams || self.may_have_made_room(owner);
        }
        let is_marked = self.file_runs.forgotten.may_have(owner, Filter::Finished, first_by, first);
        is_marked && (lacks_streams || is_raised(Filter::HasMadeRoom))
            || lacks_streams && is_raised(Filter::UnmarkedStreams)
            || is_raised(Filter::UnmarkedRuns)
    }

    /// 0.4's formats cannot record that. A full list shrinks only by the runs that were unfinished all at once.
    fn may_have_made_room(&self, owner: BrokerId) -> bool {
        self.file_runs.lists.get(&owner).is_some_and(|runs| runs.len() >= FILE_RUNS_MAX / 2)
    }

    pub(crate) fn flag_unmarked_runs(&mut self) {
        for owner in Vec::from_iter(self.streams.owners()) {
            self.file_runs.forgotten.raise(owner, Filter::UnmarkedStreams);
            if self.may_have_made_room(owner) {
                self.file_runs.forgotten.raise(owner, Filter::UnmarkedRuns);
            }
        }
    }

    /// The other key's stream of a file's name, if it may have been used by a run whose record is lost or forgotten.
    pub(crate) fn unrecorded_namesake(&self, reader: BrokerId, file: &FileRun) -> Option<EarlierRun> {
        let (other, first_by) = if reader == BrokerId::VENUE {
            (file.first_by, file.first_by)
        } else {
            (BrokerId::VENUE, reader)
        };
        if other == reader || parse_name(&file.stream.name).is_some() {
            return None;
        }
        let stream = StreamId { broker: other, name: file.stream.name.clone() };
        let lacks_records = self.file_runs.lost.contains_key(&other)
            || self.may_have_forgotten(other, reader, first_by, &file.first);
        let is_recorded = self
            .file_runs
            .lists
            .get(&other)
            .is_some_and(|runs| runs.iter().any(|it| it.run.stream == stream));
        let may_be_used = match self.stream(&stream, None) {
            Standing::Known { next, .. } => next > 1,
            Standing::Forgotten { through } => !is_named_after(&stream, through..=self.position.seq),
        };
        (lacks_records && !is_recorded && may_be_used).then_some(EarlierRun {
            stream,
            is_same_file: false,
            is_finished: true,
        })
    }
}
