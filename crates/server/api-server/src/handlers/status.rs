//! How far everything has come: the stages, the nodes and the batches.

use std::time::Duration;

use keelhaul_api_types as rpc;
use keelhaul_clearing::{BrokerId, FeatureLevel, Seq};
use keelhaul_gateway::NodeView;
use keelhaul_protocol::{
    Metric,
    api::{Code, Failure},
    archive::Lookup,
    results::Read,
    results::balances::BalanceQuery,
    settlement::{BatchNumber, Coverage, Header, SettlementProgress},
};
use tokio::time::timeout;

use crate::{broker_quota::Work, caller::Caller, level, service::Service};

/// The status is most wanted when nodes are down, so it does not wait long for an archive.
const HEADER_WAIT_MAX: Duration = Duration::from_millis(300);
/// A copy of every node's report costs about as much as reading 64 accounts.
const STATUS_WORK: Work = Work::Reading(64);

/// The last executed transaction, which covers all that were acknowledged before this call. Out of reach
/// of a majority, a resolver's word has to do, but only if it goes as far as `wanted`: the resolver may be
/// cut off too, and cannot vouch that nothing comes later.
pub async fn executed(service: &Service, wanted: Seq) -> Result<Seq, Failure> {
    Ok(executed_with_doubt(service, wanted).await?.0)
}

/// The same, and why the log may go further, unless a majority has said that it does not.
pub async fn executed_with_doubt(service: &Service, wanted: Seq) -> Result<(Seq, Option<Failure>), Failure> {
    let doubt = match service.latest().await {
        Ok(seq) => return Ok((seq, None)),
        Err(doubt) => doubt,
    };
    let heard = service.overview().await?.progress.executed;
    let (reached, _) = service.read(Read::Balances(BalanceQuery::of([])), Some(heard)).await?;
    if reached < wanted { Err(doubt) } else { Ok((reached, Some(doubt))) }
}

pub async fn status(caller: &Caller, _: rpc::StatusRequest) -> Result<rpc::StatusReply, Failure> {
    let broker = caller.broker;
    let latest = caller.service.latest().await;
    let service = &caller.with_permit(STATUS_WORK).await?;
    let current = async {
        let seq = latest?;
        Ok::<_, Failure>((seq, level::in_force_after(service, seq).await?))
    };
    let (current, overview) = (current.await, service.overview().await?);
    let (reached, level) = match current {
        // A resolver that reports a halt has reported the last transaction too.
        Err(doubt) if !caller.allows_stale && overview.progress.halted.is_none() => {
            return Err(Code::Unavailable.because(format_args!(
                "{}. Nodes that this gateway does not hear: {}. For its own view, send `Keelhaul-Allow-Stale: true`",
                overview.outage.as_deref().unwrap_or(&doubt.message),
                silent_nodes(&overview.nodes),
            )));
        }
        current => current.ok().unzip(),
    };
    let (progress, settled) = (&overview.progress, overview.settled.as_ref());
    let header = timeout(HEADER_WAIT_MAX, header(service, overview.rooted)).await.ok().and_then(Result::ok);
    // The stages are heard of from different nodes. A later one proves all that come before it.
    let vouched = settled.filter(|it| !it.is_behind());
    let certified = vouched.map(|it| it.certified.max(it.finalized));
    let published = vouched.and_then(|it| it.before_certificates).min(certified).or(certified);
    let anchored = settled.map(|it| it.anchored).max(certified);
    let in_store = overview.stored.max(overview.backed_up).unwrap_or_default();
    let executed =
        progress.executed.max(anchored.unwrap_or_default()).max(in_store).max(reached.unwrap_or_default());
    let hottest = progress.hottest.iter().filter(|_| broker == BrokerId::VENUE);
    let checked = overview.nodes.iter().filter_map(|node| node.report.find_metric("checked_seq"));
    // The referee may hear of a header first, and a rewrite may take it back.
    let checked = checked.map(|seq| seq as u64).max().min(anchored.map(|seq| seq.0));
    let backlog_seconds = overview.backlog_seconds();
    Ok(rpc::StatusReply {
        nodes: overview.nodes.into_iter().map(|node| describe_node(node, broker)).collect(),
        sequenced: progress.sequenced.max(executed).0,
        executed: executed.0,
        executed_at_least: reached.is_none().then_some(executed.0),
        anchored: anchored.map(|seq| seq.0),
        published: published.map(|seq| seq.0),
        certified: certified.map(|seq| seq.0),
        checked,
        r#final: vouched.map(|it| it.finalized.0),
        stored: overview.stored.unwrap_or_default().0,
        backed_up: overview.backed_up.unwrap_or_default().0,
        store_unknown: overview.stored.and(overview.backed_up).is_none().then_some(true),
        backlog_bytes: overview.backlog_bytes,
        backlog_budget_bytes: overview.backlog_budget_bytes,
        backlog_seconds,
        outage: overview.outage,
        broker: broker.0.into(),
        shards: overview.shards.into(),
        publish: overview.publish.to_string(),
        rewrites: settled.map_or(0, |it| it.rewrites),
        generation: Some(caller.service.generation().recoveries.generation().to_string()),
        feature_level: progress.feature_level.max(level.unwrap_or(FeatureLevel::FIRST)).0.into(),
        halted: progress.halted.map(|batch| batch.0),
        batch: header.flatten().map(|header| describe(&header, settled)),
        hottest: hottest
            .map(|&(account, share)| rpc::HotAccount { account: account.0, share_bps: share.into() })
            .collect(),
    })
}

/// What an operator who gets no status needs in order to end an outage.
pub fn silent_nodes(nodes: &[NodeView]) -> String {
    let silent = Vec::from_iter(nodes.iter().filter(|node| !node.is_up).map(|node| node.id.to_string()));
    if silent.is_empty() { "none".into() } else { silent.join(", ") }
}

pub async fn batch(caller: &Caller, request: rpc::BatchRequest) -> Result<rpc::Batch, Failure> {
    let number = BatchNumber(request.number);
    if number.0 == 0 {
        return Err(Code::NotFound.because("batches are numbered from 1"));
    }
    let rooted = caller.service.overview().await?.rooted;
    let service = &caller.with_permit(Work::Lookup).await?;
    if let Some(header) = header(service, number).await? {
        caller.ensure_kept(None, header.last.0).await?;
        service.ensure_informed(header.last).await?;
        return Ok(describe(&header, caller.service.overview().await?.settled.as_ref()));
    }
    // That one archive lacks it proves nothing, if that archive is behind or this side is cut off.
    if (1..=rooted.0).contains(&number.0) {
        return Err(Code::Unavailable.because("the archive that was asked is behind"));
    }
    Err(Code::NotFound.because(format_args!("batch {} has no header yet", number.0)))
}

pub async fn header(service: &Service, number: BatchNumber) -> Result<Option<Header>, Failure> {
    if number.0 == 0 {
        return Ok(None);
    }
    let headers = service.look_up(Lookup::Headers { from: number, limit: 1 }).await?.unwrap_headers();
    Ok(headers.into_iter().find(|header| header.number == number))
}

/// The stage of a transaction that is executed.
pub fn stage(seq: Seq, settled: Option<&SettlementProgress>) -> &'static str {
    let Some(settled) = settled else { return "unknown" };
    let unchecked = if let Coverage::Behind(claimed) = settled.coverage { claimed.certified } else { Seq(0) };
    let stages = [
        (settled.finalized, "final"),
        (unchecked, "unknown"),
        (settled.published(), "published"),
        (settled.certified, "certified"),
        (settled.anchored, "anchored"),
    ];
    stages.into_iter().find(|&(last, _)| seq <= last).map_or("executed", |(_, name)| name)
}

pub fn describe(header: &Header, settled: Option<&SettlementProgress>) -> rpc::Batch {
    rpc::Batch {
        number: header.number.0,
        first: header.first.0,
        last: header.last.0,
        hash: hex::encode(header.hash()),
        parent: hex::encode(header.parent),
        previous_root: hex::encode(header.previous_root),
        root: hex::encode(header.root),
        transactions_hash: hex::encode(header.transactions_hash),
        results_hash: hex::encode(header.results_hash),
        stage: stage(header.last, settled).to_owned(),
    }
}

fn describe_node(NodeView { id, is_up, report, .. }: NodeView, reader: BrokerId) -> rpc::NodeStatus {
    let may_see = |metric: &&Metric| crate::metrics::is_shown_to(Some(reader), metric);
    let series = report.metrics.iter().filter(may_see).flat_map(|metric| crate::metrics::series(metric, &[]));
    rpc::NodeStatus {
        name: id.to_string(),
        role: id.role.to_string(),
        up: is_up,
        leader: report.leader,
        ready: report.is_ready(),
        // JSON's readers know no infinite bound, and the histogram's count says the same.
        metrics: series.filter(|(name, _)| !name.contains("+Inf")).collect(),
        not_ready: report.not_ready,
        feature_level_max: report.feature_level_max.0.into(),
        version: report.version.into_owned(),
    }
}
