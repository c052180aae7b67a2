//! What a back office reads: statements, and the records of accounts and assets.

use std::{collections::BTreeMap, ops::RangeInclusive};

use keelhaul_api_types::{self as rpc, typed};
use keelhaul_clearing::{AccountId, Amount, AssetId, BrokerId, Date, Note, Seq};
use keelhaul_protocol::{
    api::{Code, Failure},
    archive::Lookup,
    history::{Line, LineNote, STATEMENT_LINES_MAX, StatementQuery, moment::Day, subjects::Subject},
    results::{AccountDetails, READ_RECORDS_MAX, Read, ReadResult, SYMBOL_BYTES_MAX},
};

use super::cycles::Cycles;
use super::{moments::day, reads::not_carried, status::executed_with_doubt};
use crate::{broker_quota::Work, caller::Caller, fetch, service::Service};

const ALL_TIME: RangeInclusive<Seq> = Seq(1)..=Seq(u64::MAX);
const LINES_DEFAULT: u64 = 10_000;
/// Listing the assets keeps a resolver as long as the largest query of an ordinary broker's does.
const ASSETS_WORK: Work = Work::ReadingLatest(usize::MAX);
/// An account may hold every asset, and have given every broker its authority.
const ACCOUNT_WORK: Work = Work::ReadingLatest(128);

/// Makes an answer of so many items. A large one is made on another thread, since payments pass through this one.
pub(super) async fn build<T: Send + 'static>(
    caller: &Caller,
    item_count: usize,
    make: impl FnOnce() -> Result<T, Failure> + Send + 'static,
) -> Result<T, Failure> {
    const QUICK_ITEMS_MAX: usize = 1_000;
    if item_count <= QUICK_ITEMS_MAX { make() } else { Box::pin(caller.quota.compute(make)).await }
}

pub(super) fn by_asset(balances: &[(AssetId, Amount)]) -> BTreeMap<u32, u64> {
    balances.iter().map(|(asset, amount)| (asset.0, amount.0)).collect()
}

/// An account's broker, and the transaction after which that was found. Only the venue is told that there is no such account.
async fn carrier(
    service: &Service,
    caller: &Caller,
    account: u32,
    min_seq: Option<Seq>,
) -> Result<(BrokerId, Seq), Failure> {
    let (seq, carriers) = service.read(Read::Brokers(vec![(AccountId(account), 1)]), min_seq).await?;
    match carriers.unwrap_brokers()[0] {
        Some(carrier) => Ok((carrier, seq)),
        None if caller.broker == BrokerId::VENUE => {
            Err(Code::NotFound.because(format_args!("there is no account {account}")))
        }
        None => Err(not_carried(account)),
    }
}

fn ensure_carries(caller: &Caller, carrier: BrokerId, account: u32) -> Result<(), Failure> {
    if [BrokerId::VENUE, carrier].contains(&caller.broker) { Ok(()) } else { Err(not_carried(account)) }
}

/// Fails unless the caller may read an account, and gives the transaction after which that was found.
pub(super) async fn check_carrier(
    service: &Service,
    caller: &Caller,
    account: u32,
    min_seq: Option<Seq>,
) -> Result<Seq, Failure> {
    let (carrier, seq) = carrier(service, caller, account, min_seq).await?;
    ensure_carries(caller, carrier, account).map(|()| seq)
}

/// The stretches in which the caller carried an account, as far as `end` at least.
pub(super) async fn tenures(
    service: &Service,
    caller: &Caller,
    account: AccountId,
    end: Seq,
) -> Result<Vec<RangeInclusive<Seq>>, Failure> {
    let (carrier, seq) = carrier(service, caller, account.0, Some(end)).await?;
    if caller.broker == BrokerId::VENUE {
        return Ok(vec![ALL_TIME]);
    }
    fetch::learn_moves(service, seq).await?;
    Ok(service.directory().known().moves.tenures(account, carrier, caller.broker))
}

/// Narrows a statement to the time in which the caller carried the account. That must be one unbroken stretch, or its
/// pages would not add up.
async fn within_tenure(
    service: &Service,
    caller: &Caller,
    query: StatementQuery,
    end: Seq,
) -> Result<StatementQuery, Failure> {
    let StatementQuery { account, from, to, .. } = query;
    let tenures = tenures(service, caller, account, end).await?;
    if tenures.is_empty() {
        return Err(not_carried(account.0));
    }
    if tenures == [ALL_TIME] {
        return Ok(query);
    }
    // An empty range still shows the balances after `to`.
    let (first, last) = (from.min(to), to.max(Seq(1)));
    let mut met = tenures.into_iter().filter(|it| first <= *it.end() && *it.start() <= last);
    match (met.next(), met.next()) {
        (Some(only), None) => {
            Ok(StatementQuery { from: query.from.max(*only.start()), to: query.to.min(*only.end()), ..query })
        }
        (Some(earlier), Some(later)) => {
            let (left, returned) = (*earlier.end(), *later.start());
            let message = format!(
                "this broker did not carry account {account} between transactions {left} and {returned}: ask for one \
                 statement with `to` {left}, and another with `from` {returned}"
            );
            Err(Code::Forbidden.because(message).with_next(returned.0))
        }
        (None, _) => {
            Err(Code::Forbidden
                .because(format_args!("this broker did not carry account {account} at that time")))
        }
    }
}

/// The first and the last business day that a statement is to cover.
fn dates(request: &rpc::StatementRequest) -> Result<(Option<Date>, Option<Date>), Failure> {
    let parse = |name, text: &Option<String>| {
        let date = text.as_deref().map(str::parse::<Date>).transpose();
        date.map_err(|problem| Code::Malformed.because(format_args!("`{name}` {problem}")))
    };
    match (
        parse("date", &request.date)?,
        parse("from_date", &request.from_date)?,
        parse("to_date", &request.to_date)?,
    ) {
        (date, None, None) => Ok((date, date)),
        (Some(_), ..) => Err(Code::Malformed.because("give either `date`, or `from_date` and `to_date`")),
        (_, Some(first), Some(last)) if first > last => {
            Err(Code::Malformed.because("`from_date` is after `to_date`"))
        }
        (_, first, last) => Ok((first, last)),
    }
}

pub async fn statement(caller: &Caller, request: rpc::StatementRequest) -> Result<rpc::Statement, Failure> {
    let (from_date, to_date) = dates(&request)?;
    let is_from_end = match request.order.as_deref() {
        None | Some("oldest") => false,
        Some("newest") => true,
        Some(_) => return Err(Code::Malformed.because("`order` must be oldest or newest")),
    };
    let limit = request.limit.unwrap_or(LINES_DEFAULT).clamp(1, STATEMENT_LINES_MAX.into()) as u32;
    let (account, from) = (AccountId(request.account), Seq(request.from.unwrap_or(1).max(1)));
    let last_seen = request.to.unwrap_or(0).max(from.0 - 1);
    caller.ensure_kept(request.generation.as_deref(), last_seen).await?;
    let wanted = Seq(request.to.unwrap_or(u64::MAX));

    // The past can be stated without a majority, but "everything acknowledged" cannot.
    let (end, doubt) = executed_with_doubt(&caller.service, wanted).await?;
    let service = &caller.with_permit(Work::Stating).await?;
    let (mut query, mut provisional) = (
        StatementQuery { account, from, to: wanted.min(end), limit, is_from_end, reader: caller.broker },
        None,
    );
    let transactions_of = async |date: Date| match day(service, caller.broker, date, end).await? {
        Day::Closed { first, last } => Ok((first, Some(last))),
        Day::Open { first } => Ok((first, None)),
        Day::ToCome { today } => {
            let message = format!("{date} has no statement yet: the business date is {today}");
            Err(doubt.clone().unwrap_or_else(|| Code::NotFound.because(message)))
        }
    };
    if let Some(date) = from_date {
        query.from = query.from.max(transactions_of(date).await?.0);
    }
    let to_date = match (from_date, to_date) {
        (Some(_), None) => match day(service, caller.broker, Date::MAX, end).await? {
            Day::ToCome { today } => Some(today),
            _ => Some(Date::MAX),
        },
        _ => to_date,
    };
    if let Some(date) = to_date {
        let last = transactions_of(date).await?.1;
        (query.to, provisional) = (query.to.min(last.unwrap_or(end)), last.is_none().then_some(true));
    }
    let query = within_tenure(service, caller, query, end).await?;
    let service = caller.with_permit(Work::Searching).await?;
    caller.expect_items(limit as usize)?;
    let mut page = service.look_up(Lookup::Statement(query)).await?.unwrap_statement();
    // An archive whose storing lags far behind may cover less than it was asked for.
    let next = match is_from_end {
        false => (page.has_more || page.to < query.to).then_some(page.to.0 + 1),
        true if page.to < query.to => return Err(Code::Unavailable.because("the archive is behind")),
        true => page.has_more.then(|| page.from.0 - 1),
    };
    let broker = caller.broker;
    page.notes
        .retain(|it| it.only_for.is_none_or(|submitter| [BrokerId::VENUE, submitter].contains(&broker)));
    let note_of = move |seq, notes: &[LineNote]| {
        notes.binary_search_by_key(&seq, |it| it.seq).map_or(Note::None, |place| notes[place].note.clone())
    };
    let line = |line: &Line, subject: Subject, note: Note| rpc::StatementLine {
        date: subject.date.to_string(),
        op: subject.cause.op_name().map(String::from),
        security: subject.cause.security.map(|asset| asset.0),
        instruction: subject.instruction.map(|id| format!("{}/{}/{}", id.seller, id.buyer, id.reference.0)),
        reference: subject.reference.or_else(|| note.borrowed().reference().map(String::from)),
        memo: note.borrowed().memo().map(String::from),
        seq: line.seq.0,
        time: line.time.to_string(),
        kind: line.kind.name().to_owned(),
        asset: line.asset.0,
        amount: line.amount,
        counterparty: line.counterparty.map(|account| account.0),
    };
    let item_count = page.lines.len() + (page.opening.len() + page.closing.len()) / 4;
    build(caller, item_count, move || {
        let lines = page.lines.iter().zip(page.subjects);
        let lines = lines.map(|(it, subject)| line(it, subject, note_of(it.seq, &page.notes)));
        Ok(rpc::Statement {
            from: page.from.0,
            to: page.to.0,
            opening: by_asset(&page.opening),
            lines: if is_from_end { lines.rev().collect() } else { lines.collect() },
            closing: by_asset(&page.closing),
            next,
            provisional,
        })
    })
    .await
}

pub async fn account(
    caller: &Caller,
    rpc::AccountRequest { account }: rpc::AccountRequest,
) -> Result<rpc::AccountRecord, Failure> {
    let service = &caller.with_permit(ACCOUNT_WORK).await?;
    // Whose it is comes first, so that nobody can make a resolver copy out another's account.
    let seq = check_carrier(service, caller, account, None).await?;
    let (seq, found) = service.read(Read::Account(AccountId(account)), Some(seq)).await?;
    let AccountDetails { holdings, authorities, date } = *found
        .unwrap_account()
        .ok_or_else(|| Code::Unavailable.because("a resolver lacks an account that is open"))?;
    // It may have moved in between.
    ensure_carries(caller, holdings.record.broker, account)?;
    let item_count = holdings.balances.len() / 4;
    let balances = build(caller, item_count, move || Ok(by_asset(&holdings.balances))).await?;
    let authorities = authorities.into_iter().map(|(broker, authority)| rpc::AuthorityRecord {
        broker: broker.0.into(),
        band_bps: authority.band_bps.into(),
        limit: authority.limit.map(|limit| limit.0),
        used: authority.used(date).0,
    });
    Ok(rpc::AccountRecord {
        account,
        seq: seq.0,
        broker: holdings.record.broker.0.into(),
        class: holdings.record.class.into(),
        frozen: holdings.record.frozen,
        authorities: authorities.collect(),
        balances,
    })
}

pub async fn asset(
    caller: &Caller,
    rpc::AssetRequest { asset }: rpc::AssetRequest,
) -> Result<rpc::AssetRecord, Failure> {
    let service = &caller.with_permit(Work::ReadingLatest(1)).await?;
    let (seq, found) = service.read(Read::Assets(vec![AssetId(asset)]), None).await?;
    let (found, date, level) = found.unwrap_assets();
    let cycles = Cycles::read(caller, service, &found, seq).await?;
    let record = found.first().map(|it| cycles.add_to(typed::asset_record(it, date, level)));
    record.ok_or_else(|| Code::NotFound.because(format_args!("there is no asset {asset}")))
}

pub async fn assets(caller: &Caller, request: rpc::AssetsRequest) -> Result<rpc::AssetsReply, Failure> {
    const PAGE_ASSETS: u32 = READ_RECORDS_MAX as u32;
    let (first, limit) = (AssetId(request.from), PAGE_ASSETS + 1);
    let (read, work) = match request.symbol {
        None => (Read::AssetsFrom { first, limit }, ASSETS_WORK),
        Some(symbol) if (1..=SYMBOL_BYTES_MAX).contains(&symbol.len()) => {
            (Read::AssetsNamed { symbol, first, limit }, ACCOUNT_WORK)
        }
        Some(_) => return Err(Code::Malformed.because("`symbol` must be 1 to 32 characters")),
    };
    let service = &caller.with_permit(work).await?;
    caller.expect_items(PAGE_ASSETS as usize)?;
    let (seq, found) = service.read(read, None).await?;
    let count = if let ReadResult::Assets(page) = &found { page.records.len() } else { 0 };
    let (found, date, level) = build(caller, count, move || Ok(found.unwrap_assets())).await?;
    let cycles = Cycles::read(caller, service, &found, seq).await?;
    build(caller, found.len(), move || {
        let mut assets = found.iter().map(|it| cycles.add_to(typed::asset_record(it, date, level)));
        Ok(rpc::AssetsReply {
            seq: seq.0,
            assets: assets.by_ref().take(PAGE_ASSETS as usize).collect(),
            next: assets.next().map(|record| record.asset),
            date: date.to_string(),
        })
    })
    .await
}
