//! A session that is behind. The test takes the gateway's calls, and answers none.

use futures_util::stream;
use keelhaul_api_types::{
    Submission, Submissions, SubmitRequest, Transaction, Transfer, transaction::Operation,
};

use super::{rig::*, *};

#[tokio::test]
async fn what_a_plain_submission_has_waited_in_its_session_counts_towards_its_deadline() {
    let mut rig = Rig::start(&[("key", BrokerId(1))], async {}.boxed());
    let operation = Some(Operation::Transfer(Transfer { from: 1, to: 2, asset: 1, amount: 1 }));
    let request = SubmitRequest { txs: vec![Transaction { by: None, operation }], ..Default::default() };
    let submissions = vec![Submission { request: Some(request), ..Default::default() }; 5_000];
    let session = with_key("key", stream::iter([Submissions { submissions, ..Default::default() }]));
    let _answers = rig.client().await.session(session).await.unwrap();
    let (_first, first_taken_at) = (rig.calls.recv().await.unwrap(), std::time::Instant::now());
    for _ in 1..5_000 {
        assert!(rig.calls.recv().await.unwrap().since <= first_taken_at);
    }
}
