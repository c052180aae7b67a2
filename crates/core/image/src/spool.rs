//! A state's balances in order, from its writes, in bounded memory.
//!
//! Writes gather in memory by partition. When there are too many, those of the fullest partition are merged into its image,
//! which lies in a file. In the end the 256 images are read side by side.

use std::{fs::File, io, ops::Range, os::unix::fs::FileExt};

use bytes::Bytes;
use itertools::Itertools;
use keelhaul_clearing::{AccountId, Amount, AssetId, PARTITIONS, Packed, Packer, Write};

use crate::{
    Census, Piece, Section, Split,
    accounts::{Holdings, Reader},
    merge, side_by_side,
};

/// Each holds a whole partition's changes.
const THREADS: usize = 4;

type Balance = (AccountId, AssetId, Amount);

#[derive(Default)]
struct Partition {
    /// Where in the file its image's pieces of accounts lie.
    image: Vec<(Census, Range<u64>)>,
    writes: Packer<Write>,
}

/// Takes the writes that rebuild a state, and lists its balances.
pub struct Spool {
    file: File,
    file_bytes: u64,
    memory_bytes: usize,
    partitions: Vec<Partition>,
}

impl Spool {
    /// Uses an empty file, and keeps about so many bytes of writes in memory.
    pub fn new(file: File, memory_bytes: usize) -> Self {
        let partitions = (0..PARTITIONS).map(|_| Partition::default()).collect();
        Self { file, file_bytes: 0, memory_bytes, partitions }
    }

    /// Takes the next writes. A balance's account need not have been opened.
    pub fn push(&mut self, writes: &Packed<Write>) -> io::Result<()> {
        let split = Split::new([(writes, &Packed::default())], PARTITIONS);
        self.partitions.iter_mut().zip(&split.shards).for_each(|(it, writes)| it.writes.append(writes));
        let size_bytes = |&number: &u16| self.partitions[usize::from(number)].writes.size_bytes();
        if (0..PARTITIONS).map(|number| size_bytes(&number)).sum::<usize>() <= self.memory_bytes {
            return Ok(());
        }
        let fullest = Vec::from_iter((0..PARTITIONS).k_largest_by_key(THREADS, size_bytes));
        self.spill(&fullest)
    }

    /// How many balances are above 0, and each of them, in order of account and then of asset.
    pub fn balances(&mut self) -> io::Result<(u64, impl Iterator<Item = io::Result<Balance>>)> {
        Vec::from_iter(0..PARTITIONS).chunks(THREADS).try_for_each(|numbers| self.spill(numbers))?;
        let count = self.partitions.iter().flat_map(|it| &it.image).map(|(census, _)| census.balances).sum();
        let lists: io::Result<Vec<_>> =
            self.partitions.iter().map(|partition| self.list(partition)).collect();
        // A failure has no account, and so comes first.
        let account = |balance: &io::Result<Balance>| balance.as_ref().ok().map(|balance| balance.0);
        Ok((count, lists?.into_iter().kmerge_by(move |one, other| account(one) < account(other))))
    }

    fn spill(&mut self, numbers: &[u16]) -> io::Result<()> {
        let take = |&number: &u16| (number, self.partitions[usize::from(number)].writes.take());
        let taken = Vec::from_iter(numbers.iter().map(take).filter(|(_, writes)| !writes.is_empty()));
        let images = Vec::from_iter(side_by_side(&taken, THREADS, |(number, writes)| {
            let image = self.partitions[usize::from(*number)].image.iter();
            let image = image.map(|(census, place)| Ok(Piece::Accounts(*census, self.read(place)?)));
            let pieces: io::Result<Vec<_>> = image.chain([Ok(Piece::Writes(writes.clone()))]).collect();
            merge(Section::Partition(*number), &pieces?)
        }));
        for ((number, _), pieces) in taken.iter().zip(images) {
            let image = &mut self.partitions[usize::from(*number)].image;
            image.clear();
            for piece in pieces? {
                let Piece::Accounts(census, bytes) = piece else { continue };
                self.file.write_all_at(&bytes, self.file_bytes)?;
                image.push((census, self.file_bytes..self.file_bytes + bytes.len() as u64));
                self.file_bytes += bytes.len() as u64;
            }
        }
        Ok(())
    }

    fn read(&self, place: &Range<u64>) -> io::Result<Bytes> {
        let mut bytes = vec![0; (place.end - place.start) as usize];
        self.file.read_exact_at(&mut bytes, place.start).map(|()| bytes.into())
    }

    fn list(&self, partition: &Partition) -> io::Result<impl Iterator<Item = io::Result<Balance>>> {
        let mut reader = Reader::new(partition.image.iter().map(|(_, place)| self.read(place)))?;
        let (mut holdings, mut account, mut next) = (Holdings::default(), AccountId(0), 0);
        Ok(std::iter::from_fn(move || {
            while next >= holdings.balances.len() {
                match reader.read_entry(&mut holdings).transpose()? {
                    Ok((read, _)) => (account, next) = (read, 0),
                    Err(error) => return Some(Err(error)),
                }
            }
            let (asset, amount) = holdings.balances[next];
            next += 1;
            Some(Ok((account, asset, amount)))
        }))
    }
}
