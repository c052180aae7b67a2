//! Certificates that the venue has signed, and that do not hold.

use keelhaul_audit::{Defect, InvalidBatch};
use keelhaul_base_ledger::Chain;
use keelhaul_clearing::{Packed, Transaction};
use keelhaul_ledger_format::{BatchEnd, Certificate, Notice, Signed, SigningKey, anchor};
use keelhaul_protocol::ledger::{Author, Height, Request};

use super::*;
use crate::stage::archives_key;

fn certificate_of(header: &Header) -> Certificate {
    let keys = [1, 2].map(|seed| SigningKey::from_seed(&[seed; 32]));
    let signatures = keys.iter().map(|key| (key.public(), key.vouch_for(header))).collect();
    Certificate { signatures, ..Certificate::blank(header, 3) }
}

/// An entry that anchors some headers, and certifies up to one.
fn certifying(before: &Watermarks, headers: &[Header], last: &Header) -> Signed {
    let mut payload = anchor(before, headers);
    payload.watermarks = payload.watermarks.certifying(BatchEnd::after(last));
    Signed { certificate: Some(certificate_of(last)), ..Signed::batches(Default::default(), payload) }
}

fn audit_of(entries: [Signed; 2], history: &History) -> Result<u64, InvalidBatch> {
    let (mut chain, transactions) = (Chain::default(), history.transactions.clone());
    let body = Notice::Key { key: archives_key().public(), has_unsigned_past: false }.encode();
    chain.serve(Author::Archive, Request::Post { body, stamp: 0 });
    for entry in entries {
        chain.append(entry.sign(&archives_key(), Chain::head(&chain).tip())).unwrap();
        (0..5).for_each(|_| chain.tick());
    }
    let bodies = move |header: &Header| {
        let batch = &transactions[header.first.0 as usize - 1..header.last.0 as usize];
        Ok(Some(Packed::<Transaction>::from_iter(batch).bytes().clone()))
    };
    let sources = Arc::new([(String::new(), Box::new(bodies) as Box<dyn BodySource>)]);
    let mut audit = Audit::start(&mut chain).unwrap().with_bodies(sources);
    loop {
        match audit.step() {
            Ok(Some(_)) => {}
            Ok(None) => return Ok(audit.summary().checked_batches),
            Err(Error::Wrong(invalid)) => return Err(invalid),
            Err(error) => panic!("{error}"),
        }
    }
}

#[test]
fn a_certificate_that_does_not_hold_makes_its_first_batch_wrong() {
    let history = small_history(9);
    let headers = &history.headers;
    let first = certifying(&Watermarks::default(), &headers[..3], &headers[1]);
    let through = |last: usize| certifying(&first.payload.watermarks, &headers[3..6], &headers[last - 1]);
    let forged = |forge: &dyn Fn(&mut Certificate, &mut Signed)| {
        let (mut certificate, mut entry) = (certificate_of(&headers[4]), through(5));
        forge(&mut certificate, &mut entry);
        Signed { certificate: Some(certificate), ..entry }
    };
    assert_eq!(audit_of([first.clone(), forged(&|_, _| {})], &history), Ok(6));
    let (false_certificate, false_marks) =
        (Defect::FalseCertificate(Height(2)), Defect::FalseWatermarks(Height(2)));
    for (case, entry, defect) in [
        ("one signature", forged(&|it, _| _ = it.signatures.pop_first()), false_certificate),
        (
            "a mirror alone",
            forged(&|it, _| (_, it.mirror_count) = (it.signatures.pop_first(), 1)),
            false_certificate,
        ),
        ("two of four", forged(&|it, _| it.mirror_count = 4), false_certificate),
        (
            "an earlier batch's signatures",
            forged(&|it, _| it.signatures = certificate_of(&headers[3]).signatures),
            false_certificate,
        ),
        (
            "another chain's header",
            forged(&|it, _| *it = certificate_of(&Header { root: [7; 32], ..headers[4] })),
            false_certificate,
        ),
        ("a batch that is not anchored", through(7), false_certificate),
        ("a batch that is certified already", through(2), false_certificate),
        ("a body beside it", forged(&|_, entry| entry.payload.body = "body".into()), false_marks),
        (
            "a denial of the first",
            forged(&|_, entry| entry.payload.watermarks.certified.as_mut().unwrap().after.batch.0 = 2),
            false_marks,
        ),
        ("its watermarks alone", Signed { certificate: None, ..through(5) }, false_marks),
    ] {
        let expected = InvalidBatch { batch: BatchNumber(3), defect };
        assert_eq!(audit_of([first.clone(), entry], &history), Err(expected), "{case}");
    }
}
