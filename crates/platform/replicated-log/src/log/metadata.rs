//! What a replica keeps besides entries: its term, its vote, where its log begins, and whether its disk is whole.
//!
//! Two files take turns, so a save costs one fsync and a torn one leaves the save before it.

use std::io;

use keelhaul_disk::Disk;

use super::{Position, mirrored};

const FILES: [&str; 2] = ["head-0", "head-1"];

#[derive(Clone, Copy, Debug, Default)]
pub struct Metadata {
    generation: u64,
    pub term: u64,
    pub vote: u64,
    /// The last entry that is gone.
    pub pruned: Position,
    /// Whether this disk has ever held all that it had to, as it does when its replica joins.
    pub is_whole: bool,
}

impl Metadata {
    /// The newest sound save, or a blank.
    pub fn load(disk: &mut dyn Disk) -> io::Result<Self> {
        let mut newest = Self::default();
        for name in disk.list()?.iter().filter(|name| FILES.contains(&name.as_str())) {
            if let Some(([generation, term, vote, pruned_term, index, whole], _)) =
                mirrored::parse(&disk.read(name, 0, usize::MAX)?)
                && generation > newest.generation
            {
                let pruned = Position { term: pruned_term, index };
                newest = Self { generation, term, vote, pruned, is_whole: whole != 0 };
            }
        }
        Ok(newest)
    }

    pub fn save(&mut self, disk: &mut dyn Disk) -> io::Result<()> {
        self.generation += 1;
        let (name, mut bytes) = (FILES[(self.generation % 2) as usize], Vec::new());
        mirrored::append(
            &mut bytes,
            &[
                self.generation,
                self.term,
                self.vote,
                self.pruned.term,
                self.pruned.index,
                self.is_whole.into(),
            ],
        );
        disk.write(name, 0, &bytes)?;
        disk.sync(name)
    }
}
