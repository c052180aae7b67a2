//! The registry runs ahead of execution and cannot go back. So a copy of it is put aside now and then, from which a
//! strike makes it again.

use std::sync::Arc;

use keelhaul_protocol::archive::EncodedBlock;
use keelhaul_sequencing::Registry;

/// A new copy is made once the blocks since the last take this much. Each copy costs up to a few milliseconds, in pages
/// that are no longer shared, and admitting so many blocks again takes some tens.
const REPLAY_BYTES_MAX: usize = 32 << 20;

/// All that it takes to make the registry as of the last published entry.
pub(super) struct Past {
    registry: Registry,
    blocks: Vec<Arc<EncodedBlock>>,
    bytes: usize,
    /// A later copy, which serves once its entries are finished.
    next: Option<Registry>,
}

impl Past {
    pub fn new(registry: Registry) -> Self {
        Self { registry, blocks: Vec::new(), bytes: 0, next: None }
    }

    /// Takes the block that was just made.
    pub fn push(
        &mut self,
        block: &Arc<EncodedBlock>,
        size_bytes: usize,
        copy_present: impl FnOnce() -> Registry,
    ) {
        self.bytes += size_bytes;
        self.blocks.push(block.clone());
        if self.bytes > REPLAY_BYTES_MAX {
            self.next.get_or_insert_with(copy_present);
        }
        if let Some(next) = self.next.take_if(|next| next.position().index == block.index) {
            (self.registry, self.bytes) = (next, 0);
            self.blocks.clear();
        }
    }

    pub fn replay(&mut self) -> Registry {
        for block in self.blocks.drain(..) {
            let block = block.decode().expect("it was encoded here");
            self.registry.admit(block.index, block.link, &block.command).expect("it was admitted before");
        }
        (self.bytes, self.next) = (0, None);
        self.registry.clone()
    }
}
