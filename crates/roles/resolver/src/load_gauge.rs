//! How much of its work the node's thread gives away. That never changes a result.
//!
//! Work that is handed over costs more, and waits whenever a worker has no core. So the thread keeps all that it has time
//! for. It goes by its own processor time, and not by its backlog: a thread that is behind for want of a core would only
//! lose more of them to its workers. journal/sharing-only-when-full.md has the figures.

use std::{ops::Range, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_protocol::{Io, Time};

use crate::Settings;

const WINDOW: Duration = Duration::from_millis(25);
/// It takes so many quiet windows in a row to end a load. A stall of the log or the executors is shorter.
const QUIET_WINDOWS: u32 = 8;
/// The thread gives more away once it has run for more than these shares of so many windows in a row. It takes some back
/// once it has run for less, by when it has time for that too.
const SHARES: Range<f64> = 0.5..0.85;
const FULL_WINDOWS: u32 = 3;
/// With cores to spare it does so sooner, since heavy traffic comes in lumps, and queues at a thread that is half full.
const EAGER_SHARES: Range<f64> = 0.25..0.5;
const EAGER_CORES_MIN: usize = 8;
/// With fewer cores, work is shared out only under a backlog, since handing it over costs more than they can spare.
const SHARING_CORES_MIN: usize = 4;
/// On four, a split book is a sixth faster for nearly three times the processor time.
const SPLITTING_CORES_MIN: usize = 6;

/// In the order of what they cost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Help {
    /// Workers help only with a backlog.
    #[default]
    None,
    /// They decode, admit, pack and publish.
    Stages,
    /// They execute too, on a split book.
    Runners,
}

pub(crate) struct LoadGauge {
    /// When the window began, and the thread's processor time and what had been sequenced by then.
    began: (Time, Time, Seq),
    traffic: Traffic,
    strain: Strain,
    cores: usize,
}

impl LoadGauge {
    pub fn new(settings: &Settings, cores: usize) -> Self {
        let (least, most) = match cores {
            _ if settings.sharded_bytes_min == 0 => (Help::Runners, Help::Runners),
            SPLITTING_CORES_MIN.. => (Help::None, Help::Runners),
            _ => (Help::None, Help::Stages),
        };
        Self {
            began: Default::default(),
            traffic: Traffic { limit: settings.parallel_transactions_min, ..Traffic::default() },
            strain: Strain { help: least, least, most, ..Strain::default() },
            cores,
        }
    }

    /// It must be called in every turn.
    pub fn note(&mut self, sequenced: Seq, now: Time, io: &dyn Io) {
        let (since, ran_before, before) = self.began;
        if now >= since + WINDOW {
            let (ran, windows) = (io.processor_time(), (now - since).div_duration_f64(WINDOW));
            let transactions = sequenced.0.saturating_sub(before.0) as f64 / windows;
            self.end_window(transactions, ran.saturating_sub(ran_before).div_duration_f64(now - since));
            self.began = (now, ran, sequenced);
        }
    }

    fn end_window(&mut self, transactions: f64, share: f64) {
        self.traffic.note(transactions);
        let is_eager = self.cores >= EAGER_CORES_MIN && self.traffic.is_heavy();
        self.strain.note(share, if is_eager { EAGER_SHARES } else { SHARES });
    }

    /// Whether the stages are shared out, however little waits. Light traffic fills the thread only with small turns or rules.
    pub fn is_busy(&self) -> bool {
        self.cores >= SHARING_CORES_MIN && self.traffic.is_heavy() && self.strain.help >= Help::Stages
    }

    pub fn may_split(&self) -> bool {
        self.strain.help == Help::Runners
    }
}

/// Traffic is heavy once windows bring more than `limit` transactions in the mean, until they bring under two thirds of that.
#[derive(Default)]
struct Traffic {
    limit: usize,
    /// As a share of the limit, over the last few windows.
    mean: f64,
    heavy_windows_left: u32,
}

impl Traffic {
    fn note(&mut self, transactions: f64) {
        // One large request is no load.
        self.mean = self.mean.midpoint((transactions / self.limit.max(1) as f64).min(1.5));
        let is_over = self.mean > if self.is_heavy() { 0.667 } else { 1.0 };
        self.heavy_windows_left =
            if is_over { QUIET_WINDOWS } else { self.heavy_windows_left.saturating_sub(1) };
    }

    fn is_heavy(&self) -> bool {
        self.heavy_windows_left > 0
    }
}

/// The help that the thread has shown that it needs.
#[derive(Default)]
struct Strain {
    help: Help,
    least: Help,
    most: Help,
    full_windows: u32,
    slack_windows: u32,
}

impl Strain {
    /// Takes the share of a window for which the thread ran.
    fn note(&mut self, share: f64, usual: Range<f64>) {
        self.full_windows = if share > usual.end { self.full_windows + 1 } else { 0 };
        self.slack_windows = if share < usual.start { self.slack_windows + 1 } else { 0 };
        let help = match (self.full_windows, self.slack_windows, self.help) {
            (FULL_WINDOWS, _, Help::None) | (_, QUIET_WINDOWS, Help::Runners) => Help::Stages,
            (FULL_WINDOWS, ..) => Help::Runners,
            (_, QUIET_WINDOWS, _) => Help::None,
            _ => return,
        };
        (self.help, self.full_windows, self.slack_windows) = (help.clamp(self.least, self.most), 0, 0);
    }
}

#[test]
fn heavy_traffic_begins_quickly_outlasts_a_stall_and_ends() {
    let mut traffic = Traffic { limit: 100, ..Traffic::default() };
    let mut run = |windows: u32, each: u32| {
        let is_heavy_after = |_: &u32| {
            traffic.note(each.into());
            traffic.is_heavy()
        };
        (0..windows).filter(is_heavy_after).count()
    };
    assert_eq!([run(1, 100_000), run(9, 0), run(40, 90)], [0, 0, 0]);
    assert_eq!([run(10, 200), run(4, 0), run(40, 80), run(40, 50)], [10, 4, 40, 7]);
}

#[test]
fn a_thread_gets_help_step_by_step_while_it_is_full_and_gives_it_up_once_it_has_slack() {
    let help_after = |settings: Settings, cores, transactions| {
        let mut gauge = LoadGauge::new(&settings, cores);
        let loads = [
            (2, 1.0),
            (99, 0.4),
            (99, 0.8),
            (3, 1.0),
            (99, 0.7),
            (9, 1.0),
            (7, 0.0),
            (99, 0.6),
            (8, 0.4),
            (16, 0.2),
        ];
        loads.map(|(windows, share)| {
            (0..windows).for_each(|_| gauge.end_window(transactions, share));
            gauge.strain.help as u8
        })
    };
    let (usual, light, heavy) = (Settings::default(), 100.0, 10_000.0);
    assert_eq!(help_after(usual, 8, heavy), [0, 0, 2, 2, 2, 2, 2, 2, 2, 0]);
    assert_eq!(help_after(usual, 8, light), [0, 0, 0, 1, 1, 2, 2, 2, 1, 0]);
    assert_eq!(help_after(usual, 6, heavy), [0, 0, 0, 1, 1, 2, 2, 2, 1, 0]);
    assert_eq!(help_after(usual, 4, heavy), [0, 0, 0, 1, 1, 1, 1, 1, 0, 0]);
    assert_eq!(help_after(Settings { sharded_bytes_min: 0, ..usual }, 4, light), [2; 10]);
}
