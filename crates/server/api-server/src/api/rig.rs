//! A gateway's API on a real port, with the test in the gateway's place.

use std::net::{SocketAddr, TcpListener};

use keelhaul_api_types::keelhaul_client::KeelhaulClient;
use keelhaul_http_server::{Budgets, serve};
use tokio::sync::{mpsc, watch};
use tonic::transport::Channel;

use super::*;
use crate::{inbox::QueuedCall, memory::Reservation};

pub const READ_ONLY_KEY: &str = "reader";

pub struct Rig {
    pub address: SocketAddr,
    pub service: Service,
    pub keyring: watch::Sender<Option<Arc<keelhaul_protocol::keys::Keyring>>>,
    /// What the API hands to the gateway.
    pub calls: mpsc::UnboundedReceiver<QueuedCall>,
}

impl Rig {
    pub fn start(keys: &[(&str, BrokerId)], resident: BoxFuture<'static, ()>) -> Self {
        let keys = keys.iter().map(|&(key, broker)| {
            (
                KeyProof::of(key).key_id(),
                KeyGrant {
                    access: if key == READ_ONLY_KEY { Access::ReadOnly } else { Access::Full },
                    ..KeyGrant::full(broker)
                },
            )
        });
        let (keyring, keys) = watch::channel(Some(Arc::new(keys.collect())));
        let (gateway, (taken, calls)) = (Arc::<Inbox>::default(), mpsc::unbounded_channel());
        let inbox = gateway.clone();
        tokio::spawn(async move {
            loop {
                let mut calls = Vec::new();
                std::future::poll_fn(|context| inbox.poll_take(context, &mut calls)).await;
                calls.into_iter().for_each(|call| drop(taken.send(call)));
            }
        });
        let service = Service::new(
            gateway,
            keys,
            Arc::default(),
            Arc::default(),
            Recoveries::default(),
            Stopping::new(),
        );
        let (router, gateway) = (http::routes(service.clone()), Some(resident).into());
        let api = Api { service: service.clone(), router, gateway };
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve(listener, || None, api, Budgets::default(), Stopping::new()));
        tokio::spawn(key_check::run(service.clone()));
        Self { address, service, keyring, calls }
    }

    pub async fn client(&self) -> KeelhaulClient<Channel> {
        KeelhaulClient::connect(format!("http://{}", self.address)).await.unwrap()
    }

    /// As if a broker's open calls held all its memory, until this is dropped.
    pub fn take_memory(&self, broker: BrokerId) -> Reservation {
        let reservation = self.service.quota(broker).memory.reserve(0).unwrap();
        reservation.cover(1 << 30);
        reservation
    }
}

pub fn with_key<T>(key: &str, message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request.metadata_mut().insert("authorization", format!("Bearer {key}").parse().unwrap());
    request
}
