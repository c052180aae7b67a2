# `submit` refused a file, and applied hundreds of its lines

**Found by** an independent test of the clients, by a model.

**How it showed.** Two files began under one name. The later got `stream_conflict`, yet 320 of its lines were applied.

**Cause.** Six requests were under way. The first conflicted, and the numbers of the second happened to be next.

**Fix.** A request, or a piece of one, waits for the results of the one before. To make up for that, requests grow to 8,000 lines, and are cut by bytes too.

**Test.** `no_line_is_applied_of_a_file_that_is_refused_for_differing_from_its_streams`.

**Cost.** See [the design](../deciding-that-a-file-is-new.md#what-it-costs).

**What failed, and what is left.** To send only the first request alone would pass that test, but not two files that part ways later.
