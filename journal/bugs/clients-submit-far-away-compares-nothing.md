# A distant `submit` waited 10 s, and compared no lines

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** From 300 ms away and after eight files, an edit of the latest was paid again.

**Cause.** All samples shared one timeout, took 34 round trips, and were dropped together.

**Fix.** A file's 16 lookups leave at once and have their own timeout. Samples that were read are kept.

**Test.** `a_distant_sender_compares_a_file_with_eight_earlier_ones`.

**Cost.** About ten round trips remain. Archives that are slow but answer can hold a run for 10 s a file.
