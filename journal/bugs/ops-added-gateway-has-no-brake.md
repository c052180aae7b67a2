# A gateway that was added had no brake, and filled the sequencers' disks

**How it showed.** A third gateway joined a running venue, and was healthy. It said that `final` was 0. With the store away it took transactions until every sequencer's disk was full, and the venue stayed down after the store came back.

**Cause.** `Node::reconfigure` did nothing by default. Posters, executors and the watch on each disk kept the nodes that they had started with. And a write that finds no room waits for it, so a full sequencer never came to prune.

**Fix.** Every node must now implement `reconfigure`, and the watch on a disk keeps no list. Under a quarter of its reserve, a sequencer or an archive takes in nothing more and only prunes, whatever the gateways do.
At first an archive only stopped asking for blocks, though each answer brought the next request, and its lag then began a refill. Now it drops the blocks, and begins no refill or checkpoint without room.
It still looked at its disk only ten times a second, so once it had pruned a little, the blocks that it had missed could fill a small disk at one go. Now it counts each block against the room that it last saw.
And such a sequencer still answered `resume`, which then told its peers to go on waiting for it. Now it is silent there too.

**Test.** In [`upkeep.rs`](../../crates/testing/sim-cluster/src/run/tests/upkeep.rs): `a_gateway_that_is_added_hears_the_posters_and_brakes_for_full_disks`, `a_resolver_that_is_added_hears_the_executors`, `disks_that_fill_without_any_brake_are_pruned_when_the_store_is_back`,
`archives_that_fill_without_any_brake_are_pruned_when_settlement_is_back` and `a_cold_start_can_be_resumed_without_a_sequencer_whose_disk_is_exhausted`.

**Cost.** A sequencer or archive drops out with up to 256 MiB still free, where it used to go on to the last byte. A cold start then needs `resume`. An archive that is under its reserve does not refill for mere lag.

**A fault in the test.** The test of the sequencers' disks later failed with "the disks never filled". Strikes and the slower lease were suspected, but the sequencers had done as they should. The test waited for 2 MiB free (2,097,152 bytes), as if the disk had 32 MiB.
It has 32 MiB more than it already holds, 33,604,527 bytes in that run, so a sequencer stops at 2,100,282. It looks ten times a second, and so usually overshoots by up to four entries of 64 KB, which hid the difference. This time it looked at 2,099,859, between the two.
The test now takes the mark from the disk's size, and checks that every sequencer keeps room, where it checked only the first.
