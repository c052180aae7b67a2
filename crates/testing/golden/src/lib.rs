//! Pins the binary formats, by comparing their schemas with golden files.
//!
//! Postcard writes no names, so swapping two variants or two fields changes what stored bytes mean, and yet every
//! test that writes and reads with one build still passes. A [`Schema`] lists every field and variant that a type can
//! reach, in order. docs/reference/formats.md says which changes are allowed, and `tools/bless-formats` rewrites the files.

mod tracer;

use std::{env, fs, path::PathBuf};

use serde::de::DeserializeOwned;

use crate::tracer::{Findings, Tracer};

/// Whether the golden files are to be written, not compared.
pub fn is_blessing() -> bool {
    env::var_os("KEELHAUL_BLESS").is_some()
}

/// The folder of the golden files.
pub fn folder() -> PathBuf {
    PathBuf::from(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/golden"))
}

/// How some types are encoded.
#[derive(Default)]
pub struct Schema {
    roots: Vec<String>,
    findings: Findings,
}

impl Schema {
    /// Adds a type, under the name of what is stored or sent in it. What it holds as plain bytes must be added too.
    #[must_use]
    pub fn with<T: DeserializeOwned>(mut self, name: &str) -> Self {
        // Each pass takes one more variant of some enum.
        loop {
            let (mut shape, unfinished) = (String::new(), self.findings.unfinished);
            let traced = T::deserialize(Tracer { shape: &mut shape, findings: &mut self.findings });
            traced.unwrap_or_else(|error| panic!("{name} cannot be traced: {error}"));
            if self.findings.unfinished == unfinished {
                self.roots.push(format!("{name}: {shape}\n"));
                return self;
            }
        }
    }

    fn text(&self) -> String {
        let mut definitions: Vec<_> =
            self.findings.definitions.values().map(|lines| lines.join("\n    ")).collect();
        definitions.sort();
        definitions.dedup();
        format!("{}\n{}\n", self.roots.concat(), definitions.join("\n"))
    }

    /// Compares it with the golden file of that name.
    ///
    /// # Panics
    /// If they differ.
    pub fn assert_pinned(&self, name: &str) {
        let (path, text) = (folder().join(format!("{name}.schema")), self.text());
        if is_blessing() {
            return fs::write(path, text).expect("the golden file can be written");
        }
        let pinned = fs::read_to_string(path).unwrap_or_default();
        let difference = text
            .lines()
            .chain(["(the end)"])
            .zip(pinned.lines().chain(["(the end)"]))
            .find(|(now, was)| now != was);
        if let Some((now, was)) = difference {
            panic!(
                "tests/golden/{name}.schema has `{}` where the code has `{}`. If docs/reference/formats.md allows the change, run tools/bless-formats.",
                was.trim(),
                now.trim()
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[test]
    #[expect(dead_code, reason = "the types are only traced")]
    fn every_variant_of_every_nested_enum_is_listed_in_order() {
        #[derive(Deserialize)]
        enum Inner {
            A,
            B(u8, Option<String>),
        }
        #[derive(Deserialize)]
        enum Outer {
            First(Vec<Inner>),
            Second { id: Id },
        }
        #[derive(Deserialize)]
        struct Id([u64; 3]);

        let expected = "root: Outer\n\nenum Inner\n    0 A\n    1 B(u8, Option<string>)\n\
                        enum Outer\n    0 First([Inner])\n    1 Second { id: Id }\nstruct Id([u64; 3])\n";
        assert_eq!(Schema::default().with::<Outer>("root").text(), expected);
    }
}
