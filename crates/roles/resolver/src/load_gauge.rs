//! How much of its work the node's thread gives away. That never changes a result.
//!
//! Work that is handed over costs more, and waits whenever a worker has no core. So the thread keeps all that it has time
//! for. It goes by its own processor time, and not by its backlog: a thread that is behind for want of a core would only
//! lose more of them to its workers. journal/sharing-only-when-full.md has the figures.

use std::{ops::Range, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_protocol::{Io, Time};

use crate::{Settings, pipeline::Pipeline};

const WINDOW: Duration = Duration::from_millis(25);
/// It takes so many quiet windows in a row to end a load. A stall of the log or the executors is shorter.
const QUIET_WINDOWS: u32 = 8;
/// The thread gives work away once it has run for more than these shares of so many windows in a row. It takes that back
/// once it has run for less, by when it has time for that too.
const SHARES: Range<f64> = 0.5..0.85;
const FULL_WINDOWS: u32 = 3;
/// With cores to spare it does so sooner, since heavy traffic comes in lumps, and queues at a thread that is half full.
const EAGER_SHARES: Range<f64> = 0.25..0.5;
const EAGER_CORES_MIN: usize = 8;
/// With fewer cores, work is shared out only under a backlog, since handing it over costs more than they can spare.
const SHARING_CORES_MIN: usize = 4;

/// What the thread did in one window.
#[derive(Clone, Copy)]
pub(crate) struct Window {
    /// The share of the time for which it ran.
    pub share: f64,
    /// The transactions that it got through, for a window of the usual length.
    pub executed: f64,
    /// Whether it had shown before that it needs the workers.
    pub had_help: bool,
}

pub(crate) struct LoadGauge {
    /// When the window began, and the thread's processor time and what had been sequenced and executed by then.
    began: (Time, Time, [Seq; 2]),
    traffic: Traffic,
    strain: Strain,
    /// Tests get help whatever the thread's time.
    is_forced: bool,
    cores: usize,
}

impl LoadGauge {
    pub fn new(settings: &Settings, cores: usize) -> Self {
        Self {
            began: Default::default(),
            traffic: Traffic { limit: settings.parallel_transactions_min, ..Traffic::default() },
            strain: Strain::default(),
            is_forced: settings.sharded_bytes_min == 0,
            cores,
        }
    }

    /// It must be called in every turn, and gives the window that has ended, if one has.
    pub fn note(&mut self, pipeline: &Pipeline, now: Time, io: &dyn Io) -> Option<Window> {
        let (since, ran_before, before) = self.began;
        if now < since + WINDOW {
            return None;
        }
        self.began = (now, io.processor_time(), [pipeline.sequenced(), pipeline.executed()]);
        let ((_, ran, seqs), windows) = (self.began, (now - since).div_duration_f64(WINDOW));
        let [sequenced, executed] = [0, 1].map(|it| seqs[it].0.saturating_sub(before[it].0) as f64 / windows);
        let share = ran.saturating_sub(ran_before).div_duration_f64(now - since);
        let window = Window { share, executed, had_help: self.strain.needs_help };
        self.end_window(sequenced, share);
        Some(window)
    }

    fn end_window(&mut self, transactions: f64, share: f64) {
        self.traffic.note(transactions);
        let is_eager = self.cores >= EAGER_CORES_MIN && self.traffic.is_heavy();
        self.strain.note(share, if is_eager { EAGER_SHARES } else { SHARES });
    }

    /// Whether the stages are shared out, however little waits. Light traffic fills the thread only with small turns or rules.
    pub fn is_busy(&self) -> bool {
        self.cores >= SHARING_CORES_MIN
            && self.traffic.is_heavy()
            && (self.strain.needs_help || self.is_forced)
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

/// Whether the thread has shown that it needs the workers to decode, admit, pack and publish.
#[derive(Default)]
struct Strain {
    needs_help: bool,
    full_windows: u32,
    slack_windows: u32,
}

impl Strain {
    /// Takes the share of a window for which the thread ran.
    fn note(&mut self, share: f64, usual: Range<f64>) {
        self.full_windows = if share > usual.end { self.full_windows + 1 } else { 0 };
        self.slack_windows = if share < usual.start { self.slack_windows + 1 } else { 0 };
        self.needs_help =
            self.full_windows >= FULL_WINDOWS || self.needs_help && self.slack_windows < QUIET_WINDOWS;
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
fn a_thread_gets_help_while_it_is_full_and_gives_it_up_once_it_has_slack() {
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
            u8::from(gauge.strain.needs_help)
        })
    };
    let (usual, light, heavy) = (Settings::default(), 100.0, 10_000.0);
    assert_eq!(help_after(usual, 8, heavy), [0, 0, 1, 1, 1, 1, 1, 1, 1, 0]);
    assert_eq!(help_after(usual, 8, light), [0, 0, 0, 1, 1, 1, 1, 1, 0, 0]);
    assert_eq!(help_after(usual, 6, heavy), [0, 0, 0, 1, 1, 1, 1, 1, 0, 0]);
    for (settings, is_busy) in [(usual, false), (Settings { sharded_bytes_min: 0, ..usual }, true)] {
        let mut gauge = LoadGauge::new(&settings, 8);
        (0..99).for_each(|_| gauge.end_window(heavy, 0.0));
        assert_eq!(gauge.is_busy(), is_busy);
    }
}
