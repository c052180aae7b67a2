//! The one table of what a client may say of a request that was paid, given what it heard. All four are held to it.

use std::time::Duration;

use axum::{Router, extract::Request};
use futures_util::{StreamExt, future::join_all};
use keelhaul_clearing::BrokerId;
use keelhaul_client::{Client, Code, Failure, OnRefusal, Options};
use tokio::net::{TcpListener, TcpSocket};

use crate::{
    driver::{Driver, Language},
    relay::Relay,
    venue::{FUNDS, TIMEOUT, Venue, id_aged},
};

/// A copy was paid, and its answer lost. The next gets this code, and any more get through.
/// The client must then bring the results, or say that the outcome is unknown.
const CASES: &[(Code, Verdict)] = &[
    (Code::Overloaded, Verdict::Results),
    (Code::SettlementBacklog, Verdict::Results),
    (Code::StorageFull, Verdict::Results),
    (Code::Unavailable, Verdict::Results),
    (Code::OutcomeUnknown, Verdict::Results),
    (Code::Halted, Verdict::Unknown),
    (Code::Unauthenticated, Verdict::Unknown),
    (Code::NotFound, Verdict::Unknown),
    (Code::Pruned, Verdict::Unknown),
    (Code::Malformed, Verdict::Unknown),
    (Code::TooLarge, Verdict::Unknown),
    (Code::Forbidden, Verdict::Unknown),
];

/// These alone speak for every copy, so a gateway gives them only if none was paid.
const REFUSALS: [(Code, bool); 5] = [
    (Code::Malformed, true),
    (Code::TooLarge, true),
    (Code::Forbidden, true),
    (Code::Expired, false),
    (Code::IdConflict, false),
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Verdict {
    Results,
    Unknown,
    Refused,
}

fn verdict(answer: &str) -> Verdict {
    match answer.split(' ').next() {
        Some("ok" | "replayed") => Verdict::Results,
        Some("unknown") => Verdict::Unknown,
        Some("refused") => Verdict::Refused,
        _ => panic!("`{answer}` is no verdict"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_client_says_refused_only_if_no_copy_can_be_applied() {
    let (languages, venue) = (Language::all(), Venue::start(1, false));
    let wrong = join_all((2..).zip(languages).map(async |(taker, &language)| {
        let mut relay = Relay::start(&venue.manifest, 1).await;
        let client = Driver::start(language, &relay.manifest, TIMEOUT, false);
        client.ask("balance 1").await;
        // A gateway of 0.5.0 says `final` of refusals that pass.
        let miscalled =
            CASES.iter().filter(|(code, _)| !code.may_be_final()).map(|&(code, due)| (code, true, due));
        let cases = CASES.iter().map(|&(code, due)| (code, false, due)).chain(miscalled);
        let refusals = REFUSALS.map(|(code, is_final)| (code, is_final, Verdict::Refused));
        let (mut paid, mut wrong) = (0, Vec::new());
        let mut check = |case: &str, answer: String, due| {
            if verdict(&answer) != due {
                wrong.push(format!("{language:?}, {case}: `{answer}`"));
            }
        };
        for (code, is_final, due) in cases.chain(refusals) {
            let id = id_aged(Default::default());
            // In the resend, the copy in doubt is not this call's own.
            for verb in ["submit", "resend"] {
                let mut answer = client.send(format!("{verb} {id} 1 {taker} 1"));
                if verb == "submit" {
                    let lost = relay.next().await.cut();
                    if due != Verdict::Refused {
                        lost.deliver().await;
                        paid += 1;
                    }
                }
                relay.next().await.refuse(Failure { is_final, ..code.because("scripted") });
                let answer = tokio::select! { it = answer.next() => it, never = relay.pass_all() => never };
                check(&format!("{verb} after {code:?}, final: {is_final}"), answer, due);
            }
        }

        let mut incomplete = vec![format!("resend {} 1 {taker}", id_aged(Default::default()))];
        // In the other languages an id has a type, and cannot be left out.
        if matches!(language, Language::Python | Language::Go) {
            incomplete.push(format!("resend - 1 {taker} 1"));
        }
        for resend in incomplete {
            let answer = tokio::select! { it = client.ask(&resend) => it, never = relay.pass_all() => never };
            check(&resend, answer, Verdict::Unknown);
        }

        // The balance covers all that came before this payment.
        let last = client.ask(format!("submit - 1 {taker} 1"));
        tokio::select! { it = last => it, never = relay.pass_all() => never };
        assert_eq!(client.ask(format!("balance {taker}")).await, (FUNDS + paid + 1).to_string());

        // A refusal that outlasts the timeout is no more final than a short one.
        for &(code, ..) in CASES.iter().filter(|case| case.1 == Verdict::Results) {
            let mut relay = Relay::start(&venue.manifest, 1).await;
            let client = Driver::start(language, &relay.manifest, Duration::from_secs(2), false);
            let refuse_all = async {
                loop {
                    relay.next().await.refuse(code.because("scripted"));
                }
            };
            let resend = client.ask(format!("resend {} 1 {taker} 1", id_aged(Duration::ZERO)));
            let answer = tokio::select! { it = resend => it, never = refuse_all => never };
            check(&format!("resend that only gets {code:?}"), answer, Verdict::Unknown);
        }
        wrong
    }))
    .await;
    assert_eq!(wrong.concat(), [""; 0]);
}

#[test]
fn a_gateway_cannot_mark_as_final_what_may_pass() {
    let marked = Vec::from_iter(Code::all().filter(|code| code.because("").for_good().is_final));
    assert_eq!(marked, [Code::Malformed, Code::TooLarge, Code::Forbidden]);
}

/// The Rust client submits only in a session whose answer has begun, which no proxy can repeat.
#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_of_a_proxys_repeat_is_not_taken_for_that_of_the_request() {
    let (languages, venue) = (Language::all(), Venue::start(1, false));
    let operator = Client::new(Options {
        on_refusal: OnRefusal::Retry,
        timeout: TIMEOUT,
        ..Options::of(&venue.manifest)
    })
    .unwrap();
    for &language in languages.iter().filter(|it| **it != Language::Rust) {
        let (key, mut manifest) = (operator.add_key(BrokerId(1)).await.unwrap(), venue.manifest.clone());
        manifest.keys.insert(1, key.key.unwrap());
        let mut proxy = Relay::start(&manifest, 1).await;
        let client = Driver::start(language, &proxy.manifest, TIMEOUT, false);
        let mut answer = client.send("submit - 1 2 1");
        let copy = proxy.next().await;
        copy.call.deliver().await;
        operator.revoke_key(&key.id).await.unwrap();

        let direct = Driver::patient(language, &manifest);
        while direct.ask("balance 1").await.parse::<u64>().is_ok() {}
        assert_eq!(direct.ask("submit - 1 2 1").await, "refused unauthenticated", "{language:?}");
        copy.pass().await;
        let answer = tokio::select! { it = answer.next() => it, never = proxy.pass_all() => never };
        assert_eq!(verdict(&answer), Verdict::Unknown, "{language:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_is_dialed_by_another_name_is_not_taken_for_a_proxy() {
    let venue = Venue::start(1, false);
    let mut manifest = venue.manifest.clone();
    manifest.gateways[0] = manifest.gateways[0].replace("127.0.0.1", "[::ffff:127.0.0.1]");
    manifest.keys.insert(1, format!("kh_{:040}", 0));
    for &language in Language::all().iter().filter(|it| **it != Language::Rust) {
        let answer = Driver::patient(language, &manifest).ask("submit - 1 2 1").await;
        assert_eq!(answer, "refused unauthenticated", "{language:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proxy_that_has_the_clients_port_number_does_not_pass_for_a_direct_connection() {
    let venue = Venue::start(1, false);
    let (listener, mut manifest) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), venue.manifest.clone());
    let gateway = manifest.gateways[0].trim_start_matches("http://").parse().unwrap();
    manifest.gateways = vec![format!("http://{}", listener.local_addr().unwrap())];
    manifest.keys.insert(1, format!("kh_{:040}", 0));
    tokio::spawn(async move {
        while let Ok((mut near, client)) = listener.accept().await {
            let socket = TcpSocket::new_v4().unwrap();
            // Should the port be taken, any other must give the same verdict.
            _ = socket.bind(([127, 0, 0, 2], client.port()).into());
            let mut far = socket.connect(gateway).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    let mut wrong = Vec::new();
    for &language in Language::all().iter().filter(|it| **it != Language::Rust) {
        let answer = Driver::patient(language, &manifest).ask("submit - 1 2 1").await;
        wrong.extend((verdict(&answer) != Verdict::Unknown).then_some((language, answer)));
    }
    assert_eq!(wrong, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_overloaded_repeat_of_a_proxy_is_waited_out() {
    let (languages, venue) = (Language::all(), Venue::start(1, false));
    for &language in languages.iter().filter(|it| **it != Language::Rust) {
        let mut proxy = Relay::start(&venue.manifest, 1).await;
        let client = Driver::start(language, &proxy.manifest, TIMEOUT, false);
        let mut answer = client.send("submit - 1 2 1");
        let copy = proxy.next().await;
        copy.call.deliver().await;
        copy.refuse_as_proxied(Code::Overloaded.because("scripted"));
        let answer = tokio::select! { it = answer.next() => it, never = proxy.pass_all() => never };
        assert_eq!(verdict(&answer), Verdict::Results, "{language:?}");
    }
}

/// A proxy can repeat only a call whose answer has not begun.
#[tokio::test(flavor = "multi_thread")]
async fn the_rust_client_gives_a_proxy_no_payment_that_it_could_repeat() {
    let venue = Venue::start(1, false);
    let (heard, mut pieces) = tokio::sync::mpsc::unbounded_channel();
    let silent = Router::new().fallback(async move |request: Request| {
        let mut body = request.into_body().into_data_stream();
        _ = heard.send(Vec::new());
        while let Some(Ok(piece)) = body.next().await {
            _ = heard.send(piece.to_vec());
        }
        std::future::pending::<()>().await;
    });
    let (listener, mut manifest) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), venue.manifest.clone());
    manifest.gateways = vec![format!("http://{}", listener.local_addr().unwrap())];
    tokio::spawn(axum::serve(listener, silent).into_future());
    let client = Driver::start(Language::Rust, &manifest, Duration::from_secs(1), false);
    let payments = 1_000;
    while pieces.is_empty() {
        client.ask(format!("submit - 1 2{}", " 1".repeat(payments))).await;
    }
    let bytes: usize = std::iter::from_fn(|| pieces.try_recv().ok()).map(|it| it.len()).sum();
    assert!(bytes < payments, "{bytes} bytes left before any answer");
}
