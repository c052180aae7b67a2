# `resume` admitted a copy of a left-out ledger, despite its record

**Found by** an independent test of [the first fix](log-hung-left-out-ledger-takes-back-final-entries.md), by a model.

**How it showed.** A `resume` has A and C go on while B hangs. C stops, A loses its disk, B wakes, and A copies B. A second `resume --confirm` took the final height from 8 back to 1 in two ways.

1. C was brought back, and answered the operator but not its peers.
2. The first `resume` had been interrupted after its orders, and B found the new term's first entry in its sockets.

**Cause.** The record was compared with the best log that answered. But an order does not say which log to reach, so A and B elected a leader without C. And the note of an interrupted run took any later term for proof of the new roster.

**Fix.** The record is compared with each disk that an order would admit. One that was filled, or has copied, only to before the record gets no order, and counts as silent. A majority held the recorded entry, so the whole disks that lack it are a minority, whoever reaches whom. B and C go on, and A joins them as any empty disk does. The check of the best log is deleted.
After an interrupted run, a copy whose roster awaits a ledger that was left out must have both a later term and a later roster.
A survey now also says where a disk was filled and which entry carries its roster. Replicas act and talk to each other as before.

**Not chosen,** by reasoning.

- To order A to go on without B. The order makes A's disk whole for good, and a restart forgets the rest of it.
- To refuse if most logs are old. That also refuses [copied folders](log-resume-refuses-after-ledgers-were-copied.md).

**Tests.** `old_logs_elect_nobody_while_the_later_one_answers_only_the_operator` and `a_replica_that_heard_of_the_new_term_but_not_of_the_new_roster_admits_no_empty_one`, in resumptions.rs.

**Cost.** A disk that was filled from B does not count towards a majority even once it has copied C, so B must run too. While C is cut off, `resume` waits 30 s for a leader and fails. The ledgers go on when the cut ends.

**A wrong first version** went by the roster that A had when it was surveyed. After an interrupted run, A could be filled from B, copy part of C, and then count as whole without C. `a_disk_filled_from_a_left_out_replica_is_no_substitute_for_the_later_log_that_it_then_copied` showed that.
