//! Adding the legs to a submission's results.
//!
//! Results come straight from a resolver, which knows nothing of legs. The legs come with the log's next stretch,
//! a few milliseconds later, so only those who ask for them wait for them.

use keelhaul_api_types as rpc;
use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::{
    api::{Code, Failure},
    timing::GATEWAY_CALL_TIMEOUT,
};
use tokio::{
    task::yield_now,
    time::{Instant, timeout_at},
};

use crate::{
    entries::QUICK_PARTIES_MAX,
    follower::Follower,
    memory::{ITEM_BYTES, Reservation},
    service::Service,
};

/// A wish for legs. It is made before the submission goes out, so that their stretch cannot pass unseen.
pub struct LegsWanted {
    service: Service,
    broker: BrokerId,
    follower: Follower,
    deadline: Instant,
    /// For how many more legs there is room already.
    reserved: usize,
}

impl LegsWanted {
    /// Reserves room for them now, as the request can still be refused.
    pub fn new(
        service: &Service,
        broker: BrokerId,
        reserved: usize,
        memory: &Reservation,
    ) -> Result<Self, Failure> {
        memory.add(reserved * ITEM_BYTES).map_err(|_| {
            Code::Overloaded.because(
                "its legs find no room beside this broker's other answers: send it again, in a call of its own",
            )
        })?;
        let (follower, deadline) =
            (Follower::new(service, broker, false), Instant::now() + GATEWAY_CALL_TIMEOUT);
        Ok(Self { service: service.clone(), broker, follower, deadline, reserved })
    }

    /// The transactions are sequenced by now, so a failure can only say to send the request again.
    pub async fn add_to(
        mut self,
        mut reply: rpc::SubmitReply,
        memory: &Reservation,
    ) -> Result<rpc::SubmitReply, Failure> {
        let first = reply.results.first().map_or(0, |result| result.seq);
        let add = async {
            let mut unbroken = 0;
            for result in &mut reply.results {
                let stretch = self.follower.stretch_with(Seq(result.seq)).await.ok();
                let stretch = stretch
                    .filter(|it| it.next_visible(self.broker, Seq(result.seq)) == Some(Seq(result.seq)))?;
                let legs = stretch.legs(Seq(result.seq), self.broker, &self.service.directory().known());
                match self.reserved.checked_sub(legs.len()) {
                    Some(left) => self.reserved = left,
                    None => memory.add(legs.len() * ITEM_BYTES).ok()?,
                }
                unbroken += legs.len();
                result.legs = Some(rpc::Legs { legs });
                if unbroken > QUICK_PARTIES_MAX {
                    unbroken = 0;
                    yield_now().await;
                }
            }
            Some(())
        };
        match timeout_at(self.deadline, add).await {
            Ok(Some(())) => Ok(reply),
            _ => Err(Code::OutcomeUnknown.because(format_args!(
                "the transactions were sequenced from {first} on, but their legs did not come in time, or found no room. \
                 For their results alone, send the request again without `legs`"
            ))),
        }
    }
}
