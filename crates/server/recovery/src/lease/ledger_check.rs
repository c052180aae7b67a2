//! Asking the base ledger which generation its chain belongs to.

use keelhaul_ledger_format::ChainTail;
use keelhaul_protocol::{
    Io, NodeId, ReplicaClient, Role, Time, Topology,
    epochs::Epoch,
    lease::LeaseMessage,
    ledger::{Request, Response, Revision},
    settlement::GenerationName,
    timing::{LEASE_LEDGER_TIMEOUT, log_limited},
};
use keelhaul_store::VenueStore;

use super::predecessors::Predecessors;

pub enum LedgerWord {
    /// No successor had been offered by this uptime.
    Ours {
        asked_at: Time,
    },
    /// One has been, but a rewrite may still drop it.
    SuccessionPending,
    Superseded,
}

#[derive(Clone, Copy)]
struct Question {
    id: u64,
    asked_at: Time,
    /// The newest that was known by then. Only a ledger that has lost its end answers with a lower one.
    revision: Revision,
}

/// Each `Time` here is an uptime.
pub struct LedgerCheck {
    name: GenerationName,
    predecessors: Predecessors,
    client: ReplicaClient,
    epoch: Epoch,
    tail: ChainTail,
    /// That of the newest head in `tail`.
    revision: Revision,
    /// The last requests.
    questions: Vec<Question>,
    /// When the ledger last gave its word, or this node began to ask: at its start, or after a long pause.
    awaited_since: Time,
    last_turn: Option<Time>,
}

impl LedgerCheck {
    pub fn new(id: NodeId, topology: &Topology, store: VenueStore) -> Self {
        let (name, client) = (topology.generation_name, ReplicaClient::new(id, Role::Ledger, topology));
        let (epoch, tail, revision, questions, awaited_since, last_turn) = Default::default();
        let predecessors = Predecessors::new(store);
        Self { name, predecessors, client, epoch, tail, revision, questions, awaited_since, last_turn }
    }

    pub fn reconfigure(&mut self, topology: &Topology) {
        self.client.reconfigure(Role::Ledger, topology);
    }

    /// Whether the chain that ends as in this response is known, and has no successor.
    pub fn vouches_for(&self, response: &Response) -> bool {
        let standing = self.tail.standing();
        standing.is_some_and(|it| it.tip.generation == self.name && it.head.tip() == response.head.tip())
    }

    /// Whether it has been asked for long enough, and has given no word.
    pub fn is_silent(&self) -> bool {
        self.last_turn.is_some_and(|now| now >= self.awaited_since + LEASE_LEDGER_TIMEOUT)
    }

    pub fn advance(&mut self, io: &mut dyn Io) {
        let now = io.uptime();
        if self.last_turn.replace(now).is_none_or(|last| now >= last + LEASE_LEDGER_TIMEOUT) {
            self.awaited_since = now;
        }
        self.predecessors.advance(io.now());
        if self.client.is_due(io.now()) {
            let request = self.tail.next_request().unwrap_or(Request::Head);
            let id = self.client.send(io, |id| LeaseMessage::ReadLedger { id, request });
            self.questions.retain(|question| now < question.asked_at + LEASE_LEDGER_TIMEOUT);
            self.questions.push(Question { id, asked_at: now, revision: self.revision });
        }
    }

    /// The ledger's reads are linearizable, so the newest head that is known holds every append from before a question.
    pub fn receive(&mut self, id: u64, response: &Response, io: &dyn Io) -> Option<LedgerWord> {
        let &Question { asked_at, revision, .. } =
            self.questions.iter().find(|question| question.id == id)?;
        self.epoch.admits(Epoch::of(response.head.term)).then_some(())?;
        if response.head.revision() < revision || response.head.slot < revision.slot {
            // What is known would hide the heads and notes that come in the place of the lost ones. So would a late answer.
            tracing::warn!("the base ledger has lost its end: reading it afresh");
            (self.tail, self.revision, self.questions) = Default::default();
        }
        self.revision = self.revision.max(response.head.revision());
        self.client.measure(id, io.now());
        let unread = self.tail.next_request();
        self.tail.receive(response);
        self.client.on_response(id, self.tail.next_request().is_some_and(|next| Some(next) != unread));
        let standing = self.tail.standing()?;
        let are_ours = [standing.tip, standing.finalized].map(|state| state.generation == self.name);
        let word = match (are_ours, self.predecessors.contains(standing.tip.generation)) {
            ([true, _], _) => Some(LedgerWord::Ours { asked_at }),
            ([false, true], _) => Some(LedgerWord::SuccessionPending),
            (_, Some(false)) => Some(LedgerWord::Superseded),
            // A name that may be a successor's brings no lease, and keeps the store from bringing one.
            (_, None) => None,
            // Such ledgers know nothing of this generation, so they count as silent.
            (_, Some(true)) => {
                log_limited!(error, "the base ledger lacks the last recovery: going by the store's word");
                return None;
            }
        };
        self.awaited_since = io.uptime();
        word
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_base_ledger::Chain;
    use keelhaul_ledger_format::{Notice, Signed, SigningKey, Succession};
    use keelhaul_protocol::{Message, ledger::Author, settlement::BatchNumber};

    use super::*;

    #[derive(Default)]
    struct Line {
        now: Time,
        sent: Option<Message>,
    }

    impl Io for Line {
        fn now(&self) -> Time {
            self.now
        }

        fn send(&mut self, _: NodeId, message: Message) {
            self.sent = Some(message);
        }

        fn random(&mut self) -> u64 {
            self.now.as_millis() as u64
        }
    }

    impl Line {
        fn ask(&mut self, check: &mut LedgerCheck, chain: &mut Chain) -> (u64, Response) {
            self.now += Time::from_millis(300);
            check.advance(self);
            let Some(Message::Lease(LeaseMessage::ReadLedger { id, request })) = self.sent.take() else {
                panic!("it asked nothing");
            };
            (id, chain.serve(Author::Public, request))
        }

        fn next_word(&mut self, check: &mut LedgerCheck, chain: &mut Chain) -> Option<LedgerWord> {
            (0..5).find_map(|_| {
                let (id, response) = self.ask(check, chain);
                check.receive(id, &response, self)
            })
        }
    }

    fn check() -> LedgerCheck {
        let [id, ledger] = [Role::Sequencer, Role::Ledger].map(|role| NodeId { role, index: 0 });
        let topology = Topology { nodes: [ledger].into(), ..Topology::default() };
        LedgerCheck::new(id, &topology, VenueStore::simulated(&Default::default()))
    }

    fn take_over(chain: &mut Chain) {
        let key = SigningKey::derive(&[1; 32]);
        chain
            .post(Author::Archive, Notice::Key { key: key.public(), has_unsigned_past: false }.encode(), 0)
            .unwrap();
        let succession = Succession {
            previous: GenerationName::default(),
            name: GenerationName([7; 16]),
            cut: Default::default(),
        };
        let append = Signed::succession(succession, Default::default()).sign(&key, chain.head().tip());
        chain.append(append).unwrap();
    }

    #[test]
    fn it_does_not_vouch_for_a_copy_of_the_ledger_that_has_a_successor() {
        let (mut check, mut line, mut old) = (check(), Line::default(), Chain::default());
        let mut copy = old.clone();
        line.next_word(&mut check, &mut old);
        assert!(check.vouches_for(&copy.serve(Author::Public, Request::Head)));
        take_over(&mut copy);
        assert!(!check.vouches_for(&copy.serve(Author::Public, Request::Head)));
        line.next_word(&mut check, &mut copy);
        assert!(!check.vouches_for(&copy.serve(Author::Public, Request::Head)));
    }

    #[test]
    fn a_succession_is_seen_on_a_ledger_that_has_lost_its_end() {
        let (mut check, mut line, mut lost, mut survivor) =
            (check(), Line::default(), Chain::default(), Chain::default());
        lost.post(Author::Public, Notice::Challenge(BatchNumber(1)).encode(), 0).unwrap();
        (0..100).for_each(|_| lost.tick());
        assert!(matches!(line.next_word(&mut check, &mut lost), Some(LedgerWord::Ours { .. })));
        let (late_id, late) = line.ask(&mut check, &mut lost);

        take_over(&mut survivor);
        assert!(matches!(line.next_word(&mut check, &mut survivor), Some(LedgerWord::SuccessionPending)));
        assert!(check.receive(late_id, &late, &line).is_none());
    }

    #[test]
    fn a_ledger_that_names_an_earlier_generation_is_silent_and_only_another_name_is_a_successors() {
        let [id, ledger] = [Role::Sequencer, Role::Ledger].map(|role| NodeId { role, index: 0 });
        let (blank, mut taken) = (Chain::default(), Chain::default());
        take_over(&mut taken);
        (0..5).for_each(|_| taken.tick());
        // The ledger names nobody or [7; 16]. The store knows the first generation by one name or another, or is away.
        for (chain, first, is_store_away, is_silent, is_superseded) in [
            (&blank, 7, true, true, false),
            (&taken, 7, false, true, false),
            (&taken, 8, false, false, true),
            (&taken, 8, true, false, false),
        ] {
            let memory = keelhaul_store::MemoryStore::default();
            let stores = [(1, first), (2, 9)]
                .map(|(number, name)| VenueStore::simulated(&memory).of_generation(number).named([name; 16]));
            stores.iter().for_each(|store| store.take_over().unwrap());
            if is_store_away {
                memory.set_condition(keelhaul_store::Condition::Away);
            }
            let generation_name = GenerationName([9; 16]);
            let topology = Topology { nodes: [ledger].into(), generation_name, ..Topology::default() };
            let (mut check, mut line) = (LedgerCheck::new(id, &topology, stores[1].clone()), Line::default());
            let words =
                Vec::from_iter((0..20).filter_map(|_| line.next_word(&mut check, &mut chain.clone())));
            assert!(words.iter().all(|word| matches!(word, LedgerWord::Superseded)));
            assert_eq!((check.is_silent(), !words.is_empty()), (is_silent, is_superseded));
        }
    }

    #[test]
    fn an_answer_that_is_only_late_does_not_take_a_succession_back() {
        let (mut check, mut line, mut chain) = (check(), Line::default(), Chain::default());
        let (late_id, late) = line.ask(&mut check, &mut chain);
        take_over(&mut chain);
        line.next_word(&mut check, &mut chain);
        assert!(matches!(check.receive(late_id, &late, &line), Some(LedgerWord::SuccessionPending)));
    }
}
