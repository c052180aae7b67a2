//! A gateway that has yet to hear of a key must not say that there is none.

use keelhaul_api_types::{ListKeysRequest, failure_of};
use keelhaul_clearing::Seq;
use keelhaul_gateway::{Call, KeyProgress, Reply};
use keelhaul_protocol::{keys::Epoch, log::LogIndex};
use tokio::task::JoinHandle;

use super::{
    rig::{Rig, with_key},
    *,
};

/// Makes a call that only the venue may, so that a broker's good key is `forbidden` at once.
async fn show(rig: &Rig, key: &str) -> JoinHandle<Code> {
    let (mut client, request) = (rig.client().await, with_key(key, ListKeysRequest {}));
    tokio::spawn(async move { failure_of(&client.list_keys(request).await.unwrap_err()).unwrap().code })
}

async fn next_barrier(rig: &mut Rig) -> impl FnOnce(u64) + use<> {
    let queued = rig.calls.recv().await.unwrap();
    assert!(matches!(queued.call, Call::Barrier));
    |index| queued.ticket.answer(Ok(Reply::Reached(Seq(0), LogIndex(index))))
}

fn learn(rig: &Rig, key: Option<&str>, through: u64) {
    let keys = key.map(|key| (KeyProof::of(key).key_id(), KeyGrant::full(BrokerId(1))));
    rig.keyring.send_replace(Some(Arc::new(keys.into_iter().collect())));
    rig.service
        .key_check()
        .publish(KeyProgress { known_through: LogIndex(through), ..KeyProgress::default() });
}

#[tokio::test]
async fn a_key_is_called_unknown_only_once_the_gateway_knows_all_that_was_confirmed_before_the_call() {
    let mut rig = Rig::start(&[], std::future::pending().boxed());
    let [new, wrong] = [1, 2].map(|seed| Epoch(0).key([seed; 32]));
    for (key, barrier, known_through, code) in [
        (&new, 10, 9, Code::Unavailable),
        (&new, 20, 20, Code::Forbidden),
        (&wrong, 30, 30, Code::Unauthenticated),
        (&wrong, 40, 30, Code::Unavailable),
    ] {
        let answer = show(&rig, key).await;
        next_barrier(&mut rig).await(barrier);
        learn(&rig, (known_through >= 10).then_some(&new), known_through);
        assert_eq!(answer.await.unwrap(), code, "{barrier}");
    }
    assert_eq!(show(&rig, "no key has this form").await.await.unwrap(), Code::Unauthenticated);
    assert!(rig.calls.is_empty());
}

#[tokio::test]
async fn a_barrier_that_left_before_a_call_arrived_proves_nothing_about_its_key() {
    let mut rig = Rig::start(&[], std::future::pending().boxed());
    let (service, new) = (rig.service.clone(), Epoch(0).key([1; 32]));
    let (proof, first) = (KeyProof::of(&new), show(&rig, &Epoch(0).key([2; 32])).await);
    let early = next_barrier(&mut rig).await;
    let mut second = service.admit_when_sure(&proof).boxed();
    assert!((&mut second).now_or_never().is_none());
    early(10);
    learn(&rig, None, 10);
    first.await.unwrap();
    assert!((&mut second).now_or_never().is_none());
    next_barrier(&mut rig).await(20);
    learn(&rig, Some(&new), 20);
    assert!(second.await.is_ok());
}
