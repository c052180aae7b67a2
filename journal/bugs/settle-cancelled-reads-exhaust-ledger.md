# A stranger's cancelled reads took the ledger's replicas to gigabytes

**How it showed.** Somebody with no key asked for pages of entries, and cancelled each request at once. The replicas' memory grew without bound.

**Cause.** The permit that limits the public to eight requests belonged to the request. Cancelling it freed the permit, while the read stayed queued and was served.

**Fix.** The permit goes with the work, and is freed when the replica answers or drops it. The gateways' permits already did that.

**Test.** `a_request_that_is_given_up_counts_against_the_public_until_its_work_is_done`, in [http.rs](../../crates/ledger/base-ledger/tests/http.rs).

**Cost.** None.
