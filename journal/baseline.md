# The baseline

*This is the starting point against which version 0.1 was tuned. Version 0.2 is compared with version 0.1, commit `84378d3`, in [Performance](retired/performance-of-0.2.md).*

The first commit at which the cluster and settlement both worked from start to finish is
`690c31417b73eee51fbf0fdcb06101ef823e123d`. Older pages call it "the baseline". Nothing had been tuned.

Its first figures, on the reference cluster ([the first measurements](first-measurements.md)), one run each, not checked against `replay`:

| workload | offered | confirmed | p50 | p99 | longest |
|---|---|---|---|---|---|
| `close`, 15 s each | 40,000 and then 80,000 | all | 18.6 ms | 36.6 ms | 86 ms |
| `heavy`, 12 s | 80,000 | all | 24.6 ms | 46.6 ms | 77 ms |
| `heavy`, 12 s | 250,000 | all | 36.4 ms | 79.4 ms | 100 ms |
| `plain`, 12 s | 1,000,000 | 840,139 a second | 106 ms | missed | |

So the design met the main target before any tuning, and the later work did not visibly improve that number: it was still 36 to 39 ms in version 0.1,
though measured while the shared machines were noisier. What it bought was capacity, conflicts in groups, and behaviour under faults.
The two are compared alternately, three runs each, in [benchmarks/results/first-version/one-machine.txt](../benchmarks/results/first-version/one-machine.txt).
