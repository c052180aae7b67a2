# The statement of an account that changed brokers did not add up

**Found by** an independent test of the books, by a model. It took no fault.

**How it showed.** An account went from broker 1 to broker 2, got 5,000 there, and came back. Broker 1's statement of a day in between was 200, with an older day's balances. `keelhaul statement --date` of a day after the return opened with the balance of the day of leaving, and the whole statement said 0 + 1,000 - 2 = 5,998.

**Cause.** There were two. The gateway chose the broker's stretch by `from`, and only the archive resolved `date`, so a later day became the empty end of the first stretch. And a page's `next` jumped over the other broker's time, while everything that joins pages takes each to open as the last one closed.

**Fix.** The gateway resolves the date first, and narrows the range to the one stretch that it meets. With none it is `forbidden`. With several it is `forbidden` too, and the error's `next` says where the account returned. The command and the console then show each stretch by itself. Stretches with no transaction between them count as one.

**The option that lost** was to keep the jumping `next`, and teach the command to notice it. The iterators of Python, Go and Java, and every program that follows the guide's "ask again with `next`", would still have joined such pages without a word. Now none can, and the clients needed no change.

**Tests.** `every_statement_of_an_account_that_left_and_came_back_adds_up`. An older test asserted the jumping `next`, which is how the mistake passed; it now asserts the refusal and both halves.

**Cost.** A program that asks across such a gap must ask twice. A statement by date of an account that has moved takes two more lookups.
