//! What is agreed and not yet settled, at feature level 2. While a page has a `next`, ask again with that as `after`.

use keelhaul_api_types as rpc;
use keelhaul_clearing::{AccountId, InstructionId};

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
        let request = rpc::InstructionsRequest { state: state.map(str::to_owned), after, limit: None };
        call!(self, SLOW_CALL_HEDGE_DELAY, list_instructions, request)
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
