//! `resume` goes on without a replica that is only hung, and that later wakes beside disks which have forgotten that.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_disk::DiskImage;
use keelhaul_history_checker::{Check, Violation};
use keelhaul_protocol::{NodeId, Role};
use keelhaul_replicated_log::operator::{self, Refusal};
use rand::Rng;

use super::{POLL_PERIOD, Run};
use crate::count;

/// How long a refusal is watched. It outlasts the wait for archives that are down.
const REFUSAL_POLLS: u32 = 40;

/// A log after such a `resume`.
pub(super) struct LeftOut {
    role: Role,
    /// Those that were excused before it, and took the hung one's place.
    stand_ins: Vec<NodeId>,
    /// Those that took part both before and after it.
    others: Vec<NodeId>,
    /// From just before it.
    old_disks: BTreeMap<NodeId, DiskImage>,
}

/// What becomes of the archives between the `resume` and the waking.
#[derive(Clone, Copy, Debug)]
pub(super) enum ArchivesFate {
    RunOn,
    LosePower,
    LoseDisks,
}

impl ArchivesFate {
    pub const ALL: [Self; 3] = [Self::RunOn, Self::LosePower, Self::LoseDisks];
}

impl Run {
    /// Leaves one replica hung and left out, and trades on until more is final.
    pub(super) fn leave_out_a_hung_replica(&mut self, role: Role) -> Result<LeftOut, Violation> {
        count(&mut self.coverage, format_args!("left out: a hung {role}"), 1);
        let (stand_ins, mut others) = self.split(role);
        self.nemesis.keep_down(&stand_ins, &mut self.cluster);
        self.wait(|run| {
            let excused = |id: &NodeId| run.cluster.report(*id).metric("log_excused_voters") as usize;
            others.iter().find(|id| excused(id) < stand_ins.len()).map(|id| format!("{id} excuses too few"))
        })?;
        let old_disks = self.copy_disks();
        self.nemesis.release();
        self.nemesis.hang(others.pop());
        self.pass_some(1_500..2_500)?;
        // Until the others have given a hung leader up, `resume` finds nothing to do.
        self.wait(|run| {
            operator::has_started(&run.cluster.survey(role))
                .ok()
                .map(|()| format!("the {role}s go on unasked"))
        })?;
        self.resume_log(role)?;
        self.await_service()?;
        self.await_finality()?;
        Ok(LeftOut { role, stand_ins, others, old_disks })
    }

    /// The stand-ins stop, the others forget the `resume`, and the hung one wakes. By its roster, those are a quorum.
    pub(super) fn wake_beside_forgetful_disks(
        &mut self,
        LeftOut { role, stand_ins, others, old_disks }: &LeftOut,
        are_emptied: bool,
        archives_fate: ArchivesFate,
    ) -> Result<(), Violation> {
        self.is_trading = false;
        self.nemesis.keep_down(&[&stand_ins[..], others].concat(), &mut self.cluster);
        // The backup must have all that the archives are to come back with.
        self.pass(Duration::from_secs(2))?;
        for id in self.cluster.of(Role::Archive) {
            match archives_fate {
                ArchivesFate::RunOn => continue,
                ArchivesFate::LosePower => {
                    self.cluster.kill(id);
                    self.cluster.drive(id).disk.lose_power(self.rng.random());
                }
                ArchivesFate::LoseDisks => {
                    self.cluster.kill(id);
                    self.cluster.drive(id).disk.wipe();
                }
            }
        }
        let true_disks = self.copy_disks();
        for id in others {
            let disk = &self.cluster.drive(*id).disk;
            if are_emptied { disk.wipe() } else { disk.restore(&old_disks[id]) }
        }
        self.nemesis.release();
        self.nemesis.hang(None);
        self.nemesis.keep_down(stand_ins, &mut self.cluster);
        self.is_trading = true;
        self.expect_no_resume(*role)?;

        // The stand-ins alone would do, unless they are too few to make a majority of whole disks.
        if are_emptied && others.len() > 1 {
            self.nemesis.keep_down(others, &mut self.cluster);
            others.iter().for_each(|id| self.cluster.drive(*id).disk.restore(&true_disks[id]));
        }
        self.nemesis.release();
        self.pass_some(1_500..2_500)?;
        self.resume_log(*role)
    }

    /// Fails unless a log stays without a leader, and `resume` refuses it for what the archives hold.
    pub(super) fn expect_no_resume(&mut self, role: Role) -> Result<(), Violation> {
        self.wait(|run| {
            let decision = operator::resume(&run.cluster.survey(role));
            (!matches!(decision, Err(Refusal::Never(_))))
                .then(|| format!("`resume` says {decision:?} of the {role}s"))
        })?;
        for _ in 0..REFUSAL_POLLS {
            self.pass(POLL_PERIOD)?;
            if operator::resume(&self.cluster.survey(role)).is_ok() {
                return Err(Check::Durable.fails(format!("the {role}s could go on below the floor")));
            }
        }
        Ok(())
    }
}
