//! The clerks' requests, which come over the links between nodes, and then go the way of any other.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::{AssetId, BrokerId, Notes, RuleId};
use keelhaul_protocol::{
    Io, NodeId,
    api::{Code, Failure},
    clerical::{self, ClerkMessage, Receipt},
    log::Reference,
};

use super::Gateway;
use crate::call::{Call, Reply, Submission};

/// Who awaits a reply.
pub(crate) enum Caller<Ticket> {
    Host(Ticket),
    Clerk(Box<ClerkCall>),
    /// It was told that its time had ended, while its request stayed in a bundle.
    Answered,
}

pub(crate) struct ClerkCall {
    clerk: NodeId,
    id: u64,
    /// The asset of each call to a rule. Only the state could say that otherwise.
    pub calls: Vec<AssetId>,
    /// Those rules that admission found to be suspended, and for how much longer.
    pub suspended: BTreeMap<RuleId, Duration>,
}

impl<Ticket> Gateway<Ticket> {
    pub(super) fn on_clerk(&mut self, clerk: NodeId, message: ClerkMessage, io: &mut dyn Io) {
        let ClerkMessage::Submit { id, key, first, transactions, calls } = message else { return };
        let reference = Some(Reference::Stream(clerical::stream(), first));
        let submission = Submission {
            broker: BrokerId::VENUE,
            key,
            reference,
            transactions,
            notes: Notes::NONE,
            wants_legs: false,
        };
        let caller = Caller::Clerk(Box::new(ClerkCall { clerk, id, calls, suspended: BTreeMap::new() }));
        self.take_call(caller, Call::Submit(submission), Default::default(), io);
    }

    pub(super) fn answer(&mut self, caller: Caller<Ticket>, answer: Result<Reply, Failure>) {
        match caller {
            Caller::Host(ticket) => {
                if let Err(failure) = &answer {
                    *self.failures.entry(failure.code).or_default() += 1;
                }
                self.replies.push((ticket, answer));
            }
            Caller::Clerk(call) => {
                let receipt = match answer {
                    Err(_) if !call.suspended.is_empty() => {
                        Receipt::Suspended(call.suspended.into_iter().collect())
                    }
                    answer => receipt(answer),
                };
                self.receipts.push((call.clerk, ClerkMessage::Receipt { id: call.id, receipt }));
            }
            Caller::Answered => {}
        }
    }
}

fn receipt(answer: Result<Reply, Failure>) -> Receipt {
    match answer.map(Reply::unwrap_results) {
        Ok((results, provenance)) => Receipt::Applied {
            last: results.last().map(|&(seq, _)| seq).unwrap_or_default(),
            statuses: results.iter().map(|(_, outcome)| outcome.status).collect(),
            time: provenance.timing.filter(|_| !provenance.is_replayed).map(|it| it.resolver + it.executors),
        },
        Err(failure) => match failure.code {
            Code::OutOfOrder | Code::StreamConflict | Code::AlreadyApplied => Receipt::Overtaken,
            Code::Overloaded => Receipt::Busy,
            _ => Receipt::Failed(failure.to_string()),
        },
    }
}
