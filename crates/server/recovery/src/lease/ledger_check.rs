//! Asking the base ledger which generation its chain belongs to.

use keelhaul_ledger_format::ChainTail;
use keelhaul_protocol::{
    Io, NodeId, ReplicaClient, Role, Time, Topology,
    epochs::Epoch,
    lease::LeaseMessage,
    ledger::{Request, Response},
    settlement::GenerationName,
    timing::LEASE_LEDGER_TIMEOUT,
};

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
    revision: u64,
}

/// Each `Time` here is an uptime.
pub struct LedgerCheck {
    name: GenerationName,
    client: ReplicaClient,
    epoch: Epoch,
    tail: ChainTail,
    /// That of the newest head in `tail`.
    revision: u64,
    /// The last requests.
    questions: Vec<Question>,
    /// When the ledger last gave its word, or this node began to ask: at its start, or after a long pause.
    awaited_since: Time,
    last_turn: Option<Time>,
}

impl LedgerCheck {
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        let (name, client) = (topology.generation_name, ReplicaClient::new(id, Role::Ledger, topology));
        let (epoch, tail, revision, questions, awaited_since, last_turn) = Default::default();
        Self { name, client, epoch, tail, revision, questions, awaited_since, last_turn }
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
        if response.head.revision < revision {
            // What is known would hide the heads and notes that come in the place of the lost ones. So would a late answer.
            tracing::warn!("the base ledger has lost its end: reading it afresh");
            (self.tail, self.revision, self.questions) = Default::default();
        }
        self.revision = self.revision.max(response.head.revision);
        self.client.measure(id, io.now());
        let unread = self.tail.next_request();
        self.tail.receive(response);
        self.client.on_response(id, self.tail.next_request().is_some_and(|next| Some(next) != unread));
        let standing = self.tail.standing()?;
        self.awaited_since = io.uptime();
        Some(match [standing.tip, standing.finalized].map(|state| state.generation == self.name) {
            [true, _] => LedgerWord::Ours { asked_at },
            [false, true] => LedgerWord::SuccessionPending,
            [false, false] => LedgerWord::Superseded,
        })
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
        LedgerCheck::new(id, &Topology { nodes: [ledger].into(), ..Topology::default() })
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
    fn an_answer_that_is_only_late_does_not_take_a_succession_back() {
        let (mut check, mut line, mut chain) = (check(), Line::default(), Chain::default());
        let (late_id, late) = line.ask(&mut check, &mut chain);
        take_over(&mut chain);
        line.next_word(&mut check, &mut chain);
        assert!(matches!(check.receive(late_id, &late, &line), Some(LedgerWord::SuccessionPending)));
    }
}
