//! The load as a whole: getting it ready, starting it and ending it.

use std::{
    sync::MutexGuard,
    thread,
    time::{Duration, Instant},
};

use indicatif::ProgressBar;
use keelhaul_clearing::{AccountId, Seq};
use keelhaul_client::{Client, OnRefusal, Options};
use keelhaul_history_checker::Record;
use keelhaul_manifest::Manifest;
use keelhaul_protocol::Timestamp;
use tokio::runtime::Runtime;

use crate::{
    RECOVERY_TIMEOUT, Trial,
    recorder::{Recorder, SharedRecorder},
    sender::Sender,
};

const POLL_PERIOD: Duration = Duration::from_millis(10);

pub(crate) struct Load {
    pub runtime: Runtime,
    /// For work that is not recorded. It waits out refusals.
    pub venue: Client,
    /// How many transactions the cluster had before the load began.
    pub before: Seq,
    notebook: SharedRecorder,
    senders: Vec<Client>,
}

impl Load {
    /// Funds the venue.
    pub fn prepare(trial: &Trial, manifest: &Manifest) -> anyhow::Result<Self> {
        keelhaul_bench::prepare(manifest, &trial.source, &ProgressBar::hidden())?;
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let _inside = runtime.enter();
        let options =
            Options { timeout: RECOVERY_TIMEOUT, on_refusal: OnRefusal::Retry, ..Options::of(manifest) };
        let venue = Client::new(options)?;
        let before = Seq(runtime.block_on(venue.query_at(&[AccountId::FEES], None))?.seq);
        Ok(Self { runtime, venue, before, notebook: SharedRecorder::default(), senders: Vec::new() })
    }

    /// The record's times count from `start`.
    pub fn start(&mut self, trial: &Trial, manifest: &Manifest, start: Instant) -> anyhow::Result<()> {
        let _inside = self.runtime.enter();
        self.recorder().epoch = Timestamp(Timestamp::now().0 - start.elapsed().as_millis() as u64);
        let name = format!("chaos-{}", self.before);
        let sender = Sender::new(trial, manifest, name, self.notebook.clone(), start)?;
        self.senders = sender.clients();
        tokio::spawn(sender.run());
        Ok(())
    }

    /// Goes on with the venue's new key after a recovery, and so sends again all that is in doubt.
    pub fn replace_key(&self, key: &str) {
        self.senders.iter().chain([&self.venue]).for_each(|client| client.replace_key(key));
    }

    pub fn recorder(&self) -> MutexGuard<'_, Recorder> {
        self.notebook.open()
    }

    /// Stops sending. Gives the record, and the number of the gateway that each of its reads went to.
    pub fn finish(&self, awaits_answers: bool) -> (Record, Vec<usize>) {
        self.recorder().is_closed = true;
        while awaits_answers && self.recorder().is_awaiting() {
            thread::sleep(POLL_PERIOD);
        }
        self.recorder().take_record()
    }
}
