//! History in the object store: the store's own faults, and the check of all that is answered from it.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::{AccountId, Outcome, Seq, Transaction, Unopened, View};
use keelhaul_gateway::{Call, Reply};
use keelhaul_history_checker::{Check, Violation};
use keelhaul_protocol::{
    Time, Timestamp,
    archive::{Lookup, LookupResult},
    history::{ExecutedBundle, StatementQuery},
    log::Reference,
};
use keelhaul_state::Serial;
use keelhaul_store::{Call as StoreCall, Condition, Fault, MemoryStore};
use rand::{Rng, SeedableRng};

use crate::{SeededRng, cluster::Cluster, scenario::pick};

/// How many statements, and how many references, are asked for.
const SAMPLES: usize = 3;

/// What a lifecycle rule or a policy may make a store refuse.
pub(crate) const REFUSED_FOLDERS: [&str; 13] = [
    "",
    "transactions",
    "transactions/000000/0000000000000001",
    "legs",
    "index",
    "index/lines",
    "snapshots",
    "backup",
    "backup/0/pieces",
    "backup/0/snapshots",
    "backup/0/start",
    "backup/0/writes",
    "set-aside",
];

/// Takes the store away, fills it, makes it flaky and has it refuse reads, whatever else goes wrong meanwhile.
pub(crate) struct StoreFaults {
    rng: SeededRng,
    next_change: Time,
    refusals: SeededRng,
}

impl StoreFaults {
    pub fn new(seed: u64) -> Self {
        let mut rng = SeededRng::seed_from_u64(!seed);
        // Half of the runs keep a good store, since a bad one holds pruning back and would hide its bugs.
        let refusals = SeededRng::seed_from_u64(!seed.rotate_left(16));
        Self { next_change: if rng.random() { Time::ZERO } else { Time::MAX }, rng, refusals }
    }

    pub fn step(&mut self, store: &MemoryStore, now: Time) {
        if now >= self.next_change {
            self.next_change = now + Duration::from_millis(self.rng.random_range(20..2_000));
            let flaky = Condition::Flaky(self.rng.random_range(1..10));
            store.set_condition(pick(
                &mut self.rng,
                &[Condition::Healthy, Condition::Away, Condition::Full, flaky],
            ));
            self.refuse(store);
        }
    }

    /// Perhaps has some or all of one kind of call fail in one folder.
    fn refuse(&mut self, store: &MemoryStore) {
        let mut rng = SeededRng::from_rng(&mut self.refusals);
        let (folder, share) = (pick(&mut rng, &REFUSED_FOLDERS), pick(&mut rng, &[0.0, 0.1, 0.5, 1.0]));
        let refused = pick(&mut rng, &[StoreCall::Read, StoreCall::Read, StoreCall::Size, StoreCall::List]);
        let fault = pick(&mut rng, &[Fault::Refused, Fault::Refused, Fault::Passing]);
        store.fail_when(move |call, key| {
            (call == refused && key.starts_with(folder) && rng.random_bool(share)).then_some(fault)
        });
    }

    pub fn end(&mut self, store: &MemoryStore) {
        self.next_change = Time::MAX;
        store.fail_when(|_, _| None);
        store.set_condition(Condition::Healthy);
    }
}

fn ask(cluster: &mut Cluster, lookup: Lookup) -> Result<LookupResult, Violation> {
    let Reply::Lookup(result) = cluster.call_and_wait(Call::Lookup(lookup))? else {
        panic!("another kind of reply")
    };
    Ok(result)
}

/// Holds every entry, some statements and some references against one-at-a-time execution of the log.
pub(crate) fn check(
    cluster: &mut Cluster,
    log: &[(Transaction, Outcome)],
    rng: &mut SeededRng,
) -> Result<(), Violation> {
    let end = Seq(log.len() as u64);
    let (mut serial, mut time, mut references) =
        (Serial::new(), Timestamp::default(), Vec::<(Reference, Seq)>::new());
    let mut line_counts = BTreeMap::<AccountId, usize>::new();
    let mut next = Seq(1);
    while next <= end {
        let bundles = match ask(
            cluster,
            Lookup::Entries { from: next, limit: u32::MAX, min_seq: end, repeater: None },
        )? {
            LookupResult::Entries(found) if found.last().is_some_and(|last| last.last() >= next) => found,
            other => return Err(Check::Durable.fails(format!("entry {next} is gone: {other:?}"))),
        };
        for entry in bundles.iter().flat_map(ExecutedBundle::entries) {
            let Some((transaction, outcome)) = log.get(next.0 as usize - 1).filter(|_| entry.seq >= next)
            else {
                continue;
            };
            let (_, mut detail) = serial.execute_in_detail(transaction);
            Unopened::note(transaction, outcome.status, serial.state(), &mut detail);
            let shown = (entry.seq, &entry.transaction, entry.outcome, &entry.detail, entry.date);
            if shown != (next, transaction, *outcome, &detail, serial.state().date()) || entry.time < time {
                return Err(Check::Serial.fails(format!("entry {next}, after {time}, is {entry:?}")));
            }
            let terms = |asset| Some(serial.state().asset(asset)?.listing.security?.terms());
            entry.for_each_leg(terms, |leg| {
                leg.accounts().for_each(|it| *line_counts.entry(it).or_default() += 1)
            });
            // An id leads to the first of its transactions.
            let reference = entry.reference.map(|it| it.owned());
            references.extend(
                reference
                    .filter(|it| references.last().is_none_or(|(last, _)| last != it))
                    .map(|it| (it, entry.seq)),
            );
            time = entry.time;
            next.0 += 1;
        }
    }

    // One wrong clock may be a second ahead, and entries never go back in time.
    let now = cluster.world.wall_clock();
    if time.0 > now.0 + 1_000 {
        return Err(Check::Serial.fails(format!("the log's time is {time}, at {now}")));
    }

    let line_counts: Vec<_> = line_counts.into_iter().collect();
    for _ in 0..SAMPLES.min(line_counts.len()) {
        let (account, line_count) = pick(rng, &line_counts);
        let balances = serial.state().holdings(account).map(|(_, balances)| balances);
        let (mut from, mut shown_count, mut closing) = (Seq(1), 0, Vec::new());
        // A page has at most 50,000 lines, and a flood gives the market maker more.
        while from <= end {
            let query = StatementQuery {
                account,
                from,
                to: end,
                limit: u32::MAX,
                is_from_end: false,
                reader: keelhaul_clearing::BrokerId::VENUE,
            };
            match ask(cluster, Lookup::Statement(query))? {
                LookupResult::Statement(page)
                    if page.opening == closing && page.to >= from && page.has_more == (page.to < end) =>
                {
                    (from, closing) = (Seq(page.to.0 + 1), page.closing);
                    shown_count += page.lines.len();
                }
                other => {
                    Err(Check::Consistent.fails(format!("account {account} held {closing:?}, but {other:?}")))?
                }
            }
        }
        if shown_count != line_count || Some(&closing) != balances.as_ref() {
            return Err(Check::Consistent.fails(format!(
                "account {account} holds {balances:?} after {line_count} lines, but is shown {closing:?} after {shown_count}"
            )));
        }
    }
    for _ in 0..SAMPLES.min(references.len()) {
        let (reference, seq) = references.swap_remove(rng.random_range(0..references.len()));
        match ask(cluster, Lookup::Reference { reference: reference.clone(), min_seq: end })? {
            LookupResult::Reference(found) if found == Some(seq) => {}
            other => Err(Check::Durable.fails(format!("{reference:?} is {seq}, but {other:?}")))?,
        }
    }
    Ok(())
}
