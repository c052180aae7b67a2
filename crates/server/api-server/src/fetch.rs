//! Fetching entries from an archive, and from a resolver whatever the directory lacks in order to show them.

use std::{ops::Range, sync::Arc};

use futures_util::future::try_join_all;
use keelhaul_clearing::{BrokerId, FeatureLevel, Seq};
use keelhaul_protocol::{
    api::{Code, Failure},
    archive::{Lookup, LookupResult},
    history::{
        Entry, ExecutedBundle,
        feed::{Facts, FeedPage, FeedQuery},
    },
    results::{READ_RECORDS_MAX, Read},
};
use tokio::task::yield_now;

use crate::{
    directory::{Accounts, Carriers, Named},
    entries::{STRETCH_ENTRIES_MAX, Stretch, entries_from, soundness},
    level,
    service::Service,
};

/// A read of either size keeps a resolver busy for well under a millisecond.
const READ_ACCOUNTS_MAX: usize = READ_RECORDS_MAX;
const READ_ASSETS_MAX: usize = 2048;
const READS_AT_ONCE: usize = 8;
/// Far more than an archive ever covers in one page.
const PAGE_TRANSACTIONS_MAX: u64 = 1 << 22;

/// Bundles from the one that holds `from` on. There is none only if `from` is after `min_seq`, and not executed.
pub async fn bundles(
    service: &Service,
    from: Seq,
    count: u64,
    min_seq: Seq,
) -> Result<Vec<ExecutedBundle>, Failure> {
    let lookup =
        Lookup::Entries { from, limit: count.min(STRETCH_ENTRIES_MAX) as u32, min_seq, repeater: None };
    Ok(service.look_up(lookup).await?.unwrap_entries())
}

/// Up to `count` entries from one that is executed, and at least that one.
pub async fn stretch(service: &Service, from: Seq, count: u64) -> Result<Stretch, Failure> {
    let bundles = bundles(service, from, count, from).await?;
    let entries = Vec::from_iter(entries_from(&bundles, from).take(count as usize));
    if entries.is_empty() {
        return Err(soundness::unsound(from));
    }
    stretch_of(service, &bundles, entries, from).await
}

/// Makes a stretch of some entries of these bundles, from `first` on.
pub async fn stretch_of(
    service: &Service,
    bundles: &[ExecutedBundle],
    entries: Vec<Entry<'_>>,
    first: Seq,
) -> Result<Stretch, Failure> {
    let mut due = (first.0..).map(|seq| Seq(seq)..Seq(seq + 1));
    entries.iter().zip(&mut due).try_for_each(|(entry, due)| soundness::ensure_form(entry, due))?;
    let (named, end) = (Named::new(&entries, bundles), Seq(first.0 + entries.len() as u64));
    sort_out(service, entries, named, first..end).await
}

/// Asks for the next entries that some brokers may see. There is none only if `from` is after `min_seq`, and not executed.
pub async fn page(service: &Service, from: Seq, min_seq: Seq, brokers: &[BrokerId]) -> Result<Page, Failure> {
    Ok(match service.look_up(Lookup::Feed(FeedQuery { from, min_seq, brokers: brokers.to_vec() })).await? {
        LookupResult::Feed(page) => Page::Split(page),
        other => Page::Whole(other.unwrap_entries()),
    })
}

/// An archive's answer for the feeds.
pub enum Page {
    Split(FeedPage),
    Whole(Vec<ExecutedBundle>),
}

impl Page {
    /// The first transaction that it does not cover.
    pub fn end(&self, from: Seq) -> Seq {
        match self {
            Self::Split(page) => page.end,
            Self::Whole(bundles) => {
                bundles.last().map_or(from, |last| Seq(last.first.0 + last.outcomes.len() as u64))
            }
        }
    }

    /// It must answer a question with these arguments.
    pub async fn into_stretch(
        self,
        service: &Service,
        from: Seq,
        brokers: Arc<[BrokerId]>,
    ) -> Result<Stretch, Failure> {
        let page = match &self {
            Self::Whole(bundles) => {
                return stretch_of(service, bundles, entries_from(bundles, from).collect(), from).await;
            }
            Self::Split(page) if page.end.0 - from.0 > PAGE_TRANSACTIONS_MAX => {
                return Err(soundness::unsound(from));
            }
            Self::Split(page) => page,
        };
        let (mut entries, mut named) =
            (Vec::with_capacity(page.entries.len().min(1 << 16)), Named::starting_at(from));
        let (mut facts, mut next, mut soundness) = (Facts::default(), from, Ok(()));
        let decodes = page.decode(&mut facts, |entry, facts| {
            soundness = soundness.clone().and_then(|()| soundness::ensure_form(&entry, next..page.end));
            if soundness.is_ok() {
                named.push(entry.seq, facts.carriers.iter().copied(), facts.is_whole);
                next = Seq(entry.seq.0 + 1);
                entries.push(entry);
            }
        });
        soundness?;
        if !decodes || (brokers.contains(&BrokerId::VENUE) && entries.len() as u64 != page.end.0 - from.0) {
            return Err(soundness::unsound(next));
        }
        service.directory().add_terms(facts.terms.into_iter().map(|(asset, terms)| (asset, Some(terms))));
        let mut stretch = sort_out(service, entries, named, from..page.end).await?;
        stretch.end_for(page.end, brokers);
        Ok(stretch)
    }
}

/// The entries must be well formed and in order, and include every move of an account in the span.
async fn sort_out(
    service: &Service,
    entries: Vec<Entry<'_>>,
    named: Named,
    span: Range<Seq>,
) -> Result<Stretch, Failure> {
    let (first, last) = (span.start, Seq(span.end.0.saturating_sub(1)));
    if !span.is_empty() {
        learn_moves(service, Seq(first.0.saturating_sub(1))).await?;
        service.directory().add_moves(first..=last, entries.iter().filter_map(Entry::moved));
    }
    let carriers = fill_directory(service, &entries, named).await?;
    let (mut stretch, mut entries) = (Stretch::new(first, entries.len(), carriers), entries.into_iter());
    while stretch.add_some(&mut entries, &service.directory().known()) {
        yield_now().await;
    }
    Ok(stretch)
}

/// Learns the terms of every asset that these entries moved, and the broker of every account that they name or
/// touch. They must be in order, and the moves up to the last one known.
async fn fill_directory(service: &Service, entries: &[Entry<'_>], named: Named) -> Result<Carriers, Failure> {
    let Some(last) = entries.last().map(|entry| entry.seq) else { return Ok(Carriers::default()) };
    let directory = service.directory();
    let unclear = {
        let known = directory.known();
        Vec::from_iter(entries.iter().filter(|entry| !entry.has_legs_by(|asset| known.terms(asset))))
    };
    for assets in directory.unknown_assets(&unclear).chunks(READ_ASSETS_MAX) {
        let found =
            service.read(Read::Assets(assets.to_vec()), Some(last)).await?.1.unwrap_assets().0.into_iter();
        if found.len() != assets.len() {
            return Err(Code::Unavailable.because("a resolver lacks an asset that has moved"));
        }
        let terms = found.map(|(asset, record, _)| (asset, record.listing.security.map(|it| it.terms())));
        directory.add_terms(terms);
    }
    {
        let known = directory.known();
        unclear.iter().try_for_each(|entry| soundness::ensure_legs(entry, &known))?;
    }
    let (mut carriers, lacking) = directory.cached_carriers(entries, named, READ_ACCOUNTS_MAX as u32).await;
    directory.complete(&mut carriers, &lacking, &brokers(service, &lacking, last).await?).await;
    Ok(carriers)
}

/// Learns every move of an account up to an executed transaction.
pub async fn learn_moves(service: &Service, through: Seq) -> Result<(), Failure> {
    let known = || service.directory().known().moves.through();
    while let after = known()
        && after < through
    {
        let (moves, end) = match level::lacking_through(service, FeatureLevel::SECOND, Some(through)).await? {
            Some(end) => (Vec::new(), end),
            None => service.look_up(Lookup::Moves { after, through }).await?.unwrap_moves(),
        };
        service.directory().add_moves(Seq(after.0 + 1)..=end, moves.into_iter());
    }
    Ok(())
}

/// The brokers of some ranges of accounts, after some transaction or later.
async fn brokers(
    service: &Service,
    ranges: &[Accounts],
    after: Seq,
) -> Result<Vec<Option<BrokerId>>, Failure> {
    let (mut rest, mut brokers) = (ranges, Vec::new());
    while !rest.is_empty() {
        let mut reads = Vec::new();
        while !rest.is_empty() && reads.len() < READS_AT_ONCE {
            let mut total = 0;
            let overflow = rest.iter().position(|&(_, count)| {
                total += count as usize;
                total > READ_ACCOUNTS_MAX
            });
            let (asked, later) = rest.split_at(overflow.unwrap_or(rest.len()));
            reads.push(service.read(Read::Brokers(asked.to_vec()), Some(after)));
            rest = later;
        }
        for (seq, found) in try_join_all(reads).await? {
            learn_moves(service, seq).await?;
            brokers.extend(found.unwrap_brokers());
        }
    }
    Ok(brokers)
}

#[tokio::test]
async fn a_split_page_is_shown_without_a_resolver_and_only_to_its_brokers_and_a_false_one_is_refused() {
    use keelhaul_clearing::{AccountId, Packed};
    use keelhaul_protocol::history::feed::FeedEntry;

    let (keys, (inbox, time, check, recoveries, stopping)) =
        (tokio::sync::watch::channel(None).1, Default::default());
    let service = Service::new(inbox, keys, time, check, recoveries, stopping);
    let read = async |seqs: &[u64], spare_bytes, brokers: &[u16]| {
        let mut bytes = Vec::new();
        for &seq in seqs {
            let facts = Facts { carriers: vec![(AccountId(7), BrokerId(seq as u16))], ..Facts::default() };
            FeedEntry::encode(&Entry { seq: Seq(seq), ..crate::directory::issue(7, 1) }, &facts, &mut bytes);
        }
        bytes.resize(bytes.len() + spare_bytes, 0);
        let page = FeedPage { end: Seq(9), entries: Packed::from_parts(seqs.len() as u32, bytes.into()) };
        Page::Split(page)
            .into_stretch(&service, Seq(1), brokers.iter().copied().map(BrokerId).collect())
            .await
    };
    let stretch = read(&[2, 5], 0, &[2, 3, 5]).await.unwrap();
    let seen = [2, 3, 5].map(|broker| stretch.next_visible(BrokerId(broker), Seq(1)));
    assert_eq!((seen, stretch.end()), ([Some(Seq(2)), None, Some(Seq(5))], Seq(9)));
    assert_eq!(stretch.legs(Seq(5), BrokerId(5), &service.directory().known()).len(), 1);
    assert_eq!([0, 3, 4].map(|broker| stretch.serves(BrokerId(broker))), [false, true, false]);
    for (seqs, spare_bytes, broker) in
        [([5, 2], 0, 2), ([2, 2], 0, 2), ([2, 9], 0, 2), ([2, 5], 1, 2), ([2, 5], 0, 0)]
    {
        assert!(read(&seqs, spare_bytes, &[broker]).await.is_err(), "{seqs:?}, {spare_bytes}, {broker}");
    }
}
