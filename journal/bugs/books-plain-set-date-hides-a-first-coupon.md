# A plain `set_date` hid a bond's first payment from `open-day`

**Found by** a review of the documented limits, by a model.

**How it showed.** The date was moved past a coupon without the command. No later run listed it. If a record date had come it was listed, but only until the agent declared anything.

**Cause.** The table of coupons has nothing of a bond that the command has never dealt with, so the record date was still the only memory.

**Fix.** For such a bond, the command asks the log who moved the date past each of its payments, and the books whether anybody held it then. Neither can change.
Its announcement for a missed payment goes outside the stream, where it would have said that nothing was owed before.
A row for each listing in the index is simpler, but lost: old runs lack it, and archives of two releases must write the same bytes.

**What is left.** Coupons of level 1 were paid by transfers, and must not be asked about. But nothing indexes when level 2 began. The command knows that from the log's first 10,000 entries, or else from the venue's first `declare`.

**Test.** `a_first_payment_that_a_plain_set_date_passed_stays_listed_whatever_the_agent_declares` in [open_day.rs](../../crates/cli/tests/api/open_day.rs), and [the seeded year](../../crates/cli/tests/api/open_day/year.rs).

**Cost.** In each run, two reads for each past date on which such a bond would have paid. `dated` keeps those few.

**What an independent test of the fix found,** by a model. 2b2a973a opened days on the stream `open-day`, so all its payments seemed missed. That name now counts too. The test is `a_day_that_was_opened_on_the_former_stream_has_no_missed_payment`.
