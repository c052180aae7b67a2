# A third review of changed tests, and of three arguments

At 4ec3f7f9, by a model that made none of these changes. It is all by reading: nothing was built or run. Paths are under `crates/`.

## Tests that changed since ae0fb7ef

**Weaker**

- **The feed's bulk test** (`cli/tests/api/feeds.rs`). It infers batches from messages, and joins each full message to the next. So a gateway that fetched only 32 KiB at a time would pass as one large batch. Count the gateway's lookups during the catch-up, and assert that one brought over 1,000 entries. Its checks of size and of `next` are new and stricter.
- **`a_damaged_record…`**, now `a_record_that_is_damaged_or_missing_is_made_again…`. It is rightly changed, and stricter about the result. But it skips every 503 unread, and no test asserts the answer for a record that cannot be remade: `without_a_record…` sees only `report`'s exit code. Add `assert_refused(…, 503, "unavailable")` there, after `lose_records`.

**Rightly changed with the behaviour**

- **`a_full_row_between_semicolons…`**. It says exactly which rows are refused, and every other must still be read as meant. Any error counts as the refusal, so it could also ask for the words "one number".
- **`blamed`** in `json.rs`. The level's check can hide only a fault in a transaction of level 5 that blames `asset`. One vector is such, a `release` with an `asset`, and that is now well formed.
- **`an_old_id_beyond_the_feature_level…`**. It gets `expired` for `malformed`, which ends the doubt. It still shows that nothing was sequenced, and that no activation lets the request in.
- **`a_close_whose_block_gives_other_results…`**. It waits 120 simulated seconds for 5, since the work is now repeated for 30. It newly checks that a record is missing.
- **`one_archive_without_the_store…`**. The stage must stay where it was, where it had to fall to 0.
- **`without_a_record…`**, the alert for a missing close, and the unit test of `proxied.rs` follow their mechanisms. `a_close_that_ends_the_process…` went with its counter, and a test that kills the real process took its place.

**As strict, or stricter**

- **The clients' relay.** It says "connected" unless a test says otherwise, and it rewrites a header whose value the gateway no longer reads.
- The four former known issues (a past report's decimals, a thief's full queue, and two of the backlog's budget), the clients' verdicts, the Rust driver's `unavailable`, and the brake.
- The restored swarm, the storm's two seeds and `subjects.rs`. The tests of keys, kept venues, new ledgers, older plans and the ledger's replicas. The seven planted bugs whose patches changed. The rest follow new types and names.

**Not checked:** that each of the 33 scripts which left `tests/known-bugs/` has a test in its place.

## Tests that changed in 3dbb7fe2..ae0fb7ef

- **`no_election_comes_of_followers…`**: as strict. Its body moved into a function, with the same stalls and assertions.
- **`a_thread_gets_help…`**: rightly changed, and the steps of splitting are tested in `splitter.rs`. One case was lost: nothing there asserts that `sharded_bytes_min = 0` forces the stages to be shared. Without `|| self.is_forced`, tests that rely on that would quietly cover less. Assert `is_busy()` with that setting, heavy traffic and an idle thread.

## Four older commits

- **b37a0cb1**: weaker. A gateway that reads nothing of a body that is too large, waits 2 s and then refuses, now passes. Add a test to `server/api-server/src/body/tests.rs`, on a paused clock, that `discard` takes all of a body's pieces.
- **6aa01e34**: a little wider, and harmless. It misses only a change of the period by under 4%, and still demands exactly three sendings.
- **4e3944f1**: rightly changed. The scene holds back every answer until the stall's end, so the old range made a stall of 515 ms and not 15.
- **00e5ca63**: as strict where the wait matters. The tests beside a living venue and the planted bug keep it, and a release has no switch.

## The planted bug `name-a-former-broker-in-a-plan`

It is harmless, and was rightly deleted. Brokers are named only after `ok`, and every operation that ends so has already read each account that it names, through the recorder. `pay_holders` and `fill_orders` name none.
So the planted line loses only a second note of the same read. The real line should stay, since a later operation may name an account without reading it.

## The charge of one of over 32 older sales

The argument shows a trade-off, and not that no fix is possible. It is true that only a call shows an unlimited charge, so no clerk can both keep every sale's cash and bound the purchase's wait.
But a fix exists: drop `CHARGES_MAX`. Its cost is a wait, only for an account with many deferred sales of its own.
"The two tests cannot both pass" is also false as written. One purchase takes 100 of 100, and the other 100 of 10^9. Waiting for all only when a purchase takes much of the cash would tell them apart, though it would only narrow the bug.

## Checked arithmetic of amounts

No input was found that overflows.

- The gateway, API, history, clerks and commands add in `u64`, `i128` or `u128`, or saturate. `open_day/plan.rs:163` adds the two small terms of a coupon's rate, and the clerks' `claim` takes a quantity from itself.
- Forecasts and executors, whose values never existed together, clamp their balances. They run only movements, the checks before a rule, and changes of a price, the date or a rule. The one open sum there, `gross.rs:87`, adds two amounts below 2^63, as a charge is held to `charge_max`.
- Runners and the records of closes execute on one true state and their own writes. A dry run's balances follow the true ones only within their guards.
- One thing to keep true: `roles/executor/src/chunk_run.rs:94` executes any operation without a rule on a guessed view. That is safe only because the resolver sends no other than those three (`changes_catalog`). A `release` there could panic in `unreserve`.

## Two later changes, read by another model

- **`three_hosts_trade_…`** counts a machine's children in `/proc`, where a search of all processes could span several restarts and fail on starved cores. It is slightly looser, as a node that has ended counts until it is reaped.
- **`a_venue_that_false_roots_have_halted…`** keeps its assertions, but stops the executors first. The case with a later true snapshot has no test now.

## What came of it

`discard` and the forced help have their tests now. The feed's bulk test, the answer for a record that cannot be made again, and the limit of 32 sales are as they were.
Before the review, the engine's swarm had got its 6,000 waiting transactions back, the log's storm its two seeds, and the history's test of subjects its five books. The planted stale drain is back too. It took a visit between two steps to show it, which puts their writes into two phases.
