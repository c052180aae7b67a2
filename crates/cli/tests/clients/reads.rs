//! Reads in which a client must add something to what one gateway says.

use keelhaul_clearing::{Operation, Transaction};
use keelhaul_client::Code;

use super::*;
use crate::relay::Relay;

#[tokio::test(flavor = "multi_thread")]
async fn the_rust_client_has_seen_the_confirmed_pieces_of_a_request_that_failed() {
    let venue = Venue::start(1, false);
    let mut relay = Relay::start(&venue.manifest, 1).await;
    let client = Client::new(Options { timeout: venue::TIMEOUT, ..Options::of(&relay.manifest) }).unwrap();
    let line = Transaction { by: BrokerId::VENUE, operation: Operation::SetDateLimit { days: 9 } };
    let answer = client.submit([&line; 2].into_iter().collect());
    relay.next().await.refuse(Code::TooLarge.because("scripted").with_fits(1));
    relay.next().await.pass().await;
    relay.next().await.refuse(Code::Halted.because("scripted"));
    assert_eq!(answer.await.unwrap_err().progress.unwrap().confirmed[0].0, client.seen());
}

#[tokio::test(flavor = "multi_thread")]
async fn no_client_calls_a_balance_zero_that_its_query_left_out() {
    let (languages, venue) = (Language::all(), Venue::start(1, false));
    let list = |asset: u32| serde_json::json!({"op": "list_asset", "by": 0, "asset": asset, "symbol": format!("C{asset}"), "kind": "cash"});
    let issue =
        |asset: u32| serde_json::json!({"op": "issue", "by": 0, "asset": asset, "first": 7, "amount": asset});
    venue.submit(&[list(3), issue(3), list(5), issue(5)]);
    for &language in languages.iter() {
        let client = Driver::patient(language, &venue.manifest);
        client.ask("submit - 1 2 1").await;
        // Account 7 holds assets 1, 3 and 5. The columns are the asset, and then `after_asset`, `limit` and `assets`.
        for (words, expected) in [
            ("9 0 0 0", "0"),
            ("2 0 2 0", "0"),
            ("3 0 2 0", "3"),
            ("5 0 2 0", "unread"),
            ("3 3 0 0", "unread"),
            ("4 3 1 0", "0"),
            ("9 3 1 0", "0"),
            ("3 0 0 5", "unread"),
            ("5 0 0 5", "5"),
            ("4 0 0 4", "0"),
        ] {
            assert_eq!(client.ask(format!("part 7 {words}")).await, expected, "{language:?}: {words}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_client_sends_references_and_memos_and_finds_them_through_several_pages() {
    let (languages, venue) = (Language::all(), Venue::start(1, false));
    let memos = Vec::from_iter((0..250).map(|place| place.to_string())).join(" ");
    for &language in languages.iter() {
        let client = Driver::patient(language, &venue.manifest);
        assert_eq!(client.ask(format!("note {language:?}/../%41?# 250")).await, memos, "{language:?}");
    }
}
