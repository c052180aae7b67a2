//! The last words on a connection of HTTP/1.1 that the port closes between two calls.
//!
//! That protocol cannot announce a close, so a call may be on its way, and its client could not tell whether it was
//! taken. So the port answers it in advance, with a refusal. A client that has sent nothing drops the connection.

use std::{
    io::{self, Read, Write},
    net::TcpStream,
    pin::Pin,
    task::{Context, Poll, Waker},
};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::listener::HTTP1_BUFFER_BYTES;

/// Sends a refusal with this JSON for its body, unless that would have to wait.
pub(crate) fn say_farewell(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    body: &str,
) -> Poll<io::Result<()>> {
    let (mut socket, context) = (Pin::new(socket), &mut Context::from_waker(Waker::noop()));
    _ = socket.as_mut().poll_write(context, refusal(body).as_bytes())?;
    _ = socket.as_mut().poll_shutdown(context)?;
    // A socket that is closed with bytes unread resets its connection, which can overtake the refusal.
    socket
        .poll_read(context, &mut ReadBuf::uninit(Vec::with_capacity(HTTP1_BUFFER_BYTES).spare_capacity_mut()))
}

/// The same, for a connection that the port has not taken in. Its socket does not block.
pub(crate) fn turn_away(mut socket: TcpStream, body: &str) -> io::Result<u64> {
    socket.write_all(refusal(body).as_bytes())?;
    io::copy(&mut socket.take(HTTP1_BUFFER_BYTES as u64), &mut io::sink())
}

fn refusal(body: &str) -> String {
    // No call has been read, so nothing shows whether a proxy has sent it before.
    format!(
        "HTTP/1.1 429 Too Many Requests\r\ncontent-type: application/json\r\nretry-after: 1\r\n\
         keelhaul-proxied: unknown\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    )
}
