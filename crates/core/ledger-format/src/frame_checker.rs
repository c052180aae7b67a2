//! Decodes frames again, beside the thread that encodes them, since each of the two takes as long as the other.
//!
//! What the second thread finds shows only when it is waited for, so its pace cannot change what a poster does.

use std::{
    sync::mpsc::{SyncSender, sync_channel},
    thread::{self, JoinHandle},
};

use keelhaul_clearing::Transaction;
use keelhaul_codec::Decoder;

/// Enough that neither thread waits when the other loses its core for a moment.
const QUEUED_FRAMES_MAX: usize = 32;

/// A frame's block, and the transactions that it was made of.
type EncodedFrame = (Vec<u8>, Vec<Transaction>);

#[derive(Debug)]
pub(crate) struct FrameChecker {
    /// Absent while the thread has it, and after a frame has failed.
    decoder: Option<Decoder>,
    thread: Option<(SyncSender<EncodedFrame>, JoinHandle<Option<Decoder>>)>,
}

fn decodes(decoder: &mut Decoder, block: &[u8], transactions: &[Transaction]) -> bool {
    decoder.decode(block).is_ok_and(|decoded| decoded == transactions)
}

impl FrameChecker {
    pub fn new(decoder: Decoder) -> Self {
        Self { decoder: Some(decoder), thread: None }
    }

    /// Has the next frame checked by the time that [`Self::check`] returns.
    pub fn check_later(&mut self, block: Vec<u8>, transactions: Vec<Transaction>) {
        if let Some(mut decoder) = self.decoder.take() {
            let (sender, frames) = sync_channel::<EncodedFrame>(QUEUED_FRAMES_MAX);
            let check_all = move || {
                let holds =
                    frames.iter().all(|(block, transactions)| decodes(&mut decoder, &block, &transactions));
                holds.then_some(decoder)
            };
            self.thread = Some((sender, thread::spawn(check_all)));
        }
        if let Some((sender, _)) = &self.thread {
            // The thread stops listening only when a frame has failed, which joining it will show.
            _ = sender.send((block, transactions));
        }
    }

    /// Whether the next frame, and every one before it, decodes to its transactions.
    pub fn check(&mut self, block: &[u8], transactions: &[Transaction]) -> bool {
        if let Some((sender, thread)) = self.thread.take() {
            drop(sender);
            self.decoder = thread.join().expect("no input makes the decoder panic");
        }
        self.decoder.take_if(|decoder| !decodes(decoder, block, transactions));
        self.decoder.is_some()
    }
}

#[test]
fn a_frame_that_fails_on_the_other_thread_fails_the_next_check() {
    use keelhaul_clearing::{BrokerId, Operation};

    let frame = |days| vec![Transaction { by: BrokerId(0), operation: Operation::SetDateLimit { days } }];
    for wrong in [None, Some(0), Some(50), Some(99)] {
        let (mut encoder, mut checker) = (keelhaul_codec::Encoder::new(), FrameChecker::new(Decoder::new()));
        for days in 0..100 {
            checker.check_later(encoder.encode(&frame(days)), frame(days + u16::from(wrong == Some(days))));
        }
        assert_eq!(checker.check(&encoder.encode(&frame(7)), &frame(7)), wrong.is_none());
    }
}
