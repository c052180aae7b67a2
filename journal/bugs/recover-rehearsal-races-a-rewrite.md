# A rehearsal refused when the ledger took back an entry

**Found by** seed 59 of the simulation, once other changes had shifted its timing.

**How it showed.** Beside a live venue, `recover`'s rehearsal refused with "the ledger did not serve its final entry 5". Nothing was changed or lost.

**Cause.** A rehearsal also reads entries that are not final, and some of them twice. A rewrite took entry 5 between two reads. Just after the refusal, the ledger's head had 3 as final and 4 as its last.

**Fix.** A rehearsal changes nothing, so one that could not check is made again, up to twice, if the ledger still answers.

**Tests.** The seed passes at the commit at which it failed, with the fix applied and the repeat seen. It no longer meets the race on later commits, and no test aims at it.

**What remains.** A rewrite during the recovery itself can still end it with that message. It can be run again.
