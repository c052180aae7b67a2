//! Blocks that another node has made, on their way through the intake. Any worker decodes them, and the lane admits
//! those that bring their entries with them. The others are for entries that the pipeline has by then.

use keelhaul_clearing::Transaction;
use keelhaul_engine::Executed;
use keelhaul_protocol::{
    Fatal, NodeId,
    archive::{Block, EncodedBlock},
    chain::Link,
    epochs::Epoch,
    log::{LogIndex, Request, rulings::Place},
};
use keelhaul_sequencing::Authorizer;
use parking_lot::{Mutex, MutexGuard};

use super::{Numbering, Taken};
use crate::{Resolver, entry::NumberedEntry};

/// What is left for the node's thread to do about some blocks.
pub(crate) struct Copied {
    source: NodeId,
    epoch: Epoch,
    /// The first entry that they brought and that has a link.
    first_linked: Option<LogIndex>,
    /// The blocks that brought no entry.
    results: Vec<(LogIndex, Link, Executed)>,
    /// Their requests that were struck. A block may come before the ruling that says so.
    struck: Vec<Place>,
}

/// Blocks that are decoded, each with the transactions of all its requests if it may bring its entry.
pub(super) struct Copies(Result<Vec<(Block, Vec<Transaction>)>, Fatal>);

impl Copies {
    /// The entries through `taken` are known to have come already.
    pub fn of(blocks: &[EncodedBlock], taken: LogIndex) -> Self {
        let decode = |block: &EncodedBlock| {
            let block = block.decode()?;
            let requests = if block.index > taken { block.command.requests() } else { &[] };
            let submitted = requests.iter().filter_map(Request::submission);
            let mut transactions =
                Vec::with_capacity(if requests.is_empty() { 0 } else { block.outcomes.len() });
            submitted.for_each(|(_, packed)| transactions.extend(packed.iter()));
            Ok((block, transactions))
        };
        Self(blocks.iter().map(decode).collect())
    }

    pub fn admit(
        self,
        source: NodeId,
        epoch: Epoch,
        keys: &Authorizer,
        numbering: &Mutex<Numbering>,
    ) -> Taken {
        let mut copied =
            Copied { source, epoch, first_linked: None, results: Vec::new(), struck: Vec::new() };
        let mut taken = Taken::default();
        let admit = |(block, mut transactions): (Block, Vec<Transaction>)| {
            let Block { index, link, command, outcomes, particulars, writes, runs, brokers } = block;
            let details = particulars.details;
            let fetched = Executed { outcomes, details, writes, runs, brokers, ..Executed::default() };
            let mut numbering = numbering.lock();
            if index != numbering.registry.position().index.next() {
                drop(numbering);
                let places = (0..).map(|request| Place { index, request }).zip(command.requests());
                copied
                    .struck
                    .extend(places.filter_map(|(place, it)| matches!(it, Request::Struck).then_some(place)));
                copied.results.push((index, link, fetched));
                return Ok(());
            }
            let entry = NumberedEntry::admit(&mut numbering.admission(keys), index, link, command, None);
            MutexGuard::unlock_fair(numbering);
            let entry = entry.map_err(|fork| fork.met_in(source))?;
            if transactions.len() != entry.length {
                transactions =
                    entry.admitted.sequenced(&entry.command).flat_map(|(_, it)| it.iter()).collect();
            }
            if link != Link::unchanged(link.hash) {
                copied.first_linked.get_or_insert(index);
            }
            taken.transactions.append(&mut transactions);
            taken.entries.push(NumberedEntry { fetched: Some(fetched), ..entry });
            Ok(())
        };
        let failure = self.0.and_then(|blocks| blocks.into_iter().try_for_each(admit)).err();
        Taken { failure, copied: Some(copied), ..taken }
    }
}

impl Resolver {
    /// Gives the entries in the pipeline the blocks that have come for them.
    pub(crate) fn take_copied(&mut self) {
        // A strike drains the intake, which may bring more.
        while let Some(Copied { source, epoch, first_linked, results, struck }) =
            self.intake.copied.pop_front()
        {
            self.fence.note(epoch, first_linked);
            if !struck.is_empty() {
                self.strike(struck);
            }
            let mut results = results.into_iter();
            let given = results.try_for_each(|(index, link, it)| self.pipeline.give_block(index, link, it));
            self.intake.fail(given.err().map(|fork| fork.met_in(source)));
        }
    }
}
