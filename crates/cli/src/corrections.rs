//! What `audit` says of the venue's corrections, and of a ledger that has replaced a lost one.

use keelhaul_audit::{Judgement, LedgerSource, Review, Summary};
use keelhaul_ledger_format::NewLedger;
use keelhaul_protocol::settlement::{BatchNumber, GenerationName};
use serde_json::{Value, json};

/// The corrections on the ledger, as far as they bear on one audit.
#[derive(Default)]
pub struct Corrections {
    /// With the last entry that had been read when they were made.
    reviews: Option<(Vec<Review>, u64)>,
    /// Each with whether the auditor has said to accept it.
    judged: Vec<(GenerationName, Judgement, bool)>,
    /// The same for the ledger itself, unless it is the venue's first.
    new_ledger: Option<(NewLedger, bool)>,
}

/// Why no audit can judge a new ledger.
const NEW_LEDGER: &str =
    "the venue has lost its base ledger, and nothing on this one shows that it has the same history";

impl Corrections {
    /// Learns whether the ledger is a new one, and says whether that is news.
    pub fn look_for_new_ledger(
        &mut self,
        ledger: &mut dyn LedgerSource,
        accepted: &[GenerationName],
    ) -> anyhow::Result<bool> {
        let found = ledger.new_ledger()?.map(|it| (it, accepted.contains(&it.generation)));
        Ok(std::mem::replace(&mut self.new_ledger, found) != found)
    }

    fn refused_ledger(&self) -> Option<GenerationName> {
        self.new_ledger.filter(|(_, is_accepted)| !is_accepted).map(|(it, _)| it.generation)
    }

    /// Judges them by how far the audit has come. One that stops at the batch `last` is not concerned with later ones.
    pub fn judge(
        &mut self,
        ledger: &mut dyn LedgerSource,
        summary: &Summary,
        last: Option<BatchNumber>,
        accepted: &[GenerationName],
    ) -> anyhow::Result<()> {
        let may_change = self.worst().is_some_and(|worst| worst.0 == 2);
        self.reviews.take_if(|(_, height)| may_change && *height < summary.height);
        let (reviews, _) = match &mut self.reviews {
            Some(reviews) => reviews,
            none => none.insert((Review::of_all(ledger)?, summary.height)),
        };
        let judge = |it: &Review| {
            (it.generation, it.judge(BatchNumber(summary.checked_batches)), accepted.contains(&it.generation))
        };
        self.judged =
            reviews.iter().filter(|it| last.is_none_or(|last| it.bears_on(last))).map(judge).collect();
        Ok(())
    }

    /// The worst that is not accepted, and the exit code for it.
    fn worst(&self) -> Option<(u8, GenerationName, Judgement)> {
        let objections =
            self.judged.iter().filter_map(|&(generation, judgement, is_accepted)| match judgement {
                _ if is_accepted => None,
                Judgement::Founded(_) => None,
                Judgement::Unfinished(_) => Some((2, generation, judgement)),
                Judgement::Unfounded | Judgement::Disowning(_) => Some((1, generation, judgement)),
            });
        objections.min_by_key(|objection| objection.0)
    }

    pub fn exit_code(&self) -> u8 {
        self.refused_ledger().map_or(self.worst().map_or(0, |worst| worst.0), |_| 1)
    }

    /// Why that is not 0.
    pub fn objection(&self) -> Option<String> {
        if let Some(generation) = self.refused_ledger() {
            return Some(format!(
                "{NEW_LEDGER}. An audit with your saved --state compares the two. To accept the new ledger, give \
                 --accept-correction {generation}"
            ));
        }
        self.worst().map(|(code, generation, judgement)| match code {
            2 => format!("could not check the correction by generation {generation}: {judgement}"),
            _ => format!(
                "the correction by generation {generation} is refused: {judgement}. If the venue has shown you why, give \
                 --accept-correction {generation}"
            ),
        })
    }

    pub fn to_json(&self) -> Value {
        let describe = |&(generation, judgement, _): &(_, Judgement, _)| {
            let (name, batch) = match judgement {
                Judgement::Founded(fault) => ("founded", Some(fault.batch)),
                Judgement::Unfinished(_) => ("unfinished", None),
                Judgement::Unfounded => ("unfounded", None),
                Judgement::Disowning(batch) => ("disowning", Some(batch)),
            };
            json!({"generation": generation, "judgement": name, "wrong_batch": batch, "reason": judgement.to_string()})
        };
        let new_ledger = self.new_ledger.map(|(it, _)| {
            json!({"generation": it.generation, "judgement": "new_ledger", "wrong_batch": null, "reason": NEW_LEDGER})
        });
        new_ledger.into_iter().chain(self.judged.iter().map(describe)).collect()
    }

    pub fn show(&self) {
        if let Some((NewLedger { generation, batches }, _)) = self.new_ledger {
            say!("Generation {generation} has begun a new ledger, on which it posts {batches} batches again");
        }
        for (generation, judgement, _) in &self.judged {
            say!("Generation {generation} has corrected the chain: {judgement}");
        }
    }
}
