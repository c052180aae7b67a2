use futures_util::FutureExt;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::unconstrained,
};

use super::*;
use crate::{Traffic, socket::GatedReader};

struct Port {
    table: Arc<Connections>,
    now: Instant,
}

impl Port {
    fn new() -> Self {
        let budgets = Budgets {
            anonymous_connections: 96,
            kept_connections: 18,
            anonymous_bytes: 800,
            owner_bytes: 2000,
            ..Budgets::default()
        };
        Self::with(budgets)
    }

    fn with(budgets: Budgets) -> Self {
        Self { table: Connections::new(budgets), now: Instant::now() }
    }

    fn try_connect(&self, host: u8) -> Option<Connection> {
        let connection = self.table.admit(([10, 0, 0, host], 1).into(), &Arc::new(Turns::new()), self.now)?;
        connection.0.has_unread.store(false, Relaxed);
        *lock(&connection.0.last_arrival) = self.now;
        Some(connection)
    }

    fn connect(&self, host: u8, broker: Option<u16>) -> Connection {
        let connection = self.try_connect(host).expect("it is taken at once");
        broker.inspect(|&broker| _ = self.table.promote(&connection, Owner::Broker(broker), self.now));
        connection
    }

    /// A connection whose call never ends.
    fn connect_busy(&self, broker: u16) -> Connection {
        let connection = self.connect(1, Some(broker));
        connection.0.open_requests.store(1, Relaxed);
        connection
    }

    fn owned_count(&self) -> usize {
        let open = self.table.lock();
        open.kept.len() + open.leaving.len()
    }
}

fn is_kept(connection: &Connection) -> bool {
    connection.owner().is_some() && !connection.is_dismissed() && !connection.is_closed()
}

#[test]
fn anonymous_connections_from_many_addresses_push_out_only_anonymous_ones() {
    let mut port = Port::new();
    let brokers: Vec<_> = (0..8).map(|_| port.connect(1, Some(7))).collect();
    let download = port.connect(1, None);
    download.0.open_requests.store(1, Relaxed);
    for host in 2..200 {
        port.now += GRACE;
        port.connect(host, None);
    }
    assert_eq!(port.table.lock().anonymous.len(), 96);
    assert!(brokers.iter().all(is_kept) && !download.is_closed());
}

#[test]
fn one_address_cannot_push_out_a_new_connection_from_another() {
    let port = Port::new();
    let honest = port.connect(1, None);
    (0..200).for_each(|_| drop(port.connect(2, None)));
    assert!(!honest.is_closed());
}

#[test]
fn a_new_connection_whose_call_has_come_is_not_pushed_out_even_from_its_own_address() {
    let mut port = Port::new();
    let honest = port.connect(1, None);
    honest.0.has_unread.store(true, Relaxed);
    for _ in 0..200 {
        port.now += GRACE / 1_000;
        port.connect(1, None);
    }
    assert!(!honest.is_closed());
}

#[test]
fn nor_is_it_while_that_call_is_being_parsed() {
    let mut port = Port::new();
    let honest = port.connect(1, None);
    honest.0.is_running.store(true, Relaxed);
    for _ in 0..200 {
        port.now += GRACE / 1_000;
        port.connect(1, None);
    }
    assert!(!honest.is_closed());
}

#[test]
fn new_connections_get_time_to_send_a_request_unless_one_address_crowds_the_port() {
    for (hosts, is_waited_for) in [(8, true), (7, false)] {
        let mut port = Port::new();
        (0..96).for_each(|number| drop(port.connect(number % hosts, None)));
        assert_eq!(port.try_connect(99).is_none(), is_waited_for);
        port.now += GRACE;
        assert!(port.try_connect(99).is_some());
    }
}

#[test]
fn a_flood_gives_way_to_other_addresses_unless_its_own_have_shown_a_key() {
    for broker in [None, Some(1)] {
        let mut port = Port::new();
        (0..16).for_each(|host| port.table.remove(&port.connect(host, broker)));
        (0..96).for_each(|number| drop(port.connect(number % 16, None)));
        port.now += GRACE / 2;
        assert!(port.try_connect(3).is_none());
        assert_eq!(port.table.is_flooding([10, 0, 0, 3].into(), port.now), broker.is_none());
        assert_eq!(port.try_connect(99).is_some(), broker.is_none());
    }
}

#[test]
fn a_broker_that_fills_the_port_and_will_not_leave_costs_small_ones_nothing() {
    let mut port = Port::new();
    let mut others = vec![port.connect(2, Some(2))];
    for broker in 3..15 {
        (0..30).for_each(|_| drop(port.connect_busy(1)));
        others.push(port.connect(2, Some(broker)));
        port.now += LEAVING_TIME / 8;
        assert!(port.owned_count() <= 24);
    }
    assert!(others.iter().all(is_kept));
}

#[test]
fn the_venue_is_never_refused_room() {
    let port = Port::new();
    assert!((0..50).all(|_| port.table.promote(&port.connect(1, None), Owner::Venue, port.now)));
    assert_eq!(port.owned_count(), 24);
}

#[test]
fn a_pool_that_grows_past_the_budget_loses_only_what_has_fallen_idle() {
    let mut port = Port::new();
    let busy: Vec<_> = (0..8).map(|_| port.connect_busy(1)).collect();
    let idle: Vec<_> = (0..10).map(|_| port.connect(1, Some(1))).collect();
    port.now += REQUEST_DEADLINE;
    let new: Vec<_> = (0..30).map(|_| port.connect_busy(1)).collect();
    assert!(busy.iter().chain(&new[..10]).all(is_kept));
    assert!(idle.iter().all(Connection::is_closed) && !new.iter().any(Connection::is_closed));
}

#[tokio::test]
async fn a_connection_that_waits_to_be_read_is_not_idle() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    for is_waiting in [true, false] {
        let (mut port, mut sockets) = (Port::new(), Vec::new());
        let pool: Vec<_> = (0..18).map(|_| port.connect(1, Some(1))).collect();
        for connection in &pool {
            let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let (reader, writer) = listener.accept().await.unwrap().0.into_split();
            let mut reader = GatedReader::new(reader, connection.clone(), false);
            client.write_all(b"ab").await.unwrap();
            reader.read_u8().await.unwrap();
            connection.0.request_count.store(1, Relaxed);
            if is_waiting {
                // This spends the lap, and nothing here begins another.
                connection.take_turn(Traffic::Calls, Duration::from_secs(1)).await;
            }
            assert_eq!(unconstrained(reader.read_u8()).now_or_never().is_none(), is_waiting);
            sockets.push((client, reader, writer));
        }
        port.now = Instant::now();
        for _ in 0..3 {
            port.now += LEAVING_TIME;
            (0..30).for_each(|_| drop(port.connect_busy(1)));
        }
        assert!(pool.iter().all(if is_waiting { is_kept } else { Connection::is_closed }), "{is_waiting}");
    }
}

/// A pool also holds connections that it has opened for calls which then found others, and which so have shown no key.
#[test]
fn a_pool_that_rests_loses_no_connection_while_the_port_has_room() {
    let mut port = Port::new();
    let pool: Vec<_> = (0..100).map(|number| port.connect(1, (number < 17).then_some(1))).collect();
    port.now += 100 * LEAVING_TIME;
    port.connect(1, Some(2));
    assert!(!pool.iter().any(|connection| connection.is_closed() || connection.is_dismissed()));
}

#[test]
fn a_process_with_20_000_files_keeps_15_000_connections_and_stays_within_its_files() {
    let port = Port::with(Budgets { files: 20_000 - 4_096, ..Budgets::default() });
    let pool: Vec<_> = (0..20_000).map(|number| port.connect_busy(number % 3_000)).collect();
    assert!(pool.iter().filter(|it| is_kept(it)).count() >= 15_000);
    assert!(pool.iter().filter(|it| !it.is_closed()).count() < port.table.budgets.files);
}

#[test]
fn a_full_port_has_files_to_accept_many_connections_while_those_that_were_pushed_out_close() {
    let port = Port::with(Budgets { files: 10_000, ..Budgets::default() });
    (0..10_000).for_each(|_| drop(port.connect(1, None)));
    assert!((9_900..9_970).contains(&port.table.lock().anonymous.len()));
}

#[test]
fn over_a_budget_of_memory_the_connection_that_holds_the_most_of_it_goes() {
    let port = Port::new();
    let holdings = [(Some(1), 1900), (Some(2), 1900), (None, 600), (None, 150), (None, 150), (Some(2), 150)];
    let connections = holdings.map(|(owner, bytes)| {
        let connection = port.connect(1, owner);
        connection.hold(bytes);
        connection
    });
    assert_eq!(connections.map(|it| !it.is_closed()), [true, false, false, true, true, true]);
}

#[test]
fn what_a_closed_connection_lets_go_of_hides_no_growth_of_the_others() {
    let port = Port::new();
    let [closed, growing] = [(); 2].map(|()| port.connect(1, None));
    closed.hold(5000);
    for _ in 0..100 {
        growing.hold(50);
        closed.release(50);
    }
    assert!(closed.is_closed() && growing.is_closed());
    assert_eq!(port.table.anonymous.held_bytes.load(Relaxed), 0);
}

#[test]
fn the_connections_of_a_revoked_key_give_up_their_places_and_memory_before_the_venues_own() {
    let mut port = Port::new();
    let connect = |port: &Port, key_holds| {
        let connection = port.connect(1, None);
        assert!(port.table.promote(&connection, Owner::Venue, port.now));
        connection.give_priority_while("key", move || key_holds);
        connection
    };
    let mut own = vec![connect(&port, true)];
    for _ in 0..17 {
        let stolen = connect(&port, false);
        stolen.0.open_requests.store(1, Relaxed);
        stolen.hold(100);
    }
    port.now += REQUEST_DEADLINE;
    for broker in 1..4 {
        own.extend([connect(&port, true), port.connect(2, Some(broker))]);
    }
    assert!(own.iter().all(is_kept));
    own[0].hold(1_500);
    assert!(own.iter().all(is_kept));
}

#[test]
fn a_connection_that_calls_after_its_key_was_revoked_leaves_the_venues_budgets() {
    let port = Port::new();
    let [stolen, renewed] = [(); 2].map(|()| {
        let connection = port.connect(1, None);
        assert!(connection.identify(Owner::Venue));
        connection.give_priority_while("key", || false);
        connection.hold(100);
        connection.note_request();
        connection
    });
    assert!(renewed.identify(Owner::Venue));
    renewed.give_priority_while("key", || true);
    assert_eq!(port.table.lock().accounts[&Owner::Venue].held_bytes.load(Relaxed), 100);
    [&stolen, &renewed].into_iter().for_each(|connection| connection.hold(800));
    assert!(stolen.is_closed() && is_kept(&renewed));
}

#[test]
fn a_lasting_flood_from_addresses_that_have_shown_a_key_does_not_stop_the_accepting() {
    let mut port = Port::new();
    (0..48).for_each(|host| port.table.remove(&port.connect(host, Some(1))));
    let mut taken_after = |pause| {
        port.now += pause;
        (0..96).filter(|place| port.try_connect(place % 48).is_some()).count()
    };
    let pauses = [GRACE, GRACE / 4, GRACE, GRACE / 4, GRACE / 4];
    assert_eq!(pauses.map(&mut taken_after), [96, 0, 96, 96, 96]);
}

#[test]
fn a_connection_stays_the_venues_while_any_key_that_it_has_shown_holds() {
    let connection = Port::new().connect(1, None);
    assert!(connection.identify(Owner::Venue));
    for key in ["revoked", "good", "revoked"] {
        connection.give_priority_while(key, move || key == "good");
    }
    connection.note_request();
    assert_eq!(connection.owner(), Some(Owner::Venue));
}

#[test]
fn only_a_new_owner_raises_the_count_that_is_noted() {
    static NOTED: Mutex<Vec<usize>> = Mutex::new(Vec::new());
    let port = Port::with(Budgets { note_owners: |count| lock(&NOTED).push(count), ..Budgets::default() });
    for broker in [Some(7), None, Some(7), Some(8)] {
        port.connect(1, broker);
    }
    assert_eq!(*lock(&NOTED), [1, 1, 2]);
}
