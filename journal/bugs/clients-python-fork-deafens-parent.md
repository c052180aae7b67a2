# A forked child's exit left its parent deaf

**How it showed.** After a child had called `sys.exit`, the parent's payments timed out on every pooled connection.

**Cause.** The child's interpreter closed the connections that it had inherited, which took their sockets out of the epoll instance that both shared.

**Fix.** The blocking client's loop uses `poll`, which keeps nothing in the kernel.

**Test.** [`test_client.py`](../../clients/python/tests/test_client.py), `test_a_fork_that_exits_leaves_its_parent_the_connection`.

**Cost.** Each wait takes time in proportion to the open connections. We did not measure it.
