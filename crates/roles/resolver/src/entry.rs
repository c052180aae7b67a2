//! A committed entry of the log, from when its transactions are numbered until it is finished.

use keelhaul_clearing::Seq;
use keelhaul_engine::Executed;
use keelhaul_protocol::{
    chain::{Fork, Link},
    log::{Command, LogIndex},
};
use keelhaul_sequencing::{Admitted, Registry};

pub(crate) struct NumberedEntry {
    pub index: LogIndex,
    pub link: Link,
    pub command: Command,
    pub admitted: Admitted,
    /// The last sequence number given out, this entry's included.
    pub last: Seq,
    /// How many sequence numbers it was given.
    pub length: usize,
    /// Its results, if its block has come from another node.
    pub fetched: Option<Executed>,
}

impl NumberedEntry {
    /// Gives the registry its next entry, which numbers the transactions that are new.
    pub fn admit(
        registry: &mut Registry,
        index: LogIndex,
        link: Link,
        command: Command,
    ) -> Result<Self, Fork> {
        let before = registry.position().seq;
        let admitted = registry.admit(index, link, &command)?;
        let last = registry.position().seq;
        Ok(Self { index, link, command, admitted, last, length: (last.0 - before.0) as usize, fetched: None })
    }
}
