//! Mirrors, which keep bodies that the base ledger does not get.

use keelhaul_clearing::Seq;
use serde::{Deserialize, Serialize};

use crate::{
    Hash, Timestamp,
    settlement::{BatchNumber, Header},
};

/// How many of so many mirrors must sign a certificate: all but one, and at least two.
pub fn signatures_needed(mirror_count: usize) -> usize {
    mirror_count.saturating_sub(1).max(2)
}

/// Which bodies go to the base ledger.
///
/// The other modes free a day's volume from the ledger's throughput, and `Never` keeps trades private. They are off because
/// an audit then depends on the mirrors. Choose one when the daily average outgrows the ledger. See journal/mirrors.md.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, derive_more::Display,
)]
#[serde(rename_all = "lowercase")]
pub enum Publish {
    /// All of them.
    #[default]
    #[display("always")]
    Always,
    /// All but those that wait when half of the backlog's budget is used.
    #[display("overflow")]
    Overflow,
    /// None.
    #[display("never")]
    Never,
}

impl Publish {
    /// Whether it is the default.
    pub fn is_always(&self) -> bool {
        *self == Self::Always
    }
}

impl std::str::FromStr for Publish {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let mut modes = [Self::Always, Self::Overflow, Self::Never].into_iter();
        modes.find(|mode| mode.to_string() == name).ok_or("it must be always, overflow or never")
    }
}

/// A mode that the operator has chosen. Of two, the later one is the greater, or else the one that publishes less.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Choice {
    /// It is above that of each choice before.
    pub number: u64,
    /// What was chosen.
    pub mode: Publish,
}

/// The two halves of an Ed25519 signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

/// What a mirror has synced to its disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// The public half of its key.
    pub key: [u8; 32],
    /// It has every body up to this batch's.
    pub held: BatchNumber,
    /// Its signature on the header that it was asked about, if it holds that batch.
    pub signature: Option<Signature>,
    /// That of its [`Auditors`], unless it has none from this generation of the venue.
    pub keys_version: Option<u64>,
}

/// The keys to which a mirror serves bodies that are not public.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Auditors {
    /// How many changes to the venue's API keys there had been.
    pub keys_version: u64,
    /// Each key's id, and when it expires.
    pub keys: Vec<(Hash, Option<Timestamp>)>,
}

/// Only a venue with mirrors sends these.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MirrorMessage {
    /// From a gateway to the archives, ten times a second while half of the backlog's budget is used.
    Overflowing,
    /// From an archive to a mirror, several times a slot: what do you hold, and will you sign this header?
    Ask(Option<Box<Header>>),
    /// The answer.
    Receipt(Box<Receipt>),
    /// From an archive to a mirror whose list is older.
    Auditors(Auditors),
    /// From the referee to a mirror. It is answered as a [lookup of transactions](crate::archive::Lookup) is.
    GetTransactions {
        /// The answer bears it.
        id: u64,
        /// That of their batch, which need not be in the venue's present chain.
        header: Box<Header>,
        /// The first that is wanted.
        first: Seq,
    },
    /// From an archive to a mirror, for each receipt: the newest that the venue has run with.
    Choice(Choice),
}
