# One broker's holds made another's list of fails `unavailable`

**Found by** an independent test of the core's execution, by a model.

**How it showed.** After 20,000,000 `set_hold`s of one instruction, the other side's list of fails was `unavailable` at every try, and each try took over 1 GiB of every archive. A page of that instruction's history cost as much, and so did a statement with a line from it.

**Cause.** All three loaded an instruction's whole life to show one `reference` or a few steps. One side's repeated `cancel`s did the same, and so did other instructions whose refs were chosen to share its hash.

**Fix.** A search goes backwards from its line, among only the steps that bound a use, under keys that no broker can compute. A history reads forwards from its page's start. [What a page costs](../what-a-page-costs.md) has the designs and the numbers. The script's three tries are now answered, and the archives' peaks rose by 0, 0 and 68 MiB.

**What failed.** At first, a run with both kinds of key was searched under each apart. [A test against a walk through the whole history](../../crates/roles/history/tests/history/instructions.rs) showed an earlier use's reference, as a `cancel` under one key lay between two `instruct`s under the other.

**Tests.** [The test of growth](../../crates/roles/history/tests/history/growth.rs), of which four histories failed before.

**Cost.** A keyed hash for each step, and one row less for each hold and each settled item. An earlier build would find no steps in a new run.
