//! Runs the compiler in a process of its own, which is held to a little memory and time.
//!
//! No estimate can say what an optimising compiler will make of hostile code, and a rule cannot be uninstalled. So
//! whatever a compilation does, be it to run out of memory, to go on for ever or to panic, only that process ends.

use std::{
    io::{self, BufRead, Read, Write},
    os::unix::process::CommandExt,
    process::{Child, Command, Stdio},
    sync::OnceLock,
};

use keelhaul_rules::{Module, limits::MODULE_BYTES_MAX};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, setpriority_process, setrlimit};

use crate::{lower, native};

/// Several times what the heaviest module takes that is light enough to be compiled, and not hostile.
const MEMORY_BYTES_MAX: u64 = 256 << 20;
/// On a core. A busy machine does not use it up.
const SECONDS_MAX: u64 = 10;
/// Thousands of rules that nobody has called yet must not take the cores of a venue that is trading.
const NICENESS: i32 = 5;

/// What the child is started with. Otherwise the allocator takes a gibibyte of addresses before the limit is set, and
/// hands them out after.
pub const COMPILER_ENVIRONMENT: [(&str, &str); 2] =
    [("MIMALLOC_ARENA_RESERVE", "32MiB"), ("MIMALLOC_PURGE_DELAY", "0")];

static COMMAND: OnceLock<&str> = OnceLock::new();

/// From now on, rules are compiled by this same program, started with one argument. It must then call
/// [`serve_compilation`]. Until then rules are compiled within the process, which will do only for tests.
pub fn compile_in_children(argument: &'static str) {
    COMMAND.get_or_init(|| argument);
}

/// Limits this process, reads valid rules from standard input, and writes their native code to standard output. Each comes
/// after its length, in four little-endian bytes.
pub fn serve_compilation() -> io::Result<()> {
    for (resource, most) in
        [(Resource::Data, MEMORY_BYTES_MAX), (Resource::Cpu, SECONDS_MAX), (Resource::Core, 0)]
    {
        let most = Some(getrlimit(resource).maximum.unwrap_or(most).min(most));
        setrlimit(resource, Rlimit { current: most, maximum: most })?;
    }
    // A machine that is short of memory should end this process sooner than a node.
    _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    let (mut input, mut output) = (io::stdin().lock(), io::stdout().lock());
    while !input.fill_buf()?.is_empty() {
        let wasm = read_frame(&mut input, MODULE_BYTES_MAX)?;
        keelhaul_rules::validate(&wasm).map_err(io::Error::other)?;
        write_frame(&mut output, &compile_here(&wasm).map_err(io::Error::other)?)?;
    }
    Ok(())
}

fn read_frame(from: &mut impl Read, bytes_max: usize) -> io::Result<Vec<u8>> {
    let mut length = [0; 4];
    from.read_exact(&mut length)?;
    let length = Some(u32::from_le_bytes(length) as usize).filter(|&length| length <= bytes_max);
    let mut bytes = vec![0; length.ok_or(io::ErrorKind::FileTooLarge)?];
    from.read_exact(&mut bytes).map(|()| bytes)
}

fn write_frame(to: &mut impl Write, bytes: &[u8]) -> io::Result<()> {
    to.write_all(&[&(bytes.len() as u32).to_le_bytes(), bytes].concat())?;
    to.flush()
}

fn compile_here(wasm: &[u8]) -> Result<Vec<u8>, String> {
    native::compile(wasm, &lower::module(wasm)).map_err(|error| format!("{error:#}"))
}

/// Starting a child takes as long as compiling a small rule, so each serves until it ends or this is dropped.
#[derive(Default)]
pub(crate) struct Compiler(Option<Process>);

impl Compiler {
    /// A module's native code, or why it has none of at most `bytes_max`. An outer error is the machine's, and may pass.
    pub fn compile(
        &mut self,
        module: &Module,
        bytes_max: usize,
        is_urgent: bool,
    ) -> io::Result<Result<Vec<u8>, String>> {
        const TOO_LARGE: &str = "its native code is too large";
        let Some(argument) = COMMAND.get() else {
            let if_small =
                |code: Vec<u8>| if code.len() > bytes_max { Err(TOO_LARGE.into()) } else { Ok(code) };
            return Ok(compile_here(module.wasm()).and_then(if_small));
        };
        let used = self.0.take().filter(|process| process.is_urgent == is_urgent);
        let is_fresh = used.is_none();
        let mut process = used.map_or_else(|| Process::start(argument, is_urgent), Ok)?;
        match process.ask(module, bytes_max).map(move |code| (process, code)) {
            Ok((process, code)) => {
                self.0 = Some(process);
                Ok(Ok(code))
            }
            Err(error) if error.kind() == io::ErrorKind::FileTooLarge => Ok(Err(TOO_LARGE.into())),
            Err(_) if is_fresh => {
                Ok(Err("the compiler passed its limits of memory and time, or failed".into()))
            }
            // Earlier modules may have used up its limits.
            Err(_) => self.compile(module, bytes_max, is_urgent),
        }
    }
}

struct Process {
    child: Child,
    is_urgent: bool,
}

impl Process {
    fn start(argument: &str, is_urgent: bool) -> io::Result<Self> {
        // This is the program that is running, even if an upgrade has replaced its file.
        let child = Command::new("/proc/self/exe")
            .arg0("keelhaul")
            .arg(argument)
            .envs(COMPILER_ENVIRONMENT)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()?;
        if !is_urgent {
            _ = setpriority_process(Some(Pid::from_child(&child)), NICENESS);
        }
        Ok(Self { child, is_urgent })
    }

    /// It reads a whole module before it writes.
    fn ask(&mut self, module: &Module, bytes_max: usize) -> io::Result<Vec<u8>> {
        write_frame(self.child.stdin.as_mut().expect("it is piped"), module.wasm())?;
        read_frame(self.child.stdout.as_mut().expect("it is piped"), bytes_max)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
