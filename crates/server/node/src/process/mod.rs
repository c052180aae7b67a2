//! One node's process. The role has a thread to itself, except that a gateway shares its port's. The main thread
//! accepts HTTP connections and watches the configuration file. Every role must survive a crash, so a signal simply ends it. Only a gateway, whose
//! clients would be left in doubt, and a replica, whose next start might have to wait, stop in good order on SIGTERM.

mod config_watcher;
pub(crate) mod data_dir;
#[cfg(target_os = "linux")]
mod kernel;
mod logging;
mod monitor;
mod operator_api;
mod roles;

use std::{
    io::Write,
    net::{SocketAddr, TcpListener},
    num::NonZero,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};

use anyhow::Context;
use axum::Router;
use keelhaul_http_server::{Budgets, Routes, Stopping};
use keelhaul_protocol::{Fatal, Io, Node, Role};
use keelhaul_runtime::{Handle, Runtime, Sockets};
use signal_hook::consts::{SIGINT, SIGTERM};
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::oneshot,
    time::{sleep, timeout},
};

use crate::{Config, ConfigFile, files::retry_until_released};
use config_watcher::ConfigWatcher;
pub(crate) use data_dir::DataDir;
pub use logging::{LogFormat, start_logging};
pub(crate) use monitor::VENUE_PATH;
pub(crate) use operator_api::{LEDGER_NAME_PATH, PATH as OPERATOR_PATH};

/// Rules run on the role's thread, to their full depth of frames. Untouched pages cost nothing.
const ROLE_STACK_BYTES: usize = 256 << 20;
/// A gateway serves connections on up to this many threads, which can keep its state machine's busy.
const GATEWAY_THREADS_MAX: usize = 6;
/// Each thread's wake-ups take about a twentieth of a core, which other busy nodes on its machine would miss.
const GATEWAY_SHARED_THREADS_MAX: usize = 4;
/// On up to so many cores its state machine shares the first, as hand-overs would cost more than a thread would gain.
const GATEWAY_FEW_CORES: usize = 4;
/// All the connections of a country's brokers may return to one gateway at once.
const GATEWAY_ANONYMOUS_CONNECTIONS: usize = 20_480;
/// A replica needs under two seconds to have a silent peer excused, unless a disk is slow or only some links are down.
const REPLICA_STOP_TIME_MAX: Duration = Duration::from_secs(5);
const REPLICA_STOP_POLL_PERIOD: Duration = Duration::from_millis(10);

/// Runs the node that a configuration file describes. It returns if the node fails, or has stopped in good order.
pub fn run(file: ConfigFile, data_dir: &Path) -> anyhow::Result<()> {
    let exits_on_sigterm = exit_on_signals()?;
    crate::files::keep_new_files_private();
    let config = file.read()?;
    #[cfg(target_os = "linux")]
    kernel::tune_for(config.name.role);
    if config.shares_machine_with(&[Role::Gateway, Role::Sequencer, Role::Resolver]) {
        keelhaul_disk::confine_background_work(&config.venue);
    }
    if let Err(error) = crate::files::allow_many_open_files() {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let data = DataDir::claim(data_dir, &config)?;
    data.keep_stamps();
    let has_machine = file.node.is_some();
    let watcher = ConfigWatcher::new(file, config.clone())?;
    roles::start(&Process {
        config,
        data,
        watcher,
        has_machine,
        exits_on_sigterm,
        stopping: Stopping::default(),
    })
}

/// Process 1, which a node is in a container, ignores every signal that it has no handler for.
/// The flag that this returns can be cleared, to leave SIGTERM to another handler.
fn exit_on_signals() -> std::io::Result<Arc<AtomicBool>> {
    let exits_on_sigterm = Arc::new(AtomicBool::new(true));
    for (signal, exits) in [(SIGINT, Arc::new(true.into())), (SIGTERM, exits_on_sigterm.clone())] {
        signal_hook::flag::register_conditional_shutdown(signal, 128 + signal, exits)?;
    }
    Ok(exits_on_sigterm)
}

type Stopped = oneshot::Sender<Result<(), Fatal>>;

/// All that a role needs from its process.
struct Process {
    watcher: ConfigWatcher,
    config: Config,
    data: DataDir,
    /// It waits to hear that the node has its ports.
    has_machine: bool,
    exits_on_sigterm: Arc<AtomicBool>,
    stopping: Stopping,
}

impl Process {
    /// Runs the node that `open` makes on its own thread, and serves what `api` makes of it and of every node's routes.
    fn host<N: Node + 'static, R: Routes>(
        &self,
        open: impl FnOnce() -> Result<N, Fatal> + Send + 'static,
        api: impl FnOnce(Handle<N>, Router) -> R,
    ) -> anyhow::Result<()> {
        self.serve(|runtime, stopped, handle, routes| {
            let role = thread::Builder::new().name(self.config.name.to_string()).stack_size(ROLE_STACK_BYTES);
            role.spawn(move || stopped.send(open().and_then(|node| runtime.run(node))))?;
            Ok(api(handle, routes.merge(monitor::venue_route(&self.config.venue))))
        })
    }

    /// Serves the routes that `start` gives, until the node that it has started stops.
    fn serve<N: Node + 'static, R: Routes>(
        &self,
        start: impl FnOnce(Runtime<N>, Stopped, Handle<N>, Router) -> std::io::Result<R>,
    ) -> anyhow::Result<()> {
        let (id, identity) = (self.config.name, self.watcher.identity());
        let (interface, port) = self.config.endpoint();
        let (peers, clients) = (listen((interface, port))?, listen((interface, self.config.http_port))?);
        if self.has_machine {
            writeln!(std::io::stdout())?;
        }
        let tls = || self.watcher.identity().tls.map(|tls| tls.public);
        let (runtime, handle) = Runtime::new(identity, self.config.cluster_view()?, peers, sockets(id.role))?;
        let (stopped, stop) = oneshot::channel();
        tracing::info!(node = %id, port, http_port = self.config.http_port, tls = tls().is_some(), "started");

        let budgets = budgets(&self.config)?;
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            if id.role == Role::Gateway {
                self.stop_in_order_on_sigterm()?;
            }
            let routes = start(runtime, stopped, handle.clone(), monitor::routes(id, handle.clone()))?;
            tokio::select! {
                failure = stop => failure.context("the role panicked")?.with_context(|| format!("{id} stopped")),
                failure = keelhaul_http_server::serve(clients, tls, routes, budgets, self.stopping.clone()) => failure.context("cannot serve HTTP"),
                () = self.watcher.follow(&handle) => Ok(()),
            }
        })
    }

    fn stop_in_order_on_sigterm(&self) -> std::io::Result<()> {
        let (mut sigterm, stopping) = (signal(SignalKind::terminate())?, self.stopping.clone());
        self.exits_on_sigterm.store(false, Ordering::SeqCst);
        tokio::spawn(async move {
            sigterm.recv().await;
            tracing::info!("stopping on SIGTERM: taking nothing new");
            stopping.cancel();
        });
        Ok(())
    }

    /// Has SIGTERM end a replica's process only once `prepare` says that it may.
    fn prepare_on_sigterm<N: Node + 'static>(
        &self,
        handle: Handle<N>,
        prepare: fn(&mut N, &mut dyn Io) -> bool,
    ) {
        let Ok(mut sigterm) = signal(SignalKind::terminate()) else { return };
        self.exits_on_sigterm.store(false, Ordering::SeqCst);
        tokio::spawn(async move {
            sigterm.recv().await;
            tracing::info!("stopping on SIGTERM");
            let prepared = async {
                while handle.call(prepare).await == Ok(false) {
                    sleep(REPLICA_STOP_POLL_PERIOD).await;
                }
            };
            if timeout(REPLICA_STOP_TIME_MAX, prepared).await.is_err() {
                tracing::warn!("a silent replica was not excused in time, so the next start may wait for it");
            }
            signal_hook::low_level::exit(128 + SIGTERM)
        });
    }
}

fn budgets(config: &Config) -> anyhow::Result<Budgets> {
    let usual = Budgets { files: crate::files::files_for_clients()?, ..Budgets::default() };
    let is_resident_alone = cores() > GATEWAY_FEW_CORES;
    let has_neighbours = config.shares_machine_with(&[Role::Gateway, Role::Resolver, Role::Executor]);
    let threads_max = if has_neighbours { GATEWAY_SHARED_THREADS_MAX } else { GATEWAY_THREADS_MAX };
    let gateways = Budgets {
        threads: (cores() - usize::from(is_resident_alone)).min(threads_max),
        is_resident_alone,
        anonymous_connections: GATEWAY_ANONYMOUS_CONNECTIONS,
        #[cfg(target_os = "linux")]
        note_owners: kernel::allow_huge_pages_for_many_brokers,
        ..usual
    };
    Ok(if config.name.role == Role::Gateway { gateways } else { usual })
}

pub(crate) fn listen(address: impl Into<SocketAddr>) -> anyhow::Result<TcpListener> {
    let address = address.into();
    let bind = || {
        let socket =
            socket2::Socket::new(socket2::Domain::for_address(address), socket2::Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        if address.is_ipv6() {
            // Otherwise a setting of the system's decides whether `::` takes IPv4 too.
            socket.set_only_v6(false)?;
        }
        socket.bind(&address.into())?;
        // The system cuts this down to its own limit, which is well above the standard library's 128.
        socket.listen(i32::MAX).map(|()| socket.into())
    };
    retry_until_released(bind).with_context(|| format!("cannot listen on {address}"))
}

/// Every transaction's writes pass through one resolver's thread and every archive's, so those get help.
fn sockets(role: Role) -> Sockets {
    let is_busy = matches!(role, Role::Resolver | Role::Archive);
    // A second thread raises the highest rate, but on a few shared cores each hand-over waits for one.
    if is_busy && cores() > 4 { Sockets::IoThread } else { Sockets::Inline }
}

fn cores() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get)
}

#[test]
fn a_node_knows_whether_it_shares_its_machine_with_a_resolver() {
    let dir = tempfile::TempDir::new().unwrap();
    let (machines, store) = (dir.path().join("machines"), format!("file://{}/store", dir.path().display()));
    std::fs::write(&machines, "a.test gateway sequencer resolver executor\nb.test archive poster ledger")
        .unwrap();
    let options = crate::Options { store: store.parse().ok(), ..Default::default() };
    let plan = crate::init(&machines, &dir.path().join("venue"), &options).unwrap();
    let shares = ["executor-0", "archive-0", "resolver-0"].map(|name| {
        let config = crate::Config::read(&plan.config_path(name.parse().unwrap())).unwrap();
        config.shares_machine_with(&[Role::Resolver])
    });
    assert_eq!(shares, [true, false, false]);
}

#[test]
fn a_node_that_is_listed_by_name_takes_connections_of_both_families() {
    let (dir, roles) =
        (tempfile::TempDir::new().unwrap(), "gateway sequencer resolver executor archive poster ledger");
    let (machines, store) = (dir.path().join("machines"), format!("file://{}/store", dir.path().display()));
    std::fs::write(&machines, format!("venue.test {roles}")).unwrap();
    let options = crate::Options { store: store.parse().ok(), ..Default::default() };
    let plan = crate::init(&machines, &dir.path().join("venue"), &options).unwrap();
    let config = crate::Config::read(&plan.config_path("gateway-0".parse().unwrap())).unwrap();
    let listener = listen((config.endpoint().0, 0)).unwrap();
    // Many containers have no IPv6.
    for host in ["127.0.0.1", "::1"].into_iter().filter(|&host| TcpListener::bind((host, 0)).is_ok()) {
        std::net::TcpStream::connect((host, listener.local_addr().unwrap().port())).unwrap();
    }
}
