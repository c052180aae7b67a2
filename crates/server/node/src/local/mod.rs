//! A whole cluster on this machine, each node its own process. `keelhaul up` and `demo` are built
//! on it, and so are the tests.
//!
//! Beside its [`Plan`], the cluster's folder has `data/NAME/`, `logs/NAME.log` and `run/NAME.lock`.

mod ports;
mod reaper;
mod shape;

use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use keelhaul_disk::or_missing;
use keelhaul_manifest::Manifest;
use keelhaul_protocol::{NodeId, Role, Topology};
use keelhaul_replicated_log::operator::Refusal;
use keelhaul_runtime::Faults;
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    Options, Plan,
    config::is_loopback,
    files::{POLL_PERIOD, lock_folder},
    plan::{Endpoint, PlanLock, free_name},
    probe, starting,
};
use ports::Ports;
use reaper::{LOCKS_FOLDER, Reaper};
pub use reaper::{hold_lock, interrupt_flag, reap};

/// Enough to load a large checkpoint on a busy machine.
const READY_TIMEOUT: Duration = Duration::from_secs(300);
/// Once the gateways take transactions, the other nodes get this long to be ready too.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(10);

/// A running cluster. Dropping it kills every node.
pub struct LocalCluster {
    program: PathBuf,
    dir: PathBuf,
    plan: Plan,
    children: BTreeMap<NodeId, Child>,
    interrupted: Arc<AtomicBool>,
    /// It is absent only while the cluster is stopped.
    reaper: Option<Reaper>,
    ports: Ports,
}

impl LocalCluster {
    /// Starts a cluster in `dir`, or resumes the one that is there, with the `keelhaul` at `program`.
    /// Returns once it takes transactions, and `cluster.json` is written.
    pub fn start(program: &Path, dir: &Path, options: Options) -> anyhow::Result<Self> {
        let folder_lock = lock_folder(dir)?;
        let (program, dir) = (std::path::absolute(program)?, fs::canonicalize(dir)?);
        let mut plan_lock = PlanLock::in_locked_folder(&dir)?;
        let mut plan = Plan::open(&dir)?;
        let is_local = plan.endpoints().values().all(|place| is_loopback(&place.host));
        ensure!(is_local, "{} holds a cluster for other machines; use another folder", dir.display());
        for id in plan.nodes(Role::Sequencer) {
            crate::process::DataDir::ensure_switched(
                &dir.join(format!("data/{id}")),
                &plan.config(id),
                dir.display(),
            )?;
        }
        or_missing(fs::remove_file(plan.manifest_path()))?;
        reaper::kill_all(&dir);
        let mut ports = Ports::new(options.base_port.or(plan.base_port));
        let store_before = plan.store();
        options.apply(&mut plan, &mut ports)?;
        plan.take_up_store(&store_before, &options)?;
        // `recover` asks for these, if the plan is older than they are.
        let mends_plan = options.publish.is_some() || options.store.is_some() || options.mirrors.is_some();
        crate::recovery::ensure_store_is_ours(&plan, || {
            if mends_plan { plan_lock.write(&plan) } else { Ok(()) }
        })?;
        plan.leave_stores()?;
        plan_lock.write(&plan)?;
        for folder in ["logs", LOCKS_FOLDER] {
            fs::create_dir_all(dir.join(folder))?;
        }
        let reaper = Some(Reaper::start(&program, &dir, folder_lock)?);
        let (children, interrupted) = (BTreeMap::new(), options.interrupted);
        let mut cluster = Self { program, dir, plan, children, interrupted, reaper, ports };
        for id in cluster.nodes() {
            cluster.spawn(id)?;
        }
        cluster.start_logs()?;
        cluster.dismiss_leavers(plan_lock)?;
        let (gateways, others): (Vec<_>, _) =
            cluster.nodes().into_iter().partition(|id| id.role == Role::Gateway);
        cluster.wait_until_ready(&gateways)?;
        cluster.wait_for(&others, STRAGGLER_TIMEOUT)?;
        cluster.publish()?;
        Ok(cluster)
    }

    /// Every node, running or not.
    pub fn nodes(&self) -> Vec<NodeId> {
        self.plan.endpoints().into_keys().collect()
    }

    /// What every node knows about the cluster.
    pub fn topology(&self) -> Topology {
        self.plan.config(self.nodes()[0]).topology()
    }

    /// What `cluster.json` holds.
    pub fn manifest(&self) -> Manifest {
        let mut manifest = self.plan.manifest();
        let staying = self.nodes().into_iter().filter(|id| !self.plan.leaving().contains(id));
        for (entry, id) in manifest.nodes.iter_mut().zip(staying) {
            entry.pid = self.pid(id).map(|pid| pid.as_raw_pid().cast_unsigned());
            entry.data_dir = self.data_dir(id);
            entry.command = self.command(id);
        }
        manifest
    }

    /// What the venue shows to the base ledger's HTTP port.
    pub fn ledger_token(&self) -> &str {
        self.plan.ledger_token()
    }

    /// The stores that the venue has moved from, and that have refused their marks.
    pub fn unmarked_stores(&self) -> &[String] {
        self.plan.unmarked_stores()
    }

    /// Where `cluster.json` is.
    pub fn manifest_path(&self) -> PathBuf {
        self.plan.manifest_path()
    }

    /// Where a node keeps its files.
    pub fn data_dir(&self, id: NodeId) -> PathBuf {
        self.dir.join(format!("data/{id}"))
    }

    /// Where a node writes its log.
    pub fn log_path(&self, id: NodeId) -> PathBuf {
        self.dir.join(format!("logs/{id}.log"))
    }

    /// Whether a node has caught up and does its job.
    pub fn is_ready(&self, id: NodeId) -> bool {
        probe::get(&self.plan.config(id), "/health").is_ok()
    }

    /// One of a node's metrics, without the `keelhaul_` that begins its name.
    pub fn metric(&self, id: NodeId, name: &str) -> Option<f64> {
        let (page, series) =
            (probe::get(&self.plan.config(id), "/metrics").ok()?, format!("keelhaul_{name}{{"));
        page.lines().find(|line| line.starts_with(&series))?.rsplit(' ').next()?.parse().ok()
    }

    /// Waits for these nodes to be ready. It fails if any node ends by itself meanwhile.
    pub fn wait_until_ready(&mut self, nodes: &[NodeId]) -> anyhow::Result<()> {
        match self.wait_for(nodes, READY_TIMEOUT)? {
            Some(id) => bail!("{id} did not become ready; see {}", self.log_path(id).display()),
            None => Ok(()),
        }
    }

    /// The nodes that have ended since the last call, other than through [`kill`](Self::kill).
    pub fn ended(&mut self) -> Vec<(NodeId, ExitStatus)> {
        let status = |(&id, child): (&NodeId, &mut Child)| Some((id, child.try_wait().ok()??));
        let ended: Vec<_> = self.children.iter_mut().filter_map(status).collect();
        self.children.retain(|id, _| ended.iter().all(|(gone, _)| gone != id));
        ended
    }

    /// Kills a node as a crash would, if it is running, and waits until it is gone.
    pub fn kill(&mut self, id: NodeId) -> anyhow::Result<()> {
        if let Some(mut child) = self.children.remove(&id) {
            child.kill()?;
            child.wait()?;
        }
        reaper::kill(&[self.lock_path(id)]);
        Ok(())
    }

    /// Freezes a node.
    pub fn pause(&self, id: NodeId) -> anyhow::Result<()> {
        self.signal(id, Signal::STOP)
    }

    /// Lets a frozen node go on.
    pub fn resume(&self, id: NodeId) -> anyhow::Result<()> {
        self.signal(id, Signal::CONT)
    }

    /// Kills a node if it is running, and starts it again, without waiting for it to be ready.
    pub fn restart(&mut self, id: NodeId) -> anyhow::Result<()> {
        ensure!(self.nodes().contains(&id), "there is no {id}");
        self.kill(id)?;
        self.spawn(id)?;
        self.publish()
    }

    /// Kills a node if it is running, and deletes its files.
    pub fn wipe(&mut self, id: NodeId) -> anyhow::Result<()> {
        self.kill(id)?;
        Ok(or_missing(fs::remove_dir_all(self.data_dir(id)))?)
    }

    /// Kills every node and lets go of the folder, calls `work` with the program and the folder, and starts the
    /// nodes again on the same ports, without waiting for them to be ready.
    pub fn stop_for(&mut self, work: impl FnOnce(&Path, &Path) -> anyhow::Result<()>) -> anyhow::Result<()> {
        self.nodes().into_iter().try_for_each(|id| self.kill(id))?;
        self.reaper = None;
        work(&self.program, &self.dir)?;
        self.reaper = Some(Reaper::start(&self.program, &self.dir, lock_folder(&self.dir)?)?);
        self.plan = Plan::open(&self.dir)?;
        self.nodes().into_iter().try_for_each(|id| self.spawn(id))?;
        self.publish()
    }

    /// Starts one more node of a role, which may be any but archive.
    pub fn add(&mut self, role: Role) -> anyhow::Result<NodeId> {
        let id = free_name(&self.plan.endpoints(), role)?;
        self.replace(id).map(|()| id)
    }

    /// Puts a node of the same name, with an empty disk, at a new address.
    pub fn replace(&mut self, id: NodeId) -> anyhow::Result<()> {
        let (lock, mut endpoints) = (self.lock_plan()?, self.plan.endpoints());
        endpoints.insert(id, self.ports.claim(None)?);
        self.replan(lock, endpoints)?;
        self.wipe(id)?;
        self.restart(id)
    }

    /// Takes a node out of the cluster for good.
    pub fn remove(&mut self, id: NodeId) -> anyhow::Result<()> {
        let (lock, mut endpoints) = (self.lock_plan()?, self.plan.endpoints());
        endpoints.remove(&id);
        self.replan(lock, endpoints)?;
        self.wipe(id)?;
        self.publish()
    }

    /// Has every node inject these faults into its messages, from within a fraction of a second. The default heals.
    pub fn set_faults(&mut self, faults: Faults) -> anyhow::Result<()> {
        let mut lock = self.lock_plan()?;
        self.plan.faults = faults;
        lock.write(&self.plan)
    }

    /// Locks the plan and reads it again. It outwaits a slow command, since to fail would stop a venue that serves.
    fn lock_plan(&mut self) -> anyhow::Result<PlanLock> {
        let deadline = Instant::now() + READY_TIMEOUT;
        let lock = loop {
            match PlanLock::in_locked_folder(&self.dir) {
                Err(_) if Instant::now() < deadline && !self.interrupted.load(Ordering::Relaxed) => {
                    thread::sleep(POLL_PERIOD);
                }
                lock => break lock?,
            }
        };
        self.reread_plan().map(|()| lock)
    }

    /// Takes up what a command such as `rotate` has changed while the cluster ran.
    fn reread_plan(&mut self) -> anyhow::Result<()> {
        if !self.plan.is_new() {
            let faults = self.plan.faults.clone();
            self.plan = Plan::open_existing(&self.dir)?;
            self.plan.faults = faults;
        }
        Ok(())
    }

    fn replan(&mut self, mut lock: PlanLock, endpoints: BTreeMap<NodeId, Endpoint>) -> anyhow::Result<()> {
        let mut plan = self.plan.clone();
        plan.place(endpoints, Vec::new())?;
        lock.write(&plan)?;
        self.plan = plan;
        Ok(())
    }

    fn publish(&mut self) -> anyhow::Result<()> {
        let _lock = self.lock_plan()?;
        self.plan.write_manifest(&self.manifest())
    }

    fn lock_path(&self, id: NodeId) -> PathBuf {
        self.dir.join(format!("{LOCKS_FOLDER}/{id}.lock"))
    }

    fn pid(&self, id: NodeId) -> Option<Pid> {
        reaper::holder(&self.lock_path(id)).or_else(|| self.children.get(&id).map(Pid::from_child))
    }

    fn signal(&self, id: NodeId, signal: Signal) -> anyhow::Result<()> {
        Ok(kill_process(self.pid(id).with_context(|| format!("{id} is not running"))?, signal)?)
    }

    fn command(&self, id: NodeId) -> Vec<String> {
        let paths = [
            ("--config", self.plan.config_path(id)),
            ("--data-dir", self.data_dir(id)),
            ("--log-file", self.log_path(id)),
            ("--lock-file", self.lock_path(id)),
        ];
        let flags = paths.iter().flat_map(|(flag, path)| [(*flag).into(), path.to_string_lossy()]);
        [self.program.to_string_lossy(), "node".into()].into_iter().chain(flags).map(String::from).collect()
    }

    fn spawn(&mut self, id: NodeId) -> anyhow::Result<()> {
        let log = File::options().create(true).append(true).open(self.log_path(id))?;
        let mut command = Command::new(&self.program);
        let reaper = self.reaper.as_ref().context("the cluster is stopped")?;
        command.args(&self.command(id)[1..]).process_group(reaper.group());
        let child = command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).spawn();
        self.children.insert(id, child.with_context(|| format!("cannot start {id}"))?);
        Ok(())
    }

    /// Bootstraps the cluster if it is new, and waits until its logs have started. It fails at once if they never will.
    fn start_logs(&mut self) -> anyhow::Result<()> {
        let (deadline, mut is_bootstrapped) = (Instant::now() + READY_TIMEOUT, false);
        while self.plan.awaits_bootstrap() {
            match starting::bootstrap_orders(&self.plan) {
                Ok(orders) => {
                    starting::give(&self.plan, &orders)?;
                    is_bootstrapped = true;
                }
                Err(Refusal::NotYet(_)) if Instant::now() < deadline => {
                    self.pause_a_moment("it was bootstrapped")?;
                    continue;
                }
                Err(Refusal::NotYet(reason)) => bail!("cannot bootstrap: {reason}"),
                // An earlier `up` got further than it could note.
                Err(Refusal::Never(_)) => {}
            }
            self.plan.mark_begun()?;
        }
        // All nodes have this machine's clock, and whoever starts them vouches for it, however long they were stopped.
        let go_on = |plan: &Plan| starting::have_started(plan).and_then(|()| starting::confirm_clocks(plan));
        while !is_bootstrapped && let Err(refusal) = go_on(&self.plan) {
            match refusal {
                Refusal::NotYet(_) if Instant::now() < deadline => self.pause_a_moment("it had started")?,
                Refusal::NotYet(reason) | Refusal::Never(reason) => bail!(reason),
            }
        }
        Ok(())
    }

    /// Waits until the logs have let go of the replicas that are leaving, and takes those out of the cluster.
    fn dismiss_leavers(&mut self, lock: PlanLock) -> anyhow::Result<()> {
        let (deadline, leaving) = (Instant::now() + READY_TIMEOUT, self.plan.leaving().to_vec());
        if leaving.is_empty() {
            return Ok(());
        }
        while starting::have_left(&self.plan) != leaving {
            ensure!(
                Instant::now() < deadline,
                "the logs still need {}; see {}",
                leaving[0],
                self.log_path(leaving[0]).display()
            );
            self.pause_a_moment("the number of replicas had changed")?;
        }
        leaving.iter().try_for_each(|&id| self.kill(id))?;
        self.replan(lock, self.plan.endpoints().into_iter().filter(|(id, _)| !leaving.contains(id)).collect())
    }

    /// Returns a node that was still not ready when the time was up.
    fn wait_for(&mut self, nodes: &[NodeId], time_max: Duration) -> anyhow::Result<Option<NodeId>> {
        let deadline = Instant::now() + time_max;
        for &id in nodes {
            while self.nodes().contains(&id) && !self.is_ready(id) {
                self.pause_a_moment(&format!("{id} was ready"))?;
                // After a rotation, only the new certificates reach the node.
                self.reread_plan()?;
                if Instant::now() > deadline {
                    return Ok(Some(id));
                }
            }
        }
        Ok(None)
    }

    /// Sleeps between two looks at a condition. It fails if a signal has come, or a node has ended by itself.
    fn pause_a_moment(&mut self, awaited: &str) -> anyhow::Result<()> {
        ensure!(!self.interrupted.load(Ordering::Relaxed), "interrupted before {awaited}");
        if let Some((id, status)) = self.ended().pop() {
            let log = fs::read_to_string(self.log_path(id)).unwrap_or_default();
            let last_line = log.lines().last().unwrap_or_default().trim_start_matches("keelhaul: ");
            bail!("{id} ended with {status}: {last_line} (see {})", self.log_path(id).display());
        }
        thread::sleep(POLL_PERIOD);
        Ok(())
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        // All are frozen first, so that none lives to see the others go, and holds an election.
        self.children.keys().for_each(|&id| _ = self.pause(id));
        self.children.values_mut().for_each(|child| _ = child.kill());
        self.children.values_mut().for_each(|child| _ = child.wait());
    }
}
