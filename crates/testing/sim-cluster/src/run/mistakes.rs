//! An operator's mistakes with the disks, which go beyond the fault model, and the commands that may follow them.
//!
//! After a mistake the venue owes only a refusal: no sequencer may take part, and `bootstrap` and `resume` must refuse too.
//! The clients go on trying meanwhile. Since no fork may have been made, the true disks are then put back, and the whole
//! record is held to every promise as usual.

use std::collections::BTreeMap;

use keelhaul_base_ledger::Ledger;
use keelhaul_disk::DiskImage;
use keelhaul_history_checker::{Check, Violation};
use keelhaul_protocol::{NodeId, Role};
use keelhaul_replicated_log::operator::{self, Order, Refusal, Survey, Surveys};
use keelhaul_sequencer::Sequencer;
use keelhaul_store::Condition;
use rand::{Rng, seq::SliceRandom};

use super::{POLL_PERIOD, Run, STEP};
use crate::{cluster::Cluster, count, scenario::pick};

/// How long a refusal is watched. It is many elections, and outlasts the wait for witnesses that are down.
const REFUSAL_POLLS: u32 = 15;

type Decide = fn(&Surveys) -> Result<Vec<(NodeId, Order)>, Refusal>;

/// What an operator does to a venue that is well.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    /// Most sequencers are replaced by empty ones, while the others lag.
    MostEmptied,
    /// Every disk is emptied.
    AllEmptied,
    /// The sequencers' disks are put back to an older copy, under the other nodes.
    OldSequencers,
    /// So are the archives', and every node restarts. Only the store remembers more, and at first it may be away.
    OldVenue,
    /// A minority is gone for good, and the others have older copies.
    ResumeOld,
    /// A minority is gone for good, and the others lose power. Here alone, `resume` is right.
    ResumeWhole,
}

impl Mistake {
    /// Each of them.
    pub const ALL: [Self; 6] = [
        Self::MostEmptied,
        Self::AllEmptied,
        Self::OldSequencers,
        Self::OldVenue,
        Self::ResumeOld,
        Self::ResumeWhole,
    ];
}

impl Run {
    /// Leaves the cluster with nothing more to do than to heal.
    pub(super) fn make_mistake(&mut self, mistake: Mistake) -> Result<(), Violation> {
        count(&mut self.coverage, format_args!("mistake: {mistake:?}"), 1);
        let (minority, majority) = self.split(Role::Sequencer);
        if mistake == Mistake::ResumeWhole {
            return self.resume_whole_disks();
        }
        let old_disks = self.copy_disks();
        if mistake == Mistake::MostEmptied {
            self.nemesis.keep_down(&minority, &mut self.cluster);
        }
        // What is final is in the archives and in the store, so each of them is now ahead of the copies.
        self.await_service()?;
        self.await_finality()?;
        self.is_trading = true;
        self.pass_some(1..300)?;

        let (stopped, changed) = match mistake {
            Mistake::MostEmptied => (majority.clone(), majority),
            Mistake::AllEmptied => (self.cluster.nodes(), self.cluster.nodes()),
            Mistake::OldVenue => (
                self.cluster.nodes(),
                [Role::Sequencer, Role::Archive].map(|role| self.cluster.of(role)).concat(),
            ),
            _ => (self.cluster.of(Role::Sequencer), self.cluster.of(Role::Sequencer)),
        };
        self.stop(&stopped)?;
        let true_disks = self.copy_disks();
        for id in &changed {
            match mistake {
                Mistake::MostEmptied | Mistake::AllEmptied => self.cluster.drive(*id).disk.wipe(),
                _ => self.cluster.drive(*id).disk.restore(&old_disks[id]),
            }
        }
        self.nemesis.release();
        if mistake == Mistake::ResumeOld {
            self.nemesis.keep_down(&minority, &mut self.cluster);
        }
        self.nemesis.step(&mut self.cluster);
        self.expect_refusal(mistake)?;

        self.stop(&changed)?;
        changed.iter().for_each(|id| self.cluster.drive(*id).disk.restore(&true_disks[id]));
        self.nemesis.release();
        Ok(())
    }

    fn expect_refusal(&mut self, mistake: Mistake) -> Result<(), Violation> {
        let went_on = |what: String| Check::Durable.fails(format!("after {mistake:?}, {what}"));
        for condition in [pick(&mut self.rng, &[Condition::Healthy, Condition::Away]), Condition::Healthy] {
            self.cluster.store.set_condition(condition);
            for _ in 0..REFUSAL_POLLS {
                self.pass(POLL_PERIOD)?;
                let surveys = self.cluster.survey(Role::Sequencer);
                if operator::has_started(&surveys).is_ok() {
                    return Err(went_on("the log has a leader".into()));
                }
                for (command, decide) in
                    [("bootstrap", operator::bootstrap as Decide), ("resume", operator::resume)]
                {
                    decide(&surveys)
                        .map_or(Ok(()), |_| Err(went_on(format!("`{command}` would go ahead"))))?;
                }
            }
        }
        self.wait(|run| {
            let surveys = run.cluster.survey(Role::Sequencer);
            let refusal = match mistake {
                Mistake::ResumeOld => operator::resume(&surveys).err(),
                _ => operator::has_started(&surveys).err(),
            };
            let names_recovery =
                matches!(&refusal, Some(Refusal::Never(why)) if why.contains("keelhaul recover"));
            (!names_recovery).then(|| format!("after {mistake:?}, nothing asks for a recovery: {refusal:?}"))
        })
    }

    fn resume_whole_disks(&mut self) -> Result<(), Violation> {
        let splits = [Role::Sequencer, Role::Ledger].map(|role| self.split(role));
        let (gone, rest): (Vec<_>, Vec<_>) = splits.into_iter().unzip();
        let (gone, rest) = (gone.concat(), rest.concat());
        self.is_trading = true;
        // Each stops in the middle of its work, so that some are left with a torn entry which no other has.
        for &id in &rest {
            self.cluster.drive(id).fail_after(self.rng.random_range(0..4));
        }
        self.pass_some(2..40)?;
        self.stop(&[&gone[..], &rest].concat())?;
        for &id in &rest {
            self.cluster.drive(id).disk.lose_power(self.rng.random());
            self.cluster.drive(id).fail_after(u64::MAX);
        }
        self.nemesis.release();
        self.nemesis.keep_down(&gone, &mut self.cluster);
        self.pass_some(500..1_000)?;
        for role in [Role::Sequencer, Role::Ledger] {
            if operator::has_started(&self.cluster.survey(role)).is_ok() {
                return Err(Check::Durable.fails(format!("the {role}s went on without being told to")));
            }
            self.resume_log(role)?;
        }
        self.await_service()?;
        self.await_finality()?;
        self.nemesis.release();
        Ok(())
    }

    /// Waits until `resume` would go ahead with a log, and gives its orders.
    pub(super) fn resume_log(&mut self, role: Role) -> Result<(), Violation> {
        self.wait(|run| match operator::resume(&run.cluster.survey(role)) {
            Ok(orders) => {
                orders.into_iter().for_each(|(id, order)| drop(run.cluster.tell_replica(id, Some(order))));
                None
            }
            Err(refusal) => Some(format!("the {role}s cannot resume: {refusal:?}")),
        })
    }

    /// Keeps nodes down, and lets the clients see that they are.
    fn stop(&mut self, nodes: &[NodeId]) -> Result<(), Violation> {
        self.nemesis.keep_down(nodes, &mut self.cluster);
        self.pass(STEP)
    }

    /// The largest minority of a role, and the rest.
    pub(super) fn split(&mut self, role: Role) -> (Vec<NodeId>, Vec<NodeId>) {
        let mut minority = self.cluster.of(role);
        minority.shuffle(&mut self.rng);
        let majority = minority.split_off(minority.len() / 2);
        (minority, majority)
    }

    pub(super) fn copy_disks(&mut self) -> BTreeMap<NodeId, DiskImage> {
        self.cluster.nodes().into_iter().map(|id| (id, self.cluster.drive(id).disk.snapshot())).collect()
    }
}

impl Cluster {
    pub(super) fn survey(&mut self, role: Role) -> Surveys {
        self.of(role).into_iter().map(|id| (id, self.tell_replica(id, None))).collect()
    }

    pub(super) fn tell_replica(&mut self, id: NodeId, order: Option<Order>) -> Option<Survey> {
        let answer = match id.role {
            Role::Sequencer => {
                self.world.call(id, |host: &mut keelhaul_recovery::Leaseholder<Sequencer>, io| {
                    host.node().answer_operator(order, io)
                })
            }
            _ => self.world.call(id, |node: &mut Ledger, io| node.answer_operator(order, io)),
        };
        answer?.ok()
    }
}
