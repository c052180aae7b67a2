//! Where an audit gets the bodies that the ledger does not have. No source is trusted, and any one that works is enough.

use std::{
    collections::VecDeque,
    io,
    sync::Arc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use bytes::Bytes;
use keelhaul_protocol::{body::Body, settlement::Header, timing::Backoff};

use crate::{Error, source::unchecked};

/// A body that nobody has served for this long is reported.
pub const BODY_WAIT_MAX: Duration = Duration::from_secs(60);
/// So many bodies are fetched while another is executed.
pub(crate) const BODIES_AHEAD: usize = 3;
/// How often sources are asked that all fail.
const ATTEMPTS_MIN: u32 = 3;

/// Somebody who may have bodies. Calls block.
pub trait BodySource: Send + Sync {
    /// What it says that a batch's body is, or `None` if it may have that later.
    fn body(&self, header: &Header) -> io::Result<Option<Bytes>>;
}

impl<F: Fn(&Header) -> io::Result<Option<Bytes>> + Send + Sync> BodySource for F {
    fn body(&self, header: &Header) -> io::Result<Option<Bytes>> {
        self(header)
    }
}

/// Sources in the order in which they are asked, each with the name by which an error calls it.
pub type BodySources = Arc<[(String, Box<dyn BodySource>)]>;

/// Fetches the next few bodies, each on a thread of its own.
#[derive(Default)]
pub(crate) struct Downloads {
    pub sources: BodySources,
    running: VecDeque<(Header, JoinHandle<Result<Body, Error>>)>,
}

impl Downloads {
    /// Waits for the body of the first of these headers, if there is any.
    pub fn next(&mut self, upcoming: impl Iterator<Item = Header>) -> Option<Result<Body, Error>> {
        let upcoming = Vec::from_iter(upcoming.take(BODIES_AHEAD + 1));
        let kept =
            self.running.iter().zip(&upcoming).take_while(|((begun, _), header)| begun == *header).count();
        self.running.truncate(kept);
        for &header in &upcoming[kept..] {
            let sources = self.sources.clone();
            self.running.push_back((header, thread::spawn(move || fetch(&sources, header))));
        }
        let (header, thread) = self.running.pop_front()?;
        let unreadable =
            |_| Err(unchecked(format!("a source's copy of batch {} is unreadable", header.number.0)));
        Some(thread.join().unwrap_or_else(unreadable))
    }
}

fn fetch(sources: &BodySources, header: Header) -> Result<Body, Error> {
    let mut backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(1));
    let (began, mut attempts) = (Instant::now(), 0);
    loop {
        let (mut reasons, mut may_come) = (Vec::new(), false);
        for (name, source) in sources.iter() {
            let reason = match source.body(&header).map(|bytes| bytes.map(|it| Body::verify(header, it))) {
                Ok(Some(Some(body))) => return Ok(body),
                Ok(Some(None)) => "its copy does not have the hash in the header".to_owned(),
                Ok(None) => {
                    may_come = true;
                    format!("it has not served it in {} s", began.elapsed().as_secs())
                }
                Err(error) => error.to_string(),
            };
            reasons.push(format!("{name}: {reason}"));
        }
        attempts += 1;
        if began.elapsed() >= BODY_WAIT_MAX || !may_come && attempts >= ATTEMPTS_MIN {
            let (batch, reasons) = (header.number.0, reasons.join("; "));
            return Err(unchecked(format!("no source gave the body of batch {batch} ({reasons})")));
        }
        thread::sleep(backoff.fail());
    }
}
