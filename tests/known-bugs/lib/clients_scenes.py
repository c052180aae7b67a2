"""What the clients-*.py scripts share, beside clients.py: nginx and HAProxy as the guide sets them up."""

import os
import shutil
import socket
import threading
import time

from clients import Proxy, SetUp, wait_for

CONTROL = os.environ.get("CONTROL") == "1"


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def _start(venue, name, words, port):
    program = shutil.which(name, path=os.environ["PATH"] + ":/usr/sbin")
    if not program:
        raise SetUp(f"{name} is not installed")
    process = venue.spawn([program, *words])

    def listens():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    wait_for(name, listens, 10)
    return process


def nginx(venue, locations, listen="", upstreams=""):
    """Starts nginx with these locations, and gives its URL."""
    port = free_port()
    folder = venue.folder / f"nginx-{port}"
    folder.mkdir()
    temporary = "".join(
        f"{kind}_temp_path {folder}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (folder / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {folder}/pid; error_log {folder}/errors; events {{}}\n"
        f"http {{ access_log off; {temporary} {upstreams}\n"
        f"server {{ listen 127.0.0.1:{port} {listen}; client_max_body_size 0;\n{locations}\n}} }}\n"
    )
    _start(venue, "nginx", ["-p", folder, "-e", folder / "errors", "-c", folder / "nginx.conf"], port)
    return f"http://127.0.0.1:{port}"


def haproxy(venue, *lines):
    """Starts HAProxy with these lines in its one section, and gives its URL."""
    port = free_port()
    file = venue.folder / f"haproxy-{port}.cfg"
    file.write_text(
        "global\n maxconn 2000\n" + "\n ".join(["listen venue", "mode http", f"bind 127.0.0.1:{port}", *lines]) + "\n"
    )
    _start(venue, "haproxy", ["-db", "-f", file], port)
    return f"http://127.0.0.1:{port}"


def slow_line(urls, megabits):
    """URLs for the same gateways, whose answers share one line of this speed."""
    turn, free_at = threading.Lock(), 0.0

    def carry(data):
        nonlocal free_at
        with turn:
            free_at = arrival = max(free_at, time.monotonic() - 0.02) + len(data) * 8 / megabits / 1e6
        time.sleep(max(0, arrival - time.monotonic()))

    proxies = [Proxy(url) for url in urls]
    for proxy in proxies:
        proxy.on_answer = carry
    return [proxy.url for proxy in proxies]
