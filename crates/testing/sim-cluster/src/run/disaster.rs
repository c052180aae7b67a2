//! A rehearsal of `recover` beside the live venue, and then the loss of disks and a real one.
//!
//! A real disaster may lose the last moments, which the checks would call a broken promise. So each of these leaves every
//! acknowledged transaction in some source, and the recovered venue is held to the whole record as usual.

use std::{io, time::Duration};

use keelhaul_disk::Disk;
use keelhaul_history_checker::{Check, Violation};
use keelhaul_protocol::{NodeId, Role};
use keelhaul_recovery::{Assurances, Folder, Kept, KeyPlan, MirrorSource, Recovered, Report, Sources};
use keelhaul_store::Store;
use rand::{Rng, seq::SliceRandom};

use super::{Run, STEP};
use crate::{cluster, count, fork_detector::ForkDetector, scenario::pick};

/// No message is on its way for longer. In service, those of an older generation cannot reach a newer one at all.
const DRAINING_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Loss {
    /// In mid-flow, with the leader cut off: every archive, and a minority of the sequencers.
    Archives,
    /// Most sequencers, once the archives have caught up.
    Sequencers,
    /// Every disk, once the tables have caught up.
    Everything,
}

impl Run {
    /// Leaves the cluster with nothing more to do than to heal.
    pub(super) fn suffer_disaster(&mut self) -> Result<(), Violation> {
        self.is_trading = true;
        self.pass_some(1..1_500)?;
        let backed_up = self.highest("backup_seq");
        let rehearsal =
            self.with_sources(&[], |sources| kept_in(keelhaul_recovery::rehearse(sources).report))?;
        if rehearsal.certain_through < backed_up {
            return Err(Check::Durable
                .fails(format!("{backed_up} was backed up, but a rehearsal found {rehearsal:?}")));
        }

        let loss = pick(&mut self.rng, &[Loss::Archives, Loss::Sequencers, Loss::Everything]);
        count(&mut self.coverage, format_args!("disaster: {loss:?}"), 1);
        let survivors = self.strike(loss)?;
        self.damage_backup().expect("the store works");
        self.recover_from(&survivors)
    }

    /// Recovers the venue that has stopped, and lets its nodes start on their new disks.
    pub(super) fn recover_from(&mut self, survivors: &[NodeId]) -> Result<(), Violation> {
        let mut last = None;
        // The second run has only what the first left in the store.
        for survivors in [survivors, &[]].into_iter().take(self.rng.random_range(1..=2)) {
            let (recovered, report) = self.with_sources(survivors, |sources| {
                let rehearsal = keelhaul_recovery::rehearse(sources);
                keelhaul_recovery::recover(sources, rehearsal)
                    .map_err(|error| Check::Recovery.fails(format!("{error:#}")))
            })?;
            count(&mut self.coverage, "stretches bridged", kept_in(report)?.bridged.len() as u64);
            (self.cluster.generation, last) = (recovered.generation, Some(recovered));
        }
        self.start_anew(last.expect("it was recovered"));
        Ok(())
    }

    /// Gives the nodes the disks that a recovery leaves them, and lets them start.
    pub(super) fn start_anew(&mut self, recovered: Recovered) {
        for id in self.holders() {
            let drive = self.cluster.drive(id);
            drive.disk.wipe();
            if id.role == Role::Sequencer {
                keelhaul_recovery::write_log(drive.share(), &self.cluster.scenario.topology, &recovered)
                    .expect("the disk works");
            }
        }
        self.cluster.scenario.topology.generation_name = recovered.name;
        self.cluster.keys.recoveries = recovered.keys.recoveries;
        self.cluster.keys.secrets.extend(recovered.keys.secrets);
        self.cluster.tables_kept = recovered.tables_kept;
        self.clients.record.sent_by_clerks.extend(self.fork_detector.borrow().sent_by_clerks());
        self.fork_detector = ForkDetector::install(&mut self.cluster.world);
        self.nemesis.release();
    }

    /// Stops every node but the ledgers, and says whose disks are left.
    pub(super) fn strike(&mut self, loss: Loss) -> Result<Vec<NodeId>, Violation> {
        let mut sequencers = self.cluster.of(Role::Sequencer);
        sequencers.shuffle(&mut self.rng);
        let minority = sequencers.len() / 2;
        if loss == Loss::Archives {
            let leader = sequencers.iter().copied().find(|&id| self.cluster.report(id).leader);
            for (&other, leader) in sequencers.iter().zip(std::iter::repeat(leader).map_while(|it| it)) {
                self.cluster.world.cut(leader, other);
                self.cluster.world.cut(other, leader);
            }
            self.pass_some(1..400)?;
        } else {
            self.nemesis.keep_down(&self.cluster.of(Role::Gateway), &mut self.cluster);
            self.pass_some(300..301)?;
            let metric = if loss == Loss::Everything { "history_stored_seq" } else { "backup_seq" };
            self.wait(|run| {
                (run.highest(metric) < run.highest("executed_seq")).then(|| format!("{metric} lags"))
            })?;
        }
        let venue: Vec<_> = self.cluster.nodes().into_iter().filter(|id| id.role != Role::Ledger).collect();
        self.nemesis.keep_down(&venue, &mut self.cluster);
        self.cluster.world.heal();
        self.pass(DRAINING_TIME + STEP)?;
        for id in self.holders() {
            self.cluster.drive(id).disk.lose_power(self.rng.random());
        }
        Ok(match loss {
            Loss::Archives => sequencers.split_off(minority),
            Loss::Sequencers => [&sequencers[..minority], &self.cluster.of(Role::Archive)].concat(),
            Loss::Everything => Vec::new(),
        })
    }

    /// Deletes or spoils a few objects of the backup. The tables, the logs or the archives still have what they held.
    fn damage_backup(&mut self) -> io::Result<()> {
        let store = self.cluster.store.clone();
        let mut objects = store.list("backup/0/pieces")?;
        objects.shuffle(&mut self.rng);
        objects.iter().take(pick(&mut self.rng, &[0, 1, 3])).try_for_each(|object| match self.rng.random() {
            true => store.delete(&object.key),
            false => store.put(&object.key, "rubbish".into()),
        })
    }

    pub(super) fn with_sources<T>(
        &mut self,
        survivors: &[NodeId],
        work: impl FnOnce(&mut Sources) -> T,
    ) -> T {
        let cluster = &mut self.cluster;
        let generation = Some(cluster.generation);
        let folder = |&node: &NodeId| Folder {
            name: node.to_string(),
            node,
            generation,
            disk: cluster.drive(node).share(),
        };
        work(&mut Sources {
            progress: drop,
            folders: survivors.iter().map(folder).collect(),
            mirrors: Vec::from_iter(cluster.of(Role::Mirror).into_iter().map(|id| {
                MirrorSource::of_folder(id.to_string(), cluster.drive(id).share()).expect("the disk works")
            })),
            store: cluster.venue_store(),
            annex_keys: keelhaul_archive::annex_keys(&cluster.venue_store()),
            trusts_certificates: cluster.scenario.topology.trusts_certificates(),
            founders: cluster.scenario.topology.founders_of(Role::Sequencer).collect(),
            keys: KeyPlan {
                original: cluster::original_keys(),
                recoveries: cluster.keys.recoveries.clone(),
                seed: [cluster.generation as u8; 32],
            },
            slot: cluster.scenario.topology.slot,
            signing_key: keelhaul_ledger_format::SigningKey::derive(&[0; 32]),
            has_missed_rotation: false,
            successor: keelhaul_protocol::settlement::GenerationName(cluster.world.rng().random()),
            assurances: Assurances { are_folders_current: Some(true), ..Assurances::default() },
            ledger: cluster,
        })
    }

    fn holders(&self) -> Vec<NodeId> {
        [Role::Sequencer, Role::Archive].map(|role| self.cluster.of(role)).concat()
    }

    pub(super) fn highest(&self, metric: &str) -> u64 {
        let reports = self.cluster.nodes().into_iter().map(|id| self.cluster.report(id));
        let has_it = |report: &keelhaul_protocol::Report| report.metrics.iter().any(|it| it.name == metric);
        reports.filter(has_it).map(|report| report.metric(metric)).max().unwrap_or(0)
    }
}

fn kept_in(report: Report) -> Result<Kept, Violation> {
    report.kept.clone().ok_or_else(|| Check::Recovery.fails(format!("`recover` refuses: {report:?}")))
}
