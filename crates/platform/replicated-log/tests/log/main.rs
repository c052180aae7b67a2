//! The replicated log under faults, on a simulated network, clock and disks.

mod bad_sectors;
mod batches;
mod cluster;
mod damage;
mod distance;
mod failover;
mod forks;
mod host;
mod lost_ends;
mod older_release;
mod operator;
mod restarts;
mod returns;
mod roster_storms;
mod rosters;
mod slow_disks;
mod stalling_disk;
mod stopping;
mod storms;
mod twins;
