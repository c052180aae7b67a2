//! A file of XML, read as the list of its one message's fields.

use std::io::Read;

use quick_xml::{
    NsReader, XmlVersion,
    errors::{Error, IllFormedError, SyntaxError},
    escape::resolve_xml_entity,
    events::{BytesStart, Event},
    name::{Namespace, ResolveResult},
};

pub const FILE_BYTES_MAX: usize = 256 << 10;
/// Each field keeps its whole path, so this bounds their size as well as their depth.
const PATH_BYTES_MAX: usize = 512;
/// What stands before a message's name and version in its namespace.
pub const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:";

/// Why a file holds no message.
#[derive(Debug, PartialEq)]
pub enum Fault {
    /// It may be the beginning of one.
    Unfinished,
    Invalid(String),
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        match error {
            Error::Syntax(error) if error != SyntaxError::InvalidBangMarkup => Self::Unfinished,
            error => invalid(format_args!("is not well-formed XML: {error}")),
        }
    }
}

fn invalid(why: impl ToString) -> Fault {
    Fault::Invalid(why.to_string())
}

/// Each element that has no children, and each attribute, by a path such as `SttlmAmt/Amt/@Ccy`.
pub type Fields = Vec<(String, String)>;

#[derive(Debug, Default, PartialEq)]
pub struct Document {
    /// As in `sese.023.001.11`.
    pub kind: String,
    /// What is inside `Document`.
    pub fields: Fields,
    /// What is inside the `AppHdr`, if it came in an envelope with one.
    pub header: Fields,
}

impl Document {
    pub fn parse(bytes: &[u8]) -> Result<Self, Fault> {
        if bytes.len() > FILE_BYTES_MAX {
            return Err(invalid(format_args!("is larger than {} KiB", FILE_BYTES_MAX >> 10)));
        }
        // A writer may set a file's length before it fills it, and a byte order mark may be cut short.
        if bytes.len() < 3 || bytes.ends_with(&[0, 0]) {
            return Err(Fault::Unfinished);
        }
        let mut decoded = Vec::new();
        keelhaul_environment::decoded(bytes).read_to_end(&mut decoded).map_err(invalid)?;
        let text = str::from_utf8(&decoded).map_err(|error| match error.error_len() {
            None => Fault::Unfinished,
            Some(_) => invalid(ENCODINGS),
        })?;
        if !text.trim_start().starts_with(['<', char::REPLACEMENT_CHARACTER]) && !text.trim().is_empty() {
            return Err(invalid("is not XML"));
        }
        Walk::default().read(text)
    }
}

const ENCODINGS: &str = "is neither UTF-8 nor UTF-16 with a byte order mark";

#[derive(Default)]
struct Walk {
    document: Document,
    /// From the root to the element that is open, with a slash before each name.
    path: String,
    /// The text since the last tag.
    text: String,
    /// Whether that tag was a start tag.
    is_leaf: bool,
    has_root: bool,
    /// Inside `Document` or `AppHdr`: whether it is the former, and the length of its path.
    part: Option<(bool, usize)>,
}

impl Walk {
    fn read(mut self, text: &str) -> Result<Document, Fault> {
        let mut reader = NsReader::from_str(text);
        reader.config_mut().expand_empty_elements = true;
        loop {
            let (namespace, event) = match reader.read_resolved_event() {
                Err(Error::IllFormed(IllFormedError::UnclosedReference))
                | Err(Error::Syntax(SyntaxError::InvalidBangMarkup))
                    if !text.trim_end().ends_with('>') =>
                {
                    return Err(Fault::Unfinished);
                }
                read => read?,
            };
            match event {
                Event::Start(tag) => self.open(&tag, namespace)?,
                Event::End(_) => self.close()?,
                Event::Text(text) => self.text.push_str(&text),
                Event::CData(text) => self.text.push_str(&text),
                Event::GeneralRef(name) => match (name.resolve_char_ref()?, resolve_xml_entity(&name)) {
                    (Some(character), _) => self.text.push(character),
                    (_, Some(text)) => self.text.push_str(text),
                    _ => return Err(invalid("has an entity, and none is allowed")),
                },
                Event::DocType(_) => return Err(invalid("has a DOCTYPE, and none is allowed")),
                Event::Decl(declaration) => {
                    let name = declaration.encoding().and_then(Result::ok).unwrap_or("utf".into());
                    if !text.is_ascii() && !name.to_ascii_lowercase().starts_with("utf") {
                        return Err(invalid(ENCODINGS));
                    }
                }
                Event::Comment(_) | Event::PI(_) | Event::Empty(_) => {}
                Event::Eof if !self.has_root || !self.path.is_empty() => return Err(Fault::Unfinished),
                // Some senders put the header before the document, with no envelope.
                Event::Eof if self.document.kind.is_empty() && !self.document.header.is_empty() => {
                    return Err(Fault::Unfinished);
                }
                Event::Eof if self.document.kind.is_empty() => {
                    return Err(invalid("has no Document in a namespace of ISO 20022"));
                }
                Event::Eof => return self.drop_spaces().map(|()| self.document),
            }
        }
    }

    fn open(&mut self, tag: &BytesStart, namespace: ResolveResult) -> Result<(), Fault> {
        self.drop_spaces()?;
        let (name, kind) = match namespace {
            ResolveResult::Bound(Namespace(uri)) => (tag.local_name(), uri.strip_prefix(NAMESPACE)),
            _ => (tag.local_name(), None),
        };
        let name = name.into_inner();
        if name.contains(['/', '@']) {
            return Err(invalid(format_args!("is not well-formed XML: {name} is no name")));
        }
        let is_foreign = matches!(self.part, Some((true, _))) && kind != Some(&self.document.kind);
        self.path.extend(["/", if is_foreign { "{another namespace}" } else { "" }, name]);
        (self.is_leaf, self.has_root) = (true, true);
        if self.path.len() > PATH_BYTES_MAX {
            return Err(invalid("is nested too deeply"));
        }
        match (self.part, name, kind) {
            (None, "Document", Some(_)) if !self.document.kind.is_empty() => {
                return Err(invalid("has more than one Document: give each a file of its own"));
            }
            (None, "Document", Some(kind)) => {
                (self.document.kind, self.part) = (kind.to_owned(), Some((true, self.path.len())))
            }
            (None, "AppHdr", _) => self.part = Some((false, self.path.len())),
            _ => {}
        }
        for attribute in tag.attributes() {
            let attribute = attribute.map_err(Error::from)?;
            let value = attribute.normalized_value(XmlVersion::Implicit1_0)?;
            if attribute.key.prefix().is_none() && attribute.key.0 != "xmlns" {
                self.add(&format!("/@{}", attribute.key.0), &value);
            }
        }
        Ok(())
    }

    fn close(&mut self) -> Result<(), Fault> {
        if std::mem::take(&mut self.is_leaf) {
            let text = std::mem::take(&mut self.text);
            self.add("", &text);
        }
        self.drop_spaces()?;
        self.part.take_if(|&mut (_, length)| length == self.path.len());
        self.path.truncate(self.path.rfind('/').unwrap_or(0));
        Ok(())
    }

    fn add(&mut self, suffix: &str, value: &str) {
        let Some((is_document, length)) = self.part.filter(|&(_, length)| length < self.path.len()) else {
            return;
        };
        let fields = if is_document { &mut self.document.fields } else { &mut self.document.header };
        fields.push((format!("{}{suffix}", &self.path[length + 1..]), value.trim().to_owned()));
    }

    fn drop_spaces(&mut self) -> Result<(), Fault> {
        let stray = std::mem::take(&mut self.text);
        // Half of a character of UTF-16 is decoded so.
        match stray.trim().trim_end_matches(char::REPLACEMENT_CHARACTER) {
            "" => Ok(()),
            _ => Err(invalid("has text between its elements")),
        }
    }
}
