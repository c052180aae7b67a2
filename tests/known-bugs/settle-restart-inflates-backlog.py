"""An archive that restarts counts all since its last checkpoint as backlog, so a certificate replaces bodies for
good.

The venue publishes with `overflow`, and its backlog never reaches half its budget. With a few hundred bytes
waiting, the archives are restarted one at a time. For a moment each tells the gateway of a backlog that was
published long ago. The gateway then refuses brokers with `settlement_backlog`, and calls for a certificate. After
that one, no audit works from the base ledger alone.

Promises 250, 243, 21 and 17. A correct system publishes every body and refuses nobody, as the backlog is nearly
empty.
"""

import time

from settle_scenes import CONTROL, NO_REWRITES, TRANSFER, Venue, call, main, need, wait_for, wait_healthy, with_mirrors

BUDGET = 300_000


def check(program, folder):
    venue = Venue(program, folder / "venue")
    venue.up(1000, NO_REWRITES, f"gateway.backlog_budget_bytes={BUDGET}", shape=with_mirrors("overflow"))
    venue.fund(10**9)
    for _ in range(120):
        venue.submit(*[TRANSFER] * 400)
        need(venue.stage("backlog_bytes") < BUDGET / 2, "the backlog truly overflowed")
        time.sleep(0.12)
    venue.wait_final()
    need(venue.stage("published") == venue.stage("sequenced"), "a certificate came before any restart")

    refusals, most = 0, 0
    for turn in range(18):
        archive = venue.named("archive")[turn % 3]
        venue.submit(TRANSFER)
        wait_for("the middle of a slot", lambda: 480 < venue.head()["slot_left_ms"] < 640)
        if not CONTROL:
            venue.kill(archive)
            venue.start(archive)
        for _ in range(40):
            if (backlog := venue.stage("backlog_bytes")) > BUDGET:
                answer = call(venue.gateways[0], "/v1/transactions", venue.keys["1"], {"txs": [TRANSFER]})
                refusals += "settlement_backlog" in str(answer)
            most = max(most, backlog)
            time.sleep(0.005)
        wait_healthy(venue, archive)
    venue.wait_final()
    status, audit = venue.status(), venue.run("audit")
    if refusals or status["published"] != status["sequenced"]:
        return (
            f"with a few hundred bytes unpublished the status showed a "
            f"backlog of {most}, {refusals} payments got `settlement_backlog`, "
            f"`published` ends at {status['published']} of {status['sequenced']}, "
            f"and `audit` exits with {audit.returncode} {audit.stderr}"
        )


main(check)
