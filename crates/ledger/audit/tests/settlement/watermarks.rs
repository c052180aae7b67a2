//! No reader believes watermarks that do not follow from those before, nor any above a verdict's last good height.

use std::rc::Rc;

use keelhaul_audit::LedgerSource;
use keelhaul_base_ledger::Chain;
use keelhaul_clearing::Seq;
use keelhaul_ledger_format::{BatchEnd, Cursor, Payload, Watermarks};
use keelhaul_protocol::{ledger::Height, settlement::BatchNumber};

use crate::{
    forgeries::{BATCH, challenge, entries_of, extend, honest, start_referee},
    stage::{SLOT, Stage},
};

/// What a poster that starts now says is anchored, final and released.
fn stages_after_a_start(stage: &mut Stage) -> [Seq; 3] {
    stage.shared.borrow_mut().settled = Default::default();
    stage.start_poster(0);
    stage.run_for(SLOT);
    let settled = stage.shared.borrow().settled.clone();
    [settled.anchored, settled.finalized, settled.released]
}

/// One whose ledger has the first two batches, and the entry that is due next.
fn stage_with_two_batches() -> (Stage, Payload) {
    let (mut stage, mut entries) = (Stage::new(1, Rc::new(honest())), entries_of(&honest()));
    extend(&mut stage.chain(), entries[..2].iter().map(Payload::encode));
    crate::forgeries::admit_unsigned_past(&mut stage);
    stage.run_for(SLOT * 2);
    (stage, entries.remove(2))
}

const AFTER_TWO: [Seq; 3] = [Seq(2 * BATCH as u64), Seq(2 * BATCH as u64), Seq(0)];

#[test]
fn an_entry_with_false_watermarks_moves_nothing_for_any_reader_and_nothing_is_posted_after_it() {
    let lies: [fn(&mut Watermarks); 7] = [
        |marks| *marks = Watermarks::default(),
        |marks| marks.anchored.seq.0 += 1,
        |marks| marks.header_hash[0] ^= 1,
        |marks| marks.cursor.checksum ^= 1,
        |marks| marks.published.seq.0 += 1,
        |marks| marks.published = BatchEnd::default(),
        |marks| marks.segment.after = BatchEnd { batch: BatchNumber(4), seq: Seq(4 * BATCH as u64) },
    ];
    for (case, lie) in lies.into_iter().enumerate() {
        let (mut stage, mut third) = stage_with_two_batches();
        let before = stage.chain().watermarks_at(Height(2)).unwrap();
        lie(&mut third.watermarks);
        extend(&mut stage.chain(), [third.encode()]);
        assert_eq!(stage.chain().standing().unwrap().finalized.watermarks, before, "case {case}");
        assert_eq!(stage.chain().watermarks_at(Height(3)).unwrap(), before, "case {case}");
        assert_eq!(stages_after_a_start(&mut stage), AFTER_TWO, "case {case}");
        assert_eq!(Chain::head(&stage.chain()).tip().height, Height(3), "case {case}");
    }
}

#[test]
fn a_lie_that_only_decoding_shows_is_believed_no_more_once_the_verdict_is_given() {
    let (mut stage, mut third) = stage_with_two_batches();
    let cursor = stage.chain().watermarks_at(Height(2)).unwrap().cursor;
    (third.body, third.watermarks.cursor) = (Default::default(), cursor);
    // These continue it, so a reader that starts near the end finds nothing wrong.
    let repeat = Payload { headers: Vec::new(), ..third.clone() };
    extend(&mut stage.chain(), [vec![third], vec![repeat; 20]].concat().iter().map(Payload::encode));
    start_referee(&mut stage);
    let verdict = challenge(&mut stage, 3);
    assert_eq!(stages_after_a_start(&mut stage), AFTER_TWO);
    assert_eq!((verdict.wrong, verdict.last_good), (Some(BatchNumber(3)), Some(Height(2))));
}

#[test]
fn a_lie_that_only_decoding_shows_is_never_believed_with_no_referee_and_through_restarts() {
    let lies: [fn(&mut Payload, Cursor); 3] = [
        |third, _| third.body = Default::default(),
        |third, _| third.body.truncate(third.body.len() - 1),
        // Adding the CRC's polynomial leaves the length and the checksum those of the true body.
        |third, before| {
            let mut body = third.body.to_vec();
            body[20..].iter_mut().zip([0x41, 0x06, 0x71, 0xdb, 0x01]).for_each(|(byte, bits)| *byte ^= bits);
            assert_eq!(before.past(&body), third.watermarks.cursor);
            third.body = body.into();
        },
    ];
    for (case, lie) in lies.into_iter().enumerate() {
        for archives_are_up in [true, false] {
            let (mut stage, mut third) = stage_with_two_batches();
            let before = stage.chain().watermarks_at(Height(2)).unwrap().cursor;
            lie(&mut third, before);
            third.watermarks.cursor = before.past(&third.body);
            if archives_are_up {
                stage.start_archives();
                stage.run_for(SLOT);
                assert_eq!(stage.shared.borrow().settled.finalized, AFTER_TWO[1]);
            }
            let repeat = Payload { headers: Vec::new(), body: Default::default(), ..third.clone() };
            extend(&mut stage.chain(), [vec![third], vec![repeat; 20]].concat().iter().map(Payload::encode));
            for _ in 0..2 {
                stage.run_for(SLOT);
                stage.start_archives();
                stage.run_for(SLOT);
                let settled = stage.shared.borrow().settled.clone();
                let stages = [settled.anchored, settled.published(), settled.finalized];
                assert_eq!(stages, [Seq(3 * BATCH as u64), AFTER_TWO[1], AFTER_TWO[1]], "case {case}");
            }
        }
    }
}
