//! The body stream is a row of frames, each a piece of an annex or one block of the codec. No frame spans two batches.

use crate::DecodeError;

/// A reader never buffers more than this for one frame. A poster's frames stay far below it.
pub(crate) const BLOCK_BYTES_MAX: usize = 1 << 20;
/// Comes before a frame of an annex. No other frame begins so, as none is empty.
const ANNEX_MARK: u8 = 0;

/// Some of a batch's annex, or some of its transactions, compressed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frame<'a> {
    /// Whether the codec begins afresh here.
    pub opens_segment: bool,
    /// Whether the block is a piece of the annex.
    pub is_annex: bool,
    /// That piece, or what the codec wrote.
    pub block: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Appends it to a stream: a varint of twice the block's length, plus 1 if it opens a segment, then
    /// the block.
    pub fn write(self, stream: &mut Vec<u8>) {
        assert!(self.block.len() <= BLOCK_BYTES_MAX, "the codec does not grow its input threefold");
        stream.extend(self.is_annex.then_some(ANNEX_MARK));
        let prefix = (self.block.len() as u32) << 1 | u32::from(self.opens_segment);
        postcard::to_io(&prefix, &mut *stream).expect("encoding into memory cannot fail");
        stream.extend_from_slice(self.block);
    }

    /// The frame at the start of `stream` and its size there, or `None` if it is not all there yet.
    pub fn read(stream: &'a [u8]) -> Result<Option<(Self, usize)>, DecodeError> {
        let is_annex = stream.first() == Some(&ANNEX_MARK);
        let (prefix, rest) = match postcard::take_from_bytes::<u32>(&stream[is_annex.into()..]) {
            Ok(taken) => taken,
            Err(postcard::Error::DeserializeUnexpectedEnd) => return Ok(None),
            Err(_) => return Err(DecodeError::Foreign),
        };
        let length = (prefix >> 1) as usize;
        if length > BLOCK_BYTES_MAX {
            return Err(DecodeError::Foreign);
        }
        let size = stream.len() - rest.len() + length;
        Ok(rest.get(..length).map(|block| (Self { opens_segment: prefix & 1 == 1, is_annex, block }, size)))
    }
}
