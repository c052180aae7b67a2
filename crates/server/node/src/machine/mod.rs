//! `keelhaul machine`: runs a host's nodes from one file, each as its own process.
//!
//! Each node follows the last file that the machine has accepted, as it would its own. The machine only starts and stops
//! them, and never touches their folders.

mod accepted;
mod file;
mod health;
mod keeper;

use std::{
    collections::{BTreeMap, VecDeque},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, ensure};
use keelhaul_http_server::{Budgets, Stopping};
use keelhaul_protocol::{NodeId, Role};
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::watch,
    task::JoinHandle,
    time::sleep,
};

use crate::{
    files::{FileVersion, files_for_clients, lock_folder, version},
    process::listen,
};
use accepted::Accepted;
pub use file::{ConfigFile, MachineConfig};
use keeper::{Keeper, Listening};
pub use keeper::{Launch, end_with_machine};

const POLL_PERIOD: Duration = Duration::from_millis(200);

/// Runs a machine's nodes until SIGTERM or SIGINT. `http_port` takes the place of the file's.
pub fn run_machine(mut launch: Launch, http_port: Option<u16>) -> anyhow::Result<()> {
    let seen = version(&launch.config);
    let (config, text) = MachineConfig::read_with_text(&launch.config)?;
    let accepted = Accepted::new(&text).context("cannot keep a copy of the file")?;
    let file = std::mem::replace(&mut launch.config, accepted.path());
    crate::files::allow_many_open_files()?;
    let _lock = lock_folder(&launch.data_dir)?;
    let http_port = http_port.unwrap_or(config.http_port);
    let listener = listen((config.any_node().endpoint().0, http_port))?;
    let budgets = Budgets { files: files_for_clients()?, ..Budgets::default() };
    tracing::info!(host = config.host, nodes = config.nodes.len(), http_port, "started");

    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let [mut terminate, mut interrupt, mut hang_up] = [
            signal(SignalKind::terminate())?,
            signal(SignalKind::interrupt())?,
            signal(SignalKind::hangup())?,
        ];
        let mut machine = Machine {
            launch: Arc::new(launch),
            config: watch::Sender::new(Arc::new(config)),
            file,
            seen,
            accepted,
            listening: Listening::default(),
            keepers: BTreeMap::new(),
            stopping: BTreeMap::new(),
            round: Round::default(),
        };
        let routes = health::routes(machine.config.subscribe(), machine.listening.clone());
        let serving = keelhaul_http_server::serve(listener, || None, routes, budgets, Stopping::default());
        tokio::pin!(serving);
        let ending = loop {
            machine.follow_file();
            machine.match_nodes();
            tokio::select! {
                failure = &mut serving => break failure.context("cannot serve HTTP"),
                _ = terminate.recv() => break Ok(()),
                _ = interrupt.recv() => break Ok(()),
                _ = hang_up.recv() => machine.begin_round(),
                () = machine.go_round() => {}
            }
        };
        machine.stop().await;
        ending
    })
}

struct Machine {
    launch: Arc<Launch>,
    /// The file as it last was right.
    config: watch::Sender<Arc<MachineConfig>>,
    file: PathBuf,
    seen: FileVersion,
    accepted: Accepted,
    listening: Listening,
    keepers: BTreeMap<NodeId, Keeper>,
    /// Nodes whose processes have been told to stop. None starts again before that one is gone.
    stopping: BTreeMap<NodeId, JoinHandle<()>>,
    round: Round,
}

/// A restart of all the nodes in turn.
#[derive(Default)]
struct Round {
    /// The one that must be healthy before the next is stopped.
    awaited: Option<NodeId>,
    waiting: VecDeque<NodeId>,
}

impl Machine {
    fn follow_file(&mut self) {
        let now = version(&self.file);
        if std::mem::replace(&mut self.seen, now) != now
            && let Err(error) = self.reread()
        {
            tracing::warn!("kept the old configuration: {error:#}");
        }
    }

    fn reread(&mut self) -> anyhow::Result<()> {
        let ((new, text), old) = (MachineConfig::read_with_text(&self.file)?, self.config.borrow().clone());
        ensure!(new.any_node().venue == old.any_node().venue, "the file is that of another venue");
        ensure!(new.host == old.host, "the file is that of {}, and this is {}", new.host, old.host);
        self.accepted.replace(&text)?;
        self.config.send_replace(Arc::new(new));
        Ok(())
    }

    /// Stops the nodes that have left the file, and starts those in it that do not run.
    fn match_nodes(&mut self) {
        let config = self.config.borrow().clone();
        for (id, keeper) in self.keepers.extract_if(.., |id, _| !config.nodes.contains_key(id)) {
            tracing::info!(node = %id, "stopping a node that has left the file; its folder stays");
            self.stopping.insert(id, keeper.stop());
        }
        self.stopping.retain(|_, task| !task.is_finished());
        for &id in config.nodes.keys().filter(|id| !self.stopping.contains_key(id)) {
            self.keepers
                .entry(id)
                .or_insert_with(|| Keeper::start(self.launch.clone(), id, self.listening.clone()));
        }
    }

    /// A node that an earlier round still waits for goes first, as this may be its cure.
    fn begin_round(&mut self) {
        let first = self.round.awaited.take();
        let others = self.keepers.keys().copied().filter(|&id| Some(id) != first);
        self.round.waiting = first.into_iter().chain(others).collect();
    }

    /// Lets a moment pass, and restarts the next node if its turn has come.
    async fn go_round(&mut self) {
        sleep(POLL_PERIOD).await;
        let awaited = self.round.awaited.and_then(|id| self.config.borrow().nodes.get(&id).cloned());
        if let Some(config) = awaited {
            if self.stopping.contains_key(&config.name) || !health::is_healthy(config, &self.listening).await
            {
                return;
            } else if self.round.waiting.is_empty() {
                tracing::info!("every node has restarted");
            }
        }
        self.round.awaited = self.round.waiting.pop_front();
        if let Some((id, keeper)) = self.round.awaited.and_then(|id| self.keepers.remove_entry(&id)) {
            tracing::info!(node = %id, "restarting a node, and waiting until it is healthy");
            self.stopping.insert(id, keeper.stop());
        }
    }

    /// The gateways go first, since they may need the others to answer what they have taken.
    async fn stop(mut self) {
        for is_last in [false, true] {
            let due = self.keepers.extract_if(.., |id, _| is_last || id.role == Role::Gateway);
            self.stopping.extend(due.map(|(id, keeper)| (id, keeper.stop())));
            while let Some((_, task)) = self.stopping.pop_first() {
                _ = task.await;
            }
        }
    }
}
