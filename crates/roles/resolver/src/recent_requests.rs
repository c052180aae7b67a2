//! The last few seconds' requests with their results, from which a repeat is answered as quickly as the original was.
//!
//! Nearly every repeat is recent: a client has sent a late request through a second gateway, or its first has died.
//! This is only an index of the blocks that the resolver holds anyway. What those lack, the gateway finds in an archive.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, OnceLock, Weak},
};

use keelhaul_clearing::{Notes, Outcome, Packed, Reason, Seq, Transaction};
use keelhaul_protocol::{
    archive::{Block, EncodedBlock},
    log::{Command, Reference, Request, StreamId},
    results::{Disposition, Original, Precedent, Reasons, reasons_of},
};

/// One entry in which requests were sequenced.
struct Kept {
    block: Weak<EncodedBlock>,
    /// For each of those, its first transaction and its place among the entry's requests.
    starts: Vec<(Seq, usize)>,
    reasons: Reasons,
    /// One entry may have thousands of requests, and all may be repeated.
    decoded: OnceLock<(Command, Vec<Outcome>)>,
}

#[derive(Default)]
pub(crate) struct RecentRequests {
    /// With each one's first transaction. They are boxed, since a growing queue copies all that it holds in one turn.
    entries: VecDeque<(Seq, Box<Kept>)>,
    /// For each of a stream's requests, its first transaction's number and place. The registry knows an id's place.
    streams: BTreeMap<StreamId, VecDeque<(u64, Seq)>>,
}

impl RecentRequests {
    /// Takes in the next bundle that counted, and says what is known of the original of each repeat in it.
    pub fn finish(
        &mut self,
        block: &Block,
        encoded: &Arc<EncodedBlock>,
        dispositions: &[Disposition],
        reasons: &[(Seq, Reason)],
    ) -> Vec<Original> {
        let submissions = block.command.requests().iter().zip(dispositions);
        let mut starts = Vec::with_capacity(dispositions.len());
        for (place, (request, disposition)) in submissions.clone().enumerate() {
            let Disposition::Sequenced { first, .. } = *disposition else { continue };
            starts.push((first, place));
            if let Request::Submit { reference: Some(Reference::Stream(stream, number)), .. } = request {
                match self.streams.get_mut(stream) {
                    Some(places) => places.push_back((*number, first)),
                    None => _ = self.streams.insert(stream.clone(), [(*number, first)].into()),
                }
            }
        }
        // Two copies of a request may be in one bundle, so it is kept before any is looked for.
        if let Some(&(first, _)) = starts.first() {
            let (block, reasons, decoded) = (Arc::downgrade(encoded), reasons.to_vec(), OnceLock::new());
            self.entries.push_back((first, Box::new(Kept { block, starts, reasons, decoded })));
        }
        submissions
            .filter_map(|submission| match submission {
                (
                    Request::Submit { reference: Some(reference), transactions, notes, .. },
                    &Disposition::Repeat(precedent),
                ) => {
                    Some(self.compare(reference, precedent, transactions, notes).unwrap_or(Original::NotKept))
                }
                _ => None,
            })
            .collect()
    }

    fn compare(
        &self,
        reference: &Reference,
        precedent: Precedent,
        repeat: &Packed<Transaction>,
        repeated_notes: &Notes,
    ) -> Option<Original> {
        let first = match (reference, precedent) {
            (_, Precedent::Id { first }) => first,
            (Reference::Stream(stream, number), _) => {
                let places = self.streams.get(stream)?;
                places[places.binary_search_by_key(number, |&(number, _)| number).ok()?].1
            }
            _ => return None,
        };
        let (entry_first, entry) =
            &self.entries[self.entries.partition_point(|&(start, _)| start <= first).checked_sub(1)?];
        let (_, place) = entry.starts[entry.starts.binary_search_by_key(&first, |&(start, _)| start).ok()?];
        let block = entry.block.upgrade()?;
        let (command, outcomes) = entry.decoded.get_or_init(|| {
            let Block { command, outcomes, .. } = block.decode().expect("it was encoded here");
            (command, outcomes.iter().collect())
        });
        let Request::Submit { reference: original, transactions, notes, .. } = &command.requests()[place]
        else {
            return None;
        };
        let original = original.as_ref();
        // Encodings are canonical, so equal transactions are equal bytes.
        if original == Some(reference) && transactions.bytes() == repeat.bytes() {
            // The gateway reads the notes, and so can tell whether a recovery has lost them.
            if notes != repeated_notes {
                return None;
            }
            return Some(Original::Same {
                first,
                outcomes: outcomes[(first.0 - entry_first.0) as usize..][..transactions.len()]
                    .iter()
                    .collect(),
                reasons: reasons_of(&entry.reasons, first, repeat.len()).to_vec(),
            });
        }
        // A stream's transactions, or a request in pieces, may be sent again in other portions.
        let is_whole = matches!((original, reference), (Some(Reference::Id(..)), Reference::Id(..)))
            || transactions.len() == repeat.len();
        is_whole.then_some(Original::Different)
    }

    /// Forgets the entries whose blocks are gone, once they are a quarter of all. That takes a pass over the streams.
    pub fn trim(&mut self) {
        let is_gone = |entry: &Kept| entry.block.strong_count() == 0;
        if !self.entries.get(self.entries.len() / 4).is_some_and(|(_, entry)| is_gone(entry)) {
            return;
        }
        while self.entries.pop_front_if(|(_, entry)| is_gone(entry)).is_some() {}
        let oldest = self.entries.front().map_or(Seq(u64::MAX), |&(first, _)| first);
        self.streams.retain(|_, places| {
            places.drain(..places.partition_point(|&(_, seq)| seq < oldest));
            places.shrink_to(2 * places.len());
            !places.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_clearing::{Amount, AssetId, BrokerId, Operation, Price, Status};
    use keelhaul_protocol::{
        NodeId, RequestId, Role,
        keys::KeyProof,
        log::{Bundle, Channel, LogIndex},
    };

    use super::*;

    fn request(reference: &Reference, marks: &[u64]) -> Request {
        let operation = |&mark| Operation::SetPrice { asset: AssetId(1), price: Price(mark) };
        let transactions =
            marks.iter().map(|mark| Transaction { by: BrokerId(1), operation: operation(mark) });
        Request::Submit {
            reference: Some(reference.clone()),
            transactions: transactions.collect(),
            notes: Notes::NONE,
            recall: None,
        }
    }

    fn outcomes(marks: &[u64]) -> Packed<Outcome> {
        marks.iter().map(|&mark| Outcome { status: Status::Ok, amount: Amount(mark) }).collect()
    }

    fn block(requests: impl IntoIterator<Item = Request>, marks: &[u64]) -> Block {
        let (index, gateway) = (LogIndex(0), NodeId { role: Role::Gateway, index: 0 });
        let requests = requests.into_iter().map(|request| (request, KeyProof::of("key")));
        let command = Command::Bundle(Bundle::new(Channel { gateway, nonce: 0, opened: index }, 0, requests));
        let (link, particulars, writes) = Default::default();
        Block {
            index,
            link,
            command,
            outcomes: outcomes(marks),
            particulars,
            writes,
            runs: Default::default(),
            brokers: Default::default(),
        }
    }

    fn repeat(recent: &mut RecentRequests, request: Request, disposition: Disposition) -> Vec<Original> {
        let block = block([request], &[]);
        recent.finish(&block, &Arc::new((&block).into()), &[disposition], &[])
    }

    #[test]
    fn a_repeat_is_compared_with_its_original_until_that_is_dropped() {
        let id = Reference::Id(BrokerId(1), RequestId::new(0, 0));
        let stream =
            |number| Reference::Stream(StreamId { broker: BrokerId(1), name: "desk".into() }, number);
        let sequenced = |first, count| Disposition::Sequenced { first: Seq(first), count };
        let same = |first, marks| Original::Same {
            first: Seq(first),
            outcomes: outcomes(marks),
            reasons: Vec::new(),
        };
        let [of_id, of_stream] =
            [Precedent::Id { first: Seq(3) }, Precedent::Stream { next: 3 }].map(Disposition::Repeat);
        let mut recent = RecentRequests::default();
        let requests = [request(&stream(1), &[10, 11]), request(&id, &[12, 300]), request(&id, &[12, 300])];
        let first = block(requests, &[10, 11, 12, 300]);
        let held = Arc::new((&first).into());
        let originals = recent.finish(&first, &held, &[sequenced(1, 2), sequenced(3, 2), of_id], &[]);
        assert_eq!(originals, [same(3, &[12, 300])], "the copy is in the original's own bundle");

        let repeats = [
            (request(&stream(1), &[10, 11]), of_stream, same(1, &[10, 11])),
            (request(&stream(1), &[10, 12]), of_stream, Original::Different),
            (request(&stream(1), &[10]), of_stream, Original::NotKept),
            (request(&stream(2), &[11]), of_stream, Original::NotKept),
            (request(&id, &[12]), of_id, Original::Different),
            (request(&id, &[12, 300, 5]), of_id, Original::Different),
        ];
        for (request, disposition, expected) in repeats.clone() {
            assert_eq!(repeat(&mut recent, request, disposition), [expected]);
        }
        drop(held);
        recent.trim();
        assert!(recent.entries.is_empty() && recent.streams.is_empty());
        for (request, disposition, _) in repeats {
            assert_eq!(repeat(&mut recent, request, disposition), [Original::NotKept]);
        }
    }
}
