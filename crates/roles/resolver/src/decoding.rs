//! Decoding the transactions of committed entries on several cores, and the queue in which they then wait.

use keelhaul_clearing::{Packed, Seq, Transaction};
use keelhaul_engine::{Job, WAVE_MAX};
use keelhaul_protocol::log::LogIndex;

use crate::entry::Entry;

/// The most transactions that are decoded in one step, and the most that wait decoded.
const DECODE_STEP: u64 = 2 * WAVE_MAX as u64;
pub(crate) const DECODED_MAX: u64 = 200_000;
/// About so many are decoded by one worker in one go.
const DECODE_JOB: u64 = 1024;

/// Entries that are being decoded by several workers.
#[derive(Default)]
pub(crate) struct Decoding {
    /// What each job has decoded.
    pub lists: Vec<Vec<Transaction>>,
    /// The last entry that the jobs cover.
    pub through: LogIndex,
}

impl Decoding {
    /// The jobs that decode some of `entries`, the first of which follows the transaction `reached`.
    pub fn jobs<'a>(
        &'a mut self,
        entries: impl Iterator<Item = &'a Entry>,
        reached: Seq,
        executed: Seq,
    ) -> Vec<Job<'a>> {
        let goal = (reached.0 + DECODE_STEP).min(executed.0 + DECODED_MAX);
        // An entry whose block is at hand need not be executed.
        let is_wanted =
            |entry: &&Entry| entry.last.0 - (entry.length as u64) < goal && entry.fetched.is_none();
        // Entries differ too much in length to share the work out evenly, so it is shared out by requests.
        let mut parts: Vec<Vec<(Seq, &Packed<Transaction>)>> = Vec::new();
        for entry in entries.take_while(is_wanted) {
            self.through = entry.index;
            for request @ (first, _) in entry.admitted.sequenced(&entry.command) {
                match parts.last_mut().filter(|part| first.0 < part[0].0.0 + DECODE_JOB) {
                    Some(part) => part.push(request),
                    None => parts.push(vec![request]),
                }
            }
        }
        self.lists.resize_with(parts.len(), Vec::new);
        let job =
            |(part, list): (Vec<_>, &'a mut _)| -> Job { Box::new(move || *list = decode(part.into_iter())) };
        parts.into_iter().zip(&mut self.lists).map(job).collect()
    }
}

/// Decodes the transactions of some requests, in order.
pub(crate) fn decode<'a>(
    requests: impl Iterator<Item = (Seq, &'a Packed<Transaction>)> + Clone,
) -> Vec<Transaction> {
    let mut list = Vec::with_capacity(requests.clone().map(|(_, transactions)| transactions.len()).sum());
    requests.for_each(|(_, transactions)| list.extend(transactions.iter()));
    list
}

/// A queue of decoded transactions that is always one slice, so that a wave can be cut anywhere in it.
#[derive(Default)]
pub(crate) struct DecodedQueue {
    all: Vec<Transaction>,
    executed: usize,
}

impl DecodedQueue {
    pub fn waiting(&self) -> &[Transaction] {
        &self.all[self.executed..]
    }

    pub fn append(&mut self, mut transactions: Vec<Transaction>) {
        self.all.append(&mut transactions);
    }

    pub fn advance(&mut self, count: usize) {
        self.executed += count;
        // The rest is moved to the front only once twice as many have left, which amortizes the copy.
        if self.executed >= 2 * self.waiting().len() {
            self.all.drain(..self.executed);
            self.executed = 0;
        }
    }
}
