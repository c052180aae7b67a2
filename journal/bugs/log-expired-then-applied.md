# An id was called expired, and then applied

**How it showed.** Fast clocks were put right, and the majority paused. A request got `expired`, its broker made a new id, and both were applied.

**Cause.** A gateway that cannot use the log asks a resolver about the id. That read went by the last stamp and closed nothing, and the next stamp was earlier.

**Fix.** A read goes by no clock. It calls an id too old only if an entry of the log has closed it. A recovery that passes a gap closes those ids again that later entries refused.

**Test.** In [the registry's tests](../../crates/core/sequencing/tests/ids.rs): `a_read_calls_an_id_too_old_only_once_the_log_has_closed_it`.

**Cost.** While the log takes nothing, an old id that was never applied gets that refusal in place of `expired`.
