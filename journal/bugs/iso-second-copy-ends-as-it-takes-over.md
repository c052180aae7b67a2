# A second copy of `iso20022` could end as it took over

**Found by** CI, in the test that kills five copies at random: "a copy has ended by itself".

**How it showed.** The log kept only the assertion. The code had settled a trade twice the day before, so we took it for a second payment until shown otherwise. Three runs side by side on four busy cores failed 3 times in 9, and each time the copy said `Database already open. Cannot acquire lock`. The six runs that reached the test's end paid and answered everything once.

**Cause.** A copy holds three locks: the state's folder, the inbox, and redb's own on its file. The kernel lets go of a killed process's locks one by one, from the highest descriptor down, and the database often gets a low one that a closed socket has left. A waiting copy that ran in between got both folders, and redb, which cannot wait, refused. An independent test, by a model, found the same: 28 of 100 kills failed with that order of descriptors, and none of 400 with another. Nothing was paid or answered wrongly, but the broker's messages then waited for somebody to start a copy.

**Wrong guesses.** By reading, we suspected a stale `next` of the stream at another gateway ("it is another venue's"), and a conflict that came before the other copy's request could be seen. We had also reasoned that the newest file has the highest descriptor, which would have ruled the true cause out.

**Fix.** `State::open` waits for redb's lock too, and makes a new database on a new file, which a dying copy cannot hold. Taking redb's lock ourselves beforehand would depend on which kind it uses, and that has changed between its versions. The nodes' folders have one lock each.

**Test.** `a_copy_takes_over_from_one_that_has_lost_the_folders_lock_but_not_yet_the_databases` stages that moment. The test with kills is unchanged.

**Cost.** None.
