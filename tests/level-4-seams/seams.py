"""Level 4, `open-day` and `submit` together on real processes, under kills, held to the venue's own log.

Usage: seams.py PROGRAM PROGRAM_OF_998d44d5 SEED. It needs ports 21000 to 21050, and exits with 1 if anything was wrong.
"""

import collections
import datetime
import json
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/launcher"))
from launcher import PASSING_REFUSALS, Broken, Cluster, call, new_id, require, wait_for

NEW, OLD, SEED = sys.argv[1], sys.argv[2], int(sys.argv[3])
rnd = random.Random(SEED)
work = Path(tempfile.mkdtemp())
wrong = []
HOLDERS = [*range(100, 130), *range(200, 230), *range(300, 330)]
BONDS = range(2, 14)


def broker_of(a):
    return a // 100


def say(*a):
    print(time.strftime("%M:%S"), *a, flush=True)


threading.excepthook = lambda failure: check(False, failure)


def check(c, what):
    if not c:
        wrong.append(what)
        say("WRONG", what)


def bond(a):
    return dict(
        op="list_asset",
        asset=a,
        symbol=f"B{a}",
        kind="bond",
        cash=1,
        issuer=900 + a % 2,
        price=10**6,
        fee_bps=a % 3,
        coupon_bps=100 * a + 1,
        frequency=12,
        maturity=f"2027-06-{a + 3:02}" if a % 4 == 0 else f"2030-01-{a + 3:02}",
    )


def ask(path, body=None, by=0):
    end = time.time() + 120
    while time.time() < end:
        a = call(random.choice(v.gateways), path, v.keys[str(by)], body, {"Keelhaul-Allow-Stale": "false"})
        if a[0] not in PASSING_REFUSALS:
            return a
        time.sleep(0.15)
    raise Broken(f"{path} {a}")


answers = []


def send(txs, by=0):
    a = ask("/v1/transactions", {"id": new_id(), "txs": txs}, by)
    require(a[0] == 200, a)
    answers.extend(a[1]["results"])
    return a[1]["results"]


def pages(path, field, param, by=0):
    out, nxt = [], None
    while True:
        s, p = ask(path + (f"&{param}={nxt}" if nxt else ""), by=by)
        require(s == 200, (path, p))
        out.append(p)
        if not p.get("next") or p["next"] == nxt:
            return out
        nxt = p["next"]


def log(by=0):
    return [e for p in pages("/v1/log?limit=20000", "entries", "from", by) for e in p["entries"]]


def cmd(*a, **k):
    return subprocess.Popen(
        [v.program, *map(str, a), "--cluster", v.dir / "cluster.json"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        cwd=work,
        **k,
    )


def do(*a):
    p = cmd(*a)
    o = p.communicate()[0]
    return p.returncode, o


def instr(r, today):
    a, q, ring = r.choice(BONDS), r.randint(1, 40000), r.sample(HOLDERS, r.choice([2, 2, 3]))
    if len(ring) == 3:
        q += 10**7
    d = str(today + datetime.timedelta(r.randint(-70, 5)))
    return [
        dict(
            op="instruct",
            seller=s,
            buyer=b,
            ref=r.getrandbits(50),
            asset=a,
            quantity=q,
            cash_amount=q * r.randint(0, 1),
            settle_date=d,
            partial=r.random() < 0.5,
        )
        for s, b in list(zip(ring, ring[1:] + ring[:1]))[: 1 if len(ring) == 2 else 3]
    ]


files = {}


def make(name, n):
    base = (len(files) + 1) * 10**6
    files[name] = [dict(op="transfer", by=1, from_=150, to=151, asset=50, amount=base + i) for i in range(n)]
    (work / name).write_text("".join(json.dumps(t).replace("from_", "from") + "\n" for t in files[name]))


closed, reads, stop, today = {}, [], threading.Event(), datetime.date(2027, 1, 4)


def trader(seed):
    r = random.Random(seed)
    while not stop.is_set():
        b = r.randint(1, 3)
        own = [h for h in HOLDERS if broker_of(h) == b]
        send(
            [
                {
                    "op": "transfer",
                    "from": r.choice(own),
                    "to": r.choice([h for h in HOLDERS if h not in own]),
                    "asset": r.choice([1, *BONDS]),
                    "amount": r.randint(1, 9999),
                }
                for _ in range(20)
            ],
            b,
        )
        send(instr(r, today))
        time.sleep(0.04)


def reader(seed):
    r = random.Random(seed)
    while not stop.is_set():
        d, a = str(today), r.choice(HOLDERS)
        reads.append(
            ("statement", d, a, pages(f"/v1/accounts/{a}/statement?date={d}&limit=3", "lines", "from", broker_of(a)))
        )
        time.sleep(0.05)


def register(d):
    reads.append(("positions", d, 2, pages(f"/v1/positions?date={d}&limit=97", "positions", "after", 2)))


def filer(seed):
    r = random.Random(seed)
    while not stop.is_set():
        name = f"f{len(files)}"
        make(name, 1500)

        def key():
            return r.choice([("--as", 1), ("--for", 1)])

        runs = [cmd("submit", name, "--stream", name, *key()) for _ in range(3)]
        time.sleep(r.random() * 0.6)
        runs[0].kill()
        runs[1].send_signal(signal.SIGSTOP)
        if r.random() < 0.6:
            c, o = do("submit", "--close", name, *key())
            if c == 0:
                closed[name] = int(o.split("with ")[1].split()[0])
            else:
                say("close", c, o)
        runs[1].send_signal(signal.SIGCONT)
        for p in runs:
            o = p.communicate()[0]
            if p.returncode == 0:
                reads.append(("done", name, 0, o))
            elif p.returncode > 0 and "closed after" not in o:
                say("submit", p.returncode, o[-300:])
        time.sleep(0.5)


def chaos(seed):
    r = random.Random(seed)
    while not stop.wait(r.uniform(2, 4)):
        n = r.choice(v.named("sequencer", "resolver", "gateway", "clerk", "clerk", "archive", "executor"))
        v.kill(n)
        time.sleep(r.uniform(0.2, 1.5))
        v.start(n)


def judge():
    L = log()
    say(
        "log",
        len(L),
        dict(
            collections.Counter(
                (e["tx"]["op"], e["status"])
                for e in L
                if e["tx"]["op"] in ("coupon", "settle", "pay_holders", "close_day", "set_date", "track")
            )
        ),
    )
    for a in answers:
        e = L[int(a["seq"]) - 1]
        check((e["status"], e["amount"]) == (a["status"], a["amount"]), (a, e))
    bal, owed, paid, shut, ends, seen, claims = (
        collections.Counter(),
        collections.Counter(),
        collections.Counter(),
        False,
        {},
        collections.defaultdict(list),
        0,
    )
    date, coupons, lines = None, collections.Counter(), collections.defaultdict(list)
    for e in L:
        t, ok = e["tx"], e["status"] == "ok"
        if e["date"] != date:
            if not shut:
                ends[date] = (int(e["seq"]) - 1, +bal)
            shut, date = False, e["date"]
        check(not (shut and e["legs"]), ("legs in a closed day", e))
        if t["op"] == "close_day" and ok:
            shut = True
            ends[date] = (int(e["seq"]), +bal)
        if t["op"] == "coupon" and ok:
            a = t["asset"]
            coupons[a, t["date"]] += 1
            last = t["date"] == bond(a)["maturity"]
            for h in HOLDERS:
                owed[h, a] += bal[h, a] * ((100 * a + 1) + 120000 * last) // 120000
        for leg in e["legs"]:
            n = int(leg["amount"])
            claims += leg["kind"] == "claim"
            for who, s in ((leg.get("from"), -1), (leg.get("to"), 1)):
                if who is not None:
                    bal[who, leg["asset"]] += s * n
                    lines[date, who].append((e["seq"], leg["asset"], s * n))
            if leg["asset"] == 1 and t["op"] == "pay_holders":
                paid[leg["to"], t["asset"]] += n
            elif leg["asset"] == 1 and leg["kind"] not in ("claim", "cash", "fee", "transfer", "issue", "delivery"):
                paid[leg["to"], "other", leg["kind"]] += n
        if t.get("asset") == 50 and t["op"] == "transfer":
            seen[int(t["amount"]) // 10**6].append(int(t["amount"]) % 10**6)
    for a in BONDS:
        want = [
            d for m in range(1, 13) if "2027-01-04" < (d := f"2027-{m:02}-{a + 3:02}") <= min(date, bond(a)["maturity"])
        ]
        check({d: n for (b, d), n in coupons.items() if b == a} == dict.fromkeys(want, 1), ("coupons", a, want))
    for h in HOLDERS:
        o, p = sum(n for k, n in owed.items() if k[0] == h), sum(n for k, n in paid.items() if k[0] == h)
        check(o == p, ("owed", h, o, p))
    for i, name in enumerate(files, 1):
        check(seen[i] == list(range(len(seen[i]))), ("order", name))
        if name in closed:
            check(len(seen[i]) == closed[name], ("closed", name, closed[name], len(seen[i])))
        if any(r[:2] == ("done", name) for r in reads):
            check(len(seen[i]) == len(files[name]), ("done", name))
    final = 0
    for kind, d, who, P in reads:
        if kind == "positions":
            got = {(x["account"], x["asset"]): int(x["amount"]) for p in P for x in p["positions"]}
            check(
                got == {k: n for k, n in ends[d][1].items() if broker_of(k[0]) == 2} and int(P[0]["at"]) == ends[d][0],
                ("positions", d, P[0]["at"], ends[d][0]),
            )
        if kind == "statement":
            got = [(x["seq"], x["asset"], int(x["amount"])) for p in P for x in p["lines"]]
            if any(p.get("provisional") for p in P):
                check(got == lines[d, who][: len(got)], ("provisional", d, who))
            else:
                final += 1
                check(
                    got == lines[d, who]
                    and {int(k): int(n) for k, n in P[-1]["closing"].items() if n != "0"}
                    == {k[1]: n for k, n in ends[d][1].items() if k[0] == who},
                    ("statement", d, who),
                )
    for b in (1, 2, 3):
        for e in log(b):
            if e["tx"]["by"] != b:
                whole = L[int(e["seq"]) - 1]
                check(
                    e["legs"]
                    == [
                        leg
                        for leg in whole["legs"]
                        if b in (broker_of(leg.get("from") or 0), broker_of(leg.get("to") or 0))
                    ],
                    ("legs shown", b, e),
                )
                check(
                    all(b in (broker_of(i["seller"]), broker_of(i["buyer"])) for i in e["tx"].get("items", [])),
                    ("items shown", e),
                )
    do("export", "log", "log.jsonl")
    do("export", "results", "results")
    c = subprocess.run([NEW, "replay", "log.jsonl", "--results", "replayed"], cwd=work, capture_output=True, text=True)
    check(
        c.returncode == 0
        and (work / "results").read_text().splitlines()[: len(L)]
        == (work / "replayed").read_text().splitlines()[: len(L)],
        ("replay", c),
    )
    say(
        "judged: claims",
        claims,
        "reads",
        len(reads),
        "final",
        final,
        "files",
        len(files),
        "closed",
        sorted(closed.values()),
    )


def open_day(d):
    for _ in range(8):
        c, o = do("open-day", d, "--confirm")
        if c == 0:
            return
        say("open-day", d, c, o[-300:])
    raise Broken("open-day")


def rest():
    wait_for("payments", lambda: not any(a.get("paying") for a in ask("/v1/assets")[1]["assets"]))
    time.sleep(2)


def facts():
    return (
        ask("/v1/assets")[1]["assets"],
        {n: (r := ask(f"/v1/streams/{n}", by=1)[1], (r["next"], r.get("closed")))[1] for n in files},
        ask("/v1/instructions?limit=1000")[1]["instructions"],
    )


FLAGS = "--slot-ms 200 --executors 2 --brokers 9".split()
with Cluster(OLD, work) as v:
    v.environments["operator"] = {"KEELHAUL_TEST_VENUE_IS_DEAD": "1"}
    v.launch(*FLAGS, "--base-port", "21000")
    v.client("activate", 3)
    send(
        [
            dict(op="set_date", date=str(today)),
            *(dict(op="open_accounts", first=b * 100, count=60, broker=b) for b in (1, 2, 3, 9)),
            dict(op="list_asset", asset=1, symbol="EUR", kind="cash"),
            dict(op="list_asset", asset=50, symbol="MARK", kind="cash"),
            *map(bond, BONDS),
            dict(op="issue", asset=1, first=900, count=2, amount=10**13),
            dict(op="set_date_limit", days=99),
            *(dict(op="issue", asset=a, first=b * 100, count=30, amount=10**6) for a in (1, *BONDS) for b in (1, 2, 3)),
        ]
    )
    for _ in range(60):
        send(instr(rnd, today + datetime.timedelta(60)))
    for name, flags in (("old-unnamed", ()), ("old-named", ("--stream", "old-named"))):
        make(name, 30000)
        p = cmd("submit", name, *flags, "--as", 1)
        before = int(ask("/v1/status")[1]["sequenced"])
        wait_for(
            "lines",
            lambda before=before: any(
                e["tx"].get("asset") == 50 and int(e["tx"]["amount"]) >= len(files) * 10**6
                for e in ask(f"/v1/log?from={before + 1}&limit=600")[1]["entries"]
            ),
            period=0.005,
        )
        p.kill()
        p.wait()
    old_name = next(e["stream"] for e in log() if e.get("stream", "").startswith("file-of"))
    v.parent.terminate()
    v.parent.wait()
    v.stop()
    v.program = NEW
    v.launch()
    say("upgraded")
    say(do("open-day", "2027-01-20", "--confirm"))
    say(c := do("activate", 4))
    say(do("open-day", "2027-01-20", "--confirm"))
    say(do(*c[1].split("keelhaul ")[-1].split()))
    say(do("submit", "old-named", "--stream", "old-named", "--for", 1, "--strict"))
    say(do("submit", "old-unnamed", "--stream", old_name))
    reads += [("done", "old-named", 0, 0), ("done", "old-unnamed", 0, 0)]
    time.sleep(3)
    shutil.copytree(v.dir / "store", work / "early", ignore=shutil.ignore_patterns("*#*"))
    threads = [
        threading.Thread(target=f, args=(SEED * 9 + i,), daemon=True)
        for i, f in enumerate((trader, trader, reader, reader, filer, chaos))
    ]
    [t.start() for t in threads]
    for _ in range(12):
        time.sleep(rnd.uniform(0.5, 2))
        reg = threading.Thread(target=register, args=(str(today),), daemon=True)
        reg.start()
        if rnd.random() < 0.8:
            send([*instr(rnd, today), dict(op="close_day", date=str(today))])
            time.sleep(rnd.random())
        nxt = today + datetime.timedelta(rnd.choice([1, 3, 9, 20, 65]) if today.month < 9 else 1)
        rivals = [cmd("open-day", nxt, "--confirm") for _ in range(4)]
        for p in rivals[:2]:
            time.sleep(rnd.random() * 0.2)
            p.kill()
        for p in rivals:
            o = p.communicate()[0]
            if p.returncode > 0:
                say("rival", p.returncode, o[-400:])
            if p.returncode == 0:
                check(
                    not [a for a in ask("/v1/assets")[1]["assets"] if (a.get("due") or "9") <= str(nxt)],
                    ("exit 0 but overdue", o),
                )
        open_day(nxt)
        today = nxt
        reg.join()
        say("opened", today)
    stop.set()
    [t.join() for t in threads]
    v.wait_healthy()
    rest()
    judge()
    send([dict(op="close_day", date=str(today))])
    want = facts()
    for lose, flags in (
        (("sequencer", "archive", "store"), ()),
        (("sequencer", "archive"), ()),
        (("sequencer", "archive", "ledger"), ("--new-ledger",)),
    ):
        wait_for(
            "settled",
            lambda: (
                (s := ask("/v1/status")[1])
                and all(
                    s.get(k) == s["sequenced"]
                    for k in ("backed_up", "stored", "finalized" if "finalized" in s else "final")
                )
            ),
            150,
        )
        time.sleep(3)
        v.stop()
        for n in v.named(*lose):
            shutil.rmtree(v.data(n), ignore_errors=True)
        if "store" in lose:
            shutil.rmtree(v.dir / "store")
            shutil.copytree(work / "early", v.dir / "store")
            flags = ("--take-over",)
        r = v.run("recover", "--dir", v.dir, "--confirm", *flags)
        say(lose, r.returncode, r.stdout[-900:], r.stderr[-600:])
        require(r.returncode == 0, "recover")
        v.launch()
        if ask("/v1/assets", by=1)[0] != 200:
            say("key 1:", ask("/v1/assets", by=1))
        got = facts()
        for g, w, n in zip(got, want, ("assets", "streams", "instructions")):
            check(g == w, (n, str(g)[:500], str(w)[:500]))
        check(
            send([{"op": "transfer", "from": 100, "to": 101, "asset": 1, "amount": 1}])[0]["status"] == "day_closed",
            "closed day",
        )
        for n in list(closed)[:3]:
            say(n, closed[n], do("submit", n, "--stream", n, "--for", 1), do("submit", "--close", n, "--for", 1))
        open_day(today)
        register(str(today))
        judge()
    open_day(today + datetime.timedelta(31))
    rest()
    judge()
shutil.rmtree(work)
sys.exit(bool(wrong))
