# Routing round a broken link

## The problem

The first version judged the leader by one thing: whether its followers heard it. With the leader cut from the gateways alone, no
election came, and the reference cluster refused 634,969 transactions in the 8 s of the cut. If the cut was one way, every node's
`/health` stayed green, because the gateways took the leader's announcements as proof of a working link. Cutting the leader from the
resolvers cost 223 to 328 ms, while they tried one sequencer after another on timeouts of 50 to 300 ms.

## The options

| | what it needs | what goes wrong |
|---|---|---|
| The leader resigns when gateways complain. | a detector, a quorum of gateways, and a backoff | One broken gateway must not depose a leader, so one broken link is never mended. Two gateways with different broken links could depose leaders in turn. |
| Every bundle always goes two ways. | nothing | The leader takes in every byte twice, and gets twice the messages from gateways, to save 20 ms in a rare fault. |
| **Hedge through a follower, and keep that way for as long as it wins.** | one timeout, which may fire needlessly at almost no cost | The first bundles after a cut wait for the timeout. |

We built only the third, and set the others aside by argument.

## How it works

Every sequencer [relays](../crates/roles/sequencer/src/lib.rs) proposals to the leader and acknowledgements back, and feeds the log to
whoever subscribes.

- A [gateway](../crates/roles/gateway/src/proposer.rs) whose commit is 20 ms later than usual sends what is uncommitted again, through
  a follower, and the next time to the leader too. The acknowledgement says which copy arrived first. While that is the relayed one, new bundles go both
  ways. When the direct link heals it wins again, being shorter, and the relay lapses. Nothing ever decides that a link is down or up.
- A [resolver](../crates/roles/resolver/src/subscription.rs) does the same with a second subscription, when any sequencer has said that
  it holds entries which have not come.
- A gateway [believes only answers](../crates/roles/gateway/src/sequencers.rs) to its own pings, so a cut in either direction shows.
  Each answer says whom that sequencer is waiting for, and the error that a broker gets repeats it.

For a second copy to be free, the [leader](../crates/roles/sequencer/src/leadership.rs) now appends each channel's bundles once and in
order. Before, it appended whatever came, and left it to the log's readers to drop repeats and bundles out of turn. They still do, as a
new leader cannot know what the last one appended.

## What it made needless

| gone | why it existed | what covers it now |
|---|---|---|
| the gateway's gap retry | A later bundle could be committed before an earlier one. | The leader appends in order. |
| the gateway's search for bundles committed out of turn | The same. | The same: one number acknowledges all before it. |
| gateways comparing their distances with each other | A gateway with slow links had to send its clients away. | It tells them its round trip to the leader, and the client adds that to the round trips that it [compared already](retired/a-gateway-that-lags.md). |
| the resolver's rotation through the sequencers, with its detour and two timeouts | The leader might not reach it. | The second subscription. |
| the leader comparing its fsyncs with its followers' | A slow disk held up every commit. | At first, the one detector of a slow leader, which [a ranking](../crates/platform/replicated-log/src/ranking.rs) has since replaced. Now [the leader does not wait for its disk](faster-failover.md#the-leaders-disk-again). |

Two detectors of slowness stay, each with tests that fail without it: the followers' of a slow leader, and the client's of a slow
gateway. Doing the work twice does not replace either. Two leaders would be another protocol. A client that sent every late request to
a second gateway would double the load just when all results are late, which is under overload.

**A wrong guess.** We expected the disk's test to pass as soon as its detector was removed, and it failed. Pings were due every 53.5 ms, a
figure chosen so as not to keep in step with whatever throttles a leader. But nothing woke a follower for them, so they went out on its
next turn, which came with the leader's next message: perfectly in step, and always answered at once. They now have their own alarm.

## The matrix

    cargo test -p keelhaul-sim-cluster --test partial_failures -- --include-ignored --nocapture

This cuts every link of a cluster of 20 nodes, and every node from every role, each way and both: 1,050 cuts, each for 4.5 s under load.
Its clients stay with their gateway whatever happens. The times are **simulated**, with a round trip of 2 ms and no time for work, so
they show the protocol's own delays, at commit `048c334`.

| cut | longest wait |
|---|---|
| none, or any not named below | under 10 ms |
| a resolver from all sequencers | 22 ms |
| the leader from a gateway, or from all | 32 ms |
| the leader from all resolvers | 30 ms |
| the leader from all its followers | 74 ms |
| a gateway from all sequencers, or from all resolvers | It cannot serve. Its pings say so within 100 ms, and `/health` and its errors say what it lacks. |

Settlement went on through every cut, and no node reported ill health but those at the ends of the cut. The first run found one lie: a gateway that heard the
resolvers but could not send to them stayed healthy while all its reads failed. Results come unasked, so only a read proves that direction, and
an idle gateway now makes one.

[The failover entry](faster-failover.md) has the same faults on real machines.
