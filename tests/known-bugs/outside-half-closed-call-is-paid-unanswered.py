"""A client of HTTP/1.1 that closes its sending side after a whole request gets no answer, though its payment is
often applied.

`nc -N`, `socat` and some relays do that. By RFC 9112, section 9.6, it does not mean that the client has lost
interest in the answer.

Promise 18. A correct system answers each such call, or at least each one that it applies. CONTROL=1 leaves the
connection open.
"""

import json
import socket
import time

from outside_scenes import CONTROL, main, new_id


def is_answered(venue):
    host, port = venue.gateway.removeprefix("http://").split(":")
    body = json.dumps({"id": new_id(), "txs": venue.transfers()})
    head = (
        f"Host: {host}\r\nAuthorization: Bearer {venue.keys['1']}\r\nContent-Type: "
        f"application/json\r\nContent-Length: {len(body)}"
    )
    with socket.create_connection((host, int(port)), timeout=6) as connection:
        connection.sendall(f"POST /v1/transactions HTTP/1.1\r\n{head}\r\n\r\n{body}".encode())
        time.sleep(0.0002)
        if not CONTROL:
            connection.shutdown(socket.SHUT_WR)
        try:
            return connection.recv(100).startswith(b"HTTP/1.1 200")
        except OSError:
            return False


def scenario(venue):
    venue.begin()
    before = venue.stage("sequenced")
    answered = sum(is_answered(venue) for _ in range(50))
    applied = venue.stage("sequenced") - before
    return [f"of 50 payments, {applied} were applied and {answered} answered"] if answered < applied else []


main(scenario)
