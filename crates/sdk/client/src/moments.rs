//! The book as of one moment: positions, an asset's holders, and accounts. All pages of a list are of the same moment.

use futures_util::{Stream, stream};
use keelhaul_api_types as rpc;
use tonic::{Request, Response, Status};

use crate::{Client, Code, Failure, link::Rpc, reads::SLOW_CALL_HEDGE_DELAY};

impl Client {
    /// The pages of every balance of the accounts that this broker carried at the request's moment.
    pub fn positions(
        &self,
        request: rpc::PositionsRequest,
    ) -> impl Stream<Item = Result<rpc::PositionsReply, Failure>> {
        self.pages(
            request,
            |mut rpc: Rpc, request| async move { rpc.list_positions(request).await },
            |request, page| Some(rpc::PositionsRequest { after: Some(page.next.clone()?), ..request }),
        )
    }

    /// The same for one asset. The venue and the asset's agent get every broker's holders.
    pub fn holders(
        &self,
        request: rpc::HoldersRequest,
    ) -> impl Stream<Item = Result<rpc::PositionsReply, Failure>> {
        self.pages(
            request,
            |mut rpc: Rpc, request| async move { rpc.list_holders(request).await },
            |request, page| Some(rpc::HoldersRequest { after: Some(page.next.clone()?), ..request }),
        )
    }

    /// The pages of the accounts that this broker carried at the request's moment.
    pub fn accounts(
        &self,
        request: rpc::AccountsRequest,
    ) -> impl Stream<Item = Result<rpc::AccountsReply, Failure>> {
        self.pages(
            request,
            |mut rpc: Rpc, request| async move { rpc.list_accounts(request).await },
            |request, page| Some(rpc::AccountsRequest { after: Some(page.next.clone()?), ..request }),
        )
    }

    /// Faults are ridden out as usual, but a moment that lies ahead is not waited for: a date may close in hours.
    fn pages<Message: Clone, Page, Call: Future<Output = Result<Response<Page>, Status>>>(
        &self,
        first: Message,
        method: impl Fn(Rpc, Request<Message>) -> Call + Copy,
        follow: fn(Message, &Page) -> Option<Message>,
    ) -> impl Stream<Item = Result<Page, Failure>> {
        let call = move |rpc, request| async move {
            method(rpc, request).await.map(|response| response.map(Ok)).or_else(|status| {
                let lies_ahead =
                    |failure: &Failure| failure.code == Code::Unavailable && failure.next.is_some();
                rpc::failure_of(&status).filter(lies_ahead).map(|it| Response::new(Err(it))).ok_or(status)
            })
        };
        stream::try_unfold(Some(first), move |request: Option<Message>| async move {
            let Some(request) = request else { return Ok(None) };
            let page = self.call(SLOW_CALL_HEDGE_DELAY, request.clone(), call).await??;
            let next = follow(request, &page);
            Ok(Some((page, next)))
        })
    }
}
