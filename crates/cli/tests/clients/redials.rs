//! A client is slow to dial a gateway that it has lost while another serves it, and quick when none does.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use keelhaul_client::Code;
use keelhaul_manifest::Manifest;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    driver::{Driver, Language},
    relay::Relay,
    seqs,
    venue::{TIMEOUT, Venue},
};

#[derive(Clone, Copy, PartialEq)]
enum State {
    Up,
    Paused,
    /// It closes every connection.
    Down,
}

/// A way to the real gateway, which a client takes for a gateway of its own.
struct Forwarder {
    url: String,
    state: watch::Sender<State>,
    dials: Arc<AtomicU64>,
}

impl Forwarder {
    async fn start(venue: &Venue, state: State) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let target = venue.manifest.gateways[0].trim_start_matches("http://").to_owned();
        let ((state, states), dials) = (watch::channel(state), Arc::new(AtomicU64::new(0)));
        let counted = dials.clone();
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                counted.fetch_add(1, Relaxed);
                tokio::spawn(forward(socket, TcpStream::connect(&target).await.unwrap(), states.clone()));
            }
        });
        Self { url, state, dials }
    }
}

async fn forward(mut near: TcpStream, mut far: TcpStream, mut states: watch::Receiver<State>) {
    [&near, &far].into_iter().for_each(|socket| _ = socket.set_nodelay(true));
    let mut copying = std::pin::pin!(copy_bidirectional(&mut near, &mut far));
    loop {
        let state = *states.borrow_and_update();
        if state == State::Down {
            return;
        }
        tokio::select! {
            _ = &mut copying, if state == State::Up => return,
            change = states.changed() => if change.is_err() { return },
        }
    }
}

/// A client that has been served by the first of two gateways, while the second is down.
async fn start(venue: &Venue, language: Language) -> (Driver, [Forwarder; 2]) {
    let both = [Forwarder::start(venue, State::Up).await, Forwarder::start(venue, State::Down).await];
    let gateways = both.iter().map(|it| it.url.clone()).collect();
    let client = Driver::patient(language, &Manifest { gateways, ..venue.manifest.clone() });
    seqs(&client.ask("submit - 1 2 1").await);
    (client, both)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_gateway_is_seldom_dialed_while_another_serves() {
    let (languages, venue) = (Language::all(), Venue::start(1, false));
    let excesses = join_all(languages.iter().map(async |&language| {
        let (client, [serving, lost]) = start(&venue, language).await;
        let (began, before, mut silences) = (Instant::now(), lost.dials.load(Relaxed), 0);
        for number in 0..300 {
            // Each tenth request is late.
            let (sent_at, is_held) = (Instant::now(), number % 10 == 9);
            serving.state.send_replace(if is_held { State::Paused } else { State::Up });
            let mut answer = client.send("submit - 1 2 1");
            if is_held {
                sleep(Duration::from_millis(60)).await;
                serving.state.send_replace(State::Up);
            }
            seqs(&answer.next().await);
            // On a busy machine the client may rightly find that no gateway serves it.
            silences += sent_at.elapsed().as_millis() as u64 / 100;
        }
        sleep(Duration::from_secs(6)).await;
        let (dials, allowed) =
            (lost.dials.load(Relaxed) - before, 7 + began.elapsed().as_secs() / 4 + 2 * silences);
        println!("{language:?} dialed {dials} times in {:?}, and may {allowed}", began.elapsed());
        (dials > allowed).then_some(language)
    }));
    assert_eq!(Vec::from_iter(excesses.await.into_iter().flatten()), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_gateway_is_dialed_at_once_when_the_other_dies_or_falls_silent() {
    let (languages, venue) = (Language::all(), Venue::start(1, false));
    join_all(languages.iter().map(async |&language| {
        let (client, mut both) = start(&venue, language).await;
        for fate in [State::Down, State::Paused].repeat(4) {
            both[0].state.send_replace(fate);
            both[1].state.send_replace(State::Up);
            // A client that only waited for its turn, which takes up to 20 s, would not be in time so often.
            let answer = timeout(Duration::from_secs(5), client.ask("submit - 1 2 1")).await;
            seqs(&answer.unwrap_or_else(|_| panic!("{language:?} waits for its turn")));
            both[0].state.send_replace(State::Down);
            sleep(Duration::from_millis(300)).await;
            both.reverse();
        }
    }))
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_has_come_back_is_dialed_before_anothers_unavailable_counts() {
    let (languages, venue) = (Language::all(), Venue::start(1, false));
    join_all(languages.iter().map(async |&language| {
        let (mut first, second) =
            (Relay::start(&venue.manifest, 1).await, Forwarder::start(&venue, State::Down).await);
        let gateways = vec![first.manifest.gateways[0].clone(), second.url.clone()];
        let client =
            Driver::start(language, &Manifest { gateways, ..venue.manifest.clone() }, TIMEOUT, false);
        seqs(&tokio::select! { it = client.ask("submit - 1 2 1") => it, never = first.pass_all() => never });
        second.state.send_replace(State::Up);
        let cut_off = async {
            loop {
                let copy = first.next().await;
                first.is_connected.store(false, Relaxed);
                copy.refuse(Code::Unavailable.because("it is cut off"));
            }
        };
        seqs(&tokio::select! { it = client.ask("submit - 1 2 1") => it, never = cut_off => never });
    }))
    .await;
}
