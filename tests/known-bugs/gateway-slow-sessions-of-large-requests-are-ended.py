"""A broker's eight slow sessions are held back, and later get every answer.

Each sends 32 requests of 8,000 transfers, and reads after 20 s. Requests of 1,000 show it too. It has no control.
"""

import threading
import time

from frames import Http2, field, grpc_body, h2_frame, h2_headers
from scene import main

SIZE, TOTAL = 8000, 256_000
TRANSFER = field(3, field(2, field(1, 10) + field(2, 11) + field(3, 1) + field(4, 1)))


def session(venue, failed):
    link, lock = Http2(venue.gateways[0], 65_535), threading.Lock()
    link.socket.settimeout(60)
    allowed = [link.connection_window, link.stream_window]

    def put(frame):
        with lock:
            link.send(frame)

    def send():
        sent = 0
        for number in range(TOTAL // SIZE):
            body = grpc_body(field(1, field(1, number) + field(3, TRANSFER * SIZE)))
            sent += len(body)
            while sent > min(allowed):
                time.sleep(0.01)
            for at in range(0, len(body), 16_384):
                put(h2_frame(0, 0, 1, body[at : at + 16_384]))
            time.sleep(SIZE / 16_000)
        put(h2_frame(0, 1, 1))

    put(h2_headers(1, "POST", "/keelhaul.v1.Keelhaul/Session", venue.keys["1"]))
    threading.Thread(target=send, daemon=True).start()
    threading.Timer(20, put, [h2_frame(8, 0, 1, (1 << 29).to_bytes(4, "big"))]).start()
    while (frame := link.read())[:2] != (1, 5):
        if frame[0] == 8:
            allowed[frame[2]] += int.from_bytes(frame[3], "big")
    failed.append(len(frame[3]) > 20)  # The trailers of a success hold only its status.


def scenario(venue):
    venue.launch("--executors", 2, "--gateways", 1)
    venue.must(0, [{"op": "list_asset", "asset": 1, "symbol": "EUR", "kind": "cash"}])
    venue.must(0, [{"op": "open_accounts", "first": 10, "count": 2, "broker": 1}])
    venue.must(0, [{"op": "issue", "asset": 1, "first": 10, "amount": 10**9}])
    failed = []
    sessions = [threading.Thread(target=session, args=[venue, failed]) for _ in range(8)]
    for step in threading.Thread.start, threading.Thread.join:
        list(map(step, sessions))
    return any(failed) and f"{sum(failed)} of 8 sessions were ended with an error"


main(scenario)
