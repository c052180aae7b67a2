# How the base ledger keeps time

## The problem

The ledger must take one entry a slot, with a slot of latency, and may rewrite its last two entries. Taken literally, the last
two entries of a venue that falls quiet would never become final, and the audit would never see them.

## The options

These were weighed on paper. Only the second was built.

1. **Filler entries in idle slots**, as a real chain has other users. But an append names its height and parent, so every filler
   makes an append that is on its way stale, and an idle chain grows by 7,200 entries a day that every reader must walk.
2. **Depth counted in slots.** An entry is final once two later slots have begun, full or empty. An idle chain stays as it is.
   The slot only grows, so no series of rewrites can take finality back, which depth counted in entries would have had to guard against.

The price of the second is that a rewrite demanded of a quiet chain finds nothing to take, and says so.

## Who answers

A follower could answer reads from its own log, since what is committed is true. But it would have to know how far behind it is,
which a replica with an old disk cannot. So followers pass every request to the leader. The leader has one command in the log at a
time, and judges each request first: when two posters offer the same height, only one payload reaches the disk.

At first a forwarded request waited 2 s whatever happened. With three real replicas at 300 ms slots, a client that asked each in
turn went without an answer for 2.05 s after each of three kills, though a new leader is elected much sooner. Now the request is given up
together with the leader. The same run then gave 0.28 to 0.32 s, on a busy shared machine.

## The notice board

Anyone may post, and nobody pays. A quota for each slot would bound the board but let one flooder use it up for ever, and a quota
for each address means nothing behind a proxy or on loopback. So the price is work, and doubles with each note of a slot after the
eighth. In the test, 10,000 notes sent without work in one slot leave fewer than 30 on the board.
