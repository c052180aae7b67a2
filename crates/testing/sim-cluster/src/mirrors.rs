//! What must hold of the mirrors once the cluster has healed.

use std::sync::Arc;

use keelhaul_audit::{BodySources, Error, LedgerSource};
use keelhaul_mirror::{BodyFile, read_body_file};
use keelhaul_protocol::{
    Role,
    mirror::Publish,
    settlement::{BatchNumber, Header},
};

use crate::{Coverage, cluster::Cluster, count};

impl Cluster {
    /// The mirrors' disks, as an audit's sources.
    pub fn mirrored_bodies(&mut self) -> BodySources {
        Arc::from_iter(self.of(Role::Mirror).into_iter().map(|id| {
            let disk = self.drive(id).disk.clone();
            let body = move |header: &Header| {
                let file = read_body_file(&mut disk.clone(), header.number, &header.transactions_hash)?;
                BodyFile::parse(&file).map(|file| file.body()).ok_or(std::io::ErrorKind::NotFound.into())
            };
            (id.to_string(), Box::new(body) as _)
        }))
    }

    /// Names a batch on the ledger whose body some mirror lacks.
    pub fn lack_of_a_mirror(&mut self) -> Option<String> {
        self.of(Role::Mirror).into_iter().find_map(|id| {
            let headers = match self.headers_from(BatchNumber(1)) {
                Ok(headers) => headers,
                Err(error) => return Some(error.to_string()),
            };
            let lacking = headers.iter().find(|header| {
                let file = read_body_file(self.drive(id), header.number, &header.transactions_hash);
                file.ok().and_then(|bytes| BodyFile::parse(&bytes)?.transactions(header)).is_none()
            });
            lacking.map(|header| format!("{id} lacks the body of batch {}", header.number.0))
        })
    }

    /// Counts what the chain of a venue with mirrors has come to hold. With `never`, that must be no byte of any body.
    pub fn count_certificates(&mut self, coverage: &mut Coverage) -> Result<(), Error> {
        let publish = self.scenario.topology.publish;
        if !publish.is_always() {
            let marks = self.standing()?.tip.watermarks;
            assert!(
                publish != Publish::Never || marks.cursor.offset == 0,
                "a private venue has published bodies"
            );
            let has_resumed = marks.certified.is_some() && marks.cursor != marks.origin().start;
            count(
                coverage,
                format_args!("chains with certificates: {publish}"),
                marks.certified.is_some().into(),
            );
            count(coverage, "chains with bodies after a certificate", has_resumed.into());
        }
        Ok(())
    }
}
