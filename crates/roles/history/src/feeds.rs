//! Splitting the log by broker, for the gateways' feeds.
//!
//! One thread splits what is new. Feeds that are late have other threads, so that they hold up nobody.

mod directory;
mod splitter;

use std::{collections::VecDeque, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_disk::Worker;
use keelhaul_protocol::{
    Time,
    archive::LookupResult,
    history::{
        ExecutedBundle, Move,
        feed::{FeedPage, FeedQuery},
    },
};

use self::splitter::Splitter;
use crate::{Historian, readers::Asker};

/// To split fewer transactions is quicker than to wake the worker.
const INLINE_TRANSACTIONS: usize = 128;
/// One gateway fetches a page for those that are near the log's end, and one for those that are far from it.
const LATE_SPLITTERS: usize = 2;
/// A gateway has three questions open at most.
const WAITING_MAX: usize = 256;
const POLL_PERIOD: Duration = Duration::from_millis(1);

struct Question {
    asker: Asker,
    query: FeedQuery,
    bundles: Vec<ExecutedBundle>,
}

/// A splitter is absent while its worker has it.
type Station = (Worker<(Box<Splitter>, Asker, FeedPage)>, Option<Box<Splitter>>);

/// Questions of one kind, and those who answer them.
struct Lane {
    stations: Vec<Station>,
    waiting: VecDeque<Question>,
}

/// Answers the gateways' questions for their feeds.
pub struct Feeds {
    live: Lane,
    late: Lane,
}

impl Feeds {
    /// It has threads unless it `is_simulated`.
    pub fn new(is_simulated: bool) -> Self {
        let lane = |name, count| Lane {
            stations: (0..count).map(|_| (Worker::new(name, is_simulated), Some(Box::default()))).collect(),
            waiting: VecDeque::new(),
        };
        Self { live: lane("feed-splitter", 1), late: lane("late-splitter", LATE_SPLITTERS) }
    }

    /// Lines a question up, with consecutive bundles from the one that holds its first transaction on, if there is one.
    pub fn ask(&mut self, asker: Asker, query: FeedQuery, bundles: Vec<ExecutedBundle>) {
        let Lane { waiting, .. } = if query.is_late() { &mut self.late } else { &mut self.live };
        if waiting.len() < WAITING_MAX && waiting.iter().all(|other| other.asker != asker) {
            waiting.push_back(Question { asker, query, bundles });
        }
    }

    /// Gives the answers that are ready, keeps the workers busy, and says when to be called again. `moves_after` gives the
    /// next moves of accounts, and the transaction up to which those are all, if the archive has them.
    pub fn advance(
        &mut self,
        historian: &Historian,
        moves_after: impl Fn(Seq) -> Option<(Vec<Move>, Seq)>,
        now: Time,
    ) -> (Vec<(Asker, LookupResult)>, Time) {
        let (mut answers, mut due, mut inline_count) = (Vec::new(), Time::MAX, 0);
        for Lane { stations, waiting } in [&mut self.live, &mut self.late] {
            for (worker, idle) in stations {
                if let Some((splitter, asker, page)) = worker.poll() {
                    *idle = Some(splitter);
                    answers.push((asker, LookupResult::Feed(page)));
                }
                while let Some(mut splitter) = idle.take_if(|_| !waiting.is_empty()) {
                    let Question { asker, query, bundles } = waiting.pop_front().expect("one is waiting");
                    splitter.directory.refresh(historian, &moves_after);
                    inline_count += 1 + bundles.iter().map(|bundle| bundle.outcomes.len()).sum::<usize>();
                    if inline_count <= INLINE_TRANSACTIONS {
                        answers.push((asker, LookupResult::Feed(splitter.page(&query, &bundles))));
                        *idle = Some(splitter);
                    } else {
                        worker.start(move || {
                            let page = splitter.page(&query, &bundles);
                            (splitter, asker, page)
                        });
                    }
                }
                if worker.is_busy() {
                    due = now + POLL_PERIOD;
                }
            }
        }
        (answers, due)
    }
}
