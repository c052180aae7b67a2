//! Reads in which a client must add something to what one gateway says.

use keelhaul_clearing::{AssetId, Operation, Seq, Transaction};
use keelhaul_client::{Code, Part};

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
async fn no_client_trusts_a_gateway_of_0_4_with_options_that_it_would_ignore() {
    let (languages, venue) = (Language::all(), Venue::start(1, false));
    let old = Relay::of_release(&venue.manifest, 1, true).await;
    let options = Options { timeout: Duration::ZERO, ..Options::of(&old.manifest) };
    let client = Client::new(options).unwrap();
    assert!(client.feed(Seq(1)).with_marks(true).next_entries().await.is_err());
    let part = Part { assets: vec![AssetId(1)], ..Part::default() };
    assert!(client.query_part(&[], &part, None).await.is_err());
    for &language in languages.iter().filter(|it| matches!(it, Language::Go | Language::Java)) {
        let client = Driver::start(language, &old.manifest, Duration::from_secs(3), true);
        assert_eq!(client.ask(format!("book {SET_UP} EUR")).await, "refused unavailable", "{language:?}");
    }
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
