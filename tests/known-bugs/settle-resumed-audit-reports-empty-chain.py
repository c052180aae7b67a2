"""`audit --state FILE --batch N`, run again, says that no batch is final, and gives the empty venue's root as the
chain's.

All is final, and the audit has no `--bodies`. The first run gives batch N, its transactions and its root. The
second says `ok` with `batches: 0`, `transactions: 0` and the root from before batch 1, and in words that the
batches "are only anchored".

Promise 17, and docs/auditors/settlement.md (`batches`, `transactions` and `root` are "the end of what was found to
hold", and without `--bodies` the `checked_` fields are "the same"). A correct system says the same both times.
"""

from settle_scenes import CONTROL, NO_REWRITES, TRANSFER, Venue, audit, main


def check(program, folder):
    venue = Venue(program, folder / "venue").up(300, NO_REWRITES)
    venue.fund(1000)
    for _ in range(3):
        venue.submit(TRANSFER)
        venue.wait_final()
    files = [folder / "state", folder / ("another" if CONTROL else "state")]
    findings = [audit(venue, "--state", file, "--batch", 3) for file in files]
    first, second = ({name: it[name] for name in ("batches", "transactions", "root")} for it in findings)
    if first != second:
        words = venue.run("audit", "--state", files[1], "--batch", 3).stdout
        return f"the first run found {first}, and the second {second}:\n{words}"


main(check)
