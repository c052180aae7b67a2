use super::*;
use crate::scheduler::Scheduler;

struct Port(Arc<Connections>, Arc<Scheduler>);

impl Port {
    fn new() -> Self {
        let budgets = Budgets {
            threads: 1,
            stranger_connections: 32,
            owned_connections: 8,
            stranger_bytes: 800,
            owner_bytes: 2000,
            ..Budgets::default()
        };
        Self(Connections::new(budgets), Scheduler::start(1).unwrap())
    }

    fn connect(&self, host: u8, owner: Option<Owner>) -> Connection {
        let connection = self.0.admit(([10, 0, 0, host], 1).into(), self.1.task(Share::Newcomers, true));
        owner.inspect(|&owner| connection.identify(owner, Share::Calls));
        connection
    }

    fn let_all_fall_idle(&self) {
        (0..2).for_each(|_| self.0.close_idle_excess());
    }
}

#[tokio::test]
async fn strangers_from_many_addresses_push_out_only_strangers() {
    let port = Port::new();
    let brokers: Vec<_> = (0..8).map(|_| port.connect(1, Some(7))).collect();
    (2..200).for_each(|host| drop(port.connect(host, None)));
    assert!(port.0.lock().strangers.len() <= 3 * 32);
    port.let_all_fall_idle();
    assert!(!brokers.iter().any(Connection::is_evicted));
}

#[tokio::test]
async fn one_address_cannot_push_out_a_newcomer_from_another() {
    let port = Port::new();
    let newcomer = port.connect(1, None);
    (0..200).for_each(|_| drop(port.connect(2, None)));
    port.let_all_fall_idle();
    assert!(!newcomer.is_evicted());
}

/// Until one of them shows a key, nothing tells the two apart.
#[tokio::test]
#[should_panic(expected = "the honest newcomer was closed")]
async fn known_issue_nor_can_a_broker_that_connects_from_the_same_address() {
    let port = Port::new();
    let newcomer = port.connect(1, None);
    (0..200).for_each(|_| drop(port.connect(1, None)));
    assert!(!newcomer.is_evicted(), "the honest newcomer was closed");
}

#[tokio::test]
async fn a_broker_with_too_many_connections_pushes_out_only_its_own() {
    let port = Port::new();
    let modest = [1, 2].map(|_| port.connect(1, Some(1)));
    (0..50).for_each(|host| _ = port.connect(host, Some(2)).0.open_requests.fetch_add(1, Relaxed));
    port.let_all_fall_idle();
    assert!(port.0.lock().owned.len() <= 3 * 8);
    port.0.lock().all().for_each(|connection| connection.0.open_requests.store(0, Relaxed));
    port.let_all_fall_idle();
    assert!(!modest.iter().any(Connection::is_evicted));
    assert_eq!(port.0.lock().owned.len(), 8);
}

#[tokio::test]
async fn a_pool_that_has_grown_past_the_budget_loses_only_what_has_fallen_idle() {
    let port = Port::new();
    let pool: Vec<_> = (0..20).map(|_| port.connect(1, Some(1))).collect();
    pool[..10].iter().for_each(|connection| connection.0.open_requests.store(1, Relaxed));
    port.0.close_idle_excess();
    assert!(!pool.iter().any(Connection::is_evicted));
    pool[10].0.was_used.store(true, Relaxed);
    port.0.close_idle_excess();
    assert!(pool.iter().map(Connection::is_evicted).eq((0..20).map(|place| place > 10)));
}

#[tokio::test]
async fn over_a_budget_of_memory_the_connection_that_holds_the_most_of_it_goes() {
    let port = Port::new();
    let holdings = [(Some(1), 1900), (Some(2), 1900), (None, 600), (None, 150), (None, 150), (Some(2), 150)];
    let connections = holdings.map(|(owner, bytes)| {
        let connection = port.connect(1, owner);
        connection.hold(bytes);
        connection
    });
    assert_eq!(connections.map(|it| !it.is_evicted()), [true, false, false, true, true, true]);
}

#[tokio::test]
async fn what_a_closed_connection_lets_go_of_hides_no_growth_of_the_others() {
    let port = Port::new();
    let [closed, growing] = [(); 2].map(|()| port.connect(1, None));
    closed.hold(5000);
    for _ in 0..100 {
        growing.hold(50);
        closed.release(50);
    }
    assert!(closed.is_evicted() && growing.is_evicted());
}

#[tokio::test]
async fn a_closed_connections_requests_are_dropped_although_their_share_stays_held_back() {
    let port = Port::new();
    let (connection, (held, dropped)) = (port.connect(1, Some(1)), tokio::sync::oneshot::channel::<()>());
    // Newcomers are never held back, and what they fetch once they are known is charged to their share.
    port.1.task(Share::Newcomers, true).start(Instant::now(), async move {
        let mut request = Some(held);
        loop {
            connection.identify(1, Share::Calls);
            crate::scheduler::count_bytes(100 << 20);
            move_current(|place| place.share = Share::Newcomers);
            tokio::time::sleep(Duration::from_millis(10)).await;
            if let Some(held) = request.take() {
                connection.0.task.child().start(Instant::now(), async move { _ = held.send(()) });
                connection.close("the test says so");
            }
        }
    });
    assert!(
        tokio::time::timeout(Duration::from_secs(60), dropped).await.expect("it is still queued").is_err()
    );
}

#[tokio::test]
async fn a_broker_that_fills_the_port_and_will_not_leave_keeps_no_other_out() {
    let port = Port::new();
    let connect = |owner| {
        let connection = port.connect(1, Some(owner));
        connection.0.open_requests.store(1, Relaxed);
        connection
    };
    let mut others = Vec::new();
    for _ in 0..2 {
        (0..30).for_each(|_| drop(connect(1)));
        others.extend([2, 3, 4].map(connect));
        (0..LEAVING_PERIODS_MAX).for_each(|_| port.0.close_idle_excess());
    }
    assert!(others.iter().all(|it| it.owner().is_some() && !it.is_dismissed() && !it.is_evicted()));
}

/// Their pools grow while their new connections wait behind its own, and only the last eighth of the room is left.
#[tokio::test]
#[should_panic(expected = "a small broker was refused")]
async fn known_issue_nor_does_it_when_the_others_need_more_connections() {
    let port = Port::new();
    (0..30).for_each(|_| _ = port.connect(1, Some(1)).0.open_requests.fetch_add(1, Relaxed));
    for owner in 2..8 {
        assert!(port.connect(2, Some(owner)).owner().is_some(), "a small broker was refused");
    }
}

/// A pool also holds connections that it has opened for calls which then found others, and which so have shown no key.
#[tokio::test]
async fn a_pool_that_rests_loses_no_connection_while_the_port_has_room() {
    let port = Port::new();
    let pool: Vec<_> = (0..100).map(|number| port.connect(1, (number < 17).then_some(1))).collect();
    port.let_all_fall_idle();
    assert!(!pool.iter().any(Connection::is_evicted), "some are closed without notice");
}

#[tokio::test]
async fn a_connection_that_waits_to_be_read_is_not_idle() {
    let port = Port::new();
    let pool: Vec<_> = (0..18).map(|_| port.connect(1, Some(1))).collect();
    let (resume, resumed) = std::sync::mpsc::channel::<()>();
    let (begun, has_begun) = tokio::sync::oneshot::channel::<()>();
    port.1.task(Share::Strangers, false).start(Instant::now(), async move {
        drop(begun);
        _ = resumed.recv();
    });
    _ = has_begun.await;
    pool.iter().for_each(|connection| connection.0.task.clone().start(Instant::now(), async {}));
    port.let_all_fall_idle();
    assert!(!pool.iter().any(Connection::is_evicted));
    drop(resume);
}

#[tokio::test]
async fn newcomers_get_time_to_send_a_request_unless_one_address_crowds_the_port() {
    for (hosts, is_waited_for) in [(8, true), (7, false)] {
        let (port, began) = (Port::new(), Instant::now());
        for number in 0..96 {
            assert!(!port.0.is_full_of_newcomers(began));
            port.connect(number % hosts, None);
        }
        assert_eq!(port.0.is_full_of_newcomers(began), is_waited_for);
        assert!(!port.0.is_full_of_newcomers(Instant::now() + GRACE));
    }
}
