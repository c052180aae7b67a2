# A `submit` that began in an outage paid an earlier file's lines again, amid an upgrade

**Found by** an independent test of the fixes to the commands, by a model.

**How it showed.** The gateways were upgraded, and the resolvers of 0.5.0 were down as the command began. Once they returned, it paid all 100 lines of an earlier file again, and exited with 0.

**Cause.** It lets the resolvers list the earlier files if all that are up in its first status can do so. That held when none was up, and those of 0.5.0 then listed nothing.

**Fix.** It waits for a status that shows a resolver, within `--timeout`.

**Test.** `resolvers_that_are_down_at_first_are_judged_by_the_release_that_returns`.

**Cost.** Up to 100 ms after such an outage.

**What we weighed, and what is left.** To read the whole log whenever a resolver is down would slow or refuse ordinary files. So the release of one that is down beside a running one is not looked at. Such a resolver of 0.5.0 can return in time to answer, which took [another fix](submit-repays-lines-once-an-older-node-returns.md).
