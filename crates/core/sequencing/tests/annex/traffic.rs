//! A seeded log with all that can change a registry, and the history that a gateway would ask.

use std::collections::BTreeMap;

use keelhaul_clearing::{BrokerId, Date, Notes, Operation, Packed, Seq, Transaction};
use keelhaul_protocol::{
    NodeId, RequestId, Role, Timestamp,
    keys::KeyGrant,
    log::{Bundle, Channel, Command, KeyChange, Recall, Reference, Request, StreamId},
    old_runs::{FileRun, RunChange},
    results::Disposition,
};
use keelhaul_sequencing::{Admitted, Registry};

/// SplitMix64. Some tests pin what comes of its numbers, so no library's will do.
pub struct Dice(pub u64);

impl Dice {
    pub fn below(&mut self, bound: u64) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        (mixed ^ mixed >> 31) % bound
    }
}

pub const START: u64 = 1_800_000_000_000;

pub fn payment(by: BrokerId, day: u64) -> Transaction {
    Transaction { by, operation: Operation::SetDate { date: Date(day as u32) } }
}

pub fn on_stream(stream: &StreamId, number: u64, transactions: Packed<Transaction>) -> Request {
    Request::Submit {
        reference: Some(Reference::Stream(stream.clone(), number)),
        transactions,
        notes: Notes::NONE,
        recall: None,
    }
}

pub fn admit(registry: &mut Registry, command: &Command) -> Admitted {
    registry.admit(registry.position().index.next(), Default::default(), command).unwrap()
}

/// The next entry, from a gateway that was never heard of before.
pub fn bundle(registry: &Registry, time: u64, requests: Vec<Request>) -> Command {
    let (gateway, opened) = (NodeId { role: Role::Gateway, index: 0 }, registry.position().index);
    Command::Bundle(Bundle {
        requests,
        time: Timestamp(time),
        ..Bundle::new(Channel { gateway, nonce: 0, opened }, 0, [])
    })
}

pub fn answer(registry: &mut Registry, time: u64, request: Request) -> Disposition {
    let command = bundle(registry, time, vec![request]);
    let Admitted::Bundle(dispositions, _) = admit(registry, &command) else { panic!("the bundle counts") };
    dispositions[0]
}

pub fn through_a_checkpoint(registry: &Registry) -> Registry {
    let mut loaded = Registry::default();
    registry.clone().into_pages().for_each(|page| loaded.load_page(&page).unwrap());
    assert!(loaded == *registry, "a checkpoint has all of a registry");
    loaded
}

pub struct Traffic {
    pub dice: Dice,
    pub time: u64,
    /// Each stream's next number and last transaction.
    history: BTreeMap<StreamId, (u64, Seq)>,
}

impl Traffic {
    pub fn new(seed: u64) -> Self {
        Self { dice: Dice(seed), time: START, history: BTreeMap::new() }
    }

    /// Adds an entry to the registry's log.
    pub fn step(&mut self, registry: &mut Registry) -> (Command, Admitted) {
        self.time = match self.dice.below(60) {
            0 => self.time + self.dice.below(100_000_000),
            1 => START + self.dice.below(self.time - START + 1),
            _ => self.time + self.dice.below(3_000),
        };
        let requests = Vec::from_iter((0..self.dice.below(6)).map(|_| self.request(registry.position().seq)));
        let command =
            if self.dice.below(4) == 0 { Command::Seal } else { bundle(registry, self.time, requests) };
        let admitted = admit(registry, &command);
        if let Admitted::Bundle(dispositions, _) = &admitted {
            for (request, disposition) in command.requests().iter().zip(dispositions) {
                if let (
                    Some((Some(Reference::Stream(stream, number)), _)),
                    &Disposition::Sequenced { first, count },
                ) = (request.submission(), disposition)
                {
                    let count = u64::from(count);
                    self.history.insert(stream.clone(), (number + count, Seq(first.0 + count - 1)));
                }
            }
        }
        (command, admitted)
    }

    fn request(&mut self, through: Seq) -> Request {
        let dice = &mut self.dice;
        let broker = BrokerId(dice.below(4) as u16);
        let name_count = [1, 3, 100][dice.below(3) as usize];
        let stream = StreamId { broker, name: format!("desk-{}", dice.below(name_count)) };
        let lines = Vec::from_iter((0..=dice.below(3)).map(|_| {
            let by = if broker == BrokerId::VENUE || dice.below(30) == 0 {
                BrokerId(dice.below(4) as u16)
            } else {
                broker
            };
            payment(by, dice.below(50))
        }));
        let submit = |reference, recall| Request::Submit {
            reference,
            transactions: lines.iter().collect(),
            notes: Notes::NONE,
            recall,
        };
        let digest = [dice.below(4) as u8; 16];
        match dice.below(12) {
            0 => {
                let expires = Some(Timestamp(self.time + dice.below(50_000_000)));
                let grant = (dice.below(3) > 0).then_some(KeyGrant { expires, ..KeyGrant::full(broker) });
                let key = [dice.below(200) as u8; 32];
                Request::SetKey(KeyChange {
                    key,
                    grant,
                    author: [255; 32],
                    initial_venue_keys: vec![[255; 32]],
                })
            }
            1 => {
                let run = FileRun { stream, contents: digest, first: digest, first_by: broker, last: None };
                Request::FileRun(RunChange::Begin(run))
            }
            2 => Request::FileRun(RunChange::End(stream, (dice.below(4) > 0).then_some(digest))),
            3 => submit(None, None),
            4..7 => {
                let id = RequestId::new((self.time + 15_000 - dice.below(100_000)) / 500 * 500, 0);
                submit(Some(Reference::Id(broker, id)), None)
            }
            _ => {
                let (next, last_used) = self.history.get(&stream).copied().unwrap_or((1, Seq(0)));
                let number = if dice.below(5) == 0 { 1 + dice.below(next + 1) } else { next };
                let recall = (dice.below(4) > 0).then_some(Recall { through, next: next.into(), last_used });
                submit(Some(Reference::Stream(stream, number)), recall)
            }
        }
    }
}
