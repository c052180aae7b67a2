//! A session that is behind, at a gateway whose log stands still. The test takes the gateway's calls, and answers none.

use std::{net::TcpListener, time::Duration};

use futures_util::stream;
use keelhaul_api_types::{
    Submission, Submissions, SubmitRequest, Transaction, Transfer, answer, keelhaul_client::KeelhaulClient,
    transaction::Operation,
};
use keelhaul_clearing::BrokerId;
use keelhaul_http_server::{Budgets, serve};
use keelhaul_protocol::{
    keys::{KeyGrant, Keyring},
    timing::{GATEWAY_CALL_TIMEOUT, REQUEST_DEADLINE},
};
use tokio::{
    sync::watch,
    task::unconstrained,
    time::{sleep, timeout},
};

use super::*;

const BEHIND: Duration = Duration::from_secs(1);
const _: () = assert!(BEHIND.saturating_add(GATEWAY_CALL_TIMEOUT).as_nanos() > REQUEST_DEADLINE.as_nanos());

#[tokio::test]
#[should_panic(expected = "it had no answer after 5 s")]
async fn known_issue_what_a_plain_submission_has_waited_in_its_session_counts_towards_its_deadline() {
    let ((calls, mut gateway), broker) = (mpsc::unbounded_channel(), BrokerId(1));
    let keyring = Keyring::from([(KeyProof::of("key").key_id(), KeyGrant::full(broker))]);
    let (_resolver, keys) = watch::channel(Some(Arc::new(keyring)));
    let service = Service::new(calls, keys, Arc::default(), Arc::default(), Stopping::new());
    let quota = service.quota(broker);
    let places = Vec::from_iter(std::iter::from_fn(|| unconstrained(quota.place_in_queue()).now_or_never()));

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let idle = Some(async {}.boxed());
    let api = Api { service, pulse: Arc::default(), router: Router::new(), gateway: idle.into() };
    tokio::spawn(serve(listener, || None, api, Budgets::default(), Stopping::new()));

    let operation = Some(Operation::Transfer(Transfer { from: 1, to: 2, asset: 1, amount: 1 }));
    let request = SubmitRequest { txs: vec![Transaction { by: None, operation }], ..Default::default() };
    let submissions = vec![Submission { request: Some(request), ..Default::default() }];
    let mut session = tonic::Request::new(stream::iter([Submissions { submissions, ..Default::default() }]));
    session.metadata_mut().insert("authorization", "Bearer key".parse().unwrap());
    let mut client = KeelhaulClient::connect(url).await.unwrap();
    let mut answers = client.session(session).await.unwrap().into_inner();

    sleep(BEHIND).await;
    drop(places);
    let _unanswered = gateway.recv().await.unwrap();
    // Only then would the gateway give it up.
    let message = timeout(GATEWAY_CALL_TIMEOUT, answers.message()).await.expect("it had no answer after 5 s");
    let result = message.unwrap().unwrap().answers.remove(0).result;
    assert!(matches!(&result, Some(answer::Result::Error(it)) if it.code == "outcome_unknown"), "{result:?}");
}
