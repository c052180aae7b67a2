# `recover` went ahead beside a venue that had lost only its store

**How it showed.** It kept 4 of 24 transactions, and the old venue went on acknowledging, though its sequencers were in reach all along.

**Cause.** The lease was the only sign of life that it asked for, and a venue without its store cannot renew that.

**Fix.** It also asks the plan's sequencers, and refuses while one answers or hangs. With `--take-over` it first orders them to stop, and they keep the order on disk.
The order is proven with the store's key as the marks in the store are, since it says what they would.

**Test.** `a_venue_that_lives_without_its_store_is_found_by_its_sequencers_and_is_stopped_if_it_is_taken_over` in [the tests of generations](../../crates/cli/tests/operations/recovery/generations.rs).

**Cost.** Sequencers have a new route, `POST /generation`. Each machine that does not answer at all delays `--confirm` by 3 s, side by side. A venue out of reach of both the store and `recover` still trades on, as it must during an outage of the store.
Sequencers that hang or are down meanwhile [were a bug of their own](store-hung-sequencers-trade-on.md).
