//! The half of a connection that carries bytes, and the thread that writes long runs of them.
//!
//! Megabytes of blocks or of an answer take milliseconds to encrypt and send. A [`Writer`] does that beside the thread
//! that works the sockets, a few records at a time and for each stream in turn. Nothing overtakes anything on one stream.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, Write},
    sync::{Arc, Weak, mpsc},
    thread::{self, JoinHandle},
};

use mio::net::TcpStream;
use parking_lot::{Mutex, MutexGuard};

use crate::frame::Frames;

/// Less than this is written in about the time that waking the writer would take.
const HANDED_BYTES_MIN: usize = 64 << 10;

pub struct Stream {
    pub socket: TcpStream,
    pub tls: rustls::Connection,
    pub outbox: Frames,
    /// The socket took no more, and will say when it does again.
    pub is_blocked: bool,
    /// Whether the writer has it.
    is_handed: bool,
    /// What the writer met. The socket reports it only once.
    pub failure: Option<io::Error>,
}

impl Stream {
    pub fn new(socket: TcpStream, tls: rustls::Connection, outbox: Frames) -> Self {
        Self { socket, tls, outbox, is_blocked: true, is_handed: false, failure: None }
    }

    /// Writes as much as the socket takes, or has the `writer` do that.
    pub fn flush(shared: &Arc<Mutex<Self>>, writer: Option<&Writer>) -> io::Result<()> {
        let mut stream = shared.lock();
        stream.failure.take().map_or(Ok(()), Err)?;
        if stream.is_handed || stream.is_blocked {
            return Ok(());
        }
        if let Some(writer) = writer.filter(|_| stream.outbox.bytes().len() >= HANDED_BYTES_MIN) {
            stream.is_handed = true;
            drop(stream);
            writer.take(Arc::downgrade(shared));
        } else {
            while stream.write_some()? {}
        }
        Ok(())
    }

    /// Says whether there may be more to write now.
    fn write_some(&mut self) -> io::Result<bool> {
        self.outbox.consume(self.tls.writer().write(self.outbox.bytes())?);
        match self.tls.write_tls(&mut self.socket) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.is_blocked = true;
                Ok(false)
            }
            written => written.map(|count| count > 0),
        }
    }
}

type Handed = Weak<Mutex<Stream>>;

/// A thread that writes for streams. It keeps none of them open.
pub struct Writer(Option<(mpsc::Sender<Handed>, JoinHandle<()>)>);

impl Writer {
    pub fn start() -> io::Result<Self> {
        let (sender, handed) = mpsc::channel();
        Ok(Self(Some((
            sender,
            thread::Builder::new().name("io-writer".into()).spawn(move || serve(&handed))?,
        ))))
    }

    fn take(&self, stream: Handed) {
        let (sender, _) = self.0.as_ref().expect("it runs until it is dropped");
        sender.send(stream).expect("the writer does not fail");
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.0.take() {
            drop(sender);
            _ = thread.join();
        }
    }
}

fn serve(handed: &mpsc::Receiver<Handed>) {
    let mut turns = VecDeque::new();
    while let Some(next) = turns.pop_front().or_else(|| handed.recv().ok()) {
        turns.extend(handed.try_iter());
        let Some(shared) = next.upgrade() else { continue };
        let mut stream = shared.lock();
        stream.is_handed = stream.write_some().unwrap_or_else(|error| {
            stream.failure = Some(error);
            false
        });
        turns.extend(stream.is_handed.then_some(next));
        MutexGuard::unlock_fair(stream);
    }
}
