//! A replica that is told to stop first has those excused that its next start would wait for in vain.

use std::time::Duration;

use crate::{
    cluster::{Cluster, node},
    host::Host,
};

const EXCUSE_MS: u64 = 60_000;

impl Cluster {
    /// Stops these as SIGTERM does, under load, and says how long the last one took.
    pub fn terminate(&mut self, group: &[usize]) -> Duration {
        let began = self.world.now();
        while self.world.now() < began + Duration::from_secs(5)
            && group.iter().any(|&it| self.world.is_up(node(it)))
        {
            for &index in group {
                if self.world.call(node(index), |host: &mut Host, io| host.replica.prepare_to_stop(io))
                    == Some(true)
                {
                    self.world.kill(node(index));
                }
            }
            self.load_for(10);
        }
        group.iter().for_each(|&index| self.world.kill(node(index)));
        self.world.now() - began
    }

    #[track_caller]
    fn assert_commits(&mut self) {
        self.load_for(2_000);
        let before = self.committed();
        self.load_for(100);
        assert!(self.committed() > before, "the majority waits for the third");
    }
}

#[test]
fn beside_a_silent_minority_any_of_the_others_restart_with_no_operator() {
    let cases: [(usize, &[usize], &[usize]); 7] = [
        (3, &[2], &[1]),
        (3, &[2], &[0]),
        (3, &[2], &[0, 1]),
        (3, &[0], &[1]),
        (5, &[3, 4], &[1]),
        (5, &[0, 4], &[1, 2, 3]),
        (5, &[4], &[0, 1]),
    ];
    for (silent_ms, (size, silent, restarted)) in
        [0, 500, 5_000].into_iter().flat_map(|ms| cases.map(|it| (ms, it)))
    {
        println!("{restarted:?} of {size} restart after {silent_ms} ms without {silent:?}");
        let mut cluster = Cluster::with_roster(size, 0, EXCUSE_MS);
        let by_rank = cluster.ranks::<5>();
        let [silent, restarted] =
            [silent, restarted].map(|it| Vec::from_iter(it.iter().map(|&rank| by_rank[rank])));
        cluster.isolate(&silent);
        cluster.load_for(silent_ms + 2);
        assert!(cluster.terminate(&restarted) < Duration::from_secs(2));
        restarted.iter().for_each(|&index| cluster.start(index));
        cluster.assert_commits();
        cluster.world.heal();
        cluster.await_roster();
    }
}

#[test]
fn a_machine_that_was_shut_down_and_stays_off_is_excused_for_the_next_restart() {
    let mut cluster = Cluster::with_roster(3, 0, EXCUSE_MS);
    let [_, restarted, off] = cluster.ranks();
    cluster.world.call(node(off), |host: &mut Host, io| host.replica.prepare_to_stop(io));
    cluster.load_for(2);
    cluster.isolate(&[off]);
    cluster.load_for(2_000);
    cluster.terminate(&[restarted]);
    cluster.start(restarted);
    cluster.assert_commits();
}

#[test]
fn a_stop_that_needs_no_excuse_is_prompt_and_costs_no_spare() {
    for (size, silent, stopped) in [(3, 0, 1), (3, 0, 3), (5, 1, 1)] {
        let mut cluster = Cluster::with_roster(size, 0, EXCUSE_MS);
        let by_rank = cluster.ranks::<5>();
        cluster.isolate(&by_rank[size - silent..size]);
        cluster.load_for(2_000);
        for &index in &by_rank[..stopped] {
            assert!(cluster.terminate(&[index]) < Duration::from_millis(200));
        }
        by_rank[..stopped].iter().for_each(|&index| cluster.start(index));
        cluster.assert_commits();
        assert!(cluster.all().all(|index| !cluster.has_roster(index)), "{stopped} of {size}");
    }
}
