//! What is agreed and not yet settled: instructions, reservations and orders.

use std::time::{Duration, Instant};

use keelhaul_api_types as rpc;
use keelhaul_clearing::{
    AccountId, BrokerId, FeatureLevel, Instruction, InstructionId, Record, Ref, RowKey, Seq, Sides, Status,
    Table,
};
use keelhaul_protocol::{
    api::{Code, Failure},
    results::{
        Read,
        open_items::{ItemPage, ItemScan, OpenItem},
    },
};

use super::{books::check_carrier, moments};
use crate::{broker_quota::Work, caller::Caller, level, service::Service};

const LIMIT_DEFAULT: u64 = 1_000;
pub(super) const LIMIT_MAX: u64 = 10_000;
/// Each instruction is tried, so a resolver is asked for no more than this at once.
const SCAN_ITEMS_MAX: usize = 512;
/// A broker's items may be far apart. After this long the search stops, and `next` says where.
const SEARCH_TIME_MAX: Duration = Duration::from_secs(2);
pub(super) const WORK: Work = Work::ReadingLatest(64);

/// What an instruction is `waiting_for`, where that has a word of its own.
const WAITS: [(Status, &str); 5] = [
    (Status::Unmatched, "match"),
    (Status::NotDue, "date"),
    (Status::OnHold, "hold"),
    (Status::ShortOfSecurities, "securities"),
    (Status::InsufficientFunds, "cash"),
];

struct Page<T> {
    seq: Seq,
    items: Vec<T>,
    next: Option<String>,
}

/// The caller's items between two keys, as far as `show` keeps them.
async fn page<T>(
    caller: &Caller,
    [first, last]: [RowKey; 2],
    after: Option<String>,
    limit: Option<u64>,
    show: impl Fn(OpenItem) -> Option<T>,
) -> Result<Page<T>, Failure> {
    let unreadable = || Code::Malformed.because("`after` must be the `next` of an earlier page");
    let from =
        after.map_or(Some(0), |text| text.parse::<u128>().ok()?.checked_add(1)).ok_or_else(unreadable)?;
    let limit = limit.unwrap_or(LIMIT_DEFAULT).clamp(1, LIMIT_MAX) as usize;
    caller.expect_items(limit)?;
    let (service, began) = (caller.with_permit(WORK).await?, Instant::now());
    if let Some(seq) = level::lacking_through(&service, FeatureLevel::SECOND, None).await? {
        return Ok(Page { seq, items: Vec::new(), next: None });
    }
    let (mut from, mut items, mut min_seq) = (from.max(first.place()), Vec::new(), None);
    loop {
        let scan = ItemScan {
            table: first.table,
            from,
            through: last.place(),
            limit: limit.min(SCAN_ITEMS_MAX) as u32,
        };
        let (seq, found) = service.read(Read::OpenItems(scan), min_seq).await?;
        let ItemPage { items: found, resume } = found.unwrap_open_items();
        let mut shown = found.into_iter().filter_map(|(place, item)| Some((place, show(item)?)));
        while let Some((place, item)) = shown.next() {
            items.push(item);
            if items.len() == limit {
                let has_more = resume.is_some() || shown.next().is_some();
                return Ok(Page { seq, items, next: has_more.then(|| place.to_string()) });
            }
        }
        let Some(resume) = resume else { return Ok(Page { seq, items, next: None }) };
        if began.elapsed() > SEARCH_TIME_MAX {
            return Ok(Page { seq, items, next: Some(resume.saturating_sub(1).to_string()) });
        }
        (from, min_seq) = (resume, Some(seq));
    }
}

pub(super) fn show_instruction(item: OpenItem) -> rpc::InstructionRecord {
    let (id, instruction @ Instruction { deal, .. }, shortfall, status) = item.unwrap_instruction();
    let side = |side| {
        let [agreed, held, cancelling] =
            [instruction.agreed, instruction.held, instruction.cancelling].map(|it| it.contains(side));
        Some(rpc::InstructionSide { agreed, held, cancelling })
    };
    let wait = WAITS.iter().find(|&&(its, _)| its == status).map_or(status.name(), |&(_, word)| word);
    rpc::InstructionRecord {
        seller: id.seller.0,
        buyer: id.buyer.0,
        r#ref: id.reference.0,
        asset: deal.asset.0,
        quantity: deal.quantity.0,
        cash_amount: deal.cash_amount.0,
        settle_date: deal.settle_date.to_string(),
        partial: deal.partial,
        state: if instruction.is_matched() { "matched" } else { "unmatched" }.to_owned(),
        seller_side: side(Sides::SELLER),
        buyer_side: side(Sides::BUYER),
        waiting_for: (status != Status::Ok).then(|| wait.to_owned()),
        shortfall: shortfall.map(|it| it.amount.0),
        shortfall_asset: shortfall.map(|it| it.asset.0),
        shortfall_account: shortfall.map(|it| it.account.0),
        reference: None,
    }
}

/// As an instruction's `settle_date` is written, so that the two compare as text.
pub(super) async fn business_date(service: &Service, min_seq: Option<Seq>) -> Result<String, Failure> {
    Ok(service.read(Read::Assets(Vec::new()), min_seq).await?.1.unwrap_assets().1.to_string())
}

pub async fn instructions(
    caller: &Caller,
    request: rpc::InstructionsRequest,
) -> Result<rpc::InstructionsReply, Failure> {
    let is_known = |state: &str| {
        ["matched", "ready", "overdue"].contains(&state)
            || WAITS.iter().any(|&(_, word)| word == state)
            || state.parse().is_ok_and(|status| {
                status == Status::Unmatched
                    || (status != Status::Ok && WAITS.iter().all(|&(its, _)| its != status))
            })
    };
    if !request.state.as_deref().is_none_or(is_known) {
        return Err(Code::Malformed
            .because("`state` must be matched, unmatched, ready, overdue, or a value of `waiting_for`"));
    }
    let today = match (request.state.as_deref(), &request.date) {
        (Some("overdue"), None) => Some(business_date(&caller.with_permit(WORK).await?, None).await?),
        (Some("overdue"), date) => date.clone(),
        _ => None,
    };
    let is_wanted = |shown: &rpc::InstructionRecord| {
        request.state.as_deref().is_none_or(|state| {
            [&*shown.state, shown.waiting_for.as_deref().unwrap_or("ready")].contains(&state)
                || today.as_ref().is_some_and(|today| shown.settle_date < *today)
        })
    };
    if let Some(date) = request.date {
        let limit = request.limit.unwrap_or(LIMIT_DEFAULT).clamp(1, LIMIT_MAX);
        let mut page = moments::instructions(caller, date, request.after, limit).await?;
        page.instructions.retain(is_wanted);
        return Ok(page);
    }
    let all = [RowKey::first(Table::Instruction, 0), RowKey::first(Table::Instruction, u32::MAX).last()];
    let show = |item| Some(show_instruction(item)).filter(is_wanted);
    let Page { seq, items, next } = page(caller, all, request.after, request.limit, show).await?;
    Ok(rpc::InstructionsReply { seq: seq.0, instructions: items, next })
}

/// One of the caller's instructions if that is open, and the transaction after which it was looked for.
pub(super) async fn find_instruction(
    caller: &Caller,
    id: InstructionId,
) -> Result<(Seq, Option<rpc::InstructionRecord>), Failure> {
    let mut found =
        page(caller, [Instruction::key(id); 2], None, Some(1), |item| Some(show_instruction(item))).await?;
    Ok((found.seq, found.items.pop()))
}

pub async fn instruction(
    caller: &Caller,
    request: rpc::InstructionRequest,
) -> Result<rpc::InstructionRecord, Failure> {
    let (seller, buyer) = (AccountId(request.seller), AccountId(request.buyer));
    let (_, found) =
        find_instruction(caller, InstructionId { seller, buyer, reference: Ref(request.r#ref) }).await?;
    found.ok_or_else(|| Code::NotFound.because("this broker has no such open instruction"))
}

/// A page of one account's items. A broker that has none there must carry the account, to be told so.
async fn page_of_account<T>(
    caller: &Caller,
    table: Table,
    request: rpc::AccountItemsRequest,
    show: impl Fn(OpenItem) -> T,
) -> Result<Page<T>, Failure> {
    let (first, is_first_page) = (RowKey::first(table, request.account), request.after.is_none());
    let page =
        page(caller, [first, first.last()], request.after, request.limit, |item| Some(show(item))).await?;
    if page.items.is_empty() && page.next.is_none() && (is_first_page || caller.broker == BrokerId::VENUE) {
        check_carrier(&caller.with_permit(WORK).await?, caller, request.account, Some(page.seq)).await?;
    }
    Ok(page)
}

pub async fn reservations(
    caller: &Caller,
    request: rpc::AccountItemsRequest,
) -> Result<rpc::ReservationsReply, Failure> {
    let show = |item: OpenItem| {
        let (account, reference, reservation) = item.unwrap_reservation();
        let pledge = reservation.pledge;
        rpc::ReservationRecord {
            account: account.0,
            r#ref: reference.0,
            to: pledge.to.0,
            asset: pledge.asset.0,
            amount: pledge.amount.0,
            until: pledge.until.map(|date| date.to_string()),
        }
    };
    let Page { seq, items, next } = page_of_account(caller, Table::Reservation, request, show).await?;
    Ok(rpc::ReservationsReply { seq: seq.0, reservations: items, next })
}

pub async fn orders(caller: &Caller, request: rpc::AccountItemsRequest) -> Result<rpc::OrdersReply, Failure> {
    let show = |item: OpenItem| {
        let (asset, order, stage) = item.unwrap_order();
        rpc::OrderRecord {
            asset: asset.0,
            cycle: stage.to_string(),
            cash_amount: order.cash.0,
            units: order.units.0,
        }
    };
    let Page { seq, items, next } = page_of_account(caller, Table::Order, request, show).await?;
    Ok(rpc::OrdersReply { seq: seq.0, orders: items, next })
}
