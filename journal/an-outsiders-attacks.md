# An outsider's attacks

The [shares](retired/brokers-shares.md) had only met attacks by their own authors. So a model that wrote none of Keelhaul read the defences, and added eight
attacks to `keelhaul attack`. Five of them let one broker's key stall everybody, and two of those stopped the venue.

## Where to look

The first attacks were about rules, and admission measures rules carefully. Everything else it *assumes* to be cheap: a transaction that calls no
rule, the decoding of a message, a call that never reaches the log. So the search was for work that is priced as nothing and is not.

`bench` asks for no legs, log or statement, so it cannot see harm to those. The new attacks therefore also time an honest *back office* that does.

## What the others saw

    keelhaul attack --seconds 6 none authorities -- --workload=close --accounts=100000

The honest brokers send 2,000 transactions a second, and there is one attacker. The whole cluster ran on one shared machine with a load average of
50 to 300, and its data was in memory. Without an attack, just before each run, the p99 was 4 to 28 ms. Each figure is one run, the old ones of a release
build and the new ones of a development build, so only large differences mean anything. [The raw results](../benchmarks/results/outsiders-attacks) have every run.

| attack | before | after |
|---|---|---|
| `empty-submissions`: 32 sessions at each gateway, each with a message of 160,000 empty submissions | waits of 10 s, 3,413 missed, **15 GiB** on each gateway. A remedy of the venue's failed for 30 s. | p99 14 ms, 1.4 GiB |
| `authorities`: one account gives 64,000, and then the first is taken and given in turn | waits of 10 s, 7,067 missed. A remedy took 2.4 s. | p99 103 ms, none missed. It was 311 ms during a build. |
| `empty-parts`: 128 calls at each gateway, each with 160,000 empty transactions | p99 5.5 s, 6 GiB | p99 20 ms, 0.9 GiB |
| `small-bodies`: 512 bodies at each gateway, just small enough to be parsed on the spot | p99 672 ms | p99 23 ms |
| `scatter`: failing groups that name random accounts | legs took 4.4 s, a page of the log 3.2 s | 0.11 and 0.30 s, but a statement took 0.9 s |
| `out-of-order`: large requests that are never sequenced | p99 53 ms, but 200 MiB on an archive in 6 s, against no share | They now count against the share of state, and were refused from about 260 MiB on. |
| `replay`: feeds, pages and statements of its own large groups | p99 100 ms; the back office up to 0.6 s | p99 78 ms; up to 0.3 s |
| `snapshots`: 512 keyless requests at each gateway | p99 9 ms; the back office up to 0.12 s | nothing was changed |

## The fixes

- **Authorities** were a sorted list for each account, so a change at its front moved megabytes on the resolver's thread. They are now one ordered map.
- **Turns.** A message of 320 KB takes milliseconds to decode, and a broker may have hundreds open. Smaller limits would only move the attack to the next size.
  So each step of a broker's calls now waits for one of its turns, of which it has a quarter as many as the gateway has threads. Five brokers still filled
  all the threads, so those that have lately used much time share half. With five, that took `small-bodies` from a p99 of 248 ms to 103.
- **Queued calls.** An empty submission passes no admission, and sessions could put millions ahead of everybody's calls to the gateway's own thread. A broker may now have 2,048 there.
- **Memory.** A request's body was counted, but not what it grew to while it waited to be checked. Now both are.
- **Stray accounts.** To show an entry, a gateway must know who carries each account that it names, and it read a page of 64 for each unknown one.
  Asking for them singly is 64 times less work, and *did not help*: legs still took 4.4 s, since the attacker named three million a second.
  Now the gateway asks once where accounts are open at all.

## What remained open

This was the state then. Brokers' and strangers' processor time and bandwidth [have since been given shares](retired/brokers-shares.md#a-gateways-threads-and-bandwidth), and that entry has these attacks on separate machines.

Measured:

- **Five brokers together** with `empty-parts` still caused a p99 of 1.9 s (3.2 s before they shared half of the threads), with a median of 7 ms and 2.6 GiB on a gateway.
  The cause of that stall was not found, and a second run on a quieter machine had a p99 of 75 ms. With `small-bodies` the back office waited up to 2.4 s. It runs in the attackers' process and opens its
  connections amid their thousands, so that figure may be the attack's own.
- **Feeds, legs and statements have no share.** They lag behind any flood of transactions. Under the plain `flood`, of 600,000 a second, legs took 0.7 s.
- **At 80,000 a second this machine could not tell.** Honest brokers were refused in one of two runs of `empty-submissions` (259,566 times), in the one of
  `empty-parts`, and not under `authorities`. But they were also refused in three of six runs with no attack and only the back office, in three of six beside a single broker
  who asked for legs, its log or statements, and in one of seven with nothing beside them. So following the log may cost the others more than it should. That needs a quiet cluster.

From reading only:

- **Only the time of rules is measured.** Another slow operation like that on authorities would again count as cheap, and its broker would never be found to overrun.
- **A rule can frame its callers.** An overrun is charged to the broker who called. If a hostile rule turns slow for everybody, say when its author's balance changes, each
  honest broker who trades that asset has a first strike, and is then refused calls to *all* rules.
- **`/metrics` names the heaviest brokers** and their usage, to anybody who can reach it.
- Strangers' processor time is not rationed, and a flood of TLS handshakes was not tried.

Reading the handlers for statements, the feed, lookups by reference, records and legs showed no way to see or take what is another broker's.
None of these attacks was run on separate machines.
