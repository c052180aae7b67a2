# Leaving no process behind

**The problem.** `keelhaul up` starts 20 to 80 processes, and none may outlive it. The hard cases come together in fault tests: `up` gets
SIGKILL, one node is paused, and another was restarted by hand, so it is not a child of `up` at all.

| option | `up` killed | paused node | restarted by hand |
|---|---|---|---|
| `up` kills its children on a signal | no | yes | no |
| each node asks the kernel for a signal when its parent dies | yes | yes | no; and it fires when the parent's *thread* ends |
| each node watches a lock that `up` holds | yes | no, it cannot look | yes |
| **a reaper process** sleeps on a pipe from `up`, and then kills whoever holds a node's lock file | yes | yes | yes |

We built only the last; the table is reasoning, not measurement. The test `up_leaves_no_process_behind_however_it_ends_and_resumes_with_nothing_lost`
has all three cases at once.

- Files of process ids go stale, and ids are used again. Asking the kernel who holds a POSIX lock cannot name the wrong process.
- The reaper inherits the lock on the cluster's folder, so a new `up` waits for it, and cannot lose its own nodes to it.
- A process group that is orphaned while a member is paused gets SIGHUP, so the reaper must ignore that.

**Ports** have a like problem. Tests start many clusters at once, and a port that is free while its node is down must not go to another
cluster. `up` therefore binds the UDP port of the same number for as long as it runs. That needs no shared file, and ends with the process.
