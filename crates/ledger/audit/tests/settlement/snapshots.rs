//! Audits that start from a snapshot come to the same as those that start from the first batch.

use std::{cell::Cell, iter::repeat, num::NonZeroUsize, rc::Rc, sync::Arc};

use keelhaul_audit::{
    Audit, Defect, Error, InvalidBatch, LedgerSource, Summary, audit_ranges, confirm_published,
};
use keelhaul_base_ledger::Chain;
use keelhaul_clearing::{Date, Shard, Write};
use keelhaul_protocol::{
    ledger::{Request, Response, Rewrite},
    settlement::{BatchNumber, Header},
};
use keelhaul_snapshot::{Chunk, Manifest, Writer};
use keelhaul_state::{Serial, State};
use keelhaul_store::{MemoryStore, SharedStore};

use crate::{
    audit,
    faults::bulky_traffic,
    stage::{History, SLOT, Stage},
    traffic,
};

fn write_snapshot(store: &SharedStore, header: Header, writes: impl Iterator<Item = Write>) {
    let mut writer = Writer::new(Manifest::new(header));
    writer.push(&**store, &Chunk::Catalog(writes.collect())).unwrap();
    writer.finish(&**store).unwrap();
}

/// Stores true snapshots after these batches, which are in rising order.
fn add_snapshots(store: &SharedStore, history: &History, batches: impl IntoIterator<Item = usize>) {
    let (mut serial, mut executed) = (Serial::new(), 0);
    for header in batches.into_iter().map(|batch| history.headers[batch - 1]) {
        serial.execute_all(&history.transactions[executed..header.last.0 as usize]);
        executed = header.last.0 as usize;
        write_snapshot(store, header, serial.state().writes());
    }
}

pub fn store_of(history: &History, batches: impl IntoIterator<Item = usize>) -> SharedStore {
    let store: SharedStore = Arc::new(MemoryStore::default());
    add_snapshots(&store, history, batches);
    store
}

/// Stores a snapshot that is well formed, and claims the true header, but holds another state.
fn add_false_snapshot(store: &SharedStore, history: &History, batch: usize) {
    let mut state = State::genesis(Shard::WHOLE);
    state.apply(&Write::Date(Date(9)));
    write_snapshot(store, history.headers[batch - 1], state.writes());
}

fn in_ranges(chain: &Chain, store: &SharedStore) -> Result<(Summary, Option<InvalidBatch>), Error> {
    audit_ranges(|| Ok(chain.clone()), store, &Default::default(), NonZeroUsize::new(4).unwrap())
}

pub fn assert_ranges_agree(chain: &Chain, store: &SharedStore, case: &str) {
    let (summary, invalid) = in_ranges(chain, store).unwrap_or_else(|error| panic!("{case}: {error}"));
    match audit(&mut chain.clone()) {
        Ok((expected, _)) => assert_eq!((summary, invalid), (expected, None), "{case}"),
        Err(error) => {
            assert_eq!(invalid.map(|invalid| invalid.to_string()), Some(error.to_string()), "{case}")
        }
    }
}

/// Checks one batch, and gives the summary and how many transactions that took.
fn check_batch(
    ledger: &mut dyn LedgerSource,
    store: &SharedStore,
    batch: u64,
) -> Result<(Summary, u64), Error> {
    let mut audit = Audit::start_near(ledger, store, Some(BatchNumber(batch)))?;
    let mut executed = 0;
    while audit.summary().batches < batch {
        audit.step()?.expect("the batch is final");
        executed += 1;
    }
    Ok((audit.summary(), executed))
}

/// Has a real poster carry a history to the ledger, through some rewrites.
pub fn settle(history: History, segment_bytes: u64) -> Stage {
    let mut stage = Stage::new(1, Rc::new(history));
    stage.segment_bytes = Some(segment_bytes);
    stage.start_poster(0);
    for replace in [true, false] {
        stage.run_for(SLOT * 4);
        stage.chain().rewrite(Rewrite { depth: 2, replace }).unwrap();
    }
    assert!(stage.run_until_final());
    stage
}

#[test]
fn every_batch_can_be_checked_from_the_snapshot_before_it() {
    // In the second history a large batch makes a backlog, so that headers are many entries ahead of bodies.
    let quiet = History::new(traffic(8, 4000), repeat(100));
    let backlog = [traffic(9, 1000), bulky_traffic(75_000)].concat();
    let backlog = History::new(backlog, [500, 45_000].into_iter().chain(repeat(1500)));
    for (history, segment_bytes) in [(quiet, 9000), (backlog, 150_000)] {
        let store = store_of(&history, 1..history.headers.len());
        let stage = settle(history, segment_bytes);
        for header in &stage.history.headers {
            let (summary, executed) = check_batch(&mut *stage.chain(), &store, header.number.0).unwrap();
            assert_eq!((summary.first_batch, summary.root), (header.number.0, hex::encode(header.root)));
            confirm_published(&mut *stage.chain(), header.number).unwrap();
            assert_eq!(executed, header.last.0 - header.first.0 + 1);
        }
        assert_ranges_agree(&stage.chain(), &store, "an honest chain");
    }
}

/// Counts what is asked of a chain.
struct Counted<'a>(&'a mut Chain, &'a Cell<u64>);

impl LedgerSource for Counted<'_> {
    fn ask(&mut self, request: Request) -> Result<Response, Error> {
        self.1.set(self.1.get() + 1);
        self.0.ask(request)
    }
}

#[test]
fn checking_a_batch_reads_a_long_chain_once_and_executes_little_of_it() {
    let history = History::new(traffic(10, 2100), repeat(1));
    let store = store_of(&history, [2000]);
    let (stage, requests) = (settle(history, 2000), Cell::new(0));
    let height = stage.chain().head().finalized.height.0;
    let (_, executed) = check_batch(&mut Counted(&mut stage.chain(), &requests), &store, 2005).unwrap();
    assert!(executed == 5 && height > 330 && requests.get() < 70, "{requests:?} reads of {height} entries");
}

#[test]
fn a_false_or_damaged_snapshot_is_refused() {
    let stage = settle(History::new(traffic(11, 2000), repeat(100)), 9000);
    let forgeries: [fn(&SharedStore, &History); 4] = [
        |store, history| add_false_snapshot(store, history, 10),
        |store, history| {
            // The true state of an earlier batch, under a header that agrees with it.
            let mut serial = Serial::new();
            serial.execute_all(&history.transactions[..900]);
            write_snapshot(
                store,
                Header { root: serial.root(), ..history.headers[9] },
                serial.state().writes(),
            );
        },
        |store, _| store.put(&store.list("snapshots/parts").unwrap()[0].key, "damaged".into()).unwrap(),
        |store, _| store.put(&store.list("snapshots/manifests").unwrap()[0].key, "damaged".into()).unwrap(),
    ];
    for forge in forgeries {
        let store = store_of(&stage.history, [10]);
        forge(&store, &stage.history);
        assert!(matches!(check_batch(&mut *stage.chain(), &store, 12), Err(Error::Unchecked(_))));
        assert!(matches!(in_ranges(&stage.chain(), &store), Err(Error::Unchecked(_))));
    }
}

/// A history whose batch 25 has a wrong hash of its results.
pub fn dishonest() -> History {
    let mut history = History::new(traffic(12, 4000), repeat(100));
    history.headers[24].results_hash[0] ^= 1;
    for index in 25..history.headers.len() {
        history.headers[index].parent = history.headers[index - 1].hash();
    }
    history
}

#[test]
fn an_audit_can_join_the_chain_at_the_newest_snapshot() {
    let stage = settle(History::new(traffic(13, 800), repeat(100)), 9000);
    let (store, mut chain) = (store_of(&stage.history, [2, 5]), stage.chain().clone());
    let mut joined = Audit::start_near(&mut chain, &store, None).unwrap();
    while joined.step().unwrap().is_some() {}
    let summary = joined.summary();
    assert_eq!((summary.first_batch, summary.batches), (6, stage.history.headers.len() as u64));
}

#[test]
fn a_wrong_batch_is_found_from_a_snapshot_and_in_ranges() {
    let stage = settle(dishonest(), 9000);
    let store = store_of(&stage.history, [10, 20, 30]);
    let invalid = InvalidBatch { batch: BatchNumber(25), defect: Defect::Results };
    assert!(
        matches!(check_batch(&mut *stage.chain(), &store, 27), Err(Error::Wrong(found)) if found == invalid)
    );
    assert_eq!(in_ranges(&stage.chain(), &store).unwrap().1, Some(invalid));
}
