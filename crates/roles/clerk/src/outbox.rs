//! One request at a time, through any gateway, and no larger than the brokers can bear.

use std::time::Duration;

use keelhaul_protocol::{
    Io, ReplicaClient, Time,
    clerical::{ClerkMessage, Receipt},
    keys::KeyProof,
    log::LogIndex,
    timing::log_limited,
};

use crate::draft::Draft;

/// Requests shrink while a resolver takes longer than this over one and what waits before it.
const RESOLVER_TIME_MAX: Duration = Duration::from_millis(10);
const TIME_MIN: Duration = Duration::from_micros(250);
const TIME_MAX: Duration = Duration::from_millis(8);
const BUSY_DELAY: Duration = Duration::from_millis(5);
const FAILURE_DELAY: Duration = Duration::from_millis(100);
/// After so many sendings without an answer, a request is planned anew.
const SENDINGS_MAX: u32 = 12;
/// For so many, it may itself be what has moved the stream, and only wait to be executed.
const PATIENT_SENDINGS: u32 = 3;

/// A request that awaits its receipt.
pub(crate) struct Sent {
    pub draft: Draft,
    first: u64,
    /// It is in no entry up to this one.
    pub after: LogIndex,
    pub sendings: u32,
}

pub(crate) struct Outbox {
    pub gateways: ReplicaClient,
    /// How much of a resolver's time a request may take.
    pub allowance: Duration,
    pub sent: Option<Sent>,
    /// Since when no request has got in, and why not.
    pub trouble: Option<(Time, String)>,
}

impl Outbox {
    pub fn new(gateways: ReplicaClient) -> Self {
        Self { gateways, allowance: 4 * TIME_MIN, sent: None, trouble: None }
    }

    pub fn is_free(&self, now: Time) -> bool {
        self.sent.is_none() && self.gateways.is_due(now)
    }

    pub fn put(&mut self, draft: Draft, first: u64, after: LogIndex, now: Time) {
        self.sent = Some(Sent { draft, first, after, sendings: 0 });
        self.trouble.get_or_insert_with(|| (now, "no gateway answers it".to_owned()));
    }

    /// Gives the request back if it has long had no receipt, and somebody has used its number.
    pub fn take_if_passed(&mut self, next_number: u64) -> Option<Draft> {
        self.sent
            .take_if(|sent| sent.first < next_number && sent.sendings > PATIENT_SENDINGS)
            .map(|sent| sent.draft)
    }

    /// Sends the request if that is due, or gives it back if it has been sent too often.
    pub fn poll(&mut self, key: impl FnOnce() -> KeyProof, io: &mut dyn Io) -> Option<Draft> {
        let sent = self.sent.as_mut().filter(|_| self.gateways.is_due(io.now()))?;
        if sent.sendings == SENDINGS_MAX {
            return self.sent.take().map(|sent| sent.draft);
        }
        sent.sendings += 1;
        let (first, transactions, calls) = (sent.first, sent.draft.transactions(), sent.draft.calls.clone());
        // A venue may be slow rather than away, and only the latest answer counts.
        self.gateways.timeout = Duration::from_millis(250) * sent.sendings.min(4);
        self.gateways.send(io, |id| ClerkMessage::Submit { id, key: key(), first, transactions, calls });
        None
    }

    /// Gives the request back, if this is its receipt.
    pub fn on_receipt(&mut self, id: u64, receipt: &Receipt, now: Time) -> Option<Sent> {
        let sent = self.sent.take_if(|_| self.gateways.on_response(id, true))?;
        let time = &mut self.allowance;
        let (reason, delay) = match receipt {
            Receipt::Applied { time: took, .. } => {
                if took.is_some_and(|took| took > RESOLVER_TIME_MAX) {
                    *time = TIME_MIN.max(*time * 3 / 4);
                } else if sent.draft.time >= *time {
                    *time = TIME_MAX.min(*time + TIME_MIN);
                }
                self.trouble = None;
                return Some(sent);
            }
            Receipt::Overtaken => ("the clerks' stream refuses its numbers", Duration::ZERO),
            Receipt::Suspended(_) => ("its requests call suspended rules", BUSY_DELAY),
            Receipt::Busy => {
                *time = TIME_MIN.max(*time * 3 / 4);
                ("the brokers leave no room for it", BUSY_DELAY)
            }
            Receipt::Failed(reason) => {
                log_limited!(warn, reason, "a gateway did not take this clerk's request");
                (reason.as_str(), FAILURE_DELAY)
            }
        };
        self.trouble.iter_mut().for_each(|(_, known)| reason.clone_into(known));
        self.gateways.avoid_current(now);
        self.gateways.ask_again_at(now + delay);
        Some(sent)
    }
}
