//! The request ids that were applied lately, and where.
//!
//! An id holds the time at which it was made, and is taken only while that is near the log's own time. So it can be
//! forgotten once it is too old to be taken: it will never be applied again, and the store says whether it once was.
//! That holds even if the venue's time is set back, since whatever was forgotten or found too old stays *closed*. Only
//! an entry of the log closes an id, and only a closed id is called too old.
//!
//! The close keeps five million ids alive. They lie in sorted pages, 16 bytes each, in one *bucket* for each broker
//! and each few seconds of their own time. A copy shares whole periods, and a period is dropped whole. No id is hashed, so there is no table to grow
//! and no choice of ids makes a search slow.

mod bucket;

use std::{collections::BTreeMap, sync::Arc};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::{
    Formats, RequestId, Timestamp,
    clocks::Skew,
    results::{Disposition, Precedent},
};
use serde::{Deserialize, Serialize};

pub(crate) use self::bucket::Bucket;
use crate::{
    by_broker::ByBroker,
    closed::Closed,
    spans::Spans,
    v0_4::{IdDoubts, Traded},
};

/// The room that all brokers' ids share, which is about 250 MB. A broker may hold only as many as there is room left
/// for. So one alone can use half of it, which is 100,000 requests a second, and whoever holds the most is refused first.
const IDS_SHARED: usize = 14 << 20;
/// But it may always hold this many, which is over a quarter of the close, whatever five others have taken.
const IDS_ASSURED: usize = 3 << 19;
/// The most ids that are ever kept.
const IDS_MAX: usize = 21 << 20;
/// Those three are 0.4's. From the switch on each is so many times as large, which is 1,300,000 requests a second if the
/// largest broker has a quarter. Only the ids that there are take memory.
const ROOM_SCALE: usize = 8;
/// How much of the ids' own time one bucket covers.
const PERIOD_MS: u64 = 4_096;
/// Lost ids that were made no further apart than this count as one span.
pub(crate) const LOST_REACH_MS: u64 = 10_000;
const AGE_MAX_MS: u64 = RequestId::AGE_MAX.as_millis() as u64;

/// A period's number, and a broker.
pub(crate) type BucketKey = (u64, BrokerId);
/// An id without its first four bytes, which are the same for a whole period.
pub(crate) type Suffix = [u32; 3];
const _: () =
    assert!((1 << 16) % PERIOD_MS == 0, "a period lies within the 16 bits of time that a suffix has");

/// The buckets are not serialized with the rest, since a checkpoint holds them in pages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ids {
    #[serde(skip)]
    periods: BTreeMap<u64, Arc<ByBroker<Bucket>>>,
    #[serde(skip)]
    unfreed: Unfreed,
    /// How many ids each broker has in the buckets, and all of them together.
    held: ByBroker<usize>,
    total: usize,
    /// For each broker, the times of the ids that have been forgotten or found too old.
    pub closed: Closed,
    pub traded: Traded,
    /// When the ids were made that a recovery found no record of, whoever's they were.
    pub lost: Spans<1_024, LOST_REACH_MS>,
    pub old_doubts: IdDoubts,
    /// Whether some were lost that may have been made at any time.
    #[serde(skip)]
    pub are_all_lost: bool,
}

/// The time of a bundle, as its ids are judged by it.
///
/// While most clocks are a little off the venue's time, nobody knows which is right, so an id may go by either.
#[derive(Clone, Copy)]
pub(crate) struct Now {
    earliest: u64,
    pub latest: u64,
    shown: u64,
}

impl Now {
    pub fn new(time: Timestamp, skew: Skew) -> Self {
        let shown = skew.added_to(time).0;
        let other = if skew.is_plausible() { shown } else { time.0 };
        Self { earliest: time.0.min(other), latest: time.0.max(other), shown }
    }

    /// By the venue's time or by most clocks, however far apart they are.
    pub fn at_most(self) -> u64 {
        self.latest.max(self.shown)
    }
}

fn locate(broker: BrokerId, id: RequestId) -> (BucketKey, Suffix) {
    let bits = u128::from_be_bytes(id.0);
    ((id.made_at_ms() / PERIOD_MS, broker), [(bits >> 64) as u32, (bits >> 32) as u32, bits as u32])
}

impl Ids {
    pub fn len(&self) -> usize {
        self.total
    }

    /// Why an id can never be taken for a new one, if so. It goes by no clock, so no later stamp can make it untrue.
    pub fn precedent(&self, broker: BrokerId, id: RequestId) -> Option<Precedent> {
        let ((period, _), suffix) = locate(broker, id);
        if let Some(bucket) = self.periods.get(&period).and_then(|buckets| buckets.get(broker))
            && let Some(offset) = bucket.get(suffix)
        {
            return Some(Precedent::Id { first: Seq(bucket.base.0 + u64::from(offset)) });
        }
        let is_closed = self.closed.contains(broker, id.made_at_ms());
        let may_be_lost = self.are_all_lost || self.lost.contains(id.made_at_ms());
        (may_be_lost || is_closed).then_some(Precedent::OldId { may_be_lost })
    }

    /// Why a request in the log cannot have its id, if it cannot. Its sender may be told that it never will.
    pub fn judge(
        &mut self,
        broker: BrokerId,
        id: RequestId,
        now: Now,
        formats: Formats,
    ) -> Result<(), Disposition> {
        let window = id.window_ms();
        let (is_old, is_ahead) = (*window.end() < now.earliest, now.latest < *window.start());
        let is_in_dispute = (is_old || is_ahead) && window.contains(&now.shown);
        if is_old && !is_in_dispute {
            self.closed.add(broker, id.made_at_ms()..=id.made_at_ms(), formats);
        }
        match self.precedent(broker, id) {
            Some(precedent) => Err(Disposition::Repeat(precedent)),
            None if is_in_dispute => Err(Disposition::IdInDispute),
            None if is_ahead => Err(Disposition::IdAhead),
            None => Ok(()),
        }
    }

    /// Remembers the id of a request that was sequenced, whatever the time. If there is no room, it is closed.
    pub fn assume(&mut self, broker: BrokerId, id: RequestId, first: Seq, formats: Formats) {
        let is_known = matches!(self.precedent(broker, id), Some(Precedent::Id { .. }));
        if !is_known && self.take(broker, id, first, formats).is_err() {
            self.closed.add(broker, id.made_at_ms()..=id.made_at_ms(), formats);
        }
    }

    /// Gives an id that has no precedent to the request whose transactions begin at `first`.
    pub fn take(
        &mut self,
        broker: BrokerId,
        id: RequestId,
        first: Seq,
        formats: Formats,
    ) -> Result<(), Disposition> {
        if !self.has_room(broker, formats) {
            return Err(Disposition::TooManyIds);
        }
        let (key, suffix) = locate(broker, id);
        let bucket = self.bucket(key, first);
        // Only a clock that stands still for hours lets a bucket see so many transactions.
        let offset = u32::try_from(first.0 - bucket.base.0).map_err(|_| Disposition::TooManyIds)?;
        bucket.insert(suffix, offset);
        *self.held.or_default(broker) += 1;
        self.total += 1;
        Ok(())
    }

    fn has_room(&mut self, broker: BrokerId, formats: Formats) -> bool {
        let scale = if formats.is_old() { 1 } else { ROOM_SCALE };
        let share = (scale * IDS_SHARED).saturating_sub(self.total).max(scale * IDS_ASSURED);
        *self.held.or_default(broker) < share && self.total < scale * IDS_MAX
    }

    /// If the bucket is new, it gets this base.
    pub fn bucket(&mut self, (period, broker): BucketKey, base: Seq) -> &mut Bucket {
        let bucket = Arc::make_mut(self.periods.entry(period).or_default()).or_default(broker);
        if bucket.len() == 0 {
            bucket.base = base;
        }
        bucket
    }

    /// Takes all the buckets out, in order.
    pub fn take_buckets(&mut self) -> impl Iterator<Item = (BucketKey, Bucket)> + use<> {
        std::mem::take(&mut self.periods).into_iter().flat_map(|(period, buckets)| {
            Vec::from_iter(buckets.iter().map(|(broker, bucket)| ((period, broker), bucket.clone())))
        })
    }

    /// Drops the buckets whose ids are all too old to be taken.
    pub fn forget_old(&mut self, now: Now, formats: Formats) {
        while let Some(oldest) = self.periods.first_entry()
            && (oldest.key() + 1) * PERIOD_MS + AGE_MAX_MS <= now.earliest
        {
            let (period, buckets) = oldest.remove_entry();
            let (first, last) = (period * PERIOD_MS, (period + 1) * PERIOD_MS - 1);
            if formats.is_old() {
                self.traded.add(first, last);
            }
            for (broker, bucket) in buckets.iter() {
                self.closed.add(broker, first..=last, formats);
                *self.held.or_default(broker) -= bucket.len();
                self.total -= bucket.len();
            }
            self.unfreed.0.extend(Arc::into_inner(buckets).into_iter().flat_map(ByBroker::into_values));
        }
        self.unfreed.free_some();
        assert_eq!(self.total == 0, self.periods.is_empty(), "every id is counted");
    }
}

/// Buckets that are forgotten. To free a whole period's at once would stall the thread. They are no part of the state.
#[derive(Debug, Default)]
struct Unfreed(Vec<Bucket>);

impl Unfreed {
    /// More than a bundle can add.
    const IDS_FREED: usize = 1 << 16;
    /// Freeing a bucket takes at least as long as freeing so many ids.
    const BUCKET_WEIGHT: usize = 1 << 10;

    fn free_some(&mut self) {
        let mut freed = 0;
        // However many small buckets a bundle makes, they cannot pile up.
        let wanted = Self::IDS_FREED.max(self.0.len() / 32 * Self::BUCKET_WEIGHT);
        while let Some(bucket) = self.0.pop_if(|_| freed < wanted) {
            freed += Self::BUCKET_WEIGHT + bucket.len();
        }
    }
}

impl Clone for Unfreed {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl PartialEq for Unfreed {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Unfreed {}

#[cfg(test)]
mod tests {
    use super::*;

    fn take(ids: &mut Ids, broker: u16) -> bool {
        let count = ids.len() as u64;
        ids.take(BrokerId(broker), RequestId::new(0, count.into()), Seq(count), Formats::V0_4).is_ok()
    }

    /// Whether 200 brokers get the ids of the close, of which the largest uses a quarter.
    fn takes_the_close(ids: &mut Ids) -> bool {
        (0..5_500_000_u32).all(|turn| take(ids, if turn % 4 == 0 { 10 } else { 11 + (turn % 199) as u16 }))
    }

    #[test]
    fn with_the_switch_there_is_room_for_over_a_million_requests_a_second() {
        let total = 1_200_000 * (AGE_MAX_MS + PERIOD_MS) as usize / 1_000;
        let mut ids = Ids { total, ..Ids::default() };
        *ids.held.or_default(BrokerId(1)) = total / 4;
        assert!(ids.has_room(BrokerId(1), Formats::V0_5) && !ids.has_room(BrokerId(1), Formats::V0_4));
        ids.total = ROOM_SCALE * IDS_MAX;
        assert!(!ids.has_room(BrokerId(2), Formats::V0_5));
    }

    #[test]
    fn a_broker_that_takes_all_it_can_leaves_room_for_the_close() {
        let ids = &mut Ids::default();
        while take(ids, 0) {}
        assert!(ids.len() > 5_500_000, "one broker alone can send the close");
        assert!(takes_the_close(ids));
    }

    #[test]
    fn five_that_fill_the_room_before_the_close_leave_room_for_it() {
        let ids = &mut Ids::default();
        (0..5).for_each(|broker| while take(ids, broker) {});
        assert!(takes_the_close(ids) && ids.len() <= IDS_MAX);
    }

    #[test]
    fn five_that_fill_the_room_during_the_close_are_the_only_ones_refused() {
        let ids = &mut Ids::default();
        assert!(takes_the_close(ids));
        while (0..5).filter(|&broker| take(ids, broker)).count() > 0 {}
        assert!((10..210).all(|broker| take(ids, broker)) && ids.len() <= IDS_MAX);
    }
}
