//! How far transactions have come on the base ledger and in the store, by the archives' reports.
//!
//! An archive that has just started knows less than it said before, and so may a gateway. What has not been read yet is
//! therefore never taken for a figure: the last one stands, or the stage is unknown.

use std::collections::BTreeMap;

use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    NodeId,
    archive::ArchiveStatus,
    settlement::{Coverage, SettlementProgress},
};

/// The stages on the base ledger.
#[derive(Default)]
pub(crate) struct OnLedger {
    merged: Option<SettlementProgress>,
    /// Whether they have once been all that anybody could vouch for. Until then this gateway may have shown more before its
    /// restart.
    has_caught_up: bool,
}

impl OnLedger {
    pub fn hear(&mut self, report: SettlementProgress) {
        self.has_caught_up |= report.is_conclusive();
        let merged = report.merge(self.merged.as_ref());
        self.has_caught_up |= self.merged.insert(merged).is_conclusive();
    }

    /// There are none until somebody has read the ledger.
    pub fn stages(&self) -> Option<SettlementProgress> {
        let merged = self.merged.clone().filter(|it| it.revision.is_some())?;
        let coverage = if self.has_caught_up { Coverage::Whole } else { merged.coverage };
        Some(SettlementProgress { coverage, ..merged })
    }
}

/// The last figures that an archive gave, even if it has since restarted.
#[derive(Default)]
struct Figures {
    stored: Option<Seq>,
    /// How far it has found the backup to be of its own history.
    confirmed: Option<Seq>,
    /// How far it has seen the backup reach, which it can tell even while it refills.
    seen: Option<Seq>,
}

/// The stages in the store.
#[derive(Default)]
pub(crate) struct InStore {
    archives: BTreeMap<NodeId, Figures>,
    /// It rises once every running archive has seen more. It falls only if one finds less than it did, as in another store.
    pub backed_up: Option<Seq>,
}

impl InStore {
    pub fn hear(&mut self, from: NodeId, status: &ArchiveStatus, running: impl Iterator<Item = NodeId>) {
        let last = self.archives.entry(from).or_default();
        if status.backed_up.is_some() && status.backed_up < last.confirmed {
            self.backed_up = self.backed_up.min(status.backed_up);
        }
        *last = Figures {
            stored: status.in_store.or(last.stored),
            confirmed: status.backed_up.or(last.confirmed),
            seen: status.backup.map(|end| end.position.seq).max(status.backed_up).or(last.seen),
        };
        let running = Vec::from_iter(running.filter_map(|id| self.archives.get(&id)));
        let seen_by_all = running.iter().map(|it| it.seen).min().flatten();
        let confirmed = running.iter().filter_map(|it| it.confirmed).max();
        self.backed_up = self.backed_up.max(seen_by_all.min(confirmed));
    }

    /// The last transaction in the tables.
    pub fn stored(&self) -> Option<Seq> {
        self.archives.values().filter_map(|it| it.stored).max()
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_protocol::{
        Role,
        archive::{BackupEnd, Position},
        epochs::Epoch,
        ledger::Revision,
        settlement::Claimed,
    };

    use super::*;

    /// Under a head that claims 300 to be published and 200 to be final.
    fn report(revision: Revision, vouched: u64) -> SettlementProgress {
        let claimed = Claimed { certified: Seq(300), finalized: Seq(200) };
        SettlementProgress {
            revision: Some(revision),
            anchored: Seq(400),
            certified: Seq(vouched),
            finalized: Seq(vouched.min(200)),
            coverage: if vouched < 300 { Coverage::Behind(claimed) } else { Coverage::Whole },
            ..SettlementProgress::default()
        }
    }

    fn revision(epoch: u32, writes: u64, slot: u64) -> Revision {
        Revision { epoch: Epoch(epoch), writes, slot }
    }

    fn shown(ledger: &OnLedger) -> Option<[u64; 2]> {
        ledger.stages().filter(|it| !it.is_behind()).map(|it| [it.certified.0, it.finalized.0])
    }

    #[test]
    fn stages_are_unknown_while_all_archives_are_behind_and_then_never_fall() {
        let mut ledger = OnLedger::default();
        (1..=3).for_each(|slot| ledger.hear(report(revision(0, 5, slot), 100)));
        assert_eq!((shown(&ledger), ledger.stages().unwrap().anchored), (None, Seq(400)));
        ledger.hear(report(revision(0, 5, 2), 300));
        assert_eq!(shown(&ledger), Some([300, 200]));
        ledger.hear(report(revision(0, 5, 4), 0));
        assert_eq!(shown(&ledger), Some([300, 200]));
    }

    #[test]
    fn what_an_archive_remembers_counts_only_once_the_ledger_is_seen_to_claim_no_more() {
        let mut ledger = OnLedger::default();
        ledger.hear(report(revision(0, 5, 1), 300).remembered());
        ledger.hear(report(revision(0, 5, 1), 100).remembered());
        assert_eq!(ledger.stages(), None);
        ledger.hear(report(revision(0, 5, 2), 0));
        assert_eq!(shown(&ledger), Some([300, 200]));
    }

    #[test]
    fn stages_are_shown_up_to_a_false_entry() {
        let (mut ledger, behind) = (OnLedger::default(), report(revision(0, 5, 1), 100));
        let Coverage::Behind(claimed) = behind.coverage else { unreachable!() };
        ledger.hear(SettlementProgress { coverage: Coverage::Refuted(claimed), ..behind });
        assert_eq!(shown(&ledger), Some([100, 100]));
    }

    #[test]
    fn stages_follow_a_ledger_that_has_lost_entries_or_empty_slots() {
        for (later, vouched) in
            [(revision(1, 2, 10), 0), (revision(1, 2, 10), 300), (revision(0, 6, 10), 300)]
        {
            let mut ledger = OnLedger::default();
            let far = Seq(900);
            let lost = report(revision(0, 5, 1000), 300);
            ledger.hear(SettlementProgress { anchored: far, certified: far, finalized: far, ..lost });
            ledger.hear(report(later, vouched));
            assert_eq!(shown(&ledger), Some([300, 200]));
        }
    }

    /// Each of two running archives in turn says what it has stored, confirmed and seen.
    fn in_store(reports: &[(u16, [Option<u64>; 3])]) -> [Option<u64>; 2] {
        let (mut store, archive) = (InStore::default(), |index| NodeId { role: Role::Archive, index });
        for &(index, figures) in reports {
            let [in_store, backed_up, seen] = figures.map(|it| it.map(Seq));
            let end =
                |seq| BackupEnd { position: Position { seq, ..Default::default() }, ..Default::default() };
            let status = ArchiveStatus { in_store, backed_up, backup: seen.map(end), ..Default::default() };
            store.hear(archive(index), &status, (0..2).map(archive));
        }
        [store.stored(), store.backed_up].map(|it| it.map(|seq| seq.0))
    }

    #[test]
    fn the_stores_stages_stand_while_archives_restart_and_go_on_while_one_refills() {
        let (sound, started) = ([Some(50), Some(70), Some(70)], [None; 3]);
        let restart = [(0, sound), (1, sound), (0, started), (1, started)];
        assert_eq!(in_store(&restart), [Some(50), Some(70)]);
        let refill = [(0, [None, None, Some(90)]), (1, [Some(60), Some(80), Some(80)])];
        assert_eq!(in_store(&[&restart[..], &refill].concat()), [Some(60), Some(80)]);
    }

    #[test]
    fn a_backup_that_no_archive_has_confirmed_is_unknown() {
        assert_eq!(in_store(&[(0, [None, None, Some(90)]), (1, [None, None, Some(90)])]), [None, None]);
    }

    #[test]
    fn the_stores_stages_fall_if_the_archives_find_less_there() {
        let [full, empty] = [70, 0].map(|seq| [Some(seq); 3]);
        assert_eq!(in_store(&[(0, full), (1, full), (0, empty), (1, empty)]), [Some(0), Some(0)]);
    }
}
