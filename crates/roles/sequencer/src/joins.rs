//! Where the log ended each time that this sequencer joined it, which shows a late receipt to be of a history that was lost.
//!
//! A life joins only once it holds all that was committed before, and peers count only the newest life. So no life can
//! have signed a receipt beyond where a newer one joined. That needs no hash, and so holds once the log is pruned. It is
//! true of every copy of this file, so an old one only proves less.

use std::io;

use keelhaul_disk::{Disk, record};
use keelhaul_protocol::log::LogIndex;

const FILE: &str = "joins";
/// The oldest are forgotten beyond this many.
const JOINS_MAX: usize = 4096;

/// The number and the incarnation of a life.
type Life = (u64, u64);

pub struct Joins {
    disk: Box<dyn Disk>,
    joins: Vec<(Life, LogIndex)>,
    /// The last of those, if it is this process's.
    own: Option<(Life, LogIndex)>,
}

impl Joins {
    pub fn open(mut disk: Box<dyn Disk>) -> Self {
        let bytes = record::read(&mut *disk, FILE, 0).ok().and_then(Result::ok);
        let joins = bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()).unwrap_or_default();
        Self { disk, joins, own: None }
    }

    pub fn has_joined(&self, life: Life) -> bool {
        self.own.is_some_and(|(own, _)| own == life)
    }

    pub fn note(&mut self, life: Life, last: LogIndex) -> io::Result<()> {
        self.own = Some((life, last));
        self.joins.extend(self.own);
        self.joins.drain(..self.joins.len().saturating_sub(JOINS_MAX));
        let bytes = postcard::to_stdvec(&self.joins).expect("encoding into memory cannot fail");
        record::replace(&mut *self.disk, FILE, &bytes)
    }

    /// The furthest that another life can have signed for. The present one counts as newer whatever its number, since that
    /// may have been put back with the disk and the clock.
    pub fn limit_of(&self, life: Life) -> Option<LogIndex> {
        let newer = self.joins.iter().copied().filter(|&(joined, _)| joined > life);
        newer.chain(self.own.filter(|&(own, _)| own != life)).map(|(_, last)| last).min()
    }
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default()
        .with::<Vec<(Life, LogIndex)>>("the joins")
        .assert_pinned("sequencer-joins");
}
