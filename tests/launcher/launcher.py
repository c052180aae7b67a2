"""Starts a cluster of real processes on this machine, and does to its nodes what an operator or a fault can.

Every Python script that needs a cluster builds on this. It needs only the standard library and the program.
"""

import http.client
import json
import os
import re
import ssl
import subprocess
import time
import uuid
from pathlib import Path
from signal import SIGKILL

PASSING_REFUSALS = (0, 429, 503, 504, 507)


class Broken(Exception):
    """The cluster did not do what the script relies on."""


def require(condition, what):
    if not condition:
        raise Broken(what)
    return condition


def within(seconds, condition, period=0.1):
    """Gives the condition's value as soon as it is true, or else its last one."""
    deadline = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < deadline:
        time.sleep(period)
    return found


def wait_for(what, condition, seconds=90, period=0.2):
    return require(within(seconds, condition, period), f"waited {seconds} s for {what}")


def new_id():
    """A UUID of version 7."""
    bits = int(time.time() * 1000) << 80 | int.from_bytes(os.urandom(10), "big")
    return str(uuid.UUID(int=bits & ~(0xF << 76 | 3 << 62) | 7 << 76 | 2 << 62))


def call(url, path, key=None, body=None, headers=None, method=None, trust=None, timeout=12):
    """Returns the HTTP status and the body. The status is 0 if no answer came."""
    scheme, _, address = url.rpartition("://")
    if scheme == "https":
        connection = http.client.HTTPSConnection(address, timeout=timeout, context=trust)
    else:
        connection = http.client.HTTPConnection(address, timeout=timeout)
    # An operator wants the status in an outage too.
    headers = {"Content-Type": "application/json", "Keelhaul-Allow-Stale": "true", **(headers or {})}
    if key:
        headers["Authorization"] = f"Bearer {key}"
    try:
        payload = body if isinstance(body, bytes | None) else json.dumps(body)
        connection.request(method or ("POST" if body else "GET"), path, payload, headers)
        answer = connection.getresponse()
        text = answer.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()
    return answer.status, json.loads(text) if text.startswith("{") else text


def code_of(answer):
    """`ok`, an error's code, or `no answer`."""
    status, body = answer
    return "ok" if status == 200 else body["error"]["code"] if isinstance(body, dict) else "no answer"


def is_running(pid):
    """A process holds its files until its last thread has ended."""
    try:
        tasks = list(Path(f"/proc/{pid}/task").iterdir())
        return len(tasks) > 1 or Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


class Cluster:
    """A cluster of `program` in `work`/venue. Nodes go by their names, and a `with` kills them at its end."""

    def __init__(self, program, work):
        self.program, self.work, self.dir = program, work, work / "venue"
        self.nodes, self.pids, self.children, self.parent, self.trust = {}, {}, [], None, None
        self.environments = {}  # What is added to each node's, to that of the "operator", and under None to `up`'s.
        self.start_seconds, self.command_seconds = 150, 240

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop()

    def note(self, text, deed=None):
        """Is told of all that is done, for a script that keeps a journal."""

    def run(self, *arguments):
        """Runs one of the program's commands to its end."""
        words, environment = [str(it) for it in arguments], {**os.environ, **self.environments.get("operator", {})}
        done = subprocess.run(
            [self.program, *words], capture_output=True, text=True, timeout=self.command_seconds, env=environment
        )
        self.note(f"$ keelhaul {' '.join(words)} -> {done.returncode}\n{done.stdout[:4000]}{done.stderr[:2000]}")
        require(done.returncode in (0, 1, 2) and "panicked" not in done.stderr, f"{words[0]} crashed: {done}")
        require(done.returncode == 0 or done.stderr or done.stdout, f"{words[0]} failed without a message")
        return done

    def succeed(self, *arguments):
        """Runs a command that must succeed, and gives what it printed."""
        done = self.run(*arguments)
        require(done.returncode == 0, f"{arguments[:2]} failed: {done.stdout}{done.stderr}")
        return done.stdout

    def client(self, *arguments):
        return self.succeed(*arguments, "--cluster", self.dir / "cluster.json")

    def spawn(self, command, name=None, **options):
        """Starts a process that ends with the cluster at the latest. The options are those of `Popen`."""
        words, environment = [str(word) for word in command], {**os.environ, **self.environments.get(name, {})}
        with open(self.work / "stderr.txt", "a") as output:
            options = {"stdout": output, "stderr": output, "env": environment, **options}
            self.children.append(subprocess.Popen(words, **options))
        return self.children[-1]

    def read_cluster_file(self):
        cluster = json.loads((self.dir / "cluster.json").read_text())
        self.gateways, self.ledgers, self.keys = cluster["gateways"], cluster["ledgers"], cluster["keys"]
        self.nodes = {node["name"]: node for node in cluster["nodes"]}
        if cluster.get("ca"):
            self.trust = ssl.create_default_context(cadata=cluster["ca"] + (cluster.get("monitoring_ca") or ""))
            self.trust.verify_flags &= ~ssl.VERIFY_X509_STRICT

    def try_launch(self, *flags, **options):
        """Runs `up`, and says whether it brought the cluster up. The options are those of `Popen`."""
        file = self.dir / "cluster.json"
        before = file.exists() and file.read_text()
        self.note("up")
        self.parent = self.spawn([self.program, "up", "--dir", self.dir, *flags], **options)

        def is_decided():
            return self.parent.poll() is not None or file.exists() and file.read_text() != before

        wait_for("up", is_decided, self.start_seconds)
        if self.parent.poll() is not None:
            require(self.parent.returncode != 0, "up ended at once, with 0")
            return False
        self.read_cluster_file()
        self.pids = {name: node["pid"] for name, node in self.nodes.items()}
        return True

    def launch(self, *flags, **options):
        require(self.try_launch(*flags, **options), f"up failed: {(self.work / 'stderr.txt').read_text()[-500:]}")

    def try_init(self, machines, *flags):
        """Runs `init` on a list of machines, which are addresses of loopback. Running nodes see their new files."""
        (self.work / "machines.txt").write_text(machines)
        done = self.run("init", self.work / "machines.txt", "--dir", self.dir, *flags)
        if done.returncode == 0:
            self.read_cluster_file()
            (self.dir / "logs").mkdir(exist_ok=True)
            for name, node in self.nodes.items():
                node["command"] = [self.program, *node["command"][1:], "--log-file", self.log_file(name)]
        return done

    def deploy(self, machines, *flags):
        """Starts a new cluster as an operator of several machines does."""
        done = self.try_init(machines, *flags)
        require(done.returncode == 0, f"init failed: {done.stderr}")
        self.start()
        self.succeed("bootstrap", "--dir", self.dir)
        self.wait_healthy()

    def named(self, *roles):
        return [name for name, node in self.nodes.items() if not roles or node["role"] in roles]

    def is_up(self, name):
        return name in self.pids and is_running(self.pids[name])

    def start(self, *names, program=None):
        """Starts these nodes, or all, perhaps as another program."""
        for name in names or self.named():
            if not self.is_up(name):
                self.note(f"start {name}")
                own, *arguments = self.nodes[name]["command"]
                self.pids[name] = self.spawn([program or own, *arguments], name).pid

    def signal(self, name, number):
        if self.is_up(name):
            self.note(f"{number.name} {name}", number.name)
            os.kill(self.pids[name], number)

    def kill(self, *names, how=SIGKILL):
        for name in names:
            self.signal(name, how)
        wait_for("nodes to die", lambda: not any(map(self.is_up, names)))
        for name in names:
            self.pids.pop(name, None)

    def stop(self):
        """Kills every node at once, and then whatever else was spawned."""
        self.kill(*self.pids)
        for child in self.children:
            child.kill()
            child.wait()
        self.children.clear()

    def data(self, name):
        return Path(self.nodes[name]["data_dir"])

    def log_file(self, name):
        return self.dir / "logs" / f"{name}.log"

    def config(self, name):
        return self.dir / "config" / f"{name}.toml"

    def edit_config(self, name, change):
        draft = self.work / "draft.toml"
        draft.write_text(change(self.config(name).read_text()))
        draft.replace(self.config(name))

    def set_faults(self, name, table=""):
        """Replaces the faults that a node injects into what it sends. It follows within a second."""
        self.edit_config(name, lambda text: text.split("\n[faults]")[0] + f"\n[faults]\n{table}\n")

    def cut(self, links):
        """Replaces the set of links that drop everything."""
        self.note(f"cuts {links}", links and "cut")
        cuts = ", ".join(f'{{ from = "{a}", to = "{b}" }}' for a, b in links)
        for name in self.nodes:
            self.set_faults(name, f"cuts = [{cuts}]")

    def health(self, name):
        return call(self.nodes[name]["url"], "/health", trust=self.trust)

    def metric(self, name, metric):
        text = call(self.nodes[name]["url"], "/metrics", trust=self.trust)[1]
        found = re.search(rf'(?m)^keelhaul_{metric}{{node="{name}".* (\S+)$', text)
        return float(found[1]) if found else 0

    def wait_healthy(self, *names, seconds=90):
        def ill():
            return {name: said for name in names or self.nodes if (said := self.health(name))[0] != 200}

        if not within(seconds, lambda: all(self.health(name)[0] == 200 for name in names or self.nodes), 0.2):
            raise Broken(f"not healthy after {seconds} s: {ill()}")
