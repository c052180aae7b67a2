//! The routes that take no body. Each row makes a handler, its parameters, its description and its route, so those
//! cannot disagree.

use std::sync::Arc;

use axum::{Extension, Router, response::Response, routing};
use keelhaul_api_types::*;
use serde::Deserialize;
use utoipa::{IntoParams, OpenApi};

use super::{
    input::{Name, Parameters},
    output::Reply,
};
use crate::{caller::Caller, error_response::ErrorResponse, handlers, vouching::vouched};

/// A row is `name: method path (the path's parts) (the query's parameters) => handler(request) -> reply`.
macro_rules! table {
    ($(
        $(#[$($about:tt)*])*
        $name:ident: $method:ident $path:literal
        ($($(#[$($part_about:tt)*])* $part:ident: $part_type:ident),*)
        ($($(#[$($parameter_about:tt)*])* $parameter:ident: $parameter_type:ty),*)
        => $module:ident::$handler:ident($request:expr) -> $reply:ident;
    )*) => {
        $(mod $name {
            use super::*;

            #[derive(Deserialize, IntoParams)]
            #[into_params(parameter_in = Path)]
            pub struct Parts { $($(#[$($part_about)*])* $part: $part_type),* }

            #[derive(Deserialize, IntoParams)]
            #[into_params(parameter_in = Query)]
            #[serde(deny_unknown_fields)]
            pub struct Query { $($(#[$($parameter_about)*])* $parameter: $parameter_type),* }

            $(#[$($about)*])*
            #[utoipa::path($method, path = $path, params(Parts, Query), responses((status = OK, body = $reply)))]
            pub async fn $name(
                Extension(caller): Extension<Arc<Caller>>,
                Parameters(Query { $($parameter),* }): Parameters<Query>,
                Name(Parts { $($part),* }): Name<Parts>,
            ) -> Result<Response, ErrorResponse> {
                let request = $request;
                let handler = || handlers::$module::$handler(&caller, Clone::clone(&request));
                let is_read = stringify!($method) == "get";
                let reply = if is_read { vouched(&caller, handler).await } else { handler().await }?;
                reply.respond(&caller).await
            }
        })*

        #[derive(OpenApi)]
        #[openapi(paths($($name::$name),*))]
        pub struct Description;

        pub fn routes() -> Router {
            Router::new()$(.route($path, routing::$method($name::$name)))*
        }
    };
}

table! {
    /// One transaction, with its stage and batch.
    transaction: get "/v1/transactions/{seq}" (seq: u64) ()
        => log::transaction(TransactionRequest { seq }) -> TransactionReply;

    /// The number that one of the caller's streams expects next.
    stream: get "/v1/streams/{name}" (name: String) (
        /// With the venue's key, the broker whose stream is meant.
        owner: Option<u32>
    ) => reads::stream(StreamRequest { name, owner }) -> StreamReply;

    /// The entry that has a number in one of the caller's streams, however old it is.
    stream_entry: get "/v1/streams/{name}/{number}" (name: String, number: u64) (
        /// With the venue's key, the broker whose stream is meant.
        owner: Option<u32>
    ) => log::by_reference(ReferenceRequest { stream: name, number, owner }) -> LogEntry;

    /// The entries of the caller's request that had this id, however old it is.
    request_entries: get "/v1/requests/{id}" (#[param(format = "uuid")] id: String) ()
        => log::by_id(RequestLookup { id }) -> RequestEntries;

    /// The entries that have this `reference`, and on which the caller may see it, however old they are.
    reference_entries: get "/v1/references/{reference}" (reference: String) (
        /// The first sequence number. 1 unless given.
        from: Option<u64>,
        /// The most entries. 100 unless given, and at most 1,000 are given.
        limit: Option<u64>,
        /// The generation in which `from` was learnt. If a recovery has not kept that position, the answer is `recovered`.
        generation: Option<String>
    ) => references::entries(ReferenceLookup { reference, from, limit, generation }) -> ReferenceEntries;

    /// What the caller submitted, and what names or touches its accounts.
    log: get "/v1/log" () (
        /// The first sequence number. 1 unless given.
        from: Option<u64>,
        /// The most entries. 1,000 unless given.
        limit: Option<u64>,
        /// The generation in which `from` was learnt. If a recovery has not kept that position, the answer is `recovered`.
        generation: Option<String>
    ) => log::log(LogRequest { from: from.unwrap_or(1), limit, generation, ..Default::default() }) -> LogReply;

    /// The caller's next entries, as soon as there are any, or none after a second. Ask again from `next`.
    feed: get "/v1/feed/next" () (
        /// The first sequence number. 1 unless given.
        from: Option<u64>,
        /// The generation in which `from` was learnt. If a recovery has not kept that position, the answer is `recovered`.
        generation: Option<String>,
        /// Whether to give every `set_price` that is `ok` too.
        marks: Option<bool>
    ) => feed::next(FeedRequest {
        from: from.unwrap_or(1), packed: false, marks: marks.unwrap_or(false), generation
    }) -> LogReply;

    /// An account's balances before and after a range of transactions, and every leg in between.
    statement: get "/v1/accounts/{account}/statement" (account: u32) (
        /// The first transaction to cover. 1 unless given.
        from: Option<u64>,
        /// The last. Unless given, it is everything that was acknowledged before.
        to: Option<u64>,
        /// Only this business day, which must not be after the business date. Give it again with each `from` that a page's `next` names.
        #[param(format = Date)]
        date: Option<String>,
        /// The most lines, unless one transaction alone has more. 10,000 unless given, and at most 50,000 are given.
        limit: Option<u64>,
        /// The generation in which `from` and `to` were learnt. If a recovery has not kept both, the answer is `recovered`.
        generation: Option<String>,
        /// In place of `date`: the first business day to cover.
        #[param(format = Date)]
        from_date: Option<String>,
        /// In place of `date`: the last.
        #[param(format = Date)]
        to_date: Option<String>,
        /// `oldest` unless given. With `newest` the lines and the pages go backwards, and `next` is the `to` to go on with.
        order: Option<String>
    ) => books::statement(StatementRequest { account, from, to, date, from_date, to_date, order, limit, generation }) -> Statement;

    /// An account's record, with its authorities and its balances.
    account: get "/v1/accounts/{account}" (account: u32) ()
        => books::account(AccountRequest { account }) -> AccountRecord;

    /// An asset's terms, mark, supply and rule.
    asset: get "/v1/assets/{asset}" (asset: u32) () => books::asset(AssetRequest { asset }) -> AssetRecord;

    /// Every asset, or those with a symbol, 8,192 at a time.
    assets: get "/v1/assets" () (
        /// The lowest asset to list. 0 unless given.
        from: Option<u32>,
        /// Only the assets with exactly this symbol.
        symbol: Option<String>
    ) => books::assets(AssetsRequest { from: from.unwrap_or(0), symbol }) -> AssetsReply;

    /// Every balance of the accounts that the caller carried at one moment.
    positions: get "/v1/positions" () (
        /// The transaction after which the book is read. Unless given, it is everything that was acknowledged before.
        at: Option<u64>,
        /// In place of `at`: the close of this business date.
        #[param(format = Date)]
        date: Option<String>,
        /// The `next` of the page before, which also fixes the moment.
        after: Option<String>,
        /// The most to give. 10,000 unless given, and at most 50,000 are given.
        limit: Option<u64>,
        /// Whether the page is to have the marks that its assets had then.
        marks: Option<bool>,
        /// Whether the page is to list the assets that have decimals now, and had none then.
        later_decimals: Option<bool>,
        /// The generation in which the moment was learnt. If a recovery has not kept it, the answer is `recovered`.
        generation: Option<String>
    ) => moments::positions(PositionsRequest {
        at, date, after, limit, marks: marks.unwrap_or(false), packed: false, generation,
        later_decimals: later_decimals.unwrap_or(false)
    }) -> PositionsReply;

    /// An asset's holders at one moment: all for the venue and the asset's agent, and its own for any other broker.
    holders: get "/v1/assets/{asset}/holders" (asset: u32) (
        /// The transaction after which the book is read. Unless given, it is everything that was acknowledged before.
        at: Option<u64>,
        /// In place of `at`: the close of this business date.
        #[param(format = Date)]
        date: Option<String>,
        /// The `next` of the page before, which also fixes the moment.
        after: Option<String>,
        /// The most to give. 10,000 unless given, and at most 50,000 are given.
        limit: Option<u64>,
        /// Whether the page is to have the marks that its assets had then.
        marks: Option<bool>,
        /// The generation in which the moment was learnt. If a recovery has not kept it, the answer is `recovered`.
        generation: Option<String>
    ) => moments::holders(HoldersRequest {
        asset, at, date, after, limit, marks: marks.unwrap_or(false), packed: false, generation
    }) -> PositionsReply;

    /// The accounts that the caller carried at one moment.
    accounts: get "/v1/accounts" () (
        /// The transaction after which the book is read. Unless given, it is everything that was acknowledged before.
        at: Option<u64>,
        /// In place of `at`: the close of this business date.
        #[param(format = Date)]
        date: Option<String>,
        /// The `next` of the page before, which also fixes the moment.
        after: Option<String>,
        /// The most to give. 10,000 unless given, and at most 50,000 are given.
        limit: Option<u64>,
        /// The generation in which the moment was learnt. If a recovery has not kept it, the answer is `recovered`.
        generation: Option<String>
    ) => moments::accounts(AccountsRequest { at, date, after, limit, generation }) -> AccountsReply;

    /// The caller's open instructions, with what each is waiting for.
    instructions: get "/v1/instructions" () (
        /// Only those that are `matched`, `unmatched`, `ready` or `overdue`, or that have this as `waiting_for`.
        state: Option<String>,
        /// The `next` of the page before.
        after: Option<String>,
        /// The most to give. 1,000 unless given, and at most 10,000 are given.
        limit: Option<u64>,
        /// Those that were open at the close of this business date, as they stood then.
        date: Option<String>
    ) => open_items::instructions(InstructionsRequest { state, after, limit, date }) -> InstructionsReply;

    /// The count and the cash of the caller's open instructions, by what they are waiting for.
    instruction_summary: get "/v1/instructions/summary" () (
        /// The `next` of the page before. The totals of several pages add up.
        after: Option<String>
    ) => instruction_summary::summary(InstructionSummaryRequest { after }) -> InstructionSummary;

    /// One of the caller's open instructions.
    instruction: get "/v1/instructions/{seller}/{buyer}/{reference}" (seller: u32, buyer: u32, reference: u64) ()
        => open_items::instruction(InstructionRequest { seller, buyer, r#ref: reference }) -> InstructionRecord;

    /// The entries that changed an instruction, and how it stands, also once it is gone.
    instruction_history: get "/v1/instructions/{seller}/{buyer}/{reference}/history" (seller: u32, buyer: u32, reference: u64) (
        /// The first sequence number. 1 unless given.
        from: Option<u64>,
        /// The most entries. 100 unless given, and at most 1,000 are given.
        limit: Option<u64>,
        /// The generation in which `from` was learnt. If a recovery has not kept that position, the answer is `recovered`.
        generation: Option<String>
    ) => instruction_history::history(InstructionHistoryRequest {
        seller, buyer, r#ref: reference, from, limit, generation
    }) -> InstructionHistory;

    /// An account's reservations: all for its broker, and for another those that are for its own accounts.
    reservations: get "/v1/accounts/{account}/reservations" (account: u32) (
        /// The `next` of the page before.
        after: Option<String>,
        /// The most to give. 1,000 unless given, and at most 10,000 are given.
        limit: Option<u64>
    ) => open_items::reservations(AccountItemsRequest { account, after, limit }) -> ReservationsReply;

    /// An account's orders.
    orders: get "/v1/accounts/{account}/orders" (account: u32) (
        /// The `next` of the page before.
        after: Option<String>,
        /// The most to give. 1,000 unless given, and at most 10,000 are given.
        limit: Option<u64>
    ) => open_items::orders(AccountItemsRequest { account, after, limit }) -> OrdersReply;

    /// The nodes, and the last sequence number at each stage.
    ///
    /// A gateway that cannot tell where the log ends says `unavailable`. With the header `Keelhaul-Allow-Stale: true`
    /// it gives its own view, and sets `executed_at_least`.
    status: get "/v1/status" () () => status::status(StatusRequest {}) -> StatusReply;

    /// A batch's header and stage.
    batch: get "/v1/batches/{number}" (number: u64) () => status::batch(BatchRequest { number }) -> Batch;

    /// A proof of one balance against the latest batch's state root.
    proof: get "/v1/proof" () (account: u32, asset: u32)
        => reads::proof(ProofRequest { account, asset }) -> ProofReply;

    /// For the venue: every key in force, without its secret.
    list_keys: get "/v1/keys" () () => keys::list_keys(ListKeysRequest {}) -> ListKeysReply;

    /// For the venue: revokes a key.
    revoke_key: delete "/v1/keys/{id}" (id: String) () => keys::revoke_key(RevokeKeyRequest { id }) -> Key;
}
