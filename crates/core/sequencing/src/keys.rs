//! Changes to the API keys.
//!
//! The registry forgets no key, so nothing can add one again that has expired or was revoked. A broker can add only one for
//! each of its own after a recovery. What must stay small is the message in which a gateway that starts is told of them.

use std::{cmp::Reverse, collections::VecDeque};

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{
    Hash, Timestamp,
    keys::{Epoch, KeyGrant, Keyring, family},
    log::KeyChange,
    results::Disposition,
};

use crate::{Registry, annex::Change};

/// The most added keys that can be in force at once. They make a message of 3 MB.
pub const KEYS_MAX: usize = 65_536;
/// Gateways also know so many of the keys that expired last, and can tell their holders why they are refused.
pub const EXPIRED_KEYS_SHOWN: usize = 1_024;

/// A stamp that is earlier than the last by more than this has been set back, and is not just another leader's.
const STAMP_JITTER_MS: u64 = 1_000;

/// A key that expires or can only read would not keep the venue from locking itself out.
const LASTING: Option<KeyGrant> = Some(KeyGrant::full(BrokerId::VENUE));

/// The keys that made the latest versions, one each, so that gateways can be sent only those. No checkpoint holds it, and
/// it makes no two registries differ.
#[derive(Clone, Debug, Default, Eq)]
pub(crate) struct KeyLog(VecDeque<Hash>);

impl KeyLog {
    /// Seconds' worth, at the highest rate of changes.
    const LEN_MAX: usize = 8_192;
}

impl PartialEq for KeyLog {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Registry {
    pub(crate) fn set_key(&mut self, change: &KeyChange) -> Disposition {
        if self.key_change(&change.author) == Some(None) {
            return Disposition::AuthorRevoked;
        }
        // A copy of the request that added the key may name a later expiry, or come after the revocation.
        if self.key_change(&change.key).is_some_and(|known| known.is_none() || change.grant.is_some()) {
            return Disposition::KeySet;
        }
        if change.grant.is_some() && Epoch::of_id(&change.author) < Epoch::of_id(&change.key) {
            return self.renew_key(change);
        }
        let may_be_last =
            change.initial_venue_keys.contains(&change.key) || self.key_change(&change.key) == Some(LASTING);
        if change.grant != LASTING && may_be_last && self.lasting_venue_keys(change).eq([change.key]) {
            return Disposition::LastVenueKey;
        }
        // There is always room to revoke a key, and to add the one without which the venue cannot revoke its last.
        let is_successor = change.grant == LASTING && self.lasting_venue_keys(change).nth(1).is_none();
        if change.grant.is_some() && !is_successor && self.is_full_of_keys(Epoch::of_id(&change.key)) {
            return Disposition::TooManyKeys;
        }
        match change.grant {
            Some(_) => self.change_key(change.key, change.grant),
            None => self.revoke_family(change.key),
        }
        Disposition::KeySet
    }

    /// Its holder may have renewed a key before the venue could revoke it.
    pub(crate) fn revoke_family(&mut self, key: Hash) {
        self.change_key(key, None);
        let relatives = self.keys.range(family(&key)).filter(|(_, grant)| grant.is_some());
        for id in Vec::from_iter(relatives.map(|(id, _)| id)) {
            self.change_key(id, None);
        }
    }

    /// A family has at most one key in each epoch, and ends when any of its keys is revoked.
    fn renew_key(&mut self, change: &KeyChange) -> Disposition {
        let epoch = Epoch::of_id(&change.key);
        if self
            .keys
            .range(family(&change.key))
            .any(|(id, grant)| grant.is_none() || Epoch::of_id(&id) == epoch)
        {
            return Disposition::AuthorRevoked;
        }
        self.change_key(change.key, change.grant);
        Disposition::KeySet
    }

    fn lasting_venue_keys(&self, change: &KeyChange) -> impl Iterator<Item = Hash> {
        let unchanged = change.initial_venue_keys.iter().copied().filter(|&key| self.keys.get(key).is_none());
        let added = self.keys.iter().filter(|(_, grant)| *grant == LASTING).map(|(key, _)| key);
        unchanged.chain(added.filter(|key| Epoch::of_id(key) == Epoch::of_id(&change.author)))
    }

    fn is_full_of_keys(&self, epoch: Epoch) -> bool {
        let grants = self.standing_keys().filter(|(id, _)| Epoch::of_id(id) == epoch).filter_map(|it| it.1);
        self.keys.len() >= KEYS_MAX && grants.filter(|it| !it.has_expired(self.key_time)).count() >= KEYS_MAX
    }

    /// Follows a stamp. When the time is set back, nobody knows that it is right now, so what has expired stays so. But the
    /// time must not stand still for the other keys, or a new one would outlive its term by as long as the jump was.
    pub(crate) fn age_keys(&mut self, stamp: Timestamp) {
        if self.key_time.0.saturating_sub(stamp.0) <= STAMP_JITTER_MS {
            self.key_time = self.key_time.max(stamp);
        } else {
            self.set_keys_back(self.key_time, stamp);
        }
    }

    pub(crate) fn set_keys_back(&mut self, from: Timestamp, stamp: Timestamp) {
        self.note_change(Change::SetBack { from, to: stamp });
        let would_revive = |grant: KeyGrant| grant.has_expired(from) && !grant.has_expired(stamp);
        let lapsed: Vec<_> = self.standing_keys().filter(|it| it.1.is_some_and(would_revive)).collect();
        if !lapsed.is_empty() {
            self.keys_version += 1;
            self.key_log.0.clear();
        }
        self.lapsed_keys.extend(lapsed.into_iter().map(|(id, _)| (id, stamp)));
        self.key_time = stamp;
    }

    /// A key's grant, with the earlier end that it has if it has lapsed.
    pub(crate) fn as_it_stands(&self, id: &Hash, grant: Option<KeyGrant>) -> Option<KeyGrant> {
        grant.map(|grant| KeyGrant { expires: self.lapsed_keys.get(id).copied().or(grant.expires), ..grant })
    }

    fn standing_keys(&self) -> impl Iterator<Item = (Hash, Option<KeyGrant>)> {
        self.keys.iter().map(|(id, grant)| (id, self.as_it_stands(&id, grant)))
    }

    /// Grants or revokes a key, with no check.
    pub fn change_key(&mut self, id: Hash, grant: Option<KeyGrant>) {
        self.note_change(Change::Key(id, grant));
        self.keys.insert(id, grant);
        self.keys_version += 1;
        if self.key_log.0.len() == KeyLog::LEN_MAX {
            self.key_log.0.pop_front();
        }
        self.key_log.0.push_back(id);
        self.revocation_count += u64::from(grant.is_none());
    }

    /// How each key stands that has changed since a version, unless that is too long ago.
    pub fn key_changes_since(&self, version: u64) -> Option<Vec<(Hash, Option<KeyGrant>)>> {
        let first = (self.key_log.0.len() as u64).checked_sub(self.keys_version.saturating_sub(version))?;
        Some(self.key_log.0.range(first as usize..).map(|id| (*id, self.key_change(id).flatten())).collect())
    }

    /// The changes that a gateway must make to the keys that the cluster began with. It refuses a key that it does not
    /// know, so of the others it needs none that was revoked or has expired.
    pub fn keys_for_gateways(&self, initial_keys: &Keyring) -> Vec<(Hash, Option<KeyGrant>)> {
        let (mut changes, mut expired) = (Vec::new(), Vec::new());
        for (id, change) in self.standing_keys() {
            match change {
                _ if initial_keys.contains_key(&id) => changes.push((id, change)),
                Some(grant) if grant.has_expired(self.key_time) => expired.push((Reverse(grant.expires), id)),
                Some(_) => changes.push((id, change)),
                None => changes.extend(initial_keys.family_of(&id).map(|(&first, _)| (first, None))),
            }
        }
        if expired.len() > EXPIRED_KEYS_SHOWN {
            expired.select_nth_unstable(EXPIRED_KEYS_SHOWN);
        }
        changes.extend(
            expired
                .iter()
                .take(EXPIRED_KEYS_SHOWN)
                .map(|&(_, id)| (id, self.as_it_stands(&id, self.keys.get(id).flatten()))),
        );
        changes
    }
}
