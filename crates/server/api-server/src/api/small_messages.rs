//! A session whose messages come one at a time, so that most are taken straight from the socket.

use futures_util::stream;
use keelhaul_api_types::{Submission, Submissions, SubmitRequest, answer};
use keelhaul_gateway::Call;
use rand::prelude::*;
use tokio::sync::mpsc;

use super::{rig::*, *};
use crate::inbox::deliver;

#[tokio::test]
async fn each_sound_submission_reaches_the_gateway_once_and_in_order_whatever_shares_its_message() {
    let mut rig = Rig::start(&[("key", BrokerId(1)), (READ_ONLY_KEY, BrokerId(1))], async {}.boxed());
    let (mut client, (messages, mut unsent)) = (rig.client().await, mpsc::unbounded_channel());
    let session = with_key("key", stream::poll_fn(move |context| unsent.poll_recv(context)));
    let mut answers = client.session(session).await.unwrap().into_inner();
    let (mut random, mut numbers) = (StdRng::seed_from_u64(1), 1..);
    for _ in 0..2_000 {
        let (mut submissions, mut expected) = (Vec::new(), Vec::new());
        for id in numbers.by_ref().take(random.random_range(1..4)) {
            let (key, first, code) = match random.random_range(0..20) {
                0 => ("", 0, Code::Malformed),
                1 => (READ_ONLY_KEY, id, Code::Forbidden),
                2 => ("key", id, Code::Halted),
                _ => ("", id, Code::Halted),
            };
            let request =
                SubmitRequest { stream: Some("desk".into()), first: Some(first), ..Default::default() };
            submissions.push(Submission { id, key: key.into(), request: Some(request) });
            expected.push((id, code.name().to_owned()));
        }
        messages.send(Submissions { submissions, ..Default::default() }).unwrap();
        if random.random_ratio(1, 20) {
            let other_call = client.submit(with_key(READ_ONLY_KEY, SubmitRequest::default()));
            other_call.await.expect_err("its key may only read");
        }
        let mut replies = Vec::new();
        for (id, _) in expected.iter().filter(|(_, code)| code == Code::Halted.name()) {
            let taken = rig.calls.recv().await.unwrap();
            assert!(
                matches!(&taken.call, Call::Submit(it) if it.stream().unwrap().1 == *id),
                "{:?}",
                taken.call
            );
            replies.push((taken.ticket, Err(Code::Halted.because("it has reached the gateway"))));
        }
        deliver(replies);
        let mut answered = Vec::new();
        while answered.len() < expected.len() {
            for answer in answers.message().await.unwrap().unwrap().answers {
                let Some(answer::Result::Error(error)) = answer.result else { panic!("{answer:?}") };
                answered.push((answer.id, error.code));
            }
        }
        answered.sort();
        assert_eq!(answered, expected);
    }
    drop(messages);
    assert!(answers.message().await.unwrap().is_none() && rig.calls.is_empty());
}
