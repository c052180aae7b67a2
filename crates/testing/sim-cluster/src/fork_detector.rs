//! Listens to every message for two accounts of the same past.
//!
//! A client sees a fork only if it happens to ask both sides. The wire shows it at once, and nearer its cause.

use std::{cell::RefCell, collections::BTreeMap, fmt::Debug, rc::Rc};

use keelhaul_clearing::Transaction;
use keelhaul_history_checker::{Check, Violation};
use keelhaul_protocol::{
    Hash, Message, NodeId,
    archive::{ArchiveMessage, Block},
    clerical::ClerkMessage,
    ledger::{Height, LedgerMessage},
    log::{EncodedEntry, LogEntry, LogIndex, LogMessage},
    results::{Disposition, ResultMessage},
    settlement::BatchNumber,
};
use keelhaul_sim_world::{Delivery, World};

#[derive(Default)]
pub(crate) struct ForkDetector {
    entries: BTreeMap<LogIndex, (NodeId, LogEntry)>,
    /// By term and index. They are held to the committed ones once a leader confirms them.
    tentative: BTreeMap<(u64, LogIndex), (NodeId, LogEntry)>,
    blocks: BTreeMap<LogIndex, (NodeId, Block)>,
    /// By batch and partition. The catalog has none.
    roots: BTreeMap<(BatchNumber, Option<u16>), (NodeId, Hash)>,
    final_entries: BTreeMap<Height, (NodeId, Hash)>,
    dispositions: BTreeMap<LogIndex, (NodeId, Vec<Disposition>)>,
    /// What clerks have sent under each number of their stream.
    clerical: BTreeMap<u64, Vec<Transaction>>,
    pub objection_count: u64,
    pub violation: Option<Violation>,
}

impl ForkDetector {
    pub fn install(world: &mut World) -> Rc<RefCell<Self>> {
        let fork_detector = Rc::<RefCell<Self>>::default();
        let listener = fork_detector.clone();
        world.set_filter(move |from, _, message| {
            let mut fork_detector = listener.borrow_mut();
            if let Err(violation) = fork_detector.hear(from, message) {
                fork_detector.violation.get_or_insert(violation);
            }
            Delivery::Pass
        });
        fork_detector
    }

    /// How many requests were answered as struck.
    pub fn struck_count(&self) -> u64 {
        self.dispositions.values().flat_map(|(_, all)| all).filter(|&&it| it == Disposition::Struck).count()
            as u64
    }

    /// What clerks have sent, without their repeats.
    pub fn sent_by_clerks(&self) -> impl Iterator<Item = Transaction> {
        self.clerical.values().flatten().cloned()
    }

    fn hear(&mut self, from: NodeId, message: &Message) -> Result<(), Violation> {
        let decoded = |entry: &EncodedEntry| entry.clone().decode().expect("a sequencer made it");
        match message {
            Message::Log(LogMessage::Entries { first, entries, .. }) => {
                let mut entries = (first.0..).map(LogIndex).zip(entries.iter().map(decoded));
                entries.try_for_each(|(index, entry)| {
                    agree(&mut self.entries, from, index, &entry, Check::Durable)
                })
            }
            Message::Log(LogMessage::Tentative { term, first, entries }) => {
                let mut entries =
                    (first.0..).map(|index| (*term, LogIndex(index))).zip(entries.iter().map(decoded));
                entries.try_for_each(|(place, entry)| {
                    agree(&mut self.tentative, from, place, &entry, Check::Durable)
                })
            }
            &Message::Log(LogMessage::Confirm { term, through }) => {
                let mut confirmed =
                    self.tentative.extract_if((term, LogIndex(0))..=(term, through), |_, _| true);
                confirmed.try_for_each(|((_, index), (_, entry))| {
                    agree(&mut self.entries, from, index, &entry, Check::Durable)
                })
            }
            Message::Clerk(ClerkMessage::Submit { first, transactions, .. }) => {
                for (number, transaction) in (*first..).zip(transactions.iter()) {
                    let sent = self.clerical.entry(number).or_default();
                    if !sent.contains(&transaction) {
                        sent.push(transaction);
                    }
                }
                Ok(())
            }
            Message::Log(LogMessage::Objection(_)) => {
                self.objection_count += 1;
                Ok(())
            }
            Message::Results(ResultMessage::Results(results)) => results.iter().try_for_each(|it| {
                agree(&mut self.dispositions, from, it.index, &it.dispositions, Check::Serial)
            }),
            Message::Archive(ArchiveMessage::Blocks(blocks, _)) => blocks.iter().try_for_each(|block| {
                agree(
                    &mut self.blocks,
                    from,
                    block.index,
                    &block.decode().expect("a node made it"),
                    Check::Serial,
                )
            }),
            Message::Archive(ArchiveMessage::Roots(roots)) => {
                // The roots of a partition's rows follow those of all the accounts.
                let rows = roots.shard.partitions().map(|number| number + keelhaul_clearing::PARTITIONS);
                let partitions = roots.shard.partitions().chain(rows).map(Some).zip(&roots.partitions);
                partitions.chain([(None, &roots.catalog)]).try_for_each(|(part, root)| {
                    agree(&mut self.roots, from, (roots.batch, part), root, Check::Serial)
                })
            }
            Message::Ledger(LedgerMessage::Response { response: answer, .. }) => {
                let link = answer.head.finalized;
                agree(&mut self.final_entries, from, link.height, &link.hash, Check::Chain)
            }
            _ => Ok(()),
        }
    }
}

fn agree<Place: Ord + Copy + Debug, Fact: PartialEq + Clone>(
    known: &mut BTreeMap<Place, (NodeId, Fact)>,
    from: NodeId,
    place: Place,
    fact: &Fact,
    check: Check,
) -> Result<(), Violation> {
    let (first, told) = known.entry(place).or_insert_with(|| (from, fact.clone()));
    if told == fact { Ok(()) } else { Err(check.fails(format!("{from} contradicts {first} at {place:?}"))) }
}
