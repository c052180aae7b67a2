# Sessions were held back while memory was free, and not once it was nearly spent

**Found by** CI. The test of a slow reader's small frames ended with `overloaded` after 88,255 of 150,000 answers. It had passed in every earlier run.

**How it showed to users.** A client that sends much before it reads, as the API allows, waited for ever once its own window was full. A session that was near its broker's limit was not held back at all, and could end with `overloaded`.

**Cause.** `Memory::is_nearly_spent` lacked a `!`, from the day that it was written. Both tests of holding back asked that same function whether memory was nearly spent, so they passed on a session that was held back far too early.

**How we traced it.** 60 runs of the test alone passed. One of 26 on cores shared with compilers failed, at 87,077. We guessed that the test's stand-in for the gateway fell behind: it took in any number of calls, but Tokio let it answer only 128 in a turn. A first experiment seemed to refute that, as its backlog stayed under 7,000. That experiment had not slowed the test's own thread.

| with that thread stalled 20 ms in each turn | largest backlog | runs that failed |
|---|---|---|
| as it was | 64,190 | 3 of 3 |
| with the `!` | 32,715 | 0 of 3 |
| with the `!`, and a stand-in that answers all that it has taken | 3,175 | 0 of 3 |

**Fix.** The `!`. The stand-in now also keeps up, since `overloaded` is the documented end of a session whose gateway does not. The two tests' sizes and assertions are unchanged.
An independent check, by a model, accepted that change. It also ran the missing row: with the new stand-in and no `!`, the old test passes. So only the new tests catch this bug, but they always do.

**Test.** `a_session_may_send_300_000_submissions_before_it_reads` in [slow_reader.rs](../../crates/server/api-server/src/api/slow_reader.rs), and `memory_is_nearly_spent_once_under_16_mib_are_left`. Both failed before the fix.

**Cost.** Slow readers now use their broker's memory, as the manual says. In an independent test of the fix, three or four of one broker's eight slow sessions then found no room, and ended with `overloaded`. None had ended before. The manual allows that end, and we did not trace why 16 MiB were too little.
That test also saw sessions that ask for `legs` held back after 196,000 transactions.

**Lesson.** A test that asks the code under test whether its own premise holds can pass with the opposite behaviour.
