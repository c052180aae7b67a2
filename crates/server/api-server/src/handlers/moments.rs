//! The book as of one moment: positions, an asset's holders and accounts. The archives answer, so no payment waits.

use std::{fmt, str::FromStr};

use keelhaul_api_types as rpc;
use keelhaul_clearing::{AssetId, BrokerId, Date, Seq};
use keelhaul_protocol::{
    api::{Code, Failure},
    archive::Lookup,
    history::moment::{Day, MomentQuery, MomentResult, NextPage, PAGE_ITEMS_MAX, PageQuery, PositionKey},
    results::{Read, open_items::OpenItem},
};

use super::{agents, books::build, open_items::show_instruction, status::executed_with_doubt};
use crate::{broker_quota::Work, caller::Caller, fetch, service::Service};

const LIMIT_DEFAULT: u64 = 10_000;
/// So many positions take about 3 MB of JSON.
const LIMIT_MAX: u32 = 50_000;
/// So many packed positions take no more memory than one item of an answer.
const PACKED_PER_ITEM: usize = 4;
const WHOLE_BPS: u32 = 10_000;

/// What every such request has.
struct Paging {
    at: Option<u64>,
    date: Option<String>,
    after: Option<String>,
    limit: Option<u64>,
    generation: Option<String>,
}

/// What `next` and `after` stand for. It fixes the moment and the scope, so that no list mixes two of either.
#[derive(Clone, Copy)]
struct Cursor {
    at: Seq,
    from: PositionKey,
    all_brokers: bool,
}

impl fmt::Display for Cursor {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let scope = if self.all_brokers { "all" } else { "own" };
        write!(out, "{}-{}-{}-{scope}", self.at, self.from.account(), self.from.asset())
    }
}

impl FromStr for Cursor {
    type Err = Failure;

    fn from_str(text: &str) -> Result<Self, Failure> {
        let parse = || {
            let [at, account, asset, scope @ ("all" | "own")] = Vec::from_iter(text.splitn(4, '-'))[..]
            else {
                return None;
            };
            let from = PositionKey::new(account.parse().ok()?, asset.parse().ok()?);
            Some(Self { at: at.parse().ok()?, from, all_brokers: scope == "all" })
        };
        parse().ok_or_else(|| Code::Malformed.because("`after` must be the `next` of an earlier page"))
    }
}

/// A request whose moment is fixed, and that has its permit.
struct Reading {
    service: Service,
    reader: BrokerId,
    cursor: Cursor,
    limit: u32,
    /// The last transaction that is known of.
    end: Seq,
    /// Why there may be later ones.
    doubt: Option<Failure>,
}

/// Says that a moment lies ahead. Its `next` tells that from a fault, which is worth riding out.
fn yet_to_come(what: fmt::Arguments, end: Seq) -> Failure {
    Code::Unavailable
        .because(format_args!("{what}: the log ends with transaction {end}"))
        .with_next(end.0 + 1)
}

/// How a date stood after the transaction `through`. Every call that takes a `date` goes by this.
pub(super) async fn day(
    service: &Service,
    reader: BrokerId,
    date: Date,
    through: Seq,
) -> Result<Day, Failure> {
    let query = MomentQuery::Day { date, through };
    Ok(service.look_up(Lookup::Moment { reader, query }).await?.unwrap_moment().unwrap_day())
}

impl Reading {
    async fn begin(caller: &Caller, paging: Paging, limit_max: u32) -> Result<Self, Failure> {
        let date = paging.date.as_deref().map(Date::from_str).transpose();
        let date = date.map_err(|problem| Code::Malformed.because(format_args!("`date` {problem}")))?;
        let after = paging.after.as_deref().map(Cursor::from_str).transpose()?;
        let at = after.map(|cursor| cursor.at).or(paging.at.map(Seq));
        if paging.at.is_some() && date.is_some() {
            return Err(Code::Malformed.because("give `at` or `date`, and not both"));
        }
        if paging.at.is_some() && paging.at.map(Seq) != at {
            return Err(Code::Malformed.because("`after` is from a page with another `at`"));
        }
        caller.ensure_kept(paging.generation.as_deref(), at.unwrap_or_default().0).await?;
        // The past can be read without a majority, but "everything acknowledged" cannot.
        let wanted = at.or(date.map(|_| Seq(0))).unwrap_or(Seq(u64::MAX));
        let (end, doubt) = executed_with_doubt(&caller.service, wanted).await?;
        let (reader, all_brokers) = (caller.broker, caller.broker == BrokerId::VENUE);
        let mut reading = Self {
            service: caller.with_permit(Work::Lookup).await?,
            reader,
            cursor: after.unwrap_or(Cursor { at: end, from: PositionKey::default(), all_brokers }),
            limit: paging.limit.unwrap_or(LIMIT_DEFAULT).clamp(1, limit_max.into()) as u32,
            end,
            doubt,
        };
        reading.cursor.at = match (at, date) {
            (Some(at), _) if at > end => {
                return Err(yet_to_come(format_args!("there is no transaction {at} yet"), end));
            }
            (Some(at), _) => at,
            (None, Some(date)) => match day(&reading.service, reader, date, end).await? {
                Day::Closed { last, .. } => last,
                Day::Open { .. } | Day::ToCome { .. } => {
                    return Err(yet_to_come(
                        format_args!("the business date {date} has not closed yet"),
                        end,
                    ));
                }
            },
            (None, None) => end,
        };
        reading.service.ensure_informed(reading.cursor.at).await?;
        Ok(reading)
    }

    /// Fails if its cursor asks for more than the reader may see.
    fn page(&self, may_see_all: bool) -> Result<PageQuery, Failure> {
        let Cursor { at, from, all_brokers } = self.cursor;
        if all_brokers && !may_see_all && self.reader != BrokerId::VENUE {
            return Err(
                Code::Forbidden.because("only the venue and an asset's agent may go on with this list")
            );
        }
        Ok(PageQuery {
            at,
            carrier: if all_brokers { BrokerId::VENUE } else { self.reader },
            from,
            limit: self.limit,
        })
    }

    async fn ask(&self, query: MomentQuery) -> Result<MomentResult, Failure> {
        Ok(self.service.look_up(Lookup::Moment { reader: self.reader, query }).await?.unwrap_moment())
    }

    /// A page's `next` and its `done_bps`.
    fn next(&self, next: Option<NextPage>) -> (Option<String>, u32) {
        let text = next.map(|next| Cursor { from: next.from, ..self.cursor }.to_string());
        (text, next.map_or(WHOLE_BPS, |next| next.done_bps.into()))
    }

    async fn later_decimals(&self) -> Result<Vec<u32>, Failure> {
        let query = MomentQuery::LaterDecimals { after: self.cursor.at, through: self.end };
        Ok(self.ask(query).await?.unwrap_later_decimals().into_iter().map(|it| it.0).collect())
    }

    /// Whether the reader is an asset's agent now, and carried its issuer at the moment too.
    async fn is_agent(&self, asset: AssetId) -> Result<bool, Failure> {
        let (service, at) = (&self.service, self.cursor.at);
        let (seq, found) = service.read(Read::Assets(vec![asset]), Some(self.end)).await?;
        let unlisted = || Code::NotFound.because(format_args!("there is no asset {asset}"));
        let security = found.unwrap_assets().0.first().ok_or_else(unlisted)?.1.listing.security;
        let Some(issuer) = security.map(|it| it.issuer).filter(|_| self.reader != BrokerId::VENUE) else {
            return Ok(false);
        };
        let (represented, seq) = agents::represented(service, self.reader, [issuer].into(), seq).await?;
        if represented.is_empty() {
            return Ok(false);
        }
        // Any broker may have its own holders without a majority, but an agent may have been replaced meanwhile.
        self.doubt.clone().map_or(Ok(()), Err)?;
        fetch::learn_moves(service, seq).await?;
        Ok(service.directory().known().moves.broker(issuer, at).is_none_or(|broker| broker == self.reader))
    }
}

pub async fn positions(
    caller: &Caller,
    request: rpc::PositionsRequest,
) -> Result<rpc::PositionsReply, Failure> {
    balances(caller, request, None).await
}

pub async fn holders(caller: &Caller, request: rpc::HoldersRequest) -> Result<rpc::PositionsReply, Failure> {
    let rpc::HoldersRequest { asset, at, date, after, limit, marks, packed, generation } = request;
    let request =
        rpc::PositionsRequest { at, date, after, limit, marks, packed, generation, later_decimals: false };
    balances(caller, request, Some(AssetId(asset))).await
}

async fn balances(
    caller: &Caller,
    rpc::PositionsRequest { at, date, after, limit, marks, packed, generation, later_decimals }: rpc::PositionsRequest,
    asset: Option<AssetId>,
) -> Result<rpc::PositionsReply, Failure> {
    let (is_first, limit_max) = (after.is_none(), if packed { PAGE_ITEMS_MAX } else { LIMIT_MAX });
    let mut reading =
        Reading::begin(caller, Paging { at, date, after, limit, generation }, limit_max).await?;
    let is_agent = if let Some(asset) = asset { reading.is_agent(asset).await? } else { false };
    reading.cursor.all_brokers |= is_first && is_agent;
    caller.expect_items(reading.limit as usize / if packed { PACKED_PER_ITEM } else { 1 })?;
    let query = MomentQuery::Positions { page: reading.page(is_agent)?, asset, with_marks: marks };
    let (positions, marks, next) = reading.ask(query).await?.unwrap_positions();
    let ((next, done_bps), Cursor { at, all_brokers, .. }) = (reading.next(next), reading.cursor);
    let later_decimals = if later_decimals { reading.later_decimals().await? } else { Vec::new() };
    build(caller, if packed { marks.len() } else { positions.len() }, move || {
        let marks = marks.iter().map(|(asset, price)| (asset.0, price.0)).collect();
        let reply = rpc::PositionsReply {
            at: at.0,
            next,
            all_brokers,
            marks,
            done_bps,
            later_decimals,
            ..Default::default()
        };
        if packed {
            let (packed, packed_count) = (positions.bytes().clone(), positions.len() as u32);
            return Ok(rpc::PositionsReply { packed, packed_count, ..reply });
        }
        let shown = positions.iter().map(|(account, asset, amount)| rpc::Position {
            account: account.0,
            asset: asset.0,
            amount: amount.0,
        });
        Ok(rpc::PositionsReply { positions: shown.collect(), ..reply })
    })
    .await
}

pub async fn accounts(caller: &Caller, request: rpc::AccountsRequest) -> Result<rpc::AccountsReply, Failure> {
    let rpc::AccountsRequest { at, date, after, limit, generation } = request;
    let reading = Reading::begin(caller, Paging { at, date, after, limit, generation }, LIMIT_MAX).await?;
    caller.expect_items(reading.limit as usize)?;
    let (accounts, next) = reading.ask(MomentQuery::Accounts(reading.page(false)?)).await?.unwrap_accounts();
    let ((next, done_bps), at) = (reading.next(next), reading.cursor.at.0);
    build(caller, accounts.len(), move || {
        let shown = accounts
            .iter()
            .map(|(account, broker)| rpc::CarriedAccount { account: account.0, broker: broker.0.into() });
        Ok(rpc::AccountsReply { at, accounts: shown.collect(), next, done_bps })
    })
    .await
}

/// A page of the instructions that were open at a date's close.
pub(super) async fn instructions(
    caller: &Caller,
    date: String,
    after: Option<String>,
    limit: u64,
) -> Result<rpc::InstructionsReply, Failure> {
    let row = after.map_or(Ok(0), |it| it.parse());
    let row = row.map_err(|_| Code::Malformed.because("`after` must be the `next` of an earlier page"))?;
    let paging = Paging { at: None, date: Some(date), after: None, limit: Some(limit), generation: None };
    let reading = Reading::begin(caller, paging, LIMIT_MAX).await?;
    caller.expect_items(reading.limit as usize)?;
    let query = PageQuery { from: PositionKey(row), ..reading.page(false)? };
    let page = reading.ask(MomentQuery::Instructions(query)).await?.unwrap_instructions().ok_or_else(|| {
        Code::NotFound.because(
            "the store has lost the record of the instructions at that close, and the history that it was made from",
        )
    })?;
    build(caller, page.rows.len(), move || {
        let shown = page.rows.into_iter().map(|(it, reference)| rpc::InstructionRecord {
            reference,
            ..show_instruction(OpenItem::Instruction(it.id, it.instruction, it.shortfall, it.status))
        });
        let next = page.next.map(|row| row.to_string());
        Ok(rpc::InstructionsReply { seq: query.at.0, instructions: shown.collect(), next })
    })
    .await
}
