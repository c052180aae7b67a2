//! Whether another node's answer has the shape that its question calls for.
//!
//! One that has not is dropped, as if it were lost, so another node's answer counts. Nothing that is passed on to a caller
//! is of the wrong kind or length, or, but for a feed's page, fails to decode. Whether it is true is another matter.

use keelhaul_clearing::{AccountId, AssetId, PARTITIONS, Packed, Table};
use keelhaul_protocol::{
    archive::{Lookup, LookupResult},
    history::{
        ExecutedBundle,
        moment::{MomentQuery, MomentResult},
    },
    results::open_items::OpenItem,
    results::{BundleResult, Disposition, Original, Read, ReadResult},
};
use keelhaul_state::PartitionPath;
use serde::de::DeserializeOwned;

use crate::job::{Job, Task};

fn decodes<T: DeserializeOwned>(list: &Packed<T>) -> bool {
    list.decodes_all(|_| true)
}

pub(crate) fn fits_read(read: &Read, found: &ReadResult) -> bool {
    let account_count = match read {
        Read::Balances(query) => Some(query.accounts.len()),
        _ => None,
    };
    match found {
        ReadResult::Balances(pages, _) => account_count == Some(pages.len()),
        ReadResult::NotCarried(_) | ReadResult::TooLarge => account_count.is_some(),
        ReadResult::Stream(_) => matches!(read, Read::Stream(..)),
        ReadResult::Precedent(..) => matches!(read, Read::Precedent(_)),
        ReadResult::Keys(..) => matches!(read, Read::Keys | Read::KeyChanges(_)),
        ReadResult::KeyChanges(..) => matches!(read, Read::KeyChanges(_)),
        ReadResult::RulePage(_) => matches!(read, Read::RulePage(_)),
        ReadResult::Brokers(brokers) => {
            matches!(read, Read::Brokers(ranges) if ranges.iter().map(|range| range.1 as usize).sum::<usize>() == brokers.len())
        }
        ReadResult::Account(_) => matches!(read, Read::Account(_)),
        ReadResult::DryRun(results) => matches!(read, Read::DryRun(asked, _) if results.len() <= asked.len()),
        ReadResult::Assets(..) => {
            matches!(read, Read::Assets(_) | Read::AssetsFrom { .. } | Read::AssetsNamed { .. })
        }
        ReadResult::OpenItems(page) => {
            matches!(read, Read::OpenItems(scan) if page.items.iter().all(|(_, item)| table_of(item) == scan.table))
        }
        ReadResult::Extract(_) => matches!(read, Read::Extract(_)),
    }
}

fn table_of(item: &OpenItem) -> Table {
    match item {
        OpenItem::Instruction(..) => Table::Instruction,
        OpenItem::Reservation(..) => Table::Reservation,
        OpenItem::Order(..) => Table::Order,
    }
}

pub(crate) fn fits_lookup(lookup: &Lookup, found: &LookupResult) -> bool {
    match found {
        LookupResult::Pruned(_) => true,
        LookupResult::Headers(_) => matches!(lookup, Lookup::Headers { .. }),
        LookupResult::HeaderOf(_) => matches!(lookup, Lookup::HeaderOf(_)),
        LookupResult::Roots(roots, header) => {
            matches!(lookup, Lookup::Roots(batch) if *batch == header.number)
                && [PARTITIONS, 2 * PARTITIONS].map(usize::from).contains(&roots.partitions.len())
        }
        LookupResult::Entries(bundles) => {
            matches!(lookup, Lookup::Entries { .. } | Lookup::Feed(_)) && bundles.iter().all(is_whole)
        }
        // Its entries are too many to decode on this thread, so their reader checks them.
        LookupResult::Feed(page) => {
            matches!(lookup, Lookup::Feed(query) if query.from <= page.end && query.min_seq < page.end)
        }
        LookupResult::Statement(page) => {
            matches!(lookup, Lookup::Statement(_)) && page.subjects.len() == page.lines.len()
        }
        LookupResult::Steps(steps) => {
            steps.seqs.is_sorted_by(|seq, next| seq < next)
                && matches!(lookup, Lookup::Steps(query) if steps.seqs.iter().all(|seq| (query.from..=query.to).contains(seq)))
        }
        LookupResult::Reference(_) => matches!(lookup, Lookup::Reference { .. }),
        LookupResult::ByReference(seqs) => {
            let are_within = |from, to| seqs.iter().all(|seq| (from..=to).contains(seq));
            seqs.is_sorted_by(|seq, next| seq < next)
                && matches!(lookup, Lookup::ByReference(query) if are_within(query.from, query.to))
        }
        LookupResult::Skip(_) => matches!(lookup, Lookup::Skip { .. }),
        LookupResult::Recall(_) => matches!(lookup, Lookup::Recall { .. }),
        LookupResult::Moves(..) => matches!(lookup, Lookup::Moves { .. }),
        LookupResult::Moment(found) => {
            matches!(lookup, Lookup::Moment { query, .. } if fits_moment(query, found))
        }
        // Only mirrors and archives are given these.
        LookupResult::Annexes(_) | LookupResult::Transactions(..) => false,
    }
}

fn is_whole(
    ExecutedBundle { requests, transactions, outcomes, brokers, particulars, .. }: &ExecutedBundle,
) -> bool {
    transactions.len() == outcomes.len()
        && decodes(requests)
        && decodes(transactions)
        && decodes(outcomes)
        && [0, outcomes.len()].contains(&brokers.len())
        && decodes(brokers)
        && decodes(&particulars.details)
}

fn fits_moment(query: &MomentQuery, found: &MomentResult) -> bool {
    match found {
        MomentResult::Day(_) => matches!(query, MomentQuery::Day { .. }),
        MomentResult::Instructions(_) => matches!(query, MomentQuery::Instructions(_)),
        MomentResult::LaterDecimals(_) => matches!(query, MomentQuery::LaterDecimals { .. }),
        MomentResult::Accounts(accounts, _) => matches!(query, MomentQuery::Accounts(_)) && decodes(accounts),
        MomentResult::Positions(positions, marks, _) => {
            matches!(query, MomentQuery::Positions { .. }) && decodes(positions) && decodes(marks)
        }
    }
}

/// A true path of another balance would lead to the root too.
pub(crate) fn fits_proof(account: AccountId, asset: AssetId, path: &[u8]) -> bool {
    postcard::from_bytes(path).is_ok_and(|path: PartitionPath| path.is_of(account, asset))
}

pub(crate) fn fits_bundle<Ticket>(jobs: &[Job<Ticket>], answer: &BundleResult) -> bool {
    let (mut dispositions, mut originals, mut sequenced) =
        (answer.dispositions.iter(), answer.originals.iter(), 0);
    let mut requests = jobs.iter().filter(|job| !matches!(job.task, Task::Barrier(_) | Task::Expiry(_)));
    let is_each_answered = requests.all(|job| match (dispositions.next(), job.submission().is_some()) {
        (Some(Disposition::Sequenced { count, .. }), is_submission) => {
            sequenced += *count as usize;
            is_submission
        }
        (Some(Disposition::Repeat(_)), _) if matches!(job.task, Task::CloseId(..)) => {
            originals.next().is_some()
        }
        (Some(Disposition::Repeat(_)), is_submission) => match originals.next() {
            Some(Original::Same { outcomes, .. }) => is_submission && decodes(outcomes),
            original => is_submission && original.is_some(),
        },
        (Some(Disposition::KeySet | Disposition::RunRecorded), is_submission) => !is_submission,
        (refusal, _) => refusal.is_some(),
    });
    is_each_answered
        && sequenced == answer.outcomes.len()
        && decodes(&answer.outcomes)
        && answer.reasons.is_sorted_by_key(|(seq, _)| seq)
}
