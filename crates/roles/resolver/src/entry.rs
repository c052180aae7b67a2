//! A committed entry of the log, from when its transactions are numbered until it is finished.

use keelhaul_clearing::{BrokerId, FeatureLevel, Seq};
use keelhaul_engine::Executed;
use keelhaul_protocol::{
    archive::Position,
    chain::{Fork, Link},
    log::{Command, LogIndex, Request, rulings::Place},
    results::Disposition,
};
use keelhaul_sequencing::{Admission, Admitted, Credentials, Registry};

/// What the node's thread needs of the registry in every step. It comes with each entry, as the registry itself runs ahead.
#[derive(Clone, Copy)]
pub(crate) struct Milestone {
    pub position: Position,
    pub is_before_switch: bool,
    pub switched_at: Option<Seq>,
    pub blocks_switched_at: Option<Seq>,
}

impl Milestone {
    pub fn of(registry: &Registry) -> Self {
        Self {
            position: registry.position(),
            is_before_switch: registry.formats().is_old(),
            switched_at: registry.switched_at(),
            blocks_switched_at: registry.blocks_switched_at(),
        }
    }
}

/// Who answers for a request, and how far into its entry its transactions reach.
#[derive(Clone, Copy)]
pub(crate) struct Sender {
    pub broker: Option<BrokerId>,
    pub end: u32,
}

pub(crate) struct NumberedEntry {
    pub index: LogIndex,
    pub link: Link,
    pub command: Command,
    /// It has none if it came in a block, whose requests are authorized for good.
    pub credentials: Option<Credentials>,
    pub level_before: FeatureLevel,
    pub admitted: Admitted,
    /// Its requests that were given numbers. The requests themselves are large, and in another core's cache.
    pub senders: Vec<Sender>,
    pub after: Milestone,
    /// The last sequence number given out, this entry's included.
    pub last: Seq,
    /// How many sequence numbers it was given.
    pub length: usize,
    /// Such an entry stands at once, since 0.4 made no rulings.
    pub is_before_switch: bool,
    /// Its results, if its block has come from another node.
    pub fetched: Option<Executed>,
}

impl NumberedEntry {
    /// Gives the registry its next entry, which numbers the transactions that are new.
    pub fn admit(
        admission: &mut Admission,
        index: LogIndex,
        link: Link,
        mut command: Command,
        mut credentials: Option<Credentials>,
    ) -> Result<Self, Fork> {
        let (before, is_before_switch) =
            (admission.registry.position().seq, admission.registry.formats().is_old());
        let level_before = *admission.level;
        let admitted = admission.admit(index, link, &mut command, credentials.as_mut())?;
        let last = admission.registry.position().seq;
        let mut entry = Self {
            index,
            link,
            command,
            credentials,
            level_before,
            admitted,
            senders: Vec::new(),
            after: Milestone::of(admission.registry),
            last,
            length: (last.0 - before.0) as usize,
            is_before_switch,
            fetched: None,
        };
        let mut senders = Vec::with_capacity(entry.command.requests().len());
        let sender = |(_, request, _, last): (_, &Request, _, Seq)| Sender {
            broker: request.sender(),
            end: (last.0 - before.0) as u32,
        };
        senders.extend(entry.numbered().map(sender));
        entry.senders = senders;
        Ok(entry)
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
