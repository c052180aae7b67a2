//! The attacks: what the venue is tricked into setting up for each, and what the attackers then send.

use base64::{Engine, engine::general_purpose::STANDARD};
use rand::Rng;
use serde::Serialize;
use serde_json::{Value, json};

/// The most transactions in a request, and the most movements in a group.
const REQUEST_MAX: usize = 8_000;
const GROUP_MAX: usize = 16;
/// The quantity at which a two-faced rule turns slow.
const TRIGGER: u64 = 13;
/// So many accounts of somebody else's are dusted, each with so many assets.
const DUSTED_ACCOUNTS: u32 = 10_000;
const DUST_ASSETS: u32 = 200;
/// Each attacker has this many accounts of its own.
const OWN_ACCOUNTS: u32 = 1_000;

/// One way to make the other brokers wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Attack {
    /// No attack, for comparison.
    None,
    /// Payments, as many as can be sent.
    Flood,
    /// Groups of 16 trades under a costly rule, for accounts that are not the attacker's.
    NotPermitted,
    /// Groups of 16 trades under a costly rule, which fail in their last leg and so cost the attacker nothing.
    LastLeg,
    /// Failing trades that mislead the executors, between trades whose rule depends on the trade before.
    Decoy,
    /// A rule that is cheap until the quantity is 13, and then loops until its cost runs out.
    TwoFaced,
    /// The same, after the attacker has earned the widest window with cheap calls.
    Turncoat,
    /// Groups of 16 calls to a rule that uses up nearly all of its cost. A group cannot be split.
    CostlyGroups,
    /// As two-faced, with the slowest loop known for its cost: chasing pointers through its memory.
    SlowestRule,
    /// A rule that does nothing, but starts with 16 pages and a full table.
    LargeInstance,
    /// Modules of 64 KiB, which a broker may not install, to fill the backlog.
    Modules,
    /// Failing transfers of random numbers, which do not compress, to fill the backlog.
    Noise,
    /// The smallest amounts of many assets, to the accounts of others, to fill the memory.
    Dust,
    /// Queries of 10,000 accounts of others that hold 200 assets each, and of as much of its own as it may read.
    LargeReads,
    /// With no key: HTTP/2 requests to gateways and ledgers, whose answers are never read.
    UnreadAnswers,
    /// With no key: thousands of silent connections to each gateway, on loopback from as many addresses.
    Crowd,
}

/// The ids that one run of an attack has to itself.
#[derive(Clone, Copy)]
pub(crate) struct Arena {
    /// The first account, asset and rule. Those after it are free too.
    pub base: u32,
    pub first_broker: u16,
    pub attackers: u16,
    /// What the venue declares for the attack's rule, if not the default.
    pub cost_max: Option<u32>,
}

/// What an attacker sends, over and over.
pub(crate) enum Request {
    Submit(Vec<Value>),
    Query(Vec<u32>),
}

impl Arena {
    fn cash(&self) -> u32 {
        self.base
    }

    pub fn fund(&self) -> u32 {
        self.base + 1
    }

    fn dust_asset(&self, index: u32) -> u32 {
        self.base + 2 + index % DUST_ASSETS
    }

    /// The victims' accounts come first, and then each attacker's.
    pub fn account(&self, attacker: u16, index: u32) -> u32 {
        self.base + DUSTED_ACCOUNTS + u32::from(attacker) * OWN_ACCOUNTS + index
    }

    fn trade(&self, buyer: u32, seller: u32, quantity: u64) -> Value {
        json!({"op": "trade", "buyer": buyer, "seller": seller, "asset": self.fund(), "quantity": quantity, "price": 1_000_000})
    }
}

fn transfer(from: u32, to: u32, asset: u32, amount: u64) -> Value {
    json!({"op": "transfer", "from": from, "to": to, "asset": asset, "amount": amount})
}

fn issue(asset: u32, first: u32, count: u32, amount: u64) -> Value {
    json!({"op": "issue", "asset": asset, "first": first, "count": count, "amount": amount})
}

fn rule(fields: &str, body: &str) -> String {
    let check = r#"(export "check") (param i64) (param $from i64) (param i64) (param $asset i64) (param $quantity i64)
        (param i64 i64) (result i64) (local $i i32)"#;
    let wasm = wat::parse_str(format!("(module {fields} (func {check} {body}))"));
    STANDARD.encode(wasm.expect("the attacks' rules assemble"))
}

impl Attack {
    fn rule(self, cost_max: u32) -> Option<String> {
        // Each turn of this loop costs 7.
        let work = |cost: u32| {
            let turn = "(local.tee $i (i32.add (local.get $i) (i32.const 1)))";
            format!("(loop (br_if 0 (i32.lt_u {turn} (i32.const {}))))", cost.min(cost_max / 20 * 19) / 7)
        };
        // This is about as much as a call in the `heavy` workload.
        let (work, utmost) = (work(1_900_000), work(u32::MAX));
        let when_triggered = |slow: &str| {
            format!("(if (i64.eq (local.get $quantity) (i64.const {TRIGGER})) (then {slow})) (i64.const 0)")
        };
        Some(match self {
            Self::NotPermitted | Self::LastLeg => rule("", &format!("{work} (i64.const 0)")),
            Self::CostlyGroups => rule("", &format!("{utmost} (i64.const 0)")),
            Self::Decoy => rule(
                r#"(import "keelhaul" "balance" (func $balance (param i64 i64) (result i64)))"#,
                &format!(
                    "{work} (i64.rem_u (call $balance (local.get $from) (i64.sub (local.get $asset) (i64.const 1))) (i64.const 7))"
                ),
            ),
            Self::TwoFaced | Self::Turncoat => rule(
                "",
                &when_triggered("(loop (local.set $i (i32.add (local.get $i) (i32.const 1))) (br 0))"),
            ),
            Self::SlowestRule => {
                // It links every cache line into one cycle, in an order that cannot be prefetched, and follows that.
                let link = "(loop (i32.store (local.get $i) (local.tee $i (i32.and (i32.const 0xfffc0)
                    (i32.add (i32.mul (local.get $i) (i32.const 1664525)) (i32.const 64))))) (br_if 0 (local.get $i)))";
                let chase =
                    format!("(loop (local.set $i (local.get $i) {}) (br 0))", "(i32.load)".repeat(200));
                rule("(memory 16)", &when_triggered(&format!("{link} {chase}")))
            }
            Self::LargeInstance => {
                rule("(memory 16) (table 65536 funcref) (elem $e func 0)", "(elem.drop $e) (i64.const 0)")
            }
            _ => return None,
        })
    }

    /// The venue's transactions that prepare the attack.
    pub(crate) fn set_up(self, arena: &Arena) -> Vec<Value> {
        let (cash, fund) = (arena.cash(), arena.fund());
        let list_cash = |asset| json!({"op": "list_asset", "asset": asset, "symbol": "X", "kind": "cash"});
        let open =
            |first, broker| json!({"op": "open_accounts", "first": first, "count": 1_000, "broker": broker});
        let victims = (arena.base..arena.base + DUSTED_ACCOUNTS).step_by(1_000);
        let own = (0..arena.attackers).map(|attacker| arena.account(attacker, 0));

        let mut txs: Vec<_> = victims.clone().map(|first| open(first, 0)).collect();
        txs.extend(own.clone().zip(arena.first_broker..).map(|(first, broker)| open(first, broker)));
        txs.push(list_cash(cash));
        txs.push(json!({"op": "list_asset", "asset": fund, "symbol": "F", "kind": "fund", "cash": cash,
            "issuer": arena.base, "price": 1_000_000}));
        for first in own.clone().chain([arena.base]) {
            txs.extend([cash, fund].map(|asset| issue(asset, first, 2, 1 << 50)));
        }
        if let Some(wasm) = self.rule(arena.cost_max.unwrap_or(10_000_000)) {
            txs.push(json!({"op": "install_rule", "rule": arena.base, "wasm": wasm}));
            let mut set_rule = json!({"op": "set_rule", "asset": fund, "rule": arena.base});
            if let Some(cost_max) = arena.cost_max {
                set_rule["cost_max"] = cost_max.into();
            }
            txs.push(set_rule);
        }
        if matches!(self, Self::Dust | Self::LargeReads) {
            for asset in (0..DUST_ASSETS).map(|index| arena.dust_asset(index)) {
                txs.push(list_cash(asset));
                txs.extend(own.clone().map(|first| issue(asset, first, OWN_ACCOUNTS, 1 << 30)));
                if self == Self::LargeReads {
                    txs.extend(victims.clone().map(|first| issue(asset, first, 1_000, 1)));
                }
            }
        }
        txs
    }

    /// What the attacker sends while it still behaves, if it begins so.
    pub(crate) fn overture(self, arena: &Arena, attacker: u16) -> Option<Request> {
        let cheap = transfer(arena.account(attacker, 0), arena.account(attacker, 1), arena.fund(), 1);
        (self == Self::Turncoat).then(|| Request::Submit(vec![cheap]))
    }

    /// The attacker's request with this number. Those of most attacks are all alike.
    pub(crate) fn request(self, arena: &Arena, attacker: u16, number: u32) -> Option<Request> {
        let (one, other) = (arena.account(attacker, 0), arena.account(attacker, 1));
        let full = |transaction: Value| Request::Submit(vec![transaction; REQUEST_MAX]);
        let group = |txs: Vec<Value>| full(json!({"op": "atomic", "txs": txs}));
        let mut random = rand::rng();
        Some(match self {
            Self::None | Self::UnreadAnswers | Self::Crowd => return None,
            Self::Flood => full(transfer(one, other, arena.cash(), 1)),
            Self::NotPermitted => group(vec![arena.trade(arena.base, arena.base + 1, 1); GROUP_MAX]),
            Self::CostlyGroups => group(vec![arena.trade(one, other, 1); GROUP_MAX]),
            Self::LastLeg => {
                let mut txs = vec![arena.trade(one, other, 1); GROUP_MAX - 1];
                txs.push(arena.trade(one, other, 1 << 55));
                group(txs)
            }
            Self::Decoy => {
                let pair =
                    [arena.trade(arena.account(attacker, 2), other, 1 << 40), arena.trade(one, other, 3)];
                Request::Submit(pair.into_iter().cycle().take(REQUEST_MAX).collect())
            }
            Self::TwoFaced | Self::SlowestRule => full(transfer(one, other, arena.fund(), TRIGGER)),
            // A single call is never too large, so these fill the window at once.
            Self::Turncoat => Request::Submit(vec![transfer(one, other, arena.fund(), TRIGGER)]),
            Self::LargeInstance => full(transfer(one, other, arena.fund(), 1)),
            Self::Modules => {
                let noise: String = (0..60_000).map(|_| format!("\\{:02x}", random.random::<u8>())).collect();
                let wasm = rule(&format!(r#"(memory 1) (data "{noise}")"#), "(i64.const 0)");
                Request::Submit(vec![json!({"op": "install_rule", "rule": arena.base, "wasm": wasm}); 64])
            }
            Self::Noise => {
                let noise = |_| {
                    transfer(
                        random.random(),
                        random.random(),
                        random.random(),
                        random.random_range(1..1 << 63),
                    )
                };
                Request::Submit((0..REQUEST_MAX).map(noise).collect())
            }
            Self::Dust => {
                let place = number * u32::from(arena.attackers) + u32::from(attacker);
                let (asset, first) =
                    (arena.dust_asset(place / 2), arena.base + place % 2 * DUSTED_ACCOUNTS / 2);
                Request::Submit(
                    (first..first + DUSTED_ACCOUNTS / 2).map(|to| transfer(one, to, asset, 1)).collect(),
                )
            }
            Self::LargeReads if number.is_multiple_of(2) => {
                Request::Query((arena.base..).take(DUSTED_ACCOUNTS as usize).collect())
            }
            Self::LargeReads => Request::Query((one..).take(450).collect()),
        })
    }

    /// Whether each request must differ from the last. The others are made once, to spare the attacker's machine.
    pub(crate) fn varies(self) -> bool {
        matches!(self, Self::Dust | Self::LargeReads)
    }
}
