//! What a replica keeps besides entries: its term, its vote, where its log begins, whether its disk is whole, and the
//! newest life of each replica.
//!
//! Two files take turns, so a save costs one fsync and a torn one leaves the save before it. Lives only grow newer, so
//! each is a record of its own, and the newest in either file stands.

use std::{collections::BTreeMap, io};

use keelhaul_disk::Disk;

use super::{Position, mirrored};
use crate::{
    lives::{Life, Lives},
    wire::{Incarnation, Peer},
};

const FILES: [&str; 2] = ["head-0", "head-1"];

#[derive(Clone, Debug, Default)]
pub struct Metadata {
    generation: u64,
    pub term: u64,
    pub vote: u64,
    /// The last entry that is gone.
    pub pruned: Position,
    /// Whether this disk has ever held all that it had to, as it does when its replica joins.
    pub is_whole: bool,
    pub lives: BTreeMap<Peer, Life>,
}

impl Metadata {
    /// The newest sound save, or a blank.
    pub fn load(disk: &mut dyn Disk) -> io::Result<Self> {
        let (mut newest, mut lives) = (Self::default(), Lives::default());
        for name in disk.list()?.iter().filter(|name| FILES.contains(&name.as_str())) {
            let bytes = disk.read(name, 0, usize::MAX)?;
            let records = bytes.get(mirrored::size(6)..).unwrap_or_default().chunks(mirrored::size(3));
            for ([id, number, incarnation], _) in records.filter_map(mirrored::parse) {
                lives.note(id, Life { number, incarnation: Incarnation(incarnation) });
            }
            if let Some(([generation, term, vote, pruned_term, index, whole], _)) = mirrored::parse(&bytes)
                && generation > newest.generation
            {
                let pruned = Position { term: pruned_term, index };
                newest = Self { generation, term, vote, pruned, is_whole: whole != 0, ..newest };
            }
        }
        Ok(Self { lives: lives.newest, ..newest })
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
        for (&id, life) in &self.lives {
            mirrored::append(&mut bytes, &[id, life.number, life.incarnation.0]);
        }
        disk.write(name, 0, &bytes)?;
        disk.sync(name)
    }
}
