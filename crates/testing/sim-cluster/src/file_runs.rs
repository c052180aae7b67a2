//! Runs of `keelhaul submit` that tell the venue when they begin and end, and the check of what it remembers.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::BrokerId;
use keelhaul_gateway::{Call, Reply};
use keelhaul_history_checker::{Check, Violation};
use keelhaul_protocol::{
    Role, Time,
    api::Code,
    file_runs::{FileRun, RunChange, stream_name},
    log::StreamId,
    results::{Read, ReadResult},
};
use rand::{Rng, SeedableRng};

use crate::{
    SeededRng,
    cluster::{Cluster, venue_key},
    gateway_host::CallId,
    scenario::pick,
};

/// Above those of the clients.
const FIRST_CALL_ID: CallId = 1 << 62;
const PERIOD: Duration = Duration::from_millis(150);
/// Fewer than the venue remembers.
const FILES_MAX: u64 = 400;

/// Each file is known by the id of the call that began it. The call that ends it has the next.
pub(crate) struct FileRuns {
    rng: SeededRng,
    next_at: Time,
    next_id: CallId,
    pending: Vec<CallId>,
    /// Whether each file is unfinished, where the answers leave no doubt.
    known: BTreeMap<CallId, bool>,
}

/// All the venue's files end alike, so that one read finds them.
fn file(id: CallId) -> FileRun {
    let (broker, contents) = (BrokerId((id / 2 % 3) as u16), u128::from(id).to_be_bytes());
    let stream = StreamId { broker, name: stream_name(broker, &contents) };
    FileRun { stream, contents, first: contents, first_by: broker, last: Some([0; 16]) }
}

impl FileRuns {
    /// One seed in eight has any.
    pub fn new(seed: u64) -> Self {
        Self {
            rng: SeededRng::seed_from_u64(seed),
            next_at: if seed % 8 == 6 { Time::ZERO } else { Time::MAX },
            next_id: FIRST_CALL_ID,
            pending: Vec::new(),
            known: BTreeMap::new(),
        }
    }

    pub fn step(&mut self, cluster: &mut Cluster, is_trading: bool) {
        for id in std::mem::take(&mut self.pending) {
            let (began_by, is_end) = (id & !1, id % 2 == 1);
            match cluster.take_reply(id) {
                None => self.pending.push(id),
                Some(Err(failure)) if failure.code == Code::OutcomeUnknown => {}
                Some(Ok(_)) if !is_end && self.rng.random() => {
                    let FileRun { stream, contents, .. } = file(id);
                    self.send(id + 1, RunChange::End(stream, Some(contents)), cluster);
                }
                Some(reply) => _ = self.known.insert(began_by, reply.is_ok() != is_end),
            }
        }
        let (id, now) = (self.next_id, cluster.world.now());
        if is_trading && now >= self.next_at && id < FIRST_CALL_ID + 2 * FILES_MAX {
            (self.next_id, self.next_at) = (id + 2, now + PERIOD);
            self.send(id, RunChange::Begin(file(id)), cluster);
        }
    }

    fn send(&mut self, id: CallId, change: RunChange, cluster: &mut Cluster) {
        let gateway = pick(&mut self.rng, &cluster.of(Role::Gateway));
        self.pending.extend(cluster.call(gateway, id, Call::FileRun(change, venue_key())).map(|_| id));
    }

    /// A recovery owes nothing to entries that have no transaction.
    pub fn forget(&mut self) {
        self.pending.clear();
        self.known.clear();
    }

    /// Holds the venue to its answers, and says to how many.
    pub fn check(&self, cluster: &mut Cluster) -> Result<u64, Violation> {
        if self.known.is_empty() {
            return Ok(0);
        }
        let read = Call::Read { reader: BrokerId::VENUE, read: Read::FileRuns(file(0)), min_seq: None };
        let Reply::Found(_, ReadResult::FileRuns(runs)) = cluster.call_and_wait(read)? else {
            panic!("another kind of reply")
        };
        for (&id, &is_unfinished) in &self.known {
            let stream = file(id).stream;
            if runs.iter().any(|run| run.stream == stream) != is_unfinished {
                let state = if is_unfinished { "forgotten" } else { "unfinished" };
                return Err(Check::Durable.fails(format!("the run on {stream:?} is {state}")));
            }
        }
        Ok(self.known.len() as u64)
    }
}
