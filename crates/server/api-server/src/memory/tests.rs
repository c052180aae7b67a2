use super::*;

#[test]
fn what_finds_no_room_is_refused_until_memory_is_let_go() {
    let memory = Memory::new(Pool::default());
    let reservation = memory.reserve(BUDGET_BYTES - 1).unwrap();
    assert_eq!(reservation.add(2).unwrap_err().code, Code::Overloaded);
    drop(memory.reserve(1).unwrap());
    reservation.cover(BUDGET_BYTES + 1);
    assert!(memory.reserve(0).is_err());
    drop(reservation);
    assert_eq!((memory.held.load(Relaxed), memory.pool.load(Relaxed)), (0, 0));
}

#[test]
fn five_hoarders_share_one_pool_and_leave_another_broker_its_own_part() {
    let pool = Pool::default();
    let hoard = || {
        let memory = Memory::new(pool.clone());
        std::iter::from_fn(|| memory.reserve(1 << 20).ok()).collect::<Vec<_>>()
    };
    let hoards = [(); 5].map(|()| hoard());
    assert_eq!(hoards.each_ref().map(Vec::len), [256, 106, 57, 40, 35]);
    assert_eq!(hoard().len(), 33);
    drop(hoards);
    assert_eq!(hoard().len(), 256);
}

#[test]
fn memory_is_nearly_spent_once_under_16_mib_are_left() {
    let memory = Memory::new(Pool::default());
    assert!(!memory.is_nearly_spent());
    let reservation = memory.reserve(BUDGET_BYTES - (16 << 20)).unwrap();
    assert!(!memory.is_nearly_spent());
    reservation.add(1).unwrap();
    assert!(memory.is_nearly_spent());
}
