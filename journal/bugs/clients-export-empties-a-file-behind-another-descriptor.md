# `export log /dev/fd/3 3>> file` replaced the file

**Found by** an independent test of the fixes to the clients and commands, by a model.

**How it showed.** Its earlier lines were gone.

**Cause.** [The earlier fix](clients-small-losses.md) knew only standard output and error.

**Fix.** An output in `/dev/fd` is appended to. Whoever opened the descriptor has chosen whether to empty it.

**Test.** `an_export_to_any_other_descriptor_keeps_what_the_file_had`.

**Cost.** Such an export has no draft, so a failure leaves a part.
