//! Watches how much room is left on a node's disk, and warns the gateways before it runs out.

use keelhaul_protocol::{
    Io, Message, NodeId, Report, Role, Room, Topology,
    timing::{DISK_CHECK_PERIOD, Periodic},
};

use crate::{Disk, Space};

/// What a disk keeps free, unless that is over a quarter of it. It holds several seconds at the highest rate.
const RESERVE_BYTES_MAX: u64 = 1 << 30;

/// One node's watch on its disk.
pub struct DiskWatch {
    disk: Box<dyn Disk>,
    gateways: Vec<NodeId>,
    timer: Periodic,
    free_bytes: u64,
    reserve_bytes: u64,
    room: Room,
}

impl DiskWatch {
    /// A watch that warns a topology's gateways, or with `None` only the operator.
    pub fn new(disk: &dyn Disk, topology: Option<&Topology>) -> Self {
        let mut watch = Self {
            disk: disk.share(),
            gateways: topology.into_iter().flat_map(|topology| topology.of(Role::Gateway)).collect(),
            timer: Periodic::new(DISK_CHECK_PERIOD),
            free_bytes: u64::MAX,
            reserve_bytes: 0,
            room: Room::Enough,
        };
        watch.measure(0);
        watch
    }

    /// Looks again if that is due. The reserve grows by `needed_bytes`, which the node must write before it can delete.
    pub fn advance(&mut self, needed_bytes: u64, io: &mut dyn Io) {
        if self.timer.due(io.now()) {
            self.measure(needed_bytes);
            if self.room != Room::Enough {
                self.gateways.iter().for_each(|&gateway| io.send(gateway, Message::Room(self.room)));
            }
        }
    }

    fn measure(&mut self, needed_bytes: u64) {
        // A disk that cannot be measured will soon fail in a way that matters more.
        let Ok(Space { free_bytes, total_bytes }) = self.disk.space() else { return };
        let reserve_bytes = (total_bytes / 4).min(RESERVE_BYTES_MAX) + needed_bytes;
        // Refusals must not start and stop all the time.
        let margin_bytes = if self.room == Room::Enough { 0 } else { reserve_bytes / 8 };
        let room = match free_bytes {
            free if free < reserve_bytes / 2 => Room::Spent,
            free if free < reserve_bytes + margin_bytes => Room::Low,
            _ => Room::Enough,
        };
        match room {
            _ if room == self.room => {}
            Room::Enough => tracing::info!(free_bytes, reserve_bytes, "the disk has room again"),
            _ => tracing::warn!(free_bytes, reserve_bytes, ?room, "the disk is nearly full"),
        }
        (self.free_bytes, self.reserve_bytes, self.room) = (free_bytes, reserve_bytes, room);
    }

    /// Whether the reserve is near, so that whatever can be spared should go.
    pub fn is_tight(&self) -> bool {
        self.free_bytes / 2 < self.reserve_bytes
    }

    /// Adds the disk to a node's report.
    pub fn report(&self, report: Report) -> Report {
        report
            .not_ready_if(self.room != Room::Enough, "its disk is nearly full")
            .gauge("disk_free_bytes", "Room left on the disk of the data folder.", self.free_bytes)
            .gauge("disk_reserve_bytes", "The room below which the disk counts as full.", self.reserve_bytes)
    }
}
