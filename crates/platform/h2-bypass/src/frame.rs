//! As much of the framing of HTTP/2 (RFC 9113, sections 4 and 6) as it takes to tell frames apart.

pub const HEAD_BYTES: usize = 9;
/// Every end takes frames of this size.
pub const PAYLOAD_BYTES_MAX: usize = 16 << 10;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PUSH_PROMISE: u8 = 5;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;

const END_STREAM: u8 = 1;
const ACK: u8 = 1;
const END_HEADERS: u8 = 4;

#[derive(Clone, Copy)]
pub struct Head {
    pub length: usize,
    kind: u8,
    flags: u8,
    pub stream: u32,
}

impl Head {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let &[high, middle, low, kind, flags, ref stream @ ..] = bytes.first_chunk::<HEAD_BYTES>()?;
        let length = u32::from_be_bytes([0, high, middle, low]) as usize;
        Some(Self { length, kind, flags, stream: u32::from_be_bytes(*stream) & (u32::MAX >> 1) })
    }

    pub fn is_data(self) -> bool {
        self.kind == DATA && self.length > 0
    }

    /// Whether it is data that has no padding, and does not end its stream.
    pub fn is_plain_data(self) -> bool {
        self.is_data() && self.flags == 0
    }

    pub fn is_reset(self) -> bool {
        self.kind == RST_STREAM
    }

    pub fn ends_stream(self) -> bool {
        matches!(self.kind, DATA | HEADERS) && self.flags & END_STREAM != 0
    }

    pub fn acknowledges_settings(self) -> bool {
        self.kind == SETTINGS && self.flags & ACK != 0
    }

    /// Whether no frame may follow it but the rest of its headers.
    pub fn is_continued(self) -> bool {
        matches!(self.kind, HEADERS | PUSH_PROMISE | CONTINUATION) && self.flags & END_HEADERS == 0
    }
}

fn push(bytes: &mut Vec<u8>, kind: u8, stream: u32, payload: &[u8]) {
    let [_, high, middle, low] = (payload.len() as u32).to_be_bytes();
    bytes.extend([high, middle, low, kind, 0]);
    bytes.extend(stream.to_be_bytes());
    bytes.extend_from_slice(payload);
}

pub fn push_data(bytes: &mut Vec<u8>, stream: u32, payload: &[u8]) {
    assert!(payload.len() <= PAYLOAD_BYTES_MAX);
    push(bytes, DATA, stream, payload);
}

/// Stream 0 is the connection. An update of 0 would be an error.
pub fn push_window_update(bytes: &mut Vec<u8>, stream: u32, increment: usize) {
    if increment > 0 {
        push(bytes, WINDOW_UPDATE, stream, &(increment as u32).to_be_bytes());
    }
}

/// Follows the frames in one direction, however the bytes are cut.
#[derive(Default)]
pub struct Scanner {
    /// The beginning of a head whose end has yet to come.
    head: [u8; HEAD_BYTES],
    head_bytes: usize,
    /// How much is to come of the last frame.
    pub left: usize,
    is_continued: bool,
}

impl Scanner {
    pub fn after_preface(bytes: usize) -> Self {
        Self { left: bytes, ..Self::default() }
    }

    /// Whether any frame may come next.
    pub fn is_between_frames(&self) -> bool {
        self.left == 0 && self.head_bytes == 0 && !self.is_continued
    }

    /// Passes over the next bytes, and tells of each head that ends in them.
    pub fn scan(&mut self, mut bytes: &[u8], mut note: impl FnMut(Head)) {
        while self.left < bytes.len() {
            bytes = &bytes[std::mem::take(&mut self.left)..];
            let (part, rest) = bytes.split_at(bytes.len().min(HEAD_BYTES - self.head_bytes));
            self.head[self.head_bytes..][..part.len()].copy_from_slice(part);
            (self.head_bytes, bytes) = (self.head_bytes + part.len(), rest);
            if let Some(head) = Head::parse(&self.head[..self.head_bytes]) {
                (self.head_bytes, self.left, self.is_continued) = (0, head.length, head.is_continued());
                note(head);
            }
        }
        self.left -= bytes.len();
    }

    /// How many of the next bytes come before the first head that passes a test, if that is whole among them.
    pub fn find(&self, bytes: &[u8], mut test: impl FnMut(Head) -> bool) -> Option<(usize, Head)> {
        let mut place = self.left;
        if self.head_bytes > 0 {
            let mut head = self.head;
            head[self.head_bytes..].copy_from_slice(bytes.get(..HEAD_BYTES - self.head_bytes)?);
            let head = Head::parse(&head)?;
            assert!(!test(head), "a head is found before any of it is passed");
            place = HEAD_BYTES - self.head_bytes + head.length;
        }
        loop {
            let head = Head::parse(bytes.get(place..)?)?;
            if test(head) {
                return Some((place, head));
            }
            place += HEAD_BYTES + head.length;
        }
    }
}
