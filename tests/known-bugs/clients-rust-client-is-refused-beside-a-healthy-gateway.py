"""The Rust client reports `unavailable` without trying a healthy gateway that it has yet to redial (promise 21).

One gateway restarts, and is healthy again. Then the other is cut off from the cluster. A correct client, with its usual
options, dials the first at once and gets the payment through, as those for Python, Go and Java do. This one passes a
refusal on only to gateways with which it has a session. So for up to 20 s after the restart, it gives its caller the
cut-off gateway's refusal.

With CONTROL=1 no gateway restarts.
"""

import subprocess
import time

from client_programs import rust_program
from launcher import require
from scene import CONTROL, main

SOURCE = r"""
use keelhaul_clearing::{BrokerId, json};
use keelhaul_client::{Client, Options};

/// For each line of its input, eight clients pay once.
#[tokio::main]
async fn main() {
    let words = Vec::from_iter(std::env::args());
    let options = Options::new(words[1].split(',').map(String::from).collect(), &words[2]);
    let clients = [(); 8].map(|()| Client::new(options.clone()).unwrap());
    let text = br#"{"op":"transfer","from":10,"to":11,"asset":1,"amount":1}"#;
    let payment = json::parse(text, Some(BrokerId(1))).unwrap();
    for _ in std::io::stdin().lines() {
        for client in &clients {
            let outcome = client.submit([&payment].into_iter().collect()).await;
            println!("{}", outcome.map_or_else(|failure| failure.to_string(), |_| "ok".into()));
        }
    }
}
"""


def scenario(venue):
    broker = rust_program(venue.work, SOURCE)
    venue.launch("--executors", 2)
    venue.fund()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    clients = venue.spawn([*broker, ",".join(venue.gateways), venue.keys["1"]], **pipes)

    def failures():
        print(file=clients.stdin, flush=True)
        return [it for it in (clients.stdout.readline().strip() for _ in range(8)) if it != "ok"]

    require(not failures(), "the first payments failed")
    first, second = venue.named("gateway")
    if not CONTROL:
        venue.kill(first)
        require(not failures(), "the second gateway does not serve")
        venue.start(first)
        venue.wait_healthy(first)
    others = [name for name in venue.nodes if name != second]
    venue.cut([(second, name) for name in others] + [(name, second) for name in others])
    time.sleep(3)
    require(venue.pay()[0] == 200, "the first gateway does not serve")
    if failed := failures():
        return f"{first} serves, but {len(failed)} of 8 clients got: {failed[0]}"


main(scenario)
