use keelhaul_store::{Condition, MemoryStore};

use super::*;

/// An archive that has nothing to upload, as another does that.
struct Standby;

impl Node for Standby {
    fn receive(&mut self, _: NodeId, _: Message, _: &mut dyn Io) -> Result<(), Fatal> {
        Ok(())
    }

    fn advance(&mut self, _: &mut dyn Io) -> Result<Time, Fatal> {
        Ok(Time::MAX)
    }

    fn reconfigure(&mut self, _: &Topology) {}

    fn report(&self) -> Report {
        Report::healthy()
    }
}

struct Clock(Time);

impl Io for Clock {
    fn now(&self) -> Time {
        self.0
    }

    fn send(&mut self, _: NodeId, _: Message) {}

    fn random(&mut self) -> u64 {
        1
    }
}

#[test]
fn an_archive_that_stands_by_is_unhealthy_while_it_cannot_write_to_the_store() {
    let (memory, mut clock) = (MemoryStore::default(), Clock(Time::ZERO));
    let store = VenueStore::simulated(&memory);
    let topology = Topology { slot: Duration::from_secs(12), ..Topology::default() };
    let mut archive =
        Leaseholder::archive(Standby, |_| false, "archive-1".parse().unwrap(), &topology, store);
    let fault = Some("it cannot write to the store");
    for (condition, seconds, expected) in [
        (Condition::Full, 3, fault),
        (Condition::Healthy, 3, None),
        (Condition::Full, 100, None),
        (Condition::Full, 30, fault),
        (Condition::Healthy, 3, None),
        (Condition::Healthy, 600, None),
    ] {
        memory.set_condition(condition);
        for _ in 0..10 * seconds {
            clock.0 += Duration::from_millis(100);
            archive.advance(&mut clock).unwrap();
        }
        assert_eq!(archive.report().not_ready.as_deref(), expected, "at {:?}", clock.0);
    }
}
