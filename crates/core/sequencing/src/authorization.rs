//! Holds each request in the log to the key that it came with.
//!
//! A gateway checks every request, and an honest one sends nothing that fails here unless the key was revoked or
//! expired on the way. But a gateway's own key is no proof that a broker asked for anything, so a resolver checks
//! again before it gives out sequence numbers. What it finds depends only on the log and on the keys that the cluster
//! began with, so every resolver finds the same. Blocks hold the outcome, and whoever reads those checks nothing.

use std::cell::RefCell;

use keelhaul_clearing::{BrokerId, Packed, Transaction};
use keelhaul_protocol::{
    Hash, Timestamp,
    api::REQUEST_TRANSACTIONS_MAX,
    clerical,
    keys::{self, Epoch, KeyGrant, KeyProof, Keyring},
    log::{KeyChange, Reference, Request, STREAM_NAME_BYTES_MAX},
};

use rustc_hash::FxHashMap;

use crate::{KEYS_MAX, Registry};

/// Who could have made a request, judged by its contents alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Submitter {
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
            Request::Submit { reference: Some(Reference::Id(broker, _)), transactions, .. }
                if transactions.is_empty() && transactions.bytes().is_empty() =>
            {
                Self::Broker(*broker)
            }
            Request::Submit { reference, transactions, .. } => {
                Self::of_transactions(reference.as_ref().map(Reference::broker), transactions, keep)
            }
            Request::SetKey(_) => Self::Broker(BrokerId::VENUE),
            Request::FileRun(change) if change.stream().name.len() <= STREAM_NAME_BYTES_MAX => {
                Self::Broker(change.stream().broker)
            }
            Request::FileRun(_) | Request::Unauthorized | Request::Struck | Request::MisplacedDate => {
                Self::Nobody
            }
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

/// Knows the initial keys, which are in no log. The registry knows the changes to them.
#[derive(Clone, Debug, Default)]
pub struct Authorizer {
    initial_keys: Keyring,
    initial_venue_keys: Vec<Hash>,
    epoch: Epoch,
    /// The id of the hold on renewals, if a recovery has left one.
    hold: Option<Hash>,
    /// The id and any initial grant of the keys that were shown lately. A hash and a search would take longer than all
    /// else that a request needs.
    shown: RefCell<FxHashMap<KeyProof, (Hash, Option<KeyGrant>)>>,
}

impl Authorizer {
    /// Every resolver must be given the same keys.
    pub fn new(initial_keys: Keyring) -> Self {
        let hold = initial_keys.iter().find(|(_, grant)| **grant == KeyGrant::HOLD).map(|(&id, _)| id);
        Self {
            initial_venue_keys: keys::initial_venue_keys(&initial_keys),
            epoch: Epoch::of_keyring(&initial_keys),
            hold,
            initial_keys,
            shown: RefCell::default(),
        }
    }

    pub(crate) fn allows(
        &self,
        proof: &KeyProof,
        request: &Request,
        submitter: Submitter,
        registry: &Registry,
        now: Timestamp,
    ) -> bool {
        if *proof == KeyProof::CLERK {
            return submitter != Submitter::Nobody
                && request
                    .submission()
                    .is_some_and(|(reference, sent)| clerical::is_allowed(reference, sent));
        }
        let known = self.shown.borrow().get(proof).copied();
        let (id, initial) = known.unwrap_or_else(|| {
            let id = proof.key_id();
            (id, self.initial_keys.get(&id).copied())
        });
        let grant = registry.key_change(&id).unwrap_or(initial);
        let Some(grant) = grant.filter(|grant| !grant.has_expired(now)) else { return false };
        // Only a true key is kept, so no gateway can choose proofs that collide.
        if known.is_none() {
            let mut shown = self.shown.borrow_mut();
            if shown.len() == KEYS_MAX {
                shown.clear();
            }
            shown.insert(*proof, (id, initial));
        }
        let Submitter::Broker(broker) = submitter else { return false };
        if let Request::SetKey(change) = request {
            // The registry decides on the change by these two fields, which the gateway filled in.
            let is_true = change.author == id && change.initial_venue_keys == self.initial_venue_keys;
            if !is_true || change.grant.is_some() && Epoch::of_id(&change.key) != self.epoch {
                return false;
            }
            if proof.epoch() < self.epoch {
                return self.allows_renewal(change, grant, registry);
            }
        }
        proof.epoch() == self.epoch && grant.may_write() && [broker, BrokerId::VENUE].contains(&grant.broker)
    }

    /// All that a key of an earlier epoch may do is to add one of its family that has the same grant.
    fn allows_renewal(&self, change: &KeyChange, grant: KeyGrant, registry: &Registry) -> bool {
        let holds_it = |hold: Hash| {
            Epoch::of_id(&change.author) < Epoch::of_id(&hold) && registry.key_change(&hold).is_none()
        };
        grant.is_renewable()
            && change.grant == Some(grant)
            && keys::family(&change.author).contains(&change.key)
            && !self.hold.is_some_and(holds_it)
    }
}
