//! Looking entries up: a page of the log, one by its sequence number, and one by the submitter's own reference.

use std::time::{Duration, Instant};

use keelhaul_api_types as rpc;
use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::{
    api::{Code, Failure, REQUEST_TRANSACTIONS_MAX},
    archive::{Lookup, LookupResult},
    history::Entry,
    log::Reference,
    results::{Precedent, Read},
};

use super::{
    reads::standing,
    status::{executed, stage},
};
use crate::{
    broker_quota::Work,
    caller::{Caller, Form},
    entries::{self, LazyEntries, STRETCH_ENTRIES_MAX},
    fetch,
    service::{Service, stream_id},
    skipper::Skipper,
};

const LIMIT_DEFAULT: u64 = 1_000;
const PAGE_ENTRIES_MAX: u64 = 100_000;
/// This leaves room for the page's own fields under 16 MiB.
const PAGE_BYTES_MAX: usize = (16 << 20) - 128;
/// A broker's entries may be far apart. After this long the search stops, and `next` says where.
const SEARCH_TIME_MAX: Duration = Duration::from_millis(2_500);

/// A page that is being filled.
struct Page {
    reply: rpc::LogReply,
    limit: usize,
    size_bytes: usize,
    is_full: bool,
}

impl Page {
    /// Adds an entry if there is room, and says whether there is room for more.
    fn add(&mut self, entry: rpc::LogEntry) -> bool {
        self.size_bytes += entries::size_bytes(&entry);
        if self.size_bytes > PAGE_BYTES_MAX && !self.reply.entries.is_empty() {
            self.reply.next = entry.seq;
            self.is_full = true;
        } else {
            self.reply.next = entry.seq + 1;
            self.reply.entries.push(entry);
            self.is_full = self.reply.entries.len() == self.limit;
        }
        !self.is_full
    }
}

pub async fn log(caller: &Caller, request: rpc::LogRequest) -> Result<rpc::LogReply, Failure> {
    let (broker, began, start) = (caller.broker, Instant::now(), request.from.max(1));
    caller.ensure_kept(request.generation.as_deref(), start - 1).await?;
    let form = if request.packed { Form::Packed } else { caller.form };
    let end = executed(&caller.service, Seq(start)).await?;
    let service = &caller.with_permit(Work::Lookup).await?;
    let limit = request.limit.unwrap_or(LIMIT_DEFAULT).min(PAGE_ENTRIES_MAX) as usize;
    let reply = rpc::LogReply { entries: Vec::new(), next: start, caught_up: None };
    // Most pages are far from full, so once it is made only its real size counts.
    let _room = caller.quota.memory.reserve(PAGE_BYTES_MAX)?;
    let mut page = Page { reply, limit, size_bytes: 0, is_full: limit == 0 };
    // A page that does not move says that the log ends here, so the first stretch is read however late it is.
    let has_time = |next| next == start || began.elapsed() < SEARCH_TIME_MAX;
    let mut skipper = Skipper::new(broker);
    while page.reply.next <= end.0 && !page.is_full && has_time(page.reply.next) {
        page.reply.next = skipper.skip(service, Seq(page.reply.next), end).await.0;
        // Only the venue sees everything, and so knows how far to read. Others' strides double.
        let (from, missing) = (Seq(page.reply.next), (limit - page.reply.entries.len()) as u64);
        let stride = (from.0 - start).max(LIMIT_DEFAULT);
        let wanted = if broker == BrokerId::VENUE { missing } else { missing.max(stride) };
        let count = wanted.min(STRETCH_ENTRIES_MAX).min(end.0 - from.0 + 1);
        // The caller reads on after a loss, so it must first be given what comes before.
        let ends_page = |failure: &Failure| failure.code == Code::Pruned && from.0 > start;
        if broker == BrokerId::VENUE && request.brief {
            // Nothing is hidden and no leg is shown, so there is nothing to sort out.
            let bundles = match fetch::bundles(service, from, count, from).await {
                Err(failure) if ends_page(&failure) => break,
                found => found?,
            };
            for entry in entries::entries_from(&bundles, from).take(count as usize) {
                entries::soundness::ensure_form(&entry, Seq(page.reply.next)..Seq(page.reply.next + 1))?;
                if !page.add(entries::brief(&entry, form)) {
                    break;
                }
            }
            continue;
        }
        let stretch = match fetch::stretch(service, from, count).await {
            Err(failure) if ends_page(&failure) => break,
            found => found?,
        };
        skipper.note(&stretch);
        let (is_quick, service, is_brief) = (stretch.is_quick_to_show(), service.clone(), request.brief);
        let fill = move || {
            while !page.is_full {
                // The threads that serve everybody may be waiting to add to it.
                let known = service.directory().known();
                match stretch.next_visible(broker, Seq(page.reply.next)) {
                    Some(seq) if is_brief => page.add(stretch.show_briefly(seq, broker, form, &known)),
                    Some(seq) => page.add(stretch.show(seq, broker, form, &known)),
                    None => {
                        page.reply.next = stretch.end().0;
                        break;
                    }
                };
            }
            Ok(page)
        };
        page = if is_quick { fill() } else { caller.quota.compute(fill).await }?;
    }
    caller.count_items(entries::item_count(&page.reply.entries));
    Ok(page.reply)
}

/// An executed transaction's entry, unless the caller may not see it.
async fn entry(service: &Service, caller: &Caller, seq: Seq) -> Result<Option<rpc::LogEntry>, Failure> {
    let stretch = fetch::stretch(service, seq, 1).await?;
    let visible = stretch.next_visible(caller.broker, seq);
    Ok(visible.map(|seq| stretch.show(seq, caller.broker, caller.form, &service.directory().known())))
}

pub async fn transaction(
    caller: &Caller,
    request: rpc::TransactionRequest,
) -> Result<rpc::TransactionReply, Failure> {
    let seq = Seq(request.seq);
    caller.ensure_kept(None, seq.0).await?;
    let subject = if caller.broker == BrokerId::VENUE { "there is" } else { "this broker has" };
    let not_found = || Code::NotFound.because(format_args!("{subject} no transaction {seq}"));
    if seq == Seq(0) || seq > executed(&caller.service, seq).await? {
        return Err(not_found());
    }
    let service = &caller.with_permit(Work::Lookup).await?;
    let entry = entry(service, caller, seq).await?.ok_or_else(not_found)?;
    let header = service.look_up(Lookup::HeaderOf(seq)).await?.unwrap_header_of();
    Ok(rpc::TransactionReply {
        entry: Some(entry),
        stage: stage(seq, service.overview().await?.settled.as_ref()).to_owned(),
        batch: header.map(|header| header.number.0),
    })
}

/// What is said of a reference that was or may have been applied, and that no entry has.
pub(super) fn lost() -> Failure {
    Code::Unavailable
        .because("this may have been applied, in a stretch that was recovered without its ids and streams")
}

/// The first transaction that has a reference, and the end of an entry of the log that is not before it.
pub async fn find(
    service: &Service,
    reference: &Reference,
    min_seq: Seq,
) -> Result<Option<(Seq, Seq)>, Failure> {
    let unreadable = || Code::Unavailable.because("the history of that time cannot be read");
    let find = async |min_seq| {
        let read = Read::Precedent(reference.clone());
        let (mut precedent, through) = service.read(read, Some(min_seq)).await?.1.unwrap_precedent();
        if let (Some(Precedent::Forgotten { .. }), Some((stream, number))) = (precedent, reference.stream()) {
            let (next, _) = standing(service, stream, Some(min_seq)).await?;
            precedent = precedent.filter(|_| number < next.number());
        }
        let found = match precedent {
            None => None,
            Some(_) if matches!(reference.stream(), Some((_, 0))) => None,
            Some(Precedent::Id { first }) => Some(first),
            Some(precedent) => {
                let lookup = Lookup::Reference { reference: reference.clone(), min_seq: through };
                match service.look_up(lookup).await.map(LookupResult::unwrap_reference) {
                    Ok(None) if precedent != (Precedent::OldId { may_be_lost: false }) => return Err(lost()),
                    Err(failure) if failure.code == Code::Pruned => return Err(unreadable()),
                    found => found?,
                }
            }
        };
        Ok(found.map(|first| (first, through)))
    };
    match find(min_seq).await? {
        // What was found is true on either side of a partition, but only a majority can say that there is nothing.
        None => find(executed(service, Seq(u64::MAX)).await?).await,
        found => Ok(found),
    }
}

pub async fn by_reference(caller: &Caller, request: rpc::ReferenceRequest) -> Result<rpc::LogEntry, Failure> {
    let stream = stream_id(caller.broker, request.owner, request.stream)?;
    let reference = Reference::Stream(stream.clone(), request.number);
    let min_seq = executed(&caller.service, Seq(0)).await?;
    let service = &caller.with_permit(Work::Lookup).await?;
    let Some((seq, _)) = find(service, &reference, min_seq).await? else {
        let (_, is_in_doubt) = standing(service, &stream, Some(min_seq)).await?;
        let not_found = Code::NotFound.because(format_args!("this stream has no number {}", request.number));
        return Err(if is_in_doubt && request.number > 0 { lost() } else { not_found });
    };
    // A broker sees what was submitted with its key, but the entry may no longer say so.
    entry(service, caller, seq).await?.ok_or_else(lost)
}

pub async fn by_id(caller: &Caller, request: rpc::RequestLookup) -> Result<LazyEntries, Failure> {
    let reference = Reference::Id(caller.broker, request.id.parse()?);
    let min_seq = executed(&caller.service, Seq(0)).await?;
    let service = &caller.with_permit(Work::Lookup).await?;
    let not_found = || Code::NotFound.because("no request of this broker with that id has been applied");
    let (mut from, through) = find(service, &reference, min_seq).await?.ok_or_else(not_found)?;
    let mut found = LazyEntries::default();
    while from <= through {
        // Most requests are short, and an archive's own files give a long one whole.
        let count = if found.is_empty() { LIMIT_DEFAULT } else { REQUEST_TRANSACTIONS_MAX as u64 };
        let bundles = fetch::bundles(service, from, count, from).await?;
        let is_own = |entry: &Entry| entry.reference.map(Reference::plain) == Some(reference.borrowed());
        let own: Vec<_> = entries::entries_from(&bundles, from).take_while(is_own).collect();
        if own.is_empty() && found.is_empty() {
            return Err(lost());
        }
        let stretch = fetch::stretch_of(service, &bundles, own, from).await?;
        from = stretch.end();
        found.push(stretch, &caller.memory)?;
        if bundles.last().is_none_or(|bundle| from <= bundle.last()) {
            break;
        }
    }
    Ok(found)
}
