//! A log that has lost synced entries proves nothing by lacking them.

use keelhaul_disk::{Disk, SimulatedDisk};
use keelhaul_replicated_log::{Settings, StoppedLog, operator};

use crate::{
    cluster::{Cluster, node},
    host::Host,
    older_release::as_of_an_older_release,
};

#[derive(Clone, Copy, Debug)]
enum Damage {
    EarlySector,
    FlippedBit,
    Zeroed,
    Rubbish,
    CutShort,
    Gone,
}

const AT_THE_END: [Damage; 5] =
    [Damage::FlippedBit, Damage::Zeroed, Damage::Rubbish, Damage::CutShort, Damage::Gone];

fn last_file(disk: &SimulatedDisk) -> String {
    disk.list().unwrap().into_iter().rfind(|name| name.starts_with("log-")).unwrap()
}

/// Commits some more, stops every replica, and damages one's last file.
fn stop_and_damage(cluster: &mut Cluster, victim: usize, damage: Damage) {
    let mut disk = cluster.disks[victim].clone();
    let name = last_file(&disk);
    let start = disk.filled_bytes(&name);
    assert!(cluster.load_for(20) < 20);
    cluster.all().for_each(|index| cluster.world.kill(node(index)));
    assert_eq!(last_file(&disk), name);
    let end = disk.filled_bytes(&name);
    match damage {
        Damage::EarlySector => disk.write(&name, 1024, &[0; 512]).unwrap(),
        Damage::FlippedBit => disk.flip_bit_in(&name, 8 * end - 1),
        Damage::Zeroed => disk.write(&name, start, &vec![0; (end - start) as usize]).unwrap(),
        Damage::Rubbish => disk.write(&name, start, &vec![7; (end - start) as usize]).unwrap(),
        Damage::CutShort => disk.truncate(&name, start).unwrap(),
        Damage::Gone => disk.remove(&name).unwrap(),
    }
}

/// The last entries were only on the leader's disk and the damaged one. All but the leader start again.
fn without_the_leader(damage: Damage) -> (Cluster, usize) {
    without_the_leader_after(damage, |_| {})
}

fn without_the_leader_after(damage: Damage, change: fn(&mut SimulatedDisk)) -> (Cluster, usize) {
    let mut cluster = Cluster::with_settings(3, 0, Settings::default());
    let [leader, damaged, lagging] = cluster.ranks();
    cluster.world.kill(node(lagging));
    stop_and_damage(&mut cluster, damaged, damage);
    cluster.disks.iter_mut().for_each(change);
    [damaged, lagging].into_iter().for_each(|index| cluster.start(index));
    cluster.assert_stands_still();
    (cluster, leader)
}

#[test]
fn entries_beyond_a_bad_sector_survive_the_loss_of_their_only_other_copy() {
    for is_replaced in [false, true] {
        let (mut cluster, leader) = without_the_leader(Damage::EarlySector);
        if is_replaced {
            cluster.restart_empty(leader);
        } else {
            let orders = operator::resume(&cluster.survey()).unwrap();
            cluster.give(orders);
        }
        cluster.settle();
    }
}

#[test]
fn a_log_with_a_damaged_end_makes_no_majority_with_one_that_lagged() {
    for damage in AT_THE_END {
        let (mut cluster, leader) = without_the_leader(damage);
        assert!(operator::resume(&cluster.survey()).is_err(), "{damage:?}");
        let true_disk = cluster.disks[leader].snapshot();
        cluster.restart_empty(leader);
        cluster.assert_stands_still();

        cluster.disks[leader].restore(&true_disk);
        cluster.start(leader);
        cluster.settle();
    }
}

#[test]
fn a_log_that_has_copied_its_end_back_is_whole_again() {
    for damage in AT_THE_END {
        let mut cluster = Cluster::with_roster(3, 0, 100);
        cluster.settings.segment_bytes = 1 << 20;
        cluster.all().for_each(|index| cluster.start(index));
        cluster.settle();
        let [leader, damaged, gone] = cluster.ranks();
        cluster.world.kill(node(gone));
        cluster.until("it is excused", |cluster| cluster.metric(damaged, "log_excused_voters") == 1);
        stop_and_damage(&mut cluster, damaged, damage);
        [leader, damaged].into_iter().for_each(|index| cluster.start(index));
        cluster.settle();
    }
}

#[test]
fn a_stopped_log_does_not_show_an_end_that_it_has_lost() {
    for damage in AT_THE_END {
        let mut cluster = Cluster::with_settings(3, 0, Settings::default());
        stop_and_damage(&mut cluster, 0, damage);
        let [mut damaged, sound] =
            [0, 1].map(|index| StoppedLog::open(cluster.disks[index].share()).unwrap());
        assert!(sound.shows_its_end() && !damaged.find_damage().unwrap().is_empty(), "{damage:?}");
        assert_eq!(damaged.shows_its_end(), matches!(damage, Damage::FlippedBit), "{damage:?}");
    }
}

#[test]
fn a_replica_is_healthy_only_once_it_has_an_old_file_back() {
    for is_gone in [false, true] {
        let mut cluster =
            Cluster::with_settings(3, 0, Settings { segment_bytes: 4096, ..Settings::default() });
        cluster.load_for(2500);
        cluster.world.kill(node(0));
        let mut disk = cluster.disks[0].clone();
        let name = disk.list().unwrap().into_iter().nth_back(3).unwrap();
        if is_gone { disk.remove(&name) } else { disk.write(&name, 1024, &[0; 512]) }.unwrap();
        cluster.start(0);
        // Nothing reads its old entries, so it does not come upon the hole.
        let committed = cluster.committed();
        cluster.world.call(node(0), |host: &mut Host, _| host.checked = committed);
        cluster.until("it is healthy", |cluster| cluster.world.report(node(0)).unwrap().is_ready());
        assert_eq!(StoppedLog::open(disk.share()).unwrap().find_damage().unwrap(), [""; 0]);
    }
}

#[test]
fn a_log_whose_high_water_mark_is_damaged_too_is_not_whole() {
    let mut cluster = Cluster::with_settings(3, 0, Settings::default());
    stop_and_damage(&mut cluster, 0, Damage::Zeroed);
    cluster.disks[0].write("high-water", 0, &[0; 512]).unwrap();
    let log = StoppedLog::open(cluster.disks[0].share()).unwrap();
    assert!(!log.is_whole() && !log.shows_its_end());
    cluster.all().for_each(|index| cluster.start(index));
    cluster.settle();
    assert!(StoppedLog::open(cluster.disks[0].share()).unwrap().is_whole());
}

#[test]
fn a_bad_sector_does_not_hide_how_far_a_salvaged_log_was_committed() {
    let mut cluster = Cluster::with_settings(3, 0, Settings::default());
    cluster.load_for(100);
    let committed = cluster.committed();
    stop_and_damage(&mut cluster, 0, Damage::EarlySector);
    assert!(StoppedLog::salvage(cluster.disks[0].share()).unwrap().committed() >= committed);
}

#[test]
fn copies_of_a_log_with_a_bad_sector_go_on_once_their_marks_are_deleted() {
    let mut cluster = Cluster::with_settings(3, 0, Settings::default());
    stop_and_damage(&mut cluster, 0, Damage::EarlySector);
    cluster.disks[0].remove("high-water").unwrap();
    let survivor = cluster.disks[0].snapshot();
    cluster.disks.iter().for_each(|disk| disk.restore(&survivor));
    cluster.history.take();
    cluster.all().for_each(|index| cluster.start(index));
    cluster.settle();
}

#[test]
fn a_log_without_its_end_does_not_take_the_word_of_one_replica_that_has_restarted_too() {
    let (mut cluster, [put_back, damaged, _]) = Cluster::after_a_loss(0);
    let old_disk = cluster.disks[put_back].snapshot();
    cluster.load_for(100);
    cluster.all().for_each(|index| cluster.world.kill(node(index)));
    cluster.disks[put_back].restore(&old_disk);
    let name = last_file(&cluster.disks[damaged]);
    cluster.disks[damaged].remove(&name).unwrap();
    [put_back, damaged].into_iter().for_each(|index| cluster.start(index));
    cluster.assert_stands_still();
}

#[test]
fn an_older_releases_log_with_a_damaged_end_makes_no_majority_with_one_that_lagged() {
    for damage in [Damage::FlippedBit, Damage::Rubbish] {
        let (mut cluster, leader) = without_the_leader_after(damage, as_of_an_older_release);
        assert!(operator::resume(&cluster.survey()).is_err(), "{damage:?}");
        let true_disk = cluster.disks[leader].snapshot();
        cluster.disks[leader].wipe();
        cluster.all().for_each(|index| cluster.start(index));
        cluster.assert_stands_still();

        cluster.disks[leader].restore(&true_disk);
        cluster.start(leader);
        cluster.settle();
    }
}

fn assert_an_older_release_does_not_resume(damage: Damage) {
    let (mut cluster, leader) = without_the_leader_after(damage, as_of_an_older_release);
    assert!(operator::resume(&cluster.survey()).is_err(), "resume would drop committed entries");
    let true_disk = cluster.disks[leader].snapshot();
    cluster.restart_empty(leader);
    cluster.assert_stands_still();
    assert!(operator::resume(&cluster.survey()).is_err(), "resume would drop committed entries");

    cluster.disks[leader].restore(&true_disk);
    cluster.start(leader);
    cluster.settle();
}

#[test]
fn an_older_releases_log_whose_end_was_zeroed_makes_no_majority_with_one_that_lagged() {
    assert_an_older_release_does_not_resume(Damage::Zeroed);
}

#[test]
fn an_older_releases_log_whose_end_was_cut_makes_no_majority_with_one_that_lagged() {
    assert_an_older_release_does_not_resume(Damage::CutShort);
}

#[test]
fn an_older_releases_log_whose_end_was_deleted_makes_no_majority_with_one_that_lagged() {
    assert_an_older_release_does_not_resume(Damage::Gone);
}

#[test]
fn an_older_releases_logs_start_by_themselves_though_a_power_cut_has_torn_them_all() {
    for size in [1, 3] {
        let mut cluster = Cluster::with_settings(size, 0, Settings::default());
        cluster.all().for_each(|index| cluster.world.kill(node(index)));
        for disk in &mut cluster.disks {
            let name = last_file(disk);
            disk.write(&name, disk.filled_bytes(&name) + 512, &[7; 100]).unwrap();
            as_of_an_older_release(disk);
        }
        cluster.all().for_each(|index| cluster.start(index));
        cluster.settle();
    }
}

#[test]
fn an_older_releases_logs_resume_if_a_majority_is_left_without_any_one() {
    let mut cluster = Cluster::with_settings(5, 0, Settings::default());
    cluster.all().for_each(|index| cluster.world.kill(node(index)));
    cluster.disks.iter_mut().for_each(as_of_an_older_release);
    (0..4).for_each(|index| cluster.start(index));
    cluster.assert_stands_still();
    let orders = operator::resume(&cluster.survey()).unwrap();
    cluster.give(orders);
    cluster.settle();
}

#[test]
fn a_bare_majority_of_stopped_logs_proves_the_end_only_if_no_older_release_wrote_them() {
    let mut cluster = Cluster::with_settings(3, 0, Settings::default());
    cluster.all().for_each(|index| cluster.world.kill(node(index)));
    let is_proven = |cluster: &Cluster, count| {
        let logs = Vec::from_iter(cluster.disks.iter().map(|disk| StoppedLog::open(disk.share()).unwrap()));
        logs[0].is_proven_by((0..count).map(node).zip(&logs), &[0, 1, 2].map(node))
    };
    assert!(is_proven(&cluster, 2));
    as_of_an_older_release(&mut cluster.disks[1]);
    assert!(!is_proven(&cluster, 2) && is_proven(&cluster, 3));
}

/// A recovery starts the ledger's replicas by this rule.
#[test]
fn an_older_releases_logs_start_beside_an_empty_one_if_they_are_bootstrapped_unless_most_are_whole() {
    for torn_bytes in [0, 100] {
        let mut cluster = Cluster::with_settings(3, 0, Settings::default());
        cluster.all().for_each(|index| cluster.world.kill(node(index)));
        let (disk, name) = (&mut cluster.disks[1].clone(), last_file(&cluster.disks[1]));
        disk.write(&name, disk.filled_bytes(&name) + 512, &vec![7; torn_bytes]).unwrap();
        cluster.disks.iter_mut().for_each(as_of_an_older_release);
        cluster.disks[0].wipe();
        if cluster.disks.iter().filter(|disk| StoppedLog::open(disk.share()).unwrap().is_whole()).count() < 2
        {
            cluster.disks.iter().for_each(|disk| StoppedLog::bootstrap(disk.share()).unwrap());
        }
        cluster.all().for_each(|index| cluster.start(index));
        cluster.settle();
    }
}
