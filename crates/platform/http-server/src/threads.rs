//! The threads that serve connections.
//!
//! To fall asleep and be woken costs more than a message does. So a thread that is woken often naps before it looks at its
//! sockets again, as a network card moderates its interrupts. A quiet or a busy one never does.

use std::{
    cell::Cell,
    future::pending,
    io,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use tokio::runtime::{Builder, Handle};

use crate::{Routes, turns::Turns};

/// A thread is woken no more often than this.
const WAKE_PERIOD_MIN: Duration = Duration::from_micros(250);

thread_local! {
    /// When this thread last woke, and how long that was after the time before.
    static LAST_WAKE: Cell<(Instant, Duration)> = Cell::new((Instant::now(), Duration::MAX));
}

/// Starts a thread that lasts as long as the process.
pub(crate) fn start_thread(name: &str) -> io::Result<Handle> {
    let runtime =
        Builder::new_current_thread().on_thread_park(nap).on_thread_unpark(note_wake).enable_all().build()?;
    let handle = runtime.handle().clone();
    thread::Builder::new().name(name.into()).spawn(move || runtime.block_on(pending::<()>()))?;
    Ok(handle)
}

/// Starts one that serves connections.
pub(crate) fn start_serving(routes: Arc<impl Routes>) -> io::Result<(Handle, Arc<Turns>)> {
    let (handle, turns) = (start_thread("port")?, Arc::new(Turns::new()));
    let own_turns = turns.clone();
    // As a task it queues behind the others, so that a lap is one pass through them all.
    handle.spawn(async move { own_turns.run(&*routes).await });
    Ok((handle, turns))
}

fn nap() {
    let (woke_at, period) = LAST_WAKE.get();
    if period < 2 * WAKE_PERIOD_MIN {
        thread::sleep(WAKE_PERIOD_MIN.saturating_sub(woke_at.elapsed()));
    }
}

fn note_wake() {
    let now = Instant::now();
    LAST_WAKE.set((now, now - LAST_WAKE.get().0));
}
