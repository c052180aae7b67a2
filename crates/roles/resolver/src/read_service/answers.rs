//! What the node's own thread finds for a short read, and what that costs.

use std::time::Duration;

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{
    Io,
    keys::Keyring,
    results::{Read, ReadResult},
};
use keelhaul_rule_engine::Runner;
use keelhaul_sequencing::Registry;

use super::{large_turns::LargeTurns, state_reads::StateRead};
use crate::{
    dry_run::{DryRun, Sideline},
    pipeline::Pipeline,
};

/// About how long it takes to answer a read, to find and send a record, and to copy and send one balance or the like.
/// Estimates, unlike a clock, charge nobody for a pause of the machine, and include the sending, which comes later.
pub(super) const READ_TIME: Duration = Duration::from_micros(1);
pub(super) const RECORD_TIME: Duration = Duration::from_nanos(100);
pub(super) const BALANCE_TIME: Duration = Duration::from_nanos(25);
const PAGE_RULES: usize = 16_384;

/// What answers take besides the pipeline.
pub(super) struct Means {
    /// For dry runs.
    pub runner: Runner,
    pub sideline: Option<Sideline>,
    /// Listings of instructions have their own, so that no dry run holds them up.
    pub listings_sideline: Option<Sideline>,
    pub large_turns: LargeTurns,
    pub initial_keys: Keyring,
}

pub(super) fn cost(records: usize, balances: usize) -> Duration {
    RECORD_TIME * records as u32 + BALANCE_TIME * balances as u32
}

/// Answers a read in one go, and says how long that took.
pub(super) fn find(
    reader: BrokerId,
    read: Read,
    pipeline: &Pipeline,
    Means { runner, initial_keys, .. }: &mut Means,
    io: &dyn Io,
) -> (ReadResult, Duration) {
    let Pipeline { book, rule_list, .. } = pipeline;
    let catalog = book.catalog();
    let costing = |records: usize, balances: usize, found| (found, cost(records, balances));
    // What rules take cannot be estimated.
    let timed = |find: &mut dyn FnMut() -> ReadResult| {
        let began = io.now();
        (find(), io.now() - began)
    };
    // Those that have expired or were revoked are not sent, but they are looked at.
    let all_keys = |registry: &Registry| {
        costing(
            registry.key_count(),
            0,
            ReadResult::Keys(registry.keys_version(), registry.keys_for_gateways(initial_keys)),
        )
    };
    match read {
        Read::RulePage(cursor) => {
            let page = rule_list.page(cursor, PAGE_RULES, pipeline.executed(), catalog);
            costing(0, page.assets.len(), ReadResult::RulePage(page))
        }
        Read::DryRun(transactions, wants_legs) => timed(&mut || {
            let mut run = DryRun::new(reader, &transactions, wants_legs);
            loop {
                if let Some(found) = run.advance((book.whole(), pipeline.executed()), runner, None, io) {
                    return ReadResult::DryRun(found);
                }
            }
        }),
        Read::Stream(stream, recall) => {
            costing(0, 0, ReadResult::Stream(pipeline.registry().stream(&stream, recall)))
        }
        Read::Precedent(reference) => {
            let registry = pipeline.registry();
            costing(0, 0, ReadResult::Precedent(registry.precedent(&reference), registry.position().seq))
        }
        Read::Keys => all_keys(&pipeline.registry()),
        Read::KeyChanges(version) => {
            let registry = pipeline.registry();
            registry.key_changes_since(version).map_or_else(
                || all_keys(&registry),
                |changes| costing(changes.len(), 0, ReadResult::KeyChanges(registry.keys_version(), changes)),
            )
        }
        read => {
            let (found, time) = StateRead::new(reader, read, usize::MAX, pipeline).find(book.whole());
            (found.ok().expect("it had all the room"), time)
        }
    }
}
