//! Asking a node for its health or its metrics, with no more than a socket, so that it works on any thread.

use std::{
    io::{Read, Write},
    net::TcpStream,
    time::Duration,
};

use keelhaul_runtime::Tls;
use rustls::{ClientConnection, StreamOwned};

use crate::Config;

/// A paused node takes the connection and then says nothing.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(3);

pub fn is_ready(config: &Config) -> bool {
    get(config, "/health").is_ok_and(|answer| answer.starts_with("HTTP/1.1 200"))
}

/// A node's whole answer, headers and all.
pub fn get(config: &Config, path: &str) -> anyhow::Result<String> {
    let socket = TcpStream::connect((config.endpoint().0, config.http_port))?;
    socket.set_read_timeout(Some(ANSWER_TIME_MAX))?;
    socket.set_nodelay(true)?;
    match config.identity()?.tls {
        Some(tls) => exchange(
            StreamOwned::new(ClientConnection::new(tls.dialing, Tls::subject(config.name))?, socket),
            path,
        ),
        None => exchange(socket, path),
    }
}

fn exchange(mut stream: impl Read + Write, path: &str) -> anyhow::Result<String> {
    stream.write_all(
        format!("GET {path} HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n").as_bytes(),
    )?;
    let mut answer = Vec::new();
    // What has come counts even if the connection then ends abruptly.
    _ = stream.read_to_end(&mut answer);
    Ok(String::from_utf8_lossy(&answer).into_owned())
}
