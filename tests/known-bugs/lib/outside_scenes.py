"""What the `outside-*` scripts share: an S3 server at a distance, and a steady trickle of payments."""

import base64
import os
import re
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

import outside
from outside import main  # noqa: F401
from store import LARGE_RULE, code_of, need, new_id, within  # noqa: F401

CONTROL = os.environ.get("CONTROL") == "1"


class Bucket(outside.Bucket):
    """The same S3 server, which tells its callers apart by their AWS_ACCESS_KEY_ID.

    `before(caller, request, body)` may wait, or give an answer. A caller in `rates` has a line of so many bytes a
    second each way.
    """

    def __init__(self, venue, prefix=""):
        self.objects, self.calls, self.lock, self.fault = {}, [], threading.Lock(), lambda verb, key: None
        self.before, self.rates, self.free_at = lambda caller, request, body: None, {}, Counter()
        bucket = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def log_message(self, *_):
                pass

            def serve(self):
                caller = re.search("Credential=(.*?)/", self.headers["Authorization"])[1]
                size = int(self.headers.get("Content-Length", 0))
                body = b"".join(self.rfile.read(end - start) for start, end in bucket.paced(caller, "up", size))
                if len(body) < size:
                    raise ConnectionError
                if not (answer := bucket.before(caller, self, body)):
                    with bucket.lock:
                        answer = bucket.answer(self.command, urlsplit(self.path), self.headers, body)
                status, body, headers = answer
                self.send_response(status)
                usual = {"Content-Length": len(body), "ETag": '"0"', "Last-Modified": self.date_time_string()}
                for name, value in {**usual, **headers}.items():
                    self.send_header(name, value)
                self.end_headers()
                for start, end in bucket.paced(caller, "down", len(body) * (self.command != "HEAD")):
                    self.wfile.write(body[start:end])

            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve

        ThreadingHTTPServer.request_queue_size = 256
        server = ThreadingHTTPServer(("127.0.0.1", outside.free_port()), Handler)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[name]
        os.environ.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy")
        venue.flags += [
            "--store",
            f"s3://bucket/{prefix}?endpoint=http://127.0.0.1:{server.server_port}&region=us-east-1",
        ]

    def paced(self, caller, way, size):
        for start in range(0, size, 1 << 16):
            end = min(start + (1 << 16), size)
            if caller in self.rates:
                with self.lock:
                    begins = max(self.free_at[caller, way], time.monotonic() - 0.01)
                    self.free_at[caller, way] = due = begins + (end - start) / self.rates[caller]
                time.sleep(max(0, due - time.monotonic()))
            yield start, end


def add_noise(venue, megabytes):
    """Like `add_ballast`, but it does not compress, and nor do millions of payments."""
    head = base64.b64decode(LARGE_RULE)[:-64_510]
    for _ in range(megabytes // 2):
        rules = [base64.b64encode(head + os.urandom(64_510)).decode() for _ in range(33)]
        request = {"id": new_id(), "txs": [{"op": "install_rule", "rule": 1, "wasm": rule} for rule in rules]}
        status, answer = venue.ask("/v1/transactions", 0, request)
        need(status == 200, f"a large request failed: {answer}")


def pay_once(venue):
    """The answer's code, or "ok"."""
    status, answer = venue.once("/v1/transactions", 1, {"id": new_id(), "txs": venue.transfers()})
    venue.last_answer = answer
    return "ok" if status == 200 else code_of(answer) or "no answer"


class Trickle(threading.Thread):
    """Sends one payment after another while a `with` lasts, and counts the answers."""

    def __init__(self, venue, pause=0.02):
        super().__init__(daemon=True)
        self.venue, self.pause, self.codes, self.longest, self.is_over = venue, pause, Counter(), 0, False

    def run(self):
        while not self.is_over:
            began = time.monotonic()
            self.codes[pay_once(self.venue)] += 1
            self.longest = max(self.longest, time.monotonic() - began)
            time.sleep(self.pause)

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.is_over = True
        self.join()

    def __str__(self):
        return f"{dict(self.codes)}, the longest in {self.longest:.2f} s"
