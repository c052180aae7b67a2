# One request that moves accounts stops backup and settlement for good

**Found by** an independent test of execution, by a model.

**How it showed.** The venue moved 108 accounts, with 7 million authorities between them, in one request. Resolvers logged "dropped a message that is too large to send"
for ever. `anchored` and `backed_up` stood still, also after restarts, while payments were still acknowledged.

**Cause.** `set_account` is one step, but writes once for each authority. The block had 69 MB, a block travels whole, and a link dropped any message over 64 MiB.

**Fix.** The limit now depends on the sender's role. Resolvers and archives, which send blocks and deltas, may fill a frame: 4 GiB, as a record on disk may.
Other roles keep 64 MiB. Refusing the request, or ending all authorities with one write, would change what an entry that is already in a log does or writes. Neither was tried.

**Test.** `a_block_that_is_larger_than_any_page_travels_from_a_resolver_and_from_an_archive`, in `crates/platform/runtime/tests/links.rs`. Without the fix the block is dropped.

**Cost.** A resolver or an archive can make a peer buffer 4 GiB, and a large block holds up its link while it travels. No format changes, but a node of an earlier release
refuses such a frame and closes the link.

**Later,** [a bound on moves](exec-block-of-over-4-gib.md) kept a block under 4 GiB.

**The other messages,** by reading:

| sender | what a user can make large | bound |
|---|---|---|
| resolver, archive | blocks, deltas, results, reads, chunks, statements, annexes | a frame |
| sequencer, ledger | entries | a page and one entry, which has at most 12 MiB |
| gateway | proposals, queries | 512 KiB and one bundle; 200,000 accounts with 5 assets take 1,000,025 of the 1,048,576 bytes outside strings |
| executor | traces, findings | a resolver runs the rule itself if a trace is lost; findings come in pages |
| clerk | requests, surveys | 6 MiB; 16,384 assets |
| mirror | bodies | pages of 4 MiB |

That reading found one more gap. A change of keys counted as 0 bytes, so some thousands of uncommitted ones, as when brokers renew during a stall of the log, made one proposal that no sequencer would decode.
They now count, as `a_change_of_keys_counts_towards_the_size_of_a_proposal` checks. It was not shown on a real cluster.
