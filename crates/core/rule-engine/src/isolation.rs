//! Runs the compiler in a process of its own, which is held to a little memory and time.
//!
//! No estimate can say what an optimising compiler will make of hostile code, and a rule cannot be uninstalled. So
//! whatever a compilation does, be it to run out of memory, to go on for ever or to panic, only that process ends.

use std::{
    io::{self, Read, Write},
    os::unix::process::CommandExt,
    process::{Command, Stdio},
    sync::OnceLock,
};

use keelhaul_rules::Module;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::{lower, native};

/// Several times what the heaviest module takes that is light enough to be compiled, and not hostile.
const MEMORY_BYTES_MAX: u64 = 256 << 20;
/// On a core. A busy machine does not use it up.
const SECONDS_MAX: u64 = 10;

/// What the child is started with. Otherwise the allocator takes a gibibyte of addresses before the limit is set, and
/// hands them out after.
pub const COMPILER_ENVIRONMENT: [(&str, &str); 2] =
    [("MIMALLOC_ARENA_RESERVE", "32MiB"), ("MIMALLOC_PURGE_DELAY", "0")];

static COMMAND: OnceLock<&str> = OnceLock::new();

/// From now on, each rule is compiled by this same program, started with one argument. It must then call
/// [`serve_compilation`]. Until then rules are compiled within the process, which will do only for tests.
pub fn compile_in_children(argument: &'static str) {
    COMMAND.get_or_init(|| argument);
}

/// Limits this process, reads a valid rule from standard input, and writes its native code to standard output.
pub fn serve_compilation() -> io::Result<()> {
    for (resource, most) in
        [(Resource::Data, MEMORY_BYTES_MAX), (Resource::Cpu, SECONDS_MAX), (Resource::Core, 0)]
    {
        let most = Some(getrlimit(resource).maximum.unwrap_or(most).min(most));
        setrlimit(resource, Rlimit { current: most, maximum: most })?;
    }
    // A machine that is short of memory should end this process sooner than a node.
    _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    let mut wasm = Vec::new();
    io::stdin().read_to_end(&mut wasm)?;
    keelhaul_rules::validate(&wasm).map_err(io::Error::other)?;
    io::stdout().write_all(&compile_here(&wasm).map_err(io::Error::other)?)?;
    io::stdout().flush()
}

fn compile_here(wasm: &[u8]) -> Result<Vec<u8>, String> {
    native::compile(wasm, &lower::module(wasm)).map_err(|error| error.to_string())
}

/// A module's native code, or why it has none of at most `bytes_max`. An outer error is the machine's, and may pass.
pub(crate) fn compile(module: &Module, bytes_max: usize) -> io::Result<Result<Vec<u8>, String>> {
    let compiled = match COMMAND.get() {
        Some(argument) => compile_in_child(argument, module, bytes_max)?,
        None => compile_here(module.wasm()),
    };
    Ok(compiled.and_then(|code| {
        if code.len() > bytes_max { Err("its native code is too large".into()) } else { Ok(code) }
    }))
}

fn compile_in_child(
    argument: &str,
    module: &Module,
    bytes_max: usize,
) -> io::Result<Result<Vec<u8>, String>> {
    // This is the program that is running, even if an upgrade has replaced its file.
    let mut child = Command::new("/proc/self/exe")
        .arg0("keelhaul")
        .arg(argument)
        .envs(COMPILER_ENVIRONMENT)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()?;
    // It reads all before it writes. If it has ended early, its status says so.
    _ = child.stdin.take().expect("it is piped").write_all(module.wasm());
    let mut code = Vec::new();
    let read = child.stdout.take().expect("it is piped").take(bytes_max as u64 + 1).read_to_end(&mut code);
    let status = child.wait()?;
    read?;
    Ok(if status.success() || code.len() > bytes_max {
        Ok(code)
    } else {
        Err(format!("the compiler passed its limits of memory and time, or failed ({status})"))
    })
}
