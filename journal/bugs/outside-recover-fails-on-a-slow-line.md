# `recover` always failed over a slow line to S3

**Found by** an independent test of what the code assumes of S3 and file systems, by a model. At 20 Mbit/s, 16 full pieces of the backup shared the line, and each was cut off after 30 s.

**Cause.** The library's timeout is for a whole call, and each retry began again.

**Fix.** A read ends only after 30 s of silence. An upload's 30 s begin when a line of 1 Mbit/s, shared with the other uploads, would have carried it.
The library's timeout for reads runs through a whole upload, so it alone would have mended the rehearsal and not `--confirm`. Nor does the library show an upload's progress.

**Test.** `only_silence_ends_a_call_and_a_slow_line_does_not`.

**Cost.** A server that takes 8 MB and then hangs is given up after about 90 s, or longer beside other uploads. One that trickles is waited for.

At first an upload had a fixed 30 s, and so ignored `AWS_TIMEOUT`. An independent test of this fix, by a model, noticed that. The same test now holds uploads to the setting.
