# A session that outran its gateway queued with no deadline

**How it showed.** Forty sessions offered 600,000 submissions a second to a gateway on one core. Answers came up to 20 s late, and nothing was refused.

**Cause.** The submissions waited in each stream's window of 2 MiB, where nothing knew their age.

**Fix.** A session reads up to a window ahead, and notes when each part arrived. It refuses four in five of what has waited 1.2 s. At 2.2 s it ends with `overloaded`, unless the gateway has just stood still.

**Test.** `a_session_that_outruns_its_gateway_is_refused_and_then_ended` in [floods.rs](../../crates/cli/tests/api/floods.rs).

**Cost.** A session that is behind counts as up to 4 MiB of its broker's memory, and not 2. The refusals take time, so an overloaded gateway confirms fewer.
