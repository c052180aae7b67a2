//! What a replica keeps besides entries: its term, its vote, where its log begins and under which roster, whether its disk
//! is whole, and the newest life of each replica.
//!
//! Two files take turns, so a save costs one fsync and a torn one leaves the save before it. Lives only grow newer, so
//! each is a record of its own, and the newest in either file stands.

use std::{collections::BTreeMap, io};

use keelhaul_disk::Disk;

use super::{Position, mirrored};
use crate::{
    lives::{Life, Lives},
    roster::Roster,
    wire::{Incarnation, Peer},
};

pub const FILES: [&str; 2] = ["head-0", "head-1"];
/// The numbers in a save, without a roster and with one.
const SHORT: usize = 6;
const LONG: usize = 10;

#[derive(Clone, Debug, Default)]
pub struct Metadata {
    generation: u64,
    pub term: u64,
    pub vote: u64,
    /// The last entry that is gone.
    pub pruned: Position,
    /// The last roster up to there.
    pub roster: Option<Roster>,
    /// Whether this disk has ever held all that it had to, as it does when its replica joins.
    pub is_whole: bool,
    /// Whether it then got a high-water mark. Releases up to 0.5.0 kept none.
    pub has_mark: bool,
    pub lives: BTreeMap<Peer, Life>,
}

impl Metadata {
    /// The newest sound save, or a blank.
    pub fn load(disk: &mut dyn Disk) -> io::Result<Self> {
        let (mut newest, mut lives) = (Self::default(), Lives::default());
        for name in disk.list()?.iter().filter(|name| FILES.contains(&name.as_str())) {
            let bytes = disk.read(name, 0, usize::MAX)?;
            let after =
                |count| bytes.get(mirrored::size(count)..).unwrap_or_default().chunks(mirrored::size(3));
            let records = after(SHORT).chain(after(LONG));
            for ([id, number, incarnation], _) in records.filter_map(mirrored::parse) {
                lives.note(id, Life { number, incarnation: Incarnation(incarnation) });
            }
            if let Some(([generation, term, vote, pruned_term, index, whole], roster)) = parse(&bytes)
                && generation > newest.generation
            {
                let pruned = Position { term: pruned_term, index };
                newest = Self {
                    generation,
                    term,
                    vote,
                    pruned,
                    roster,
                    is_whole: whole != 0,
                    has_mark: whole > 1,
                    ..newest
                };
            }
        }
        Ok(Self { lives: lives.newest, ..newest })
    }

    pub fn save(&mut self, disk: &mut dyn Disk) -> io::Result<()> {
        self.generation += 1;
        let (name, mut bytes) = (FILES[(self.generation % 2) as usize], Vec::new());
        let Self { generation, term, vote, pruned, roster, is_whole, has_mark, .. } = *self;
        let mut numbers = vec![
            generation,
            term,
            vote,
            pruned.term,
            pruned.index,
            u64::from(is_whole) << u8::from(has_mark),
        ];
        numbers.extend(roster.into_iter().flat_map(Roster::to_words));
        mirrored::append(&mut bytes, &numbers);
        for (&id, life) in &self.lives {
            mirrored::append(&mut bytes, &[id, life.number, life.incarnation.0]);
        }
        disk.write(name, 0, &bytes)?;
        disk.sync(name)
    }
}

fn parse(bytes: &[u8]) -> Option<([u64; SHORT], Option<Roster>)> {
    match mirrored::parse::<LONG>(bytes) {
        Some((numbers, _)) => {
            Some((*numbers.first_chunk()?, Some(Roster::from_words(*numbers.last_chunk()?)?)))
        }
        None => Some((mirrored::parse(bytes)?.0, None)),
    }
}
