//! Loading memory into the cache before it is needed.

/// Asks the processor to start loading a cache line. journal/state-layout.md measures the gain.
#[inline]
#[cfg_attr(target_arch = "x86_64", expect(unsafe_code, reason = "stable Rust has no safe prefetch"))]
pub fn prefetch<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has the instruction, and it cannot fault on any address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}
