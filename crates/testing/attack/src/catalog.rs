//! The attacks: what the venue is tricked into setting up for each, and what the attackers then send.

use base64::{Engine, engine::general_purpose::STANDARD};
use rand::Rng;
use reqwest::Method;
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
/// A patient attacker behaves with so many of them, from this one on, and then strikes with so many calls at once.
const PAYERS: u32 = 990;
const FIRST_PAYER: u32 = 10;
const STRIKE_CALLS: usize = 2_000;
/// The largest body that a gateway parses on the spot, and the most parts that it takes in a gRPC message.
const QUICK_BODY_BYTES: usize = 256 << 10;
const MESSAGE_PARTS_MAX: usize = 160_000;
const BALANCE_IMPORT: &str = r#"(import "keelhaul" "balance" (func $balance (param i64 i64) (result i64)))"#;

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
    /// The same, after the attacker has behaved for two seconds with cheap calls.
    Turncoat,
    /// Groups of 16 calls to a rule that uses up nearly all of its cost. A group cannot be split.
    CostlyGroups,
    /// As two-faced, with the slowest loop known for its cost: chasing pointers through its memory.
    SlowestRule,
    /// After two seconds of calls that overlap, calls that cannot, to an ordinary rule whose charge follows a balance.
    Chain,
    /// After two seconds of cheap calls, the slowest loop, set off by a balance that changes in the same request.
    Sleeper,
    /// As sleeper, with a rule that always has the same cost, and is slow only while that balance is set.
    ConstantCost,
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
    /// Failing groups that name random accounts, whose brokers a gateway must look for to show the log.
    Scatter,
    /// Feeds from the beginning, the largest pages of the log and the longest statements, of its own large groups.
    Replay,
    /// Hundreds of bodies at once, each just small enough to be parsed on the spot, and malformed at its end.
    SmallBodies,
    /// gRPC messages of empty transactions, which take two bytes each on the wire and over a hundred in memory.
    EmptyParts,
    /// The same with empty submissions in sessions, each of which is a call that the gateway must take in.
    EmptySubmissions,
    /// One account's authority is given to 64,000 brokers, and then taken from the first and given back, for ever.
    Authorities,
    /// Large requests with a stream number that is far ahead. They go through the log, and are never sequenced.
    OutOfOrder,
    /// With no key: hundreds of requests at once for the newest snapshot.
    Snapshots,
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
    /// The set-up's last transaction, from which on the log is this run's.
    pub first_seq: u64,
    /// What the venue declares for the attack's rule, if not the default.
    pub cost_max: Option<u32>,
}

/// What an attacker sends, over and over.
pub(crate) enum Request {
    Submit(Vec<Value>),
    Query(Vec<u32>),
    /// Any other call. Its answer is read and thrown away.
    Raw(Method, String, Vec<u8>),
}

impl Arena {
    pub fn cash(&self) -> u32 {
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

    /// The broker of the honest back office, and the first of its two accounts.
    pub fn back_office(&self) -> (u16, u32) {
        (self.first_broker + 30_000, self.account(self.attackers, 0))
    }

    fn trade(&self, buyer: u32, seller: u32, quantity: u64) -> Value {
        json!({"op": "trade", "buyer": buyer, "seller": seller, "asset": self.fund(), "quantity": quantity, "price": 1_000_000})
    }
}

pub(crate) fn transfer(from: u32, to: u32, asset: u32, amount: u64) -> Value {
    json!({"op": "transfer", "from": from, "to": to, "asset": asset, "amount": amount})
}

/// A gRPC call whose one message holds nothing but a field of length 0, as often as it may.
fn empty_parts(method: &str, field: u8) -> Request {
    const LENGTH_DELIMITED: u8 = 2;
    let message = [field << 3 | LENGTH_DELIMITED, 0].repeat(MESSAGE_PARTS_MAX);
    let frame = [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat();
    Request::Raw(Method::POST, format!("/keelhaul.v1.Keelhaul/{method}"), frame)
}

fn issue(asset: u32, first: u32, count: u32, amount: u64) -> Value {
    json!({"op": "issue", "asset": asset, "first": first, "count": count, "amount": amount})
}

fn rule(fields: &str, body: &str) -> String {
    let check = r#"(export "check") (param i64) (param $from i64) (param $to i64) (param $asset i64) (param $quantity i64)
        (param i64 i64) (result i64) (local $i i32) (local $turns i32)"#;
    let wasm = wat::parse_str(format!("(module {fields} (func {check} {body}))"));
    STANDARD.encode(wasm.expect("the attacks' rules assemble"))
}

impl Attack {
    fn rule(self, cost_max: u32) -> Option<String> {
        // Each turn of this loop costs 7. It has a result, as the engine would otherwise skip it in all calls but the first.
        let work = |cost: u32| {
            let turn = "(local.tee $i (i32.add (local.get $i) (i32.const 1)))";
            let turns = cost.min(cost_max / 20 * 19) / 7;
            format!(
                "(drop (loop (result i32) (br_if 0 (i32.lt_u {turn} (i32.const {turns}))) (i32.const 0)))"
            )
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
                BALANCE_IMPORT,
                &format!(
                    "{work} (i64.rem_u (call $balance (local.get $from) (i64.sub (local.get $asset) (i64.const 1))) (i64.const 7))"
                ),
            ),
            Self::Chain => rule(
                BALANCE_IMPORT,
                &format!(
                    "{work} (i64.add (i64.const 1) (i64.rem_u (i64.div_u
                        (call $balance (local.get $from) (i64.sub (local.get $asset) (i64.const 1))) (i64.const 3)) (i64.const 7)))"
                ),
            ),
            Self::TwoFaced | Self::Turncoat => rule(
                "",
                &when_triggered("(loop (local.set $i (i32.add (local.get $i) (i32.const 1))) (br 0))"),
            ),
            Self::SlowestRule | Self::Sleeper | Self::ConstantCost => {
                // It links every cache line into one cycle, in an order that cannot be prefetched, and follows that.
                let link = "(loop (i32.store (local.get $i) (local.tee $i (i32.and (i32.const 0xfffc0)
                    (i32.add (i32.mul (local.get $i) (i32.const 1664525)) (i32.const 64))))) (br_if 0 (local.get $i)))";
                let chase =
                    format!("(loop (local.set $i (local.get $i) {}) (br 0))", "(i32.load)".repeat(200));
                if self == Self::SlowestRule {
                    return Some(rule("(memory 16)", &when_triggered(&format!("{link} {chase}"))));
                }
                let alarm = "(call $balance (i64.add (local.get $to) (i64.const 1)) (i64.sub (local.get $asset) (i64.const 1)))";
                let is_alarmed = format!("(i64.ne {alarm} (i64.const 0))");
                let body = if self == Self::Sleeper {
                    format!("(if {is_alarmed} (then {link} {chase})) (i64.const 0)")
                } else {
                    // The chase begins at address 4, which points to itself until the alarm is set.
                    format!(
                        "{link} (i32.store (i32.const 4) (select (i32.const 0) (i32.const 4) {is_alarmed}))
                        (local.set $i (i32.const 4)) (loop (local.set $i (local.get $i) {})
                            (br_if 0 (i32.lt_u (local.tee $turns (i32.add (local.get $turns) (i32.const 1))) (i32.const 15000))))
                        (i64.extend_i32_u (i32.eq (local.get $i) (i32.const 1)))",
                        "(i32.load)".repeat(200)
                    )
                };
                rule(&format!("{BALANCE_IMPORT} (memory 16)"), &body)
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
        if self.is_patient() {
            let payers = own.clone().map(|first| first + FIRST_PAYER);
            txs.extend(
                payers.flat_map(|first| [cash, fund].map(|asset| issue(asset, first, PAYERS, 1 << 40))),
            );
        }
        if self.has_back_office() {
            let (broker, first) = arena.back_office();
            txs.extend([open(first, broker), issue(cash, first, 2, 1 << 50)]);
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
    pub(crate) fn overture(self, arena: &Arena, attacker: u16, number: u32) -> Option<Request> {
        let cheap = |asset| transfer(arena.account(attacker, 0), arena.account(attacker, 1), asset, 1);
        match self {
            Self::Turncoat => Some(Request::Submit(vec![cheap(arena.fund())])),
            _ if self.is_patient() => {
                let payer = arena.account(attacker, FIRST_PAYER + number % PAYERS);
                Some(Request::Submit(vec![transfer(payer, arena.account(attacker, 1), arena.fund(), 1)]))
            }
            Self::Replay => {
                let group = json!({"op": "atomic", "txs": vec![cheap(arena.cash()); GROUP_MAX]});
                Some(Request::Submit(vec![group; 100]))
            }
            _ => None,
        }
    }

    /// The attacker's request with this number. Those of most attacks are all alike.
    pub(crate) fn request(self, arena: &Arena, attacker: u16, number: u32) -> Option<Request> {
        let (one, other) = (arena.account(attacker, 0), arena.account(attacker, 1));
        let full = |transaction: Value| Request::Submit(vec![transaction; REQUEST_MAX]);
        // Few such groups fit in a request, and a gateway would take seconds to receive 8,000.
        let group = |txs: Vec<Value>| Request::Submit(vec![json!({"op": "atomic", "txs": txs}); 100]);
        let get = |path: String| Request::Raw(Method::GET, path, Vec::new());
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
            Self::Chain => Request::Submit(vec![transfer(one, other, arena.fund(), 1); STRIKE_CALLS]),
            Self::Sleeper | Self::ConstantCost => {
                let alarm = arena.account(attacker, 2);
                let mut txs = vec![transfer(one, alarm, arena.cash(), 1)];
                txs.extend(vec![transfer(one, other, arena.fund(), 1); STRIKE_CALLS]);
                txs.push(transfer(alarm, one, arena.cash(), 1));
                Request::Submit(txs)
            }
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
            Self::Scatter => {
                let mut stray = |_| transfer(random.random(), random.random(), arena.cash(), 1);
                let group =
                    |_| json!({"op": "atomic", "txs": (0..GROUP_MAX).map(&mut stray).collect::<Vec<_>>()});
                Request::Submit((0..1_000).map(group).collect())
            }
            Self::Replay => get(match number % 3 {
                0 => format!("/v1/feed?from={}", arena.first_seq),
                1 => format!("/v1/log?from={}&limit=100000", arena.first_seq),
                _ => format!("/v1/accounts/{one}/statement?limit=50000"),
            }),
            Self::SmallBodies => {
                let member = format!("{},", transfer(1, 2, 1, 1));
                let members = member.repeat(QUICK_BODY_BYTES / member.len() - 1);
                Request::Raw(
                    Method::POST,
                    "/v1/transactions".to_owned(),
                    format!(r#"{{"txs":[{members}"#).into(),
                )
            }
            Self::EmptyParts => empty_parts("Submit", 3),
            Self::EmptySubmissions => empty_parts("Session", 1),
            Self::Authorities => {
                let change = |place: u32| {
                    let (broker, allowed) = if number < 8 {
                        (number * REQUEST_MAX as u32 + place + 1, true)
                    } else {
                        (1, place % 2 == 1)
                    };
                    json!({"op": "set_authority", "account": one, "broker": broker, "allowed": allowed})
                };
                Request::Submit((0..REQUEST_MAX as u32).map(change).collect())
            }
            Self::OutOfOrder => {
                let noise = |_| {
                    transfer(random.random(), random.random(), arena.cash(), random.random_range(1..1 << 63))
                };
                let txs: Vec<_> = (0..REQUEST_MAX).map(noise).collect();
                let body = json!({"stream": "ahead", "first": 1 << 30, "txs": txs});
                Request::Raw(Method::POST, "/v1/transactions".to_owned(), body.to_string().into())
            }
            Self::Snapshots => get("/v1/snapshots".to_owned()),
            Self::LargeReads if number.is_multiple_of(2) => {
                Request::Query((arena.base..).take(DUSTED_ACCOUNTS as usize).collect())
            }
            Self::LargeReads => Request::Query((one..).take(450).collect()),
        })
    }

    /// Whether it first earns a low price for its calls.
    fn is_patient(self) -> bool {
        matches!(self, Self::Chain | Self::Sleeper | Self::ConstantCost)
    }

    /// Whether each request must differ from the last. The others are made once, to spare the attacker's machine.
    pub(crate) fn varies(self) -> bool {
        matches!(self, Self::Dust | Self::LargeReads | Self::Replay | Self::Authorities)
    }

    /// By how much it multiplies the number of requests that an attacker has open.
    pub(crate) fn connections_factor(self) -> usize {
        match self {
            // A turncoat needs many to fill its window.
            Self::Turncoat | Self::Replay | Self::EmptySubmissions => 4,
            Self::EmptyParts => 16,
            Self::SmallBodies | Self::Snapshots => 64,
            _ => 1,
        }
    }

    /// Whether an honest back office is timed too. It makes the gateway follow the log, so not every attack has one.
    pub(crate) fn has_back_office(self) -> bool {
        use Attack::{EmptyParts, EmptySubmissions, Flood, Replay, Scatter, SmallBodies, Snapshots};
        matches!(
            self,
            Self::None | Flood | Scatter | Replay | SmallBodies | EmptyParts | EmptySubmissions | Snapshots
        )
    }
}
