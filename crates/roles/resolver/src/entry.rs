//! A committed entry of the log, from when its transactions are numbered until it is finished.

use keelhaul_clearing::Seq;
use keelhaul_engine::Executed;
use keelhaul_protocol::{
    chain::{Fork, Link},
    log::{Command, LogIndex, Request, rulings::Place},
    results::Disposition,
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
    /// Such an entry stands at once, since 0.4 knows no rulings.
    pub is_before_switch: bool,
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
        let (before, is_before_switch) = (registry.position().seq, registry.formats().is_old());
        let admitted = registry.admit(index, link, &command)?;
        let last = registry.position().seq;
        Ok(Self {
            index,
            link,
            command,
            admitted,
            last,
            length: (last.0 - before.0) as usize,
            is_before_switch,
            fetched: None,
        })
    }

    pub fn requests(&self) -> impl Iterator<Item = (Place, &Request)> {
        (0..).map(|request| Place { index: self.index, request }).zip(self.command.requests())
    }

    /// Its requests that were given numbers, each with its first and its last.
    pub fn numbered(&self) -> impl Iterator<Item = (Place, &Request, Seq, Seq)> {
        let dispositions =
            if let Admitted::Bundle(dispositions, _) = &self.admitted { &dispositions[..] } else { &[] };
        self.requests().zip(dispositions).filter_map(|((place, request), disposition)| match *disposition {
            Disposition::Sequenced { first, count } => {
                Some((place, request, first, Seq(first.0 + u64::from(count) - 1)))
            }
            _ => None,
        })
    }
}
