//! Reads the bodies again, round and round, so that a mirror does not go on signing for one that has rotted.

use std::io;

use keelhaul_disk::Task;
use keelhaul_protocol::{
    Io, Time, Topology,
    settlement::{BatchNumber, Header},
    timing::Periodic,
};

use crate::{BodyFile, Storage, read_body_file};

/// Bodies are read so many times as fast as a busy venue makes them.
const SPEED: u32 = 16;

pub(crate) struct Scrubber {
    /// It gives the header of a body that is damaged.
    task: Task<Option<Header>>,
    timer: Periodic,
    /// How many were read, from a random start, so that restarts do not keep it from the later ones.
    turn: Option<u64>,
}

/// What a scrubber has found.
pub(crate) enum Damage {
    Header(BatchNumber),
    Body(Box<Header>),
}

impl Scrubber {
    pub fn new(topology: &Topology, is_simulated: bool) -> Self {
        let period = (topology.batch_period() / SPEED).max(crate::node::POLL_PERIOD * 4);
        Self { task: Task::new("scrubber", is_simulated), timer: Periodic::new(period), turn: None }
    }

    pub fn advance(&mut self, storage: &mut Storage, io: &mut dyn Io) -> io::Result<Option<Damage>> {
        if let Some(header) = self.task.poll(io.now()).flatten() {
            return Ok(Some(Damage::Body(header.into())));
        }
        if self.timer.due(io.now()) && !self.task.is_busy() && storage.end.0 > 0 {
            let turn = self.turn.unwrap_or_else(|| io.random() / 2);
            self.turn = Some(turn + 1);
            let batch = BatchNumber(turn % storage.end.0 + 1);
            let Some(header) = storage.header(batch)? else { return Ok(Some(Damage::Header(batch))) };
            let mut disk = storage.disk.share();
            self.task.start(async move {
                let bytes = read_body_file(&mut *disk, batch, &header.transactions_hash);
                let file = BodyFile::parse(&bytes.unwrap_or_default());
                file.and_then(|file| file.transactions(&header)).is_none().then_some(header)
            });
        }
        Ok(None)
    }

    pub fn due(&self) -> Time {
        self.timer.next()
    }
}
