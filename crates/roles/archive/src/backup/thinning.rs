//! Deleting snapshots that only a recovery needed.
//!
//! A recovery wants a recent snapshot, however large the state is. Auditors need far fewer, and theirs stay for ever. So once
//! a snapshot has two successors, it goes unless it is far enough from the last one that stayed.

use std::io;

use keelhaul_store::VenueStore;

use super::snapshot::Snapshot;

/// So many of the newest are never thinned out.
pub(super) const NEWEST_KEPT: usize = 2;

/// Deletes the snapshot before those, if another precedes it by fewer than `spacing` transactions.
pub(super) fn thin_out(store: &VenueStore, spacing: u64) -> io::Result<()> {
    let backup = store.backup();
    let listed = Snapshot::list(&*backup)?.into_iter().skip(NEWEST_KEPT - 1).take(3);
    let found = listed.map(|index| Snapshot::get(&*backup, index)).collect::<io::Result<Vec<_>>>()?;
    let [Some(later), Some(middle), Some(earlier)] = &found[..] else { return Ok(()) };
    // Pieces of the backup may have been deleted on the strength of it, so another must be seen to stand in.
    if middle.position.seq.0 < earlier.position.seq.0 + spacing && later.is_intact(store)? {
        middle.delete(store)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::{
        collections::BTreeSet,
        sync::{Arc, Mutex, mpsc},
        thread,
    };

    use bytes::Bytes;
    use keelhaul_clearing::Seq;
    use keelhaul_image::{Piece, Section};
    use keelhaul_protocol::{archive::Position, log::LogIndex, settlement::BatchNumber};
    use keelhaul_snapshot::{SnapshotSource, has_parts};
    use keelhaul_store::{MemoryStore, Object, Owner, SharedStore, Store};

    use super::*;
    use crate::{Batch, OpenBatch};

    /// Stores the snapshot of a batch that ends at `10 * batch`, as taken at an entry.
    fn put(store: &VenueStore, index: u64, batch: u64) {
        try_put(store, index, batch).unwrap();
    }

    fn try_put(store: &VenueStore, index: u64, batch: u64) -> io::Result<()> {
        let seal = |last: Option<Batch>, number| {
            Some(OpenBatch::after(last.as_ref()).seal(Seq(10 * number), &[]).finished(last.as_ref(), [0; 32]))
        };
        let batch = (1..=batch).fold(None, seal).unwrap();
        let (seq, number) = (batch.header.last, batch.header.number);
        let position = Position { index: LogIndex(index), seq, batch: number, ..Position::default() };
        let image = (Section::Catalog, vec![Piece::Writes(Default::default())]);
        Snapshot::put(store, (position, batch), [Ok(image)].into_iter(), [Ok("page".into())].into_iter())
    }

    type Action = Box<dyn FnOnce() + Send>;

    /// A store that does something once, just before one of its calls.
    #[derive(derive_more::Debug)]
    struct Interrupted {
        memory: MemoryStore,
        #[debug(skip)]
        before_call: Mutex<(u32, Option<Action>)>,
    }

    impl Interrupted {
        fn at(call: u32, memory: &MemoryStore, action: impl FnOnce() + Send + 'static) -> VenueStore {
            let store =
                Self { memory: memory.clone(), before_call: Mutex::new((call, Some(Box::new(action)))) };
            VenueStore::new(Arc::new(store), Owner { venue: "simulated".into(), generation: 0, key: [0; 32] })
        }

        fn reach(&self) -> &MemoryStore {
            let (calls_left, action) = &mut *self.before_call.lock().unwrap();
            action.take_if(|_| *calls_left == 0).into_iter().for_each(|action| action());
            *calls_left = calls_left.saturating_sub(1);
            &self.memory
        }
    }

    impl Store for Interrupted {
        fn put(&self, key: &str, bytes: Bytes) -> io::Result<()> {
            self.reach().put(key, bytes)
        }

        fn create(&self, key: &str, bytes: Bytes) -> io::Result<bool> {
            self.reach().create(key, bytes)
        }

        fn get(&self, key: &str) -> io::Result<Bytes> {
            self.memory.get(key)
        }

        fn size(&self, key: &str) -> io::Result<u64> {
            self.memory.size(key)
        }

        fn list(&self, folder: &str) -> io::Result<Vec<Object>> {
            if folder.contains("snapshots") { self.reach() } else { &self.memory }.list(folder)
        }

        fn delete(&self, key: &str) -> io::Result<()> {
            self.reach().delete(key)
        }

        fn is_simulated(&self) -> bool {
            true
        }
    }

    #[test]
    fn a_snapshot_that_one_archive_writes_while_another_thins_it_out_is_whole_or_gone() {
        // The writer pauses, the other archive gets some way, the writer finishes, and then the other does.
        let cases = (0..14)
            .flat_map(|written| (0..10).flat_map(move |deleted| [2, 3].map(|it| (written, deleted, it))));
        for (written, deleted, index) in cases {
            let memory = MemoryStore::default();
            let store = VenueStore::simulated(&memory);
            [2, 4, 5].into_iter().for_each(|number| put(&store, number, number));
            let thinned = Snapshot::get(&*store.backup(), LogIndex(2)).unwrap().unwrap();
            let [(start, started), (pause, paused), (resume, resumed)] =
                [(); 3].map(|()| mpsc::channel::<()>());
            // Dropping a sender is the signal, so one that is never used gives it too.
            let writer = Interrupted::at(written, &memory, move || _ = (drop(start), paused.recv()));
            let deleter = Interrupted::at(deleted, &memory, move || _ = (drop(pause), resumed.recv()));
            let deleting = thread::spawn(move || started.recv().or_else(|_| thinned.delete(&deleter)));
            let _ = try_put(&writer, index, 2);
            drop((writer, resume));
            deleting.join().unwrap().unwrap();

            let left = Snapshot::list(&*store.backup()).unwrap();
            for &index in &left {
                let snapshot = Snapshot::get(&*store.backup(), index).unwrap().unwrap();
                assert!(
                    snapshot.is_intact(&store).unwrap(),
                    "{written} and {deleted} calls, entry {index:?}"
                );
            }
            let source: SharedStore = Arc::new(store.clone());
            if let Some(offered) = source.newest_through(BatchNumber(2)).unwrap() {
                assert!(
                    has_parts(&store, offered.batch(), &offered.state).unwrap(),
                    "{written} and {deleted} calls"
                );
            }
        }
    }

    /// Stores a snapshot after every ten transactions, and gives the batches of those that are left.
    fn left_of_ten(spacing: u64, damaged: u64) -> Vec<u64> {
        let store = VenueStore::simulated(&Default::default());
        for number in 1..=10 {
            put(&store, number, number);
            if number == damaged {
                store.delete(&store.list("snapshots/parts").unwrap().pop().unwrap().key).unwrap();
            }
            thin_out(&store, spacing).unwrap();
        }
        let left =
            Vec::from_iter(Snapshot::list(&*store.backup()).unwrap().iter().rev().map(|index| index.0));
        let objects = [store.list("snapshots"), store.backup().list("")].map(|it| it.unwrap().len());
        assert_eq!(objects, [2 * left.len() - usize::from(left.contains(&damaged)), 2 * left.len()]);
        left
    }

    #[test]
    fn a_state_stays_just_as_long_as_a_snapshot_of_its_batch_does() {
        // Each bit says whether a batch was sealed since the snapshot before.
        for (seals, spacing) in (0..1 << 6).flat_map(|seals| [(seals, 20), (seals, 1000)]) {
            let (store, mut batch) = (VenueStore::simulated(&Default::default()), 1);
            for index in 1..=7 {
                put(&store, index, batch);
                thin_out(&store, spacing).unwrap();
                let mut batches = BTreeSet::new();
                for left in Snapshot::list(&*store.backup()).unwrap() {
                    let left = Snapshot::get(&*store.backup(), left).unwrap().unwrap();
                    assert!(left.is_intact(&store).unwrap(), "{seals:06b}, after entry {index}");
                    batches.insert(left.position.batch);
                }
                assert_eq!(store.list("snapshots").unwrap().len(), 2 * batches.len());
                batch += seals >> (index - 1) & 1;
            }
        }
    }

    #[test]
    fn the_newest_two_stay_and_the_others_are_spaced_out() {
        assert_eq!(left_of_ten(30, 0), [1, 4, 7, 9, 10]);
        assert_eq!(left_of_ten(10, 0).len(), 10);
    }

    #[test]
    fn one_whose_successor_is_damaged_stays() {
        assert_eq!(left_of_ten(1000, 6), [1, 5, 9, 10]);
    }
}
