# Long memos took gigabytes of an archive and of the store

**Found by** an independent test of the core's execution, by a model.

**How it showed.** 170 MB of `atomic`s with the longest notes took an archive to 3.5 GiB, and made an index of 4.7 GB.

**Cause.** The index repeated a note under each of its 32 accounts, and the weight that ends a file left notes out.

**Fix.** A note whose copies would take over 96 extra rows is stored once, and each account has one row that says so. The weight counts the rows that a note takes, and the brokers that may look it up. The script's archives now peak at 1.1 GiB. Without notes they had taken 0.6 to 0.8. [What a page costs](../what-a-page-costs.md) has the other designs.

**Tests.** The last two in [the test of growth](../../crates/roles/history/tests/history/growth.rs). Before, 287 KB of notes took 12.8 MB there.

**Cost.** A statement's page ends after 32 row groups of shared notes. Files with long notes are shorter. An earlier build cannot read a shared note.
