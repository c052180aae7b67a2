//! The one way in which an entry of the log is admitted: its requests are authorized, and then numbered.
//!
//! A strike comes after the entry that it is about. It can change which later requests are repeats, and so the feature
//! level, and so what is authorized. Admitting therefore destroys nothing, and a reader that has run ahead of a strike
//! admits the same entries again. It then finds what a reader finds that knew of the strike from the start.

use keelhaul_clearing::{Demands, FeatureLevel, Transaction};
use keelhaul_protocol::{
    chain::{Fork, Link},
    keys::KeyProof,
    log::{Bundle, Command, LogIndex, Request},
};

use crate::{Admitted, Authorizer, Registry, authorization::Submitter};

/// What a request's contents say, which no other entry can change.
#[derive(Clone, Copy, Debug)]
pub struct Examined {
    submitter: Submitter,
    demands: Demands,
}

impl Examined {
    /// Decodes and checks all of a request. Each transaction that it decodes is given to `keep`.
    pub fn of(request: &Request, mut keep: impl FnMut(Transaction)) -> Self {
        let mut demands = Demands::default();
        let submitter = Submitter::of(request, |transaction| {
            demands.add(&transaction);
            keep(transaction);
        });
        Self { submitter, demands }
    }
}

/// All that it takes to authorize an entry's requests, as often as need be. None of it goes into a block.
#[derive(Debug, Default)]
pub struct Credentials {
    examined: Vec<Examined>,
    proofs: Vec<KeyProof>,
    /// The requests in whose places a refusal stands for now.
    refused: Vec<(usize, Request)>,
}

impl Credentials {
    /// Takes the proofs out of an entry as the sequencers have it. `examined` has one for each request.
    pub fn take(command: &mut Command, examined: Vec<Examined>) -> Self {
        let Command::Bundle(bundle) = command else { return Self::default() };
        assert_eq!(examined.len(), bundle.requests.len(), "each request has been examined");
        // Only a ruling may strike a request.
        for forged in bundle.requests.iter_mut().filter(|request| matches!(request, Request::Struck)) {
            *forged = Request::Unauthorized;
        }
        Self { examined, proofs: std::mem::take(&mut bundle.key_proofs), refused: Vec::new() }
    }

    /// How many of the entry's requests were refused for their keys or their levels when it was last admitted.
    pub fn unauthorized_count(&self, bundle: &Bundle) -> usize {
        self.refused.iter().filter(|&&(place, _)| bundle.requests[place] != Request::MisplacedDate).count()
    }

    fn authorize(
        &mut self,
        bundle: &mut Bundle,
        keys: &Authorizer,
        registry: &Registry,
        level: FeatureLevel,
    ) {
        for (place, request) in self.refused.drain(..) {
            if !matches!(bundle.requests[place], Request::Struck) {
                bundle.requests[place] = request;
            }
        }
        let now = registry.key_time().max(bundle.time);
        // Whether an earlier request of the bundle does raise the level is known only once that is numbered.
        let mut level_at_most = level;
        for (place, request) in bundle.requests.iter_mut().enumerate() {
            let Examined { submitter, demands } = self.examined[place];
            let is_allowed = demands.fit()
                && demands.level_needed(registry.formats().is_old()) <= level
                && self
                    .proofs
                    .get(place)
                    .is_some_and(|it| keys.allows(it, request, submitter, registry, now));
            let refusal = match request {
                Request::Struck => continue,
                _ if !is_allowed => Request::Unauthorized,
                _ if demands.misplace_date(level_at_most) => Request::MisplacedDate,
                _ => {
                    level_at_most = level_at_most.max(demands.raised);
                    continue;
                }
            };
            self.refused.push((place, std::mem::replace(request, refusal)));
        }
    }
}

/// What a reader of the log knows before an entry.
pub struct Admission<'a> {
    /// The keys that the venue began with.
    pub keys: &'a Authorizer,
    /// What the earlier entries say.
    pub registry: &'a mut Registry,
    /// The feature level after them, whether or not they are executed.
    pub level: &'a mut FeatureLevel,
}

impl Admission<'_> {
    /// Takes in the next entry, and leaves its `command` as a block holds it: with a refusal in place of each
    /// request that its key or the level does not allow. One that comes from a block has no `credentials`.
    pub fn admit(
        &mut self,
        index: LogIndex,
        link: Link,
        command: &mut Command,
        mut credentials: Option<&mut Credentials>,
    ) -> Result<Admitted, Fork> {
        if let (Command::Bundle(bundle), Some(credentials)) = (&mut *command, &mut credentials) {
            credentials.authorize(bundle, self.keys, self.registry, *self.level);
        }
        let admitted = self.registry.admit(index, link, command)?;
        *self.level = match credentials {
            Some(credentials) => {
                let sequenced = credentials.examined.iter().zip(admitted.are_sequenced()).filter(|it| it.1);
                sequenced.fold(*self.level, |level, (examined, _)| level.max(examined.demands.raised))
            }
            None => {
                let sequenced = admitted.sequenced(command).flat_map(|(_, transactions)| transactions.iter());
                sequenced.fold(*self.level, |level, transaction| transaction.level_after(level))
            }
        };
        Ok(admitted)
    }
}
