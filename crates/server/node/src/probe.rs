//! Asking a node something over HTTP, with no more than a socket, so that it works on any thread.

use std::{
    io::{Read, Write},
    net::{TcpStream, ToSocketAddrs},
    time::Duration,
};

use anyhow::{Context, bail};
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
    request(config, &format!("GET {path} HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n"))
}

/// Posts JSON with a bearer token, and gives the body of an answer that is a success.
pub fn post(config: &Config, path: &str, token: &str, json: &str) -> anyhow::Result<String> {
    let head = format!(
        "POST {path} HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\nauthorization: Bearer {token}\r\n\
         content-type: application/json\r\ncontent-length: {}",
        json.len()
    );
    let answer = request(config, &format!("{head}\r\n\r\n{json}"))?;
    match answer.split_once("\r\n\r\n") {
        Some((head, body)) if head.starts_with("HTTP/1.1 200") => Ok(body.to_owned()),
        _ => bail!("it answered `{}`", answer.lines().next().unwrap_or_default()),
    }
}

fn request(config: &Config, request: &str) -> anyhow::Result<String> {
    let mut addresses = config.http_address().to_socket_addrs()?;
    let socket = addresses.find_map(|address| TcpStream::connect_timeout(&address, ANSWER_TIME_MAX).ok());
    let socket = socket.context("it takes no connection")?;
    socket.set_read_timeout(Some(ANSWER_TIME_MAX))?;
    socket.set_nodelay(true)?;
    match config.identity()?.tls {
        Some(tls) => exchange(
            StreamOwned::new(ClientConnection::new(tls.dialing, Tls::subject(config.name))?, socket),
            request,
        ),
        None => exchange(socket, request),
    }
}

fn exchange(mut stream: impl Read + Write, request: &str) -> anyhow::Result<String> {
    stream.write_all(request.as_bytes())?;
    let mut answer = Vec::new();
    // What has come counts even if the connection then ends abruptly.
    _ = stream.read_to_end(&mut answer);
    Ok(String::from_utf8_lossy(&answer).into_owned())
}
