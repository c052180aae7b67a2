"""A rule costs the same 1,900,000 in every call, and its loop reads the quantity. A broker uploads files of transfers
on eight connections, obeying `fits` and pausing after refusals. The first have a few round quantities, and the next
odd ones.

The gateway has priced the skipped calls at nothing, and so lets in all that a broker may have. The log stalls, and
the broker is struck and throttled for 100 s.

Promises 13, 15 and 103. In a correct system it is only slowed. With CONTROL=1 all quantities are odd, which is more
work, and nobody is struck.
"""

import collections
import os
import random
import threading
import time

from launcher import code_of
from scene import CONTROL, main, op, transfer
from slow_rules import FUND, open_market

COST = int(os.environ.get("COST", 1_900_000))
RULE = f"""(module (func (export "check") (param i64 i64 i64 i64) (param $q i64) (param i64 i64)
 (result i64) (local $i i32)
 (loop (local.set $q (i64.add (i64.mul (local.get $q) (i64.const 6364136223846793005))
   (i64.shr_u (local.get $q) (i64.const 7))))
  (br_if 0 (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const {COST // 15}))))
 (i64.extend_i32_u (i64.eq (local.get $q) (i64.const 1)))))"""


def scenario(venue):
    open_market(venue)
    venue.must(0, [venue.install(1, RULE), op("set_rule", asset=FUND, rule=1, cost_max=2 * COST)])
    time.sleep(2)
    began, seen, waits = time.monotonic(), collections.defaultdict(collections.Counter), collections.defaultdict(list)

    def now():
        return time.monotonic() - began

    def upload(number):
        size = 20
        while now() < 16:
            is_odd = CONTROL or now() > 8
            quantities = [random.randrange(1, 10**6) if is_odd else 1000 * random.randint(1, 5) for _ in range(size)]
            status, body = answer = venue.submit(1, [transfer(10, 11, FUND, it) for it in quantities], number)
            error = body.get("error", {}) if status else {}
            seen[int(now() / 2) * 2][code_of(answer) + " " + error.get("share", "")] += size
            size = int(error.get("fits") or (min(2000, size * 3 // 2 + 1) if status == 200 else size))
            time.sleep(0.2 if status == 200 else 0.01 if "fits" in error else 1)

    def pay():
        while now() < 16:
            at, code = now(), code_of(venue.submit(2, [transfer(20, 21, 1, 1)]))
            waits[int(at / 2) * 2].append((round(now() - at, 2), code))
            time.sleep(0.03)

    threads = [threading.Thread(target=upload, args=(it,)) for it in range(8)] + [threading.Thread(target=pay)]
    [it.start() for it in threads], [it.join() for it in threads]
    for second in sorted(seen):
        print(
            second,
            dict(seen[second]),
            "| another's payments:",
            max(waits[second], default=0),
            {it[1] for it in waits[second]},
        )
    time.sleep(3)
    print(
        "3 s later, 500 calls get", str(venue.submit(1, [transfer(10, 11, FUND, 77 + it) for it in range(500)]))[:330]
    )
    lines = [it for name in venue.named("resolver", "gateway") for it in venue.log_file(name).read_text().splitlines()]
    blamed = [it[:230] for it in lines if "struck" in it or "have held up" in it]
    return blamed[:3]


main(scenario)
