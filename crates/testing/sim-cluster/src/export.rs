//! Reading the log and the ledger out of a cluster that has healed, by the ways that are open to users.

use std::{sync::Arc, time::Duration};

use keelhaul_audit::{Audit, Error, LedgerSource};
use keelhaul_clearing::{Outcome, Seq, Transaction};
use keelhaul_gateway::{Call, Reply};
use keelhaul_history_checker::{Check, Violation};
use keelhaul_protocol::{
    Role,
    archive::{Lookup, LookupResult},
    ledger::{Author, Request, Response},
    log::Reference,
};
use keelhaul_store::SharedStore;

use crate::{cluster::Cluster, gateway_host::CallId, reading::log_from};

/// No client draws so many call ids.
const TICKET: CallId = CallId::MAX;
const TIMEOUT: Duration = Duration::from_secs(5);

impl Cluster {
    /// Puts a call to the first gateway, and lets time pass until it is answered.
    pub fn call_and_wait(&mut self, call: Call) -> Result<Reply, Violation> {
        let failure = |why: String| Check::Recovery.fails(format!("after healing, {call:?} met {why}"));
        self.call(self.of(Role::Gateway)[0], TICKET, call.clone());
        let deadline = self.world.now() + TIMEOUT;
        while self.world.now() < deadline {
            self.world.run_for(Duration::from_millis(1));
            if let Some(reply) = self.take_reply(TICKET) {
                return reply.map_err(|error| failure(error.to_string()));
            }
        }
        Err(failure("silence".into()))
    }

    #[cfg(test)]
    pub fn export(&mut self, end: Seq) -> Result<Vec<(Transaction, Outcome)>, Violation> {
        self.export_noting_clerks(end, &mut Vec::new())
    }

    /// The log up to `end`: from the archives and their store, and from the ledger as far as those have lost it.
    /// It adds the `places` that the archives give to the clerks' stream.
    pub fn export_noting_clerks(
        &mut self,
        end: Seq,
        places: &mut Vec<Seq>,
    ) -> Result<Vec<(Transaction, Outcome)>, Violation> {
        let (mut log, clerks) = (Vec::new(), keelhaul_protocol::clerical::stream());
        while (log.len() as u64) < end.0 {
            let from = Seq(log.len() as u64 + 1);
            match self.call_and_wait(Call::Lookup(Lookup::Entries {
                from,
                limit: u32::MAX,
                min_seq: end,
                repeater: None,
            }))? {
                Reply::Lookup(LookupResult::Entries(bundles)) => {
                    for entry in bundles.iter().flat_map(|it| it.entries()).filter(|it| it.seq >= from) {
                        if matches!(entry.reference, Some(Reference::Stream(it, _)) if it.broker == clerks.broker && it.name == clerks.name)
                        {
                            places.push(entry.seq);
                        }
                    }
                    log.extend(log_from(from, &bundles));
                }
                Reply::Lookup(LookupResult::Pruned(kept)) => {
                    let posted = self.read_ledger(kept).map_err(|error| Check::Chain.fails(error))?;
                    log.extend(posted.into_iter().skip(log.len()));
                }
                _ => {}
            }
            if (log.len() as u64) < from.0 {
                return Err(Check::Durable.fails(format!("neither archives nor ledger have {from}")));
            }
        }
        Ok(log)
    }

    /// Audits as much as is final, and then its last batch again from the snapshot before it.
    pub fn check_chain(&mut self) -> Result<(), Violation> {
        let checked = self.read_ledger(Seq(u64::MAX)).and_then(|_| self.audit_from_snapshot());
        checked.map_err(|error| Check::Chain.fails(error))
    }

    fn audit_from_snapshot(&mut self) -> Result<(), Error> {
        let top = self.head()?.finalized.height;
        let last = self.watermarks_at(top)?.published.batch;
        let store: SharedStore = Arc::new(self.store.clone());
        let bodies = self.mirrored_bodies();
        let mut audit = Audit::start_near(self, &store, Some(last))?.with_bodies(bodies);
        while audit.summary().batches < last.0 {
            audit.step()?.expect("an audit reaches every batch that is final");
        }
        Ok(())
    }

    fn read_ledger(&mut self, before: Seq) -> Result<Vec<(Transaction, Outcome)>, Error> {
        let bodies = self.mirrored_bodies();
        let (mut audit, mut posted) = (Audit::start(self)?.with_bodies(bodies), Vec::new());
        while let Some(executed) = audit.step()?.filter(|executed| executed.seq < before) {
            posted.push((executed.transaction, executed.outcome));
        }
        Ok(posted)
    }
}

/// A replica may drop a request, as when it finds the entry damaged. So they are asked in turn, as the
/// ledger's own client asks them.
impl LedgerSource for Cluster {
    fn ask(&mut self, request: Request) -> Result<Response, Error> {
        let (replicas, mut answer) = (self.of(Role::Ledger), None);
        for &replica in &replicas {
            let receiver = self.ask_ledger(replica, Author::Archive, request.clone());
            let has_answered = |_: &mut _| {
                answer = receiver.try_recv().ok();
                answer.is_some()
            };
            if self.world.run_until(TIMEOUT / replicas.len() as u32, has_answered) {
                break;
            }
        }
        answer.ok_or_else(|| Error::Unchecked("the ledger does not answer".into()))
    }
}

impl keelhaul_recovery::BaseLedger for Cluster {
    fn pause(&mut self, duration: Duration) -> keelhaul_protocol::Time {
        let end = self.world.now() + duration;
        loop {
            for place in 0..self.meanwhile.len() {
                let mut happen = self.meanwhile.remove(place);
                happen(self);
                self.meanwhile.insert(place, happen);
            }
            if self.world.now() >= end {
                return self.world.now();
            }
            self.world.run_for(Duration::from_millis(10).min(end - self.world.now()));
        }
    }
}
