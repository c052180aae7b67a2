//! Brings a venue back after a disaster, and keeps its generations apart.
//!
//! A recovery is one pass over the venue's history. It takes each entry from whichever of its [`Sources`] still has it,
//! executes all that follows the newest checkpoint, and holds the result against the base ledger. To [`rehearse`] is to
//! make that pass and no more. To [`recover`] is to make it while writing the backup of the venue's next *generation*,
//! which ends in a snapshot of its last entry. So the new venue begins like any whose archives have lost their disks,
//! and needs nothing on its own disks but a log that [starts there](write_log).
//!
//! | module | is |
//! |---|---|
//! | `lease` | how a running venue learns that it may still acknowledge, or has been replaced |
//! | `succession` | how a new generation takes the base ledger, and waits out the old one's lease |
//! | `heirs` | how a repeat knows that an interrupted run's generation never ran |
//! | `lineage` | which generation is the last, where each earlier one was cut off, and what was lost on the way |
//! | `survey` | what each source holds, and what is wrong with it |
//! | `ledger`, `stopped_ledger`, `logs`, `mirrors` | the base ledger, the sequencers' logs and the mirrors, as sources |
//! | `replay` | the pass itself |
//! | `gaps`, `annexes` | how it keeps the registry right where the log is lost |
//! | `closes` | how it records the fails of the days that it executes |
//! | `correction` | how it lifts a halt |
//! | `records` | what the archives have recorded, and a new generation must know |
//! | `keys` | whether the API keys stay, and the new ones if not |
//! | `assurances` | what no source can show, so that the operator must say it |
//! | `report` | what the operator is told |

mod annexes;
mod assurances;
mod closes;
mod correction;
mod gaps;
mod heirs;
mod keys;
mod lease;
mod ledger;
mod lineage;
mod logs;
mod mirrors;
mod records;
mod replay;
mod report;
mod rulings;
mod stopped_ledger;
mod succession;
mod survey;
mod unread;
mod unvouched;

use std::{io, time::Duration};

use anyhow::Context;
use keelhaul_clearing::Seq;
use keelhaul_disk::Disk;
use keelhaul_ledger_format::SigningKey;
use keelhaul_protocol::{
    NodeId, Timestamp,
    archive::Position,
    settlement::{BatchNumber, GenerationName},
};
use keelhaul_sequencing::AnnexKeys;
use keelhaul_store::VenueStore;

pub use crate::{
    assurances::Assurances,
    keys::{KeyPlan, NewKeys},
    lease::{Leaseholder, Leases},
    logs::write_log,
    mirrors::{MirrorSource, ReadBodyFile},
    records::Records,
    report::{Bridged, ChangedResult, Condition, Corrected, Kept, LeftOut, Report, Source, Stretch, Wrong},
    stopped_ledger::StoppedLedger,
    succession::BaseLedger,
};
use crate::{
    lineage::Lineage,
    replay::Rebuilt,
    succession::{Predecessor, Successor},
    survey::{OldGap, Survey},
};

/// The disk of an archive or a sequencer that is not running. It is only read.
pub struct Folder {
    /// What the operator calls it.
    pub name: String,
    /// Whose it was.
    pub node: NodeId,
    /// The generation that wrote it, if that is known.
    pub generation: Option<u32>,
    /// Its files.
    pub disk: Box<dyn Disk>,
}

/// All that a recovery starts from.
pub struct Sources<'a> {
    /// The store, as the newest generation that the operator knows of.
    pub store: VenueStore,
    /// Every version that may have sealed an annex. The base ledger may have later ones than the store.
    pub annex_keys: AnnexKeys,
    /// The base ledger.
    pub ledger: &'a mut dyn BaseLedger,
    /// Its slot.
    pub slot: Duration,
    /// What the archives sign its entries with.
    pub signing_key: SigningKey,
    /// Whether the store shows a rotation that has replaced secrets which the operator's plan still accepts.
    pub has_missed_rotation: bool,
    /// A random name for the generation that is to be made.
    pub successor: GenerationName,
    /// The disks that survive.
    pub folders: Vec<Folder>,
    /// The mirrors that can be read.
    pub mirrors: Vec<MirrorSource>,
    /// Whether the venue has ever had a mirror.
    pub trusts_certificates: bool,
    /// The sequencers that the venue began with. A log that has had others says so itself.
    pub founders: Vec<NodeId>,
    /// Its API keys.
    pub keys: KeyPlan,
    /// What the operator says of them.
    pub assurances: Assurances,
    /// It is told how far the work has come.
    pub progress: fn(Stage),
}

/// What a recovery is doing. One that is confirmed goes through the first three twice.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "the variants' comments cover the fields")]
pub enum Stage {
    /// Reading through the sources.
    Surveying,
    /// Loading and hashing a checkpoint.
    Loading,
    /// Going through the history, in which it has `reached` one transaction and will end with about the `last`.
    Replaying { reached: Seq, last: Seq },
    /// Taking the base ledger, and waiting for the old generation's lease to run out.
    Succeeding,
}

/// The generation that a recovery has made.
#[derive(Clone, Debug)]
pub struct Recovered {
    /// Its number.
    pub generation: u32,
    /// Its name, which the base ledger now bears.
    pub name: GenerationName,
    /// The generation that began the base ledger, unless that is the venue's first.
    pub ledger_name: Option<GenerationName>,
    /// Where its log starts.
    pub start: Position,
    /// The venue's last time, which is 0 if no source had any.
    pub time: Timestamp,
    /// What its nodes must [tell their store](VenueStore::keeping).
    pub tables_kept: Vec<u64>,
    /// Its API keys.
    pub keys: NewKeys,
    /// The version of the store's key that seals its annexes, and so must be in its nodes' files.
    pub annex_key: usize,
}

/// What a rehearsal found.
pub struct Rehearsal {
    /// What the operator is told.
    pub report: Report,
    /// The generation that it read, and what it made of that.
    rebuilt: Option<(Lineage, Rebuilt)>,
    predecessor: Option<Predecessor>,
    /// A store may deny them, and most recoveries need none.
    needs_deletes: bool,
    /// The first wrong batch, if only the pass has shown it.
    suspect: Option<BatchNumber>,
}

impl Rehearsal {
    /// Fails, changing nothing, if the base ledger would refuse a successor, if it would keep something that needs the operator's word,
    /// if the store lacks a kind of call, or if the venue may still run and is not to be taken over.
    pub fn ensure_way_is_clear(&self, sources: &mut Sources, take_over: bool) -> anyhow::Result<()> {
        let predecessor = self.predecessor.as_ref().context("the rehearsal failed")?;
        predecessor.ensure_may_be_succeeded()?;
        self.rebuilt.iter().try_for_each(|(_, rebuilt)| sources.assurances.ensure_cover(&rebuilt.kept))?;
        if self.needs_deletes && lineage::marked_generation(&sources.store)?.is_some() {
            sources.store.try_changes()?;
        }
        if take_over { Ok(()) } else { predecessor.ensure_has_stopped(sources) }
    }
}

/// Rebuilds the venue in memory and checks it. It changes nothing, and may run beside a live venue.
pub fn rehearse(sources: &mut Sources) -> Rehearsal {
    const REPEATS_MAX: usize = 2;
    // A ledger that answers, but lacks an entry that it has just shown, has had a rewrite.
    for _ in 0..REPEATS_MAX {
        let (rehearsal, is_unchecked) = rehearse_once(sources);
        if !is_unchecked || sources.ledger.head().is_err() {
            return rehearsal;
        }
    }
    rehearse_once(sources).0
}

/// It also says whether it failed for what the ledger did not serve.
fn rehearse_once(sources: &mut Sources) -> (Rehearsal, bool) {
    let (mut needs_deletes, mut suspect, mut cannot_settle) = (false, None, false);
    let mut found = Predecessor::find(sources);
    let (rebuilt, mut report) = loop {
        let (mut report, mut overlooked) = (Report { cannot_settle, ..Report::default() }, None);
        let rebuilt = Survey::take(sources, suspect, &mut report).and_then(|mut survey| {
            if cannot_settle {
                survey.give_up_unposted();
            }
            let rebuilt = survey.rebuild(None, None);
            overlooked = survey.doubt.as_ref().and_then(|doubt| doubt.overlooked);
            let rebuilt = rebuilt?;
            if survey.assurances.has_lost_ledger && !survey.assurances.accepts_lost_ledger_entries {
                mirrors::ensure_none_is_ahead(survey.mirrors, rebuilt.headers.len())?;
            }
            needs_deletes = survey
                .tables
                .need_deletes(survey.needed_after(), survey.unindexed_through())
                .context("cannot read the store")?;
            Ok((survey.lineage, rebuilt))
        });
        let has_old_gap = rebuilt.as_ref().is_err_and(|error| error.is::<OldGap>());
        // Each pass doubts from an earlier batch than the one before, or needs less.
        match overlooked {
            Some(batch) => suspect = Some(batch),
            None if has_old_gap && sources.assurances.accepts_lost_tables && !cannot_settle => {
                cannot_settle = true
            }
            None => break (rebuilt, report),
        }
    };
    if let Ok((_, Rebuilt { kept, .. })) = &rebuilt {
        found = found.and_then(|predecessor| predecessor.ensure_has_witnessed(kept).map(|()| predecessor));
    }
    match &rebuilt {
        Ok((lineage, rebuilt)) => {
            (report.kept, report.halted_at) =
                (Some(lineage.with_unfinished(&rebuilt.kept)), rebuilt.halted_at);
            report
                .warnings
                .extend(sources.assurances.ensure_cover(&rebuilt.kept).err().map(|it| it.to_string()));
        }
        Err(error) => report.refusal = Some(format!("{error:#}")),
    }
    match &found {
        Ok(predecessor) => predecessor.describe(&mut report),
        Err(error) => (report.kept, report.refusal) = (None, report.refusal.or(Some(format!("{error:#}")))),
    }
    let mut errors = rebuilt.as_ref().err().into_iter().chain(found.as_ref().err());
    let is_unchecked =
        errors.any(|it| matches!(it.downcast_ref(), Some(keelhaul_audit::Error::Unchecked(_))));
    (
        Rehearsal { report, rebuilt: rebuilt.ok(), predecessor: found.ok(), needs_deletes, suspect },
        is_unchecked,
    )
}

/// Shuts every earlier generation out of the store, and only then reads what it keeps and writes the next one's backup.
/// It then takes the base ledger for that generation, and waits until no earlier one can acknowledge anything.
///
/// It does nothing unless the rehearsal succeeded. If it fails later or is interrupted, the generation that it began
/// must not be started, and it can be called again.
pub fn recover(sources: &mut Sources, rehearsal: Rehearsal) -> anyhow::Result<(Recovered, Report)> {
    let ((rehearsed, earlier), predecessor) =
        rehearsal.rebuilt.zip(rehearsal.predecessor).context(rehearsal.report.refusal.unwrap_or_default())?;
    let generation = lineage::unused_generation(sources)?;
    let store = sources.store.of_generation(generation).named(sources.successor.0);
    store.take_over().context("cannot take the store over")?;
    let store_taken_at = predecessor.store_taken_at(sources)?;

    let mut report = Report { cannot_settle: rehearsal.report.cannot_settle, ..Report::default() };
    let (successor, records) = (Successor::of(sources), Records::gather(sources)?);
    let trusts_certificates = sources.trusts_certificates;
    let mut survey = Survey::take(sources, rehearsal.suspect, &mut report)?;
    if rehearsal.report.cannot_settle {
        survey.give_up_unposted();
    }
    let earlier =
        (survey.lineage.generation == rehearsed.generation && survey.doubt.is_none()).then_some(earlier);
    survey.closes_kept_through = earlier.as_ref().map_or(Seq(0), |earlier| {
        let mut kept = earlier.kept.clone();
        predecessor.qualify(&mut kept);
        Seq(survey.keys.shared_through(&kept))
    });
    let earlier = earlier.filter(|it| it.last_close <= survey.closes_kept_through);
    survey.store_closes(&store)?;
    let mut rebuilt = survey.rebuild(Some(&store), earlier)?;
    survey.assurances.ensure_cover(&rebuilt.kept)?;
    predecessor.qualify(&mut rebuilt.kept);
    report.kept = Some(survey.lineage.with_unfinished(&rebuilt.kept));
    records.pass_on(rebuilt.headers.len(), &store)?;
    (survey.progress)(Stage::Succeeding);
    if predecessor.is_newest && survey.lineage.generation == rehearsed.generation {
        heirs::begin(&store, rehearsed.generation).context("cannot write to the store")?;
    }
    // A new ledger has nothing to take back.
    if let Some(doubt) = survey.doubt.as_mut().filter(|_| !survey.assurances.has_lost_ledger) {
        predecessor.lift_halt(survey.ledger, &successor, doubt, &rebuilt.headers)?;
    }
    predecessor.announce_new_ledger(survey.ledger, &successor, &rebuilt.headers)?;
    // The generation counts in the store only once no other can win the base ledger.
    let ledger_taken_at = predecessor.yield_ledger(survey.ledger, &successor, &rebuilt.headers)?;
    predecessor.ensure_nothing_false_came(survey.ledger, trusts_certificates)?;
    keelhaul_archive::save_succession(&store, &survey.ledger.head()?).context("cannot write to the store")?;
    let keys = survey.keys.succeed(successor.name, &rebuilt.kept);
    survey.lineage.recoveries = keys.recoveries.clone();
    survey.lineage.succeed(rebuilt.cut, survey.tables.last_intact(), &rebuilt.kept, &store)?;
    heirs::end(&store).context("cannot write to the store")?;
    // Until the new generation counts, another run would need these as sources.
    remove_lost_snapshots(&store, &rebuilt.headers).context("cannot write to the store")?;
    survey.trim_tables(&store).context("cannot write to the store")?;
    successor.outlast_lease(survey.ledger, store_taken_at.max(ledger_taken_at))?;
    (report.generation, report.halted_at) =
        (Some(successor.name), predecessor.halted_at.or(rebuilt.halted_at));
    report.is_ledger_new = survey.assurances.has_lost_ledger;
    Ok((
        Recovered {
            generation,
            name: successor.name,
            ledger_name: survey.ledger.new_ledger()?.map(|it| it.generation),
            start: rebuilt.start,
            time: rebuilt.time,
            annex_key: rebuilt.annex_key,
            tables_kept: survey.lineage.tables_kept,
            keys,
        },
        report,
    ))
}

/// The numbers of batches that were lost will be used again, and a snapshot must not pass for one of the new ones.
fn remove_lost_snapshots(store: &VenueStore, batches: &[keelhaul_archive::Batch]) -> io::Result<()> {
    keelhaul_snapshot::retain(store, |header| {
        let place = header.number.0.checked_sub(1);
        place.and_then(|place| batches.get(place as usize)).is_some_and(|batch| batch.header == *header)
    })
}
