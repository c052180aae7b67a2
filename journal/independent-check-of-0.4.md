# The independent check of version 0.4

[The promises](../tests/black-box/promises.md) says what holds now.

**The checks ran on one build of `a13581b1`, on one machine. They found no lost transaction, fork or wrong result, but seven of their 206 runs failed.** They did not provoke most of the known issues, which left 29 promises broken.
Separate machines were not tried for 0.4.

| [the runs](../benchmarks/results/independent-check/a13581b1.txt) | outcome |
|---|---|
| operator, 103 scenarios | 100 were kept, the two that show known limits showed them, and one **failed** by a mistake of its own. |
| customer, three kinds of run | `usual` and `rough` were kept. `pools` **failed** with two seeds of three. |
| black box, 27 scenarios | 25 were kept, the two long ones among them, and two **failed**. So did a second run of `bucket`, on cores that were full. |
| reproductions of 0.3's bugs, 69 scripts | 68 no longer show, and one **shows**. |
| 80,000 a second, through single faults | Kept: nothing was refused, and no wait was over 79 ms. |

- In `pools`, a gateway with one core refused 19 and 39 honest calls as `overloaded`, each time after a pause of just under 250 ms. All were taken when they were sent again.
- On full cores, `bucket` had six of 170,627 calls answered after over 5 s, and `overload` six of 164,425.
- In the reproduction that shows, an overload of plain gRPC calls, every call was answered, but the p99 was 6.1 s. In one that does not judge waits, calls over HTTP/1.1 waited for up to 9.2 s.
- In `limits`, one call was refused although its broker had memory left. The gateway had probably not yet freed another's, which [the API](../docs/reference/api.md#limits) allows. It did not happen again by itself, but it does if the other's hang-up is put off by 200 ms. [The scenario](../tests/black-box/shares.go) now waits for that memory, for at most a second.
- `store_put_back_while_it_runs` could not copy the store over folders that the archives had just made. With that allowed, it was kept.

Such failures come and go. The record also has a smaller pass on `3e94e740`, which kept `bucket`, `overload` and the overload of gRPC. But `pools` failed with the other seed, and refusals outlasted an overload of HTTP/1.1 by 5 s.
[On a busy machine](../benchmarks/results/independent-check/72fda92a.txt), an earlier build refused tens of thousands of calls in `pools`, and nothing has been done that would cure that.

Earlier runs are in [the same folder](../benchmarks/results/independent-check). [Some](../benchmarks/results/independent-check/82ea32ef.txt) have other seeds and one long scenario, and [some](../benchmarks/results/independent-check/439d2ade.txt) show that most of the newest scenarios fail against 0.3.
