"""One small request of `set_account` makes a block that no link can carry, and nothing is settled or backed up ever
again.

Moving an account to another broker ends every authority over it, with a write for each, yet counts as one step.
Here 108 accounts have each given an authority to every broker id, and the venue moves them in one request. Its
block is over 64 MiB, so the resolvers encode and drop it each time that an archive asks. The archives, the backup
and the base ledger stay where they were, also after the resolvers and archives are restarted.

Promises 8, 61 and 255. A correct system either refuses the request, or settles it and all that follows. With
CONTROL=1 the accounts are moved twelve to a request.
"""

import os
import subprocess
import time

from exec import CASH, SetUpFailed, code, main, new_id, transfer

ACCOUNTS = range(4_000_000_000, 4_000_000_108)
PER_REQUEST = 12 if os.environ.get("CONTROL") == "1" else len(ACCOUNTS)


def give_authorities(venue):
    command = [
        venue.program,
        "submit",
        "/dev/stdin",
        "--stream",
        "authorities",
        "--cluster",
        venue.folder / "venue" / "cluster.json",
    ]
    lines = b"".join(
        b'{"op":"set_authority","by":1,"account":@,"broker":%d,"allowed":true}\n' % it for it in range(2, 65_536)
    )
    with subprocess.Popen(command, stdin=subprocess.PIPE) as submit:
        for account in ACCOUNTS:
            submit.stdin.write(lines.replace(b"@", b"%d" % account))
    if submit.returncode != 0:
        raise SetUpFailed("the authorities were not taken")


def settles_a_payment(venue, seconds):
    """Whether a new payment is acknowledged, anchored and backed up in time."""
    deadline, id = time.monotonic() + seconds, new_id()
    while time.monotonic() < deadline:
        answer, status = venue.submit(2, [transfer(20, 21, CASH, 1)], id=id), venue.status()
        seq = int(answer[1]["results"][0]["seq"]) if answer[0] == 200 else None
        stages = {
            stage: int(status.get(stage, 0)) if isinstance(status, dict) else 0 for stage in ("anchored", "backed_up")
        }
        if seq and min(stages.values()) >= seq:
            return True
        time.sleep(1)
    print(f"after {seconds} s a payment has got {seq or code(answer)}, and the status says {stages}")


def scenario(venue):
    venue.up("--slot-ms", "1000", "--referees", "0")
    venue.open_market()
    venue.must(
        0,
        [
            {"op": "set_feature_level", "level": 2},
            {"op": "open_accounts", "first": ACCOUNTS[0], "count": len(ACCOUNTS), "broker": 1},
        ],
    )
    give_authorities(venue)
    if not settles_a_payment(venue, 120):
        raise SetUpFailed("the set-up was not anchored")

    for first in range(0, len(ACCOUNTS), PER_REQUEST):
        moves = [
            {"op": "set_account", "account": account, "broker": 2} for account in ACCOUNTS[first : first + PER_REQUEST]
        ]
        print(f"moving {len(moves)} accounts got {code(venue.submit(0, moves))}")
    if settles_a_payment(venue, 30):
        return None
    for name in venue.named("resolver", "archive"):
        venue.restart(name)
    if settles_a_payment(venue, 40):
        return None
    dropped = sum(venue.log(name).count("too large to send") for name in venue.named("resolver"))
    return (
        f"nothing more is settled, even after a restart; the resolvers "
        f"dropped a message {dropped} times as too large to send"
    )


main(scenario)
