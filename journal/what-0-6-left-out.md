# What 0.6 left out, and why

## The manual

The aim was 45 pages and 35,000 words, from 114 and 79,000. It has 56 pages and 64,000 words.

| part | what was done | words saved |
|---|---|--:|
| the guides | [rewritten by task](a-manual-of-tasks.md), and [read again](a-newcomer-to-0-6.md) for lost facts | about 4,500 |
| the internals | Twelve READMEs now stand beside their code. **That text was moved, and not cut.** | about 10,000 |
| the reference | pages were joined | none |

We had guessed that half of the text was repetition. It was mostly limits, formats and steps, none of which may be lost. The reference alone defines results and bytes in 19,000 words. A much shorter manual needs a product with fewer mechanisms.

## The design review's rest

| proposal | why not |
|---|---|
| one fair queue in place of three | They share a name, and not a discipline. The port's orders by virtual finishing time and serves the overdue. Admission's orders by class and by arrival. The dry runs' is 30 lines. One type would need all three as options. |
| `prometheus-client` | The page is 70 lines, and the same series also fill the status, filtered for each broker. |
| `aws-sigv4` | It would replace about 50 lines that run only after S3 has refused the machine's clock, and that this release did not touch. |
| folding `speculation` and `environment` into other crates, and a program of its own for `bench` | There was no time. |
| deleting `resolver.reads` and `reruns` | 0.5's manual lists them, and an unknown setting is refused, so users would lose and not gain. |

No role steers by a metric any more.

## Speed

[The idle class for background threads](surges-of-rules.md#what-was-tried) was the largest gain that we measured for the burst. It needs a supervising thread, and came too late to be tested under faults. It is the first thing to try next.
Then come `chain` and `storm`, whose [loss of an eighth](the-figures-of-0.6.md) repeats in every pair and has no known cause. Both run on the ordered thread with a whole book, so bisect with `benchmarks/steps.py`.
