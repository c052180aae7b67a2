//! Holds each request in the log to the key that it came with.
//!
//! A gateway checks every request, and an honest one sends nothing that fails here unless the key was revoked or
//! expired on the way. But a gateway's own key is no proof that a broker asked for anything, so a resolver checks
//! again before it gives out sequence numbers. What it finds depends only on the log and on the keys that the cluster
//! began with, so every resolver finds the same. Blocks hold the outcome, and whoever reads those checks nothing.

use keelhaul_clearing::{BrokerId, Packed, Transaction};
use keelhaul_protocol::{
    api::REQUEST_TRANSACTIONS_MAX,
    keys::{KeyGrant, KeyProof, Keyring},
    log::{Bundle, Reference, Request, STREAM_NAME_BYTES_MAX},
};

use crate::Registry;

/// Who could have made a request, judged by its contents alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Submitter {
    /// It is malformed.
    Nobody,
    /// This broker, or the venue. Only the venue can make one that names several brokers.
    Broker(BrokerId),
}

impl Submitter {
    /// Decodes and checks all of a request. This is nearly all the work of authorizing it, and needs no state.
    /// Each transaction that it decodes is given to `keep`.
    pub fn of(request: &Request, keep: impl FnMut(Transaction)) -> Self {
        match request {
            Request::Submit { reference, transactions, .. } => {
                Self::of_transactions(reference.as_ref().map(Reference::broker), transactions, keep)
            }
            Request::SetKey(_) => Self::Broker(BrokerId::VENUE),
            Request::FileRun(change) if change.stream().name.len() <= STREAM_NAME_BYTES_MAX => {
                Self::Broker(change.stream().broker)
            }
            Request::FileRun(_) | Request::Unauthorized => Self::Nobody,
        }
    }

    fn of_transactions(
        mut named: Option<BrokerId>,
        transactions: &Packed<Transaction>,
        mut keep: impl FnMut(Transaction),
    ) -> Self {
        let is_well_formed = (1..=REQUEST_TRANSACTIONS_MAX).contains(&transactions.len())
            && transactions.decodes_all(|transaction| {
                if *named.get_or_insert(transaction.by) != transaction.by
                    || transaction.operation.is_venue_only()
                {
                    named = Some(BrokerId::VENUE);
                }
                let is_valid = transaction.check().is_ok();
                keep(transaction);
                is_valid
            });
        match named {
            Some(broker) if is_well_formed => Self::Broker(broker),
            _ => Self::Nobody,
        }
    }
}

/// Knows the keys that the cluster began with. The registry knows the changes since.
#[derive(Clone, Debug, Default)]
pub struct Authorizer {
    initial_keys: Keyring,
}

impl Authorizer {
    /// Every resolver must be given the same keys.
    pub fn new(initial_keys: Keyring) -> Self {
        Self { initial_keys }
    }

    /// Takes the proofs out of the bundle that `registry` will be given next, and puts [`Request::Unauthorized`] in
    /// place of each request that its key does not allow. `submitters` has one for each request. Returns how many
    /// were replaced.
    pub fn authorize(&self, bundle: &mut Bundle, submitters: &[Submitter], registry: &Registry) -> usize {
        assert_eq!(submitters.len(), bundle.requests.len(), "each request has been examined");
        let mut proofs = std::mem::take(&mut bundle.key_proofs).into_iter();
        let now = registry.key_time().max(bundle.time);
        let mut replaced = 0;
        for (request, &submitter) in bundle.requests.iter_mut().zip(submitters) {
            let is_allowed = proofs.next().is_some_and(|proof| {
                self.grant(&proof, registry).is_some_and(|grant| {
                    !grant.is_read_only
                        && !grant.has_expired(now)
                        && self.allows(grant, &proof, submitter, request)
                })
            });
            if !is_allowed {
                *request = Request::Unauthorized;
                replaced += 1;
            }
        }
        replaced
    }

    fn grant(&self, proof: &KeyProof, registry: &Registry) -> Option<KeyGrant> {
        let id = proof.key_id();
        registry.key_change(&id).unwrap_or_else(|| self.initial_keys.get(&id).copied())
    }

    fn allows(&self, grant: KeyGrant, proof: &KeyProof, submitter: Submitter, request: &Request) -> bool {
        let Submitter::Broker(broker) = submitter else { return false };
        let tells_the_truth = match request {
            // The registry decides on the change by these two fields, which the gateway filled in.
            Request::SetKey(change) => {
                let venues = self.initial_keys.iter().filter(|(_, grant)| grant.broker == BrokerId::VENUE);
                change.author == proof.key_id() && venues.map(|(id, _)| id).eq(&change.initial_venue_keys)
            }
            Request::Submit { .. } | Request::FileRun(_) | Request::Unauthorized => true,
        };
        tells_the_truth && (grant.broker == broker || grant.broker == BrokerId::VENUE)
    }
}
