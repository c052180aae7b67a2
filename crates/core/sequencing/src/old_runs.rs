//! Just so much of the [old runs](keelhaul_protocol::old_runs) of `keelhaul submit` as shaped the annexes.
//!
//! A stored log is folded again after a restart or a recovery, and an annex that is half posted must keep its bytes. It
//! has each change of a run, except an end that found nothing unfinished. So the unfinished runs are all that is kept.

use std::{collections::BTreeMap, sync::Arc};

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::old_runs::{FileRun, RunChange};
use serde::{Deserialize, Serialize};

use crate::{Registry, annex::Change};

/// With more of one broker's, the oldest is dropped.
const UNFINISHED_MAX: usize = 1_024;

/// A run as a checkpoint holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Remembered {
    run: FileRun,
    pub is_finished: bool,
}

/// The unfinished runs of each broker that has ever recorded a change, from the oldest.
pub(crate) type OldRuns = BTreeMap<BrokerId, Arc<Vec<Remembered>>>;

/// The filters that older checkpoints hold. They are read and dropped.
#[derive(Serialize, Deserialize)]
pub(crate) enum Filter {
    Mended,
    Unfinished,
    Named,
    Finished,
    HasMadeRoom,
    UnmarkedRuns,
    UnmarkedStreams,
}

impl Registry {
    /// Takes in a change that the log holds.
    pub(crate) fn admit_old_run(&mut self, change: &RunChange) {
        let stream = change.stream();
        let has_ended = self
            .old_runs
            .get(&stream.broker)
            .is_some_and(|runs| runs.iter().all(|it| it.run.stream != *stream));
        let is_repeated = matches!(change, RunChange::End(_, Some(_))) && has_ended;
        if !is_repeated && self.reserve_change(stream.broker) {
            self.change_old_run(change);
        }
    }

    pub(crate) fn change_old_run(&mut self, change: &RunChange) {
        let runs = Arc::make_mut(self.old_runs.entry(change.stream().broker).or_default());
        match change {
            RunChange::Begin(run) => {
                runs.retain(|it| (&it.run.stream, it.run.contents) != (&run.stream, run.contents));
                if runs.len() == UNFINISHED_MAX {
                    let named = runs.iter().position(|it| !it.run.stream.name.starts_with("file-of-broker-"));
                    runs.remove(named.unwrap_or(0));
                }
                runs.push(Remembered { run: run.clone(), is_finished: false });
            }
            RunChange::End(stream, contents) => {
                let is_last_ended = |it: &Remembered| {
                    it.run.stream == *stream && contents.is_none_or(|own| it.run.contents == own)
                };
                let end = runs.iter().rposition(is_last_ended).map_or(0, |last| last + 1);
                runs.extract_if(..end, |it| it.run.stream == *stream).for_each(drop);
            }
        }
        self.note_change(Change::Run(change.clone()));
    }
}
