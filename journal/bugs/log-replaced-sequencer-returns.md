# A replaced sequencer came back, and both voted

**How it showed.** A sequencer was replaced under the same host name, and the old machine booted. Both were healthy. The network then split with one on each side, and a sequence number was acknowledged for two payments.

**Cause.** [The argument for restarts](../restarting-without-trusting-the-disk.md) assumed one life at a time, and nothing enforced that. Keys cannot, since both machines may have the same file, or a peer's may be stale.

**Fix.** [Lives are ordered](../../crates/platform/replicated-log/src/lives.rs), for the ledgers too. Each replica saves the newest that it knows of every replica, before it promises anything. It sends that list with every message,
and ignores older lives. A life joins by a census, which every peer has answered, or by a marker, which a majority holds without it. Whoever holds the marker has the list of the leader that made it. So every later majority has
a member that ignores the older life. One that learns that it is outlived withdraws, and recovers as a newer life, at most once in 1.2 s.

A ledger's leader also has a majority confirm it before each read. Those messages are not the log's, so at first an older life could confirm a deposed leader, which then showed an old head. Now they name their sender's life too.

That is safe, but two such processes would unseat each other for ever. So [the links](../../crates/platform/runtime/src/links/mod.rs) choose too, for every role. A caller is turned away while another process
is connected under its name, and the node dials that name's address, to believe whoever answers there.

An old machine's disk counts as an old disk, of which there may still be only a minority at once, and on which `resume` must not be confirmed.

**Test.** [twins.rs](../../crates/platform/replicated-log/tests/log/twins.rs), beginning with `only_the_side_with_the_newer_life_commits_and_the_older_recovers_once_that_is_gone`, and
`of_two_processes_with_one_file_only_the_one_at_the_address_is_linked_whichever_came_first` in [the links' tests](../../crates/platform/runtime/tests/links.rs). The simulation deals the fault as a kind of partition, and 16 of its 200 seeds catch the planted bug `count-an-older-life`.
The ledger's reads have `a_deposed_leader_is_not_confirmed_by_a_life_that_was_outlived`, in [its tests](../../crates/ledger/base-ledger/tests/replicas.rs).
[The model](../../tests/log-model/src/lives.rs) holds with the rule. It forks if older lives count, and also if a replica knows only of the lives that have spoken to it.

**Cost.** Each message between replicas grows by about 12 bytes for each replica and 11 more. When a replica starts, each of its peers waits for one more fsync, the leader too. After a machine has lost power, its first call to a
peer may be turned away, until that has dialed it. The replicas' messages have a new format, and the head of a log has more records.
