"""A Rust client that hears two gateways refuse one request at the same moment never sends again (promises 267 and 13).

The client has `OnRefusal::Retry`. The majority is lost for some seconds, and the answers of both gateways to one
payment are late, so that they arrive together once the venue serves again. A correct client then sends the payment
again, and goes on. This one does send it again, but has put it in two of its queues, and one keeps it after its result.
From then on every request with an id waits for the timeout and gets `unavailable`, without ever being sent, until the
program is restarted.

Relays hold the answers back, and the client is paused while they let go. With CONTROL=1 they let go 0.3 s apart.
"""

import socket
import subprocess
import threading
import time
from signal import SIGCONT, SIGSTOP

from client_programs import rust_program
from launcher import require, wait_for
from scene import CONTROL, main

MARK = "the late payment"
SOURCE = r"""
use keelhaul_clearing::{BrokerId, json};
use keelhaul_client::{Client, OnRefusal, Options};

/// Pays once for each line of its input, which is the memo.
#[tokio::main(flavor = "current_thread")]
async fn main() {
    let words = Vec::from_iter(std::env::args());
    let options = Options::new(words[1].split(',').map(String::from).collect(), &words[2]);
    let client = Client::new(Options { on_refusal: OnRefusal::Retry, ..options }).unwrap();
    while let Some(Ok(memo)) = tokio::task::spawn_blocking(|| std::io::stdin().lines().next()).await.unwrap() {
        let text = format!(r#"{{"op":"transfer","from":10,"to":11,"asset":1,"amount":1,"memo":"{memo}"}}"#);
        let payment = json::parse_noted(text.as_bytes(), Some(BrokerId(1))).unwrap();
        let outcome = client.submit_noted([payment].into_iter().collect());
        println!("{}", outcome.await.map_or_else(|failure| failure.to_string(), |_| "ok".into()));
    }
}
"""


class Relay:
    """Passes bytes on unchanged. Once the late payment has first passed, it holds back the answers until it is told."""

    def __init__(self, url):
        self.gateway = ("127.0.0.1", int(url.rpartition(":")[2]))
        self.server, self.flows, self.held_since, self.sent = (
            socket.create_server(("127.0.0.1", 0)),
            threading.Event(),
            0,
            b"",
        )
        self.url = f"http://127.0.0.1:{self.server.getsockname()[1]}"
        self.flows.set()
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            ends = self.server.accept()[0], socket.create_connection(self.gateway)
            for end in ends:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self.carry, args=(*ends, True), daemon=True).start()
            threading.Thread(target=self.carry, args=(*ends[::-1], False), daemon=True).start()

    def carry(self, source, target, is_request):
        try:
            while data := source.recv(1 << 16):
                if is_request:
                    self.sent += data
                    if MARK.encode() in data and not self.held_since:
                        self.flows.clear()
                        self.held_since = time.monotonic()
                else:
                    self.flows.wait()
                target.sendall(data)
        except OSError:
            pass


def attempt(venue, broker):
    relays = [Relay(url) for url in venue.gateways]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    client = venue.spawn([*broker, ",".join(it.url for it in relays), venue.keys["1"]], **pipes)

    def begin(memo):
        print(memo, file=client.stdin, flush=True)

    def pay(memo):
        begin(memo)
        return client.stdout.readline().strip() or "the client has ended"

    for _ in range(10):
        require(pay("before") == "ok", "the first payments failed")
        time.sleep(0.1)
    followers = [it for it in venue.named("sequencer") if it != venue.leader()]
    for name in followers:
        venue.signal(name, SIGSTOP)
    time.sleep(3)
    begin(MARK)
    wait_for("a copy at each gateway", lambda: all(it.held_since for it in relays), 3, 0.01)
    time.sleep(0.1)
    for name in followers:
        venue.signal(name, SIGCONT)
    require(venue.serves_within(4), "the venue did not come back in time")
    time.sleep(0.3)
    if not CONTROL:
        client.send_signal(SIGSTOP)
    for relay in sorted(relays, key=lambda it: -it.held_since):
        relay.flows.set()
        time.sleep(0.3 if CONTROL else 0.05)
    client.send_signal(SIGCONT)
    require(client.stdout.readline().strip() == "ok", "the late payment failed")
    time.sleep(1)
    outcomes = [pay("afterwards") for _ in range(2)]
    client.kill()
    if outcomes != ["ok", "ok"]:
        require(venue.serves_within(1), "the venue does not serve")
        count = sum(it.sent.count(b"afterwards") for it in relays)
        return f"the venue serves, but two later payments got {outcomes}, and {count} copies of them left the client"


def scenario(venue):
    broker = rust_program(venue.work, SOURCE)
    venue.launch("--executors", 2)
    venue.fund()
    # The resend must be answered within the client's pause of 20 ms, so it can take a few attempts.
    return next(filter(None, (attempt(venue, broker) for _ in range(5))), None)


main(scenario)
