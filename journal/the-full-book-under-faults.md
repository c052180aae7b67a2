# The full book under faults

## The question

At `aaf7d2d3`, a book of 200,000,000 accounts lost nothing through power cuts and overload. But it stopped for slow disks and for a refill of all archives, a resolver that reloaded took twice its memory, and one that woke was healthy while far behind.
Those were fixed and tested on one machine, with books a seventh as large or less. The resolver, the executors and the archives have also been made cheaper since.

So we ask: **at 200,000 a second on the full book, does any fault of a minority still stop the venue or get a request refused, and does every answer equal serial execution?**
The faults are slow disks, emptied archives, a paused resolver, a site that is lost and returns, and power cuts.

One machine cannot answer. It lacks the memory for two resolvers, the executors, a referee and a checker of that book, its nodes share one disk, and it cannot drop unsynced writes.
Its resolver also seldom has the free cores on which it decides to split the book. About 160 cores are the least that give each role of three sites its own machines.
