//! What a recovery must know of the base ledger.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use bytes::Bytes;
use keelhaul_audit::{DecodedFrame, Error, LedgerSource, Published};
use keelhaul_clearing::{Packed, Seq, Transaction};
use keelhaul_ledger_format::Memo;
use keelhaul_protocol::{
    Timestamp,
    keys::MemoKey,
    ledger::{PAGE_NOTES_MAX, Reply, Request},
    settlement::{BatchNumber, Header},
};
use keelhaul_sequencing::Closures;

/// What the ledger binds the venue to. Pending entries count, as they will be included.
pub(crate) struct Anchors {
    newest: Option<Header>,
    /// The transaction after which the posters need the history, to compress it again.
    pub needed_after: Seq,
}

impl Anchors {
    pub fn read(ledger: &mut dyn LedgerSource) -> anyhow::Result<Self> {
        let finalized = ledger.head()?.finalized.height;
        let needed_after = ledger.watermarks_at(finalized)?.segment.after.seq;
        Ok(Self { newest: ledger.headers_from(BatchNumber(u64::MAX))?.pop(), needed_after })
    }

    /// The last transaction that has a header.
    pub fn last(&self) -> Seq {
        self.newest.map_or(Seq(0), |header| header.last)
    }

    /// The newest header, and those before it back to `oldest`.
    pub fn headers_from(
        &self,
        oldest: BatchNumber,
        ledger: &mut dyn LedgerSource,
    ) -> anyhow::Result<Vec<Header>> {
        let Some(newest) = self.newest else { return Ok(Vec::new()) };
        let earlier = if oldest < newest.number { ledger.headers_from(oldest)? } else { Vec::new() };
        Ok(earlier.into_iter().filter(|header| header.number < newest.number).chain([newest]).collect())
    }
}

/// What some memos say, of which any may be the latest that is true. The first tells of the latest transaction.
///
/// A memo gives way only to one that was also posted after it. So a thief's hides none that follow it on the ledger.
#[derive(Default)]
struct Latest<T>(Vec<T>);

impl<T: Ord> Latest<T> {
    fn add(&mut self, next: T) {
        while self.0.pop_if(|earlier| *earlier <= next).is_some() {}
        self.0.push(next);
    }
}

/// What the posters' memos say.
#[derive(Default)]
pub(crate) struct Memos {
    /// How many revocations they tell of, by the memo's number.
    revoked: BTreeMap<u64, u64>,
    /// The times that they give the log. Any may be the last that is true.
    pub times: Vec<Timestamp>,
    /// The times at which ids may have been called expired.
    pub closed: Closures,
    key: MemoKey,
}

/// What they say of some stretches of transactions, and of some near those.
#[derive(Default)]
pub(crate) struct References {
    /// By which transaction some ids were used, and when the oldest and the newest of them were made.
    ids: BTreeSet<(Seq, Timestamp, Timestamp)>,
    last_ids: Latest<(Seq, Timestamp, Timestamp)>,
    /// The short hashes of the streams that they opened.
    pub opened: Vec<i64>,
}

impl References {
    /// When their ids were made, in the order of their use.
    pub fn id_times(&self) -> impl Iterator<Item = RangeInclusive<Timestamp>> {
        self.ids.iter().map(|&(_, oldest, newest)| oldest..=newest)
    }

    /// When the id was made that was used last, if the memo which claims that is false. Any other may be the last that is
    /// true. But one that was superseded and lies after `now` is taken for a false future, which must not stop payments.
    pub fn other_last_ids(&self, now: Timestamp) -> impl Iterator<Item = Timestamp> {
        let past = self.ids.iter().filter(move |&&(.., newest)| newest <= now);
        self.last_ids.0.iter().skip(1).chain(past).map(|&(.., newest)| newest)
    }
}

impl Memos {
    pub fn read(ledger: &mut dyn LedgerSource, key: &MemoKey) -> Result<Self, Error> {
        let (mut revoked, mut times, mut closed) = (BTreeMap::new(), Vec::new(), Closures::default());
        read_memos(ledger, key, |number, memo| match memo {
            Memo::Revoked(count) => _ = revoked.insert(number, count),
            Memo::Time(_, time) => times.push(time),
            Memo::Closed(closures) => closures.into_iter().for_each(|it| closed.add(it)),
            _ => {}
        })?;
        Ok(Self { revoked, times, closed, key: *key })
    }

    /// The number of each memo after this one that tells of revocations, and of how many.
    pub fn revocations_after(&self, number: u64) -> impl Iterator<Item = (u64, u64)> {
        self.revoked.range(number + 1..).map(|(&number, &count)| (number, count))
    }

    /// Those of a venue's whole history might not fit in memory, so this reads the ledger again.
    pub fn references(
        &self,
        ledger: &mut dyn LedgerSource,
        stretches: &[(u64, u64)],
    ) -> Result<References, Error> {
        let is_near =
            |first: Seq, last: Seq| stretches.iter().any(|&(from, to)| first.0 <= to && from <= last.0);
        let mut found = References::default();
        read_memos(ledger, &self.key, |_, memo| match memo {
            Memo::Opened { first, last, streams } if is_near(first, last) => {
                found.opened.extend(streams.into_iter().map(i64::from_le_bytes));
            }
            Memo::Ids { first, last, oldest, newest } if is_near(first, last) => {
                found.ids.insert((last, oldest, newest));
                found.last_ids.add((last, oldest, newest));
            }
            _ => {}
        })?;
        Ok(found)
    }
}

fn read_memos(
    ledger: &mut dyn LedgerSource,
    key: &MemoKey,
    mut read: impl FnMut(u64, Memo),
) -> Result<(), Error> {
    let mut from = 1;
    loop {
        let Reply::Memos(page) = ledger.ask(Request::Memos { from, limit: PAGE_NOTES_MAX })?.reply else {
            return Err(Error::Unchecked("the base ledger did not answer with memos".into()));
        };
        if page.is_empty() {
            return Ok(());
        }
        for note in &page {
            Memo::unseal(&note.body, key).into_iter().for_each(|memo| read(note.number, memo));
        }
        from += page.len() as u64;
    }
}

/// The transactions that the ledger has published, read forwards.
#[derive(Default)]
pub(crate) struct Bodies {
    published: Option<Published>,
    /// The last that were decoded, with their batch's annex.
    frame: Option<DecodedFrame>,
}

impl Bodies {
    /// Some of the transactions after one and up to `last`, which all follow the batch `sealed`. There are none if the
    /// ledger lacks them.
    pub fn read(
        &mut self,
        ledger: &mut dyn LedgerSource,
        sealed: BatchNumber,
        after: Seq,
        last: Seq,
    ) -> Result<Packed<Transaction>, Error> {
        let goes_beyond =
            |frame: &DecodedFrame| frame.first.0 + frame.transactions.len() as u64 > after.0 + 1;
        let Some(frame) = self.seek(ledger, sealed, goes_beyond)? else { return Ok(Packed::default()) };
        let numbered = frame.transactions.iter().zip(frame.first.0..);
        Ok(numbered
            .filter(|(_, seq)| (after.0 + 1..=last.0).contains(seq))
            .map(|(transaction, _)| transaction)
            .collect())
    }

    /// The annex of the batch after `sealed`, unless the ledger lacks it. It is empty if that batch has none.
    #[allow(dead_code)]
    pub fn annex(
        &mut self,
        ledger: &mut dyn LedgerSource,
        sealed: BatchNumber,
    ) -> Result<Option<Bytes>, Error> {
        let frame = self.seek(ledger, sealed, |frame| frame.header.number > sealed)?;
        Ok(frame.filter(|frame| frame.header.number.0 == sealed.0 + 1).map(|frame| frame.annex.clone()))
    }

    /// Reads on to the first frame that is wanted, which must follow the batch `sealed`.
    fn seek(
        &mut self,
        ledger: &mut dyn LedgerSource,
        sealed: BatchNumber,
        is_wanted: impl Fn(&DecodedFrame) -> bool,
    ) -> Result<Option<&DecodedFrame>, Error> {
        if self.published.is_none() {
            self.published = Published::after(ledger, sealed)?;
        }
        while !self.frame.as_ref().is_some_and(&is_wanted) {
            let Some(published) = &mut self.published else { return Ok(None) };
            let Some(mut frame) = published.next_frame(ledger)? else { return Ok(None) };
            if let Some(before) = self.frame.take().filter(|before| before.header == frame.header) {
                frame.annex = before.annex;
            }
            self.frame = Some(frame);
        }
        Ok(self.frame.as_ref())
    }
}
