# One switch for all new formats

## The problem

0.5 changes the log, the registry, the archives' files and the ledger's entries at once. A new venue must have all that from its first batch, even at feature level 1.
A venue from 0.4 must write nothing new until `activate 2`, so that 0.4 can be put back. The feature level cannot be the switch: it is part of the state root, and a new venue's roots must stay those of level 1.

## Options

| the switch is | fault |
|---|---|
| a line in each node's file | Nodes would change at different entries, and archives must write the same bytes. |
| an entry that `activate` has the leader append, before it submits `set_feature_level` | Two steps. Whoever submits the transaction by hand gets level 2 without the switch. The order to the leader would carry no API key, so any gateway could end the way back. |
| **a conclusion of the registry** | Chosen. |

Our first plan was the second. The registry instead turns the switch on at the request that sequences the venue's `set_feature_level` above 1. That request is already held to the venue's key,
is atomic, and is on the base ledger, so a recovery from the ledger alone finds the same place. It costs decoding the venue's own requests once more, and only while the switch is off.

A new or recovered venue has no such request. Its plan says that it began with the new formats, and each leader begins its term with `SwitchFormats`. Repeating that is cheaper than knowing whether an earlier one was committed.

Sequencers never look inside a bundle, so the archives tell them each second, and they keep a note. They learn late, which is safe: all that waits on it is permission to write new forms.
