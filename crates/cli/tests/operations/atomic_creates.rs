//! A front for `s3s-fs` that makes `If-None-Match` atomic, as it is on S3 and as docs/history.md requires.
//!
//! That server looks whether an object exists and then writes it, so of two overlapping creations both succeed.

use std::{
    collections::HashMap,
    io::{self, BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
};

/// A lock for each object that anyone has tried to create.
type Locks = Mutex<HashMap<String, Arc<Mutex<()>>>>;

/// Passes requests on to a server's port for as long as the process lives, and gives its own port.
pub fn serve_before(server_port: u16) -> u16 {
    let listener = TcpListener::bind(("127.0.0.1", 0)).unwrap();
    let (port, locks) = (listener.local_addr().unwrap().port(), Arc::<Locks>::default());
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let locks = locks.clone();
            // A failure closes the connection, which is how the client learns that the server is away.
            thread::spawn(move || pass_on(&client, server_port, &locks));
        }
    });
    port
}

/// Serves one request.
fn pass_on(mut client: &TcpStream, server_port: u16, locks: &Locks) -> io::Result<()> {
    let mut reader = BufReader::new(client);
    let head: Vec<_> =
        (&mut reader).lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
    let request_line = head.first().ok_or(io::ErrorKind::UnexpectedEof)?;
    let header = |name| head.iter().find_map(|line| line.strip_prefix(name));
    let mut body = vec![0; header("content-length: ").map_or(0, |length| length.parse().unwrap())];
    reader.read_exact(&mut body)?;

    let lock = header("if-none-match: ")
        .map(|_| locks.lock().unwrap().entry(request_line.clone()).or_default().clone());
    let _turn = lock.as_ref().map(|lock| lock.lock().unwrap());
    let mut server = TcpStream::connect(("127.0.0.1", server_port))?;
    server.write_all(&[head.join("\r\n").as_bytes(), b"\r\nconnection: close\r\n\r\n", &body].concat())?;
    let mut response = Vec::new();
    server.read_to_end(&mut response)?;
    client.write_all(&response)
}
