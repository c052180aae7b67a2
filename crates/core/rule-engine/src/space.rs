//! The memory or the table of a call in the interpreter.

use std::ops::Range;

use keelhaul_rules::{Failure, Trap};

use crate::program::Segment;

/// The memory or the table, and the segments that it can be filled from. A dropped segment is empty.
pub(crate) struct Space<'a, T> {
    pub cells: Vec<T>,
    pub segments: Vec<&'a [T]>,
}

impl<'a, T: Copy + Default> Space<'a, T> {
    pub fn new(size: usize, segments: &'a [Segment<T>]) -> Result<Self, Failure> {
        let mut space = Self { cells: vec![T::default(); size], segments: Vec::new() };
        for Segment { items, offset } in segments {
            if let Some(offset) = *offset {
                let outside = Failure::Trap(Trap::SegmentOutOfBounds);
                space.at(offset, items.len() as u64).or(Err(outside))?.copy_from_slice(items);
            }
            space.segments.push(if offset.is_some() { &[] } else { items });
        }
        Ok(space)
    }

    #[inline(always)]
    pub fn at(&mut self, start: u64, length: u64) -> Result<&mut [T], Failure> {
        let range = within(self.cells.len(), start, length)?;
        Ok(&mut self.cells[range])
    }

    pub fn copy(&mut self, to: u64, from: u64, length: u64) -> Result<(), Failure> {
        let size = self.cells.len();
        self.cells.copy_within(within(size, from, length)?, within(size, to, length)?.start);
        Ok(())
    }

    pub fn init(&mut self, segment: u32, to: u64, from: u64, length: u64) -> Result<(), Failure> {
        let items = self.segments[segment as usize];
        self.at(to, length)?.copy_from_slice(&items[within(items.len(), from, length)?]);
        Ok(())
    }
}

#[inline(always)]
fn within(size: usize, start: u64, length: u64) -> Result<Range<usize>, Failure> {
    if start + length > size as u64 {
        return Err(Failure::Trap(Trap::OutOfBounds));
    }
    Ok(start as usize..(start + length) as usize)
}
