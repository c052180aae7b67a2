# Bugs that the tests found

## In the replicated log

None of these lost or changed an entry.

- **A resignation overtaken.** A leader that could not hear resigned, but its last append arrived afterwards and
  renewed its followers' loyalty: failover took 210 ms, not 110. Found by `a_leader_that_cannot_hear_is_replaced`.
  Followers now remember which term was resigned.
- **Endless courtesy.** Two replicas stood at the same instant, and each withdrew for the other, for ever.
  Found by storm 6744. The lower id now goes on.
- **A hole that nobody saw.** A header was lost among a file's pruned entries, which hid the live ones after it
  without marking them for repair. Found by storm 4406. The file is now begun afresh at the pruned point.
- **A leader that blamed its own disk.** When all disks slowed together, it compared its last five fsyncs with
  followers' figures that were one older, and resigned. Found by `commit_latency` on real disks. Followers now
  report their slowest.
