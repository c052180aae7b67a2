//! A session that is behind. The test takes the gateway's calls, and answers none.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use futures_util::stream;
use keelhaul_api_types::{
    Submission, Submissions, SubmitRequest, Transaction, Transfer, keelhaul_client::KeelhaulClient,
    transaction::Operation,
};

use super::{rig::*, *};

#[tokio::test]
async fn what_a_plain_submission_has_waited_in_its_session_counts_towards_its_deadline() {
    let mut rig = Rig::start(&[("key", BrokerId(1))], async {}.boxed());
    let operation = Some(Operation::Transfer(Transfer { from: 1, to: 2, asset: 1, amount: 1 }));
    let request = SubmitRequest {
        txs: vec![Transaction { by: None, operation, ..Default::default() }],
        ..Default::default()
    };
    let submissions = vec![Submission { request: Some(request), ..Default::default() }; 5_000];
    let session = with_key("key", stream::iter([Submissions { submissions, ..Default::default() }]));
    let _answers = rig.client().await.session(session).await.unwrap();
    let (_first, first_taken_at) = (rig.calls.recv().await.unwrap(), std::time::Instant::now());
    for _ in 1..5_000 {
        assert!(rig.calls.recv().await.unwrap().since <= first_taken_at);
    }
}

/// It counts what the gateway has been handed and not what is answered, as a session may leave 500,000 answers unread.
#[tokio::test]
async fn a_session_is_at_no_time_read_far_ahead_of_its_gateway() {
    const MESSAGES: usize = 100;
    const COUNT: usize = 1_000;
    /// Of 200 kB each. That is a window, as much again that is read ahead, the client's buffer and the inbox.
    const UNTAKEN_MESSAGES_MAX: usize = 60;
    static SENT: AtomicUsize = AtomicUsize::new(0);
    let key = "k".repeat(50);
    let mut rig = Rig::start(&[(&key, BrokerId(1))], async {}.boxed());
    let request = SubmitRequest { stream: Some("s".repeat(128)), first: Some(1), ..Default::default() };
    let submission = Submission { id: u64::MAX, key: key.clone(), request: Some(request) };
    let message = Submissions { submissions: vec![submission; COUNT], ..Default::default() };
    let messages = std::iter::repeat_n(message, MESSAGES).inspect(|_| _ = SENT.fetch_add(1, Relaxed));
    let (url, (_running, ended)) = (format!("http://{}", rig.address), oneshot::channel::<()>());
    let client = async move {
        let mut client = KeelhaulClient::connect(url).await.unwrap();
        let _answers = client.session(with_key(&key, stream::iter(messages))).await.unwrap();
        _ = ended.await;
    };
    std::thread::spawn(|| tokio::runtime::Runtime::new().unwrap().block_on(client));
    for taken in 1..=MESSAGES * COUNT {
        let call = tokio::time::timeout(Duration::from_secs(60), rig.calls.recv()).await;
        call.expect("every submission reaches the gateway").unwrap();
        if taken % (20 * COUNT) == 1 {
            // This thread empties the inbox, so the gateway stands still while the client and the port go on.
            std::thread::sleep(Duration::from_millis(500));
        }
        let untaken = SENT.load(Relaxed) - (taken + rig.calls.len()) / COUNT;
        assert!(untaken <= UNTAKEN_MESSAGES_MAX, "{untaken} messages wait after {taken} submissions");
    }
}
