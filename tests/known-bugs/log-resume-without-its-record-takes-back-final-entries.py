"""`resume` takes back final entries of the base ledger if it finds no record that it once left a hung replica out.

Ledger C is excused, and B hangs. C returns, and `resume --confirm` has A and C go on. Later C stops, A loses its disk,
and B wakes. By B's old roster it covers every quorum, so the empty A copies from it, is `filled`, and is shown as a
whole disk. No disk was put back and no name has two processes, so the operator's word is true.
The second `resume` runs on a copy of plan.json while the store is away, so it only warns.

Promises 6 and 49. A correct `resume` refuses until C is back. CONTROL=1 leaves the store in reach.
"""

import shutil
import signal
import time

from log_scenes import Trickle, call, holds_within, machines, main, need, wait_for


def final(venue, name):
    status, body = call(venue.nodes[name]["url"], "/v1/head")
    return body["head"]["finalized"] if status == 200 else None


def finalize_more(venue, name):
    """Returns the hashes that were final, by height."""
    first, seen = wait_for("a head", lambda: final(venue, name), 20)["height"], {}

    def has_grown():
        if head := final(venue, name):
            seen[head["height"]] = head["hash"]
        return max(seen, default=0) >= first + 6

    with Trickle(venue):
        wait_for("final entries", has_grown, 30)
    return seen


def scenario(venue, is_control):
    venue.begin(machines(), "--slot-ms=300")
    a, b, c = venue.named("ledger")
    venue.kill([c])
    wait_for("the excuse", lambda: all(venue.metric(it, "log_excused_voters") for it in (a, b)), 20)
    time.sleep(1)
    venue.signal([b], signal.SIGSTOP)
    venue.start([c])
    time.sleep(3)
    done = venue.run("resume", "--dir", venue.dir, "--confirm")
    need(done.returncode == 0, done.stderr)
    height = max(finalize_more(venue, a))
    venue.kill([a, c, *venue.named("poster")])
    shutil.rmtree(venue.data(a))
    venue.signal([b], signal.SIGCONT)
    venue.start([a])
    time.sleep(4)
    elsewhere = venue.work / "elsewhere"
    elsewhere.mkdir()
    shutil.copy(venue.dir / "plan.json", elsewhere)
    if not is_control:
        (venue.work / "store").rename(venue.work / "unmounted")
    done = venue.run("resume", "--dir", elsewhere, "--confirm")
    print(done.stdout, done.stderr)
    head = holds_within(5, lambda: final(venue, a))
    return head and head["height"] < height and f"the final height went from {height} back to {head['height']}"


main(scenario)
