//! What one owner, or all anonymous connections together, take of a port's memory and bandwidth.
//!
//! The network cannot be shared by taking turns, so bulk transfers are paid for from a token bucket.

use std::{
    pin::Pin,
    sync::{Arc, Mutex, Weak, atomic::AtomicIsize},
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use tokio::time::{Sleep, sleep_until};

/// Smaller transfers never wait, so that a check of health does not queue behind a download.
pub(crate) const BULK_BYTES: usize = 4 << 10;
/// A bucket so refills at 64 MB a second, which is four times what the largest broker needs for its requests in JSON.
const BYTE_TIME: Duration = Duration::from_nanos(16);
const BURST: Duration = Duration::from_millis(100);
/// Nothing waits for longer than this at once, so that calls can still be answered in time.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// An owner that has not used its grants can send this much at once.
const GRANTED_BYTES_MAX: usize = 32 << 20;

#[derive(Default)]
pub(crate) struct Account {
    pub held_bytes: AtomicIsize,
    /// One for each kind of [`Traffic`](crate::Traffic).
    pub buckets: [Mutex<TokenBucket>; 2],
}

/// A port has one, and each bucket for which anything waits holds a copy.
pub(crate) type EmptyBuckets = Arc<()>;

#[derive(smart_default::SmartDefault)]
pub(crate) struct TokenBucket {
    #[default(Instant::now())]
    full_at: Instant,
    waiters: Weak<EmptyBuckets>,
    /// What it may send before it takes from its refill.
    granted_bytes: usize,
}

impl TokenBucket {
    pub fn grant(&mut self, bytes: usize) {
        self.granted_bytes = (self.granted_bytes + bytes).min(GRANTED_BYTES_MAX);
    }

    /// Pays for a transfer, and says until when it must wait. The empty buckets divide the refill of one among them.
    fn pay(
        &mut self,
        bytes: usize,
        empty: &EmptyBuckets,
        now: Instant,
    ) -> Option<(Instant, Arc<EmptyBuckets>)> {
        let granted = bytes.min(self.granted_bytes);
        self.granted_bytes -= granted;
        let bytes = Some(bytes - granted).filter(|&rest| rest > 0)?;
        let debt = self.full_at.saturating_duration_since(now);
        let others = (Arc::strong_count(empty) - 1).saturating_sub(self.waiters.strong_count().min(1));
        let sharers = if debt > BURST / 2 { 1 + others as u32 } else { 1 };
        self.full_at = now + (debt + BYTE_TIME * bytes as u32 * sharers).min(BURST + WAIT_MAX);
        (self.full_at > now + BURST).then(|| {
            let waiter = self.waiters.upgrade().unwrap_or_else(|| Arc::new(empty.clone()));
            self.waiters = Arc::downgrade(&waiter);
            (self.full_at - BURST, waiter)
        })
    }
}

/// A transfer's wait for its bucket, if it has any.
#[derive(Default)]
pub(crate) struct Throttle(Option<(Pin<Box<Sleep>>, Arc<EmptyBuckets>)>);

impl Throttle {
    pub fn pay(bucket: &mut TokenBucket, bytes: usize, empty: &EmptyBuckets) -> Self {
        let wait = bucket.pay(bytes, empty, Instant::now());
        Self(wait.map(|(end, waiter)| (Box::pin(sleep_until(end.into())), waiter)))
    }

    pub fn poll(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if let Some((sleep, _)) = &mut self.0 {
            ready!(sleep.as_mut().poll(context));
            self.0 = None;
        }
        Poll::Ready(())
    }
}

#[test]
fn owners_that_take_all_they_can_divide_the_refill_of_one_bucket() {
    for (count, expected_megabytes) in [(1, 620..640), (5, 110..150)] {
        let (empty, start) = (EmptyBuckets::default(), Instant::now());
        let mut owners = Vec::from_iter((0..count).map(|_| (start, None, TokenBucket::default(), 0)));
        while let Some((now, waiter, bucket, pieces)) = owners.iter_mut().min_by_key(|owner| owner.0)
            && *now < start + Duration::from_secs(10)
        {
            (*waiter, *pieces) = (None, *pieces + 1);
            let (end, next) = bucket.pay(250_000, &empty, *now).unzip();
            (*now, *waiter) = (end.unwrap_or(*now), next);
        }
        owners
            .iter()
            .for_each(|(.., pieces)| assert!(expected_megabytes.contains(&(pieces / 4)), "{pieces}"));
    }
}

#[test]
fn a_grant_is_sent_at_once_even_in_debt_and_only_so_much_can_be_saved_up() {
    let (empty, now, mut bucket) = (EmptyBuckets::default(), Instant::now(), TokenBucket::default());
    assert!(bucket.pay(20 << 20, &empty, now).is_some());
    (0..100).for_each(|_| bucket.grant(1 << 20));
    let unhindered = (0..100).take_while(|_| bucket.pay(1 << 20, &empty, now).is_none()).count();
    assert_eq!(unhindered, GRANTED_BYTES_MAX >> 20);
}
