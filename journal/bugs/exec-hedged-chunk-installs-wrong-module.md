# An executor kept the wrong module for a rule's id, and its verdicts were believed

**How it showed.** In the resolver's rig, the results were not the serial ones. A broker's `install_rule`, which fails, had reached an executor in a hedged chunk.
The venue later installed another module under that id, and the executor went on running the first.

**Cause.** A chunk that was cut on a wrong guess at the sequence numbers is filled, when it is hedged, with whatever has those numbers by then. An executor keeps the first
module that it gets for an id. And a trace named its rule by id alone, so the resolver could not tell.

**Fix.** A trace names the hash of the module that was run, and is valid only where the exact state has that module. Runners cache their programs by that hash too.
So nothing that an executor is told can make a result wrong. A chunk is also filled only with transactions that move something, so that no executor's work is wasted in this way.

**Test.** `an_executor_that_was_given_the_wrong_module_for_an_id_changes_no_result` and `a_chunk_that_was_cut_on_a_wrong_guess_never_installs_a_module`, in [new_rules.rs](../../crates/roles/resolver/tests/engine/new_rules.rs).

**Cost.** The wire format changes: a trace is 32 bytes longer. Validating one looks its rule up, and decoding a module hashes it.
