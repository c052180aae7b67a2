//! The last few seconds' requests with their results, from which a repeat is answered as quickly as the original was.
//!
//! Nearly every repeat is recent: a client has sent a late request through a second gateway, or its first has died.
//! This is only a cache. What it does not hold, the gateway finds in an archive.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::OnceLock,
};

use keelhaul_clearing::{Outcome, Packed, Reason, Seq, Transaction};
use keelhaul_protocol::{
    log::{Reference, Request, StreamId},
    results::{Disposition, Original, Precedent, Reasons, reasons_of},
};

/// The requests of one entry that were sequenced.
struct Kept {
    first: Seq,
    /// Where each request begins, and then where the last one ends: as a count of transactions, and in `transactions`.
    bounds: Vec<(u32, u32)>,
    transactions: Vec<u8>,
    outcomes: Packed<Outcome>,
    reasons: Reasons,
    /// One entry may have thousands of requests, and all may be repeated.
    decoded_outcomes: OnceLock<Vec<Outcome>>,
    /// The most memory that it takes, with its part of the streams.
    size_bytes: usize,
}

#[derive(Default)]
pub(crate) struct RecentRequests {
    entries: VecDeque<Kept>,
    /// For each of a stream's requests, its first transaction's number and place. The registry knows an id's place.
    streams: BTreeMap<StreamId, VecDeque<(u64, Seq)>>,
    size_bytes: usize,
}

impl RecentRequests {
    /// Takes in the next bundle that counted, and says what is known of the original of each repeat in it.
    pub fn finish(
        &mut self,
        requests: &[Request],
        dispositions: &[Disposition],
        outcomes: &Packed<Outcome>,
        reasons: &[(Seq, Reason)],
    ) -> Vec<Original> {
        let submissions = requests.iter().zip(dispositions).filter_map(|(request, &disposition)| {
            request.submission().map(|(reference, transactions)| (reference, transactions, disposition))
        });
        // Two copies of a request may be in one bundle.
        self.keep(submissions.clone(), outcomes, reasons);
        submissions
            .filter_map(|submission| match submission {
                (Some(reference), transactions, Disposition::Repeat(precedent)) => {
                    Some(self.compare(reference, precedent, transactions).unwrap_or(Original::NotKept))
                }
                _ => None,
            })
            .collect()
    }

    fn keep<'a>(
        &mut self,
        submissions: impl Iterator<Item = (Option<&'a Reference>, &'a Packed<Transaction>, Disposition)> + Clone,
        outcomes: &Packed<Outcome>,
        reasons: &[(Seq, Reason)],
    ) {
        let sequenced = submissions.filter_map(|(reference, transactions, disposition)| match disposition {
            Disposition::Sequenced { first, .. } => Some((reference, transactions, first)),
            _ => None,
        });
        let Some((.., first)) = sequenced.clone().next() else { return };
        let mut bytes = Vec::with_capacity(sequenced.clone().map(|(_, it, _)| it.bytes().len()).sum());
        let (mut bounds, mut size_bytes) =
            (Vec::with_capacity(sequenced.clone().count() + 1), size_of::<Kept>());
        for (reference, transactions, seq) in sequenced {
            bounds.push(((seq.0 - first.0) as u32, bytes.len() as u32));
            bytes.extend_from_slice(transactions.bytes());
            if let Some(Reference::Stream(stream, number)) = reference {
                size_bytes += size_of::<(u64, Seq)>();
                match self.streams.get_mut(stream) {
                    Some(places) => places.push_back((*number, seq)),
                    None => {
                        size_bytes += size_of::<Kept>() + stream.name.len();
                        self.streams.insert(stream.clone(), [(*number, seq)].into());
                    }
                }
            }
        }
        bounds.push((outcomes.len() as u32, bytes.len() as u32));
        size_bytes += size_of_val(&bounds[..]) + bytes.len();
        size_bytes += outcomes.bytes().len() + outcomes.len() * size_of::<Outcome>() + size_of_val(reasons);
        self.size_bytes += size_bytes;
        let (outcomes, decoded_outcomes) = (outcomes.clone(), OnceLock::new());
        self.entries.push_back(Kept {
            first,
            bounds,
            transactions: bytes,
            outcomes,
            reasons: reasons.to_vec(),
            decoded_outcomes,
            size_bytes,
        });
    }

    fn compare(
        &self,
        reference: &Reference,
        precedent: Precedent,
        repeat: &Packed<Transaction>,
    ) -> Option<Original> {
        let first = match (reference, precedent) {
            (_, Precedent::Id { first }) => first,
            (Reference::Stream(stream, number), _) => {
                let places = self.streams.get(stream)?;
                places[places.binary_search_by_key(number, |&(number, _)| number).ok()?].1
            }
            _ => return None,
        };
        let entry =
            &self.entries[self.entries.partition_point(|entry| entry.first <= first).checked_sub(1)?];
        let place =
            entry.bounds.binary_search_by_key(&(first.0 - entry.first.0), |&(start, _)| start.into()).ok()?;
        let ((start, start_byte), (end, end_byte)) = (entry.bounds[place], *entry.bounds.get(place + 1)?);
        // Encodings are canonical, so equal transactions are equal bytes.
        if entry.transactions[start_byte as usize..end_byte as usize] == repeat.bytes()[..] {
            let outcomes = entry.decoded_outcomes.get_or_init(|| entry.outcomes.iter().collect());
            return Some(Original::Same {
                first,
                outcomes: outcomes[start as usize..end as usize].iter().collect(),
                reasons: reasons_of(&entry.reasons, first, repeat.len()).to_vec(),
            });
        }
        // A stream's transactions may be sent again in other portions, and that is no conflict.
        let is_whole = matches!(reference, Reference::Id(..)) || (end - start) as usize == repeat.len();
        is_whole.then_some(Original::Different)
    }

    /// Drops the oldest quarter if it holds too much. That is not done often, since it takes a pass over the streams.
    pub fn trim(&mut self, bytes_max: usize) {
        if self.size_bytes <= bytes_max {
            return;
        }
        while self.size_bytes > bytes_max / 4 * 3 {
            self.size_bytes -= self.entries.pop_front().expect("the size is that of the entries").size_bytes;
        }
        let oldest = self.entries.front().map_or(Seq(u64::MAX), |entry| entry.first);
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
    use keelhaul_protocol::RequestId;

    use super::*;

    fn request(reference: &Reference, marks: &[u64]) -> Request {
        let operation = |&mark| Operation::SetPrice { asset: AssetId(1), price: Price(mark) };
        let transactions =
            marks.iter().map(|mark| Transaction { by: BrokerId(1), operation: operation(mark) });
        Request::Submit { reference: Some(reference.clone()), transactions: transactions.collect() }
    }

    fn outcomes(marks: &[u64]) -> Packed<Outcome> {
        marks.iter().map(|&mark| Outcome { status: Status::Ok, amount: Amount(mark) }).collect()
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
        let originals = recent.finish(
            &requests,
            &[sequenced(1, 2), sequenced(3, 2), of_id],
            &outcomes(&[10, 11, 12, 300]),
            &[],
        );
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
            assert_eq!(recent.finish(&[request], &[disposition], &outcomes(&[]), &[]), [expected]);
        }
        let (large, results) =
            (request(&Reference::Id(BrokerId(2), RequestId::new(0, 0)), &[1; 8_000]), outcomes(&[1; 8_000]));
        for first in (5..).step_by(8_000).take(10) {
            recent.finish(std::slice::from_ref(&large), &[sequenced(first, 8_000)], &results, &[]);
        }
        recent.trim(1 << 20);
        assert!(recent.size_bytes <= 1 << 20 && recent.streams.is_empty());
        for (request, disposition, _) in repeats {
            assert_eq!(recent.finish(&[request], &[disposition], &outcomes(&[]), &[]), [Original::NotKept]);
        }
    }
}
