"""What the scripts gateway-*.py share: a cluster on loopback, plain calls, and a little protobuf and postcard."""

import contextlib
import http.client
import json
import os
import resource
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path


class SetupFailed(Exception):
    pass


def call(url, path, key=None, body=None, method=None, headers=None, timeout=12):
    """The HTTP status and the body. The status is 0 if no answer came."""
    connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=timeout)
    headers = {**(headers or {}), **({"Authorization": f"Bearer {key}"} if key else {})}
    if body is not None and not isinstance(body, bytes):
        body = json.dumps(body).encode()
    try:
        connection.request(method or ("GET" if body is None else "POST"), path, body, headers)
        answer = connection.getresponse()
        data = answer.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()
    if "json" in answer.getheader("content-type", ""):
        return answer.status, json.loads(data)
    if answer.getheader("keelhaul-code"):
        return answer.status, {
            "error": {"code": answer.getheader("keelhaul-code"), "message": answer.getheader("grpc-message")}
        }
    return answer.status, data


def code(answer):
    return answer["error"]["code"] if isinstance(answer, dict) and "error" in answer else None


def varint(number):
    out = bytearray()
    while number > 127:
        out.append(number & 127 | 128)
        number >>= 7
    return bytes(out) + bytes([number])


def read_varint(data, at):
    number = shift = 0
    while True:
        number |= (data[at] & 127) << shift
        shift, at = shift + 7, at + 1
        if data[at - 1] < 128:
            return number, at


def field(number, value):
    """One field of protobuf: a number, or bytes."""
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    value = value.encode() if isinstance(value, str) else value
    return varint(number << 3 | 2) + varint(len(value)) + value


def grpc_body(message):
    return b"\0" + len(message).to_bytes(4, "big") + message


def grpc(url, method, key, message):
    """A gateway takes a gRPC call over HTTP/1.1 too, which spares these scripts a library."""
    return call(url, f"/keelhaul.v1.Keelhaul/{method}", key, grpc_body(message))


def new_id():
    digits = f"{int(time.time() * 1000):012x}7{os.urandom(2).hex()[:3]}8{os.urandom(8).hex()[:15]}"
    return "-".join([digits[:8], digits[8:12], digits[12:16], digits[16:20], digits[20:]])


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


class Cluster:
    def __init__(self, program, folder):
        self.program, self.dir, self.parent, self.nodes = program, folder / "venue", None, {}

    def up(self, verb, flags, prefix, preexec):
        command = [*prefix, self.program, verb, "--dir", str(self.dir), *map(str, flags)]
        with open(self.dir.parent / "up.txt", "w") as output:
            self.parent = subprocess.Popen(
                command, stdout=output, stderr=output, start_new_session=True, preexec_fn=preexec
            )
        self.file, deadline = self.dir / "cluster.json", time.monotonic() + 90
        while not self.file.exists():
            if self.parent.poll() is not None or time.monotonic() > deadline:
                raise SetupFailed("the cluster did not start: " + (self.dir.parent / "up.txt").read_text()[-400:])
            time.sleep(0.1)
        cluster = json.loads(self.file.read_text())
        self.gateways, self.keys = cluster["gateways"], {int(broker): key for broker, key in cluster["keys"].items()}
        self.nodes = {node["name"]: node for node in cluster["nodes"]}

    def submit(self, txs, broker=0):
        """For the set-up: everything must end `ok`."""
        body = {"id": new_id(), "txs": txs}
        for _ in range(40):
            status, answer = call(self.gateways[0], "/v1/transactions", self.keys[broker], body)
            if status not in (0, 429, 503, 504):
                break
            time.sleep(0.5)
        if status != 200 or any(result["status"] != "ok" for result in answer["results"]):
            raise SetupFailed(f"the set-up got {status} {str(answer)[:300]}")
        return answer["results"]

    def dead(self):
        return [name for name, node in self.nodes.items() if not is_running(node["pid"])]

    def log(self, name):
        return (self.dir / "logs" / f"{name}.log").read_text(errors="replace")

    def stop(self):
        for pid in [node["pid"] for node in self.nodes.values()]:
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGKILL)
        if self.parent:
            with contextlib.suppress(OSError):
                os.killpg(self.parent.pid, signal.SIGKILL)
            self.parent.wait()


@contextlib.contextmanager
def cluster(*flags, command="up", prefix=(), preexec=None):
    """A new cluster in a temporary folder, of the program that the script was given."""
    folder = Path(tempfile.mkdtemp(prefix="keelhaul-bug-"))
    venue = Cluster(os.path.abspath(sys.argv[1]), folder)
    try:
        venue.up(command, flags, prefix, preexec)
        yield venue
    finally:
        venue.stop()
        time.sleep(0.3)
        shutil.rmtree(folder, ignore_errors=True)


def run(main):
    """`main` returns what went wrong, or None."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    if len(sys.argv) < 2:
        print(f"usage: {sys.argv[0]} PROGRAM")
        sys.exit(2)
    try:
        seen = main()
    except SetupFailed as failure:
        print(f"set-up failed: {failure}")
        sys.exit(2)
    print(f"BUG: {seen}" if seen else "correct")
    sys.exit(1 if seen else 0)


def h2_frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + payload


def h2_headers(stream, method, path, key=None, is_end=False):
    """Each header is a literal, of under 127 bytes."""
    pairs = [
        (":method", method),
        (":scheme", "http"),
        (":path", path),
        (":authority", "x"),
        ("content-type", "application/grpc"),
    ]
    pairs += [("authorization", f"Bearer {key}")] if key else []
    block = b"".join(
        b"\0" + bytes([len(name)]) + name.encode() + bytes([len(text)]) + text.encode() for name, text in pairs
    )
    return h2_frame(1, 4 | is_end, stream, block)


class Http2:
    """A connection on which frames are written by hand. `window` is what the client lets each answer send."""

    def __init__(self, url, window):
        self.socket = socket.create_connection(("127.0.0.1", int(url.rpartition(":")[2])), 10)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file = self.socket.makefile("rb")
        settings = h2_frame(4, 0, 0, b"\0\4" + window.to_bytes(4, "big")) + h2_frame(
            8, 0, 0, (1 << 30).to_bytes(4, "big")
        )
        self.send(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + settings)
        # What the server lets the connection and each stream send. The answer to a ping comes after it has said so.
        self.connection_window = self.stream_window = 65_535
        for _ in range(2):
            self.send(h2_frame(6, 0, 0, bytes(8)))
            while (frame := self.read())[0] != 6:
                kind, flags, _, payload = frame
                if kind == 8:
                    self.connection_window += int.from_bytes(payload, "big")
                elif kind == 4 and not flags:
                    values = {
                        payload[at + 1]: int.from_bytes(payload[at + 2 : at + 6], "big")
                        for at in range(0, len(payload), 6)
                    }
                    self.stream_window = values.get(4, self.stream_window)
                    self.send(h2_frame(4, 1, 0))

    def send(self, data):
        self.socket.sendall(data)

    def read(self):
        """The next frame's kind, flags, stream and payload."""
        head = self.file.read(9)
        if len(head) < 9:
            raise ConnectionError("the connection was closed")
        return head[3], head[4], int.from_bytes(head[5:], "big"), self.file.read(int.from_bytes(head[:3], "big"))


CASH, COSTLY = 1, 2
# (func (export "check") ...) counts `param` down to 0, and charges nothing.
SPIN_RULE = "AGFzbQEAAAABDAFgB35+fn5+fn4BfgMCAQAHCQEFY2hlY2sAAAoVARMAA0AgBkIBfSIGQgBVDQALQgAL"


def pin(pid, cores):
    for thread in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(OSError):
            os.sched_setaffinity(int(thread), cores)


@contextlib.contextmanager
def small_venue():
    """One gateway on a core of its own, all other nodes on another, and the rest kept for the load.

    200 brokers have funded accounts. A transfer of COSTLY calls a rule, which limits the venue to one or two
    thousand a second.
    """
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 3 or not shutil.which("go") or resource.getrlimit(resource.RLIMIT_NOFILE)[1] < 20_000:
        raise SetupFailed("this needs three cores, Go, and a hard limit of 20,000 open files")
    with cluster("--executors", 1, "--gateways", 1, preexec=lambda: os.sched_setaffinity(0, cores[:1])) as venue:
        pin(venue.nodes["gateway-0"]["pid"], cores[1:2])
        venue.load_cores, venue.load_program = cores[2:], venue.dir.parent / "load"
        if subprocess.run(
            ["go", "build", "-o", venue.load_program, Path(__file__).with_name("gateway-load.go")]
        ).returncode:
            raise SetupFailed("gateway-load.go did not build")
        venue.submit(
            [{"op": "open_accounts", "first": 100 * broker, "count": 100, "broker": broker} for broker in range(1, 201)]
            + [
                {"op": "list_asset", "asset": CASH, "symbol": "USD", "kind": "cash"},
                {
                    "op": "list_asset",
                    "asset": COSTLY,
                    "symbol": "F",
                    "kind": "fund",
                    "cash": CASH,
                    "issuer": 100,
                    "price": 10**6,
                },
                {"op": "install_rule", "rule": 1, "wasm": SPIN_RULE},
                {"op": "set_rule", "asset": COSTLY, "rule": 1, "param": 10**6, "charge_max": 0},
            ]
            + [
                {"op": "issue", "asset": asset, "first": first, "count": 1000, "amount": 10**9}
                for asset in (CASH, COSTLY)
                for first in range(100, 20_100, 1000)
            ]
        )
        time.sleep(1)
        yield venue


@contextlib.contextmanager
def busy(cores, count):
    """So many other processes compete for these cores."""
    command = ["sh", "-c", "read line; while :; do :; done"]
    spinners = [subprocess.Popen(command, stdin=subprocess.PIPE) for _ in range(count)]
    try:
        for spinner in spinners:
            pin(spinner.pid, cores)
        for spinner in spinners:
            spinner.stdin.close()
        yield
    finally:
        for spinner in spinners:
            spinner.kill()
        for spinner in spinners:
            spinner.wait()


def silent_crowd(url, sources, count):
    """Opens so many connections from these addresses of loopback, and sends nothing on them."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    if most < count + 100:
        raise SetupFailed(f"this needs {count + 100} open files")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    crowd, bind_address_no_port = [socket.socket() for _ in range(count)], 24
    for place, member in enumerate(crowd):
        member.setsockopt(socket.IPPROTO_IP, bind_address_no_port, 1)
        member.bind((sources[place % len(sources)], 0))
    for member in crowd:
        member.connect(("127.0.0.1", int(url.rpartition(":")[2])))
    return crowd


def offer(venue, title, protocol, brokers, asset, rates, meanwhile=lambda: None):
    """Offers each rate for a second, and prints and gives what became of each second's calls."""
    command = [venue.load_program, venue.file, protocol, str(brokers), str(asset), ",".join(map(str, rates))]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, preexec_fn=lambda: os.sched_setaffinity(0, venue.load_cores)
    ) as load:
        load.stdout.readline()
        meanwhile()
        seconds = [json.loads(line) for line in load.stdout]
    print(title)
    for second in seconds:
        outcomes = ", ".join(f"{count} {name}" for name, count in second["outcomes"].items() if count)
        print(
            f"  {second['offered']:6} offered, at most {second['lag_ms']:3} "
            f"ms late; longest wait {second['longest_ms']:5} ms; {outcomes}"
        )
    if len(seconds) != len(rates) or max(second["lag_ms"] for second in seconds) > 500:
        raise SetupFailed("the load did not keep its pace")
    return seconds


def total(seconds, *outcomes):
    return sum(second["outcomes"].get(outcome, 0) for second in seconds for outcome in outcomes)
