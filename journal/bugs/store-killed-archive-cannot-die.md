# A killed archive took a minute to die

**Found by** an independent test of the archives, by a model. It was in no release.

**How it showed.** An archive that was killed 0.3 s after its cores had filled took 34 s to over a minute to end. A restart meanwhile found its folder locked.

**Cause.** Its background threads were in Linux's idle class, and the thread that takes them out of it died first. We had thought that leaving the class on full cores was enough, but that takes over a second.

**Fix.** [The class was taken out again.](../less-for-the-archives.md#waiting-out-a-burst) The repository has no test of it, as the code is gone.

**Cost.** In the burst a resolver's thread waits for a core for 5 to 8% of its time, where it waited for 3 to 5%.
