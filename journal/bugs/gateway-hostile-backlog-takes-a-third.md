# One hostile key could take a third of a busy port, and get honest calls refused

**How it showed.** 199 brokers kept a gateway on one core about 70% busy. Another kept tens of thousands of reads open over HTTP/2. The honest calls waited up to 2 s, and up to 15,400 of 117,000 were refused. 0.3 had served them all, within 130 ms. A flood of new connections did the like, and also got the first calls of honest brokers' new connections shed.

**Cause.** [To be refused in time](promises-overload-gives-no-answer.md), a share with an old backlog borrowed a third of the port, and late newcomers half if they showed keys. Nothing limited how long that lasted, one key was enough, and a backlog needed none.

**Fix.** Each owner has a credit. For its backlog that is 250 ms and then a sixteenth of a thread. Its keys vouch for 200 newcomers, and then for 50 a second. Strangers, feeds and history borrow nothing. A late newcomer is shed only while many owners vouch for the queue. In two runs of each attack no honest call was refused. The longest waits were 0.1 to 1.0 s, on a machine whose speed swung widely; 0.3's were 0.05 to 0.5 s.

**What remains.** Five hostile keys can still take a third together, until they are revoked. And `attack --connections 256 small-bodies`, which fills the port with one key's connections, gets honest calls refused in a quarter to three quarters of runs, as it did in 0.3: mostly dozens of 36,000, and up to 500. Only calls on new connections are refused, explicitly, and there are two causes.

The attacker's connections that have sent nothing yet fill the strangers' room. An honest newcomer from the same address, as on loopback or behind a proxy, is closed among them. Nothing tells two silent connections from one address apart.

From another address that does not happen. But the attacker holds seven eighths of the owners' room, as its dismissed connections stay for 10 to 15 s. Honest newcomers wait behind its own, so their pools grow, and use up the last eighth.
We found this by ruling out the two other reasons for shedding. We first tried sparing late newcomers while one owner fills the port, which changed nothing, as none had been shed for being late.
To close the attacker's connections sooner would break the open calls of an honest broker in the same position, and so turn explicit refusals into no answer. To refuse it sooner would only double the room, at the cost of a large honest pool.
Two tests among [the connections'](../../crates/platform/http-server/src/connections/tests.rs) show the two causes.

**Test.** `a_backlog_that_never_ends_gains_a_broker_a_sixteenth_of_the_time_and_a_stranger_nothing`, `a_newcomer_that_is_late_behind_one_brokers_flood_is_not_marked` and `late_newcomers_get_half_of_the_time_only_if_they_show_the_keys_of_many_owners` among the queue's tests.

**Cost.** A broker that keeps over about 5,000 calls open at a saturated port has some of them refused after their deadline.
