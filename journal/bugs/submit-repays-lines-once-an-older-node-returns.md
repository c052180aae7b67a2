# `submit` pays lines again once an older resolver returns (open)

**Found by** an independent test of the fixes to the commands, by a model.

**How it showed.** It paid 100 lines twice, and exited with 0. The command was paused to widen the window.

**Cause.** It judges the resolvers' release once, by those that are up. One of 0.5.0 that then takes over lists no earlier files.

**Fix.** None is built. The list itself should show that its resolver knows of such files.

**Test.** [Its script](../../tests/known-bugs/submit-repays-lines-once-an-older-node-returns.py) is expected to fail.

**Cost.** None yet.
