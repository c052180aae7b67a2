//! Many callers at once, whose payments a client sends together.

use futures_util::future::join_all;
use keelhaul_client::Code;

use crate::{
    driver::{Driver, Language},
    relay::Relay,
    venue::{FUNDS, Venue},
};

const CALLERS: u64 = 100;
const EACH: u64 = 5;

#[tokio::test(flavor = "multi_thread")]
async fn each_payment_of_a_crowd_keeps_its_own_outcome_whatever_becomes_of_the_calls_that_it_shares() {
    let (languages, venue) = (&Language::all()[1..], Venue::start(1, false));
    join_all((1..).zip(languages).map(async |(number, &language)| {
        let mut relay = Relay::start(&venue.manifest, 1).await;
        let client = Driver::patient(language, &relay.manifest);
        let mut answer = client.send(format!("crowd {CALLERS} {EACH} {number} {}", 10 + number));
        let mut shared_calls = 0;
        let mistreat = async {
            loop {
                let copy = relay.next().await;
                shared_calls += u32::from(copy.is_shared());
                match shared_calls {
                    _ if !copy.is_shared() => copy.pass().await,
                    1 => drop(copy.cut().deliver().await),
                    2 => copy.refuse(Code::Overloaded.because("scripted")),
                    3 => copy.refuse(Code::Malformed.because("scripted").for_good()),
                    _ => copy.pass().await,
                }
            }
        };
        let answer = tokio::select! { answer = answer.next() => answer, never = mistreat => never };
        // The first caller pays 0, which is malformed.
        assert_eq!(answer, format!("{} {EACH}", (CALLERS - 1) * EACH), "{language:?}");
        assert!(shared_calls >= 3, "{language:?} made {shared_calls} shared calls");
        let balance = client.ask(format!("balance {}", 10 + number)).await;
        assert_eq!(balance, (FUNDS + EACH * (0..CALLERS).sum::<u64>()).to_string(), "{language:?}");
    }))
    .await;
}
