# Stages fell back while archives started

**Found by** two independent tests, of a record of clients' requests and of the operator's tools, by models.

**How it showed.** After all archives had lost their disks, a restarted gateway's `final` fell from 24,505 to 12,505. After an upgrade from 0.5, `published` fell to `final`.
`stored` fell to 0 without `store_unknown` when the archives restarted, and `backed_up` whenever any one did, for the whole of a refill.

**Cause.** A figure that had not been read yet was 0. A gateway guessed from other fields whether that was meant, and it took having heard every archive for knowing the stages.
That last rule was there for a false entry, behind which the archives' reports stay short for ever. One flag, `is_partial`, stood both for that and for "not compared yet".

**Fix.** `in_store`, `backed_up` and `backlog_bytes` are options in an archive's status, and a report's revision is one too. A report says whether it is whole, behind or refuted, with what the ledger claims.
[One module](../../crates/roles/gateway/src/reached.rs) makes the stages of those. This deleted the table of first reports, the guess at who is informed, a second comparison with the ledger, and the backlog of 1 byte that meant "unknown". The file `vouched` has the same bytes as before.

| for `backed_up` | verdict |
|---|---|
| Leave out an archive that has no figure | It would then not be what *every* running archive has seen, and one with the wrong store would not show. |
| Keep that archive's last figure | It stands still for a whole refill. |
| Never let it fall | It would be false after a move to an empty store. |
| **What all have seen in the store, as far as one has confirmed it. It falls only if an archive finds less than it did.** | Chosen. |

**Cost.** A gateway that starts with all the archives shows no `published` or `final` until one has compressed the segment again, unless their disks cover all that the ledger claims. It serves the public no bodies meanwhile. It shows `anchored`, and auditors get theirs.

**Tests.** Those in that module, and `no_stage_falls_while_all_archives_refill_beside_a_gateway_that_runs_on_or_restarts` on real processes. `one_archive_without_the_store_writes_nothing_and_holds_up_nothing_but_the_status_shows_it` required the fall to 0, and now requires that the figure stands still.
