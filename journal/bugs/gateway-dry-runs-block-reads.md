# One key's dry runs stopped all reads at a gateway, and the key could not be revoked there

**How it showed.** A broker used up its share of the resolvers' time at one gateway, and sent four large dry runs to another. Every query there failed, and so did the venue's attempt to revoke the key.

**Cause.** A resolver has room for so much of each gateway's waiting reads, and dropped whatever came last. The dry runs waited for their broker's share, and filled that room. Revoking a key begins with a read.
The gateway's own table of open queries was first come, first served too.

**Fix.** A resolver that has no room drops the reads of the broker who has most. The venue's reads are not dropped when brokers have used up a gateway's time.
At the gateway, a broker may have an eighth of the open queries, or two of the largest dry runs, and the venue has room of its own.

**Test.** `dry_runs_that_fill_a_gateways_room_make_way_for_others_reads` and `the_venue_is_answered_when_brokers_have_used_up_a_gateways_time`, in [read_service.rs](../../crates/roles/resolver/src/read_service.rs),
and `a_broker_whose_dry_runs_wait_at_the_resolvers_leaves_room_for_others_reads`, in [shares.rs](../../crates/roles/gateway/tests/gateway/shares.rs).

**Cost.** A broker's dry runs beyond that share are refused as `overloaded`.
