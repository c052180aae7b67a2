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
    use keelhaul_clearing::Seq;
    use keelhaul_image::{Piece, Section};
    use keelhaul_protocol::{archive::Position, log::LogIndex};
    use keelhaul_store::Store;

    use super::*;
    use crate::OpenBatch;

    /// Stores a snapshot after every ten transactions, and gives the batches of those that are left.
    fn left_of_ten(spacing: u64, damaged: u64) -> Vec<u64> {
        let (store, mut last) = (VenueStore::simulated(&Default::default()), None);
        for number in 1..=10 {
            let seq = Seq(10 * number);
            let batch = OpenBatch::after(last.as_ref()).seal(seq, &[]).finished(last.as_ref(), [0; 32]);
            let position =
                Position { index: LogIndex(number), seq, batch: batch.header.number, ..Position::default() };
            let image = (Section::Catalog, vec![Piece::Writes(Default::default())]);
            Snapshot::put(
                &store,
                (position, batch),
                [Ok(image)].into_iter(),
                [Ok("page".into())].into_iter(),
            )
            .unwrap();
            if number == damaged {
                store.delete(&store.list("snapshots/parts").unwrap().pop().unwrap().key).unwrap();
            }
            thin_out(&store, spacing).unwrap();
            last = Some(batch);
        }
        let left =
            Vec::from_iter(Snapshot::list(&*store.backup()).unwrap().iter().rev().map(|index| index.0));
        let objects = [store.list("snapshots"), store.backup().list("")].map(|it| it.unwrap().len());
        assert_eq!(objects, [2 * left.len() - usize::from(left.contains(&damaged)), 2 * left.len()]);
        left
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
