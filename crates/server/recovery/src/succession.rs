//! How a new generation takes the base ledger from the old one, and waits until that can acknowledge nothing more.
//!
//! An append names its parent, so of two recoveries that go on from one generation only one wins. The old generation's
//! [lease](crate::lease) comes from the ledger or the store, so it has run out one term after both were taken.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, bail, ensure};
use keelhaul_archive::{Batch, Finality};
use keelhaul_audit::LedgerSource;
use keelhaul_ledger_format::{BatchEnd, NewLedger, Notice, SigningKey, Succession};
use keelhaul_protocol::{
    Role, Time,
    ledger::{Append, BoardEnd, Height, Rejection, Reply, Request},
    settlement::{BatchNumber, GenerationName},
    timing::{LEASE_RENEWAL_PERIOD, LEASE_SLOTS, LEASE_TERM_MIN, REQUEST_DEADLINE, lease_term},
};

use crate::{
    Kept, Records, Report, Sources,
    correction::{Doubt, Halts},
    heirs,
    lease::Leases,
    lineage::Lineage,
    unvouched::Unvouched,
};

const POLL_PERIOD: Duration = Duration::from_millis(100);
/// A succession takes five slots, and nine if a rewrite drops it. A ledger that needs this many is kept busy by somebody.
const SLOTS_MAX: u32 = 50;
const WAIT_MIN: Duration = Duration::from_secs(60);

const FORBIDDEN: &str = "the base ledger would not take this plan's succession: the ledgers must run 0.5 or later, \
                         with files from this plan.json";
const RETIRED: &str = "this plan.json is from before a `keelhaul rotate`, which has replaced its secrets; use the newest \
                       one, or if that is lost, replace this one's secrets first";
const UNKNOWN_MIRRORS: &str = "this plan.json is from before the venue had mirrors, whose certificates the archives have \
                               accepted; use the newest one, or if that is lost, give `init` or `up` the venue's --mirrors \
                               and --publish again";
const NOT_LOST: &str = "the base ledger holds entries, so it is not lost: recover without --new-ledger. If too few of its \
                        disks survive to resume it, stop those ledgers and move their folders away";
const USED: &str = "the ledgers' folders are of the base ledger that an earlier `recover --new-ledger` began, and the venue has \
                    run on that since. If it is lost too, stop any ledger, move those folders out of this one (data/ledger-N \
                    and config/ledger-N.data), and run this again";
const BLANK: &str = "the base ledger is empty, though the venue has a history: bring back the ledgers' disks, or if they \
                     are lost, give --new-ledger";
const BELOW_FLOOR: &str = "the base ledger lacks entries or notes that an archive has seen final, so a recovery would take \
                           them back: start the ledgers on their true disks, or if those are lost, give \
                           --accept-lost-ledger-entries";
const OVERSTATED: &str = "an entry on the base ledger lacks the bodies that it claims, so the signing key may be stolen: \
                          give --correct";

/// The base ledger, asked as its operator, and the clock by which a recovery waits for it.
pub trait BaseLedger: LedgerSource {
    /// Lets so much time pass, and gives the uptime then.
    fn pause(&mut self, duration: Duration) -> Time;

    /// Whether it answers nobody else, and has not since the recovery began.
    fn is_stopped(&self) -> bool {
        false
    }
}

/// What a recovery has found of the generation that it would replace.
pub(crate) struct Predecessor {
    leases: Leases,
    /// When those had been read.
    read_at: Time,
    /// The chain's generation, and any that a rewrite could bring back.
    names: BTreeSet<GenerationName>,
    /// The chain's generation, if it was made from another copy of the store.
    rival: Option<GenerationName>,
    /// Whether no generation can have run since the one whose sources are read.
    pub is_newest: bool,
    /// Why this plan cannot succeed it.
    obstacle: Option<String>,
    /// The wrong batch, if the venue is halted and this recovery leaves it so.
    pub halted_at: Option<u64>,
    correction_count: usize,
    /// What the ledger claimed when its bodies were checked, if they were.
    checked: Option<Unvouched>,
    /// Whether the venue has never written to the ledger.
    is_blank: bool,
    /// Whether the ledger is to take the place of a lost one.
    is_new: bool,
}

impl Predecessor {
    pub fn find(sources: &mut Sources) -> anyhow::Result<Self> {
        let store = sources.store.for_reading(0);
        let leases = Leases::read(&store).context("cannot read the store")?;
        let read_at = sources.ledger.pause(Duration::ZERO);
        let generation = Lineage::read(sources)?.generation;
        let finality = known_finality(sources, generation)?;
        let is_below_floor = is_below_floor(sources, finality)?;
        let key = sources.ledger.published_key()?;
        // A new ledger knows none of the lost one's keys.
        let is_retired = sources.has_missed_rotation
            || Records::gather(sources)?.ledger.replaced_keys.contains(&sources.signing_key.public())
            || key.as_ref().is_some_and(|key| key.has_retired(sources.signing_key.public()));
        let correction_count = key.as_ref().map_or(0, |key| key.corrections.len());
        let standing = sources.ledger.standing()?;
        let (is_new, is_empty) =
            (sources.assurances.has_lost_ledger, standing.head.tip().height == Height(0));
        let mut known = store.names().context("cannot read the store")?;
        if is_new {
            let note = sources.ledger.new_ledger()?;
            let has_no_batch = standing.tip.watermarks.anchored == BatchEnd::default();
            ensure!(is_empty || has_no_batch && note.is_some(), NOT_LOST);
            // A run that was interrupted has left its note there, and perhaps its succession. No node has run since.
            let last_run = leases.generations().max();
            let is_unused =
                |name: GenerationName| known.iter().any(|it| it.1 == name.0 && Some(it.0) > last_run);
            ensure!(note.is_none_or(|note| is_unused(note.generation)), USED);
        }
        let newest = standing.tip.generation;
        let is_unfinished_heir = known
            .iter()
            .find(|it| it.1 == newest.0 && it.0 > generation)
            .map_or(Ok(false), |it| heirs::is_pending(&store.for_reading(it.0), generation))
            .context("cannot read the store")?;
        known.extend([(sources.store.generation(), sources.store.name()), (generation, Default::default())]);

        // No entry has the height 0, so this only shows whether the ledger knows the operator.
        let probe = Append { height: Height(0), parent: Default::default(), payload: Default::default() };
        let may_append =
            sources.ledger.ask(Request::Append(probe))?.reply == Reply::Rejected(Rejection::Stale);
        let halted_at =
            Halts::read(sources)?.upheld.filter(|_| !sources.assurances.corrects).map(|batch| batch.0);
        let is_judged = halted_at.is_some() || sources.assurances.corrects;
        let claims = if is_below_floor { None } else { Unvouched::read(sources.ledger, finality)? };
        let forged = claims.and_then(|claims| claims.forged_certificate(sources));
        let is_false = match claims {
            Some(claims) if !is_judged => claims.false_body(sources.ledger)?.is_some(),
            _ => false,
        };
        let obstacles = [
            (is_retired, RETIRED),
            (!may_append, FORBIDDEN),
            (is_below_floor, BELOW_FLOOR),
            (claims.is_some_and(|claims| claims.shows_unknown_mirrors(sources)), UNKNOWN_MIRRORS),
            (is_false, OVERSTATED),
        ];
        let obstacle = obstacles.into_iter().find_map(|(holds, obstacle)| holds.then(|| obstacle.to_owned()));
        Ok(Self {
            leases,
            read_at,
            names: [standing.finalized, standing.included, standing.tip].map(|state| state.generation).into(),
            rival: known.iter().all(|&(_, name)| name != newest.0).then_some(newest),
            is_newest: (known.contains(&(generation, newest.0)) || is_unfinished_heir) && !is_new,
            obstacle: obstacle.or(forged.map(describe_forgery)),
            halted_at,
            correction_count,
            checked: claims.filter(|_| !is_judged),
            is_blank: is_empty && key.is_none(),
            is_new,
        })
    }

    /// Fails if a history would go onto an empty ledger unasked. That one could not have shown a source to be old.
    pub fn ensure_has_witnessed(&self, kept: &Kept) -> anyhow::Result<()> {
        ensure!(self.is_new || !self.is_blank || kept.kept_through == 0, BLANK);
        Ok(())
    }

    /// Tells every reader of a ledger that replaces a lost one, before the first entry.
    pub fn announce_new_ledger(
        &self,
        ledger: &mut dyn BaseLedger,
        successor: &Successor,
        kept: &[Batch],
    ) -> anyhow::Result<()> {
        if self.is_new && ledger.new_ledger()?.is_none() {
            let notice =
                Notice::NewLedger(NewLedger { generation: successor.name, batches: kept.len() as u64 });
            let reply = ledger.ask(Request::Post { body: notice.encode(), stamp: 0 })?.reply;
            ensure!(
                matches!(reply, Reply::Posted(_)),
                "the new ledger did not take its first note: {reply:?}"
            );
        }
        Ok(())
    }

    /// The sequencers' logs cannot show where a later generation ended, nor what it revoked. Only the ledger shows that there
    /// was none.
    pub fn qualify(&self, kept: &mut Kept) {
        kept.is_end_known &= self.is_newest;
        kept.has_most_logs &= self.is_newest;
        kept.follows_rival = self.rival.is_some();
        if !self.is_newest {
            kept.may_have_lost = keelhaul_protocol::recoveries::Loss::Revocations;
        }
    }

    pub fn describe(&self, report: &mut Report) {
        report.kept.iter_mut().for_each(|kept| self.qualify(kept));
        (report.halted_at, report.is_ledger_new) = (self.halted_at.or(report.halted_at), self.is_new);
        report.warnings.extend(self.rival.map(describe_rival));
        report.warnings.extend(self.obstacle.clone());
    }

    /// Fails if anything shows that it may still run. That takes until a running one would have renewed its lease.
    pub fn ensure_has_stopped(&self, sources: &mut Sources) -> anyhow::Result<()> {
        if let Some(rival) = self.rival {
            bail!(describe_rival(rival));
        }
        let (end, mut now) =
            (self.read_at + lease_wait(LEASE_TERM_MIN), sources.ledger.pause(Duration::ZERO));
        loop {
            if let Some(node) = self.renewer(sources)? {
                bail!(
                    "the venue is still running, as {node} has renewed its lease; stop it, or shut it out with --take-over"
                );
            } else if now >= end {
                return Ok(());
            }
            now = sources.ledger.pause(LEASE_RENEWAL_PERIOD.min(end - now));
        }
    }

    fn renewer(&self, sources: &Sources) -> anyhow::Result<Option<String>> {
        let leases = Leases::read(&sources.store.for_reading(0)).context("cannot read the store")?;
        Ok(leases.renewed_since(&self.leases).map(str::to_owned))
    }

    /// A recovery that the ledger refuses would fail only after it had shut the venue out of its store.
    pub fn ensure_may_be_succeeded(&self) -> anyhow::Result<()> {
        self.obstacle.clone().map_or(Ok(()), |obstacle| bail!(obstacle))
    }

    /// Once the succession is final, fails if a thief of the signing key got a false entry in before it. The successor's
    /// archives would believe that.
    pub fn ensure_nothing_false_came(
        &self,
        ledger: &mut dyn BaseLedger,
        trusts_certificates: bool,
    ) -> anyhow::Result<()> {
        let Some(checked) = self.checked else { return Ok(()) };
        let later = checked.since(ledger)?;
        ensure!(trusts_certificates || !later.has_certificate(), "{OVERSTATED}");
        ensure!(later.false_body(ledger)?.is_none(), "{OVERSTATED}");
        Ok(())
    }

    /// Once the store has been taken, gives a moment after which it has confirmed no lease.
    pub fn store_taken_at(&self, sources: &mut Sources) -> anyhow::Result<Time> {
        Ok(if self.renewer(sources)?.is_some() { sources.ledger.pause(Duration::ZERO) } else { self.read_at })
    }

    /// Posts the correction or the withdrawal. A correction is final at once, and gives the ledger to the successor.
    pub fn lift_halt(
        &self,
        ledger: &mut dyn BaseLedger,
        Successor { name, signing_key, slot }: &Successor,
        doubt: &mut Doubt,
        kept: &[Batch],
    ) -> anyhow::Result<()> {
        ledger.publish_key(signing_key, true)?;
        // Otherwise a rewrite could take the fault away, or bring another.
        let (tip, deadline) =
            (ledger.head()?.tip(), ledger.pause(Duration::ZERO) + WAIT_MIN.max(SLOTS_MAX * *slot));
        while ledger.head().map(|head| head.finalized.height < tip.height.min(head.tip().height))? {
            ensure!(ledger.pause(POLL_PERIOD) < deadline, "the base ledger makes nothing final");
        }
        let previous = ledger.standing()?.tip.generation;
        ensure!(self.names.contains(&previous), lost_to(previous));
        doubt.lift(ledger, *name, self.correction_count + 1, kept)?;
        // With this entry, nobody need read back through the void ones to learn where the chain stands.
        let standing = ledger.standing()?;
        if standing.tip.generation == *name {
            let succession = Succession { previous: *name, name: *name, cut: end_of(kept) };
            ledger.append_succession(signing_key, &standing, succession)?;
        }
        Ok(())
    }

    /// Appends the succession of a generation that has kept these batches, until it is final. Gives a moment after which
    /// the ledger has confirmed no lease.
    pub fn yield_ledger(
        &self,
        ledger: &mut dyn BaseLedger,
        successor: &Successor,
        kept: &[Batch],
    ) -> anyhow::Result<Time> {
        let Successor { name, signing_key, slot } = successor;
        // A new ledger begins with this succession, which is signed.
        let has_unsigned_past = ledger.new_ledger()?.is_none();
        ledger.publish_key(signing_key, has_unsigned_past)?;
        let cut = end_of(kept);
        let deadline = ledger.pause(Duration::ZERO) + WAIT_MIN.max(SLOTS_MAX * *slot);
        // The count of rewrites, the slot and the uptime when the succession was first seen after the last rewrite.
        let mut seen = None::<(u64, u64, Time)>;
        while ledger.pause(Duration::ZERO) < deadline {
            let standing = ledger.standing()?;
            let (head, previous) = (&standing.head, standing.tip.generation);
            seen.take_if(|(rewrites, ..)| *rewrites != head.rewrites);
            if previous == *name {
                let (_, slot, at) =
                    *seen.get_or_insert((head.rewrites, head.slot, ledger.pause(Duration::ZERO)));
                // The ledger's own slots cover a term even if this plan names a shorter slot than the old venue's.
                if standing.finalized.generation == *name && head.slot > slot + u64::from(LEASE_SLOTS) {
                    return Ok(if ledger.is_stopped() { self.read_at } else { at });
                }
            } else {
                ensure!(self.names.contains(&previous), lost_to(previous));
                let anchored = standing.tip.watermarks;
                let own = anchored.anchored.batch.0.checked_sub(1).map(|place| kept.get(place as usize));
                ensure!(
                    own.is_none_or(|own| own.is_some_and(|batch| batch.header.hash() == anchored.header_hash)),
                    "batch {} has been anchored meanwhile, so the old venue runs on another copy of the store",
                    anchored.anchored.batch.0
                );
                ledger.append_succession(
                    signing_key,
                    &standing,
                    Succession { previous, name: *name, cut },
                )?;
            }
            ledger.pause(POLL_PERIOD);
        }
        bail!("the base ledger has not made the succession final in time")
    }
}

/// What the archives knew to be final, which is nothing if the operator has accepted its loss. Beside a live venue it rises,
/// so it must be read before the ledger.
pub(crate) fn known_finality(sources: &Sources, generation: u32) -> anyhow::Result<Finality> {
    if sources.assurances.has_lost_ledger || sources.assurances.accepts_lost_ledger_entries {
        return Ok(Finality::default());
    }
    let archives = sources.folders.iter().filter(|folder| folder.node.role == Role::Archive);
    let store = sources.store.for_reading(generation).skipping();
    keelhaul_archive::known_finality(&store, archives.map(|folder| &*folder.disk))
        .context("cannot read the store or an archive's folder")
}

/// Whether the base ledger has lost what was final. No archive runs during a recovery that could hold the ledgers to their floor.
fn is_below_floor(
    sources: &mut Sources,
    floor @ Finality { height, hash, .. }: Finality,
) -> anyhow::Result<bool> {
    let (head, entries) = sources.ledger.entries(height.max(Height(1)), 1)?;
    let is_replaced = height > Height(0) && entries.first().is_none_or(|entry| entry.hash() != hash);
    let mut board = BoardEnd::default();
    sources.ledger.read_notes(&mut |note| _ = note.number <= floor.notes && board.take(note))?;
    let has_other_notes = floor.notes_checksum.is_some_and(|it| it != board.checksum);
    Ok(is_replaced || has_other_notes || floor.is_undone_by(&head))
}

/// The generation that a recovery makes.
pub(crate) struct Successor {
    pub name: GenerationName,
    signing_key: SigningKey,
    slot: Duration,
}

impl Successor {
    pub fn of(sources: &Sources) -> Self {
        Self { name: sources.successor, signing_key: sources.signing_key.clone(), slot: sources.slot }
    }

    /// Waits until the last lease from before `taken_at` has run out, and the last request under it has had its answer.
    pub fn outlast_lease(&self, ledger: &mut dyn BaseLedger, taken_at: Time) -> anyhow::Result<()> {
        let (end, now) = (taken_at + lease_term(self.slot) + REQUEST_DEADLINE, ledger.pause(Duration::ZERO));
        ledger.pause(lease_wait(end.saturating_sub(now)));
        let newest = ledger.standing()?.tip.generation;
        ensure!(newest == self.name, lost_to(newest));
        Ok(())
    }
}

/// A test that has killed its venue sets `KEELHAUL_TEST_VENUE_IS_DEAD`, which saves it 15 s for each recovery. Beside a venue
/// that lives this would be a split brain, so a release build has no such switch. See `journal/ci-in-15-minutes.md`.
fn lease_wait(wait: Duration) -> Duration {
    let is_dead = cfg!(debug_assertions) && std::env::var_os("KEELHAUL_TEST_VENUE_IS_DEAD").is_some();
    if is_dead { Duration::ZERO } else { wait }
}

fn end_of(batches: &[Batch]) -> BatchEnd {
    batches.last().map(|batch| BatchEnd::after(&batch.header)).unwrap_or_default()
}

fn lost_to(winner: GenerationName) -> String {
    format!(
        "another recovery has just given the base ledger to generation {winner}, so first find out whose that is"
    )
}

fn describe_forgery(BatchNumber(batch): BatchNumber) -> String {
    format!(
        "the base ledger has a certificate though by this plan.json the venue never had a mirror. If it has been given \
         some since, use the newest plan.json. If not, the signing key is stolen: replace the secrets, and give --correct --disown {batch}"
    )
}

fn describe_rival(name: GenerationName) -> String {
    format!(
        "the base ledger belongs to generation {name}, which was recovered from another copy of the store; use that \
         store, or shut that generation out with --take-over and lose all that it has not published"
    )
}
