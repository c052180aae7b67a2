//! Telling a caller that the venue has been recovered since its key was made, or since it saved a position.

use axum::http::HeaderValue;
use keelhaul_protocol::{
    api::{Code, Failure, Recovered},
    keys::Epoch,
    recoveries::Recoveries,
};

use crate::key_check::KeyCheck;

/// The generation that this gateway belongs to, and those before it.
pub struct Generation {
    pub recoveries: Recoveries,
    pub key_epoch: Epoch,
    /// Its name, which every answer carries.
    pub header: HeaderValue,
}

impl From<Recoveries> for Generation {
    fn from(recoveries: Recoveries) -> Self {
        // Every thread copies this for every answer, and a static one has no count of references to contend for.
        let header = HeaderValue::from_static(recoveries.generation().to_string().leak());
        Self { key_epoch: recoveries.key_epoch(), header, recoveries }
    }
}

impl Generation {
    /// The answer to a key of an earlier epoch.
    pub fn void_key(&self, epoch: Epoch) -> Failure {
        let advice = "this key is void. Reconcile your books, and then renew it, or take the new one from cluster.json";
        self.recovered(self.recoveries.kept_since_epoch(epoch), advice)
    }

    /// Fails unless the transactions up to `last_seen` are still those of the generation with this name.
    pub async fn ensure_kept(&self, name: &str, last_seen: u64, check: &KeyCheck) -> Result<(), Failure> {
        let name = name
            .parse()
            .map_err(|_| Code::Malformed.because("`generation` must be 32 hexadecimal digits"))?;
        let kept_through = match self.recoveries.kept_since(name) {
            Some(kept_through) => kept_through,
            // It may be a later generation than this gateway's own, unless that is still committing.
            None => check.catch_up("generation").await.map(|()| 0)?,
        };
        if last_seen > kept_through {
            let advice =
                "later numbers were given out again. Undo what you booked after it, and go on from there";
            return Err(self.recovered(kept_through, advice));
        }
        Ok(())
    }

    fn recovered(&self, kept_through: u64, advice: &str) -> Failure {
        let generation = self.recoveries.generation().to_string();
        let failure = Code::Recovered.because(format_args!(
            "the venue was recovered as generation {generation}, which kept the transactions up to {kept_through}, and {advice}"
        ));
        Failure { recovered: Some(Box::new(Recovered { generation, kept_through })), ..failure }
    }
}
