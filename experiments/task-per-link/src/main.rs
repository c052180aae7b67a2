//! What a message costs on one core, in three designs. Two nodes bounce 200-byte messages off each other over
//! loopback, with a given number in flight.
//!
//! `taskset -c 0 cargo run --release -p task-per-link`

use std::{
    io,
    net::{TcpListener, TcpStream},
    sync::mpsc::{Sender, channel},
    thread,
    time::{Duration, Instant},
};

use keelhaul_protocol::{Fatal, Io, Message, Node, NodeId, Report, Role, Time, Topology};
use keelhaul_runtime::{ClusterView, Faults, Identity, Listing, NodeKey, Runtime, Sockets};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::tcp::{OwnedReadHalf, OwnedWriteHalf},
    sync::mpsc::{self, UnboundedReceiver, UnboundedSender},
};

const NODES: [NodeId; 2] =
    [NodeId { role: Role::Executor, index: 0 }, NodeId { role: Role::Executor, index: 1 }];
/// How many messages each node answers.
const ROUNDS: u32 = 100_000;

/// Answers each message with itself, and says when it has had enough.
struct Echo {
    left: u32,
    done: Sender<()>,
}

impl Echo {
    fn answer(&mut self, message: Message) -> Option<Message> {
        self.left = self.left.checked_sub(1)?;
        if self.left == 0 {
            _ = self.done.send(());
        }
        Some(message)
    }
}

impl Node for Echo {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        self.answer(message).into_iter().for_each(|answer| io.send(from, answer));
        Ok(())
    }

    fn advance(&mut self, _: &mut dyn Io) -> Result<Time, Fatal> {
        Ok(Time::MAX)
    }

    fn reconfigure(&mut self, _: &Topology) {}

    fn report(&self) -> Report {
        Report::default()
    }
}

fn openers(in_flight: usize) -> Vec<Message> {
    vec![Message::Consensus(vec![7; 200].into()); in_flight]
}

/// Keelhaul's design: the node runs inside the loop that reads and writes.
fn inline(in_flight: usize) -> io::Result<Duration> {
    let listeners = [TcpListener::bind("127.0.0.1:0")?, TcpListener::bind("127.0.0.1:0")?];
    let addresses = [listeners[0].local_addr()?.to_string(), listeners[1].local_addr()?.to_string()];
    let key = |id: NodeId| NodeKey::new(&[id.index as u8; 32]);
    let listing = |(id, address)| (id, Listing { address, keys: [key(id).fingerprint()].into() });
    let cluster_view = ClusterView {
        topology: Topology {
            nodes: NODES.into(),
            shards: 1,
            slot: Duration::from_secs(1),
            ..Topology::default()
        },
        listings: NODES.into_iter().zip(addresses).map(listing).collect(),
        faults: Faults::default(),
    };
    let ((done, finished), mut handles) = (channel(), Vec::new());
    for (id, listener) in NODES.into_iter().zip(listeners) {
        let (runtime, handle) = Runtime::new(
            Identity { id, key: key(id), terms: Default::default(), tls: None },
            cluster_view.clone(),
            listener,
            Sockets::Inline,
        )?;
        let echo = Echo { left: ROUNDS, done: done.clone() };
        thread::spawn(move || runtime.run(echo));
        handles.push(handle);
    }
    let started = Instant::now();
    _ = handles[0]
        .cast(move |_, io| openers(in_flight).into_iter().for_each(|message| io.send(NODES[1], message)));
    _ = finished.recv();
    Ok(started.elapsed())
}

/// A task reads each link and another writes it. The node is a third task, or a thread of its own, which it
/// needs if it is ever to block on a disk while its links go on.
fn tasks(in_flight: usize, own_thread: bool) -> io::Result<Duration> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let sockets = [TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0];
    let ((done, finished), started) = (channel(), Instant::now());
    for (socket, first) in sockets.into_iter().zip([openers(in_flight), Vec::new()]) {
        let echo = Echo { left: ROUNDS, done: done.clone() };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        thread::spawn(move || runtime.block_on(link(socket, echo, first, own_thread)));
    }
    _ = finished.recv();
    Ok(started.elapsed())
}

async fn link(socket: TcpStream, mut echo: Echo, first: Vec<Message>, own_thread: bool) -> io::Result<()> {
    socket.set_nodelay(true)?;
    socket.set_nonblocking(true)?;
    let (reader, writer) = tokio::net::TcpStream::from_std(socket)?.into_split();
    let ((arrived, mut inbox), (outbox, leaving)) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    first.into_iter().for_each(|message| _ = outbox.send(message));
    let mut answer = move |message| outbox.send(echo.answer(message)?).ok();
    if own_thread {
        thread::spawn(move || while inbox.blocking_recv().and_then(&mut answer).is_some() {});
    } else {
        tokio::spawn(async move { while inbox.recv().await.and_then(&mut answer).is_some() {} });
    }
    tokio::spawn(read(reader, arrived));
    tokio::spawn(write(writer, leaving)).await?
}

async fn read(socket: OwnedReadHalf, arrived: UnboundedSender<Message>) -> io::Result<()> {
    let (mut socket, mut payload) = (BufReader::with_capacity(256 << 10, socket), Vec::new());
    loop {
        payload.resize(socket.read_u32_le().await? as usize, 0);
        let checksum = socket.read_u32_le().await?;
        socket.read_exact(&mut payload).await?;
        assert_eq!(checksum, crc32fast::hash(&payload));
        arrived.send(postcard::from_bytes(&payload).map_err(io::Error::other)?).map_err(io::Error::other)?;
    }
}

async fn write(mut socket: OwnedWriteHalf, mut leaving: UnboundedReceiver<Message>) -> io::Result<()> {
    let (mut messages, mut bytes) = (Vec::new(), Vec::new());
    while leaving.recv_many(&mut messages, usize::MAX).await > 0 {
        for message in messages.drain(..) {
            let payload = postcard::to_stdvec(&message).map_err(io::Error::other)?;
            bytes.extend(
                [payload.len() as u32, crc32fast::hash(&payload)].map(u32::to_le_bytes).as_flattened(),
            );
            bytes.extend(payload);
        }
        socket.write_all(&bytes).await?;
        bytes.clear();
    }
    Ok(())
}

fn main() -> io::Result<()> {
    println!("in flight  inline  tasks  tasks and a thread   (microseconds a message)");
    for in_flight in [1, 8, 64] {
        let times = [inline(in_flight)?, tasks(in_flight, false)?, tasks(in_flight, true)?];
        let [inline, tasks, thread] = times.map(|time| time.as_secs_f64() * 1e6 / f64::from(2 * ROUNDS));
        println!("{in_flight:>9} {inline:>7.2} {tasks:>6.2} {thread:>19.2}");
    }
    Ok(())
}
