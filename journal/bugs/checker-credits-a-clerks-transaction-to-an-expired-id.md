# The checker credited a clerk's transaction to an expired id

**Who found it.** The simulation, in `clerks_keep_every_promise_and_leave_nothing_undone`, on `c856a447` with a draft of [the fix of late receipts](log-followers-ignore-a-late-receipt.md). Later commits shift the seed's timing, and hid it.

**How it showed.** Seed 2500000018: "Expired with next None was untrue of Some(Id(BrokerId(2), 01a31853-4a0a-7e33-8ac1-05fb72645410)) at 8.746s".

**Cause.** The checker was wrong, and `expired` was true. The id was ten minutes old when it was first sent. A trace of the registry has it refused both times that it reached the log, in entries 915 and 3530, and none of the log's 20,958 transactions carries it.

Its request was a single `settle`. A resend at 18.084 s got no answer, and so stayed in doubt. At about 35.3 s a clerk sent an equal `settle`, which became transaction 17390, as number 619 of `keelhaul-clerks`. The checker saw only transactions and outcomes, and guessed who sent each one that nobody had acknowledged. It tried every request in doubt before the clerks, even one whose id was called expired. That guess explained the log, so no other was tried, and the check of answers then found the id used. [An earlier repair](../simulating-the-cluster.md#an-expired-id-that-fitted) had put such an id behind other clients' requests only.

**Fix.** The simulation tells the checker which places the archives give to the clerks' stream. No request in doubt can begin at one of those, and a clerk must still have been heard to send the transaction. Every other place is judged as before.

**Considered, and dropped.** Trying clerks before expired ids everywhere. It would pass a log that did apply an expired id, whenever a clerk had sent an equal transaction in vain.

**Test.** `an_expired_id_is_cleared_of_a_place_only_if_a_clerk_sent_it_and_the_log_says_so` in [the checker's tests](../../crates/testing/history-checker/tests/checks/ids.rs) needs no seed. With the fix, the seed passes on the commit where it failed.

**Cost.** None in the product. A stretch that only the base ledger still has is exported without its senders, so the same false alarm remains possible there.
