//! An answer's entries, shown only as fast as its client reads them.
//!
//! An `issue` of a few bytes is shown with up to a thousand legs, so one request's entries can come to hundreds of megabytes.

use std::{sync::Arc, time::Instant};

use futures_util::{Stream, stream};
use keelhaul_api_types as rpc;
use keelhaul_clearing::{GROUP_MOVEMENTS_MAX, Movement, Seq};
use keelhaul_http_server::Traffic;
use keelhaul_protocol::{api::Failure, history::Entry};

use super::{Stretch, size_bytes};
use crate::{caller::Caller, memory::Reservation};

/// A batch is closed at this size, and takes under a millisecond.
const BATCH_BYTES: usize = 256 << 10;

/// Consecutive entries, all of which their caller sees.
#[derive(Default)]
pub struct LazyEntries {
    stretches: Vec<Arc<Stretch>>,
}

impl LazyEntries {
    pub fn is_empty(&self) -> bool {
        self.stretches.is_empty()
    }

    /// Adds the next entries, which count against `memory`, as does a batch of them.
    pub fn push(&mut self, stretch: Stretch, memory: &Reservation) -> Result<(), Failure> {
        let member_bytes = stretch.entries.len() * GROUP_MOVEMENTS_MAX * size_of::<Movement>();
        let bytes = stretch.weight() as usize * size_of::<Entry>() + member_bytes + BATCH_BYTES;
        self.stretches.push(Arc::new(stretch));
        memory.add(bytes)
    }

    /// All of them, in batches that are not empty. Others have their turns in between.
    pub fn batches(&self, caller: &Arc<Caller>) -> impl Stream<Item = Vec<rpc::LogEntry>> + Send + use<> {
        let first = self.stretches.first().map_or(Seq(0), |stretch| stretch.first);
        let start = (self.stretches.clone(), caller.clone(), first, None);
        stream::unfold(start, async |(stretches, caller, mut next, last_cost)| {
            let stretch = stretches.iter().find(|stretch| stretch.holds(next))?;
            if let Some(cost) = last_cost {
                caller.connection.take_turn(Traffic::History, cost).await;
            }
            let (mut entries, mut bytes, began) = (Vec::new(), 0, Instant::now());
            while bytes < BATCH_BYTES && stretch.holds(next) {
                let entry =
                    stretch.show(next, caller.broker, caller.form, &caller.service.directory().known());
                bytes += size_bytes(&entry);
                entries.push(entry);
                next = Seq(next.0 + 1);
            }
            Some((entries, (stretches, caller, next, Some(began.elapsed()))))
        })
    }
}

#[tokio::test]
async fn an_unread_lookup_is_charged_for_the_brokers_of_its_accounts() {
    use keelhaul_clearing::{AccountId, BrokerId};
    use keelhaul_protocol::api::Code;

    use crate::{
        directory::{Carriers, Directory},
        memory::{BUDGET_BYTES, Memory, Pool},
    };

    let push_into_one_mib = async |broker_count: u32| {
        let brokers = Vec::from_iter((0..100_000).map(|it| Some(BrokerId((1 + it % broker_count) as _))));
        let mut carriers = Carriers::default();
        Directory::default().complete(&mut carriers, &[(AccountId(0), 100_000)], &brokers).await;
        let memory = Memory::new(Pool::default()).reserve(BUDGET_BYTES - (1 << 20)).unwrap();
        LazyEntries::default().push(Stretch::new(Seq(1), 0, carriers), &memory).map_err(|it| it.code)
    };
    assert_eq!([push_into_one_mib(1).await, push_into_one_mib(2).await], [Ok(()), Err(Code::Overloaded)]);
}

/// No two neighbouring accounts have one broker, and each broker's list of entries has just doubled its room.
#[tokio::test]
async fn the_largest_request_fits_in_three_quarters_of_a_brokers_memory() {
    use keelhaul_clearing::{AccountId, BrokerId};
    use keelhaul_protocol::api::REQUEST_TRANSACTIONS_MAX;

    use crate::{
        directory::{Carriers, Directory, issue},
        memory::{BUDGET_BYTES, Memory, Pool},
    };

    let count = REQUEST_TRANSACTIONS_MAX as u32;
    assert!(issue(0, 1_001).transaction.check().is_err());
    let brokers = Vec::from_iter((0..count * 1_000).map(|it| Some(BrokerId((1 + it % 1_950) as _))));
    let (directory, mut carriers) = (Directory::default(), Carriers::default());
    directory.complete(&mut carriers, &[(AccountId(0), count * 1_000)], &brokers).await;
    let mut stretch = Stretch::new(Seq(0), count as usize, carriers);
    let mut entries = (0..count).map(|it| Entry { seq: Seq(it.into()), ..issue(it * 1_000, 1_000) });
    while stretch.add_some(&mut entries, &directory.known()) {}
    let memory = Memory::new(Pool::default()).reserve(BUDGET_BYTES / 4).unwrap();
    LazyEntries::default().push(stretch, &memory).unwrap();
}
