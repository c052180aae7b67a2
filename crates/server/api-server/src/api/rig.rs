//! A gateway's API on a real port, with the test in the gateway's place.

use std::net::{SocketAddr, TcpListener};

use keelhaul_api_types::keelhaul_client::KeelhaulClient;
use keelhaul_http_server::{Budgets, serve};
use tokio::{
    sync::{OwnedSemaphorePermit, watch},
    task::unconstrained,
};
use tonic::transport::Channel;

use super::*;
use crate::{gateway_node::QueuedCall, memory::Reservation};

pub const READ_ONLY_KEY: &str = "reader";

pub struct Rig {
    pub address: SocketAddr,
    pub service: Service,
    pub keyring: watch::Sender<Option<Arc<keelhaul_protocol::keys::Keyring>>>,
    pub pulse: Arc<Pulse>,
    /// What the API hands to the gateway.
    pub calls: mpsc::UnboundedReceiver<QueuedCall>,
}

impl Rig {
    pub fn start(keys: &[(&str, BrokerId)], between_turns: BoxFuture<'static, ()>) -> Self {
        let keys = keys.iter().map(|&(key, broker)| {
            (
                KeyProof::of(key).key_id(),
                KeyGrant { is_read_only: key == READ_ONLY_KEY, ..KeyGrant::full(broker) },
            )
        });
        let (keyring, keys) = watch::channel(Some(Arc::new(keys.collect())));
        let (gateway, calls) = mpsc::unbounded_channel();
        let service = Service::new(
            gateway,
            keys,
            Arc::default(),
            Arc::default(),
            Recoveries::default(),
            Stopping::new(),
        );
        let (router, gateway) = (http::routes(service.clone()), Some(between_turns).into());
        let pulse = Arc::new(Pulse::default());
        let api = Api { service: service.clone(), pulse: pulse.clone(), router, gateway };
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve(listener, || None, api, Budgets::default(), Stopping::new()));
        tokio::spawn(key_check::run(service.clone()));
        Self { address, service, keyring, pulse, calls }
    }

    pub async fn client(&self) -> KeelhaulClient<Channel> {
        KeelhaulClient::connect(format!("http://{}", self.address)).await.unwrap()
    }

    /// A broker's sessions can hand nothing to the gateway until these are dropped.
    pub fn take_places(&self, broker: BrokerId) -> Vec<OwnedSemaphorePermit> {
        let quota = self.service.quota(broker);
        std::iter::from_fn(|| unconstrained(quota.place_in_queue()).now_or_never()).collect()
    }

    /// As if a broker's open calls held all its memory, until these are dropped.
    pub fn take_memory(&self, broker: BrokerId) -> Vec<Reservation> {
        let quota = self.service.quota(broker);
        std::iter::from_fn(|| quota.memory.reserve(CALL_BYTES).ok()).collect()
    }
}

pub fn with_key<T>(key: &str, message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request.metadata_mut().insert("authorization", format!("Bearer {key}").parse().unwrap());
    request
}
