//! Answering other nodes: with blocks, pages of a checkpoint, an executor's deltas, or a look into the past.
//!
//! Requests are taken from their queues in turn, and worked on a bounded amount at a time. One that runs into
//! damage is dropped: the sender turns to another archive, while this one is refilled.

mod deltas;
mod request_queue;
mod responder;

use keelhaul_protocol::{
    Io, NodeId, Time,
    archive::{ArchiveMessage, Lookup, LookupResult},
};

use self::request_queue::{Priority, RequestQueues};
pub(crate) use self::{
    deltas::{DeltaCutter, Range},
    responder::Responder,
};
use crate::records::ReadError;

/// The most answers that are given before other work has its turn, even if they all come from memory.
const SLICE_ANSWERS: u64 = 32;
/// The most requests that are looked at in that time. An archive that lags has thousands that wait for it
/// to catch up, and it never would if it looked at them all between one block and the next.
const SLICE_REQUESTS: usize = 256;

#[derive(Default)]
pub(crate) struct Server {
    queues: RequestQueues,
    /// How many requests of each queue are yet to have their turn in this round.
    turns_left: [usize; 3],
    pub answered_count: u64,
}

impl Server {
    pub fn enqueue(&mut self, from: NodeId, request: ArchiveMessage, now: Time) {
        self.queues.take(from, request, now);
    }

    /// Works on each queue for one slice, and says whether there may be more to do.
    pub fn advance(&mut self, responder: &mut Responder, io: &mut dyn Io) -> Result<bool, ReadError> {
        let mut has_more = false;
        for priority in [Priority::Cluster, Priority::Brokers, Priority::Searches] {
            has_more |= self.serve(priority, responder, io)?;
        }
        Ok(has_more)
    }

    fn serve(
        &mut self,
        priority: Priority,
        responder: &mut Responder,
        io: &mut dyn Io,
    ) -> Result<bool, ReadError> {
        let (now, mut has_unfinished) = (io.now(), false);
        let read_bytes_max = responder.files.read_bytes + self::responder::SLICE_BYTES;
        let answers_max = self.answered_count + SLICE_ANSWERS;
        let turns_left = &mut self.turns_left[priority as usize];
        if *turns_left == 0 || self.queues.len(priority) <= SLICE_REQUESTS {
            *turns_left = self.queues.len(priority);
        }
        for _ in 0..SLICE_REQUESTS.min(*turns_left) {
            if responder.files.read_bytes >= read_bytes_max || self.answered_count == answers_max {
                break;
            }
            *turns_left -= 1;
            let Some(mut pending) = self.queues.next(priority, now) else { break };
            let Some(answer) = responder.answer(&mut pending, io)? else {
                has_unfinished |= !pending.ranges.is_empty();
                if !pending.is_passed_on {
                    self.queues.line_up(pending, now);
                }
                continue;
            };
            self.answered_count += 1;
            match (pending.request, answer) {
                (
                    ArchiveMessage::Lookup { id, lookup: lookup @ Lookup::Reference { .. } },
                    ArchiveMessage::LookupResult { result: LookupResult::Pruned(_), .. },
                ) if responder.historian.can_answer(&lookup) => {
                    responder.historian.ask((pending.from, id), lookup, now)
                }
                (_, answer) => io.send(pending.from, answer.into()),
            }
        }
        Ok(has_unfinished || *turns_left > 0)
    }
}
