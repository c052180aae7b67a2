//! Which role may send which message to which other.
//!
//! A node's key proves only its name. This table bounds what a stolen one is worth: an executor cannot
//! propose an entry, nor a gateway pose as a sequencer. The runtime drops whatever the table does not list before
//! any role sees it, and the simulation fails if an honest node sends such a thing.
//!
//! A gateway faces the public, so its rows also bound every size that it states.
//!
//! No match here may have a wildcard for a message, so that a new one does not compile until it has been entered.
//! docs/operators/security.md says what each role can still do within its rows.

use std::fmt;

use crate::{
    Message, NodeId,
    Role::{self, Archive, Clerk, Executor, Gateway, Ledger, Mirror, Poster, Referee, Resolver, Sequencer},
    api::REQUEST_BYTES_MAX,
    archive::{ArchiveMessage, Lookup},
    clerical::{self, ClerkMessage},
    epochs::EpochMessage,
    keys::KeyProof,
    lease::LeaseMessage,
    ledger::{LedgerMessage, Request},
    log::{Bundle, LogMessage, Reference, STREAM_NAME_BYTES_MAX},
    mirror::MirrorMessage,
    results::{Read, ResultMessage},
    speculation::{SpeculationMessage, Traces},
};

/// The sender and the receiver of a message.
#[derive(Clone, Copy)]
struct Link {
    from: NodeId,
    to: Role,
}

impl Link {
    /// Whether it leads from one of `senders` to one of `receivers`.
    fn is(self, senders: &[Role], receivers: &[Role]) -> bool {
        senders.contains(&self.from.role) && receivers.contains(&self.to)
    }
}

impl Message {
    /// How many bytes a role's message may have outside strings, which bounds what it takes before it can be judged.
    /// A gateway's largest is the venue's query, and a proposal has about half as many.
    pub fn item_bytes_max(from: Role) -> usize {
        if from == Gateway { 1 << 20 } else { usize::MAX }
    }

    /// Whether the node `from` may send this to a node of the role `to`.
    pub fn is_permitted(&self, from: NodeId, to: Role) -> bool {
        let link = Link { from, to };
        match self {
            Self::Consensus(_) => link.is(&[Sequencer], &[Sequencer]) || link.is(&[Ledger], &[Ledger]),
            Self::Log(message) => permits_log(message, link),
            Self::Results(message) => permits_results(message, link),
            Self::Speculation(message) => permits_speculation(message, link),
            Self::Archive(message) => permits_archive(message, link),
            Self::Ledger(message) => permits_ledger(message, link),
            Self::Mirror(message) => permits_mirror(message, link),
            Self::Clerk(message) => permits_clerk(message, link),
            Self::Epoch(EpochMessage::Ask { .. }) => link.is(&[Sequencer, Ledger], &[Archive]),
            Self::Epoch(EpochMessage::Holds { .. }) => link.is(&[Ledger], &[Archive]),
            Self::Epoch(EpochMessage::Answer(_)) => link.is(&[Archive], &[Sequencer, Ledger]),
            Self::Settlement(_) => link.is(&[Poster, Archive], &[Gateway, Archive]),
            Self::ForkCheck(_) => link.is(&[Poster, Archive], &[Gateway]),
            Self::KeysVersion(_) => link.is(&[Gateway], &[Gateway]),
            Self::Superseded(_) => link.is(&[Archive, Sequencer], &[Archive, Sequencer]),
            Self::Lease(LeaseMessage::Ask(_)) => link.is(&[Sequencer], &[Archive, Sequencer]),
            Self::Lease(LeaseMessage::AskForRepeats(_)) => link.is(&[Gateway], &[Archive]),
            Self::Lease(LeaseMessage::Answer { .. }) => {
                link.is(&[Archive, Sequencer], &[Sequencer]) || link.is(&[Archive], &[Gateway])
            }
            Self::Lease(LeaseMessage::ReadLedger { .. }) => link.is(&[Sequencer], &[Ledger]),
            Self::Room(_) => link.is(&[Sequencer, Archive], &[Gateway]) || link.is(&[Sequencer], &[Archive]),
            Self::Report(_) => link.is(&Role::ALL, &[Gateway]),
        }
    }

    /// The names of its variants, as in `Log::Propose::Halt`, for a log line. It shows none of the contents.
    pub fn kind(&self) -> String {
        /// Takes names and brackets, and stops the formatter at the first thing that is neither.
        struct Names(String);

        impl fmt::Write for Names {
            fn write_str(&mut self, text: &str) -> fmt::Result {
                let is_name = text.starts_with(char::is_uppercase) && text.chars().all(char::is_alphabetic);
                if is_name {
                    self.0.push_str(if self.0.is_empty() { "" } else { "::" });
                    self.0.push_str(text);
                }
                if is_name || text == "(" { Ok(()) } else { Err(fmt::Error) }
            }
        }

        let mut names = Names(String::new());
        // The error only says that the names have ended.
        _ = fmt::write(&mut names, format_args!("{self:?}"));
        names.0
    }
}

fn permits_log(message: &LogMessage, link: Link) -> bool {
    match message {
        // A gateway that wrote into another's channel could take the numbers of that one's bundles.
        LogMessage::Propose(proposal) | LogMessage::Relay(proposal) if link.is(&[Gateway], &[Sequencer]) => {
            proposal.bundles.iter().all(|bundle| bundle.channel.gateway == link.from && is_modest(bundle))
        }
        // A follower relays only what passed that check.
        LogMessage::Propose(_) => link.is(&[Sequencer], &[Sequencer]),
        LogMessage::Relay(_) => false,
        LogMessage::ProposeHalt(_) => link.is(&[Poster, Sequencer], &[Sequencer]),
        LogMessage::ProposeRuling(..) => link.is(&[Resolver, Sequencer], &[Sequencer]),
        LogMessage::Objection(objection) => {
            (link.is(&[Resolver], &[Resolver, Sequencer]) && objection.life.resolver == link.from)
                || link.is(&[Sequencer], &[Resolver])
        }
        LogMessage::Committed(_) | LogMessage::Holds(..) => link.is(&[Sequencer], &[Gateway, Sequencer]),
        LogMessage::Ping(..) => link.is(&[Gateway], &[Sequencer]),
        LogMessage::Pong(..) => link.is(&[Sequencer], &[Gateway]),
        LogMessage::Status(_) => link.is(&[Sequencer], &[Gateway, Sequencer, Resolver, Archive]),
        LogMessage::Subscribe { .. } => link.is(&[Resolver], &[Sequencer]),
        LogMessage::Entries { .. }
        | LogMessage::Tentative { .. }
        | LogMessage::Confirm { .. }
        | LogMessage::NotInLog { .. }
        | LogMessage::Pruned(_) => link.is(&[Sequencer], &[Resolver]),
        LogMessage::AskTime(_) => link.is(&[Resolver], &[Sequencer]) || link.is(&[Gateway], &[Resolver]),
        LogMessage::Time(.., is_borne_out) => {
            link.is(&[Sequencer], &[Gateway, Resolver]) || link.is(&[Resolver], &[Gateway]) && !is_borne_out
        }
        LogMessage::AskClock(_) => link.is(&[Sequencer], &[Sequencer, Resolver]),
        LogMessage::Clock(..) | LogMessage::AskLineage(_) | LogMessage::Lineage(_) => {
            link.is(&[Sequencer], &[Sequencer])
        }
        LogMessage::AskWitness => link.is(&[Sequencer], &[Archive, Resolver, Executor]),
        LogMessage::Witness { store_end: Some(_), .. } => link.is(&[Archive], &[Sequencer]),
        LogMessage::Witness { store_end: None, .. } => link.is(&[Archive, Resolver, Executor], &[Sequencer]),
        LogMessage::Release(_) => link.is(&[Archive], &[Sequencer]),
    }
}

/// A bundle is committed before anybody looks inside it, and must then fit in a message together with its results.
fn is_modest(bundle: &Bundle) -> bool {
    bundle.requests.len() == bundle.key_proofs.len()
        && bundle.number < u64::MAX
        && !bundle.key_proofs.contains(&KeyProof::CLERK)
        && postcard::experimental::serialized_size(bundle).is_ok_and(|bytes| bytes <= 2 * REQUEST_BYTES_MAX)
}

fn permits_results(message: &ResultMessage, link: Link) -> bool {
    match message {
        ResultMessage::Results(_) | ResultMessage::SuspendedRules(_) | ResultMessage::QueuedReads(_) => {
            link.is(&[Resolver], &[Gateway])
        }
        ResultMessage::ReadResult { .. } => link.is(&[Resolver], &[Gateway, Clerk]),
        ResultMessage::Resend { channel, .. } => {
            link.is(&[Gateway], &[Resolver]) && channel.gateway == link.from
        }
        ResultMessage::Read { read: read @ Read::Extract(_), .. } => {
            link.is(&[Clerk], &[Resolver]) && read.size().is_some()
        }
        ResultMessage::Read { read, .. } => link.is(&[Gateway], &[Resolver]) && read.size().is_some(),
        ResultMessage::Progress(_) => link.is(&[Resolver], &[Gateway, Archive, Poster, Clerk]),
    }
}

fn permits_clerk(message: &ClerkMessage, link: Link) -> bool {
    match message {
        ClerkMessage::Submit { key, transactions, .. } => {
            link.is(&[Clerk], &[Gateway])
                && *key != KeyProof::CLERK
                && transactions.bytes().len() <= REQUEST_BYTES_MAX
                && clerical::are_routine(transactions)
        }
        ClerkMessage::Receipt { .. } => link.is(&[Gateway], &[Clerk]),
        ClerkMessage::Survey { .. } => link.is(&[Clerk], &[Executor]),
        ClerkMessage::Findings { findings, .. } => {
            link.is(&[Executor], &[Clerk]) && findings.iter().all(|it| it.claims.decodes_all(|_| true))
        }
    }
}

fn permits_speculation(message: &SpeculationMessage, link: Link) -> bool {
    match message {
        SpeculationMessage::Chunk(_)
        | SpeculationMessage::ChunkWithRows(..)
        | SpeculationMessage::Adopt(_) => link.is(&[Resolver], &[Executor]),
        // An executor runs code that nobody trusts, so these rows also bound what its messages may hold.
        SpeculationMessage::Claim(header) | SpeculationMessage::Traces(Traces { header, .. }) => {
            link.is(&[Executor], &[Resolver]) && header.is_plausible()
        }
        SpeculationMessage::ExecutorStatus(status) => {
            link.is(&[Executor], &[Resolver]) && status.shard.index < status.shard.count
        }
        SpeculationMessage::Fetch { keys, .. } => {
            link.is(&[Executor], &[Executor, Resolver]) && keys.decodes_all(|_| true)
        }
        SpeculationMessage::Fetched { cells, .. } => {
            link.is(&[Executor, Resolver], &[Executor]) && cells.decodes_all(|_| true)
        }
        SpeculationMessage::Heartbeat(_) => link.is(&[Resolver], &[Resolver]),
    }
}

fn permits_archive(message: &ArchiveMessage, link: Link) -> bool {
    match message {
        ArchiveMessage::GetBlocks { .. } | ArchiveMessage::Blocks(..) => {
            link.is(&[Resolver, Archive], &[Resolver, Archive])
        }
        ArchiveMessage::GetCheckpoint(_) | ArchiveMessage::GetPage { .. } => {
            link.is(&[Gateway, Resolver, Executor], &[Archive])
        }
        ArchiveMessage::Page(..) => link.is(&[Archive], &[Gateway, Resolver, Executor]),
        ArchiveMessage::GetDeltas { .. } => link.is(&[Gateway, Executor, Clerk], &[Archive]),
        ArchiveMessage::Deltas { .. } => link.is(&[Archive], &[Gateway, Executor, Clerk]),
        ArchiveMessage::BlocksBegin { .. } => link.is(&[Resolver], &[Archive]),
        ArchiveMessage::AwaitBackup(_) => link.is(&[Gateway], &[Archive]),
        ArchiveMessage::Roots(_) => link.is(&[Executor, Archive], &[Archive]),
        ArchiveMessage::GetRoots(_) => link.is(&[Archive], &[Executor, Archive]),
        ArchiveMessage::GetProof { .. } => link.is(&[Gateway], &[Executor]),
        ArchiveMessage::Proof { .. } => link.is(&[Executor], &[Gateway]),
        // Another firm may run a mirror or the referee, so they may ask only for what the base ledger would show.
        ArchiveMessage::Lookup {
            lookup: Lookup::Headers { .. } | Lookup::Annexes { .. } | Lookup::Transactions { .. },
            ..
        } if link.is(&[Mirror, Referee], &[Archive]) => true,
        ArchiveMessage::Lookup { lookup, .. } => {
            // An archive cuts its answers short by itself, whatever limit is asked for.
            let is_modest = match lookup {
                Lookup::Reference { reference: Reference::Stream(stream, _), .. }
                | Lookup::Recall { stream, .. } => stream.name.len() <= STREAM_NAME_BYTES_MAX,
                Lookup::ByReference(query) => {
                    keelhaul_clearing::Note::Reference(&*query.reference).check().is_ok()
                }
                Lookup::Feed(query) => query.brokers.len() <= 1 << u16::BITS,
                // A signer's never leaves its node.
                Lookup::Annexes { .. } => false,
                _ => true,
            };
            link.is(&[Gateway, Archive, Poster], &[Archive]) && is_modest
        }
        ArchiveMessage::LookupResult { .. } if link.is(&[Mirror], &[Referee]) => true,
        ArchiveMessage::LookupResult { .. } => {
            link.is(&[Archive], &[Gateway, Archive, Poster, Mirror, Referee])
        }
        ArchiveMessage::Status(_) => link.is(&[Archive], &[Gateway, Resolver, Executor, Archive]),
    }
}

fn permits_mirror(message: &MirrorMessage, link: Link) -> bool {
    match message {
        MirrorMessage::Overflowing => link.is(&[Gateway], &[Archive]),
        MirrorMessage::Ask(_) | MirrorMessage::Auditors(_) | MirrorMessage::Choice(_) => {
            link.is(&[Archive], &[Mirror])
        }
        MirrorMessage::GetTransactions { .. } => link.is(&[Referee], &[Mirror]),
        MirrorMessage::Receipt(_) => link.is(&[Mirror], &[Archive]),
    }
}

fn permits_ledger(message: &LedgerMessage, link: Link) -> bool {
    match message {
        LedgerMessage::Request {
            request: Request::Head | Request::Entries { .. } | Request::Notes { .. },
            ..
        } => link.is(&[Poster, Referee, Gateway, Archive, Sequencer], &[Ledger]),
        LedgerMessage::Request { request: Request::Post { .. }, .. } => {
            link.is(&[Poster, Referee, Archive], &[Ledger])
        }
        LedgerMessage::Request { request: Request::Append(_), .. } => {
            link.is(&[Archive], &[Poster]) || link.is(&[Poster], &[Ledger])
        }
        LedgerMessage::Request { request: Request::Displace { .. }, .. } => link.is(&[Archive], &[Ledger]),
        // With rewrites, a thief could keep every entry from becoming final.
        LedgerMessage::Request {
            request:
                Request::Rewrite(_) | Request::RewriteOnce { .. } | Request::Memo(_) | Request::Memos { .. },
            ..
        } => false,
        LedgerMessage::Response { .. } => {
            link.is(&[Ledger], &[Poster, Referee, Ledger, Gateway, Archive, Sequencer])
        }
        LedgerMessage::Forward { .. }
        | LedgerMessage::ConfirmLeader { .. }
        | LedgerMessage::LeaderConfirmed { .. } => link.is(&[Ledger], &[Ledger]),
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_clearing::{AccountId, BrokerId, Seq};

    use super::*;
    use crate::{keys::HaltKey, log::LogIndex, settlement::BatchNumber};

    fn senders(message: impl Into<Message>, to: Role) -> Vec<Role> {
        let message = message.into();
        Role::ALL.into_iter().filter(|&role| message.is_permitted(NodeId { role, index: 0 }, to)).collect()
    }

    #[test]
    fn only_a_sequencer_feeds_entries_and_a_halt_comes_from_a_poster_or_is_relayed() {
        assert_eq!(
            senders(
                LogMessage::Entries { epoch: Default::default(), first: LogIndex(1), entries: vec![] },
                Resolver
            ),
            [Sequencer]
        );
        assert_eq!(
            senders(LogMessage::ProposeHalt(HaltKey([0; 32]).sign(BatchNumber(1))), Sequencer),
            [Sequencer, Poster]
        );
    }

    #[test]
    fn a_gateway_may_not_ask_for_more_than_a_client_can() {
        let read = |count| ResultMessage::Read {
            id: 0,
            reader: BrokerId::VENUE,
            min_seq: Seq(0),
            min_index: LogIndex(0),
            read: Read::Brokers(vec![(AccountId(0), count); 2]),
        };
        assert_eq!([4_096, 4_097, u32::MAX].map(|count| senders(read(count), Resolver).len()), [1, 0, 0]);
    }

    #[test]
    fn the_kind_of_a_message_shows_none_of_its_contents() {
        assert_eq!(Message::Log(LogMessage::Release(LogIndex(7))).kind(), "Log::Release::LogIndex");
        assert_eq!(Message::Consensus("Secret".into()).kind(), "Consensus");
    }
}
