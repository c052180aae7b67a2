# One command for a host

## The problem

`deploy/small.txt` puts 25 nodes on three hosts. The operator had to copy 25 files of secrets, enable 25 units or write a supervisor, and restart them in turn by hand. TigerBeetle needs three processes.

## The options

| | for | against |
|---|---|---|
| all of a host's roles in one process | one process, and no sockets between them | One role's panic or shortage of memory ends all. Each role tunes huge pages and the allocator for its whole process. Every fault test assumes that nodes fail apart. |
| a supervisor that writes each node's file into the data folder | The nodes need no change. | Secrets would lie among the data, which gets backed up and carried to `recover`. A second copy can be stale. |
| **a supervisor whose nodes read the host's file** | One copy of the secrets. Each node follows it with the code that it already has. | While the file is wrong, a node that dies cannot start, as with its own file. Each node parses all of its neighbours' parts. |

Only the last was built. Nothing here is on a transaction's path, so nothing was timed.

## Details that needed a choice

- **The same release.** Nodes are started from `/proc/self/exe`. A package's upgrade replaces the program's path, and a node of the new release would be refused by all the others, after it had stamped its folder for good.
- **Nodes end with the machine** by the kernel's signal on a parent's death. `up` has a reaper on a pipe instead, since it must also find nodes that were restarted by hand. Here there are none. That signal follows the *thread* that started the child, so all are started from the main one.
- **A round of restarts has no timeout.** To go on past a node that stays unhealthy could take down a second replica. A second SIGHUP begins with that node, since a changed setting may be its cure.
- **Its port is the one before the nodes'.** Any other would move with their number, or change the ports of existing venues.
- **Plain HTTP,** as the page says only what each node's `/health` tells anybody, and a machine has no certificate of its own.

No test runs the unit under systemd.
