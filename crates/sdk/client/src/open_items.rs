//! What is agreed and not yet settled, at feature level 2. While a page has a `next`, ask again with that as `after`.

use keelhaul_api_types as rpc;
use keelhaul_clearing::{AccountId, Date, InstructionId};

use crate::{
    Client, Failure,
    link::Rpc,
    reads::{HEDGE_DELAY, SLOW_CALL_HEDGE_DELAY, call},
};

impl Client {
    /// A page of this broker's open instructions. A `state` is `matched`, `unmatched`, `ready`, or what they wait for.
    pub async fn instructions(
        &self,
        state: Option<&str>,
        after: Option<String>,
    ) -> Result<rpc::InstructionsReply, Failure> {
        let request =
            rpc::InstructionsRequest { state: state.map(str::to_owned), after, ..Default::default() };
        call!(self, SLOW_CALL_HEDGE_DELAY, list_instructions, request)
    }

    /// A page of those that were open at a business date's close, as they stood then.
    pub async fn instructions_at_close(
        &self,
        date: Date,
        after: Option<String>,
    ) -> Result<rpc::InstructionsReply, Failure> {
        let (date, limit) = (Some(date.to_string()), Some(u64::MAX));
        let request = rpc::InstructionsRequest { state: None, after, limit, date };
        call!(self, SLOW_CALL_HEDGE_DELAY, list_instructions, request)
    }

    /// The totals of a page of the open ones, by what they wait for. Those of all pages add up.
    pub async fn instruction_summary(
        &self,
        after: Option<String>,
    ) -> Result<rpc::InstructionSummary, Failure> {
        call!(self, SLOW_CALL_HEDGE_DELAY, summarize_instructions, rpc::InstructionSummaryRequest { after })
    }

    /// A page of the entries that changed an instruction, and how it stands. Its `next` is the `from` to go on with.
    pub async fn instruction_history(
        &self,
        id: InstructionId,
        from: Option<u64>,
    ) -> Result<rpc::InstructionHistory, Failure> {
        let (seller, buyer) = (id.seller.0, id.buyer.0);
        let request = rpc::InstructionHistoryRequest {
            seller,
            buyer,
            r#ref: id.reference.0,
            from,
            ..Default::default()
        };
        call!(self, SLOW_CALL_HEDGE_DELAY, get_instruction_history, request)
    }

    /// One of them. It is `not_found` once it is settled or cancelled.
    pub async fn instruction(&self, id: InstructionId) -> Result<rpc::InstructionRecord, Failure> {
        let request =
            rpc::InstructionRequest { seller: id.seller.0, buyer: id.buyer.0, r#ref: id.reference.0 };
        call!(self, HEDGE_DELAY, get_instruction, request)
    }

    /// A page of an account's reservations. Of another broker's account, they are those for this broker's accounts.
    pub async fn reservations(
        &self,
        account: AccountId,
        after: Option<String>,
    ) -> Result<rpc::ReservationsReply, Failure> {
        let request = rpc::AccountItemsRequest { account: account.0, after, limit: None };
        call!(self, SLOW_CALL_HEDGE_DELAY, list_reservations, request)
    }

    /// A page of an account's orders.
    pub async fn orders(
        &self,
        account: AccountId,
        after: Option<String>,
    ) -> Result<rpc::OrdersReply, Failure> {
        let request = rpc::AccountItemsRequest { account: account.0, after, limit: None };
        call!(self, SLOW_CALL_HEDGE_DELAY, list_orders, request)
    }
}
