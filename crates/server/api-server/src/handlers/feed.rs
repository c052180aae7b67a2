//! The feed: a broker's entries as they happen, from any point of the past on.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use keelhaul_api_types::{self as rpc, framing};
use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_gateway::{Call, Reply};
use keelhaul_http_server::Traffic;
use keelhaul_protocol::api::Failure;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{
    broker_quota::Work,
    caller::{Caller, Form, KEY_CHECK_PERIOD},
    entries::{Sheet, Stretch, size_bytes},
    follower::Follower,
    service::Service,
    vouching::ensure_current,
};

/// A quiet feed says this often that it is alive, and checks its key whenever it says anything.
const HEARTBEAT_PERIOD: Duration = KEY_CHECK_PERIOD;
/// A batch is made only when the last has been taken, so this is about what a listener that stops reading holds.
const BATCH_BYTES_MAX: usize = 256 << 10;
/// A feed that has filled a batch makes larger ones, and encodes them, away from the threads that serve everybody. There it would
/// get one small batch in each pass through all their connections, which is less than the largest broker's traffic.
const BULK_BYTES_MAX: usize = 8 * BATCH_BYTES_MAX;
/// A client of gRPC sees only whole messages, and takes 2.5 s without one for silence. So a batch is cut into messages of about
/// this size, which cross a line of 128 kbit/s in time.
const MESSAGE_BYTES: usize = 32 << 10;
/// The directory is let go of after so much of a batch, as others may be waiting to add to it.
const STEP_BYTES: usize = 32 << 10;
/// A write costs as much as several entries, so a feed that has caught up makes them no more often than this.
const BATCH_PERIOD_MIN: Duration = Duration::from_millis(16);
/// Each of a broker's entries brings it this much bandwidth as it happens, which is what a trade takes as a server-sent event.
/// So its bandwidth limits how fast a feed gains on the log, and not whether it can follow.
const GRANT_BYTES: usize = 576;
/// About what it takes to show and send an entry, and only to send it.
const ENTRY_COST: Duration = Duration::from_micros(1);
const SENDING_COST: Duration = Duration::from_nanos(250);

/// A batch in the form that its transport sends. Each entry is encoded as it is shown, while it is in the processor's cache.
pub trait Batch: Default + Send + 'static {
    fn push(&mut self, entry: &rpc::LogEntry);
    /// Adds the other fields of [`rpc::LogReply`].
    #[must_use]
    fn end(self, next: Seq, caught_up: Option<bool>) -> Self;
}

impl Batch for rpc::LogReply {
    fn push(&mut self, entry: &rpc::LogEntry) {
        self.entries.push(entry.clone());
    }

    fn end(self, next: Seq, caught_up: Option<bool>) -> Self {
        Self { next: next.0, caught_up, ..self }
    }
}

/// Messages of gRPC, each with its head.
#[derive(smart_default::SmartDefault)]
pub struct Messages {
    #[default(vec![0; framing::HEAD_BYTES])]
    bytes: Vec<u8>,
    last_begins_at: usize,
}

impl Messages {
    fn end_last(&mut self, next: Seq, caught_up: Option<bool>) {
        self.bytes.extend(prost::Message::encode_to_vec(&rpc::LogReply::default().end(next, caught_up)));
        let last = &mut self.bytes[self.last_begins_at..];
        let head = framing::head(last.len() - framing::HEAD_BYTES);
        last[..head.len()].copy_from_slice(&head);
    }
}

impl Batch for Messages {
    fn push(&mut self, entry: &rpc::LogEntry) {
        const ENTRIES_TAG: u32 = 1;
        if self.bytes.len() - self.last_begins_at > MESSAGE_BYTES {
            self.end_last(Seq(entry.seq), None);
            self.last_begins_at = self.bytes.len();
            self.bytes.extend([0; framing::HEAD_BYTES]);
        }
        prost::encoding::message::encode(ENTRIES_TAG, entry, &mut self.bytes);
    }

    fn end(mut self, next: Seq, caught_up: Option<bool>) -> Self {
        self.end_last(next, caught_up);
        self
    }
}

impl From<Messages> for Bytes {
    fn from(Messages { mut bytes, .. }: Messages) -> Self {
        // Only its length counts against the listener's memory.
        bytes.shrink_to_fit();
        bytes.into()
    }
}

/// How far a feed has come, and what it shows.
#[derive(Clone)]
struct Cursor {
    service: Service,
    broker: BrokerId,
    form: Form,
    with_marks: bool,
    next: Seq,
    /// Whether its last batch would have filled a small one.
    is_behind: bool,
}

struct Feed {
    caller: Arc<Caller>,
    cursor: Cursor,
    has_room_for_bulk: bool,
    /// The first batch comes at once, when the log's known end may be before what was acknowledged just before the call.
    is_first_batch: bool,
    heartbeat_due: Instant,
    /// Until then it gathers entries.
    batch_due: Option<Instant>,
    with_permit: Service,
}

/// Batches of entries without end, unless one is a failure. A batch may be empty, and then only shows progress.
pub async fn open<T: Batch>(
    caller: &Arc<Caller>,
    request: rpc::FeedRequest,
) -> Result<impl Stream<Item = Result<T, Failure>> + use<T>, Failure> {
    caller.ensure_kept(request.generation.as_deref(), request.from.saturating_sub(1)).await?;
    caller.memory.add(BATCH_BYTES_MAX)?;
    let feed = Feed {
        caller: caller.clone(),
        cursor: Cursor {
            service: caller.service.clone(),
            broker: caller.broker,
            form: if request.packed { Form::Packed } else { caller.form },
            with_marks: request.marks,
            next: Seq(request.from.max(1)),
            is_behind: false,
        },
        has_room_for_bulk: false,
        is_first_batch: true,
        heartbeat_due: Instant::now(),
        batch_due: None,
        with_permit: caller.with_permit(Work::Listening).await?,
    };
    feed.with_permit.ensure_informed(Seq(0)).await?;
    ensure_current(caller).await?;
    let fetch = Box::pin(fetch(
        Follower::new(&caller.service, caller.broker, request.marks),
        feed.cursor.next,
        false,
    ));
    Ok(stream::unfold(Some((feed, fetch)), move |state| async move {
        let (mut feed, mut fetching) = state?;
        if let Some(due) = feed.batch_due.take() {
            sleep_until(due).await;
        }
        let batch = loop {
            // The fetch outlives a heartbeat, as it would lose its place in the queues if it began again.
            let Ok((follower, stretch)) = timeout_at(feed.heartbeat_due, &mut fetching).await else {
                let caught_up = (!feed.is_first_batch && feed.is_at_end().await).then_some(true);
                break Ok(T::default().end(feed.cursor.next, caught_up));
            };
            let batch = match stretch {
                Ok(stretch) => Ok(feed.take_batch(stretch).await),
                Err(failure) => Err(failure),
            };
            fetching.set(self::fetch(follower, feed.cursor.next, feed.cursor.is_behind));
            if !batch.as_ref().is_ok_and(|&(_, count)| count == 0) || Instant::now() >= feed.heartbeat_due {
                break batch.map(|(batch, _)| batch);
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
    let mut batches = pin!(open::<rpc::LogReply>(caller, request).await?);
    let mut next = async || batches.next().await.expect("only a failure ends a feed");
    // A feed's first batch comes at once, with entries or without.
    let first = next().await?;
    if first.entries.is_empty() { next().await } else { Ok(first) }
}

async fn fetch(
    mut follower: Follower,
    seq: Seq,
    is_behind: bool,
) -> (Follower, Result<Arc<Stretch>, Failure>) {
    let stretch = follower.stretch_with(seq).await;
    if is_behind && let Ok(stretch) = &stretch {
        follower.read_ahead(stretch);
    }
    (follower, stretch)
}

impl Feed {
    /// Whether it has passed the end of the log, as most sequencers have just confirmed that. Clients stay with a gateway
    /// that says so, so one that cannot read the log does not.
    async fn is_at_end(&self) -> bool {
        if !self.caller.service.live_log().ends_before(self.cursor.next) {
            return false;
        }
        let pong = self.caller.service.call(Call::Ping).await;
        matches!(pong, Ok(Reply::Pong { log_end: Some(end), .. }) if end < self.cursor.next)
    }

    /// Gives the next batch, and the number of its entries.
    async fn take_batch<T: Batch>(&mut self, stretch: Arc<Stretch>) -> (T, usize) {
        let mut bulk = None;
        if self.cursor.is_behind {
            self.has_room_for_bulk =
                self.has_room_for_bulk || self.caller.memory.add(BULK_BYTES_MAX - BATCH_BYTES_MAX).is_ok();
            let (cursor, stretch) = (self.cursor.clone(), stretch.clone());
            if self.has_room_for_bulk {
                bulk = self.caller.quota.compute_if_idle(move || cursor.take(stretch, BULK_BYTES_MAX)).await;
            }
        }
        let is_bulk = bulk.is_some();
        let (batch, count, cursor) =
            bulk.unwrap_or_else(|| self.cursor.clone().take(stretch, BATCH_BYTES_MAX));
        self.cursor = cursor;
        if count > 0 {
            let new_count = self.caller.service.live_log().count_new(self.caller.broker);
            self.caller.connection.grant(Traffic::History, new_count * GRANT_BYTES);
        }
        if count > 0 && self.caller.service.live_log().ends_before(self.cursor.next) {
            self.batch_due = Some(Instant::now() + BATCH_PERIOD_MIN);
        }
        // Entries that are at hand need no waiting, so a feed that is far behind could keep a thread to itself.
        let cost = if is_bulk { SENDING_COST } else { ENTRY_COST };
        self.caller.connection.take_turn(Traffic::History, ENTRY_COST + cost * count as u32).await;
        (batch, count)
    }
}

impl Cursor {
    /// Takes entries from this stretch, and from those that follow it and are at hand. It also gives their number.
    fn take<T: Batch>(mut self, mut stretch: Arc<Stretch>, bytes_max: usize) -> (T, usize, Self) {
        let (mut batch, mut count, mut bytes, mut sheet) = (T::default(), 0, 0, Sheet::default());
        while bytes < bytes_max {
            let (known, enough) = (self.service.directory().known(), bytes_max.min(bytes + STEP_BYTES));
            let has_more = stretch.in_feed(self.broker, self.next, self.with_marks).any(|seq| {
                let entry = stretch.show_on(&mut sheet, seq, self.broker, self.form, &known);
                batch.push(entry);
                (count, bytes, self.next) = (count + 1, bytes + size_bytes(entry), Seq(seq.0 + 1));
                bytes >= enough
            });
            drop(known);
            if !has_more {
                self.next = stretch.end();
                let Some(following) = self.service.live_log().find(self.next, self.broker) else { break };
                stretch = following;
            }
        }
        self.is_behind = bytes >= BATCH_BYTES_MAX;
        (batch.end(self.next, None), count, self)
    }
}
