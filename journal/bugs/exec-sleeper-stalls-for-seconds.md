# A rule that turns slow stalls the venue for seconds (open)

**Found by** an independent test of strikes, by a model, on shared cores with a load average of 36 to 300. It is probably [the late strike on busy cores](../../tests/known-bugs/exec-strike-comes-late-on-busy-cores.py).

**How it showed.** Another broker's payment waited 1.1 to 4.4 s, and mostly ended in `outcome_unknown`. That was in 8 of 9 rounds at 0f30762c, and 2 of 5 at 3dbb7fe2. Once nothing was served for about 40 s, which is unexplained.

**Likely cause.** One such call took 160 to 880 ms of processor time there. `worst_case_time` assumes 120, and at most twice that counts as debt.

No fix was tried, and it was not run on an idle machine.
