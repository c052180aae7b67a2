//! Answering other nodes: with blocks, pages of a checkpoint, an executor's deltas, or a look into the past.
//!
//! Requests are taken from their queues in turn, and worked on a bounded amount at a time. One that runs into
//! damage is dropped: the sender turns to another archive, while this one is refilled.

mod delta_cache;
mod request_queue;
mod responder;

use keelhaul_protocol::{
    Fatal, Io, NodeId, Time,
    archive::{ArchiveMessage, Lookup, LookupResult},
};

pub(crate) use self::responder::Context;
use self::{
    delta_cache::DeltaCache,
    request_queue::{Priority, RequestQueues},
    responder::Responder,
};
use crate::{peers::send, records::ReadError};

/// The most answers that are given before other work has its turn, even if they all come from memory.
const SLICE_ANSWERS: u64 = 32;
/// The most requests that are looked at in that time. An archive that lags has thousands that wait for it
/// to catch up, and it never would if it looked at them all between one block and the next.
const SLICE_REQUESTS: usize = 256;

#[derive(Default)]
pub(crate) struct Server {
    queues: RequestQueues,
    /// How many requests of each queue are yet to have their turn in this round.
    turns_left: [usize; 2],
    delta_cache: DeltaCache,
    pub answered_count: u64,
}

impl Server {
    pub fn enqueue(&mut self, from: NodeId, request: ArchiveMessage, now: Time) {
        self.queues.take(from, request, now);
    }

    /// Works on each queue for one slice, and says when there may be more to do.
    pub fn advance(&mut self, context: &mut Context, io: &mut dyn Io) -> Result<Time, Fatal> {
        let now = io.now();
        let has_more =
            self.serve(Priority::Cluster, context, io)? | self.serve(Priority::Brokers, context, io)?;
        Ok(match self.delta_cache.gathering_until {
            _ if has_more => now,
            until if until > now => until,
            _ => Time::MAX,
        })
    }

    fn serve(&mut self, priority: Priority, context: &mut Context, io: &mut dyn Io) -> Result<bool, Fatal> {
        let (now, mut has_unfinished) = (io.now(), false);
        let read_bytes_max = context.files.read_bytes + responder::SLICE_BYTES;
        let answers_max = self.answered_count + SLICE_ANSWERS;
        let turns_left = &mut self.turns_left[priority as usize];
        if *turns_left == 0 || self.queues.len(priority) <= SLICE_REQUESTS {
            *turns_left = self.queues.len(priority);
        }
        for _ in 0..SLICE_REQUESTS.min(*turns_left) {
            if context.files.read_bytes >= read_bytes_max || self.answered_count == answers_max {
                break;
            }
            *turns_left -= 1;
            let Some(mut pending) = self.queues.next(priority, now) else { break };
            let mut responder = Responder::new(context, &mut self.delta_cache);
            match responder.answer(&mut pending, io) {
                Ok(Some(answer)) => {
                    self.answered_count += 1;
                    match (pending.request, answer) {
                        (
                            ArchiveMessage::Lookup { id, lookup: lookup @ Lookup::Reference { .. } },
                            ArchiveMessage::LookupResult { result: LookupResult::Pruned(_), .. },
                        ) if context.historian.can_answer(&lookup) => {
                            context.historian.ask((pending.from, id), lookup, now)
                        }
                        (_, answer) => send(io, pending.from, answer),
                    }
                }
                Ok(None) => {
                    has_unfinished |= pending.is_begun();
                    self.queues.requeue(pending, now);
                }
                Err(ReadError::Damaged(file)) => context.damaged = Some(file),
                Err(ReadError::Fatal(error)) => return Err(error),
            }
        }
        Ok(has_unfinished || *turns_left > 0)
    }
}
