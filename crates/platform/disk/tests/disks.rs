//! The real and the simulated disk keep one contract, and records notice what either does to them.

use std::{collections::BTreeSet, io::ErrorKind};

use keelhaul_disk::{
    Disk, FileDisk, SimulatedDisk, Worker,
    record::{self, RecordError},
};

#[test]
fn a_task_rests_between_its_steps_and_can_be_given_up_there() {
    use std::time::Duration;

    let (rest, mut task) = (Duration::from_secs(1), keelhaul_disk::Task::new("test", true));
    let job = || async move { keelhaul_disk::pause(rest).await };
    task.start(job());
    assert_eq!((task.poll(Duration::ZERO), task.due(Duration::ZERO)), (None, rest));
    assert!(task.poll(rest / 2).is_none() && task.poll(rest).or_else(|| task.poll(rest)).is_some());
    task.start(job());
    assert!(task.abandon().is_none() && !task.is_busy());
}

#[test]
#[cfg(target_os = "linux")]
fn a_task_runs_at_a_lower_priority_than_its_node_unless_it_is_late() {
    let niceness = || rustix::process::nice(0).unwrap();
    let (before, mut task) = (niceness(), keelhaul_disk::Task::new("test", false));
    task.start(async move { niceness() });
    assert_eq!((task.abandon(), niceness()), (Some((before + 10).min(19)), before));
    for (is_late, expected) in
        [(true, before), (true, before), (false, (before + 10).min(19)), (true, before)]
    {
        task.set_late(is_late);
        task.start(async move { niceness() });
        assert_eq!(task.abandon(), Some(expected));
    }
}

#[test]
fn both_disks_keep_the_same_contract() -> std::io::Result<()> {
    let folder = tempfile::tempdir()?;
    let disks: [Box<dyn Disk>; 2] = [Box::new(FileDisk::open(&folder)?), Box::new(SimulatedDisk::new())];
    for mut disk in disks {
        assert_eq!(disk.read("b", 0, 1).unwrap_err().kind(), ErrorKind::NotFound);
        disk.write("b", 2, b"hello")?;
        disk.truncate("b", 6)?;
        assert_eq!(disk.read("b", 1, usize::MAX)?, b"\0hell");
        assert_eq!(disk.read("b", 99, 1)?, b"");
        record::replace(&mut *disk, "a", b"old")?;
        assert_eq!(record::read(&mut *disk, "a", 0)?, Ok(b"old".to_vec()));
        record::replace(&mut *disk, "a", b"newer")?;
        assert_eq!(record::read(&mut *disk, "a", 0)?, Ok(b"newer".to_vec()));
        assert_eq!(disk.list()?, ["a", "b"]);
        disk.remove("a")?;
        disk.remove("a")?;
        assert_eq!(disk.list()?, ["b"]);
    }
    Ok(())
}

#[test]
fn a_folder_serves_one_node_at_a_time() {
    let folder = tempfile::tempdir().unwrap();
    let _first = FileDisk::open(&folder).unwrap();
    assert_eq!(FileDisk::open(&folder).unwrap_err().kind(), ErrorKind::ResourceBusy);
}

#[test]
fn losing_power_keeps_what_was_synced_and_drops_tears_or_keeps_the_rest() {
    let mut survivors = BTreeSet::new();
    for seed in 0..30 {
        let mut disk = SimulatedDisk::new();
        disk.write("file", 0, b"safe").unwrap();
        disk.sync("file").unwrap();
        disk.write("file", 4, &[1; 1000]).unwrap();
        disk.lose_power(seed);
        let contents = disk.read("file", 0, usize::MAX).unwrap();
        assert!(contents.starts_with(b"safe"));
        survivors.insert(contents.iter().filter(|&&byte| byte == 1).count());
    }
    assert!(survivors.contains(&0) && survivors.contains(&1000) && survivors.len() > 2);
}

#[test]
fn every_flipped_bit_is_damage_and_every_cut_is_short() {
    let mut bytes = Vec::new();
    record::append(&mut bytes, b"payload");
    for bit in 0..bytes.len() * 8 {
        let mut flipped = bytes.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(record::parse(&flipped), Err(RecordError::Corrupt));
        assert_eq!(record::parse(&bytes[..bit / 8]), Err(RecordError::Truncated));
    }
    assert_eq!(record::parse(&[0; 64]), Err(RecordError::Corrupt));
}

#[test]
fn a_worker_shares_the_files_and_is_waited_for_when_dropped() -> std::io::Result<()> {
    let folder = tempfile::tempdir()?;
    let disks: [Box<dyn Disk>; 2] = [Box::new(FileDisk::open(&folder)?), Box::new(SimulatedDisk::new())];
    for mut disk in disks {
        let mut worker = Worker::new("test", disk.is_simulated());
        let [mut first, mut second] = [disk.share(), disk.share()];
        worker.start(move || first.sync("missing"));
        assert_eq!(worker.wait().unwrap().unwrap_err().kind(), ErrorKind::NotFound);
        assert!(!worker.is_busy() && worker.poll().is_none());
        worker.start(move || second.write("file", 0, b"behind"));
        drop(worker);
        assert_eq!(disk.read("file", 0, usize::MAX)?, b"behind");
    }
    FileDisk::open(&folder).map(drop)
}

#[test]
fn on_a_simulated_disk_some_jobs_are_late_and_die_with_their_worker() -> std::io::Result<()> {
    let (disk, mut worker) = (SimulatedDisk::new(), Worker::new("test", true));
    let is_late = |worker: &mut Worker<_>, name: String| {
        let (written, mut disk) = (name.clone(), disk.share());
        worker.start(move || disk.write(&written, 0, b"behind").unwrap());
        worker.poll().is_none().then_some(name)
    };
    let waited_for = (0..10).find_map(|job| is_late(&mut worker, format!("first {job}"))).unwrap();
    assert!(!disk.list()?.contains(&waited_for) && worker.wait().is_some());
    let lost = (0..10).find_map(|job| is_late(&mut worker, format!("second {job}"))).unwrap();
    drop(worker);
    assert!(disk.list()?.contains(&waited_for) && !disk.list()?.contains(&lost));
    Ok(())
}
