//! Auditing the whole chain as ranges between snapshots, side by side.
//!
//! Each range starts from a state with a root on the ledger, and ends at the root from which the next one starts.
//! It also checks the entries that the next one takes on trust. One outline places them all, each at the first entry
//! that claims its batch, which is where the range before it ends. So if every range holds, the chain holds, exactly
//! as if it had been audited from the start.

use std::{
    collections::BTreeSet,
    num::NonZeroUsize,
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
};

use keelhaul_protocol::settlement::BatchNumber;
use keelhaul_snapshot::{Manifest, SnapshotSource};

use crate::{Audit, BodySources, Error, InvalidBatch, LedgerSource, Outline, Summary, audit::find_snapshot};

/// Ranges differ in cost, so each thread gets a few.
const RANGES_PER_THREAD: u64 = 2;
/// A range first decodes what comes before it in its segment. One that would decode more than this many times its own
/// length takes more work from the other threads than it spares them.
const WARM_UP_RATIO_MAX: u64 = 2;

/// What an audit found to hold, and the first batch that does not, if there is one.
type Findings = (Summary, Option<InvalidBatch>);

/// Audits the final chain on several threads, each of which holds a whole state and calls `connect` for its own
/// way to the ledger. The findings are those of an audit from the first entry.
pub fn audit_ranges<Ledger: LedgerSource>(
    connect: impl Fn() -> Result<Ledger, Error> + Sync,
    snapshots: &dyn SnapshotSource,
    bodies: &BodySources,
    threads: NonZeroUsize,
) -> Result<Findings, Error> {
    let outline = Outline::of_final(&mut connect()?, None)?;
    let starts = match outline.flaw() {
        Some(_) => vec![None],
        None => choose_starts(&outline, snapshots, threads.get() as u64 * RANGES_PER_THREAD)?,
    };
    let audit_range = |range: usize, last: Option<BatchNumber>| -> Result<Findings, Error> {
        let mut ledger = connect()?;
        let mut audit = Audit::start_range(&mut ledger, &outline, snapshots, starts[range].as_ref(), last)?
            .with_bodies(bodies.clone());
        match audit.run_through(last) {
            Ok(()) => Ok((audit.summary(), None)),
            Err(Error::Wrong(invalid)) => Ok((audit.summary(), Some(invalid))),
            Err(unchecked) => Err(unchecked),
        }
    };
    let last_of = |range: usize| starts.get(range + 1)?.as_ref().map(Manifest::batch);
    let results = run_in_order(starts.len(), threads, |range| audit_range(range, last_of(range)));

    let (mut bytes_before, mut mirror_keys) = (0, BTreeSet::new());
    for (range, result) in results.into_iter().enumerate() {
        let (mut summary, mut invalid) = result?;
        // A fault may show ahead of what was executed, and a batch on the way to it may be the first that is wrong.
        if invalid.zip(last_of(range)).is_some_and(|(invalid, last)| invalid.batch > last) {
            (summary, invalid) = audit_range(range, None)?;
        }
        summary.first_batch = 1;
        summary.bytes += bytes_before;
        mirror_keys.extend(summary.mirror_keys);
        summary.mirror_keys = mirror_keys.iter().copied().collect();
        if invalid.is_some() || range + 1 == starts.len() {
            return Ok((summary, invalid));
        }
        bytes_before = summary.bytes;
    }
    unreachable!("a range is left out only after one that does not hold")
}

/// Where the ranges start: at the first entry, and then at snapshots that are about evenly spread.
fn choose_starts(
    outline: &Outline,
    snapshots: &dyn SnapshotSource,
    ranges: u64,
) -> Result<Vec<Option<Manifest>>, Error> {
    let end = outline.watermarks().published;
    let (mut starts, mut before, mut range_end) = (Vec::new(), end.batch, end.seq.0);
    while before.0 > 1
        && let Some(manifest) = find_snapshot(snapshots, BatchNumber(before.0 - 1))?
    {
        before = manifest.batch();
        let length = range_end.saturating_sub(manifest.header.last.0);
        if length < end.seq.0 / ranges {
            continue;
        }
        let segment_start = outline.segment_before(before).after.seq.0;
        if manifest.header.last.0.saturating_sub(segment_start) / WARM_UP_RATIO_MAX <= length {
            range_end = manifest.header.last.0;
            starts.push(Some(manifest));
        }
    }
    starts.push(None);
    starts.reverse();
    Ok(starts)
}

/// Audits ranges on some threads, starting them in order and starting no more once one does not hold.
fn run_in_order(
    count: usize,
    threads: NonZeroUsize,
    audit_range: impl Fn(usize) -> Result<Findings, Error> + Sync,
) -> Vec<Result<Findings, Error>> {
    let (next, results) = (AtomicUsize::new(0), Vec::from_iter((0..count).map(|_| OnceLock::new())));
    let work = || {
        while let range = next.fetch_add(1, Ordering::Relaxed)
            && let Some(result) = results.get(range)
            && let Ok((_, None)) = result.get_or_init(|| audit_range(range))
        {}
        next.fetch_max(count, Ordering::Relaxed);
    };
    thread::scope(|scope| (0..threads.get().min(count)).for_each(|_| drop(scope.spawn(work))));
    results.into_iter().map_while(OnceLock::into_inner).collect()
}
