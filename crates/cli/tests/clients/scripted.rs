//! The rare turns that a request can take, each brought about on purpose.
//!
//! The Rust client has its own way of finding a gateway that answers, so its own tests script those turns for it.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use keelhaul_clearing::{Packed, Transaction, json::Draft};
use keelhaul_client::{Code, Failure, RequestId, new_id, rpc};
use keelhaul_protocol::api::{REQUEST_BYTES_MAX, REQUEST_TRANSACTIONS_MAX};
use prost::Message;
use serde_json::json;

use crate::{
    driver::{Driver, Language},
    relay::Relay,
    seqs,
    venue::{FUNDS, TIMEOUT, Venue, id_aged},
};

/// So many pieces together take all of this time, though each takes little of it.
const SHORT_TIMEOUT: Duration = Duration::from_secs(10);
const SLOW_PIECES: usize = 20;

/// A client whose gateways are stand-ins, and an account that only it pays.
struct Scene {
    client: Driver,
    relay: Relay,
    taker: u32,
}

impl Scene {
    async fn start(
        venue: &Venue,
        taker: u32,
        language: Language,
        gateways: usize,
        timeout: Duration,
        waits: bool,
    ) -> Self {
        let relay = Relay::start(&venue.manifest, gateways).await;
        let client = Driver::start(language, &relay.manifest, timeout, waits);
        // Nothing that follows is then hurried by the program's start.
        client.ask("balance 1").await;
        Self { client, relay, taker }
    }

    /// Pays, with nothing in the way.
    async fn settle(&mut self, verb: &str, id: &str, amounts: &str) -> String {
        let mut answer = self.pay(verb, id, amounts);
        tokio::select! { answer = answer.next() => answer, never = self.relay.pass_all() => never }
    }

    fn pay(&self, verb: &str, id: &str, amounts: &str) -> crate::driver::Answers {
        self.client.send(format!("{verb} {id} 1 {} {amounts}", self.taker))
    }

    async fn assert_paid(&self, amount: u64) {
        let balance = self.client.ask(format!("balance {}", self.taker)).await;
        assert_eq!(balance, (FUNDS + amount).to_string(), "{:?}", self.client.language);
    }

    #[track_caller]
    fn assert_begins(&self, answer: &str, beginning: &str) {
        assert!(
            answer.starts_with(beginning),
            "{:?} says `{answer}`, not `{beginning}`",
            self.client.language
        );
    }
}

fn refusal(code: Code) -> Failure {
    code.because("scripted")
}

fn overloaded(retry_after: Duration) -> Failure {
    Failure { retry_after: Some(retry_after), ..refusal(Code::Overloaded) }
}

fn two_fit() -> Failure {
    Failure { fits: Some(2), ..refusal(Code::TooLarge) }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_client_tells_the_truth_whatever_becomes_of_its_copies() {
    let (languages, venue) = (&Language::all()[1..], Venue::start(1, false));
    join_all((1..).zip(languages).map(async |(number, &language)| {
        let scene = async |taker: u32, language, gateways, waits_out_overload| {
            Scene::start(&venue, 100 * number + taker, language, gateways, TIMEOUT, waits_out_overload).await
        };
        let mut one = scene(0, language, 1, false).await;
        lost_answers_are_asked_for_again(&mut one).await;
        one.taker += 1;
        a_refusal_says_nothing_of_an_earlier_copy(&mut one).await;
        one.taker += 1;
        pieces_yield_to_a_whole_that_lands_late(&mut one).await;
        one.taker += 1;
        let mut other = scene(3, languages[number as usize % languages.len()], 1, true).await;
        any_client_finishes_what_another_split(&mut one, &mut other).await;
        other.taker += 1;
        the_venues_advice_is_waited_out(&mut other).await;
        let mut two = scene(5, language, 2, false).await;
        a_late_request_goes_to_a_second_gateway(&mut two).await;
        two.taker += 1;
        overload_stops_the_hedging(&mut two).await;
    }))
    .await;
}

async fn lost_answers_are_asked_for_again(scene: &mut Scene) {
    let mut answer = scene.pay("submit", "-", "5");
    scene.relay.next().await.cut().deliver().await;
    // This client reports overload, but may not while a copy is in doubt.
    scene.relay.next().await.refuse(refusal(Code::Overloaded));
    scene.relay.next().await.pass().await;
    scene.assert_begins(&answer.next().await, "replayed ");

    let mut answer = scene.pay("submit", "-", "7");
    scene.relay.next().await.refuse_as("a_code_of_a_later_release", refusal(Code::Halted));
    scene.relay.next().await.refuse(refusal(Code::Unavailable));
    scene.relay.next().await.pass().await;
    scene.assert_begins(&answer.next().await, "ok ");

    let mut answer = scene.pay("submit", "-", "100");
    scene.relay.next().await.refuse(refusal(Code::Overloaded));
    scene.assert_begins(&answer.next().await, "refused overloaded");
    scene.assert_paid(12).await;
}

async fn a_refusal_says_nothing_of_an_earlier_copy(scene: &mut Scene) {
    let mut answer = scene.pay("submit", "-", "5");
    let late = scene.relay.next().await.cut();
    scene.relay.next().await.refuse(refusal(Code::Unauthenticated));
    let doubt = answer.next().await;
    scene.assert_begins(&doubt, "unknown ");
    let id = doubt.trim_start_matches("unknown ");

    let mut answer = scene.pay("resend", id, "5");
    scene.relay.next().await.refuse(refusal(Code::Halted));
    scene.assert_begins(&answer.next().await, &doubt);
    late.deliver().await;
    let mut answer = scene.pay("resend", id, "5");
    scene.relay.next().await.pass().await;
    scene.assert_begins(&answer.next().await, "replayed ");
    scene.assert_paid(5).await;
}

async fn pieces_yield_to_a_whole_that_lands_late(scene: &mut Scene) {
    let mut answer = scene.pay("submit", "-", "1 2 3 4 5");
    let whole = scene.relay.next().await.cut();
    scene.relay.next().await.refuse(two_fit());
    whole.deliver().await;
    let answer = tokio::select! { answer = answer.next() => answer, never = scene.relay.pass_all() => never };
    scene.assert_begins(&answer, "replayed ");
    assert_eq!(answer.split(' ').count(), 6, "{answer}");
    scene.assert_paid(15).await;
}

/// The second client is in another language, and is not told that the request is too large.
async fn any_client_finishes_what_another_split(first: &mut Scene, second: &mut Scene) {
    let id = id_aged(Duration::ZERO);
    let mut answer = first.pay("submit", &id, "1 2 4 8 16");
    first.relay.next().await.refuse(two_fit());
    first.relay.next().await.pass().await;
    first.relay.next().await.pass().await;
    first.relay.next().await.refuse(refusal(Code::Halted));
    first.assert_begins(&answer.next().await, "partly halted 4");
    first.assert_paid(15).await;

    let mut answer = second.pay("resend", &id, "1 2 4 8 16");
    let answer =
        tokio::select! { answer = answer.next() => answer, never = second.relay.pass_all() => never };
    second.assert_begins(&answer, "ok ");
    assert_eq!(answer.split(' ').count(), 6, "{answer}");
    second.assert_paid(31).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_client_settles_a_request_that_went_in_pieces_or_can_never_be_applied() {
    let (languages, venue) = (Language::all(), Venue::start(1, false));
    join_all((1..).zip(languages).map(async |(number, &language)| {
        let taker = 100 * number;
        let mut one = Scene::start(&venue, taker, language, 1, TIMEOUT, false).await;
        let mut other =
            Scene::start(&venue, taker, languages[number as usize % languages.len()], 1, TIMEOUT, true).await;
        an_id_stands_for_its_whole_request_and_no_other(&mut one, &mut other).await;
        one.taker += 1;
        a_refusal_of_the_contents_ends_all_doubt(&mut one).await;
        a_request_that_no_gateway_would_read_is_never_in_doubt(&mut one).await;
        each_piece_has_the_whole_timeout(
            &mut Scene::start(&venue, taker + 2, language, 1, SHORT_TIMEOUT, true).await,
        )
        .await;
    }))
    .await;
}

async fn an_id_stands_for_its_whole_request_and_no_other(first: &mut Scene, second: &mut Scene) {
    let (all, others) = ("1 2 4 8 16", ["1 2 4 8 99", "1 2", "1 2 4 8", "1 2 4 8 16 32"]);
    let mut answer = first.pay("submit", "-", all);
    first.relay.next().await.refuse(two_fit());
    first.relay.next().await.cut().deliver().await;
    first.relay.next().await.refuse(refusal(Code::Unauthenticated));
    let doubt = answer.next().await;
    first.assert_begins(&doubt, "unknown ");
    let id = doubt.trim_start_matches("unknown ");

    // Only the first piece has been applied, and even that cannot be taken for the beginning of another list.
    for amounts in others {
        let answer = second.settle("resend", id, amounts).await;
        second.assert_begins(&answer, "refused id_conflict");
    }
    // Nor if that list is cut too, at the same place.
    let mut answer = first.pay("submit", id, others[0]);
    first.relay.next().await.refuse(two_fit());
    let answer = tokio::select! { answer = answer.next() => answer, never = first.relay.pass_all() => never };
    first.assert_begins(&answer, "refused id_conflict");
    let results = seqs(&second.settle("submit", id, all).await);
    assert_eq!(results.len(), 5);
    for verb in ["submit", "resend"] {
        assert_eq!(seqs(&first.settle(verb, id, all).await), results, "{:?}", first.client.language);
        for amounts in others {
            let answer = first.settle(verb, id, amounts).await;
            first.assert_begins(&answer, "refused id_conflict");
        }
    }
    // Nor is a request that went whole a piece of anything.
    let id = id_aged(Duration::ZERO);
    seqs(&first.settle("submit", &id, "32 64").await);
    let answer = first.settle("resend", &id, "32 64 128").await;
    first.assert_begins(&answer, "refused id_conflict");
    first.assert_paid(127).await;
}

async fn a_refusal_of_the_contents_ends_all_doubt(scene: &mut Scene) {
    let mut answer = scene.pay("submit", "-", "0");
    scene.relay.next().await.cut();
    scene.relay.next().await.pass().await;
    scene.assert_begins(&answer.next().await, "refused malformed");

    // An id that is ahead is `malformed` too, but a late copy would be taken.
    let ahead = RequestId::new(new_id().made_at_ms() + 3_600_000, rand::random());
    let answer = scene.settle("resend", &ahead.to_string(), "1").await;
    scene.assert_begins(&answer, "unknown ");

    // If the client's clock is slow, every new id has expired.
    let mut answer = scene.pay("submit", "-", "1");
    scene.relay.next().await.cut();
    scene.relay.next().await.refuse(refusal(Code::Expired));
    scene.assert_begins(&answer.next().await, "refused expired");
    scene.assert_paid(0).await;
}

/// They take over 8 MiB in gRPC, and over 32 MiB in JSON.
fn too_many_amounts() -> String {
    vec!["1000000000000000000"; 450_000].join(" ")
}

async fn a_request_that_no_gateway_would_read_is_never_in_doubt(scene: &mut Scene) {
    let mut answer = scene.pay("submit", "-", &too_many_amounts());
    let lose_an_answer = async {
        scene.relay.next().await.cut();
        scene.relay.next().await.refuse(refusal(Code::TooLarge));
        std::future::pending().await
    };
    let answer = tokio::select! { answer = answer.next() => answer, never = lose_an_answer => never };
    scene.assert_begins(&answer, "refused too_large");
    let answer = scene.settle("resend", &id_aged(Duration::ZERO), &too_many_amounts()).await;
    scene.assert_begins(&answer, "refused too_large");
}

/// That is how a client knows that no other has had such a request applied. Nothing grows more on its way than a full group.
#[test]
fn every_request_that_may_be_applied_is_short_enough_to_be_read_in_any_form() {
    let (account, amount) = (u32::MAX, i64::MAX.to_string());
    let trade = json!({"op": "trade", "buyer": account, "seller": account, "asset": account, "quantity": amount, "price": amount});
    let group = json!({"op": "atomic", "by": u16::MAX, "txs": vec![trade; 16]}).to_string();
    let transaction = serde_json::from_str::<Draft>(&group).unwrap().unchecked(None).unwrap();
    let packed_bytes = [&transaction].into_iter().collect::<Packed<Transaction>>().bytes().len();
    let typed = rpc::SubmitRequest { txs: vec![rpc::typed::transaction(&transaction)], ..Default::default() };
    let spaced = group.replace(',', ", ").replace(':', ": ");
    // Modules fill the rest, and in JSON they grow by a third.
    let rest_bytes = REQUEST_BYTES_MAX - REQUEST_TRANSACTIONS_MAX * packed_bytes;
    assert!(REQUEST_TRANSACTIONS_MAX * typed.encoded_len() + rest_bytes < 8 << 20);
    assert!(REQUEST_TRANSACTIONS_MAX * spaced.len() + rest_bytes * 4 / 3 < 32 << 20);
}

async fn each_piece_has_the_whole_timeout(scene: &mut Scene) {
    let mut answer = scene.pay("submit", "-", &["1"; 2 * (SLOW_PIECES + 1)].join(" "));
    scene.relay.next().await.refuse(two_fit());
    let pass_slowly = async {
        for _ in 0..SLOW_PIECES {
            let copy = scene.relay.next().await;
            tokio::time::sleep(SHORT_TIMEOUT / SLOW_PIECES as u32).await;
            copy.pass().await;
        }
        scene.relay.next().await.refuse(refusal(Code::Expired));
        std::future::pending().await
    };
    let answer = tokio::select! { answer = answer.next() => answer, never = pass_slowly => never };
    scene.assert_begins(&answer, &format!("partly expired {}", 2 * SLOW_PIECES));
    scene.assert_paid(2 * SLOW_PIECES as u64).await;
}

/// A slow machine can only lengthen the waits that this and `overload_stops_the_hedging` require.
async fn the_venues_advice_is_waited_out(scene: &mut Scene) {
    let mut answer = scene.pay("submit", "-", "5");
    let mut copy = scene.relay.next().await;
    for advice in [Duration::from_millis(300), Duration::from_secs(1)] {
        let refused_at = Instant::now();
        copy.refuse(overloaded(advice));
        copy = scene.relay.next().await;
        assert!(refused_at.elapsed() >= advice, "{:?} came back too soon", scene.client.language);
    }
    copy.pass().await;
    scene.assert_begins(&answer.next().await, "ok ");
    scene.assert_paid(5).await;
}

async fn a_late_request_goes_to_a_second_gateway(scene: &mut Scene) {
    let mut answer = scene.pay("submit", "-", "5");
    let (silent, second) = (scene.relay.next().await, scene.relay.next().await);
    second.pass().await;
    scene.assert_begins(&answer.next().await, "ok ");
    silent.pass().await;

    // A refusal of the second copy leaves the first to bring the results.
    let mut answer = scene.pay("submit", "-", "7");
    let (slow, second) = (scene.relay.next().await, scene.relay.next().await);
    second.refuse(refusal(Code::Unauthenticated));
    slow.pass().await;
    scene.assert_begins(&answer.next().await, "ok ");

    let mut answer = scene.pay("submit", "-", "100");
    for copy in [scene.relay.next().await, scene.relay.next().await] {
        copy.refuse(refusal(Code::Halted));
    }
    scene.assert_begins(&answer.next().await, "refused halted");
    scene.assert_paid(12).await;
}

async fn overload_stops_the_hedging(scene: &mut Scene) {
    let mut answer = scene.pay("submit", "-", "100");
    for copy in [scene.relay.next().await, scene.relay.next().await] {
        copy.refuse(overloaded(TIMEOUT));
    }
    scene.assert_begins(&answer.next().await, "refused overloaded");

    // A gateway that is silent for a whole second is left all the same.
    let (sent_at, mut answer) = (Instant::now(), scene.pay("submit", "-", "5"));
    let (_silent, second) = (scene.relay.next().await, scene.relay.next().await);
    assert!(sent_at.elapsed() >= Duration::from_secs(1), "{:?} hedged", scene.client.language);
    second.pass().await;
    scene.assert_begins(&answer.next().await, "ok ");
    scene.assert_paid(5).await;
}
