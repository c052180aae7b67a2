//! The names of faults, shared by the simulation and by runs on real processes.

use std::fmt;

use keelhaul_protocol::{NodeId, Time};
use serde::{Deserialize, Serialize};

macro_rules! kinds {
    ($($(#[$doc:meta])* $kind:ident = $name:literal,)*) => {
        /// Something that may cost time, and never an answer.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        pub enum FaultKind {
            $($(#[$doc])* #[serde(rename = $name)] $kind,)*
        }

        impl FaultKind {
            /// Every kind.
            pub const ALL: &[Self] = &[$(Self::$kind),*];

            /// Its name in reports and flags.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$kind => $name,)*
                }
            }
        }
    };
}

kinds! {
    /// Any node is killed, and later started again.
    Kill = "kill",
    /// The leader of the sequencers or of the ledger is.
    KillLeader = "kill-leader",
    /// As many sequencers are as leaves a majority.
    KillMinority = "kill-minority",
    /// A node is frozen, and later woken.
    Pause = "pause",
    /// A node runs many times slower.
    Slow = "slow",
    /// A node can neither send nor hear.
    Isolate = "isolate",
    /// A node can send but not hear, or hear but not send.
    CutOneWay = "cut-one-way",
    /// The cluster falls into two sides.
    Partition = "partition",
    /// Messages are delayed, lost, repeated and reordered.
    RoughNetwork = "rough-network",
    /// A node returns with an empty disk.
    EmptyDisk = "empty-disk",
    /// A node returns with an old copy of its disk.
    OldDisk = "old-disk",
    /// Transactions are on a bare majority. One of it returns without them, and the rest are not heard.
    BareMajority = "bare-majority",
    /// Every node loses power at once, and unsynced writes are dropped or torn.
    PowerLoss = "power-loss",
    /// One node does.
    TornWrite = "torn-write",
    /// A bit flips on a disk.
    FlippedBit = "flipped-bit",
    /// A node's fsync fails.
    FailedSync = "failed-sync",
    /// A node's disk is full.
    FullDisk = "full-disk",
    /// A node's clock jumps.
    ClockJump = "clock-jump",
    /// A majority of the sequencers is down.
    LostMajority = "lost-majority",
    /// Every copy of one shard is killed.
    LostShard = "lost-shard",
    /// Every node of one role is killed, such as both resolvers.
    LostRole = "lost-role",
    /// Every archive returns with an empty disk.
    LostArchives = "lost-archives",
    /// The object store is out of reach, full, or fails now and then.
    StoreOutage = "store-outage",
    /// More disks are lost than the cluster survives by itself, and `keelhaul recover` brings it back.
    Disaster = "disaster",
    /// The base ledger takes back its newest entries.
    Rewrite = "rewrite",
    /// Every node is restarted in turn.
    RollingRestart = "rolling-restart",
    /// An executor joins.
    AddExecutor = "add-executor",
    /// An executor leaves for good.
    RemoveExecutor = "remove-executor",
}

impl fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.name())
    }
}

/// One fault, as it was dealt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incident {
    /// What was done.
    pub kind: FaultKind,
    /// To whom.
    pub nodes: Vec<NodeId>,
    /// When.
    pub began: Time,
    /// When it was undone.
    pub ended: Time,
}

impl fmt::Display for Incident {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { kind, nodes, began, ended } = self;
        write!(formatter, "{:7.3} s to {:7.3} s  {kind}", began.as_secs_f64(), ended.as_secs_f64())?;
        nodes.iter().try_for_each(|node| write!(formatter, " {node}"))
    }
}
