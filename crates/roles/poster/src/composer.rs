//! Makes the entry that follows the ledger's tip, when that is due.
//!
//! Any number of nodes may do so at once, and none needs to know of another. An append names its parent,
//! so of two for one height the ledger takes the first, and the loser reads the winner's watermarks and goes on
//! from there. A crash, a lost reply and a rewrite all come to the same: the tip is not what was thought.

use std::time::Duration;

use keelhaul_clearing::Seq;
use keelhaul_ledger_format::{
    BatchEnd, BodyEncoder, Certificate, ChainState, Cursor, Payload, Watermarks, anchor, compose,
};
use keelhaul_protocol::{
    Hash, Io, NodeId, Report, Time, Topology, archive::LookupResult, ledger::ENTRY_BYTES_MAX,
    mirror::Publish, settlement::BatchNumber,
};

use crate::{
    Observer,
    certifier::Certifier,
    feeds::{BodyFeed, HeaderFeed},
    ledger_watcher::LedgerView,
    recorder::Restraint,
    schedule::{Action, SlotState, next_action},
    voucher::Voucher,
};

/// An entry that has not shown on the ledger after this long is made again.
pub(crate) const RETRY_PERIOD: Duration = Duration::from_millis(250);
const DIVERGED: &str =
    "the base ledger holds other compressed bytes than this node makes, so it posts headers only";

/// How bodies are compressed. The default suits a simulation.
#[derive(Clone, Copy, Debug, Default)]
pub struct Compression {
    /// Whether a thread of its own does it.
    pub has_thread: bool,
    /// Ends segments at another canonical size. All who write to one ledger must always use the same.
    pub segment_bytes: Option<u64>,
}

/// The stream as the last job of compression left it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct StreamStatus {
    pub ready: u64,
    pub drain_bytes_per_second: u64,
    /// The ledger's body stream is not the one that is made here, as after a change of codec.
    pub has_diverged: bool,
    encoded: Seq,
    window_bytes: usize,
    mismatches: u64,
}

impl StreamStatus {
    pub fn add_to(&self, report: Report) -> Report {
        report
            .counter("body_mismatches_total", "Bodies that differed from their header.", self.mismatches)
            .gauge("encoded_seq", "The last transaction that is compressed for posting.", self.encoded.0)
            .gauge("stream_window_bytes", "Compressed bytes held in memory.", self.window_bytes)
            .gauge("stream_diverged", "Whether the ledger holds other bytes than ours.", self.has_diverged)
    }
}

/// An entry that is yet to be signed.
pub(crate) type Draft = (Payload, Option<Certificate>);

pub(crate) struct Composer {
    slot: Duration,
    publish: Publish,
    pub restraint: Restraint,
    pub certifier: Certifier,
    headers: HeaderFeed,
    /// The last batch that another archive has said to be in the backup, and so could anchor.
    pub anchorable_elsewhere: BatchNumber,
    bodies: BodyFeed,
    voucher: Voucher,
    trusts_certificates: bool,
    /// The parent of the last entry that was made, and when another may be made for it.
    offered: (Hash, Time),
    /// The end of the ledger's stream when it was last compared with this one.
    compared: Cursor,
    pub status: StreamStatus,
}

impl Composer {
    pub fn new(id: NodeId, topology: &Topology, compression: Compression) -> Self {
        Self {
            slot: topology.slot,
            publish: topology.publish,
            restraint: Restraint::None,
            certifier: Certifier::new(id, topology),
            headers: HeaderFeed::new(id, topology),
            bodies: BodyFeed::new(id, topology, compression),
            voucher: Voucher::default(),
            trusts_certificates: topology.trusts_certificates(),
            offered: Default::default(),
            compared: Cursor::default(),
            status: StreamStatus::default(),
            anchorable_elsewhere: BatchNumber(0),
        }
    }

    pub fn reconfigure(&mut self, topology: &Topology) {
        self.certifier.reconfigure(topology);
        self.trusts_certificates = topology.trusts_certificates();
    }

    pub fn receive(&mut self, id: u64, result: &LookupResult, now: Time) {
        self.certifier.on_lookup_result(id, result, now);
        self.headers.receive(id, result);
        self.bodies.receive(id, result);
    }

    pub fn check_invariants(&self) {
        self.bodies.check_invariants();
    }

    /// Keeps the feeds going. It gives the child of the observer's tip if that is due, and says when to be called again.
    pub fn advance(&mut self, observer: &mut Observer, io: &mut dyn Io) -> (Option<Draft>, Time) {
        let (Observer { watcher, fork_checker, vouched, .. }, now) = (observer, io.now());
        let Some(view) = &watcher.view else { return (None, Time::MAX) };
        let tip = &view.standing.tip.watermarks;
        let (mut payload, mut wake) = (None, self.headers.advance(tip, io));
        let mut certifiable = self.newest_batch(tip);
        self.certifier.has_private_batches = matches!(self.restraint, Restraint::Private(_));
        if let Restraint::Private(last) = self.restraint
            && self.publish != Publish::Never
        {
            certifiable = certifiable.min(last);
        }
        wake = wake.min(self.certifier.advance(certifiable, io));
        self.bodies.collect(&vouched.map(|it| it.finalized.watermarks).unwrap_or_default(), now);
        *vouched =
            self.voucher.review(&view.standing, self.bodies.encoder.as_deref(), self.trusts_certificates);
        let publishes = self.publishes();
        if publishes {
            self.review_stream(tip);
        }
        let is_sound = watcher.upheld.is_none() && view.standing.tip.flaw.is_none();
        if is_sound && watcher.next_request().is_none() && fork_checker.is_safe_to_post(now) {
            match self.next_action(view, now) {
                Action::Post => {
                    payload = self.compose(view, watcher.key().is_some_and(|key| key.has_unsigned_past), now)
                }
                Action::Wait(early) => wake = wake.min(now + early),
                Action::Skip => {}
            }
        }
        if let Some(finalized) = vouched.map(|it| it.finalized) {
            watcher.tail.hold(finalized.height);
            // The bodies that were posted before the mode changed must still be compared.
            if fork_checker.has_matched() && (publishes || finalized.watermarks.cursor != tip.cursor) {
                wake = wake.min(self.bodies.advance(&finalized.watermarks, tip, io));
            }
        }
        (payload, wake)
    }

    fn publishes(&self) -> bool {
        self.publish != Publish::Never && !matches!(self.restraint, Restraint::Private(_))
    }

    fn certificate(&self, tip: &ChainState, now: Time) -> Option<(&Certificate, BatchEnd)> {
        self.certifier.certificate(tip.watermarks.published, now)
    }

    /// Whether it has nothing to compress again of what is final.
    pub fn has_caught_up(&self, LedgerView { standing, .. }: &LedgerView) -> bool {
        !self.publishes() || self.status.encoded >= standing.finalized.watermarks.published.seq
    }

    /// After a mismatch it may read the same segment for ever, so that does not count.
    pub fn is_compressing(&self) -> bool {
        self.bodies.encoder.is_none() && self.bodies.mismatches == 0
    }

    fn newest_batch(&mut self, tip: &Watermarks) -> BatchNumber {
        self.headers.waiting().last().map_or(tip.anchored.batch, |header| header.number)
    }

    fn review_stream(&mut self, tip: &Watermarks) {
        let Some(encoder) = &self.bodies.encoder else { return };
        let drain_rate = ENTRY_BYTES_MAX as f64 / self.slot.as_secs_f64() * encoder.compression_ratio();
        // The comparison reads the window, so it is made only when either end has moved.
        let has_moved = std::mem::replace(&mut self.compared, tip.cursor) != tip.cursor
            || encoder.ready() != self.status.ready;
        let has_diverged = if has_moved { has_diverged(encoder, tip) } else { self.status.has_diverged };
        if has_diverged && !self.status.has_diverged {
            tracing::error!(offset = tip.cursor.offset, "{DIVERGED}");
        }
        self.status = StreamStatus {
            ready: encoder.ready(),
            drain_bytes_per_second: drain_rate.ceil() as u64,
            has_diverged,
            encoded: encoder.done().seq,
            window_bytes: encoder.window_bytes(),
            mismatches: self.bodies.mismatches,
        };
    }

    fn next_action(&mut self, view @ LedgerView { standing, slot_end }: &LedgerView, now: Time) -> Action {
        let (parent, displaced) = view.next_place();
        let tip = &standing.tip.watermarks;
        let newest = self.newest_batch(tip);
        // A job has the encoder for a moment, and the next does not begin before this has had its turn.
        let Some(encoder) = &self.bodies.encoder else { return Action::Skip };
        if self.offered.0 == standing.head.tip().hash && now < self.offered.1 {
            return Action::Wait(self.offered.1 - now);
        }
        let wants_certificate = self.certifier.is_wanted(now);
        let fills_entry = encoder.ready().saturating_sub(tip.cursor.offset) >= ENTRY_BYTES_MAX as u64;
        next_action(SlotState {
            slot: self.slot,
            slot_left: slot_end.saturating_sub(now),
            // Past the slot's end the head is stale, and it is read again first.
            slot_is_free: standing.head.next_slot_is_free() && now <= *slot_end + self.slot / 12,
            body_is_ready: match wants_certificate {
                true => self.certificate(&standing.tip, now).is_some(),
                false if self.restraint == Restraint::Unread => false,
                false => !self.status.has_diverged && (fills_entry || encoder.done().batch >= newest),
            },
            lacks_headers: newest < self.anchorable_elsewhere,
            // An entry that displaces another is sure of its place, so it need not take a later slot than the next.
            is_contested: standing.skipped_at_tip > 0
                && (displaced.is_none() || parent.slot < standing.head.slot + 2),
        })
    }

    fn compose(
        &mut self,
        LedgerView { standing, .. }: &LedgerView,
        has_unsigned_past: bool,
        now: Time,
    ) -> Option<Draft> {
        let watermarks = standing.tip.watermarks;
        let mut payload = anchor(&watermarks, self.headers.waiting());
        let certificate =
            self.certificate(&standing.tip, now).filter(|&(_, end)| payload.watermarks.may_certify(end));
        let certificate = certificate.map(|(certificate, end)| {
            payload.watermarks = payload.watermarks.certifying(end);
            certificate.clone()
        });
        if certificate.is_none() && self.publishes() && self.restraint == Restraint::None {
            payload = compose(&watermarks, self.headers.waiting(), self.bodies.encoder.as_ref()?)
                .unwrap_or(payload);
        }
        // Unsigned entries count until a signed one, so that does not wait for more trading.
        let must_sign = !standing.tip.is_signed && has_unsigned_past;
        if payload.watermarks == watermarks && !must_sign {
            return None;
        }
        self.certifier.explain_absence(now);
        self.offered = (standing.head.tip().hash, now + RETRY_PERIOD);
        Some((payload, certificate))
    }
}

fn has_diverged(encoder: &BodyEncoder, tip: &Watermarks) -> bool {
    encoder.origin == tip.origin()
        && encoder.ready() >= tip.cursor.offset
        && encoder.following(tip.cursor, tip.anchored.batch).is_none()
}
