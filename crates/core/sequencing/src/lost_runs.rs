//! What a recovery can say of the [runs](crate::file_runs) in a gap, whose beginnings and ends it does not have.
//!
//! It knows where each broker's lines are that may have been a file's, and `submit` compares a new file with those. And
//! where it has all of a file's stream, that shows the contents of the version that was applied.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use keelhaul_clearing::{BrokerId, Packed, Seq, Transaction};
use keelhaul_protocol::{
    file_runs::{Digest, EarlierRun, FileRun, RunChange, digest, digest_of_first, name_of_lost, parse_name},
    log::{Reference, StreamId},
};

use crate::{FILE_RUNS_MAX, file_runs::FileRuns, forgotten_runs::Filter};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct LostRuns {
    /// Where the lines are that each broker's key may have sent, until it gives those runs up. The venue's may send anyone's.
    pub stretches: BTreeMap<BrokerId, RangeInclusive<Seq>>,
    /// Each broker's, from the one that has been idle longest. There are none once the recovery is over.
    tallies: BTreeMap<BrokerId, Vec<Tally>>,
}

/// A file's stream that was opened in the gap, with all that it has applied.
#[derive(Clone, Debug)]
struct Tally {
    run: FileRun,
    next: u64,
    lines: Box<blake3::Hasher>,
}

#[cfg(test)]
thread_local!(pub(crate) static TALLY_LOOKS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });

impl Tally {
    fn stream(&self) -> &StreamId {
        #[cfg(test)]
        TALLY_LOOKS.set(TALLY_LOOKS.get() + 1);
        &self.run.stream
    }

    fn applied(&self) -> FileRun {
        FileRun { contents: digest(self.lines.finalize()), ..self.run.clone() }
    }
}

impl PartialEq for Tally {
    fn eq(&self, other: &Self) -> bool {
        self.applied() == other.applied()
    }
}

impl Eq for Tally {}

impl LostRuns {
    /// All those of a key's broker go by one name.
    pub fn of(&self, broker: BrokerId) -> Option<EarlierRun> {
        let stream = StreamId { broker, name: name_of_lost(self.stretches.get(&broker)?) };
        Some(EarlierRun { stream, is_same_file: false, is_finished: false })
    }
}

impl FileRuns {
    /// Takes in a request that was sequenced from `first` on, in a stretch that may lack the runs.
    pub fn assume(&mut self, reference: Option<&Reference>, transactions: &Packed<Transaction>, first: Seq) {
        if let Some(Reference::Id(..) | Reference::Piece(..)) = reference {
            return;
        }
        for (seq, transaction) in (first.0..).map(Seq).zip(transactions.iter()) {
            for broker in [transaction.by, BrokerId::VENUE] {
                let stretch = self.lost.stretches.entry(broker).or_insert(seq..=seq);
                *stretch = *stretch.start()..=seq;
            }
        }
        let Some(&Reference::Stream(ref stream, number)) = reference else { return };
        for broker in BTreeSet::from_iter(transactions.iter().map(|line| line.by)) {
            self.forgotten.mark(stream.broker, Filter::Named, broker, &digest_of_name(stream));
        }
        if let (1, Some((_, contents)), Some(line)) =
            (number, parse_name(&stream.name), transactions.iter().next())
        {
            let (stream, first) = (stream.clone(), digest_of_first(Some(&line)));
            self.presume(FileRun { stream, contents, first, first_by: line.by, path: None });
        }
        let Some(tallies) = self.lost.tallies.get_mut(&stream.broker) else { return };
        let Some(place) = tallies.iter().rposition(|it| it.stream() == stream) else { return };
        let mut tally = tallies.remove(place);
        if tally.next == number {
            tally.next += transactions.len() as u64;
            tally.lines.update(transactions.bytes());
            tallies.push(tally);
        }
    }

    /// Takes in that a stream has skipped numbers which only the base ledger has. That ends the doubt about where it stands,
    /// but does not show whose those lines were.
    pub fn assume_skipped(&mut self, stream: &StreamId) {
        self.forgotten.mark(stream.broker, Filter::Named, stream.broker, &digest_of_skipped(stream));
    }

    /// The lost runs of each other key that may have sent, under a stream's name, lines that `reader` may send too. What the
    /// base ledger had leaves no mark, so there it goes by whether that key's stream `is_doubted`.
    pub fn lost_namesakes(
        &self,
        reader: BrokerId,
        stream: &StreamId,
        is_doubted: impl Fn(&StreamId) -> bool,
    ) -> Vec<EarlierRun> {
        // Until the lost runs are given up, so that a broker that fills its filter cannot refuse the venue every name.
        let Some(stretch) = self.lost.stretches.get(&reader) else { return Vec::new() };
        let others = match reader {
            // A broker that has given its own up has a list.
            BrokerId::VENUE => self.lost.stretches.keys().chain(self.lists.keys()).copied().collect(),
            _ => BTreeSet::from([BrokerId::VENUE]),
        };
        let (name, skipped) = (digest_of_name(stream), digest_of_skipped(stream));
        let may_have_used = |&other: &BrokerId| {
            let by = if other == BrokerId::VENUE { reader } else { other };
            self.forgotten.may_have(other, Filter::Named, by, &name)
                || self.forgotten.may_have(other, Filter::Named, other, &skipped)
                || is_doubted(&StreamId { broker: other, name: stream.name.clone() })
        };
        let lost = |broker| {
            let stream = StreamId { broker, name: name_of_lost(stretch) };
            EarlierRun { stream, is_same_file: false, is_finished: true }
        };
        others.into_iter().filter(|&other| other != stream.broker).filter(may_have_used).map(lost).collect()
    }

    /// Takes a file for unfinished whose stream is being opened.
    fn presume(&mut self, run: FileRun) {
        let runs = self.lists.get(&run.stream.broker).map_or(&[][..], |runs| runs);
        let tallies = self.lost.tallies.entry(run.stream.broker).or_default();
        let mut changes = Vec::new();
        if !runs.iter().any(|it| it.run.stream == run.stream) {
            // It would have been refused, unless every file that began like it had ended. But one without a tally may
            // have been mended, and only its being unfinished keeps that version from being paid again.
            let alike = runs.iter().filter(|it| it.run.first == run.first && !it.is_finished);
            let alike = BTreeSet::from_iter(alike.map(|it| &it.run.stream.name));
            let ended = tallies.iter().filter(|it| alike.contains(&it.stream().name));
            changes.extend(ended.map(|it| RunChange::End(it.stream().clone(), None)));
            changes.push(RunChange::Begin(run.clone()));
        }
        if tallies.len() == FILE_RUNS_MAX {
            self.forgotten.add(&tallies.remove(0).applied(), true);
        }
        tallies.push(Tally { run, next: 1, lines: Box::default() });
        changes.iter().for_each(|change| self.change(change));
    }

    /// Each stream that has applied other contents than it is named after leaves the mark of a mended file.
    pub fn end_recovery(&mut self) {
        for tally in std::mem::take(&mut self.lost.tallies).into_values().flatten() {
            self.forgotten.add(&tally.applied(), true);
        }
    }
}

/// It is the same whoever's stream it is.
fn digest_of_name(stream: &StreamId) -> Digest {
    digest(blake3::hash(stream.name.as_bytes()))
}

fn digest_of_skipped(stream: &StreamId) -> Digest {
    digest(blake3::derive_key("keelhaul skipped numbers", stream.name.as_bytes()).into())
}
