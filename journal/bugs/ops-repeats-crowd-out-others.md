# One broker's repeats on many streams keep another from its results

**How it showed.** Two brokers opened 60,000 streams each, and then sent their old requests again, 1,000 at a time. While that lasted, a third broker's repeats took 2 to 4 s, and many got `outcome_unknown`. New transactions were served in time.

**Cause.** To find a number of a stream, an archive decodes all of that broker's streams in each finished segment, which takes many milliseconds if there are so many.
All brokers' lookups waited in one queue, where each is dropped after a second.

**Fix.** Such searches have [a queue of their own](../../crates/roles/archive/src/server/request_queue.rs), in which the brokers take turns. Beside such a flood, the third broker's repeats took 90 ms, and 400 ms at worst.
A search is as slow as it was, and still runs on the archive's own thread.

Three roads were left. A flood could fill that queue, which now loses whichever search would come last, so its room is shared as its turns are. A search that came before its archive had the transaction went behind the whole flood, and now gets its broker's next turn.
And the reads that [cut an original out of its bundle](gateway-small-repeats-fetch-large-bundles.md) were in the common queue: beside one broker who kept repeating a number at the end of a request of 8,000, another's repeats took 600 to 800 ms. They now name their broker, and take turns with the searches, and the other's repeats took 4 ms.

**Test.** `a_flood_of_one_brokers_searches_delays_no_other_lookup` and the three that follow it, [beside the queues](../../crates/roles/archive/src/server/request_queue.rs).

**Cost.** A lookup of entries names the broker whose repeat it is for.
