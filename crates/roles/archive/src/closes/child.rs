//! Doing a job on closes in a process of its own, which is held to the memory that is free.
//!
//! Every archive meets the same close, also after a restart. So if the work runs out of memory or panics, only that process
//! may end.

use std::{
    io::{self, Read, Write},
    os::unix::process::CommandExt,
    process::{Command, Stdio},
    sync::OnceLock,
};

use keelhaul_rule_engine::COMPILER_ENVIRONMENT;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Serialize, de::DeserializeOwned};

use super::job::{Call, Failure, Job, Reply};

/// The rest is for the archive to grow into meanwhile.
const FREE_MEMORY_PERCENT: u64 = 75;

static COMMAND: OnceLock<&str> = OnceLock::new();

/// From now on, closes are worked out by this same program, started with one argument. It must then call
/// [`serve_closes`]. Until then they are worked out within the process, which will do only for tests.
pub fn record_closes_in_children(argument: &'static str) {
    COMMAND.get_or_init(|| argument);
}

/// Limits this process, and does the job that an archive gives it through standard input and output.
pub fn serve_closes() -> io::Result<()> {
    let share = keelhaul_image::free_memory_bytes().map(|free| free / 100 * FREE_MEMORY_PERCENT);
    for (resource, most) in [(Resource::Data, share), (Resource::Core, Some(0))] {
        let most = getrlimit(resource).current.into_iter().chain(most).min();
        setrlimit(resource, Rlimit { current: most, maximum: most })?;
    }
    // Others may take that memory first. The kernel should then end this process sooner than a node.
    _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    let (mut input, mut output) = (io::stdin().lock(), io::stdout().lock());
    let job: Job = receive(&mut input)?;
    let outcome = job.run(&mut |call| send(&mut output, &call).and_then(|()| receive(&mut input)));
    send(&mut output, &Call::End(outcome))
}

/// Does a job, and waits for its end. The first call that the `host` cannot answer ends it with that error.
pub(super) fn run<Error: From<Failure>>(
    job: Job,
    mut host: impl FnMut(Call) -> Result<Reply, Error>,
) -> Result<(), Error> {
    let mut refusal = None;
    let mut host = |call| {
        host(call).map_err(|error| {
            refusal.get_or_insert(error);
            io::Error::other("the archive cannot give it its input")
        })
    };
    let outcome = match COMMAND.get() {
        Some(argument) => run_in_child(argument, job, &mut host),
        None => job.run(&mut host),
    };
    refusal.map_or(Ok(()), Err).and(outcome.map_err(Error::from))
}

fn run_in_child(argument: &str, job: Job, host: super::job::Host) -> Result<(), Failure> {
    // This is the program that is running, even if an upgrade has replaced its file. It gets this thread's priority.
    let mut child = Command::new("/proc/self/exe")
        .arg0("keelhaul")
        .arg(argument)
        .envs(COMPILER_ENVIRONMENT)
        .env("RUST_BACKTRACE", "0")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()?;
    let (mut input, mut output) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
    let ended = send(&mut input, &job).and_then(|()| {
        loop {
            match receive(&mut output)? {
                Call::End(outcome) => return Ok(outcome),
                call => send(&mut input, &host(call)?)?,
            }
        }
    });
    _ = child.kill();
    let end = child.wait_with_output()?;
    ended.unwrap_or_else(|_| {
        let last_words = String::from_utf8_lossy(&end.stderr);
        Err(Failure::Other(format!("its process ended with {}: {}", end.status, last_words.trim())))
    })
}

/// Each message comes after its length.
fn send(to: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
    to.write_all(&(bytes.len() as u64).to_le_bytes())?;
    to.write_all(&bytes)?;
    to.flush()
}

fn receive<T: DeserializeOwned>(from: &mut impl Read) -> io::Result<T> {
    let (mut length, mut bytes) = ([0; 8], Vec::new());
    from.read_exact(&mut length)?;
    from.take(u64::from_le_bytes(length)).read_to_end(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}
