# Reads under overload

## The problem

Reads made an overload worse, in two ways. A profile of `national` at 998d44d5 showed both.

- A gateway repeated any read that had no answer after 20 ms, to each resolver in turn. A read that only waited for its broker's share of the time was therefore served by both, and each gateway sent 20,000 messages a second.
- Results and answers shared one TCP connection and one queue of 16 MiB. At 200,000 transactions a second the `delivery` stage averaged 89 ms, and a resolver dropped 14,665 messages at that limit.

## When a read is sent again

A gateway cannot tell a busy resolver from a deaf one by its other messages: results and progress come unasked, so they keep coming over a link that is cut the other way.

| option | for and against |
|---|---|
| a longer hedge, such as 200 ms | Every failover of a read takes ten times as long, and the storm only begins later. |
| acknowledge each read once | A lost answer, or a read that the resolver drops for lack of room, is never asked for again. |
| list every queued id, periodically | It is exact, but 80,000 queued reads make 700 KB each time, just when there is no time. |
| **list each reader's lowest and highest id, every 8 ms** | Its size goes with the number of readers. An id between the two may have been lost, so even a queued read is repeated every 500 ms. |

Only the last was built. The notice also says how far the resolver has executed, so a read of a later state still goes to the other resolver after 20 ms.
None is sent while a request is half executed, as the other resolver may be through its rules. A read that is answered within 8 ms causes no notice at all.
The first version told clerks too, as they read through the same service. The table of permissions forbids that, and the simulation with clerks found it.

## Results that wait behind an answer

| option | for and against |
|---|---|
| two queues on one connection, with large answers cut into pieces | The kernels' buffers at both ends hold megabytes that nothing can overtake. |
| a second connection for answers of over 64 KiB | Many middling answers still queue ahead of results, and the first large one waits for a handshake. |
| **a second connection for all reads, answers and notices** | One more connection for each gateway and resolver, and one more write in a turn that sends both kinds. |

A gateway that has just started used to open its link to a resolver by its first read, and so heard progress at once. With reads on another link it would have waited for the resolver's next dial, up to 200 ms. So a read opens both.

By the timers, a read that waits for half a second was sent seven times to two resolvers, and is now sent once. In the test of the links, results that follow an answer of 12 MiB now arrive before it, and those that follow one of 20 MiB are not dropped.
Neither change has been timed in a whole venue.
