# A gateway that started without a majority refused keys that have an expiry

**How it showed.** With most sequencers down, a gateway restarted. A read with `min_seq` needs no majority, but with such a key it got `unavailable`.

**Cause.** Only a sequencer in touch with a majority told the venue's time.

**Fix.** Resolvers keep the time as gateways do, and pass it on. A sequencer without a majority tells its own reckoning, if it has kept one. Such a word counts only until a majority's comes, and of several the latest wins.

If every sequencer and resolver has stopped too, and no majority is back, no running node has seen the time pass. A stop of a minute and one of a month, with the clocks set back by as much, then look the same to a gateway.
A key of one day is good after the first and has expired after the second, so it must say `unavailable`.

**Test.** In [the tests on real processes](../../crates/cli/tests/operations/clocks.rs): `a_gateway_that_starts_without_a_majority_learns_the_time_from_a_resolver_and_ends_keys_by_it`, and for what is left `up_resumes_after_any_stop_and_other_starts_ask_an_operator_after_an_implausible_one`.
In [the sequencer's tests](../../crates/roles/sequencer/tests/sequencer.rs): `a_sequencer_without_a_majority_tells_the_time_only_if_it_has_kept_it`.

**Cost.** Two new messages. The time no longer comes in the sequencers' status but beside it, and resolvers ask for it five times a second.
