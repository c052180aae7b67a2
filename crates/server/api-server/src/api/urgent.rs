//! The venue's urgent calls at a port that is behind. The gateway answers whatever reaches it with `halted`.

use std::{collections::BTreeSet, time::Duration};

use futures_util::{future::join_all, stream};
use keelhaul_api_types::{
    RevokeKeyRequest, SetFrozen, Submission, Submissions, SubmitRequest, Transaction, Transfer, answer,
    failure_of, transaction::Operation,
};
use keelhaul_clearing::{AccountId, Packed};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::mpsc,
    task::yield_now,
};

use super::{rig::*, *};

const KEYS: &[(&str, BrokerId)] = &[("venue", BrokerId::VENUE), ("broker", BrokerId(1))];
const CALLS: usize = 240;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Freeze,
    Revocation,
    /// A freeze in a session of its own, or else a plain one.
    Opening,
    Transfer,
    BrokersFreeze,
    /// So many freezes that they are not urgent.
    Bulk,
}

impl Kind {
    const URGENT: [Self; 3] = [Self::Freeze, Self::Revocation, Self::Opening];
    const OTHERS: [Self; 3] = [Self::Transfer, Self::BrokersFreeze, Self::Bulk];

    fn key(self) -> &'static str {
        if self == Self::BrokersFreeze { "broker" } else { "venue" }
    }

    fn request(self) -> SubmitRequest {
        let operation = match self {
            Self::Transfer => Operation::Transfer(Transfer { from: 1, to: 2, asset: 1, amount: 1 }),
            _ => Operation::SetFrozen(SetFrozen { account: u32::MAX, frozen: true }),
        };
        let txs =
            vec![Transaction { by: None, operation: Some(operation), ..Default::default() }; self.count()];
        SubmitRequest { txs, ..Default::default() }
    }

    fn count(self) -> usize {
        if self == Self::Bulk { 7_000 } else { 1 }
    }
}

fn brokers_key_id() -> String {
    hex::encode(KeyProof::of("broker").key_id())
}

fn answer_all(rig: &mut Rig) {
    let mut calls = std::mem::replace(&mut rig.calls, mpsc::unbounded_channel().1);
    tokio::spawn(async move {
        while let Some(call) = calls.recv().await {
            call.ticket.answer(Err(Code::Halted.because("it has reached the gateway")));
        }
    });
}

/// A port that has next to no time for a while, whenever it is told so.
fn starved_port() -> (Rig, mpsc::UnboundedSender<()>) {
    let (starve, mut orders) = mpsc::unbounded_channel();
    let resident = async move {
        while orders.recv().await.is_some() {
            for _ in 0..30 {
                std::thread::sleep(Duration::from_millis(10));
                yield_now().await;
            }
        }
    };
    let mut rig = Rig::start(KEYS, resident.boxed());
    answer_all(&mut rig);
    (rig, starve)
}

/// Sends a burst of calls, and another once the venue's memory is spent. `burst` gives the code of each call's answer.
async fn assert_urgent_calls_are_taken(rig: &Rig, burst: impl AsyncFn(&[Kind]) -> Vec<String>) {
    // Few are bulky, as they take long to send.
    let is_sent = |&(place, kind): &(usize, Kind)| kind != Kind::Bulk || place < 30;
    let kinds = [Kind::URGENT, Kind::OTHERS].concat().into_iter().cycle().enumerate().filter(is_sent);
    let kinds = Vec::from_iter(kinds.map(|(_, kind)| kind).take(CALLS));
    for is_full in [false, true] {
        let _submissions = is_full.then(|| rig.take_memory(BrokerId::VENUE));
        for (kind, code) in kinds.iter().zip(burst(&kinds).await) {
            let expected = match kind {
                Kind::BrokersFreeze => "forbidden",
                Kind::Transfer | Kind::Bulk if is_full => "overloaded",
                _ => "halted",
            };
            assert_eq!(code, expected, "{kind:?}");
        }
    }
}

async fn call_over_http1(socket: &mut TcpStream, kind: Kind) -> String {
    let transaction = match kind {
        Kind::Transfer => r#"{"op":"transfer","from":1,"to":2,"asset":1,"amount":1}"#,
        _ => r#"{"op":"set_frozen","account":1,"frozen":true}"#,
    };
    let (line, body) = match kind {
        Kind::Revocation => (format!("DELETE /v1/keys/{}", brokers_key_id()), String::new()),
        _ => (
            "POST /v1/transactions".into(),
            format!(r#"{{"txs":[{}]}}"#, vec![transaction; kind.count()].join(",")),
        ),
    };
    let (key, length) = (kind.key(), body.len());
    let call =
        format!("{line} HTTP/1.1\r\nauthorization: Bearer {key}\r\ncontent-length: {length}\r\n\r\n{body}");
    socket.write_all(call.as_bytes()).await.unwrap();
    let mut answer = Vec::new();
    while !answer.ends_with(b"}}") {
        assert!(socket.read_buf(&mut answer).await.unwrap() > 0, "the connection was closed");
    }
    let answer = String::from_utf8(answer).unwrap();
    let body: serde_json::Value = serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap();
    body["error"]["code"].as_str().unwrap().to_owned()
}

#[tokio::test]
async fn a_port_that_is_behind_and_full_takes_freezes_and_revocations_over_http1() {
    let (rig, starve) = starved_port();
    let burst = async |kinds: &[Kind]| {
        let mut pool = Vec::new();
        for _ in kinds {
            let mut socket = TcpStream::connect(rig.address).await.unwrap();
            call_over_http1(&mut socket, Kind::Freeze).await;
            pool.push(socket);
        }
        starve.send(()).unwrap();
        join_all(pool.iter_mut().zip(kinds).map(|(socket, &kind)| call_over_http1(socket, kind))).await
    };
    assert_urgent_calls_are_taken(&rig, burst).await;
}

fn session_of(
    key: &str,
    requests: Vec<SubmitRequest>,
) -> tonic::Request<impl stream::Stream<Item = Submissions> + use<>> {
    let number = |(id, request)| Submission { id, key: key.into(), request: Some(request) };
    let submissions = (0..).zip(requests).map(number).collect();
    with_key(key, stream::iter([Submissions { submissions, ..Default::default() }]))
}

/// The codes of all of a session's answers, in the order of their submissions.
async fn codes_of(mut session: tonic::Streaming<keelhaul_api_types::Answers>) -> Vec<String> {
    let mut codes = BTreeSet::new();
    while let Some(message) = session.message().await.unwrap() {
        for answer in message.answers {
            let Some(answer::Result::Error(error)) = answer.result else { panic!("nothing is sequenced") };
            codes.insert((answer.id, error.code));
        }
    }
    codes.into_iter().map(|(_, code)| code).collect()
}

#[tokio::test]
async fn a_port_that_is_behind_and_full_takes_freezes_and_revocations_over_grpc() {
    let (rig, starve) = starved_port();
    let client = rig.client().await;
    let call = async |kind: Kind| {
        let mut client = client.clone();
        let status = match kind {
            Kind::Revocation => {
                let request = with_key("venue", RevokeKeyRequest { id: brokers_key_id() });
                client.revoke_key(request).await.unwrap_err()
            }
            Kind::Opening => match client.session(session_of("venue", vec![kind.request()])).await {
                Ok(session) => return codes_of(session.into_inner()).await.remove(0),
                Err(status) => status,
            },
            _ => client.submit(with_key(kind.key(), kind.request())).await.unwrap_err(),
        };
        failure_of(&status).unwrap().code.name().to_owned()
    };
    let burst = async |kinds: &[Kind]| {
        call(Kind::Freeze).await;
        starve.send(()).unwrap();
        join_all(kinds.iter().copied().map(&call)).await
    };
    assert_urgent_calls_are_taken(&rig, burst).await;
}

#[tokio::test]
async fn a_session_of_the_venues_takes_the_freezes_behind_submissions_that_find_no_room() {
    let mut rig = Rig::start(KEYS, async {}.boxed());
    answer_all(&mut rig);
    let operation = keelhaul_clearing::Operation::SetFrozen { account: AccountId(1), frozen: true };
    let packed = Packed::<keelhaul_clearing::Transaction>::from_iter([&keelhaul_clearing::Transaction {
        by: BrokerId::VENUE,
        operation,
    }]);
    let packed = SubmitRequest { packed: packed.bytes().clone(), ..Default::default() };
    let requests = [Kind::Transfer, Kind::Transfer, Kind::Freeze].map(Kind::request);

    let _submissions = rig.take_memory(BrokerId::VENUE);
    let session = session_of("venue", requests.into_iter().chain([packed]).collect());
    let codes = codes_of(rig.client().await.session(session).await.unwrap().into_inner()).await;
    assert_eq!(codes, ["overloaded", "overloaded", "halted", "halted"]);
}

#[tokio::test]
async fn a_read_only_key_of_the_venues_cannot_take_the_memory_that_a_revocation_needs() {
    let mut rig = Rig::start(&[KEYS, &[(READ_ONLY_KEY, BrokerId::VENUE)]].concat(), async {}.boxed());
    answer_all(&mut rig);
    let mut queries = Vec::new();
    for power in [25; 7].into_iter().chain((0..25).rev()) {
        let (mut socket, length) = (TcpStream::connect(rig.address).await.unwrap(), 1 << power);
        let head = format!(
            "POST /v1/query HTTP/1.1\r\nauthorization: Bearer {READ_ONLY_KEY}\r\n\
             expect: 100-continue\r\ncontent-length: {length}\r\n\r\n"
        );
        socket.write_all(head.as_bytes()).await.unwrap();
        // Once its body is asked for, it holds what it could get.
        socket.read_u8().await.unwrap();
        queries.push(socket);
    }
    let mut socket = TcpStream::connect(rig.address).await.unwrap();
    for kind in [Kind::Revocation, Kind::Freeze] {
        assert_eq!(call_over_http1(&mut socket, kind).await, "halted", "{kind:?}");
    }
}

#[tokio::test]
async fn a_freeze_is_taken_however_much_the_venues_other_submissions_hold() {
    let mut rig = Rig::start(KEYS, async {}.boxed());
    answer_all(&mut rig);
    let _submissions = rig.take_memory(BrokerId::VENUE);
    let mut socket = TcpStream::connect(rig.address).await.unwrap();
    for kind in [Kind::Freeze, Kind::Revocation, Kind::Transfer, Kind::Bulk] {
        let code = if Kind::URGENT.contains(&kind) { "halted" } else { "overloaded" };
        assert_eq!(call_over_http1(&mut socket, kind).await, code, "{kind:?}");
    }
}

#[tokio::test]
async fn a_read_only_key_of_the_venues_has_only_a_few_listings_of_the_keys_under_way() {
    let mut rig = Rig::start(&[KEYS, &[(READ_ONLY_KEY, BrokerId::VENUE)]].concat(), async {}.boxed());
    let address = rig.address;
    let list = async |key| {
        let mut socket = TcpStream::connect(address).await.unwrap();
        let head = format!("GET /v1/keys HTTP/1.1\r\nauthorization: Bearer {key}\r\n\r\n");
        socket.write_all(head.as_bytes()).await.unwrap();
        socket
    };
    let mut under_way = Vec::new();
    for _ in 0..8 {
        // It hangs up, but the resolvers have the read all the same.
        let _socket = list(READ_ONLY_KEY).await;
        under_way.push(rig.calls.recv().await);
    }
    let mut socket = list(READ_ONLY_KEY).await;
    tokio::select! {
        _ = rig.calls.recv() => panic!("one more reached the gateway"),
        _ = socket.read_u8() => {}
    }
    let mut socket = list("venue").await;
    tokio::select! {
        _ = rig.calls.recv() => {}
        _ = socket.read_u8() => panic!("the key that can revoke it was refused too"),
    }
}

#[tokio::test]
async fn a_freeze_does_not_wait_behind_the_connections_of_a_revoked_key_of_the_venues() {
    freeze_beside_a_thief("venue", false).await;
}

#[tokio::test]
async fn a_freeze_passes_a_busy_thief_though_its_own_connection_last_showed_the_revoked_key() {
    freeze_beside_a_thief("stolen", true).await;
}

/// The thief has a broker's key too, so that the order in which its calls are read shows at the gateway.
async fn freeze_beside_a_thief(earlier_key: &str, has_thief_gone_on: bool) {
    const FLOOD: usize = 300;
    let (stall, stalls) = oneshot::channel::<std::sync::mpsc::Receiver<()>>();
    let (stalled, has_stalled) = oneshot::channel();
    let resident = async move {
        let resumed = stalls.await.unwrap();
        stalled.send(()).unwrap();
        _ = resumed.recv();
    };
    let mut rig = Rig::start(&[KEYS, &[("stolen", BrokerId::VENUE)]].concat(), resident.boxed());
    let send = async |socket: &mut TcpStream, key: &str| {
        let body = match key {
            "broker" => r#"{"txs":[{"op":"transfer","from":1,"to":2,"asset":1,"amount":1}]}"#,
            _ => r#"{"txs":[{"op":"set_frozen","account":1,"frozen":true}]}"#,
        };
        let head = format!("authorization: Bearer {key}\r\ncontent-length: {}", body.len());
        let call = format!("POST /v1/transactions HTTP/1.1\r\n{head}\r\n\r\n{body}");
        socket.write_all(call.as_bytes()).await.unwrap();
    };
    let answer = async |socket: &mut TcpStream| {
        let mut answer = Vec::new();
        while !answer.ends_with(b"}}") {
            assert!(socket.read_buf(&mut answer).await.unwrap() > 0, "the connection was closed");
        }
        String::from_utf8(answer).unwrap()
    };
    let mut pool = Vec::new();
    for key in std::iter::repeat_n("stolen", FLOOD).chain([earlier_key]) {
        let mut socket = TcpStream::connect(rig.address).await.unwrap();
        send(&mut socket, key).await;
        rig.calls.recv().await.unwrap().ticket.answer(Err(Code::Halted.because("the test says so")));
        answer(&mut socket).await;
        pool.push(socket);
    }
    let kept = KEYS.iter().map(|&(key, broker)| (KeyProof::of(key).key_id(), KeyGrant::full(broker)));
    rig.keyring.send_replace(Some(Arc::new(kept.collect())));
    for socket in pool[..FLOOD].iter_mut().filter(|_| has_thief_gone_on) {
        send(socket, "broker").await;
        rig.calls.recv().await.unwrap().ticket.answer(Err(Code::Halted.because("the test says so")));
        answer(socket).await;
    }

    let (resume, resumed) = std::sync::mpsc::channel();
    stall.send(resumed).unwrap();
    has_stalled.await.unwrap();
    for (place, socket) in pool.iter_mut().enumerate() {
        send(socket, if place < FLOOD { "broker" } else { "venue" }).await;
    }
    drop(resume);
    for place in 0..=FLOOD {
        rig.calls.recv().await.unwrap().ticket.answer(Err(Code::Halted.because(format!("#{place}#"))));
    }
    let place: usize = answer(&mut pool[FLOOD]).await.split('#').nth(1).unwrap().parse().unwrap();
    assert!(place < 120, "{place} calls were taken before the freeze");
}
