//! Noticing a recovery, and going on after one.

use std::sync::{Arc, MutexGuard, PoisonError, atomic::Ordering};

use keelhaul_api_types as rpc;
use keelhaul_public_types::api::GENERATION_HEADER;
use tonic::{Request, Response, metadata::MetadataMap};

use crate::{
    Client, Failure, Shared,
    link::Rpc,
    reads::{HEDGE_DELAY, SLOW_CALL_HEDGE_DELAY, call},
    transport::with_key,
};

impl Client {
    /// The name of the generation that last answered. Save it with any sequence number that you save.
    pub fn generation(&self) -> Option<String> {
        self.shared.generation().clone()
    }

    /// This client, for a read or a feed whose `from` or `min_seq` was saved in a generation. That gets
    /// [`Code::Recovered`](crate::Code::Recovered) if a recovery has not kept the position.
    #[must_use]
    pub fn saved_in(&self, generation: Option<String>) -> Self {
        Self { saved_in: generation, ..self.clone() }
    }

    /// The key that replaces this client's, once that gets `recovered` with this generation.
    ///
    /// Reconcile your books before you trade again. This client keeps its old key until [`Self::replace_key`].
    pub async fn renew_key(&self, generation: &str) -> Result<rpc::Key, Failure> {
        let renew = |mut rpc: Rpc, request| async move {
            // This drops the answer's header, as what the client has seen so far is not of that generation.
            Ok(Response::new(rpc.renew_key(request).await?.into_inner()))
        };
        self.call(SLOW_CALL_HEDGE_DELAY, rpc::RenewKeyRequest { generation: generation.into() }, renew).await
    }

    /// From now on this client, its clones, streams and feeds show this key in place of that of the options.
    ///
    /// Requests that are still under way are sent again with it. A feed gets `recovered` if its position was not kept.
    pub fn replace_key(&self, key: &str) {
        self.shared.has_new_key.store(true, Ordering::Release);
        *self.shared.key.lock().unwrap_or_else(PoisonError::into_inner) = crate::trimmed(key).into();
    }

    /// For the venue: the keys in force, and those that can still be renewed.
    pub async fn key_list(&self) -> Result<rpc::ListKeysReply, Failure> {
        call!(self, HEDGE_DELAY, list_keys, rpc::ListKeysRequest {})
    }

    /// For the venue: lets the keys be renewed that [`Self::key_list`] shows in this generation.
    pub async fn approve_keys(&self, generation: &str) -> Result<rpc::ListKeysReply, Failure> {
        let request = rpc::ApproveKeysRequest { generation: generation.into() };
        self.change(request, |mut rpc, request| async move { rpc.approve_keys(request).await }).await
    }

    /// A request that shows the key, and names the generation of any position in it.
    pub(crate) fn request<Message>(&self, message: Message) -> Request<Message> {
        let key = if *self.key == self.shared.options.key { self.shared.key() } else { self.key.clone() };
        let mut request = with_key(message, &key);
        if let Some(name) = self.saved_in.clone().or_else(|| self.generation()) {
            // What cannot go in a header is no name, and the gateway will say so.
            let name = name.parse().unwrap_or_else(|_| 0.into());
            request.metadata_mut().insert(GENERATION_HEADER, name);
        }
        request
    }
}

impl Shared {
    pub(crate) fn key(&self) -> Arc<str> {
        self.key.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    fn generation(&self) -> MutexGuard<'_, Option<String>> {
        self.generation.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Notes which generation gave an answer.
    pub(crate) fn open<Reply>(&self, response: Response<Reply>) -> Reply {
        self.note_generation(response.metadata());
        response.into_inner()
    }

    /// A gateway that a take-over has left behind opens sessions too, so that alone changes nothing that the client knows.
    pub(crate) fn note_session(&self, header: &MetadataMap) {
        if self.generation().is_none() || self.has_new_key.load(Ordering::Acquire) {
            self.note_generation(header);
        }
    }

    pub(crate) fn note_generation(&self, header: &MetadataMap) {
        let mut known = self.generation();
        let name = header.get(GENERATION_HEADER).and_then(|name| name.to_str().ok());
        let Some(name) = name.filter(|&name| known.as_deref() != Some(name)) else { return };
        self.generation_changes.fetch_add(1, Ordering::Release);
        if known.replace(name.to_owned()).is_some() && self.has_new_key.swap(false, Ordering::AcqRel) {
            // Only a recovery that voids the keys loses numbers, which the new generation may never reach.
            self.seen.store(0, Ordering::Release);
        }
    }
}

#[cfg(test)]
#[tokio::test]
async fn another_generations_name_makes_a_client_forget_its_writes_only_with_a_new_key() {
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let client =
        Client::new(crate::Options::new(vec![format!("http://{}", silent.local_addr().unwrap())], "old"))
            .unwrap();
    let seen_after = |name: &str| {
        let mut answer = Response::new(());
        answer.metadata_mut().insert(GENERATION_HEADER, name.parse().unwrap());
        client.shared.open(answer);
        client.seen().0
    };
    client.shared.seen.store(7, Ordering::Release);
    assert_eq!(["second", "first", "second"].map(seen_after), [7; 3]);
    client.replace_key("new");
    assert_eq!(["second", "third"].map(seen_after), [7, 0]);
}
