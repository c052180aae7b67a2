# An archive falls back when nobody can mend it

*This was deleted in version 0.3, in favour of [one way to mend](../one-way-to-mend.md).*

**The problem.** In simulation seed 2022062, two archives lost their disks and the third had a damaged checkpoint. The two tried to copy it for ever, and settlement never resumed,
although the log held everything. We had mended two cases like it before, one at a time. This time we first dealt the whole family by hand: the only archive left has its
state, history, headers or writes damaged, with or without a backup, and with both peers up or only one. **Nine of the twelve never healed.** Only damaged writes did. The seeds had reached one of these in 115,000 runs.

They have one cause. An archive announces how far it has come, and everybody trusts that. Its peers copy from it, and a resolver executes the log again only when *no* archive has come far enough.

| option | why not |
|---|---|
| the empty archives give up on their peer and follow the log, which was our first plan | The resolver would still see an archive that is ahead. Once made to go back, it would be sent to that archive's checkpoint, and so would the executors. |
| the damaged archive says so, and the others pass it over | It needs a new rule in each of those three roles, and does nothing when all archives have the same damage. |
| **the damaged archive stops claiming what it cannot give** | |

After 3 s in which no repair has made headway, and if no whole peer has come as far, it *falls back*: to its own checkpoint if the damage is later than that, and otherwise to the store's newest
snapshot or to the start of the log. That is a situation which the other roles already knew how to heal, so none of them changed.

It must not destroy what cannot be made again. So it falls back only to a place from which the log continues, it keeps its checkpoint until the snapshot is on its disk, and even then it deletes only the manifest
and the rest of a damaged history file. It also waits until it hears most of the archives, since no resolver goes back for fewer.

**What went wrong on the way.**

- We first counted unanswered requests for each file. Eleven damaged files took turns, so the archive waited 21 s. By then its peer had given up on the history and taken the checkpoint alone, and the two went on
  to fall back and copy from each other in turn. The count is now for all files together.
- An archive that had just fallen back to nothing stayed healthy for 4 s, on the strength of having been current. An operator would have been told to go on to the next one.
- An executor that went back for old roots loaded whichever archive it had last used, whose checkpoint could be too late again. It now loads from the archive that asks.

**What is left.** History that the backup covers is never made again, so if it is damaged there and on every archive, it stays so.
