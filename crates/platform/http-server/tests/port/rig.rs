//! Ports to test, and clients of HTTP/1.1.

use std::{
    net::SocketAddr,
    sync::{Arc, Barrier, Mutex},
    time::Duration,
};

use axum::{Extension, Router, http::Uri, routing::get};
use keelhaul_http_server::{Budgets, Connection, Owner, serve};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::mpsc,
};

pub fn start(routes: Router, budgets: Budgets) -> SocketAddr {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    socket2::SockRef::from(&listener).listen(1024).unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve(listener, || None, routes, budgets, Default::default()));
    address
}

/// Sends one request on each of so many connections, and returns the answers' statuses.
pub async fn ask_at_once(address: SocketAddr, count: usize) -> Vec<String> {
    ask_on_each(&mut connect(address, count).await, "/").await
}

pub async fn connect(address: SocketAddr, count: usize) -> Vec<TcpStream> {
    let mut pool = Vec::new();
    for _ in 0..count {
        pool.push(TcpStream::connect(address).await.unwrap());
    }
    pool
}

pub async fn ask_on_each(pool: &mut [TcpStream], path: &str) -> Vec<String> {
    send_on_each(pool, path).await;
    let mut statuses = Vec::new();
    for socket in pool {
        statuses.push(read_head(socket).await[9..12].to_owned());
    }
    statuses
}

pub async fn send_on_each(pool: &mut [TcpStream], path: &str) {
    for socket in pool {
        socket.write_all(format!("GET {path} HTTP/1.1\r\nhost: a\r\n\r\n").as_bytes()).await.unwrap();
    }
}

/// No answer here has a body.
pub async fn read_head(socket: &mut (impl AsyncRead + Unpin)) -> String {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        let byte = tokio::time::timeout(Duration::from_secs(60), socket.read_u8()).await;
        head.push(byte.expect("an answer comes").expect("the connection is not closed"));
    }
    String::from_utf8(head).unwrap()
}

/// A port that notes what it serves, and can be made to stand still. `/key/N` shows broker N's key, and `/` broker 7's.
pub struct Recorder {
    pub address: SocketAddr,
    served: Arc<Mutex<Vec<String>>>,
    gates: mpsc::UnboundedReceiver<Arc<Barrier>>,
}

impl Recorder {
    pub fn start(budgets: Budgets) -> Self {
        let (served, (stuck, gates)) = (Arc::<Mutex<Vec<_>>>::default(), mpsc::unbounded_channel());
        let stand_still = async move || {
            let gate = Arc::new(Barrier::new(2));
            stuck.send(gate.clone()).unwrap();
            gate.wait();
        };
        let record = served.clone();
        let call = async move |Extension(connection): Extension<Connection>, uri: Uri| {
            let key = uri.path().strip_prefix("/key/").map(|broker| broker.parse().unwrap());
            if let Some(broker) = key.or((uri.path() == "/").then_some(7)) {
                assert!(connection.identify(if broker == 0 { Owner::Venue } else { Owner::Broker(broker) }));
                connection.give_priority_while("key", move || broker == 0);
            }
            record.lock().unwrap().push(uri.path().to_owned());
        };
        Self {
            address: start(Router::new().route("/still", get(stand_still)).fallback(call), budgets),
            served,
            gates,
        }
    }

    /// Stops the port's thread until the result is waited for, and forgets what it has served.
    pub async fn stall(&mut self) -> Arc<Barrier> {
        let mut obstacle = connect(self.address, 1).await;
        send_on_each(&mut obstacle, "/still").await;
        self.take_served();
        self.gates.recv().await.unwrap()
    }

    /// Connections that have each made one call.
    pub async fn pool(&self, path: &str, count: usize) -> Vec<TcpStream> {
        let mut pool = connect(self.address, count).await;
        ask_on_each(&mut pool, path).await;
        pool
    }

    pub fn take_served(&self) -> Vec<String> {
        std::mem::take(&mut self.served.lock().unwrap())
    }
}
