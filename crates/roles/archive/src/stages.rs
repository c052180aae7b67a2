//! Whether transactions go on being backed up, anchored and stored.
//!
//! It looks only at the results, so it also notices a call that hangs, and a cause that nobody has thought of.

use std::time::Duration;

use keelhaul_clearing::Seq;
use keelhaul_protocol::{Report, Time, archive::ArchiveStatus, timing::Stall};

pub(crate) struct Stages {
    backed_up: Stall<Option<Seq>>,
    anchored: Stall<Option<Seq>>,
    stored: Stall<Option<Seq>>,
    /// Whether all that has a root is anchored.
    lacks_roots: bool,
}

impl Stages {
    pub fn new(slot: Duration) -> Self {
        let stall = Stall::new(slot);
        Self { backed_up: stall, anchored: stall, stored: stall, lacks_roots: false }
    }

    /// If it does not know what is `anchored`, no node can read the base ledger, and the posters say so.
    pub fn review(&mut self, status: &ArchiveStatus, rooted: Seq, anchored: Option<Seq>, now: Time) {
        let (held, anchored) = (status.stored.seq, anchored.unwrap_or(status.stored.seq));
        for (stall, done) in [
            (&mut self.backed_up, status.backed_up),
            (&mut self.anchored, Some(anchored)),
            (&mut self.stored, status.in_store),
        ] {
            // A figure that stays unread is a stall too.
            stall.review(done, done.unwrap_or_default() < held, now);
        }
        self.lacks_roots = rooted <= anchored;
    }

    pub fn report(&self, report: Report) -> Report {
        let [backed_up, anchored, stored] =
            [self.backed_up, self.anchored, self.stored].map(|it| it.is_stalled());
        report
            .not_ready_if(backed_up, "`backed_up` stands still, as the store fails or hangs")
            .not_ready_if(anchored && self.lacks_roots, "`anchored` stands still, as no new batch has its state root: look at the executors")
            .not_ready_if(anchored, "`anchored` stands still, though headers are ready: look at the posters and the base ledger, and for a halt")
            .not_ready_if(stored, "`stored` stands still, as no archive adds to the store's tables: look at their logs")
            .gauge("anchoring_stalled", "Whether `anchored` stands still while transactions wait.", anchored)
    }
}
