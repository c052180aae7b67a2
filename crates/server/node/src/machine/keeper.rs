//! Keeps one node's process running.

use std::{
    collections::BTreeSet,
    path::PathBuf,
    process::{ExitStatus, Stdio},
    sync::Arc,
    time::{Duration, Instant},
};

use clap::ValueEnum;
use keelhaul_protocol::NodeId;
use rustix::process::{Pid, Signal, kill_process};
use tokio::{
    io::AsyncReadExt,
    process::{Child, Command},
    sync::{oneshot, watch},
    task::JoinHandle,
    time::{sleep, timeout},
};

use crate::LogFormat;

const PAUSE_MIN: Duration = Duration::from_millis(100);
/// A node that has run for this long starts again after the shortest pause.
const PAUSE_MAX: Duration = Duration::from_secs(30);
/// A gateway answers what it has taken within 20 s of SIGTERM. Only a node that is frozen needs longer.
const STOP_TIME_MAX: Duration = Duration::from_secs(25);

/// The nodes whose ports are held by the machine's own processes. At any other's, a stranger could answer.
pub(super) type Listening = watch::Sender<BTreeSet<NodeId>>;

/// How a machine's nodes are started.
pub struct Launch {
    /// The machine's file.
    pub config: PathBuf,
    /// Each node keeps its files in a folder of its name there.
    pub data_dir: PathBuf,
    /// How they write their logs, which all go to standard error.
    pub log_format: LogFormat,
}

impl Launch {
    fn spawn(&self, id: NodeId) -> std::io::Result<Child> {
        let format = self.log_format.to_possible_value().expect("every format has a name");
        // The program's path may by now lead to another release.
        let mut command = Command::new("/proc/self/exe");
        command.arg0("keelhaul").args(["node", "--name", &id.to_string()]);
        command.args(["--machine-pid", &std::process::id().to_string(), "--log-format", format.get_name()]);
        command.arg("--config").arg(&self.config).arg("--data-dir").arg(self.data_dir.join(id.to_string()));
        // A terminal's signals are for the machine, which stops its nodes in order.
        command.process_group(0).stdin(Stdio::null()).stdout(Stdio::piped()).kill_on_drop(true).spawn()
    }
}

/// Has this process killed when the machine's ends, however that happens.
pub fn end_with_machine(pid: i32) -> anyhow::Result<()> {
    #[cfg(target_os = "linux")]
    {
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
        // It would otherwise be listed as `exe`.
        rustix::thread::set_name(c"keelhaul")?;
    }
    anyhow::ensure!(rustix::process::getppid() == Pid::from_raw(pid.max(0)), "its machine has ended");
    Ok(())
}

pub(super) struct Keeper {
    stop: oneshot::Sender<()>,
    task: JoinHandle<()>,
}

impl Keeper {
    /// Call it on the main thread, since a node is killed when the thread that started it ends.
    pub fn start(launch: Arc<Launch>, id: NodeId, listening: Listening) -> Self {
        let (stop, stopped) = oneshot::channel();
        Self { stop, task: tokio::spawn(keep(launch, id, listening, stopped)) }
    }

    /// Tells the node to stop at once. The result is ready when its process is gone.
    pub fn stop(self) -> JoinHandle<()> {
        drop(self.stop);
        self.task
    }
}

async fn keep(launch: Arc<Launch>, id: NodeId, listening: Listening, mut stopped: oneshot::Receiver<()>) {
    let mut pause = Duration::ZERO;
    loop {
        let started = Instant::now();
        let ending = match launch.spawn(id) {
            Ok(mut child) => {
                let status = tokio::select! {
                    status = run(id, &mut child, &listening) => Some(status),
                    _ = &mut stopped => None,
                };
                listening.send_if_modified(|nodes| nodes.remove(&id));
                let Some(status) = status else { return end(id, child).await };
                status.map_or_else(|error| error.to_string(), |it| it.to_string())
            }
            Err(error) => format!("cannot start it: {error}"),
        };
        pause = next_pause(pause, started.elapsed());
        tracing::warn!(node = %id, ending, pause_ms = pause.as_millis() as u64, "a node has ended, and will start again");
        if timeout(pause, &mut stopped).await.is_ok() {
            return;
        }
    }
}

/// A node writes one byte to its standard output once it has its ports.
async fn run(id: NodeId, child: &mut Child, listening: &Listening) -> std::io::Result<ExitStatus> {
    if child.stdout.as_mut().expect("it is piped").read_u8().await.is_ok() {
        listening.send_if_modified(|nodes| nodes.insert(id));
    }
    child.wait().await
}

fn next_pause(last: Duration, lifetime: Duration) -> Duration {
    if lifetime >= PAUSE_MAX { PAUSE_MIN } else { (2 * last).clamp(PAUSE_MIN, PAUSE_MAX) }
}

async fn end(id: NodeId, mut child: Child) {
    if let Some(pid) = child.id().and_then(|pid| Pid::from_raw(pid.cast_signed())) {
        _ = kill_process(pid, Signal::TERM);
    }
    tokio::select! {
        _ = child.wait() => {}
        () = sleep(STOP_TIME_MAX) => {
            tracing::warn!(node = %id, "killing a node that does not stop");
            _ = child.kill().await;
        }
    }
}

#[test]
fn the_pause_doubles_up_to_its_limit_until_a_node_lasts() {
    let pauses = std::iter::successors(Some(Duration::ZERO), |&last| Some(next_pause(last, PAUSE_MIN)));
    let millis = Vec::from_iter(pauses.skip(1).take(11).map(|pause| pause.as_millis()));
    assert_eq!(millis, [100, 200, 400, 800, 1600, 3200, 6400, 12_800, 25_600, 30_000, 30_000]);
    assert_eq!(next_pause(PAUSE_MAX, PAUSE_MAX), PAUSE_MIN);
}
