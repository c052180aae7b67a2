# Faster failover

## A sequencer that wakes from a pause

The first run on real machines paused the leader for 2 s, twice. Losing it cost 155 and 142 ms. Its *return* cost 618 ms the first time, and
1,885 refusals the second. The logs showed four elections in 0.4 s: whoever led fell silent within 100 ms. A follower's return did the same.

A replica that wakes has some two hundred heartbeats to answer. For every answer, the Raft library takes up probing again, and a probe carried as
many entries as fit in a message. So the leader spent its turn encoding the same 512 KiB over and over, overflowed the link's queue, lost appends,
and began again. The simulation gives a turn no cost and a link no limit, so no test of waits could see it. Counting bytes does:
`a_follower_that_wakes_is_sent_what_it_missed_about_once` saw 17,857,095 bytes sent for 84,080 missed.

Now a follower answers only the last of a turn's heartbeats, a probe holds one entry, at most four large appends are in flight, and a turn reads at
most 2 MiB for followers. The first version had the same flaw, which may be why a site's return cost it more than the site's loss.
