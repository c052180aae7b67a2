//! What a turn must get done even while execution stands still.

use std::num::NonZero;

use keelhaul_clearing::{AccountId, Amount, AssetId, BrokerId, Movement, Operation, Packed, Transaction};
use keelhaul_protocol::{
    Message, NodeId, Topology,
    archive::Block,
    keys::{KeyGrant, KeyProof},
    log::{Bundle, Channel, Command, KeyChange, LogEntry, Request},
};

use super::*;
use crate::{Settings, Workers, block_buffer::FULL_BYTES};

const RESOLVER: NodeId = NodeId { role: Role::Resolver, index: 0 };
const GATEWAY: NodeId = NodeId { role: Role::Gateway, index: 0 };

/// A clock that the test sets, and the version of the keys that the gateway was last told of.
#[derive(Default)]
struct Gateway {
    now: Time,
    keys_version: u64,
}

impl Io for Gateway {
    fn now(&self) -> Time {
        self.now
    }

    fn send(&mut self, _: NodeId, message: Message) {
        if let Message::Results(ResultMessage::Progress(progress)) = message {
            self.keys_version = progress.keys_version;
        }
    }

    fn random(&mut self) -> u64 {
        0
    }
}

/// The entry with this index, which holds one request of the venue's.
fn entry(index: u64, request: Request) -> Vec<(LogIndex, LogEntry)> {
    let channel = Channel { gateway: GATEWAY, nonce: 1, opened: LogIndex(0) };
    let bundle = Bundle::new(channel, index - 1, [(request, KeyProof::of("venue"))]);
    vec![(LogIndex(index), LogEntry { link: None, command: Command::Bundle(bundle) })]
}

#[test]
fn a_key_is_revoked_while_thousands_of_transactions_wait_for_the_archives() {
    let [venue, broker] = ["venue", "broker"].map(|key| KeyProof::of(key).key_id());
    let keys = [(venue, KeyGrant::full(BrokerId::VENUE)), (broker, KeyGrant::full(BrokerId(1)))].into();
    let topology = Topology { nodes: vec![GATEWAY, RESOLVER], ..Topology::default() };
    let settings = Settings { parallel_transactions_min: 4, ..Settings::default() };
    let workers = Workers::simulated(NonZero::new(4).unwrap(), 1);
    let mut resolver = Resolver::new(RESOLVER, &topology, settings, keys, workers);
    resolver.readiness = Readiness::Current;
    let mut gateway = Gateway::default();

    // No archive takes this block, so the resolver may execute nothing more.
    let writes = Packed::from_parts(0, vec![0; FULL_BYTES].into());
    let (outcomes, particulars) = Default::default();
    let block = Block {
        index: LogIndex(1),
        link: Default::default(),
        command: Command::Seal,
        outcomes,
        particulars,
        writes,
    };
    resolver.block_buffer.push(block);
    let executed = resolver.pipeline.executed();

    let sweep = Movement::Sweep { from: AccountId(3), to: AccountId(4), asset: AssetId(1), keep: Amount(0) };
    let transactions = vec![Transaction { by: BrokerId::VENUE, operation: Operation::Move(sweep) }; 2000];
    resolver
        .intake
        .push(entry(1, Request::Submit { reference: None, transactions: transactions.iter().collect() }));
    resolver.turn(&mut gateway).unwrap();
    assert_eq!(resolver.pipeline.sequenced(), Seq(2000));

    let revocation = KeyChange { key: broker, grant: None, author: venue, initial_venue_keys: vec![venue] };
    resolver.intake.push(entry(2, Request::SetKey(revocation)));
    for _ in 0..2 {
        gateway.now += timing::RESOLVER_PROGRESS_PERIOD;
        resolver.turn(&mut gateway).unwrap();
    }
    assert_eq!(resolver.pipeline.executed(), executed);
    assert_eq!(gateway.keys_version, 1);
}
