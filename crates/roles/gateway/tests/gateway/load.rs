//! Open-loop load on the model, in simulated time, and what became of it.

use std::{collections::BTreeMap, ops::Range};

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Movement, Notes, Operation, Packed, Transaction,
};
use keelhaul_gateway::{Call, Submission};
use keelhaul_protocol::api::{Code, Share};
use keelhaul_protocol::keys::KeyProof;
use rand::Rng;

use crate::{GATEWAYS, Scene};

pub const SECONDS: u64 = 10;
pub const BROKERS: u16 = 200;
pub const CASH: AssetId = AssetId(1);

/// In transactions, but for the waits.
#[derive(Debug, Default)]
pub struct LoadSummary {
    pub within_50_ms: u64,
    pub within_100_ms: u64,
    pub within_200_ms: u64,
    /// The same, by the second in which they were sent.
    pub by_second: [u64; SECONDS as usize + 1],
    pub late: u64,
    pub refused: u64,
    pub over_share: BTreeMap<Share, u64>,
    pub unknown: u64,
    pub wait_max_ms: u64,
    pub refusal_wait_max_ms: u64,
    /// When the last was sent that was refused or late.
    pub last_miss_ms: u64,
}

impl LoadSummary {
    pub fn confirmed(&self) -> u64 {
        self.within_200_ms + self.late
    }

    /// Asserts what others may expect during an attack: none refused, 99% within 100 ms, and all within 300.
    #[track_caller]
    pub fn assert_unharmed(&self) {
        assert_eq!((self.refused, self.unknown), (0, 0), "{self:?}");
        assert!(self.within_100_ms * 100 >= self.confirmed() * 99 && self.wait_max_ms <= 300, "{self:?}");
    }

    /// Asserts that none was refused, that 99% came within 50 ms, and all within 200.
    #[track_caller]
    pub fn assert_undisturbed(&self) {
        assert_eq!((self.refused, self.unknown, self.late), (0, 0, 0), "{self:?}");
        assert!(self.within_50_ms * 100 >= self.within_200_ms * 99, "{self:?}");
    }
}

/// Some brokers, who together offer `rate` transfers a second in requests of `size`.
#[derive(Clone)]
pub struct Load {
    pub brokers: Range<u16>,
    pub rate: u64,
    pub size: u64,
    pub asset: AssetId,
    /// How long each call to the asset's rule takes.
    pub rule_us: u64,
    /// Whether each broker uses all gateways, rather than one.
    pub is_spread: bool,
    /// The gateway that all use, if that is not left to each.
    pub gateway: Option<u16>,
    pub during_ms: Range<u64>,
}

pub fn market(rate: u64) -> Load {
    let size = rate.div_ceil(10_000);
    Load {
        brokers: 0..BROKERS,
        rate,
        size,
        asset: CASH,
        rule_us: 1,
        is_spread: false,
        gateway: None,
        during_ms: 0..SECONDS * 1_000,
    }
}

pub fn transfers(asset: AssetId, mark: u64, count: u64) -> Packed<Transaction> {
    let transfer = Movement::Transfer { from: AccountId(1), to: AccountId(2), asset, amount: Amount(mark) };
    std::iter::repeat_n(Transaction { by: BrokerId(1), operation: Operation::Move(transfer) }, count as usize)
        .collect()
}

pub fn submit(broker: u16, transactions: Packed<Transaction>) -> Call {
    Call::Submit(Submission {
        broker: BrokerId(broker),
        key: KeyProof::of("first"),
        reference: None,
        transactions,
        notes: Notes::NONE,
        wants_legs: false,
    })
}

pub fn offer<const N: usize>(
    scene: &mut Scene,
    loads: [Load; N],
    mut each_ms: impl FnMut(&mut Scene, u64),
) -> [LoadSummary; N] {
    let mut summaries = std::array::from_fn(|_| LoadSummary::default());
    let (mut offered, mut sent) = ([0; N], Vec::new());
    let requests = loads.each_ref().map(|load| transfers(load.asset, load.rule_us, load.size));
    for now_ms in 0..(SECONDS + 5) * 1_000 {
        each_ms(scene, now_ms);
        for (place, load) in loads.iter().enumerate() {
            let elapsed_ms = now_ms.clamp(load.during_ms.start, load.during_ms.end) - load.during_ms.start;
            while offered[place] < load.rate * elapsed_ms / 1_000 {
                offered[place] += load.size;
                let broker = scene.world.rng().random_range(load.brokers.clone());
                let gateway = if load.is_spread { scene.world.rng().random() } else { broker };
                scene.call(
                    load.gateway.unwrap_or(gateway % GATEWAYS),
                    sent.len() as u64,
                    submit(broker, requests[place].clone()),
                );
                sent.push((place, now_ms));
            }
        }
        for (ticket, reply) in scene.step() {
            let (place, sent_ms) = sent[ticket as usize];
            let summary: &mut LoadSummary = &mut summaries[place];
            let (size, wait_ms) = (loads[place].size, now_ms - sent_ms);
            if reply.is_err() || wait_ms > 200 {
                summary.last_miss_ms = summary.last_miss_ms.max(sent_ms);
            }
            match reply {
                Ok(_) => {
                    *(if wait_ms <= 200 { &mut summary.within_200_ms } else { &mut summary.late }) += size;
                    summary.within_50_ms += size * u64::from(wait_ms <= 50);
                    summary.within_100_ms += size * u64::from(wait_ms <= 100);
                    summary.by_second[sent_ms as usize / 1_000] += size * u64::from(wait_ms <= 200);
                    summary.wait_max_ms = summary.wait_max_ms.max(wait_ms);
                }
                Err(failure) if failure.code == Code::OutcomeUnknown => summary.unknown += size,
                Err(failure) => {
                    summary.refused += size;
                    summary.refusal_wait_max_ms = summary.refusal_wait_max_ms.max(wait_ms);
                    if let Some(share) = failure.share {
                        *summary.over_share.entry(share).or_default() += size;
                    }
                }
            }
        }
    }
    summaries
}
