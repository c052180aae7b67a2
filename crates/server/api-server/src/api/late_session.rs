//! A session that is behind, at a gateway whose log stands still. The test takes the gateway's calls, and answers none.

use std::time::Duration;

use futures_util::stream;
use keelhaul_api_types::{
    Submission, Submissions, SubmitRequest, Transaction, Transfer, answer, transaction::Operation,
};
use keelhaul_protocol::timing::{GATEWAY_CALL_TIMEOUT, REQUEST_DEADLINE};
use tokio::time::{sleep, timeout};

use super::{rig::*, *};

const BEHIND: Duration = Duration::from_secs(1);
const _: () = assert!(BEHIND.saturating_add(GATEWAY_CALL_TIMEOUT).as_nanos() > REQUEST_DEADLINE.as_nanos());

#[tokio::test]
#[should_panic(expected = "it had no answer after 5 s")]
async fn known_issue_what_a_plain_submission_has_waited_in_its_session_counts_towards_its_deadline() {
    let mut rig = Rig::start(&[("key", BrokerId(1))], async {}.boxed());
    let places = rig.take_places(BrokerId(1));

    let operation = Some(Operation::Transfer(Transfer { from: 1, to: 2, asset: 1, amount: 1 }));
    let request = SubmitRequest { txs: vec![Transaction { by: None, operation }], ..Default::default() };
    let submissions = vec![Submission { request: Some(request), ..Default::default() }];
    let session = with_key("key", stream::iter([Submissions { submissions, ..Default::default() }]));
    let mut answers = rig.client().await.session(session).await.unwrap().into_inner();

    sleep(BEHIND).await;
    drop(places);
    let _unanswered = rig.calls.recv().await.unwrap();
    // Only then would the gateway give it up.
    let message = timeout(GATEWAY_CALL_TIMEOUT, answers.message()).await.expect("it had no answer after 5 s");
    let result = message.unwrap().unwrap().answers.remove(0).result;
    assert!(matches!(&result, Some(answer::Result::Error(it)) if it.code == "outcome_unknown"), "{result:?}");
}
