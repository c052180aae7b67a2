//! The recoveries that a venue has been through, as far as its brokers are concerned.
//!
//! Each begins a *generation*, which has a random name. One that may have lost anything also voids every API key, and so
//! begins a *key epoch*, whose number is that recovery's place in the list, from 1.

use std::collections::BTreeMap;

use keelhaul_clearing::BrokerId;
use serde::{Deserialize, Serialize};

use crate::{
    Hash,
    keys::{Epoch, KeyGrant, KeyProof, Keyring},
    settlement::GenerationName,
};

/// Something that the venue has ended for good, and that no recovery may bring back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Closure {
    /// The key with this id is revoked.
    Key(Hash),
    /// A broker's ids are too old if they were made from the first of these milliseconds to the second.
    Ids(BrokerId, u64, u64),
    /// Only an old postscript has this, and it means nothing now.
    File(BrokerId, crate::old_runs::Digest, u64),
}

/// What a recovery may have lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Loss {
    /// It had the whole log, so the keys stay.
    #[default]
    Nothing,
    /// Older keys are void, and can be renewed. No recovery finds this, but plans and stores keep it from those that did.
    Tail,
    /// The end of the log, and so a revocation. Older keys are void, and can be renewed once the venue has approved their list.
    Revocations,
}

/// One recovery.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recovery {
    /// The name of the generation that it began, unless its records are lost or are in another copy of the store.
    pub generation: Option<GenerationName>,
    /// The last transaction that it kept.
    pub kept_through: u64,
    /// What it may have lost.
    pub loss: Loss,
    /// The keys that it made for `cluster.json`.
    pub first_keys: Vec<FirstKey>,
    /// The first and last transaction of each stretch that it kept without its references and memos.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub without_notes: Vec<(u64, u64)>,
}

impl Recovery {
    /// One of which it is known only that it kept at least so much.
    pub fn unknown(kept_through: u64) -> Self {
        let (first_keys, without_notes) = Default::default();
        Self { generation: None, kept_through, loss: Loss::Revocations, first_keys, without_notes }
    }
}

/// A key that a recovery made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstKey(pub BrokerId, #[serde(with = "crate::text::hash")] pub Hash);

impl FirstKey {
    /// One for each of these keys, which are listed by broker.
    pub fn of_each(keys: &BTreeMap<u16, String>) -> Vec<Self> {
        keys.iter().map(|(&broker, key)| Self(BrokerId(broker), KeyProof::of(key).key_id())).collect()
    }
}

/// All of them, the oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recoveries(pub Vec<Recovery>);

impl Recoveries {
    /// Whether there has been none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The name of the present generation.
    pub fn generation(&self) -> GenerationName {
        self.0.last().and_then(|last| last.generation).unwrap_or_default()
    }

    /// The keys that began the present epoch, unless that is the first.
    pub fn first_keys(&self) -> Option<&[FirstKey]> {
        self.0.iter().rfind(|it| it.loss > Loss::Nothing).map(|it| &it.first_keys[..])
    }

    /// The epoch of the keys in force.
    pub fn key_epoch(&self) -> Epoch {
        self.last_with(Loss::Tail)
    }

    /// Keys from before this epoch are renewed only with the venue's approval.
    pub fn approval_epoch(&self) -> Epoch {
        self.last_with(Loss::Revocations)
    }

    fn last_with(&self, loss: Loss) -> Epoch {
        Epoch(self.0.iter().rposition(|it| it.loss >= loss).map_or(0, |place| place as u16 + 1))
    }

    /// The keys that are in no log: those that the venue began with, those that recoveries made, and any hold on renewals.
    pub fn initial_keys(&self, mut original: Keyring) -> Keyring {
        let made = self.0.iter().flat_map(|recovery| &recovery.first_keys);
        original.extend(made.map(|&FirstKey(broker, id)| (id, KeyGrant::full(broker))));
        let held = Some(self.approval_epoch()).filter(|&epoch| epoch > Epoch(0));
        original.extend(held.map(|epoch| (epoch.hold(), KeyGrant::HOLD)));
        original
    }

    /// The last transaction that is known to be as the holder of an older key saw it.
    pub fn kept_since_epoch(&self, epoch: Epoch) -> u64 {
        let (earlier, later) = self.0.split_at(epoch.0.into());
        if earlier.last().is_some_and(|own| own.generation.is_none()) {
            return 0;
        }
        // A generation whose log was kept whole gave out no number that was given out again.
        later.iter().filter(|it| it.loss > Loss::Nothing).map(|it| it.kept_through).min().unwrap_or(u64::MAX)
    }

    /// The last transaction that is as it was in a generation, if there has been one of that name.
    pub fn kept_since(&self, generation: GenerationName) -> Option<u64> {
        let mut names =
            [Some(GenerationName::default())].into_iter().chain(self.0.iter().map(|it| it.generation));
        Some(self.kept_since_epoch(Epoch(names.position(|name| name == Some(generation))? as u16)))
    }

    /// The first and the last of the transactions from one on whose references and memos are lost.
    pub fn lost_notes_from(&self, from: u64) -> Option<(u64, u64)> {
        let stretches = self.0.iter().flat_map(|it| &it.without_notes).filter(|stretch| stretch.1 >= from);
        let cut = stretches.map(|&(first, last)| (first.max(from), last));
        cut.reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)))
    }

    /// The key that replaces an older one. It is the same whether or not that was renewed in the epochs between.
    pub fn renewed(&self, key: &str) -> String {
        let epochs = KeyProof::of(key).epoch().0..self.key_epoch().0;
        epochs.fold(key.to_owned(), |key, place| {
            Epoch(place + 1).successor_of(&key, self.0[usize::from(place)].generation.unwrap_or_default())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::family;

    fn recoveries(list: &[(u64, Loss)]) -> Recoveries {
        let recovery = |(&(kept_through, loss), number)| Recovery {
            generation: Some(GenerationName([number; 16])),
            loss,
            ..Recovery::unknown(kept_through)
        };
        Recoveries(list.iter().zip(1..).map(recovery).collect())
    }

    #[test]
    fn what_was_kept_is_the_least_that_any_later_recovery_with_a_loss_kept() {
        let all = recoveries(&[(10, Loss::Nothing), (50, Loss::Tail), (70, Loss::Tail)]);
        let kept = [0, 1, 2, 3, 4].map(|number| all.kept_since(GenerationName([number; 16])));
        assert_eq!(kept, [Some(50), Some(50), Some(70), Some(u64::MAX), None]);
        assert_eq!([0, 2].map(|epoch| all.kept_since_epoch(Epoch(epoch))), [50, 70]);
    }

    #[test]
    fn nothing_is_known_to_be_kept_of_a_generation_whose_records_are_lost() {
        let mut all = recoveries(&[(50, Loss::Revocations)]);
        all.0.insert(0, Recovery::unknown(40));
        assert_eq!([0, 1].map(|epoch| all.kept_since_epoch(Epoch(epoch))), [40, 0]);
    }

    #[test]
    fn a_key_renews_to_the_same_one_whether_or_not_it_skipped_a_recovery() {
        let list = [(10, Loss::Tail), (20, Loss::Nothing), (30, Loss::Tail)];
        let first = Epoch(0).key([7; 32]);
        let second = recoveries(&list[..2]).renewed(&first);
        let third = recoveries(&list).renewed(&first);
        assert_eq!(recoveries(&list).renewed(&second), third);
        let keys = [&first, &second, &third];
        assert_eq!(keys.map(|key| Epoch::of_key(key)), [0, 1, 3].map(|epoch| Some(Epoch(epoch))));
        let ids = keys.map(|key| KeyProof::of(key).key_id());
        assert_eq!(ids.map(|id| Epoch::of_id(&id).0), [0, 1, 3]);
        assert!(ids.iter().all(|id| family(&ids[0]).contains(id)));
    }
}
