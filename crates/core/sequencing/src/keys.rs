//! Changes to the API keys.
//!
//! The registry forgets no key, so nothing can add one again that has expired or was revoked. Only the venue adds keys, so
//! no broker can make that grow. What must stay small is the message in which gateways are told of them at each change.

use std::cmp::Reverse;

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{
    Hash,
    keys::{KeyGrant, Keyring},
    log::KeyChange,
    results::Disposition,
};

use crate::Registry;

/// The most added keys that can be in force at once. They make a message of 3 MB.
pub const KEYS_MAX: usize = 65_536;
/// Gateways also know so many of the keys that expired last, and can tell their holders why they are refused.
pub const EXPIRED_KEYS_SHOWN: usize = 1_024;

/// A key that expires or can only read would not keep the venue from locking itself out.
const LASTING: Option<KeyGrant> = Some(KeyGrant::full(BrokerId::VENUE));

impl Registry {
    pub(crate) fn set_key(&mut self, change: &KeyChange) -> Disposition {
        if self.key_change(&change.author) == Some(None) {
            return Disposition::AuthorRevoked;
        }
        // A copy of the request that added the key may name a later expiry, or come after the revocation.
        if self.key_change(&change.key).is_some_and(|known| known.is_none() || change.grant.is_some()) {
            return Disposition::KeySet;
        }
        if change.grant != LASTING && self.lasting_venue_keys(change).eq([&change.key]) {
            return Disposition::LastVenueKey;
        }
        // There is always room to revoke a key, and to add the one without which the venue cannot revoke its last.
        let is_successor = change.grant == LASTING && self.lasting_venue_keys(change).nth(1).is_none();
        if change.grant.is_some() && !is_successor && self.is_full_of_keys() {
            return Disposition::TooManyKeys;
        }
        self.change_key(change.key, change.grant);
        Disposition::KeySet
    }

    fn lasting_venue_keys<'a>(&'a self, change: &'a KeyChange) -> impl Iterator<Item = &'a Hash> {
        let unchanged = change.initial_venue_keys.iter().filter(|key| !self.keys.contains_key(*key));
        unchanged.chain(self.keys.iter().filter(|(_, grant)| **grant == LASTING).map(|(key, _)| key))
    }

    fn is_full_of_keys(&self) -> bool {
        self.keys.len() >= KEYS_MAX
            && self.keys.values().flatten().filter(|grant| !grant.has_expired(self.time)).count() >= KEYS_MAX
    }

    pub(crate) fn change_key(&mut self, id: Hash, grant: Option<KeyGrant>) {
        self.keys.insert(id, grant);
        self.keys_version += 1;
        self.revocation_count += u64::from(grant.is_none());
    }

    /// The changes that a gateway must make to the keys that the cluster began with. It refuses a key that it does not
    /// know, so of the others it needs none that was revoked or has expired.
    pub fn keys_for_gateways(&self, initial_keys: &Keyring) -> Vec<(Hash, Option<KeyGrant>)> {
        let (mut changes, mut expired) = (Vec::new(), Vec::new());
        for (&id, &change) in &self.keys {
            match change {
                _ if initial_keys.contains_key(&id) => changes.push((id, change)),
                Some(grant) if grant.has_expired(self.time) => expired.push((Reverse(grant.expires), id)),
                Some(_) => changes.push((id, change)),
                None => {}
            }
        }
        if expired.len() > EXPIRED_KEYS_SHOWN {
            expired.select_nth_unstable(EXPIRED_KEYS_SHOWN);
        }
        changes.extend(expired.iter().take(EXPIRED_KEYS_SHOWN).map(|&(_, id)| (id, self.keys[&id])));
        changes
    }
}
