"""What the outside-*.py scripts share, on top of store.py: ports, a small S3 server, nginx and certificates.

They take any free ports on loopback, or the hundred from BUG_BASE_PORT on if that is set.
"""

import itertools
import json
import os
import re
import shutil
import socket
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, unquote, urlsplit

import store
from store import SetUpFailed, need, wait_for

BASE_PORT = int(os.environ.get("BUG_BASE_PORT", 0))
_spare_ports = itertools.count(BASE_PORT + 60)


def free_port():
    if BASE_PORT:
        return next(_spare_ports)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def main(scenario):
    def with_shape(venue):
        venue.flags += [
            "--resolvers",
            1,
            "--posters",
            1,
            "--ledgers",
            1,
            *(["--base-port", BASE_PORT] * bool(BASE_PORT)),
        ]
        return scenario(venue)

    store.main(with_shape)


def run(*words, **options):
    """The exit status, and all that it printed."""
    done = subprocess.run(
        list(map(str, words)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=120, **options
    )
    return done.returncode, done.stdout.decode(errors="replace").strip()


def python_client():
    sys.path.insert(0, str(Path("clients/python/src").resolve()))
    try:
        import keelhaul
    except ImportError as error:
        raise SetUpFailed(f"run this from the project's root, with aiohttp installed: {error}") from None
    return keelhaul


def cluster_file(venue, **fields):
    file = venue.work / "other-cluster.json"
    cluster = {**json.loads((venue.dir / "cluster.json").read_text()), **fields}
    file.write_text(json.dumps({name: value for name, value in cluster.items() if value is not None}))
    return file


def certificate(folder, host):
    """The files of a new authority, of a certificate that it has signed for the host, and of that one's key."""
    ca, chain, key = (folder / f"{host}.{part}.pem" for part in ("ca", "chain", "key"))
    make = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", 90]
    need(run(*make, "-subj", "/CN=authority", "-keyout", f"{ca}.key", "-out", ca)[0] == 0, "openssl failed")
    names = ["-addext", f"subjectAltName=DNS:{host}", "-addext", "basicConstraints=CA:FALSE"]
    signed = run(*make, "-subj", f"/CN={host}", *names, "-CA", ca, "-CAkey", f"{ca}.key", "-keyout", key, "-out", chain)
    need(signed[0] == 0, f"it needs OpenSSL 3: {signed[1]}")
    return ca, chain, key


def nginx(venue, server):
    """Runs nginx with one `server` block, in which PORT stands for the port that this returns."""
    program = need(shutil.which("nginx", path=os.environ["PATH"] + ":/usr/sbin"), "it needs nginx")
    port, folder = free_port(), venue.work
    paths = " ".join(f"{it}_temp_path {folder}/{it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (folder / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {folder}/nginx.pid; events {{}}\n"
        f"http {{ access_log off; {paths} server {{ {server.replace('PORT', str(port))} }} }}\n"
    )
    venue.spawn([program, "-e", "stderr", "-c", folder / "nginx.conf"])

    def listens():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    wait_for("nginx", listens, 10)
    return port


class Bucket:
    """An S3 server in memory, which becomes the venue's store.

    `fault(verb, key)` may give a status and an error code to answer with. The verbs are GET, HEAD, PUT, CREATE (a
    PUT with If-None-Match), DELETE and LIST.
    """

    def __init__(self, venue):
        self.objects, self.calls, self.lock, self.fault = {}, [], threading.Lock(), lambda verb, key: None
        bucket = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def log_message(self, *_):
                pass

            def serve(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                with bucket.lock:
                    status, body, headers = bucket.answer(self.command, urlsplit(self.path), self.headers, body)
                self.send_response(status)
                usual = {"Content-Length": len(body), "ETag": '"0"', "Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}
                for name, value in {**usual, **headers}.items():
                    self.send_header(name, value)
                self.end_headers()
                if self.command != "HEAD":
                    self.wfile.write(body)

            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve

        ThreadingHTTPServer.request_queue_size = 256
        server = ThreadingHTTPServer(("127.0.0.1", free_port()), Handler)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[name]
        os.environ.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy")
        venue.flags += ["--store", f"s3://bucket?endpoint=http://127.0.0.1:{server.server_port}&region=us-east-1"]

    def under(self, folder):
        with self.lock:
            return {key: body for key, body in sorted(self.objects.items()) if key.startswith(folder)}

    def answer(self, method, url, headers, body):
        key, query = unquote(url.path).removeprefix("/bucket").removeprefix("/"), parse_qs(url.query)
        verb = "CREATE" if method == "PUT" and headers.get("If-None-Match") else method
        if "list-type" in query:
            verb, key = "LIST", query.get("prefix", [""])[0]
        elif method == "POST":
            verb, key = "DELETE", re.search("<Key>(.*?)</Key>", body.decode())[1]
        self.calls.append((verb, key))
        if fault := self.fault(verb, key):
            return fault[0], f"<Error><Code>{fault[1]}</Code></Error>".encode(), {}
        if verb == "CREATE" and key in self.objects:
            return 412, b"", {}
        if verb in ("CREATE", "PUT"):
            self.objects[key] = body
            return 200, b"", {}
        if verb == "DELETE":
            self.objects.pop(key, None)
            return 200, f"<DeleteResult><Deleted><Key>{key}</Key></Deleted></DeleteResult>".encode(), {}
        if verb == "LIST":
            entries = set()
            for name in filter(lambda name: name.startswith(key), self.objects):
                folder, slash, _ = name[len(key) :].partition("/")
                entries.add(
                    f"<CommonPrefixes><Prefix>{key}{folder}/</Prefix></CommonPrefixes>"
                    if slash
                    else f"<Contents><Key>{name}</Key><Size>{len(self.objects[name])}</Size>"
                    "<LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
                )
            return 200, f"<ListBucketResult>{''.join(sorted(entries))}</ListBucketResult>".encode(), {}
        if key not in self.objects:
            return 404, b"", {}
        body = self.objects[key]
        if span := re.fullmatch(r"bytes=(\d+)-(\d+)", headers.get("Range", "")):
            first, last = int(span[1]), min(int(span[2]), len(body) - 1)
            return 206, body[first : last + 1], {"Content-Range": f"bytes {first}-{last}/{len(body)}"}
        return 200, body, {}
