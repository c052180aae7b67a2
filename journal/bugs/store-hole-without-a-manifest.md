# No more history is stored past a hole that no manifest describes

It is what remains of [an earlier bug](store-live-hole-stops-storing.md), and is open.

**How it shows.** An old file of `transactions/`, the index and the backup's copy of its manifests are lost while no archive runs. `stored` then stands still until `recover`.

**Cause.** Each range needs the listings, dates and opened accounts of all before it. Only the lost file and its manifests had those.

**What we built.** A historian that found no copy made up a blank manifest, from the hole to the next file in the store, and went on.

**What broke.** The expected-failure test passed, as its hole holds no listing. With the first file lost instead, the historian panicked at a later trade of a bond whose terms it lacked. Every archive would crash in turn. From the code, a blank manifest would also lose which broker carries the accounts that were opened in the hole. We took it out.

**What a fix would take.** The archives must make the file again from the base ledger or the mirrors, by executing the chain up to it, as `recover` does. A checkpoint has the terms and the accounts, but not when each changed.

**Test.** `known_issue_storing_goes_on_past_an_old_hole_though_the_backup_is_lost_too_and_no_historian_saw_the_index`, which is expected to fail. A fix must also pass with the first file lost.
