//! Plain BLAKE3 of many short messages at once, one in each lane of a vector.
//!
//! The `blake3` crate uses its vectors across the chunks of one long message, and ours are a block or two. Its hidden
//! `hash_many` takes only whole blocks, which no leaf or bucket is. journal/hashing-in-lanes.md has the measurements.

mod kernels;

use super::{Hash, hash};
use kernels::Kernel;

const LANES: usize = 16;
/// A longer message has several chunks, and the crate hashes it.
const BLOCKS_MAX: usize = blake3::CHUNK_LEN / blake3::BLOCK_LEN;

type Block = [u8; blake3::BLOCK_LEN];

/// A message's place among those that were pushed since the last [`Lanes::finish`].
pub(super) type Ticket = u32;

/// Messages wait with others of as many blocks, so that no lane idles.
pub(super) struct Lanes {
    kernel: Kernel,
    queues: [Queue; BLOCKS_MAX],
    hashes: Vec<Hash>,
}

#[derive(Default)]
struct Queue {
    /// One message after another, each padded with zeros.
    blocks: Vec<Block>,
    last_block_bytes: [u32; LANES],
    tickets: [Ticket; LANES],
    count: usize,
}

impl Default for Lanes {
    fn default() -> Self {
        Self::with(kernels::available().next().expect("one kernel is portable"))
    }
}

impl Lanes {
    fn with(kernel: Kernel) -> Self {
        Self { kernel, queues: Default::default(), hashes: Vec::new() }
    }

    /// Takes a message of `length` bytes, above 0, all of which `fill` writes.
    #[inline(always)]
    pub fn push_with(&mut self, length: usize, fill: impl FnOnce(&mut [u8])) -> Ticket {
        let last = (length - 1) / blake3::BLOCK_LEN;
        let ticket = self.push_hash(Hash::default());
        let Some(queue) = self.queues.get_mut(last) else {
            let mut message = vec![0; length];
            fill(&mut message);
            self.hashes[ticket as usize] = hash(&message);
            return ticket;
        };
        if queue.blocks.is_empty() {
            queue.blocks = vec![[0; _]; LANES * (last + 1)];
        }
        let message = &mut queue.blocks[queue.count * (last + 1)..][..=last];
        message[last] = [0; _];
        fill(&mut message.as_flattened_mut()[..length]);
        queue.last_block_bytes[queue.count] = (length - last * blake3::BLOCK_LEN) as u32;
        queue.tickets[queue.count] = ticket;
        queue.count += 1;
        if queue.count == LANES {
            queue.drain(self.kernel, &mut self.hashes);
        }
        ticket
    }

    #[inline(always)]
    pub fn push(&mut self, message: &impl Encode) -> Ticket {
        self.push_with(
            message.length(),
            #[inline(always)]
            |mut out| message.encode(&mut out),
        )
    }

    /// Takes a message that is encoded already.
    #[inline(always)]
    pub fn push_bytes(&mut self, message: &[u8]) -> Ticket {
        self.push_with(message.len(), |out| out.copy_from_slice(message))
    }

    /// Takes the children of a node.
    #[inline(always)]
    pub fn push_quad(&mut self, children: [&Hash; 4]) -> Ticket {
        self.push_with(
            size_of::<[Hash; 4]>(),
            #[inline(always)]
            |mut out| children.into_iter().for_each(|child| put(&mut out, child)),
        )
    }

    /// Gives a place among the results to a hash that is known.
    #[inline]
    pub fn push_hash(&mut self, hash: Hash) -> Ticket {
        self.hashes.push(hash);
        (self.hashes.len() - 1) as Ticket
    }

    /// Replaces the contents of `hashes` with those of all that was pushed, by ticket.
    pub fn finish(&mut self, hashes: &mut Vec<Hash>) {
        for queue in self.queues.iter_mut().filter(|queue| queue.count > 0) {
            queue.drain(self.kernel, &mut self.hashes);
        }
        hashes.clear();
        std::mem::swap(hashes, &mut self.hashes);
    }
}

impl Queue {
    fn drain(&mut self, kernel: Kernel, hashes: &mut [Hash]) {
        kernel(self, hashes);
        self.count = 0;
    }
}

/// A message, or a part of one, that can be written straight into its lane.
pub(super) trait Encode {
    fn length(&self) -> usize;
    fn encode(&self, out: &mut &mut [u8]);

    fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.length()];
        self.encode(&mut &mut bytes[..]);
        bytes
    }
}

/// Writes the next bytes of a message. Their number is a constant, so that no copy is left to a call.
#[inline(always)]
pub(super) fn put<const N: usize>(out: &mut &mut [u8], bytes: &[u8; N]) {
    let (next, rest) = std::mem::take(out).split_first_chunk_mut().expect("a message is as long as was said");
    (*next, *out) = (*bytes, rest);
}

/// The same for any number.
#[inline(always)]
pub(super) fn put_slice(out: &mut &mut [u8], bytes: &[u8]) {
    out.split_off_mut(..bytes.len()).expect("a message is as long as was said").copy_from_slice(bytes);
}

#[test]
fn every_kernel_gives_plain_blake3_at_every_length_however_full_its_lanes_are() {
    let message = |length: usize| Vec::from_iter((0..length).map(|at| (at * 31 + length) as u8));
    for (kernel, step) in kernels::available().flat_map(|kernel| [1, 3, 5, 7, 64].map(|step| (kernel, step)))
    {
        let (mut lanes, mut hashes, lengths) = (Lanes::with(kernel), Vec::new(), (1..1200).step_by(step));
        lengths.clone().for_each(|length| _ = lanes.push_bytes(&message(length)));
        lanes.finish(&mut hashes);
        assert!(lengths.map(|length| hash(&message(length))).eq(hashes));
    }
}
