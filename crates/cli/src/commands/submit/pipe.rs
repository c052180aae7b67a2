//! A pipe that is sent as it comes. A thread reads it, so that the sender can tell when it has run dry.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
};

use keelhaul_protocol::{api::REQUEST_TRANSACTIONS_MAX, log::StreamId};

use super::input::{self, Line};

pub struct Pipe {
    lines: mpsc::Receiver<Line>,
    waiting: Arc<AtomicUsize>,
}

impl Pipe {
    pub fn open(path: &Path, stream: StreamId) -> anyhow::Result<Self> {
        let (file, path) = (crate::output::open_input(path)?, path.to_owned());
        let ((sender, lines), waiting) =
            (mpsc::sync_channel(REQUEST_TRANSACTIONS_MAX), Arc::<AtomicUsize>::default());
        let counted = waiting.clone();
        std::thread::spawn(move || {
            let mut lines = input::permitted(crate::output::read_lines(file, &path), &path, &stream)
                .inspect(|_| _ = counted.fetch_add(1, Relaxed));
            lines.all(|line| sender.send(line).is_ok())
        });
        Ok(Self { lines, waiting })
    }

    /// Each waits for the pipe's writer, if need be.
    pub fn lines(&self) -> impl Iterator<Item = Line> {
        self.lines.iter().inspect(|_| _ = self.waiting.fetch_sub(1, Relaxed))
    }

    pub fn is_dry(&self) -> bool {
        self.waiting.load(Relaxed) == 0
    }
}
