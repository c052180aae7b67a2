# Versions of the store's key

**The problem.** After `rotate`, the thief of an archive's or a sequencer's file could still forge anything in the store: a piece of the backup, a file of the tables, or a mark that stops the venue. [An earlier try](bugs/ops-rotate-keeps-two-keys.md) showed that another key in the files is not enough, since objects are kept for ever.

## What an old key may still prove

Only the last option was built.

| option | what is wrong with it |
|---|---|
| Accept old keys for reading. | A thief's new objects pass too. |
| Accept them only for names that existed. | A thief can write over the history. |
| Prove every object again. | It rewrites the whole store, and the tables are promised not to change. |
| Put an endorsement beside each object. | A write for each object, a second read for each use, and something more to delete. |
| List the proofs that the store holds when a key is retired. **Chosen.** | Two small reads for each object, once, and 16 bytes for each in the memory of whoever reads an old one. |

The list need not check what it takes in. A proof is a hash of the bytes and the name, and knowing the key does not help to find other bytes with the same hash. Each key has its own list, so a second rotation does not admit what was forged with the first key meanwhile.

A missing list is a refusal, and not damage. Otherwise the archives would set the whole history aside.

## Closing the list

An object that is written with the old key after the listing would count as damaged. Three things prevent that:

- The second step deletes the old key's marks, which shuts out a node that lacks the new key.
- The third first marks the store as using the new key. Every write asks before and after, so one with the old key that succeeded came before the listing.
- A Parquet file is proven some time before it is written, and a node may take its next file in between. So each proof's version is remembered until the write, which fails if that is no longer in use.

## Where new keys come from

The first design drew them at random. Then an operator who loses the newest `plan.json` loses every object since the rotation, where before an old plan could still recover. That trades a theft for a loss of data.

So each is made from the first key and the venue's first API keys, which every copy of the plan has and no node does. A plan finds the version from the store's marks. The price is that the thief of `plan.json` can make later keys too.

A plan never goes back to an older version by itself, since a thief could delete the new marks and leave a forged "old copy". A true old copy therefore needs `--accept-replaced-key`.

## Not done

Annexes and postscripts stay sealed with the first key. Every archive must make the same bytes, so that key would have to change at an entry of the log. Its thief can read the names of streams and the ids of keys, but can change neither. Nothing was measured on a large store.

The annexes' key has since been made to [change at an entry of the log](the-annexes-key-follows-the-log.md).
