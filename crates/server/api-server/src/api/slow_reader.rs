//! A session whose client sends and does not read. The gateway answers whatever reaches it with `halted`.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use futures_util::{StreamExt, stream};
use keelhaul_api_types::{
    Answers, Submission, Submissions, SubmitRequest, answer, failure_of, keelhaul_client::KeelhaulClient,
};
use tonic::{Streaming, transport::Endpoint};

use super::{rig::*, *};

const BROKER: BrokerId = BrokerId(1);

/// The rig, a session's answers, and how many of its submissions have reached the gateway.
type Unread = (Rig, Streaming<Answers>, Arc<AtomicUsize>);

/// Opens a session that sends so many messages of so many submissions, while its broker's other calls hold some memory.
async fn open(message_count: usize, size: usize, other_bytes: usize) -> Unread {
    let mut rig = Rig::start(&[("key", BROKER)], async {}.boxed());
    let mut calls = std::mem::replace(&mut rig.calls, tokio::sync::mpsc::unbounded_channel().1);
    let (taken, memory) = (Arc::<AtomicUsize>::default(), rig.service.quota(BROKER).memory.clone());
    let (counted, other_calls) = (taken.clone(), memory.reserve(other_bytes).unwrap());
    tokio::spawn(async move {
        // A gateway answers all that it has taken in. Tokio's budget would leave a backlog that grows without bound.
        while let Some(call) = tokio::task::unconstrained(calls.recv()).await {
            counted.fetch_add(1, Relaxed);
            call.ticket.answer(Err(Code::Halted.because("it has reached the gateway")));
        }
        drop(other_calls);
    });
    let request = SubmitRequest { stream: Some("s".repeat(60)), first: Some(1), ..Default::default() };
    let submissions = vec![Submission { request: Some(request), ..Default::default() }; size];
    let message = Submissions { submissions, ..Default::default() };
    // Each message so has a frame of its own.
    let messages = stream::repeat(message).take(message_count).then(async |message| {
        tokio::task::yield_now().await;
        message
    });
    let endpoint = Endpoint::from_shared(format!("http://{}", rig.address)).unwrap();
    let channel = endpoint.initial_stream_window_size(16 << 10).connect().await.unwrap();
    let answers = KeelhaulClient::new(channel).session(with_key("key", messages)).await.unwrap().into_inner();
    (rig, answers, taken)
}

/// The same with little memory left. It returns once the gateway gets no more of the submissions.
async fn send_unread(message_count: usize, size: usize) -> Unread {
    let (rig, answers, taken) = open(message_count, size, 220 << 20).await;
    let (memory, mut before) = (rig.service.quota(BROKER).memory.clone(), 0);
    while !memory.is_nearly_spent() || std::mem::replace(&mut before, taken.load(Relaxed)) < before {
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    (rig, answers, taken)
}

async fn assert_other_calls_are_served(rig: &Rig) {
    let request = SubmitRequest { stream: Some("other".into()), first: Some(1), ..Default::default() };
    let status = rig.client().await.submit(with_key("key", request)).await.unwrap_err();
    assert_eq!(failure_of(&status).unwrap().code, Code::Halted);
}

/// How many answers a session has, and the code with which it ends.
async fn read_all(mut answers: Streaming<Answers>) -> (usize, Option<Code>) {
    let mut count = 0;
    loop {
        let message = match answers.message().await {
            Ok(Some(message)) => message,
            end => return (count, end.err().map(|status| failure_of(&status).unwrap().code)),
        };
        assert!(!message.answers.is_empty());
        for answer in message.answers {
            assert!(matches!(answer.result, Some(answer::Result::Error(error)) if error.code == "halted"));
            count += 1;
        }
    }
}

#[tokio::test]
async fn a_session_that_is_not_read_is_held_back_and_later_gets_every_answer() {
    let (rig, answers, taken) = send_unread(300, 1_000).await;
    assert!(taken.load(Relaxed) < 100_000);
    assert_other_calls_are_served(&rig).await;
    assert_eq!(read_all(answers).await, (300_000, None));
}

#[tokio::test]
async fn a_session_of_small_frames_that_is_not_read_is_held_back_and_later_gets_every_answer() {
    let (rig, answers, taken) = send_unread(150_000, 1).await;
    assert!(taken.load(Relaxed) < 100_000);
    assert_other_calls_are_served(&rig).await;
    assert_eq!(read_all(answers).await, (150_000, None));
}

#[tokio::test]
async fn a_session_may_send_300_000_submissions_before_it_reads() {
    let (_rig, answers, taken) = open(300, 1_000, 0).await;
    let all_are_taken = async {
        while taken.load(Relaxed) < 300_000 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    _ = tokio::time::timeout(Duration::from_secs(120), all_are_taken).await;
    assert_eq!(taken.load(Relaxed), 300_000);
    assert_eq!(read_all(answers).await, (300_000, None));
}
