"""A little protobuf and HTTP/2, written by hand."""

import socket


def varint(number):
    out = bytearray()
    while number > 127:
        out.append(number & 127 | 128)
        number >>= 7
    return bytes(out) + bytes([number])


def field(number, value):
    """One field of protobuf: a number, or bytes."""
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    value = value.encode() if isinstance(value, str) else value
    return varint(number << 3 | 2) + varint(len(value)) + value


def grpc_body(message):
    return b"\0" + len(message).to_bytes(4, "big") + message


def h2_frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + payload


def h2_headers(stream, method, path, key=None, is_end=False):
    """Each header is a literal, of under 127 bytes."""
    pairs = [
        (":method", method),
        (":scheme", "http"),
        (":path", path),
        (":authority", "x"),
        ("content-type", "application/grpc"),
    ]
    pairs += [("authorization", f"Bearer {key}")] if key else []
    block = b"".join(
        b"\0" + bytes([len(name)]) + name.encode() + bytes([len(text)]) + text.encode() for name, text in pairs
    )
    return h2_frame(1, 4 | is_end, stream, block)


class Http2:
    """A connection on which frames are written by hand. `window` is what the client lets each answer send."""

    def __init__(self, url, window):
        self.socket = socket.create_connection(("127.0.0.1", int(url.rpartition(":")[2])), 10)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file = self.socket.makefile("rb")
        settings = h2_frame(4, 0, 0, b"\0\4" + window.to_bytes(4, "big")) + h2_frame(
            8, 0, 0, (1 << 30).to_bytes(4, "big")
        )
        self.send(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + settings)
        # What the server lets the connection and each stream send. The answer to a ping comes after it has said so.
        self.connection_window = self.stream_window = 65_535
        for _ in range(2):
            self.send(h2_frame(6, 0, 0, bytes(8)))
            while (frame := self.read())[0] != 6:
                kind, flags, _, payload = frame
                if kind == 8:
                    self.connection_window += int.from_bytes(payload, "big")
                elif kind == 4 and not flags:
                    values = {
                        payload[at + 1]: int.from_bytes(payload[at + 2 : at + 6], "big")
                        for at in range(0, len(payload), 6)
                    }
                    self.stream_window = values.get(4, self.stream_window)
                    self.send(h2_frame(4, 1, 0))

    def send(self, data):
        self.socket.sendall(data)

    def read(self):
        """The next frame's kind, flags, stream and payload."""
        head = self.file.read(9)
        if len(head) < 9:
            raise ConnectionError("the connection was closed")
        return head[3], head[4], int.from_bytes(head[5:], "big"), self.file.read(int.from_bytes(head[:3], "big"))
