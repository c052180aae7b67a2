//! What the machine did to a measurement: the time that its host stole, and what each process spent and waited.
//!
//! All of it comes from Linux's `/proc`. Elsewhere there is nothing to report.

use std::{
    collections::BTreeMap,
    fmt, fs,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use keelhaul_manifest::Manifest;
use serde::{Deserialize, Serialize};

/// The unit of times in a `stat` file, which is the same on every Linux.
const TICK_SECONDS: f64 = 0.01;

/// One machine, while a load was timed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Host {
    /// How long it was watched.
    pub seconds: f64,
    /// For each second, how long its cores together waited for the hypervisor.
    pub stolen_s: Vec<f64>,
    /// The load, and those of the cluster's nodes that run here.
    pub processes: BTreeMap<String, Process>,
}

/// What one process spent, in seconds. Waits are for a core, by threads that were ready to run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[expect(missing_docs, reason = "docs/internals/benchmarking.md defines each figure")]
pub struct Process {
    pub cpu_s: f64,
    pub waited_s: f64,
    pub busiest_thread: String,
    pub busiest_cpu_s: f64,
    pub busiest_waited_s: f64,
    pub peak_mib: u64,
}

#[derive(Clone, Copy, Default)]
struct Spent {
    cpu_s: f64,
    waited_s: f64,
}

/// The first and the latest reading of each process and thread, by its name and its folder in `/proc`.
#[derive(Default)]
struct Readings {
    by_task: BTreeMap<(String, PathBuf), Task>,
    peaks_mib: BTreeMap<String, u64>,
}

struct Task {
    /// `None` for a whole process, whose time includes that of threads which have ended.
    thread: Option<String>,
    first: Spent,
    latest: Spent,
}

impl Host {
    /// Watches for some seconds from `start`, or until it `is_over`. It looks once a second, to see what ends meanwhile.
    pub fn watch(
        manifest: &Manifest,
        start: Instant,
        seconds: u64,
        is_over: impl Fn() -> bool,
    ) -> Option<Self> {
        let (mut readings, mut stolen) = (Readings::default(), vec![]);
        thread::sleep(start.saturating_duration_since(Instant::now()));
        let began = Instant::now();
        for second in 0..=seconds {
            thread::sleep((start + Duration::from_secs(second)).saturating_duration_since(Instant::now()));
            stolen.push(stolen_ticks()?);
            processes(manifest).for_each(|(name, folder)| readings.read(&name, &folder, second == 0));
            if is_over() {
                break;
            }
        }
        let stolen_s = stolen.windows(2).map(|pair| (pair[1] - pair[0]) * TICK_SECONDS).collect();
        Some(Self { seconds: began.elapsed().as_secs_f64(), stolen_s, processes: readings.sum_up() })
    }
}

impl Readings {
    fn read(&mut self, name: &str, process: &Path, is_first: bool) {
        let mut note = |folder: PathBuf, thread: &dyn Fn() -> Option<String>, latest: Spent| {
            // What has begun since the first reading counts from nothing.
            let first = if is_first { latest } else { Spent::default() };
            let task = self.by_task.entry((name.to_owned(), folder));
            task.or_insert_with(|| Task { thread: thread(), first, latest }).latest = latest;
        };
        let stat = text(&process.join("stat"));
        if let Some((_, fields)) = stat.rsplit_once(')') {
            let ticks: f64 = fields.split_whitespace().skip(11).take(2).flat_map(str::parse::<f64>).sum();
            note(process.to_owned(), &|| None, Spent { cpu_s: ticks * TICK_SECONDS, waited_s: 0.0 });
        }
        for task in entries(&process.join("task")) {
            let nanos: Vec<f64> = text(&task.join("schedstat")).split(' ').flat_map(str::parse).collect();
            let thread = || match task.file_name() == process.file_name() {
                true => Some("main".to_owned()),
                false => Some(text(&task.join("comm")).trim().to_owned()),
            };
            if let [ran, waited, ..] = nanos[..] {
                note(task.clone(), &thread, Spent { cpu_s: ran / 1e9, waited_s: waited / 1e9 });
            }
        }
        let status = text(&process.join("status"));
        let kib = status.split("VmHWM:").nth(1).and_then(|rest| rest.split_whitespace().next()?.parse().ok());
        let peak = self.peaks_mib.entry(name.to_owned()).or_default();
        *peak = (*peak).max(kib.unwrap_or(0u64) >> 10);
    }

    fn sum_up(self) -> BTreeMap<String, Process> {
        let mut processes = BTreeMap::<_, Process>::new();
        for ((name, _), Task { thread, first, latest }) in self.by_task {
            let (cpu_s, waited_s) = (latest.cpu_s - first.cpu_s, latest.waited_s - first.waited_s);
            let peak_mib = self.peaks_mib[&name];
            let process = processes.entry(name).or_insert(Process { peak_mib, ..Process::default() });
            process.waited_s += waited_s;
            match thread {
                None => process.cpu_s += cpu_s,
                Some(thread) if cpu_s > process.busiest_cpu_s => {
                    process.busiest_thread = thread;
                    (process.busiest_cpu_s, process.busiest_waited_s) = (cpu_s, waited_s);
                }
                Some(_) => {}
            }
        }
        processes
    }
}

/// Nodes are known by their arguments, as a pid in the manifest may be stale or of another machine.
fn processes(manifest: &Manifest) -> impl Iterator<Item = (String, PathBuf)> {
    let nodes = entries(Path::new("/proc")).filter_map(|folder| {
        folder.file_name()?.to_str()?.parse::<u32>().ok()?;
        let command = text(&folder.join("cmdline"));
        let arguments: Vec<_> = command.split('\0').skip(1).map(str::to_owned).collect();
        let is_it = |command: &[String]| command.len() > 1 && arguments.starts_with(&command[1..]);
        Some((manifest.nodes.iter().find(|node| is_it(&node.command))?.name.clone(), folder))
    });
    nodes.chain([("load".to_owned(), Path::new("/proc").join(std::process::id().to_string()))])
}

fn stolen_ticks() -> Option<f64> {
    text(Path::new("/proc/stat")).split_whitespace().nth(8)?.parse().ok()
}

/// Empty if its process has ended.
fn text(file: &Path) -> String {
    fs::read_to_string(file).unwrap_or_default()
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

impl fmt::Display for Host {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (stolen, worst) =
            self.stolen_s.iter().fold((0.0, 0.0), |(sum, max), &it| (sum + it, it.max(max)));
        write!(out, "{stolen:.2} s stolen in {:.0} s, and {worst:.2} in the worst second", self.seconds)?;
        write!(out, "; seconds waited for a core:")?;
        self.processes.iter().try_for_each(|(name, process)| write!(out, " {name} {:.2}", process.waited_s))
    }
}

#[test]
fn a_process_counts_from_its_first_reading_and_names_its_busiest_thread() {
    let process = tempfile::tempdir().unwrap();
    let write = |file: &str, text: &str| {
        let path = process.path().join(file);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, text)).unwrap();
    };
    let mut readings = Readings::default();
    write("stat", "7 (a) b) S 0 0 0 0 0 0 0 0 0 0 100 100 0");
    write("task/8/comm", "old\n");
    write("task/8/schedstat", "2000000000 1000000000 5\n");
    readings.read("node", process.path(), true);
    write("stat", "7 (a) b) S 0 0 0 0 0 0 0 0 0 0 300 200 0");
    write("task/8/schedstat", "3000000000 1500000000 9\n");
    write("task/9/comm", "new\n");
    write("task/9/schedstat", "2000000000 250000000 9\n");
    readings.read("node", process.path(), false);
    let Process { cpu_s, waited_s, busiest_thread, busiest_cpu_s, .. } = &readings.sum_up()["node"];
    assert_eq!((*cpu_s, *waited_s, busiest_thread.as_str(), *busiest_cpu_s), (3.0, 0.75, "new", 2.0));
}
