# A guided build

## The problem

The burst is short of cores, and no function takes much of the time. A flat profile is where a compiler that knows the branches helps most, and an earlier trial had saved 8 µs of 140 on `market`.

## How it is built

[tools/build-guided](../tools/build-guided) builds a program that counts its branches, trains it, and builds again. Three things were not obvious:

- **Nodes never write a profile,** as they are killed or leave by `_exit`. With `%c` in the file's name and `-runtime-counter-relocation`, the counters are a mapped file, and the product needs no change. The targets of indirect calls cannot be counted so.
- **Code that the training misses is compiled for size.** `-pgso=false` stops that, and the training includes nodes that return, plain calls and `--check`. Calls in such code are still inlined less. We did not time a recovery or an audit with it.
- The training's rates are shares of the capacity that it finds, so that it suits any machine.

It trains on `depository` and `close` with 300,000 accounts.

## What it gains

aaf7d2d3's code, in turn on a quiet virtual machine of 32 AMD EPYC cores, with the plain build's load. `national` had 30,000,000 accounts, 12 s at 300,000 a second, and seeds 910101 to 910103.
It was not trained on, but it shares most of its code with `depository`. The cash transfers are `peers.py`'s, at 1,000,000 a second.

| | all nodes, µs | archives | the rest | median, ms | p99 | stolen, s | cash transfers' p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| plain | 71.3 | 21.6 | 49.7 | 117 | 393 | 16.5 | 315 |
| guided | 64.4 | 15.4 | 49.0 | 30 | 151 | 6.3 | 165 |
| plain | 69.1 | 18.5 | 50.6 | 31 | 114 | 1.7 | 103 |
| guided | 67.3 | 17.8 | 49.5 | 29 | 82 | 4.0 | 129 |
| plain | 68.7 | 16.6 | 52.1 | 30 | 141 | 0.8 | 79 |
| guided | 65.6 | 16.5 | 49.1 | 42 | 143 | 16.2 | 183 |

**It saves 3.5 µs of 69, by the medians,** and the ranges do not overlap. The archives' share is noisy, and the rest gains 1.5 µs. The latency follows the stolen time, and shows no gain.
We had hoped for a tenth. Our guess is that the time goes to the kernel, to cache misses, to compiled rules and to hashing, none of which the compiler's layout touches.

## Why it is not the default

The build took 12 minutes, where the plain one beside it took 4. It has to run venues and kill their nodes, which a package's or a container's build should not depend on.
Each training gives another program, and none is the one that the tests ran. That is too much for a twentieth. **Every published figure is of the plain release build.**
