# `recover` failed at its last step over a dead link, or over two folders of one name

**Found by** two independent tests of the operator's tools, by models. In one, `data/sequencer-2` was a link to its dead disk. In the other, a survivor lay at `venue/archive-0` beside `venue/data/archive-0`.
The rehearsal passed, `--confirm` failed after it had taken the store, and the repeat voided every key.

**Cause.** The step that moves old folders away asked whether each exists, which follows links, so the dead link stayed in the new folder's place. And it dropped `data/` from each name, so two folders got one target.

**Fix.** A link is moved like a folder, and a name that another folder has taken gets `-other` added. A dead link above the nodes' folders is refused before anything changes.
Our first version stepped round anything that lay at the target. CI caught that: a fault test puts an obstacle there to stop a recovery halfway, and it was no longer stopped. The test is unchanged.

**Tests.** `recovery::survivors` in the `operations` tests.

**Cost.** None.
