# The watchdog could sleep through a call of native code

**Found by** CI: `limits::a_rule_whose_native_code_outruns_its_cost_gives_the_same_result_and_goes_back_to_the_interpreter` failed once on busy cores.

**A wrong guess.** We first blamed a starved ticking thread. But that call runs for seconds, and no thread goes without a core for so long.
Sixty-four runs on starved cores did not repeat it, so the cause comes from reading the code.

**Cause.** The thread stopped after two ticks that no call had asked for. A call asked first, then made its instance, and only then began to look for the next tick.
If 4 ms passed in between, the thread had stopped, and nothing woke it. The same gap lay between each noticed tick and the next.
So one call could run unwatched for thousands of times what it cost, and hold up its node for seconds. Its result was right.

**Fix.** The thread never stops. Unasked, it ticks every 25 ms, and a call that notices such a tick brings the quick ones back.
A count of the calls under way would be exact, but every call would then write to one shared cache line.

**Test.** `watchdog::ticks_go_on_for_a_call_that_missed_those_it_asked_for`. The test that failed is unchanged.

**Cost.** Some 40 wakings a second, in a process that has run a watched rule.
