//! Which [`Stretch`] of the log follows which. That outlasts pruning, and so judges a receipt of any age.
//!
//! Only one leader ever makes a stretch, so what it follows is true in every history. Whatever an old copy of the file or a
//! peer says can therefore be added. A sequencer notes it before it prunes, and asks its peers for what it has skipped or lost.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    io::ErrorKind,
    iter::successors,
    time::Duration,
};

use keelhaul_disk::{Disk, record};
use keelhaul_protocol::{
    Fatal, Io, NodeId,
    archive::Position,
    chain::Stretch,
    log::{LogIndex, LogMessage},
    timing::Periodic,
};
use keelhaul_replicated_log::Replica;

use crate::payload;

const FILE: &str = "lineage";
const ASK_PERIOD: Duration = Duration::from_millis(200);
const ANSWER_STRETCHES_MAX: usize = 4096;

type Parents = BTreeMap<Stretch, Stretch>;

pub struct Lineage {
    disk: Box<dyn Disk>,
    /// Each begins before its child.
    parents: Parents,
    saved_count: usize,
    /// The newest stretch whose ancestors are all known, where a search for a missing one can end.
    whole: Stretch,
    timer: Periodic,
}

impl Lineage {
    pub fn open(mut disk: Box<dyn Disk>) -> Self {
        let bytes = record::read(&mut *disk, FILE, 0).ok().and_then(Result::ok);
        let parents: Parents = bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()).unwrap_or_default();
        let (whole, timer) = (Stretch::default(), Periodic::new(ASK_PERIOD));
        Self { disk, saved_count: parents.len(), parents, whole, timer }
    }

    /// Asks the peers for what it lacks.
    pub fn advance(
        &mut self,
        replica: &mut Replica,
        peers: impl Iterator<Item = NodeId>,
        io: &mut dyn Io,
    ) -> Result<(), Fatal> {
        if replica.pruned() > LogIndex(0)
            && self.timer.due(io.now())
            && let Some(orphan) = self.trace(replica)?
        {
            io.send_each(peers, LogMessage::AskLineage(orphan));
        }
        Ok(())
    }

    pub fn answer(&mut self, orphan: Stretch, replica: &mut Replica) -> Result<LogMessage, Fatal> {
        self.trace(replica)?;
        Ok(LogMessage::Lineage(self.ancestry(orphan).take(ANSWER_STRETCHES_MAX).collect()))
    }

    pub fn hear(&mut self, ancestry: &[Stretch]) {
        let pairs = ancestry.windows(2).map(|pair| (pair[0], pair[1]));
        self.parents.extend(pairs.filter(|(child, parent)| parent.first < child.first));
    }

    /// Call it before pruning. A full disk must still be pruned, so then the next call saves.
    pub fn save(&mut self, replica: &mut Replica) -> Result<(), Fatal> {
        self.trace(replica)?;
        if self.saved_count < self.parents.len() {
            let bytes = postcard::to_stdvec(&self.parents).expect("encoding into memory cannot fail");
            match record::replace(&mut *self.disk, FILE, &bytes) {
                Ok(()) => self.saved_count = self.parents.len(),
                Err(error) if error.kind() == ErrorKind::StorageFull => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Whether the committed log passes through a position, if that is known.
    pub fn holds(&mut self, replica: &mut Replica, theirs: Position) -> Result<Option<bool>, Fatal> {
        self.trace(replica)?;
        let last = last_stretch(replica)?.filter(|_| theirs.index <= replica.committed());
        let ours = last.and_then(|last| self.ancestry(last).find(|stretch| stretch.first <= theirs.index));
        Ok(ours.map(|ours| ours == Stretch::of(theirs.hash, theirs.index)))
    }

    /// The stretch and its known ancestors, newest first.
    fn ancestry(&self, stretch: Stretch) -> impl Iterator<Item = Stretch> {
        successors(Some(stretch), |child| self.parents.get(child).copied())
    }

    /// Notes what the committed entries show. Gives the stretch whose parent is still unknown, if there is one.
    fn trace(&mut self, replica: &mut Replica) -> Result<Option<Stretch>, Fatal> {
        let Some(last) = last_stretch(replica)? else { return Ok(None) };
        let mut child = last;
        while child != self.whole && child != Stretch::default() {
            if let Entry::Vacant(unknown) = self.parents.entry(child) {
                let Some(link) = payload::link_through(replica, child.first)? else { return Ok(Some(child)) };
                unknown.insert(Stretch::of(link.previous, LogIndex(child.first.0 - 1)));
            }
            child = self.parents[&child];
        }
        self.whole = last;
        Ok(None)
    }
}

fn last_stretch(replica: &mut Replica) -> Result<Option<Stretch>, Fatal> {
    let index = replica.committed();
    Ok(payload::hash_through(replica, index)?.map(|hash| Stretch::of(hash, index)))
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default().with::<Parents>("the lineage").assert_pinned("sequencer-lineage");
}
