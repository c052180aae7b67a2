//! Who is read when. The port stands still while the calls are sent, so that all of them wait at once.

use keelhaul_http_server::Budgets;
use tokio::{io::AsyncWriteExt, net::TcpStream};

use crate::rig::*;

/// So many connections of a flood have a call waiting.
const FLOOD: usize = 400;
/// A call that is not to wait behind it is read within a few laps, which is so many calls.
const SOON: usize = 120;

/// Sends one call on each connection of each pool, in that order. Gives the paths in the order in which they were served.
async fn race(port: &mut Recorder, pools: &mut [(&str, Vec<TcpStream>)]) -> Vec<String> {
    let gate = port.stall().await;
    for (path, pool) in &mut *pools {
        send_on_each(pool, path).await;
    }
    gate.wait();
    for socket in pools.iter_mut().flat_map(|(_, pool)| pool) {
        assert!(read_head(socket).await.starts_with("HTTP/1.1 200"));
    }
    port.take_served()
}

fn last_place(served: &[String], path: &str) -> usize {
    served.iter().rposition(|it| it == path).expect("it was served")
}

#[tokio::test]
async fn no_flood_keeps_another_client_waiting_and_all_of_it_is_served() {
    for flooder in ["/key/1", "/key/0", "/keyless"] {
        for other in ["/key/2", "/key/0", "/keyless"].into_iter().filter(|&other| other != flooder) {
            let mut port = Recorder::start(Budgets::default());
            let (flood, quiet) = (port.pool(flooder, FLOOD).await, port.pool(other, 1).await);
            let new = connect(port.address, 1).await;
            let served = race(&mut port, &mut [(flooder, flood), (other, quiet), ("/key/3", new)]).await;
            let places = [other, "/key/3"].map(|path| last_place(&served, path));
            assert!(places.iter().all(|&place| place < SOON), "{flooder} and {other}: {places:?}");
        }
    }
}

#[tokio::test]
async fn a_flood_of_new_connections_keeps_no_open_one_waiting_and_all_of_it_is_served() {
    let mut port = Recorder::start(Budgets::default());
    let (flood, quiet) = (connect(port.address, FLOOD).await, port.pool("/key/2", 20).await);
    let served = race(&mut port, &mut [("/key/1", flood), ("/key/2", quiet)]).await;
    assert!(last_place(&served, "/key/2") < SOON);
}

#[tokio::test]
async fn neither_the_venue_nor_a_new_connection_waits_behind_many_brokers() {
    let mut port = Recorder::start(Budgets::default());
    let (paths, mut pools) =
        (Vec::from_iter((10..10 + FLOOD).map(|broker| format!("/key/{broker}"))), Vec::new());
    for path in paths.iter().map(String::as_str).chain(["/key/0"]) {
        pools.push((path, port.pool(path, 1).await));
    }
    pools.push(("/key/1", connect(port.address, 1).await));
    let served = race(&mut port, &mut pools).await;
    assert!(last_place(&served, "/key/0") < SOON && last_place(&served, "/key/1") < SOON);
}

#[tokio::test]
async fn a_quiet_connection_of_the_venues_passes_its_own_flood() {
    let mut port = Recorder::start(Budgets::default());
    let (mut flood, mut quiet) = (port.pool("/key/0", 20).await, port.pool("/key/0", 1).await);
    let gate = port.stall().await;
    for socket in &mut flood {
        socket.write_all(&b"GET /key/0 HTTP/1.1\r\nhost: a\r\n\r\n".repeat(500)).await.unwrap();
    }
    send_on_each(&mut quiet, "/key/00").await;
    gate.wait();
    read_head(&mut quiet[0]).await;
    assert!(last_place(&port.take_served(), "/key/00") < 2_000);
}

#[tokio::test]
async fn new_connections_that_wait_are_begun_from_both_ends_and_abandoned_ones_not_at_all() {
    let mut port = Recorder::start(Budgets::default());
    let mut pool = connect(port.address, FLOOD).await;
    let gate = port.stall().await;
    for (place, socket) in pool.iter_mut().enumerate() {
        send_on_each(std::slice::from_mut(socket), &format!("/key/{}", 1 + place)).await;
    }
    drop(pool.drain(100..200));
    gate.wait();
    for socket in &mut pool {
        read_head(socket).await;
    }
    let served = port.take_served();
    assert!(last_place(&served, "/key/20") < SOON && last_place(&served, "/key/400") < SOON);
    assert_eq!(served.len(), FLOOD - 100);
}

#[tokio::test]
async fn a_connection_stays_on_one_thread_and_all_threads_are_used() {
    let (seen, mut threads) = tokio::sync::mpsc::unbounded_channel();
    let note = async move || seen.send(std::thread::current().id()).unwrap();
    let address = start(axum::Router::new().fallback(note), Budgets { threads: 3, ..Budgets::default() });
    let mut used = std::collections::HashSet::new();
    for socket in &mut connect(address, 3).await {
        for _ in 0..2 {
            ask_on_each(std::slice::from_mut(socket), "/").await;
        }
        let thread = threads.recv().await;
        assert!(threads.recv().await == thread && used.insert(thread));
    }
}
