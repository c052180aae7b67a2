//! Asking a node whether it is ready, with no more than a socket, so that it works on any thread.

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
const HEALTHY: &[u8; 12] = b"HTTP/1.1 200";

pub fn is_ready(config: &Config) -> bool {
    ask(config).unwrap_or(false)
}

fn ask(config: &Config) -> anyhow::Result<bool> {
    let socket = TcpStream::connect((config.endpoint().0, config.http_port))?;
    socket.set_read_timeout(Some(ANSWER_TIME_MAX))?;
    socket.set_nodelay(true)?;
    match config.identity()?.tls {
        Some(tls) => get_health(StreamOwned::new(
            ClientConnection::new(tls.dialing, Tls::subject(config.name))?,
            socket,
        )),
        None => get_health(socket),
    }
}

fn get_health(mut stream: impl Read + Write) -> anyhow::Result<bool> {
    stream.write_all(b"GET /health HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n")?;
    let mut status = [0; HEALTHY.len()];
    stream.read_exact(&mut status)?;
    Ok(status == *HEALTHY)
}
