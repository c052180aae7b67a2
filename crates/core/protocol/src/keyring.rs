//! A map of API keys that is cheap to copy and then change, as a gateway does for its other threads at each change.

use std::{collections::BTreeMap, sync::Arc};

use crate::{
    Hash,
    keys::{KeyGrant, family},
};

/// Keys that are not revoked, by their ids. Those of an earlier epoch are good only for being renewed.
///
/// Ids are hashes, so their first byte divides them evenly into parts, which copies share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Keyring(Vec<Arc<BTreeMap<Hash, KeyGrant>>>);

impl Default for Keyring {
    fn default() -> Self {
        Self(std::iter::repeat_n(Arc::default(), 256).collect())
    }
}

impl Keyring {
    /// A key's grant.
    pub fn get(&self, id: &Hash) -> Option<&KeyGrant> {
        self.0[usize::from(id[0])].get(id)
    }

    /// Whether it has one.
    pub fn contains_key(&self, id: &Hash) -> bool {
        self.get(id).is_some()
    }

    /// Sets a key's grant, and gives the one before.
    pub fn insert(&mut self, id: Hash, grant: KeyGrant) -> Option<KeyGrant> {
        Arc::make_mut(&mut self.0[usize::from(id[0])]).insert(id, grant)
    }

    /// Takes a key out.
    pub fn remove(&mut self, id: &Hash) -> Option<KeyGrant> {
        Arc::make_mut(&mut self.0[usize::from(id[0])]).remove(id)
    }

    /// All keys, in the order of their ids.
    pub fn iter(&self) -> impl Iterator<Item = (&Hash, &KeyGrant)> {
        self.0.iter().flat_map(|part| part.iter())
    }

    /// Those of one key's [`family`].
    pub fn family_of(&self, id: &Hash) -> impl Iterator<Item = (&Hash, &KeyGrant)> + use<'_> {
        self.0[usize::from(id[0])].range(family(id))
    }
}

impl Extend<(Hash, KeyGrant)> for Keyring {
    fn extend<I: IntoIterator<Item = (Hash, KeyGrant)>>(&mut self, keys: I) {
        keys.into_iter().for_each(|(id, grant)| _ = self.insert(id, grant));
    }
}

impl FromIterator<(Hash, KeyGrant)> for Keyring {
    fn from_iter<I: IntoIterator<Item = (Hash, KeyGrant)>>(keys: I) -> Self {
        let mut keyring = Self::default();
        keyring.extend(keys);
        keyring
    }
}

impl<const N: usize> From<[(Hash, KeyGrant); N]> for Keyring {
    fn from(keys: [(Hash, KeyGrant); N]) -> Self {
        Self::from_iter(keys)
    }
}
