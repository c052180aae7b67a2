//! Two ends exchange numbered bytes over a pipe that cuts them anywhere. The library at each end is the judge of the protocol.

use std::{
    future::poll_fn,
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use bytes::Bytes;
use h2::{Reason, RecvStream, SendStream, client::SendRequest};
use http::{Request, Response};
use keelhaul_h2_bypass::{Receiver, Sender, Wire};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::{
    io::{AsyncRead, AsyncWrite, DuplexStream, ReadBuf},
    sync::mpsc,
    task::yield_now,
    time::timeout,
};

/// The senders here wait for nobody, which the library would take for a flood of small frames.
const FRAME_BUDGET: usize = 1 << 30;

/// It takes only a part of some writes.
struct Choppy(DuplexStream, SmallRng);

impl AsyncRead for Choppy {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

impl AsyncWrite for Choppy {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let most = if self.1.random_ratio(1, 8) { self.1.random_range(1..40) } else { usize::MAX };
        Pin::new(&mut self.0).poll_write(context, &bytes[..bytes.len().min(most)])
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

/// No byte is 0, so filler would show.
fn numbered(from: usize, count: usize) -> Vec<u8> {
    (from..from + count).map(|place| (place % 251 + 1) as u8).collect()
}

/// How many messages went past the library: sent, and received.
type Bypasses = Arc<[AtomicUsize; 2]>;

struct End {
    outgoing: SendStream<Bytes>,
    incoming: RecvStream,
    bypass: (Sender, Receiver),
    /// Whether its own windows are wide enough for a receiver.
    may_take: bool,
}

impl End {
    /// Sends so many bytes, and receives as many.
    async fn exchange(&mut self, total: usize, seed: u64, bypasses: Bypasses) {
        let (Self { outgoing, incoming, bypass: (sender, receiver), may_take }, mut sent, mut received) =
            (self, 0, 0);
        let [mut sizes, mut whims] = [seed, !seed].map(SmallRng::seed_from_u64);
        let sending = async {
            while sent < total {
                let most = if sizes.random_ratio(1, 400) { 40_000 } else { 200 };
                let data = numbered(sent, sizes.random_range(1..most).min(total - sent));
                sent += data.len();
                if sender.try_send(&data) {
                    bypasses[0].fetch_add(1, Relaxed);
                } else {
                    sender.send(outgoing, data.into(), false).unwrap();
                }
                for _ in 0..sizes.random_range(0..4) {
                    yield_now().await;
                }
            }
        };
        let receiving = poll_fn(|context| {
            let mut check = |data: &[u8]| {
                assert!(data == numbered(received, data.len()), "seed {seed}, after {received} bytes");
                received += data.len();
                received
            };
            let (mut early, mut count) = (None, check(&[]));
            let waker = context.waker().clone();
            let is_drained = || {
                early = Some(incoming.poll_data(&mut Context::from_waker(&waker)));
                matches!(early, Some(Poll::Pending))
            };
            let has_socket = receiver.receive(context, is_drained, |data| {
                let takes = *may_take && !whims.random_ratio(1, 50);
                count = if takes { check(data) } else { count };
                bypasses[1].fetch_add(takes.into(), Relaxed);
                takes
            });
            while !has_socket && count < total {
                let Poll::Ready(data) = early.take().unwrap_or_else(|| incoming.poll_data(context)) else {
                    break;
                };
                let data = data.expect("the stream is open").unwrap();
                incoming.flow_control().release_capacity(data.len()).unwrap();
                count = check(&data);
                context.waker().wake_by_ref();
            }
            if count < total {
                return Poll::Pending;
            }
            receiver.hand_back();
            Poll::Ready(())
        });
        tokio::join!(sending, receiving);
    }
}

struct Pair {
    wire: Wire,
    calls: SendRequest<Bytes>,
    accepted: mpsc::UnboundedReceiver<End>,
    /// The server sets each of these as its streams' window.
    windows: mpsc::UnboundedSender<u32>,
}

impl Pair {
    async fn connect(seed: u64, pipe_bytes: usize, window: u32) -> Self {
        let (near, far) = tokio::io::duplex(pipe_bytes);
        let ((ends, accepted), (windows, mut new_windows)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        tokio::spawn(async move {
            let (wire, socket) = Wire::of_server(Choppy(far, SmallRng::seed_from_u64(seed)));
            let mut builder = h2::server::Builder::new();
            builder.initial_window_size(window).initial_connection_window_size(window.max(65_535));
            builder.data_frame_budget(FRAME_BUDGET);
            let mut streams = builder.handshake(socket).await.unwrap();
            loop {
                tokio::select! {
                    Some(window) = new_windows.recv() => streams.set_initial_window_size(window).unwrap(),
                    next = streams.accept() => {
                        let Some(Ok((request, mut reply))) = next else { return };
                        let bypass = wire.bypass(reply.stream_id());
                        let outgoing = reply.send_response(Response::new(()), false).unwrap();
                        _ = ends.send(End { outgoing, incoming: request.into_body(), bypass, may_take: window >= 65_535 });
                    }
                }
            }
        });
        let (wire, socket) = Wire::of_client(Choppy(near, SmallRng::seed_from_u64(!seed)));
        let mut builder = h2::client::Builder::new();
        builder.initial_window_size(window).initial_connection_window_size(window.max(65_535));
        builder.data_frame_budget(FRAME_BUDGET);
        let (calls, connection) = builder.handshake(socket).await.unwrap();
        tokio::spawn(connection);
        Self { wire, calls, accepted, windows }
    }

    /// Its headers take several frames.
    async fn open(&mut self) -> [End; 2] {
        let request = Request::post("http://venue/").header("long", "~".repeat(20_000)).body(()).unwrap();
        let (response, outgoing) = self.calls.send_request(request, false).unwrap();
        let bypass = self.wire.bypass(outgoing.stream_id());
        let far = self.accepted.recv().await.unwrap();
        [End { outgoing, incoming: response.await.unwrap().into_body(), bypass, may_take: far.may_take }, far]
    }
}

async fn exchange(ends: [End; 2], total: usize, seed: u64, bypasses: &Bypasses) -> [End; 2] {
    let mut seeds = 2 * seed..;
    let [near, far] = ends.map(|mut end| {
        let (seed, bypasses) = (seeds.next().unwrap(), bypasses.clone());
        tokio::spawn(async move {
            end.exchange(total, seed, bypasses).await;
            end
        })
    });
    let both = timeout(Duration::from_secs(120), async { tokio::try_join!(near, far) });
    both.await.unwrap_or_else(|_| panic!("seed {seed} is stuck")).unwrap().into()
}

async fn run_seeds() -> Bypasses {
    let bypasses = Bypasses::default();
    for seed in 0..36 {
        let pipe_bytes = [300, 5_000, 1 << 20][seed as usize % 3];
        let mut pair = Pair::connect(seed, pipe_bytes, [1_000, 65_535, 4 << 20][seed as usize / 3 % 3]).await;
        let (chosen, other) = (pair.open().await, pair.open().await);
        let other_bytes = if seed < 18 { 1 } else { 50_000 };
        tokio::join!(
            exchange(chosen, 300_000, seed, &bypasses),
            exchange(other, other_bytes, seed + 100, &bypasses)
        );
    }
    bypasses
}

#[tokio::test]
async fn data_arrives_in_order_within_the_windows_beside_another_stream_whichever_way_it_goes() {
    let bypasses = run_seeds().await;
    assert!(bypasses.iter().all(|count| count.load(Relaxed) > 10_000), "{bypasses:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn data_arrives_in_order_when_the_library_runs_on_another_thread() {
    run_seeds().await;
}

#[tokio::test]
async fn streams_that_end_give_their_credit_back_and_the_next_is_bypassed() {
    let mut pair = Pair::connect(0, 1 << 20, 65_535).await;
    for seed in 0..10 {
        let bypasses = Bypasses::default();
        let [mut near, mut far] = exchange(pair.open().await, 1_000, seed, &bypasses).await;
        if seed % 2 == 0 {
            near.outgoing.send_reset(Reason::CANCEL);
        } else {
            for end in [&mut near, &mut far] {
                end.bypass.0.send(&mut end.outgoing, Bytes::new(), true).unwrap();
            }
            while near.incoming.data().await.is_some() {}
        }
        while let Some(Ok(_)) = far.incoming.data().await {}
        // Credit is bought only while most of the window is free, and all this data is a small part of it.
        assert!(bypasses[0].load(Relaxed) > 0, "stream {seed} was not bypassed");
    }
}

#[tokio::test]
async fn credit_does_not_outlast_the_window_for_which_it_was_bought() {
    let (mut pair, bypasses) = (Pair::connect(0, 1 << 20, 1 << 20).await, Bypasses::default());
    let ends = exchange(pair.open().await, 1_000, 0, &bypasses).await;
    pair.windows.send(2_000).unwrap();
    // The answers to these follow the settings and their acknowledgement.
    pair.open().await;
    pair.open().await;
    assert!(!ends[0].bypass.0.try_send(&[1; 3_000]));
}

#[tokio::test]
async fn a_receiver_that_has_the_socket_is_woken_when_the_connection_ends() {
    let (near, _far) = tokio::io::duplex(1 << 20);
    let (wire, socket) = Wire::of_client(near);
    let (mut calls, connection) = h2::client::handshake(socket).await.unwrap();
    let connection = tokio::spawn(connection);
    let (_response, outgoing) =
        calls.send_request(Request::post("http://venue/").body(()).unwrap(), false).unwrap();
    let (_, receiver) = wire.bypass(outgoing.stream_id());
    while !poll_fn(|context| Poll::Ready(receiver.receive(context, || true, |_| true))).await {
        yield_now().await;
    }
    connection.abort();
    let has_socket = |context: &mut Context<'_>| receiver.receive(context, || true, |_| true);
    poll_fn(|context| if has_socket(context) { Poll::Pending } else { Poll::Ready(()) }).await;
}
