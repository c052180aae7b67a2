//! What each call means, and what a broker may see, whichever transport carried it.

mod keys;
mod log;
mod reads;
mod status;
pub mod submit;

use std::{sync::Arc, time::Duration};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_gateway::{Call, Overview, Reply};
use keelhaul_protocol::{
    Hash,
    api::{Code, Failure},
    archive::{Looked, Lookup},
    log::StreamId,
    results::{Read, ReadResult},
};
use keelhaul_runtime::Handle;
use tokio::{sync::oneshot, time::timeout};

use crate::{
    host::{Host, KeyWatch, Ticket},
    room::{Room, Rooms, Turn, Work},
};

/// A gateway that has just started learns the keys within this time, if it can reach a resolver.
const KEYS_WAIT_MAX: Duration = Duration::from_millis(1_500);
const STREAM_NAME_BYTES_MAX: usize = 128;

#[derive(Clone)]
pub struct Service {
    host: Handle<Host>,
    keys: KeyWatch,
    rooms: Rooms,
    /// The room of all who show no key.
    lobby: Arc<Room>,
    turn: Option<Turn>,
}

impl Service {
    pub fn new(host: Handle<Host>, keys: KeyWatch) -> Self {
        Self { host, keys, rooms: Rooms::default(), lobby: Room::new(1), turn: None }
    }

    pub fn room(&self, broker: BrokerId) -> Arc<Room> {
        self.rooms.of(broker)
    }

    /// This service, once it is the broker's turn for some work. The turn covers all calls made through it.
    async fn in_turn(&self, broker: BrokerId, work: Work) -> Result<Self, Failure> {
        Ok(Self { turn: Some(self.room(broker).turn(work).await?), ..self.clone() })
    }

    /// As [`Self::in_turn`], for strangers, who all share one turn.
    pub async fn in_public_turn(&self) -> Result<Self, Failure> {
        Ok(Self { turn: Some(self.lobby.turn(Work::Computing).await?), ..self.clone() })
    }

    pub async fn await_keys(&self) {
        if self.keys.borrow().is_none() {
            _ = timeout(KEYS_WAIT_MAX, self.keys.clone().wait_for(Option::is_some)).await;
        }
    }

    pub fn authenticate(&self, key: &Hash) -> Result<BrokerId, Failure> {
        let keys = self.keys.borrow();
        let keys =
            keys.as_ref().ok_or_else(|| Code::Unavailable.because("this gateway reaches no resolver"))?;
        keys.get(key).copied().ok_or_else(|| Code::Unauthenticated.because("this key is unknown or revoked"))
    }

    /// Hands calls to the gateway, in order: all of them, or none.
    pub fn cast(&self, calls: Vec<(Ticket, Call)>) -> Result<(), Failure> {
        self.host
            .cast(|host, io| calls.into_iter().for_each(|(ticket, call)| host.call(ticket, call, io)))
            .map_err(|_| Code::Overloaded.because("this gateway is too far behind"))
    }

    async fn call(&self, call: Call) -> Result<Reply, Failure> {
        let (sender, reply) = oneshot::channel();
        self.cast(vec![(Ticket::Call(sender, self.turn.clone()), call)])?;
        reply.await.unwrap_or_else(|_| Err(Code::OutcomeUnknown.because("the gateway has stopped")))
    }

    async fn read(&self, read: Read, min_seq: Option<Seq>) -> Result<(Seq, ReadResult), Failure> {
        let Reply::Found(seq, found) = self.call(Call::Read { read, min_seq }).await? else { mismatch() };
        Ok((seq, found))
    }

    async fn look_up(&self, lookup: Lookup) -> Result<Looked, Failure> {
        match self.call(Call::Lookup(lookup)).await? {
            Reply::Looked(Looked::Pruned(kept)) => {
                let message = format!("history is kept from {kept} on; the base ledger has what came before");
                Err(Code::Pruned.because(message).with_next(kept.0))
            }
            Reply::Looked(looked) => Ok(looked),
            _ => mismatch(),
        }
    }

    pub async fn overview(&self) -> Result<Overview, Failure> {
        let Reply::Overview(overview) = self.call(Call::Overview).await? else { mismatch() };
        Ok(*overview)
    }
}

#[track_caller]
fn mismatch() -> ! {
    panic!("a call was answered with another's kind of reply")
}

fn require_venue(broker: BrokerId) -> Result<(), Failure> {
    (broker == BrokerId::VENUE)
        .then_some(())
        .ok_or_else(|| Code::Forbidden.because("only the venue may do this"))
}

/// A stream's name means nothing outside its broker, so nobody can name another's.
fn stream_id(broker: BrokerId, name: String) -> Result<StreamId, Failure> {
    if name.is_empty() || name.len() > STREAM_NAME_BYTES_MAX || name.contains(char::is_control) {
        return Err(Code::Malformed.because("field `stream` must be 1 to 128 bytes of printable text"));
    }
    Ok(StreamId { broker, name })
}
