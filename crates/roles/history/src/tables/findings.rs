//! The column `members` of the table of transactions: the details that have no column of their own, as JSON.

use std::collections::BTreeSet;

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Detail, Recorded, SettledLeg, Transaction, Unopened,
};
use serde::{Deserialize, Serialize};

/// A leg, in the order of the legs file: its kind, who gave, who received, the asset and the amount.
type Leg<'a> = (&'a str, Option<AccountId>, Option<AccountId>, AssetId, Amount);

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub(super) enum Findings<'a> {
    /// For a group that settled, `[amount, charge]` for each member.
    Members(Vec<(Amount, Amount)>),
    Recorded {
        #[serde(borrow)]
        legs: Vec<Leg<'a>>,
        parties: Vec<AccountId>,
    },
    Moved {
        former_broker: BrokerId,
    },
    Unopened {
        unopened: BTreeSet<AccountId>,
    },
}

impl Findings<'_> {
    pub fn of(Recorded { legs, parties }: &Recorded) -> Self {
        let legs = legs.iter().map(|leg| (leg.kind.name(), leg.from, leg.to, leg.asset, leg.amount));
        Self::Recorded { legs: legs.collect(), parties: parties.clone() }
    }

    pub fn to_text(&self) -> Option<Vec<u8>> {
        Some(serde_json::to_vec(self).expect("encoding into memory cannot fail"))
    }

    /// `in_columns` is what the other columns of the row say.
    pub fn into_detail(self, transaction: &Transaction, mut in_columns: Option<Detail>) -> Option<Detail> {
        Some(match self {
            Self::Members(members) => Detail::Members(members),
            Self::Recorded { legs, parties } => {
                let read = |(kind, from, to, asset, amount): Leg| {
                    Some(SettledLeg { kind: kind.parse().ok()?, from, to, asset, amount })
                };
                Detail::Recorded(Box::new(Recorded {
                    legs: legs.into_iter().map(read).collect::<Option<_>>()?,
                    parties,
                }))
            }
            Self::Moved { former_broker } => Detail::FormerBroker(former_broker),
            Self::Unopened { unopened } => {
                Unopened::mark(transaction, |account| unopened.contains(&account), &mut in_columns);
                in_columns?
            }
        })
    }
}
