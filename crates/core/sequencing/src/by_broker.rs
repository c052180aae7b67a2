//! A map from brokers that is as quick with thousands as with one, and is written in order, as a `BTreeMap` is.

use std::collections::BTreeMap;

use keelhaul_clearing::BrokerId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize, Serializer};

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(transparent)]
pub(crate) struct ByBroker<T>(FxHashMap<BrokerId, T>);

impl<T> ByBroker<T> {
    pub fn get(&self, broker: BrokerId) -> Option<&T> {
        self.0.get(&broker)
    }

    pub fn or_default(&mut self, broker: BrokerId) -> &mut T
    where
        T: Default,
    {
        self.0.entry(broker).or_default()
    }

    /// In no order.
    pub fn into_values(self) -> impl Iterator<Item = T> {
        self.0.into_values()
    }

    /// In order of broker.
    pub fn iter(&self) -> impl Iterator<Item = (BrokerId, &T)> {
        let mut entries = Vec::from_iter(self.0.iter().map(|(&broker, value)| (broker, value)));
        entries.sort_unstable_by_key(|&(broker, _)| broker);
        entries.into_iter()
    }
}

impl<T: Serialize> Serialize for ByBroker<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        BTreeMap::from_iter(self.iter()).serialize(to)
    }
}
