# Sending only the keys that changed

**The problem.** After each change, every gateway read all keys in force, which is 3 MB at 65,000, and built its map again on the thread that passes payments on. With 60,000 keys, adding more made payments wait 0.6 s.
And one key took 100 ms on an idle venue, because gateways told each other what they knew only on a timer.

| question | chosen | why not the other |
|---|---|---|
| Where do the changes come from? | The registry lists the last 8,192 ids, outside its checkpoints. | The open batch's annex has them too, but a seal empties it, so a gateway would read everything every 2 s. |
| Pushed or asked for? | Asked for, by version. A gateway that is too far behind gets all keys. | A push can be lost, so the question is needed anyway. |
| How do other threads see a change? | The map is 256 shared parts, and a change copies one. | One map is copied whole. A lock would make calls wait for the writer. |
| What drops expired keys? | A full read after every 65,536 changes | Resolvers would have to list expiries as changes. |

A gateway now announces a new version at once, and the call waits for that where it used to poll. The registry also went through all keys at each change, to see whether it ended the venue's last. It now asks first whether that key is the venue's.
Once 65,536 keys have ever been set, each addition still counts those in force.

**Measurements.** The script (`benchmarks/changing-keys.py` of 998d44d5) adds keys from 512 threads of Python, beside `market` at 5,000 a second, on nine cores of a busy machine. We did not run it on the old code.

| the nodes' folders | keys added | the payments' p99 |
|---|---|---|
| on a busy disk | 22,390 in 21 s | 166 ms |
| in memory | 27,258 in 23 s | 28 ms |
| in memory | 65,000 in 52 s | 111 ms |

No payment was refused. The script then floods a gateway with the venue's own key, from 600 connections with 8,000 payments in each call. In those three runs all 24 freezes took at most 513 ms, and all 24 revocations at most 935.
