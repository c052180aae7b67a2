//! What the venue's history says of each bond, and the operator's answers where that leaves a doubt.

use std::{collections::HashMap, fmt, pin::pin, str::FromStr};

use anyhow::Context;
use futures_util::TryStreamExt;
use keelhaul_clearing::{AssetId, Date, FeatureLevel, Seq};
use keelhaul_client::{
    Client,
    rpc::{CouponHistory, CouponsRequest, StatusReply},
};
use keelhaul_protocol::history::moment::OTHER_DECLARES_MAX;

/// A node of 0.5.0 does not know the question, which would be put to it until the timeout.
pub fn ensure_served(status: &StatusReply) -> anyhow::Result<()> {
    for role in ["gateway", "archive"] {
        let nodes = status.nodes.iter().filter(|it| it.up && it.role == role && it.feature_level_max > 0);
        anyhow::ensure!(
            nodes.map(|it| it.feature_level_max).max().is_none_or(|it| it >= FeatureLevel::THIRD.0.into()),
            "every {role} runs an older release, which cannot say what is paid: upgrade one, or use that release's open-day"
        );
    }
    Ok(())
}

/// By the transactions after `since` and up to `at`.
pub async fn read(client: &Client, since: Seq, at: Seq) -> anyhow::Result<HashMap<AssetId, CouponHistory>> {
    let mut pages = pin!(client.coupons(CouponsRequest { from: 0, since: since.0, at: Some(at.0) }));
    let mut all = HashMap::new();
    while let Some(page) = pages.try_next().await? {
        all.extend(page.assets.into_iter().map(|it| (AssetId(it.asset), it)));
    }
    Ok(all)
}

/// All the declares that a bond's history stands for. One answer has only the latest few.
pub async fn all_declares(client: &Client, history: &CouponHistory) -> anyhow::Result<Vec<Seq>> {
    let (mut all, mut latest) = (Vec::new(), history.other_declares.clone());
    loop {
        all.extend(latest.iter().rev().map(|it| Seq(it.seq)));
        if latest.len() < OTHER_DECLARES_MAX {
            all.reverse();
            return Ok(all);
        }
        latest = before(client, history.asset, latest[0].seq).await?.other_declares;
    }
}

/// A bond's history just before a transaction.
pub async fn before(client: &Client, asset: u32, seq: u64) -> anyhow::Result<CouponHistory> {
    let before = CouponsRequest { from: asset, since: 0, at: Some(seq - 1) };
    let page = pin!(client.coupons(before)).try_next().await?.context("a list of coupons has no page")?;
    Ok(page.assets.into_iter().find(|it| it.asset == asset).unwrap_or_default())
}

/// Whether a bond's payment is paid. It names the last transaction that bears on that, and how many of the bond's dates
/// the payment covers, so no answer outlives the next of either.
#[derive(Clone, Copy, PartialEq)]
pub struct Question {
    pub asset: AssetId,
    pub seq: Seq,
    /// It is 0 while the holders are not all known, and an answer to that covers nothing.
    pub dates: usize,
}

impl fmt::Display for Question {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self { asset, seq, dates: 1 } => write!(out, "{asset}/{seq}"),
            Self { asset, seq, dates } => write!(out, "{asset}/{seq}/{dates}"),
        }
    }
}

impl FromStr for Question {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(asset, rest): (&str, &str)| {
            let (seq, dates) = rest.split_once('/').unwrap_or((rest, "1"));
            Some(Self { asset: asset.parse().ok()?, seq: seq.parse().ok()?, dates: dates.parse().ok()? })
        };
        text.split_once('/')
            .and_then(parse)
            .ok_or("give a payment's question as the command shows it, such as 7/1041")
    }
}

#[derive(Clone, PartialEq)]
pub enum Answer {
    Paid,
    /// With any dates, only those are unpaid, and the question's others are paid.
    Unpaid(Vec<Date>),
}

/// Reads a question, and any dates that follow it after colons.
pub fn parse_unpaid(text: &str) -> Result<(Question, Answer), &'static str> {
    let mut parts = text.split(':');
    let question = parts.next().unwrap_or_default().parse()?;
    let dates = parts
        .map(|date| date.parse().or(Err("give each unpaid date after a colon, as in 7/1041/2:2027-07-15")));
    Ok((question, Answer::Unpaid(dates.collect::<Result<_, _>>()?)))
}

pub type Answers = HashMap<AssetId, (Question, Answer)>;

#[test]
fn the_history_is_asked_for_only_if_some_gateway_knows_the_question() {
    let is_served = |levels: &[u32]| {
        let node = |&feature_level_max| keelhaul_client::rpc::NodeStatus {
            up: true,
            role: "gateway".into(),
            feature_level_max,
            ..Default::default()
        };
        ensure_served(&StatusReply { nodes: levels.iter().map(node).collect(), ..Default::default() }).is_ok()
    };
    assert_eq!([&[2, 2][..], &[2, 3], &[]].map(is_served), [false, true, true]);
}
