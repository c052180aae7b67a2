//! Watches how much room is left on a node's disk, and warns other nodes before it runs out.

use keelhaul_protocol::{
    Io, Message, NodeId, Report, Room,
    timing::{DISK_CHECK_PERIOD, Periodic},
};

use crate::{Disk, Space};

/// What a disk keeps free, unless that is over a quarter of it. It holds several seconds at the highest rate.
const RESERVE_BYTES_MAX: u64 = 1 << 30;

/// One node's watch on its disk.
pub struct DiskWatch {
    disk: Box<dyn Disk>,
    timer: Periodic,
    free_bytes: u64,
    reserve_bytes: u64,
    room: Room,
    /// What may still be taken in.
    spare_bytes: u64,
}

impl DiskWatch {
    /// A watch that has had its first look.
    pub fn new(disk: &dyn Disk) -> Self {
        let mut watch = Self {
            disk: disk.share(),
            timer: Periodic::new(DISK_CHECK_PERIOD),
            free_bytes: u64::MAX,
            reserve_bytes: 0,
            room: Room::Enough,
            spare_bytes: u64::MAX,
        };
        watch.measure(0);
        watch
    }

    /// Looks again if that is due, and warns `audience` while room is short. The reserve grows by `needed_bytes`, which the
    /// node must write before it can delete.
    pub fn advance(
        &mut self,
        needed_bytes: u64,
        audience: impl IntoIterator<Item = NodeId>,
        io: &mut dyn Io,
    ) {
        if self.timer.due(io.now()) {
            self.measure(needed_bytes);
            if self.room != Room::Enough {
                io.send_each(audience, Message::Room(self.room));
            }
        }
    }

    fn measure(&mut self, needed_bytes: u64) {
        // A disk that cannot be measured will soon fail in a way that matters more.
        let Ok(Space { free_bytes, total_bytes }) = self.disk.space() else { return };
        let reserve_bytes = (total_bytes / 4).min(RESERVE_BYTES_MAX);
        self.spare_bytes = free_bytes.saturating_sub(reserve_bytes / 4);
        let reserve_bytes = reserve_bytes + needed_bytes;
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

    /// Whether the disk has less than its reserve.
    pub fn is_low(&self) -> bool {
        self.room != Room::Enough
    }

    /// Whether so much can be written.
    pub fn has_room_for(&self, bytes: u64) -> bool {
        self.free_bytes > bytes
    }

    /// Whether the node must take in nothing more, whatever the gateways do. A write that found no room would wait for it,
    /// and keep the node from ever making any.
    pub fn is_exhausted(&self) -> bool {
        self.spare_bytes == 0
    }

    /// Whether so much may be taken in. It counts until the next look, as a node that catches up takes in much between two.
    pub fn admit(&mut self, bytes: u64) -> bool {
        let is_admitted = !self.is_exhausted();
        self.spare_bytes = self.spare_bytes.saturating_sub(bytes);
        is_admitted
    }

    /// Adds the disk to a node's report.
    pub fn report(&self, report: Report) -> Report {
        report
            .not_ready_if(self.is_low(), "its disk is nearly full")
            .gauge("disk_free_bytes", "Room left on the disk of the data folder.", self.free_bytes)
            .gauge("disk_reserve_bytes", "The room below which the disk counts as full.", self.reserve_bytes)
    }
}
