# A resend of a paid request got `overloaded` with `final`

**Found by** an independent test of the gateway, by a model.

**How it showed.** A gateway was paused for 2 s while large JSON bodies waited to be parsed. Seven of eight resends of applied requests were told that no copy could ever be applied.

**Cause.** `for_good` marked whatever the parsing step returned, and that included its wait for a thread.

**Fix.** Only `malformed`, `too_large` and `forbidden` can be marked. All four clients also ignore the mark on any other code, as they may meet a gateway of 0.5.0.

**Test.** `each_client_says_refused_only_if_no_copy_can_be_applied`, in `crates/cli/tests/clients/verdicts.rs`, holds all four clients to one table. `a_gateway_cannot_mark_as_final_what_may_pass` is beside it.

**Cost.** None.

**What failed, and what is left.** The table's first version passed the row of this very bug on unfixed code. A client in doubt waits an overload out, whatever its mark, and believes the mark only when its time is up. So the table also has refusals that outlast the timeout.
