//! `s3s-fs`, made to answer without delay.
//!
//! It sends an answer's head, and holds the body back until TCP has acknowledged that, which takes 40 ms. With a test's
//! short slots, the archives would then make runs of the index faster than they could read them to merge them.

use std::{
    fs,
    net::{TcpListener, TcpStream},
    path::PathBuf,
    process::Command,
};

use crate::{process::Running, until};

/// Connections inherit the option from the socket that accepts them.
const LIBRARY: &str = r"
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/syscall.h>
#include <unistd.h>
int listen(int socket, int backlog) {
    setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    return syscall(SYS_listen, socket, backlog);
}
";

/// A server with one bucket, `bucket`, which keeps its port from one start to the next.
pub struct S3Server {
    pub root: PathBuf,
    pub port: u16,
}

impl S3Server {
    pub fn new(root: PathBuf) -> Self {
        fs::create_dir_all(root.join("bucket")).unwrap();
        if cfg!(target_os = "linux") {
            fs::write(root.join("prompt.c"), LIBRARY).unwrap();
            let build = ["-shared", "-fPIC", "-o", "prompt.so", "prompt.c"];
            assert!(Command::new("cc").args(build).current_dir(&root).status().unwrap().success());
        }
        // Nothing else may take this port while the server is away.
        let port = std::iter::repeat_with(crate::ports::next_block)
            .find(|&port| TcpListener::bind(("127.0.0.1", port)).is_ok());
        Self { root, port: port.unwrap() }
    }

    pub fn start(&self, options: &[&str]) -> Running {
        let mut command = Command::new("s3s-fs");
        command.args(["--host", "127.0.0.1", "--port", &self.port.to_string()]).args(options).arg(&self.root);
        let server = Running::start(command.env("LD_PRELOAD", self.root.join("prompt.so")));
        until("the S3 server listens", || TcpStream::connect(("127.0.0.1", self.port)).is_ok());
        server
    }
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn an_object_does_not_wait_for_the_acknowledgement_of_its_head() {
    let Some(_) = crate::programs::find_or_skip(&["s3s-fs"], "the store on S3") else { return };
    let dir = tempfile::TempDir::new().unwrap();
    let server = S3Server::new(dir.path().to_owned());
    fs::write(server.root.join("bucket/object"), "body").unwrap();
    let (_running, client) = (server.start(&[]), reqwest::Client::builder().no_proxy().build().unwrap());
    let mut waits = Vec::new();
    for _ in 0..100 {
        let answer = client.get(format!("http://127.0.0.1:{}/bucket/object", server.port)).send().await;
        let headed_at = std::time::Instant::now();
        assert_eq!(answer.unwrap().text().await.unwrap(), "body");
        waits.push(headed_at.elapsed().as_millis());
    }
    assert!(waits.iter().filter(|&&wait| wait >= 35).count() < 50, "{waits:?}");
}
