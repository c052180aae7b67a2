//! The feed: a broker's entries as they happen, from any point of the past on.

use std::{pin::pin, sync::Arc, time::Duration};

use futures_util::{Stream, StreamExt, stream};
use keelhaul_api_types as rpc;
use keelhaul_clearing::Seq;
use keelhaul_gateway::{Call, Reply};
use keelhaul_http_server::Traffic;
use keelhaul_protocol::api::Failure;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{
    broker_quota::Work,
    caller::{Caller, Form, KEY_CHECK_PERIOD},
    entries::{Stretch, size_bytes},
    follower::Follower,
    service::Service,
    vouching::ensure_current,
};

/// A quiet feed says this often that it is alive, and checks its key whenever it says anything.
const HEARTBEAT_PERIOD: Duration = KEY_CHECK_PERIOD;
/// A batch is made only when the last has been taken, so this is about what a listener that stops reading holds.
const BATCH_BYTES_MAX: usize = 256 << 10;
/// A write costs as much as several entries, so a feed that has caught up makes them no more often than this.
const BATCH_PERIOD_MIN: Duration = Duration::from_millis(16);
/// About what it takes to show and send an entry.
const ENTRY_COST: Duration = Duration::from_micros(2);

struct Feed {
    caller: Arc<Caller>,
    form: Form,
    with_marks: bool,
    next: Seq,
    /// The first batch comes at once, when the log's known end may be before what was acknowledged just before the call.
    is_first_batch: bool,
    heartbeat_due: Instant,
    /// Until then it gathers entries.
    batch_due: Option<Instant>,
    with_permit: Service,
}

/// Batches of entries without end, unless one is a failure. A batch may be empty, and then only shows progress.
pub async fn open(
    caller: &Arc<Caller>,
    request: rpc::FeedRequest,
) -> Result<impl Stream<Item = Result<rpc::LogReply, Failure>> + use<>, Failure> {
    caller.ensure_kept(request.generation.as_deref(), request.from.saturating_sub(1)).await?;
    caller.memory.add(BATCH_BYTES_MAX)?;
    let feed = Feed {
        caller: caller.clone(),
        form: if request.packed { Form::Packed } else { caller.form },
        with_marks: request.marks,
        next: Seq(request.from.max(1)),
        is_first_batch: true,
        heartbeat_due: Instant::now(),
        batch_due: None,
        with_permit: caller.with_permit(Work::Listening).await?,
    };
    feed.with_permit.ensure_informed(Seq(0)).await?;
    ensure_current(caller).await?;
    let fetch = Box::pin(fetch(Follower::new(&caller.service, caller.broker, request.marks), feed.next));
    Ok(stream::unfold(Some((feed, fetch)), async |state| {
        let (mut feed, mut fetching) = state?;
        if let Some(due) = feed.batch_due.take() {
            sleep_until(due).await;
        }
        let batch = loop {
            // The fetch outlives a heartbeat, as it would lose its place in the queues if it began again.
            let Ok((follower, stretch)) = timeout_at(feed.heartbeat_due, &mut fetching).await else {
                let caught_up = (!feed.is_first_batch && feed.is_at_end().await).then_some(true);
                break Ok(rpc::LogReply { entries: Vec::new(), next: feed.next.0, caught_up });
            };
            let batch = stretch.map(|stretch| feed.take_batch(stretch));
            // Entries that are at hand need no waiting, so a feed that is far behind could keep a thread to itself.
            let count = batch.as_ref().map_or(0, |batch| batch.entries.len() as u32);
            feed.caller.connection.take_turn(Traffic::History, ENTRY_COST * (1 + count)).await;
            fetching.set(self::fetch(follower, feed.next));
            if !batch.as_ref().is_ok_and(|batch| batch.entries.is_empty())
                || Instant::now() >= feed.heartbeat_due
            {
                break batch;
            }
        };
        (feed.is_first_batch, feed.heartbeat_due) = (false, Instant::now() + HEARTBEAT_PERIOD);
        let batch = feed.caller.service.ensure_running().and(ensure_current(&feed.caller).await).and(batch);
        let rest = batch.is_ok().then_some((feed, fetching));
        Some((batch, rest))
    }))
}

/// The next entries, as soon as there are any, or none after a second.
pub async fn next(caller: &Arc<Caller>, request: rpc::FeedRequest) -> Result<rpc::LogReply, Failure> {
    let mut batches = pin!(open(caller, request).await?);
    let mut next = async || batches.next().await.expect("only a failure ends a feed");
    // A feed's first batch comes at once, with entries or without.
    let first = next().await?;
    if first.entries.is_empty() { next().await } else { Ok(first) }
}

async fn fetch(mut follower: Follower, seq: Seq) -> (Follower, Result<Arc<Stretch>, Failure>) {
    let stretch = follower.stretch_with(seq).await;
    (follower, stretch)
}

impl Feed {
    /// Whether it has passed the end of the log, as most sequencers have just confirmed that. Clients stay with a gateway
    /// that says so, so one that cannot read the log does not.
    async fn is_at_end(&self) -> bool {
        if !self.caller.service.live_log().ends_before(self.next) {
            return false;
        }
        let pong = self.caller.service.call(Call::Ping).await;
        matches!(pong, Ok(Reply::Pong { log_end: Some(end), .. }) if end < self.next)
    }

    /// Takes entries from this stretch, and from those that follow it and are at hand.
    fn take_batch(&mut self, mut stretch: Arc<Stretch>) -> rpc::LogReply {
        let (broker, known) = (self.caller.broker, self.caller.service.directory().known());
        let (mut entries, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES_MAX {
            let Some(seq) = stretch.next_in_feed(broker, self.next, self.with_marks) else {
                self.next = stretch.end();
                let Some(following) = self.caller.service.live_log().find(self.next, broker) else { break };
                stretch = following;
                continue;
            };
            let entry = stretch.show(seq, broker, self.form, &known);
            bytes += size_bytes(&entry);
            entries.push(entry);
            self.next = Seq(seq.0 + 1);
        }
        if !entries.is_empty() && self.caller.service.live_log().ends_before(self.next) {
            self.batch_due = Some(Instant::now() + BATCH_PERIOD_MIN);
        }
        rpc::LogReply { entries, next: self.next.0, caught_up: None }
    }
}
