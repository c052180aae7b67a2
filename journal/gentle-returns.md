# Gentle returns

**The problem.** When a site came back after 8 s, at 60,000 transactions a second under TLS, 13,000 to 23,000 were refused. Its 6,000 connections had ended together, and were all dialed again within 100 ms.
With a random backoff of up to 3 s, 11,094 and 18,847 were still refused. With redials spread over 20 s, none was, and the longest waits were 118 to 190 ms on a quiet host.

## The clients

Each client now leaves a lost gateway alone for a random part of 20 s, unless no other serves it. [The test](../crates/cli/tests/clients/redials.rs) counts the dials to a dead gateway, while another serves and makes every tenth request 60 ms late.

| | why it dialed | before, in 4 to 5 s | after, in 10 to 15 s |
|---|---|--:|--:|
| Rust | every 100 ms | 36 | 0 to 2 |
| Python | for the second copy of each late request | 115 | 0 to 2 |
| Go | gRPC's backoff, which we had capped at 500 ms | 12 | 1 to 3 |
| Java | each such copy reset gRPC's backoff | 66 | 0 |

The prototype waited while any other session was open. But that one may be silent or cut off, so the Rust client now also dials when it is. The others dial when a request is 100 ms late.
That is the price: if a second gateway falls silent within 20 s of the first one's return, a client may wait 100 ms more, and a handshake. A client may also use a distant gateway for those 20 s.

In Java we first made a failed channel idle. It still dialed 7 times, in what looked like overlapping series of gRPC's own backoff. A failed channel is now replaced.

## Pacing handshakes

For clients that do not spread their redials, we had [each thread of the port](../experiments/gentle-returns/README.md) begin only one TLS handshake in 2 ms while results were 100 ms late.
A gateway was killed and came back after 3 s. These are the worst second's p99 from the return on, in ms, of alternating runs. The build was at optimization level 1, on 32 cores with a load average of 55 to 85, and of 325 in the first run of the last row.

| clients; transactions a second | old clients | old clients, paced | new clients |
|---|---|---|---|
| 2,000; 2,000 | 553, 647, 1,036 | 688, 692, 257 | 70, 82, 122 |
| the same, with one handshake in 10 ms | 459, 541, 262 | 371, 901, 283 | not run |
| 3,000; 10,000, which was late before the fault too | 3,703, 905, 1,237 | 2,933, 2,146, 1,335 | 2,916, 807, 877 |

Nothing was refused in any run, and all had [the new admission](a-stall-is-not-an-overload.md).

**At the lighter load spreading gains about eight times, and pacing nothing that we could tell from noise.** In two runs of the last row the p99 stayed above 1 s for longer. So we took it out again.
The port keeps [its turns](turns-at-being-read.md), which give new connections a bounded share beside open ones. The load ran on the venue's cores, so its own handshakes may be what we saw. Separate machines, with narrow links, could give another answer.

## A resolver that returns

It turned to the working resolver as soon as that one's buffer reached back far enough. It now stays with the archive that gave it its checkpoint, until it is within 1,024 entries of that.
Any other archive may have dropped the blocks, and its saying so would cost another checkpoint. We did not measure the gain.
