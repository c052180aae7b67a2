# Mirrors: a certificate in the place of bodies

## The problem

The base ledger takes 262,144 bytes every 12 s. At 5.5 bytes a transaction that is 3,900 a second. A billion a day would leave 1.9 bytes for each, so no codec drains it.
At 100,000 a second of `national` the backlog grows by 2.4 MB a second, and the default budget is full after 75 minutes.

The known way out is a committee that signs for the data, as in AnyTrust. What had to be settled was what it signs, and how that fits a body stream which three archives make alike
without talking, and in which an entry may end anywhere.

## The choices

The options that lost were reasoned about, and not built.

**What a mirror keeps.** It could keep stretches of the compressed stream, with their hash on the ledger. Readers would hardly change. But a mirror could not check such bytes without
the codec, which decodes about 250,000 transactions a second, and every archive would have to compress everything. So it keeps each batch's canonical bytes, which it checks with one hash,
under Zstandard. That costs 16.8 bytes a transaction of `national`, where the canonical form has 24. With `never`, the archives compress nothing.

**From where.** A mirror that began at the first unpublished batch would have to follow the ledger, and its signature would need a range. The archives can give all of history from the store.
So it begins at batch 1, and signs one thing: a header, whose parent links name all before it. Refilling is then the same code as following. The price is that an old venue's new mirror
must copy everything before it counts.

**How much a certificate covers.** Certifying only the excess keeps the backlog flat at half its budget. But a batch at 100,000 a second needs five entries or more, and a certificate in every slot
would interrupt each one, so the ledger would never again get a whole body. After one certificate the ledger alone cannot rebuild the state anyway. So a certificate takes all that
is anchored and mirrored, and the backlog is a sawtooth.

**A body that is half posted.** Finishing it first would spare readers a case. It takes about 5 slots at 100,000 a second and 43 at a million, in which the backlog grows by more than the half that is left.
So a certificate drops it. The stream then has an *origin*, the newest certificate, and an encoder starts again whenever the tip's origin is not its own. That one comparison covers a rewrite too.
The cursor's checksum cannot do it, as a certificate leaves the cursor where it was.

**How readers learn the keys.** A note on the notice board would have to be replaceable, since mirrors come and go, and then it binds the venue no more than a list in each certificate does.
So each certificate carries its keys, and the audit reports them. A mirror can then make its own key, which the venue never sees. No design lets the ledger say whose a key is.

**Who says that the backlog overflows.** The gateways, since they have the budget and do the refusing. A copy of that setting in the archives' files could differ from theirs.

**Headers that change.** A recovery or a correction gives a batch's number to another header. A mirror that cut its bodies back for that could be made to delete what it had signed for.
So only its list of headers is cut. Bodies are named by their hash, and readers ask by the hash on the ledger.

## Under load

    benchmarks/mirrors.py PROGRAM --budget-mib 200 --accounts 1000000 --brokers 1000 --rate 100000 --seconds 108 \
        --bench='--reads 0 --statements 0 --feeds 0 --list-assets false'

This is [one run](../benchmarks/results/settlement/mirrors.txt), with true slots, on 16 cores of a shared machine, and with the tests' build. The book is small, and so is the budget, so that it overflows within a minute.
Every 18 s a poster, a mirror or the referee was killed for 6 s, and one mirror was emptied.

| | |
|---|---|
| confirmed, refused, unknown | 10,802,384; 0; 0 |
| median, p99, longest | 12.8, 46 and 177 ms |
| backlog | rose to 137 MiB, fell to 43, and was at 129 at the end |
| `checked` behind `executed` | 19 to 29 s, and up to 48 s after the referee was killed |
| the emptied mirror | was healthy 6 s after its start, with over 6,000,000 transactions |

It shows one tooth and the rise of the next, and not hours. The script's closing audit was cut off by a time limit, so only the tests have audited from a refilled mirror.
What mirrors cost the main job was not measured against a run without them.

From half the budget, the backlog went on rising for 18 s before a certificate was included. The gateways also go on saying that it overflows until then, so two or three certificates follow each other. That is harmless.

## What the tests found

60 seeds of the whole cluster with mirrors passed. Of their chains, 50 had certificates, and 33 had bodies after one. They found no fault.

Eleven planted bugs, one for each condition, are each caught by a direct test. They were compiled into one program and switched on one at a time. Two were missed at first:

- *Signing past a lost body.* The test had two mirrors, so nobody ever asked the damaged one to sign further. With three it was still missed, because a mirror that mends fetches nothing new. The body must be lost after the later ones are held.
- *Publishing with `never`.* A second check, meant for a venue from 0.4, hid the first. The bug now removes both.

Reading the code again found three faults that no test had. A mirror would have waited for ever for an annex that a recovery had lost. Its lookups could fill an archive's queue for the cluster's own nodes.
And under TLS no auditor had a file that vouched for a mirror.
