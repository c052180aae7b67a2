//! Giving a job the checkpoint before a close, and the changes since.

use std::collections::BTreeMap;

use keelhaul_image::Section;
use keelhaul_protocol::log::LogIndex;

use super::{job::Reply, pending::Close};
use crate::{
    files::Files,
    records::ReadError,
    storage::{
        Storage,
        checkpoint::{Contents, Located},
        segment::Segment,
    },
};

pub(super) struct Inputs {
    sections: BTreeMap<Section, Vec<Located>>,
    /// They lead from the checkpoint to the entry `through`, or further.
    segments: Vec<Segment>,
    /// The last entry that has been given.
    after: LogIndex,
    through: LogIndex,
}

impl Inputs {
    pub fn of(close: Close, storage: &Storage) -> Self {
        let checkpoint = close.base(&storage.checkpoints);
        let (after, through) = (checkpoint.position.index, close.after);
        let later = storage.segments().filter(|it| it.end.position.index > after);
        let segments = later.take_while(|it| it.start.index <= through).cloned().collect();
        Self { sections: checkpoint.sections().into_iter().collect(), segments, after, through }
    }

    pub fn next_changes(&mut self, files: &mut Files) -> Result<Reply, ReadError> {
        if self.after == self.through {
            return Ok(Reply::Changes(Vec::new()));
        }
        let segment = self.segments.iter().find(|it| it.end.position.index > self.after);
        let mut changes = segment.expect("the segments reach the entry").changes_after(files, self.after)?;
        changes.retain(|it| it.end.index <= self.through);
        self.after = changes.last().expect("the segment's end lies ahead").end.index;
        Ok(Reply::Changes(changes.into_iter().map(|it| (it.writes, it.runs)).collect()))
    }

    pub fn section(
        &self,
        section: Section,
        with_accounts: bool,
        files: &mut Files,
    ) -> Result<Reply, ReadError> {
        let chunks = self.sections[&section].iter();
        let wanted = chunks.filter(|it| with_accounts || !matches!(it.1.contents, Contents::Accounts(..)));
        wanted.map(|it| Ok((section, it.read_piece(files)?))).collect::<Result<_, _>>().map(Reply::Pieces)
    }
}
