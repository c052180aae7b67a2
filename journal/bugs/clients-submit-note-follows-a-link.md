# `submit` could be made to overwrite any file of its user

**How it showed.** A link was put where the [note of an unfinished run](clients-submit-run-in-a-gap-pays-twice.md) would go. The note then replaced the contents of the file that the link led to.

**Cause.** A note lies beside the submitted file, under a name that follows from its path and contents. Whoever delivers files into that folder can work the name out, and `submit` opened it as it was. It also read whatever it found there, be it a pipe.

**Fix.** A note is always a new file, and only its first 4 KiB are read. The first fix still followed a link in place of the folder, so notes could be written, read and removed in any other, and it looked at a note before it opened it. Now the folder is opened once, without following a link, and no opening waits. A note under the wrong name, which `--abandon` could not remove, is ignored.

**Test.** `whoever_can_write_beside_a_file_cannot_have_another_one_overwritten_or_read` and the three before it in `notes.rs`.

**Cost.** None.

Since 0.5, `submit` keeps no notes and reads no gap. It [asks for a name](../asking-for-a-files-name.md).
