"""The Rust client never gets valid requests through if several with long memos are under way (promises 13 and 201).

A correct client applies each of them: six requests of 8,000 transfers, each with a reference and a Russian memo of 128
characters, are 2 MB each and within every limit. But the client packs them into one message of its session by the size
of the transactions alone, which makes that message larger than the gateway's 8 MiB. The gateway ends the session, the
client sends the same message again, and all end as `outcome_unknown` ("no gateway answers") on a healthy venue. So does
a small payment that was made just before them, and so does each resend of them all.

With CONTROL=1 the same requests are sent one after another.
"""

from client_programs import output_of, rust_program
from scene import CONTROL, main

SOURCE = r"""
use keelhaul_clearing::{BrokerId, Noted, json};
use keelhaul_client::{Client, Options};

fn transfers(count: usize) -> Noted {
    let memo = "Платёж по счёту ".repeat(8);
    let text = format!(
        r#"{{"op":"transfer","from":10,"to":11,"asset":1,"amount":1,"reference":"INV-2027-000000001","memo":"{memo}"}}"#
    );
    std::iter::repeat_n(json::parse_noted(text.as_bytes(), Some(BrokerId(1))).unwrap(), count).collect()
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let words = Vec::from_iter(std::env::args());
    let client = Client::new(Options::new(words[1].split(',').map(String::from).collect(), &words[2])).unwrap();
    client.submit_noted(transfers(1)).await.expect("the venue serves");
    let requests = [1, 8000, 8000, 8000, 8000, 8000, 8000].map(transfers);
    let mut outcomes = Vec::new();
    if words[3] == "together" {
        for outcome in requests.map(|request| client.submit_noted(request)) {
            outcomes.push(outcome.await);
        }
    } else {
        for request in requests {
            outcomes.push(client.submit_noted(request).await);
        }
    }
    for outcome in outcomes {
        println!("{}", outcome.map_or_else(|failure| failure.to_string(), |_| "ok".into()));
    }
}
"""


def scenario(venue):
    broker = rust_program(venue.work, SOURCE)
    venue.launch("--executors", 2)
    venue.fund()
    outcomes = output_of(
        broker, ",".join(venue.gateways), venue.keys["1"], "apart" if CONTROL else "together"
    ).splitlines()
    failures = [it for it in outcomes if it != "ok"]
    if failures:
        healthy = "serves" if venue.serves_within(5) else "does not serve"
        return f"{len(failures)} of {len(outcomes)} valid requests failed, and the venue {healthy}: {failures[0]}"


main(scenario)
