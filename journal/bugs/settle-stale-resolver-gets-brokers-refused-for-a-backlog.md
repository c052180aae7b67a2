# A resolver that hears no archive gets brokers refused for a backlog

**Found by** an independent test of recovery and settlement, by a model.

**How it shows.** One gateway and one resolver cannot hear the archives, which settle as ever. The true backlog is 12,000 of 200,000 bytes, and that gateway shows 162,000 and refuses with `settlement_backlog`.

**Cause.** A resolver that hears no archive only adds to its last figure. A gateway that hears none believes whichever resolver spoke last, though the other's figure is fresh.

**Still open.** Nothing was built. A resolver's figure can only err upwards for being stale, so `ClusterView::on_progress` should keep one for each resolver, and take the least of those that are recent and level with the log.

**Test.** [The script](../../tests/known-bugs/settle-stale-resolver-gets-brokers-refused-for-a-backlog.py) is expected to fail.
