# A repeat needs a majority, and a pipe holds results back

**Found by** an independent test of the clients' fixes, by a model. Both came with those fixes, and both are smaller than what the fixes ended, so those stay.

- Below level 4, a request with a late `set_date` has its level read before the gateway looks for a repeat. Without a majority that read fails. The tester suggests handing its failure on as a refusal, which is looked up ([script](../../tests/known-bugs/clients-repeat-with-a-late-date-needs-a-majority.py)).
- A pipe's second run keeps a longer file of results until it has as many. It counts that file's lines without looking whether they are this stream's ([script](../../tests/known-bugs/clients-pipe-withholds-results-beside-an-old-file.py)).

**Still open.** No fix was tried.
