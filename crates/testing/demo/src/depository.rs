//! The demo's business at feature level 4, slow enough to watch: instructions, a pledge, payouts and a fund's cycles.
//!
//! It only agrees and declares. The clerks settle, pay and fill.

use std::time::Duration;

use keelhaul_clearing::{BrokerId, Date, Packed, Transaction, json::parse};
use keelhaul_client::Client;
use serde_json::{Value, json};
use tokio::time::{Instant, MissedTickBehavior, interval};

const BOND: u32 = 900_001;
const FUND: u32 = 900_002;
/// The workload's cash, and its issuer, which has plenty.
const CASH: u32 = 1;
const ISSUER: u32 = 2;
/// The accounts that hold the bond and the fund at first. Brokers 1 to 3 carry them.
const FIRST_HOLDER: u64 = 101;
const HOLDERS: u64 = 1_000;
const ACCOUNTS_A_BROKER: u64 = 500;

const STEP: Duration = Duration::from_millis(500);
/// Each round has one payout and one cycle of the fund.
const ROUND_STEPS: u64 = 40;
/// The steps after which the buyer agrees to an instruction, and after which whatever still stops it is mended.
const MATCH_STEPS: u64 = 4;
const MEND_STEPS: u64 = 24;

/// Activates level 4 and lists the assets. A demo that resumes has done so already.
pub async fn open_depository(client: &Client) -> anyhow::Result<()> {
    let issue = |asset| json!({"op": "issue", "asset": asset, "first": FIRST_HOLDER, "count": HOLDERS, "amount": 10_000_000});
    let set_up = [
        json!({"op": "list_asset", "asset": BOND, "symbol": "T30", "kind": "bond", "cash": CASH, "issuer": ISSUER,
            "price": 1_000_000, "coupon_bps": 412, "coupon_hundredths": 50, "frequency": 2, "maturity": "2057-02-15"}),
        json!({"op": "list_asset", "asset": FUND, "symbol": "HARBOUR", "kind": "fund", "cash": CASH, "issuer": ISSUER,
            "price": 1_000_000, "band_bps": 100}),
        json!({"op": "set_asset", "asset": FUND, "forward": true}),
        issue(BOND),
        issue(FUND),
    ];
    let cash = [json!({"op": "set_decimals", "asset": CASH, "decimals": 2})];
    // No request can both set the level and use it.
    for (stream, lines) in [
        ("demo-level-4", &[json!({"op": "set_feature_level", "level": 4})][..]),
        ("demo-assets", &set_up),
        ("demo-cash", &cash),
    ] {
        if client.stream_next(stream).await? == 1 {
            client.stream(stream, 1).submit(packed(lines)).await?;
        }
    }
    Ok(())
}

/// Goes on for `duration`. What the cluster refuses is dropped.
pub async fn run_depository(client: Client, duration: Duration) {
    let (began, mut ticks) = (Instant::now(), interval(STEP));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    // An earlier run made fewer steps than transactions, so no `ref` is used twice.
    let mut step = client.query(&[]).await.map_or(0, |it| it.seq).next_multiple_of(ROUND_STEPS);
    let (first, mut dates) = (step, Vec::new());
    while ticks.tick().await - began < duration {
        let Ok(today) = client.business_date().await else { continue };
        dates.push(today);
        let made = |steps_ago| {
            let place = (step - first).checked_sub(steps_ago)?;
            Some(Delivery { number: first + place, date: dates[place as usize] })
        };
        let mut lines = vec![order(step)];
        lines.extend(made(0).map(|it| it.instruct(it.seller())));
        lines.extend(made(MATCH_STEPS).map(|it| it.instruct(it.buyer())));
        lines.extend(made(MEND_STEPS).and_then(|it| it.mend()));
        lines.extend(routine(step, today));
        client.submit_then(packed(&lines), drop);
        step += 1;
    }
}

fn packed(lines: &[Value]) -> Packed<Transaction> {
    let read = |line: &Value| parse(line.to_string().as_bytes(), Some(BrokerId::VENUE));
    lines.iter().map(|line| read(line).expect("the demo's transactions are well formed")).collect()
}

/// Neighbouring numbers give holders that are far apart.
fn holder(number: u64) -> u64 {
    FIRST_HOLDER + number * 383 % HOLDERS
}

fn broker(account: u64) -> u64 {
    account.div_ceil(ACCOUNTS_A_BROKER)
}

/// Of each four, one is on hold for a while, and one has a seller that must first get the bonds.
struct Delivery {
    number: u64,
    date: Date,
}

impl Delivery {
    fn is_held(&self) -> bool {
        self.number % 4 == 1
    }

    fn is_short(&self) -> bool {
        self.number % 4 == 3
    }

    fn seller(&self) -> u64 {
        holder(self.number) + if self.is_short() { HOLDERS } else { 0 }
    }

    fn buyer(&self) -> u64 {
        holder(self.number + HOLDERS / 2)
    }

    fn quantity(&self) -> u64 {
        10_000 * (1 + self.number % 47)
    }

    fn instruct(&self, side: u64) -> Value {
        json!({"op": "instruct", "by": broker(side), "seller": self.seller(), "buyer": self.buyer(), "ref": self.number,
            "asset": BOND, "quantity": self.quantity(), "cash_amount": self.quantity() / 1_000 * 1_012,
            "settle_date": self.date.to_string(), "held": self.is_held() && side == self.seller()})
    }

    fn mend(&self) -> Option<Value> {
        let (seller, lender) = (self.seller(), holder(self.number));
        if self.is_short() {
            return Some(
                json!({"op": "transfer", "by": broker(lender), "from": lender, "to": seller, "asset": BOND,
                "amount": self.quantity()}),
            );
        }
        self.is_held().then(|| {
            json!({"op": "set_hold", "by": broker(seller), "seller": seller, "buyer": self.buyer(), "ref": self.number,
                "held": false})
        })
    }
}

fn order(step: u64) -> Value {
    let (account, size) = (holder(step / 2), if step.is_multiple_of(3) { "units" } else { "cash_amount" });
    json!({"op": "order", "by": broker(account), "account": account, "asset": FUND, size: 5_000 * (1 + step % 19)})
}

/// What happens once in each round.
fn routine(step: u64, today: Date) -> Vec<Value> {
    let round = step / ROUND_STEPS;
    match step % ROUND_STEPS {
        0 => {
            // The demo's date stands still, so no coupon falls due. A new bond makes an extra payment instead.
            let (asset, four_years_on) = (u64::from(FUND) + round, Date(today.0 + 1_461).to_string());
            vec![
                json!({"op": "list_asset", "asset": asset, "symbol": format!("NOTE-{round}"), "kind": "bond", "cash": CASH,
                    "issuer": ISSUER, "price": 1_000_000, "coupon_bps": 400, "frequency": 2, "maturity": four_years_on}),
                json!({"op": "issue", "asset": asset, "first": FIRST_HOLDER, "count": HOLDERS, "amount": 100_000}),
                json!({"op": "announce", "asset": asset, "record_date": today.to_string()}),
                json!({"op": "declare", "asset": asset, "rate": 20_000_000_000_u64, "extra": true}),
                json!({"op": "reserve", "by": broker(FIRST_HOLDER), "account": FIRST_HOLDER, "ref": round,
                    "to": FIRST_HOLDER + HOLDERS, "asset": asset, "amount": 40_000}),
            ]
        }
        20 => vec![json!({"op": "cut_off", "asset": FUND})],
        30 => vec![json!({"op": "strike", "asset": FUND, "price": 998_000 + round * 1_237 % 4_000})],
        _ => Vec::new(),
    }
}
