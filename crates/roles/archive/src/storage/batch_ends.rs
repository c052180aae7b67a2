//! Batches that end within an entry, as one does before each `set_date`.
//!
//! Such an entry stays one record of the history and one of the writes. The first lists those batches in place of an annex,
//! and in the second each is followed by a write of the date. Whoever must know about batches takes them apart here.

use bytes::Bytes;
use keelhaul_clearing::{Noted, Notes, Packed, Seq, Transaction, Write};
use keelhaul_protocol::{
    archive::Position,
    history::Particulars,
    log::{Bundle, Command, Reference, Request},
    settlement::BatchNumber,
};
use keelhaul_sequencing::{Admitted, AnnexKey, Sealed};

use super::segment::{HistoryRecord, WritesRecord};

impl HistoryRecord {
    /// What the record of an entry has for its `annex`.
    pub fn annex_for(admitted: &Admitted, key: &AnnexKey) -> Bytes {
        let annex = |sealed: &Sealed| sealed.annex.as_ref().map(|annex| key.seal(annex)).unwrap_or_default();
        match admitted {
            Admitted::Sealed(sealed) => annex(sealed),
            Admitted::Bundle(_, ended) if !ended.is_empty() => {
                let ends = Vec::from_iter(ended.iter().map(|sealed| (sealed.last, annex(sealed))));
                postcard::to_stdvec(&ends).expect("encoding into memory cannot fail").into()
            }
            Admitted::Bundle(..) | Admitted::Nothing => Bytes::new(),
        }
    }

    /// The number, last transaction and annex of each batch that ends with it or within it. A seal that found its batch
    /// empty gives the one before, without its annex.
    pub(crate) fn batch_ends(&self) -> Vec<(BatchNumber, Seq, Bytes)> {
        let ends: Vec<(Seq, Bytes)> = match self.command {
            Command::Seal => vec![(self.end.seq, self.annex.clone())],
            _ if self.annex.is_empty() => Vec::new(),
            _ => postcard::from_bytes(&self.annex).expect("an intact record holds what was written"),
        };
        let numbers = (self.end.batch.0 + 1 - ends.len() as u64..).map(BatchNumber);
        numbers.zip(ends).map(|(number, (last, annex))| (number, last, annex)).collect()
    }

    /// The records that there would be if a seal had ended each of those batches. All have its place in the log.
    pub fn split_at_batch_ends(self) -> Vec<Self> {
        let (Command::Bundle(bundle), false) = (&self.command, self.annex.is_empty()) else {
            return vec![self];
        };
        let executed = self.executed().expect("a transaction follows each of those batches");
        let (mut entries, mut date) = (executed.entries().peekable(), self.particulars.date);
        let mut requests =
            Vec::from_iter(bundle.requests.iter().cloned().zip(self.sequenced.iter().copied()).rev());
        let mut records = Vec::new();
        let ends = self.batch_ends().into_iter().map(|(_, last, annex)| (last, Some(annex)));
        for (last, annex) in ends.chain([(self.end.seq, None)]) {
            let own = Vec::from_iter(std::iter::from_fn(|| entries.next_if(|entry| entry.seq <= last)));
            let (requests, sequenced) = take_requests(&mut requests, own.len()).into_iter().unzip();
            let details =
                (0..).zip(&own).filter_map(|(place, entry)| Some((place, entry.detail.clone()?))).collect();
            let record = |command| Self {
                end: Position { seq: last, ..self.end },
                previous: self.previous,
                revocation_count: self.revocation_count,
                ..Self::of_command(command, self.time)
            };
            records.push(Self {
                sequenced,
                outcomes: own.iter().map(|entry| entry.outcome).collect(),
                particulars: Particulars { date, details },
                ..record(Command::Bundle(Bundle { requests, key_proofs: Vec::new(), ..*bundle }))
            });
            records.extend(annex.map(|annex| Self { annex, ..record(Command::Seal) }));
            date = own.last().map_or(date, |entry| entry.date);
        }
        records
    }

    /// Whether it begins with more of the request with an id that another ends with.
    pub(crate) fn continues(&self, earlier: &Self) -> bool {
        let ends = earlier.submissions().last().zip(self.submissions().next());
        ends.is_some_and(|((last, _), (next, _))| last.is_some_and(|it| it.id().is_some()) && last == next)
    }

    /// Undoes a split: ends a batch with this annex, and goes on with a part that [continues](Self::continues) it. Only
    /// the requests that were sequenced stay.
    pub(crate) fn rejoin(&mut self, annex: Bytes, part: Self) {
        let ends = self.batch_ends().into_iter().map(|(_, last, annex)| (last, annex));
        let ends = Vec::from_iter(ends.chain([(self.end.seq, annex)]));
        let owned = |(id, transactions, notes): (Option<&Reference>, &Packed<Transaction>, &Notes)| {
            (id.cloned(), Noted { transactions: transactions.clone(), notes: notes.clone() })
        };
        let mut requests = Vec::from_iter(self.noted_submissions().map(owned));
        let mut later = part.noted_submissions().map(owned);
        let ((_, cut), (_, rest)) = requests.last_mut().zip(later.next()).expect("both have the request");
        *cut = cut.iter().chain(rest.iter()).collect();
        let submit = |(reference, Noted { transactions, notes })| Request::Submit {
            reference,
            transactions,
            notes,
            recall: None,
        };
        let Command::Bundle(bundle) = &mut self.command else { unreachable!("only a bundle has requests") };
        bundle.requests = requests.into_iter().chain(later).map(submit).collect();
        self.sequenced = vec![true; bundle.requests.len()];

        let count = self.outcomes.len() as u32;
        let details = part.particulars.details.iter().map(|(place, detail)| (count + place, detail));
        self.particulars.details = self.particulars.details.iter().chain(details).collect();
        self.outcomes = self.outcomes.iter().chain(part.outcomes.iter()).collect();
        self.annex = postcard::to_stdvec(&ends).expect("encoding into memory cannot fail").into();
        self.end.seq.0 += part.outcomes.len() as u64;
        self.end.batch.0 += 1;
    }
}

/// Takes from a reversed list of requests all that come before the transaction that follows `count` sequenced ones.
fn take_requests(rest: &mut Vec<(Request, bool)>, mut count: usize) -> Vec<(Request, bool)> {
    let mut taken = Vec::new();
    while let Some(mut next) = rest.pop_if(|(_, is_sequenced)| count > 0 || !*is_sequenced) {
        if let (Request::Submit { reference, transactions, notes, .. }, true) = &mut next {
            if transactions.len() > count {
                let mut later = transactions.clone();
                *transactions = std::iter::from_fn(|| later.pop_front()).take(count).collect();
                let mut later_notes = notes.clone();
                *notes = later_notes.split_to(count);
                let reference = reference.clone().map(|it| it.advanced(count as u64));
                rest.push((
                    Request::Submit { reference, transactions: later, notes: later_notes, recall: None },
                    true,
                ));
            }
            count -= transactions.len();
        }
        taken.push(next);
    }
    taken
}

impl WritesRecord {
    /// Whether batches end within its entry. A seal has no writes.
    pub fn has_batch_ends(&self) -> bool {
        self.sealed && !self.writes.is_empty()
    }

    /// One record for each of those batches, which follow `before`, and one for the rest. All have its place in the log.
    pub fn split_at_batch_ends(&self, before: BatchNumber) -> Vec<Self> {
        let writes = Vec::from_iter(self.writes.iter());
        let dates =
            Vec::from_iter((0..writes.len()).filter(|&place| matches!(writes[place], Write::Date(_))));
        // Any others came before the switch, or found their batch empty.
        let ends = &dates[dates.len() - (self.end.batch.0 - before.0) as usize..];
        let (mut start, mut previous) = (0, self.previous);
        let part = |(end, batch): (usize, u64)| Self {
            end: Position { batch: self.end.batch.min(BatchNumber(batch)), ..self.end },
            previous: std::mem::replace(&mut previous, self.end.hash),
            sealed: end < writes.len(),
            writes: Packed::from_iter(&writes[std::mem::replace(&mut start, end)..end]),
            runs: Packed::default(),
        };
        ends.iter().copied().chain([writes.len()]).zip(before.0 + 1..).map(part).collect()
    }
}
