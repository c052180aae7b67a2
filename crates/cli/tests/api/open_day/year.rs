//! A seeded year of days, with short issuers, agents who do as they please, interrupted runs and a recovery.
//!
//! After each day, every holder has exactly its due, or the bond is listed. `KEELHAUL_SEED` gives another year.

use std::time::Duration;

use keelhaul_clearing::Date;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

const HOLDERS: [u32; 3] = [20, 21, 22];
/// A month's 4% of this is not whole, so each coupon is rounded.
const LOT: u64 = 3_000_000_001;
const PLENTY: u64 = 1 << 44;

/// A bond that has an issuer and a currency to itself.
struct Bond {
    asset: u32,
    issuer: u32,
    cash: u32,
    maturity: &'static str,
    held: [u64; 3],
    /// All that has fallen due to each holder.
    earned: [u64; 3],
}

impl Bond {
    fn has_matured(&self, today: Date) -> bool {
        *today.to_string() >= *self.maturity
    }

    fn begin_day(&mut self, date: Date) {
        let date = date.to_string();
        if date[8..] == self.maturity[8..] && *date <= *self.maturity {
            for (earned, held) in self.earned.iter_mut().zip(self.held) {
                *earned += held / 300 + if date == self.maturity { held } else { 0 };
            }
        }
    }

    async fn meddle(&mut self, venue: &Venue, today: Date, random: &mut StdRng) {
        let Self { asset, issuer, cash, .. } = *self;
        let (one, lots) = (random.random_range(0..3), LOT * random.random_range(1..9));
        let (other, soon) = ((one + 1) % 3, Date(today.0 + random.random_range(1..9)).to_string());
        match random.random_range(0..17) {
            0 => {
                _ = venue
                    .takes(json!({"op": "sweep", "from": issuer, "to": 19, "asset": cash, "keep": 0}))
                    .await
            }
            1..=3 => venue.apply(&[issue(cash, issuer, PLENTY)]).await,
            4 => {
                _ = venue.takes(json!({"op": "announce", "by": 1, "asset": asset, "record_date": soon})).await
            }
            5 => _ = venue.takes(json!({"op": "announce", "by": 1, "asset": asset})).await,
            6..=9 => {
                let mut declare = json!({"op": "declare", "by": 1, "asset": asset, "rate": one * 1_000_000});
                if random.random() {
                    declare["next"] = soon.into();
                }
                if random.random_ratio(3, 4) {
                    declare["extra"] = true.into();
                }
                if venue.takes(declare).await {
                    (0..3)
                        .for_each(|holder| self.earned[holder] += self.held[holder] * one as u64 / 1_000_000);
                }
            }
            10 if !self.has_matured(today) => {
                self.held[one] += lots * u64::from(venue.takes(issue(asset, HOLDERS[one], lots)).await)
            }
            11..=13 => {
                // The agent sends last month's coupon, this month's or the next, whether or not it is due.
                let month = Date(today.0 + 30 * one as u32 - 30).to_string();
                let date = format!("{}{}", &month[..8], &self.maturity[8..]);
                _ = venue.takes(json!({"op": "coupon", "by": 1, "asset": asset, "date": date})).await
            }
            _ => {
                let (from, to) = (HOLDERS[one], HOLDERS[other]);
                if venue
                    .takes(json!({"op": "transfer", "from": from, "to": to, "asset": asset, "amount": lots}))
                    .await
                {
                    self.held[one] -= lots;
                    self.held[other] += lots;
                }
            }
        }
    }
}

impl Venue {
    async fn takes(&self, tx: Value) -> bool {
        self.attempt(tx).await == "ok"
    }

    /// The payments that are left.
    fn left_after(&self, date: Date) -> Vec<Value> {
        let words = format!("open-day {date} --confirm --json --cluster cluster.json");
        let output = self.command(&words).output().unwrap();
        let plan: Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
        let mut left = plan["payments"].as_array().unwrap().clone();
        left.retain(|it| it["state"] != "declared" && it["state"] != "already_paid");
        assert_eq!(output.status.code(), Some(if left.is_empty() { 0 } else { 2 }));
        left
    }

    fn recover_from_its_disks(&mut self) {
        let recover = |program: &std::path::Path, dir: &std::path::Path| {
            let mut command = std::process::Command::new(program);
            let output = command.args(["recover", "--confirm", "--take-over", "--dir"]).arg(dir).output()?;
            assert!(output.status.success(), "{output:?}");
            Ok(())
        };
        self.cluster.stop_for(recover).unwrap();
        self.cluster.wait_until_ready(&self.cluster.nodes()).unwrap();
        self.manifest = self.cluster.manifest();
    }

    async fn check(&self, bonds: &mut [Bond], left: &[Value], today: Date) {
        let operator = self.broker(0, 0);
        let all =
            bonds.iter().map(|it| json!({"op": "pay_holders", "asset": it.asset, "first": 20, "count": 3}));
        operator.submit("test", self.next_of("test").await, all.collect()).await.unwrap();
        for (holder, account) in HOLDERS.into_iter().enumerate() {
            let record = operator.get(&format!("/v1/accounts/{account}")).await.unwrap();
            let balance = |asset: u32| {
                record["balances"][asset.to_string()].as_str().map_or(0, |it| it.parse().unwrap())
            };
            for bond in &mut *bonds {
                let (got, due, asset) = (balance(bond.cash), bond.earned[holder], bond.asset);
                let is_listed = left.iter().any(|it| it["asset"] == asset);
                assert!(
                    got == due || (got < due && is_listed),
                    "{today}: {account} has {got} of {due} for {asset}"
                );
                if bond.has_matured(today) && !is_listed {
                    assert_eq!(balance(asset), 0, "{today}: {account} still holds {asset}");
                    bond.held[holder] = 0;
                }
            }
        }
    }
}

#[tokio::test]
async fn in_a_year_of_days_each_holder_gets_exactly_its_due_or_the_payment_is_listed() {
    let seed = std::env::var("KEELHAUL_SEED").map_or(0, |it| it.parse().unwrap());
    let (random, mut venue) = (&mut StdRng::seed_from_u64(seed), Venue::on_a_friday().await);
    let mut bonds = Vec::new();
    for (number, maturity) in (0..).zip(["2030-01-15", "2030-01-16", "2028-05-03", "2028-11-28"]) {
        let (asset, issuer, cash) = (2 + number, 10 + number, 100 + number);
        let terms = json!({"cash": cash, "coupon_bps": 400, "coupon_hundredths": 0, "frequency": 12, "maturity": maturity});
        let currency =
            json!({"op": "list_asset", "asset": cash, "symbol": format!("C{cash}"), "kind": "cash"});
        venue.apply(&[currency, bond(asset, issuer, terms)[0].clone()]).await;
        venue.apply(&HOLDERS.map(|account| issue(asset, account, 900 * LOT))).await;
        bonds.push(Bond { asset, issuer, cash, maturity, held: [900 * LOT; 3], earned: [0; 3] });
    }

    let mut today: Date = "2028-01-14".parse().unwrap();
    let (disaster, end) = (today.0 + random.random_range(100..300), today.0 + 366);
    while today.0 < end {
        let days = today.0 + 1..=today.0 + random.random_range(1..12);
        today = Date(*days.end());
        bonds.iter_mut().for_each(|bond| days.clone().for_each(|day| bond.begin_day(Date(day))));
        match random.random_range(0..6) {
            0 => {
                venue.apply(&[json!({"op": "set_date", "date": today.to_string()})]).await;
                for bond in &mut bonds {
                    bond.meddle(&venue, today, random).await;
                }
            }
            1 | 2 => {
                let mut command =
                    venue.command(&format!("open-day {today} --confirm --cluster cluster.json"));
                let mut run = command.stdout(Stdio::null()).spawn().unwrap();
                while run.try_wait().unwrap().is_none() && venue.today().await != today.to_string() {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
                _ = (run.kill(), run.wait());
            }
            _ => {}
        }
        if days.contains(&disaster) {
            let operator = venue.broker(0, 0);
            let last = operator.get("/v1/accounts/20").await.unwrap()["seq"].take();
            let number = |text: &Value| text.as_str().unwrap().parse::<u64>().unwrap();
            until(async || {
                (number(&operator.get("/v1/status").await.unwrap()["backed_up"]) >= number(&last))
                    .then_some(())
            })
            .await;
            venue.recover_from_its_disks();
        }

        let left = venue.left_after(today);
        venue.check(&mut bonds, &left, today).await;
        for bond in &mut bonds {
            bond.meddle(&venue, today, random).await;
        }
    }

    // Once every issuer has the cash, nothing is left.
    venue.apply(&Vec::from_iter(bonds.iter().map(|bond| issue(bond.cash, bond.issuer, PLENTY)))).await;
    assert_eq!(venue.left_after(today), Vec::<Value>::new());
    venue.check(&mut bonds, &[], today).await;
}
