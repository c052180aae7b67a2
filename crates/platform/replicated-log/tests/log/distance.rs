//! Replicas that are further apart than the election timeout allows for.

use std::time::Duration;

use crate::cluster::{Cluster, node};

#[test]
fn far_replicas_keep_their_leader_and_replace_it_in_one_term() {
    for (round_trip_ms, size, seed) in [70, 150, 300]
        .into_iter()
        .flat_map(|trip| (0..6).map(move |seed| (trip, [3, 5][seed as usize % 2], seed)))
    {
        let mut cluster = Cluster::with_settings(size, seed, Default::default());
        for (from, to) in (0..size).flat_map(|from| (0..size).map(move |to| (from, to))) {
            cluster.world.set_distance(node(from), node(to), Duration::from_millis(round_trip_ms / 2));
        }
        cluster.load_for(20_000);
        let term =
            |cluster: &Cluster| cluster.all().map(|index| cluster.metric(index, "term")).max().unwrap();
        let ([leader], before) = (cluster.ranks(), term(&cluster));
        cluster.load_for(5_000);
        assert_eq!(term(&cluster), before, "a needless election at {round_trip_ms} ms");
        cluster.world.kill(node(leader));
        let wait_ms = cluster.load_for(20 * round_trip_ms);
        println!("{round_trip_ms} ms, {size} replicas: {} terms, {wait_ms} ms", term(&cluster) - before);
        assert_eq!(term(&cluster), before + 1, "at {round_trip_ms} ms");
        assert!(wait_ms < u128::from(8 * round_trip_ms), "{wait_ms} ms at {round_trip_ms} ms");
    }
}
