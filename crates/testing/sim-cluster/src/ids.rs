//! Requests with ids, used in every way that the interface allows and some that it must refuse.

use keelhaul_clearing::{BrokerId, Packed, Transaction};
use keelhaul_history_checker::Submit;
use keelhaul_protocol::{RequestId, Timestamp, log::Reference};
use rand::{Rng, seq::IndexedRandom};

use crate::{SeededRng, scenario::pick};

/// How far from now an id's time is. Some are about to expire, so that a short run sees them forgotten.
const OFFSETS_MS: [i64; 10] = [0, 0, 0, -55_000, -63_000, -64_500, -64_990, -600_000, 9_000, 60_000];

#[derive(Default)]
pub(crate) struct Ids {
    sent: Vec<Submit>,
}

impl Ids {
    /// A request of just these transactions, under a new id. Later draws may repeat it.
    pub fn fresh(
        &mut self,
        transactions: Packed<Transaction>,
        now: Timestamp,
        rng: &mut SeededRng,
    ) -> Submit {
        let reference = Some(Reference::Id(BrokerId::VENUE, RequestId::new(now.0, rng.random())));
        self.sent.push_mut(Submit { reference, transactions }).clone()
    }

    /// The next request, which may use up `fresh` transactions. It waits for none that is in flight.
    pub fn draw(&mut self, fresh: Vec<Transaction>, now: Timestamp, rng: &mut SeededRng) -> Submit {
        // The latest are the likeliest to be in flight, or in doubt.
        let lately = pick(rng, &[2, 20, usize::MAX]);
        let earlier = self.sent[self.sent.len().saturating_sub(lately)..].choose(rng).cloned();
        let request = match (rng.random_range(0..16), earlier) {
            (0..6, Some(earlier)) => return earlier,
            (6, Some(earlier)) => Submit { transactions: fresh.iter().collect(), ..earlier },
            (7, Some(Submit { reference, transactions })) => {
                let length = pick(rng, &[(transactions.len() - 1).max(1), transactions.len() + 1]);
                Submit { reference, transactions: transactions.iter().chain(fresh).take(length).collect() }
            }
            (choice, earlier) => {
                let new = RequestId::new(now.0.saturating_add_signed(pick(rng, &OFFSETS_MS)), rng.random());
                // Another broker may choose the same id.
                let id = earlier.filter(|_| choice == 8).and_then(|it| it.reference?.id()).unwrap_or(new);
                let reference = Some(Reference::Id(BrokerId(rng.random_range(0..3)), id));
                Submit { reference, transactions: fresh.iter().collect() }
            }
        };
        self.sent.push_mut(request).clone()
    }
}
