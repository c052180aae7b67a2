"""A spoilt store is mended or reported (promise 67), and what is `backed_up` survives the loss of every disk (64).

After a rotation, the store loses `keys/`. Every archive has its lists in memory, and none puts them back or says
anything, while `recover` refuses the store. CONTROL=1 loses the pieces of the backup instead.
"""

from hosts import main
from launcher import require, within
from scene import CONTROL


def scenario(venue):
    venue.begin_alone()
    venue.fund()
    venue.pay_for(1)
    for _ in range(3):
        venue.succeed("rotate", "--dir", venue.dir)
        for name in venue.nodes:
            (draft := venue.work / "draft").write_bytes(venue.config(name).read_bytes())
            draft.replace(venue.home(venue.host_of(name)) / f"{name}.toml")
        venue.pay_for(3)
    venue.pay_for(10)
    require(venue.recover()[0] == 0, "the rehearsal failed before the loss")
    for file in (
        sorted((venue.store / "backup/0/pieces").iterdir())[2:4] if CONTROL else list((venue.store / "keys").iterdir())
    ):
        file.unlink()
    checks = lambda: min(venue.metric(it, "backup_checks_total") for it in venue.named("archive"))  # noqa: E731
    before = checks()
    within(60, lambda: venue.pay() and (venue.ill() or checks() >= before + 2), 1)
    damage = sum(
        venue.metric(it, kind)
        for it in venue.named("archive")
        for kind in ("backup_damage_total", "backup_holes", "history_unchecked_files")
    )
    status, _, error = venue.recover()
    print("whole checks since:", checks() - before, "damage:", damage, "unhealthy:", venue.ill(), "rehearsal:", status)
    if status and not damage and not venue.ill():
        return f"every node is healthy and counts no damage, and a rehearsal says: {error.strip()[:300]}"


main(scenario)
