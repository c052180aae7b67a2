//! Looking entries up by the `reference` that their sender gave them.

use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use keelhaul_api_types as rpc;
use keelhaul_clearing::{Note, Seq};
use keelhaul_protocol::{
    api::{Code, Failure},
    archive::Lookup,
    history::{REFERENCE_PAGE_MAX, ReferenceQuery},
};

use super::{books::build, status::executed};
use crate::{broker_quota::Work, caller::Caller, entries, fetch, service::Service};

const LIMIT_DEFAULT: u64 = 100;
/// A page ends early once it has taken this long, or is this large. Its entries may each be in another file of the store.
const PAGE_TIME_MAX: Duration = Duration::from_secs(1);
const PAGE_BYTES_MAX: usize = 8 << 20;
/// Entries that are this close to each other are fetched as one stretch.
const STRETCH_LENGTH: u64 = 16;
const STRETCHES_AT_ONCE: usize = 4;

pub async fn entries(
    caller: &Caller,
    request: rpc::ReferenceLookup,
) -> Result<rpc::ReferenceEntries, Failure> {
    let rpc::ReferenceLookup { reference, from, limit, generation } = request;
    Note::Reference(&*reference).check().map_err(|fault| Code::Malformed.because(fault))?;
    let from = Seq(from.unwrap_or(1).max(1));
    caller.ensure_kept(generation.as_deref(), from.0 - 1).await?;
    let to = executed(&caller.service, Seq(u64::MAX)).await?;
    let service = &caller.with_permit(Work::Lookup).await?;
    let limit = page_length(limit);
    // One more shows where the next page begins.
    let query = ReferenceQuery {
        reader: caller.broker,
        reference: reference.clone(),
        from,
        to,
        limit: limit as u32 + 1,
    };
    let found = service.look_up(Lookup::ByReference(query)).await?.unwrap_by_reference();
    let (entries, next) = page(service, caller, &found, limit, Some(&reference)).await?;
    let lost = service.generation().recoveries.lost_notes_from(from.0);
    if let Some((first, last)) = lost.filter(|_| entries.is_empty() && next.is_none()) {
        return Err(Code::Unavailable.because(format_args!(
            "no entry is known to have this reference, but the venue was recovered without those of transactions {first} to \
             {last}: look for it in the log there, or give `from` {} to ask only about later ones",
            last + 1
        )));
    }
    Ok(rpc::ReferenceEntries { entries, next })
}

pub(super) fn page_length(limit: Option<u64>) -> usize {
    limit.unwrap_or(LIMIT_DEFAULT).clamp(1, REFERENCE_PAGE_MAX.into()) as usize
}

/// The first of some scattered entries, and where the next page begins.
pub(super) async fn page(
    service: &Service,
    caller: &Caller,
    found: &[Seq],
    limit: usize,
    reference: Option<&str>,
) -> Result<(Vec<rpc::LogEntry>, Option<u64>), Failure> {
    let began = Instant::now();
    let mut stretches =
        found[..found.len().min(limit)].chunk_by(|a, b| a.0 / STRETCH_LENGTH == b.0 / STRETCH_LENGTH);
    let (mut entries, mut done, mut size_bytes) = (Vec::new(), 0, 0);
    loop {
        let next = Vec::from_iter(stretches.by_ref().take(STRETCHES_AT_ONCE));
        let shown = try_join_all(next.iter().map(|seqs| show(service, caller, seqs, reference))).await?;
        for entry in shown.into_iter().flatten() {
            size_bytes += entries::size_bytes(&entry);
            entries.push(entry);
        }
        done += next.iter().map(|seqs| seqs.len()).sum::<usize>();
        if next.is_empty() || size_bytes > PAGE_BYTES_MAX || began.elapsed() > PAGE_TIME_MAX {
            break;
        }
    }
    caller.memory.add(size_bytes)?;
    caller.count_items(entries::item_count(&entries));
    Ok((entries, found.get(done).map(|seq| seq.0)))
}

/// Those of some entries that the caller sees, and sees the reference on if one is given. An archive goes by a hash.
async fn show(
    service: &Service,
    caller: &Caller,
    mut seqs: &[Seq],
    reference: Option<&str>,
) -> Result<Vec<rpc::LogEntry>, Failure> {
    let mut entries = Vec::new();
    while let (Some(&first), Some(last)) = (seqs.first(), seqs.last()) {
        let stretch = fetch::stretch(service, first, last.0 - first.0 + 1).await?;
        let held;
        (held, seqs) = seqs.split_at(seqs.partition_point(|&seq| stretch.holds(seq)));
        let (held, reference, service) = (held.to_vec(), reference.map(String::from), service.clone());
        let (broker, form, weight) =
            (caller.broker, caller.form, if stretch.is_quick_to_show() { 0 } else { usize::MAX });
        let show = move || {
            let known = service.directory().known();
            let own = held.into_iter().filter(|&seq| match &reference {
                Some(text) => stretch.note(seq, broker, &known).reference() == Some(text),
                None => stretch.next_visible(broker, seq) == Some(seq),
            });
            Ok(Vec::from_iter(own.map(|seq| stretch.show(seq, broker, form, &known))))
        };
        entries.extend(build(caller, weight, show).await?);
    }
    Ok(entries)
}
