# Signing whole entries

**The problem.** In 0.4 the right to append was the right to speak for the venue. With a poster's file or the ledger token, three things were shown on real processes: twelve bytes of rubbish and a challenge halted the venue for good,
a foreign header took it out of service, and a batch with right roots passed the audit and was adopted by `recover`, though no sequencer had ever held it.

**The first plan** was that archives sign headers, and posters go on compressing. On paper that stops the third and leaves the first. A header runs ahead of its body, and the body is cut anywhere, so a thief can follow true headers with false bytes or watermarks.
Only decoding shows it, and only once the batch ends. None of these options was built but the last.

| option | why not |
|---|---|
| Readers decode, and roll back to the last good entry | The stream becomes a tree. `verify`, `prove` and the gateways decode nothing today, and a start in the middle goes by watermarks. Bringing the codec up to any point takes up to 20 s. |
| Each body is compressed alone, and its header has the hash | The archive must compress to know the hash, and [short segments compress worse](posting.md#how-often-the-codec-starts-afresh). |
| Two posters must agree | With one down, nothing settles. |
| An archive decodes what a poster made, and countersigns | Decoding costs as much as encoding, and needs the same model. A thief could make it start over at will. |
| **Archives compress, and sign the whole entry** | |

The poster's code moved into the archive almost unchanged, and asks its own archive through a loopback. Compression went onto a background task, as an archive's thread must not wait. It now runs on three archives and not two posters, so it costs half as much again in all; we did not measure that.
An entry grows by 81 bytes, 0.03% of a full one.

## The signature covers the entry's parent

A signature on the contents alone can be replayed. A node that reads only the end of the chain would then think that posting had gone back, and reading from height 1 costs up to 1.9 GB for each day of the venue's life.
With the parent's hash under it, a signature also says that the signer had folded the chain that far. So any signed entry is a place to begin, and twin successions cannot both be appended.

The price is that a thief's append voids the entry that was ready, which must be signed again. And a holder of the key who signs an entry of a dead generation misleads a reader that begins just there, though not the audit. It could as well sign a false root.

## A thief who publishes a key first

"The first key in the chain counts" gives a new venue to whoever appends first, and an auditor knows only a URL. A key in the ledger's configuration would not be in 0.4's files. But the ledger already vouches for who wrote a note, so the key is a note by a new author, `archive`.
A note is also known before the fold begins, so it can void unsigned entries that came before it. An entry could not.

## Going over from 0.4

We first meant to name the last unsigned height in that note. But entries become final between reading the head and posting, so `final` could go back. Now unsigned entries count until the first signed one.
That one waits until the batch with `set_feature_level` is published, because an auditor of 0.4 calls any unknown entry a wrong batch, and headers run ahead of a backlog. So the old exposure lasts as long as the backlog.

## Wrong guesses

- The design was about entries, but a poster's *messages* did as much harm: one false finding stopped every gateway, and one false stage let the archives prune what was unpublished. Since archives now read the ledger anyway, they tell the cluster, and a poster's word can only let a gateway start.
- A venue that waits for a free slot never gets one beside a thief, so it queues at once behind an entry that does not count. At first it did so while *any* such entry was pending, and filled the ledger's queue with its own. The thief in the test could not append, which is how it showed.
- We took the record of a batch's seal for the annex's one home. But an archive that was refilled past a hole in the backup reads its backlog from the tables, and could then publish nothing. It now reads the annex there too.
- A referee that stayed unhealthy after its finding kept a halted venue from ever passing its health checks. The independent check's `halt` scenario showed it.

**What stays.** A thief that keeps the queue full, or demands rewrites with the token, stops settlement until it is shut out. Only a ledger that ranks its appenders could prevent that.
