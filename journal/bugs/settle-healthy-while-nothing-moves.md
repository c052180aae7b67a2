# Every node is healthy while settlement stands still

**Found by** independent tests of execution, settlement and the store, by models.

**How it showed.** In several unrelated bugs, `anchored`, `final`, `backed_up` or `stored` stood still, and every node answered 200 at `/health`. The alert on settlement stayed silent as long as any entry became final, even one without a header or a body.

**Cause.** Health was a list of known causes, and nothing looked at the results.

**Fix.** One timer, `Stall`, watches each stage. An archive is unhealthy once `backed_up`, `anchored` or `stored` has stood short of what it holds for 10 slots and at least 30 s. A poster is once `final` has stood short of `anchored` for as long.
Bytes of a body that become final count as progress, or one large batch would raise the alarm. The alert on settlement also fires on these timers.

The gateways know all four stages, but a load balancer would drop every one of them, and so stop trading too.

**Tests.** `an_archive_is_unhealthy_while_a_stage_stands_still_with_work_waiting`, in `crates/roles/archive/tests/archive/stored.rs`, and `a_poster_is_unhealthy_while_too_few_mirrors_keep_anchored_batches_from_becoming_final`, in `crates/ledger/audit/tests/settlement/mirrors/mod.rs`.

**Cost.** A long outage of the store or the ledger now makes every archive unhealthy. The timers start again with the process, so a restarted node is healthy until they run out.
