//! Where `resume` keeps its [`Resumptions`] of the base ledger. The sequencers have witnesses instead.
//!
//! One copy lies beside the plan, as the store may be away. Another is in the store, as the next `resume` may be run on a
//! copy of the plan. The ledger is not the venue's, so neither place is needed to resume it.

use std::{fs, path::PathBuf, sync::mpsc, thread, time::Duration};

use anyhow::Context;
use keelhaul_disk::or_missing;
use keelhaul_protocol::NodeId;
use keelhaul_replicated_log::{
    Resumptions,
    operator::{Order, Refusal, Surveys},
};
use keelhaul_store::Store;
use serde::{Deserialize, Serialize};

use crate::{Plan, files::write_private};

const FILE: &str = "resumptions.json";
const KEY: &str = "resumptions/ledgers";
/// The sequencers' orders wait for the store too.
const STORE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
struct Saved {
    ledger: LedgerName,
    resumptions: Resumptions,
}

/// Tells apart the base ledgers whose terms cannot be compared.
#[derive(PartialEq, Serialize, Deserialize)]
struct LedgerName {
    venue: String,
    /// Only the recovery of a venue on one machine may make its ledger anew.
    generation: Option<u32>,
}

pub struct ResumeRecord<'a> {
    plan: &'a Plan,
    pub resumptions: Resumptions,
    /// Why a copy could not be read or written.
    file_failure: Option<anyhow::Error>,
    store_failure: Option<anyhow::Error>,
}

impl<'a> ResumeRecord<'a> {
    /// Takes the newer of the copies that can be read.
    pub fn read(plan: &'a Plan) -> Self {
        let mut record =
            Self { plan, resumptions: Resumptions::default(), file_failure: None, store_failure: None };
        let texts = [
            or_missing(fs::read(record.path()).map(Some)).map_err(anyhow::Error::from),
            ask_store(plan, |store| or_missing(store.get(KEY).map(|text| Some(text.to_vec())))),
        ];
        [record.file_failure, record.store_failure] = texts.map(|text| record.adopt(text).err());
        record
    }

    pub fn resume(&mut self, surveys: &Surveys) -> Result<Vec<(NodeId, Order)>, Refusal> {
        let orders = self.resumptions.resume(surveys);
        orders.map_err(|(Refusal::NotYet(reason) | Refusal::Never(reason))| {
            Refusal::NotYet(format!(
                "{reason}. If no later disk is left, delete {} and the store's {KEY}, which accepts the loss of final entries",
                self.path().display()
            ))
        })
    }

    pub fn save(&mut self) -> anyhow::Result<()> {
        let text =
            serde_json::to_string(&Saved { ledger: self.ledger(), resumptions: self.resumptions.clone() })?;
        if let Err(error) = write_private(&self.path(), &text) {
            self.file_failure = Some(error);
        }
        if let Err(error) = ask_store(self.plan, |store| store.put(KEY, text.into())) {
            self.store_failure = Some(error);
        }
        Ok(())
    }

    /// Says which copies it has had to do without.
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        let failures = [(FILE, &self.file_failure), ("the store", &self.store_failure)];
        failures.into_iter().filter_map(|(place, failure)| {
            Some(format!(
                "The record of resumptions in {place} cannot be used: {:#}. Make sure that no ledger which this or an \
                 earlier `resume` left out still runs.",
                failure.as_ref()?
            ))
        })
    }

    fn adopt(&mut self, text: anyhow::Result<Option<Vec<u8>>>) -> anyhow::Result<()> {
        let Some(text) = text? else { return Ok(()) };
        let saved: Saved = serde_json::from_slice(&text)?;
        if saved.ledger == self.ledger() && saved.resumptions > self.resumptions {
            self.resumptions = saved.resumptions;
        }
        Ok(())
    }

    fn ledger(&self) -> LedgerName {
        LedgerName {
            venue: self.plan.venue.clone(),
            generation: self.plan.is_local.then_some(self.plan.generation),
        }
    }

    fn path(&self) -> PathBuf {
        self.plan.dir.join(FILE)
    }
}

/// A call that hangs is left behind on its thread.
fn ask_store<T: Send + 'static>(
    plan: &Plan,
    call: impl FnOnce(&dyn Store) -> std::io::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let (store, (sender, answer)) = (plan.store_config()?.open_store()?.private(), mpsc::channel());
    thread::spawn(move || _ = sender.send(call(&*store)));
    Ok(answer.recv_timeout(STORE_TIMEOUT).ok().context("it does not answer")??)
}
