//! What clerks read: single facts, and pages of rows.

use keelhaul_clearing::{
    FeatureLevel, Lifecycle, PARTITIONS, Packed, Packer, Record, Reserved, Row, RowKey, View, Write,
};
use keelhaul_protocol::{
    clerical::{self, Extract, Fact, Inquiry},
    results::Standing,
};
use keelhaul_state::{PREFETCH_BATCH, State};

use crate::pipeline::Pipeline;

/// About a third of a millisecond's worth.
const PAGE_ROWS: usize = 4_096;

/// One that says where the clerks' stream stands, and has no writes yet.
pub(super) fn begin(pipeline: &Pipeline) -> Extract {
    // The stream and the last sequence number must be of one moment.
    let registry = pipeline.registry();
    let next_number = match registry.stream(&clerical::stream(), None) {
        Standing::Known { next, .. } => next.number(),
        Standing::Forgotten { .. } => 1,
    };
    let before_level_2 = (pipeline.book.feature_level() == FeatureLevel::FIRST).then(|| pipeline.finished());
    Extract {
        writes: Packed::default(),
        resume: None,
        next_number,
        sequenced: registry.position().seq,
        before_level_2,
    }
}

pub(super) fn writes_max(inquiry: &Inquiry) -> usize {
    match inquiry {
        Inquiry::Facts(facts) => 2 * facts.len(),
        Inquiry::Rows(..) => PAGE_ROWS,
    }
}

pub(super) fn fill(extract: &mut Extract, inquiry: &Inquiry, state: &State) {
    let mut writes = Packer::default();
    match *inquiry {
        Inquiry::Facts(ref facts) => {
            facts.chunks(PREFETCH_BATCH).for_each(|batch| copy_facts(batch, state, &mut writes));
        }
        Inquiry::Rows(partition, from) => extract.resume = copy_rows(partition, from, state, &mut writes),
    }
    extract.writes = writes.take();
}

fn row(key: RowKey, value: &[u8]) -> Write {
    Write::Row(Box::new(Row { key, value: value.into() }))
}

fn copy_facts(facts: &[Fact], state: &State, writes: &mut Packer<Write>) {
    state.prefetch_balances(facts.iter().filter_map(|&fact| match fact {
        Fact::Balance(account, asset) => Some((account, asset)),
        _ => None,
    }));
    for &fact in facts {
        let (write, beside) = match fact {
            Fact::Date => {
                writes.push(&Write::Date(state.date()));
                (state.catalog().closed_day().map(Write::DayClosed), None)
            }
            Fact::Account(first) => {
                (state.account(first).map(|record| Write::Accounts { first, count: 1, record }), None)
            }
            Fact::Balance(account, asset) => (
                Some(Write::Balance { account, asset, amount: state.balance(account, asset) }),
                Some(Reserved::key((account, asset))),
            ),
            Fact::Asset(asset) => (
                state.asset(asset).map(|record| Write::Asset { asset, record: Box::new(record.clone()) }),
                Some(Lifecycle::key(asset)),
            ),
            Fact::Rule(rule) => {
                (state.rule(rule).map(|module| Write::Rule { rule, module: Box::new(module.clone()) }), None)
            }
        };
        let beside = beside.and_then(|key| Some(row(key, state.row(key)?)));
        write.iter().chain(&beside).for_each(|write| writes.push_write(write));
    }
}

fn copy_rows(first: u16, from: RowKey, state: &State, writes: &mut Packer<Write>) -> Option<(u16, RowKey)> {
    for partition in first..PARTITIONS {
        let place = if partition == first { from.place() } else { 0 };
        for (key, value) in state.partition_rows(partition, from.table, place..=u128::MAX) {
            if writes.count() as usize == PAGE_ROWS {
                return Some((partition, key));
            }
            writes.push_write(&row(key, value));
        }
    }
    None
}
