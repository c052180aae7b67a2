//! Locks and threads. The crate's own tests put a model checker's in their place.

#[cfg(test)]
pub use {
    self::model::Mutex,
    shuttle::{sync::MutexGuard, thread},
};
#[cfg(not(test))]
pub use {
    parking_lot::{Mutex, MutexGuard},
    std::thread,
};

/// Hands a lock straight to whoever waits for it. A lane with a long queue would otherwise take it back every time.
pub fn unlock_fairly<T>(guard: MutexGuard<'_, T>) {
    #[cfg(not(test))]
    MutexGuard::unlock_fair(guard);
    #[cfg(test)]
    drop(guard);
}

#[cfg(test)]
mod model {
    pub struct Mutex<T>(shuttle::sync::Mutex<T>);

    impl<T> Mutex<T> {
        pub fn new(value: T) -> Self {
            Self(shuttle::sync::Mutex::new(value))
        }

        pub fn lock(&self) -> super::MutexGuard<'_, T> {
            self.0.lock().unwrap()
        }
    }
}
