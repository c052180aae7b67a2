# What the new port missed

A review of [the new port](turns-at-being-read.md) found two bugs, and tests that had become weaker. Each new test was also run with its guard taken out, and failed.

## A revoked key kept the venue's turns

A connection's class was set once. With 300 connections of a revoked key waiting, a freeze was taken after all 300. The port now asks before each turn whether the key still holds, and if not, queues the connection as a stranger's.
Checking only when a call is refused would not do, as a thief need never show that key again. Closing the connection would break the calls of a venue that is changing keys on it. Its memory and its place still count as the venue's.

## Pipelined calls were timed from the first

While every read was full, the time of arrival stood still. Renewing it at each read would hide what a call has waited in the socket. So after a full read of HTTP/1.1 the port asks the kernel how much is left, and remembers when it first saw each part.
That is one more system call for each such read. Its cost was not measured.

## How far a session runs ahead

The test of a session that outruns its gateway allows 60 unanswered messages, but looks only at the first answer. Checked at every answer, it failed three times of three. We then varied the client's window for answers, in turn, on a busy machine:

| window | most messages unanswered, of 100 |
|---|---|
| 16 KiB, as in the test | 93, 93, 97 |
| 4 MB | 24, 25, 24 |

So reading ahead is bounded, and what piles up is answers. The API allows a session 500,000 of those. Holding it back sooner would deadlock a client that sends that many before it reads, so this is left as a known issue.
That test is unchanged. A new one holds the same 60 at every submission, counted up to where the gateway takes it. Without the inbox's limit it finds 99.
