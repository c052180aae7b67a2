//! Reads of a book that stays split, as payments wait throughout.

use super::*;

/// It holds more assets than a worker at first gives a query room for.
const WIDE: AccountId = AccountId(5);

impl Venue {
    fn busy() -> Self {
        let mut venue = Self::new();
        venue.commit((10..700).flat_map(|asset| {
            [
                format!(r#"{{"op":"list_asset","asset":{asset},"symbol":"C{asset}","kind":"cash"}}"#),
                format!(r#"{{"op":"issue","asset":{asset},"first":{},"amount":1}}"#, WIDE.0),
            ]
        }));
        while venue.resolver.pipeline.finished() < venue.resolver.received() {
            venue.turn();
        }
        venue.resolver.splitter = crate::Splitter::eager(256);
        venue.gateway.tick = Duration::from_micros(200);
        for turn in 0..3 {
            venue.take_busy_turn(turn);
            // Otherwise the simulated workers might not have decoded any entry by the end.
            venue.resolver.validator.engine.workers.scheduler().run_here();
        }
        venue
    }

    fn take_busy_turn(&mut self, turn: u32) {
        while self.resolver.pipeline.executed().0 + 12_000 > self.log.len() as u64 {
            self.commit(
                (0..2_048)
                    .map(|it| transfer(10 + (turn + 17 * it) % 400, 10 + (7 * turn + it) % 400 + 400, 1, 1)),
            );
        }
        self.turn();
    }

    /// Asks for one read in each of 30 turns. Checks each answer against the serial state that it should show.
    fn read_often(
        &mut self,
        reader: u16,
        read: impl Fn(u32) -> Read,
        mut check: impl FnMut(Read, ReadResult, (Seq, &Serial)),
    ) {
        for turn in 0..45 {
            assert!(self.resolver.pipeline.book.is_split());
            if turn < 30 {
                let (id, reader, min_seq, min_index) = (turn.into(), BrokerId(reader), Seq(0), LogIndex(0));
                let read = ResultMessage::Read { id, reader, min_seq, min_index, read: read(turn) };
                self.resolver.on_gateway(GATEWAY, read, &mut self.gateway);
            }
            self.take_busy_turn(turn);
        }
        let (mut answers, mut serial, mut executed) =
            (std::mem::take(&mut self.gateway.by_id), Serial::new(), 0);
        assert_eq!(answers.len(), 30);
        answers.sort_by_key(|&(_, seq, _)| seq);
        for (id, seq, found) in answers {
            self.log[executed..seq.0 as usize].iter().for_each(|it| _ = serial.execute(it));
            executed = seq.0 as usize;
            check(read(id as u32), found, (seq, &serial));
        }
    }
}

fn assert_balances(read: Read, found: ReadResult, (_, serial): (Seq, &Serial)) {
    let (Read::Balances(query), (pages, _)) = (read, found.unwrap_balances()) else { panic!() };
    let found = pages.iter().map(|page| page.record.zip(Some(page.balances.iter().collect())));
    assert!(found.eq(query.accounts.iter().map(|&account| serial.state().holdings(account))));
}

fn query(accounts: impl IntoIterator<Item = u32>) -> Read {
    Read::Balances(BalanceQuery::of(accounts.into_iter().map(AccountId)))
}

#[test]
fn workers_answer_a_query_as_of_one_transaction_without_a_drain() {
    let mut venue = Venue::busy();
    venue.read_often(1, |turn| query((10 + turn % 7..810).step_by(7)), assert_balances);
    assert_eq!(venue.resolver.read_service.drained_at(), None);
}

#[test]
fn workers_show_no_broker_anothers_accounts() {
    Venue::busy().read_often(
        2,
        |_| query(10..810),
        |_, found, _| {
            assert!(matches!(found, ReadResult::NotCarried(AccountId(10))));
        },
    );
}

#[test]
fn the_book_is_not_drained_for_assets() {
    let mut venue = Venue::busy();
    venue.read_often(
        1,
        |turn| Read::AssetsFrom { first: AssetId(10 + turn), limit: 100 },
        |read, found, _| {
            let Read::AssetsFrom { first, .. } = read else { panic!() };
            assert!(found.unwrap_assets().0.iter().map(|it| it.0.0).eq(first.0..first.0 + 100));
        },
    );
    assert_eq!(venue.resolver.read_service.drained_at(), None);
}

#[test]
fn workers_answer_a_query_of_a_wide_account_in_whole_without_a_drain() {
    let mut venue = Venue::busy();
    venue.read_often(1, |turn| query([WIDE.0, 10 + turn]), assert_balances);
    assert_eq!(venue.resolver.read_service.drained_at(), None);
}

#[test]
fn workers_name_the_brokers_of_accounts_without_a_drain() {
    let mut venue = Venue::busy();
    venue.read_often(
        1,
        |turn| Read::Brokers(vec![(AccountId(0), 2), (AccountId(ACCOUNTS - turn), 40)]),
        |read, found, (_, serial)| {
            let Read::Brokers(ranges) = read else { panic!() };
            let accounts = ranges.iter().flat_map(|&(first, count)| first.range(count));
            let brokers = accounts.map(|account| Some(serial.state().holdings(account)?.0.broker));
            assert_eq!(found.unwrap_brokers(), Vec::from_iter(brokers));
        },
    );
    assert_eq!(venue.resolver.read_service.drained_at(), None);
}

#[test]
fn workers_show_all_of_an_account_without_a_drain() {
    let mut venue = Venue::busy();
    venue.read_often(
        0,
        |turn| Read::Account(AccountId(WIDE.0 + turn % 10)),
        |read, found, (_, serial)| {
            let (Read::Account(account), Some(details)) = (read, found.unwrap_account()) else { panic!() };
            assert_eq!(
                Some((details.holdings.record, details.holdings.balances)),
                serial.state().holdings(account)
            );
        },
    );
    assert_eq!(venue.resolver.read_service.drained_at(), None);
}

#[test]
fn a_dry_run_of_a_payment_sees_the_balance_as_of_one_transaction() {
    let (sweep, mut amounts) = (r#"{"op":"sweep","from":10,"to":900,"asset":1,"keep":0}"#, Vec::new());
    Venue::busy().read_often(
        0,
        // A reader has one dry run under way at a time.
        |turn| if turn % 3 == 0 { Read::DryRun([parse(sweep)].iter().collect(), false) } else { query([10]) },
        |read, found, (seq, serial)| {
            if matches!(read, Read::Balances(_)) {
                return assert_balances(read, found, (seq, serial));
            }
            let (_, balances) = serial.state().holdings(AccountId(10)).unwrap();
            let amount = found.unwrap_dry_run()[0].outcome.amount;
            assert_eq!(balances[0], (AssetId(1), amount));
            amounts.push(amount);
        },
    );
    assert_ne!(amounts.first(), amounts.last());
}

#[test]
fn reads_of_the_whole_state_share_their_drains() {
    let (mut venue, mut states) = (Venue::busy(), std::collections::BTreeSet::new());
    let began = venue.gateway.now.get();
    venue.read_often(
        0,
        |_| Read::DryRun([parse(r#"{"op":"set_price","asset":2,"price":7}"#)].iter().collect(), false),
        |_, found, (seq, _)| {
            assert_eq!(found.unwrap_dry_run()[0].outcome.status, Status::Ok);
            states.insert(seq);
        },
    );
    let elapsed = venue.resolver.read_service.drained_at().unwrap() - began;
    assert!(
        states.len() as u128 <= 1 + elapsed.as_millis() / 10 && states.len() < 30,
        "{} in {elapsed:?}",
        states.len()
    );
}
