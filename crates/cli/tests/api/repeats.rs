//! A command that is run again pays nothing more, and gives the first run's results, whatever that run has changed.

use keelhaul_client::new_id;

use crate::{Venue, sheets::listed_venue};

impl Venue {
    /// Broker 1's client pledges this to broker 2's, under `ref` 1.
    fn pledge(&self, amount: &str) {
        self.answer(&format!("reservation|add|--account|10|--ref|1|--to|20|--amount|{amount}|--as|1"))
            .unwrap();
    }
}

#[test]
fn the_venues_key_sends_no_row_that_does_not_say_whose_it_is_until_it_names_an_owner() {
    let venue = listed_venue();
    let payment = "op,from,to,asset,amount\ntransfer,10,20,EUR,12.50\n";
    let later = "op,by,from,to,asset,amount\ntransfer,0,10,20,EUR,1.00\ntransfer,,10,20,EUR,12.50\n";
    for (sheet, line) in [(payment, 2), (later, 3)] {
        let error = venue.submit_sheet(sheet, "--strict").unwrap_err();
        assert!(error.contains(&format!("line {line} has no `by`")) && error.contains("--for"), "{error}");
    }
    assert!(venue.submit_sheet(payment, "--for|1").unwrap().contains("Confirmed"));
    assert!(venue.submit_sheet(payment, "--as|1").unwrap().contains("Applied nothing now"));
    venue.put("own.csv", payment);
    assert!(venue.answer("submit|own.csv|--stream|own|--for|0").unwrap().contains("Confirmed"));
}

#[test]
fn a_file_that_used_up_another_brokers_pledge_goes_on_when_it_has_grown() {
    let venue = listed_venue();
    venue.pledge("500.00 EUR");
    let mut sheet = "op,account,ref,from,to,asset,amount\ncapture,10,1,,,,500.00 EUR\n".to_owned();
    venue.submit_sheet(&sheet, "--as|2|--strict").unwrap();
    sheet += "transfer,,,20,21,EUR,0.01\n";
    venue.submit_sheet(&sheet, "--as|2|--strict").unwrap();
    let results = venue.text("out.csv");
    assert_eq!(results.matches(",ok,").count(), 2, "{results}");

    venue.pledge("1 GROWTH");
    assert!(venue.submit_sheet(&sheet, "--as|2|--strict").unwrap().contains("Applied nothing now"));
    assert_eq!(venue.text("out.csv"), results);
    let error = venue.submit_sheet(&(sheet + "capture,10,1,,,,1.00 EUR\n"), "--as|2").unwrap_err();
    assert!(error.contains("must be in GROWTH"), "{error}");
}

#[test]
fn a_repeated_capture_or_release_gives_its_first_result_when_the_pledge_is_gone_or_is_another_assets() {
    let venue = listed_venue();
    for verb in ["capture", "release"] {
        let command =
            |id| format!("reservation|{verb}|--account|10|--ref|1|--amount|12.50 EUR|--as|2|--id|{id}");
        let same = command(new_id());
        venue.pledge("12.50 EUR");
        let first = venue.answer(&same).unwrap();
        assert_eq!(venue.answer(&same).unwrap(), first);
        let error = venue.answer(&command(new_id())).unwrap_err();
        assert!(error.contains("failed: "), "a new one gets the venue's verdict, and not {error}");

        venue.pledge("1 GROWTH");
        assert_eq!(venue.answer(&same).unwrap(), first);
        assert!(venue.answer(&command(new_id())).unwrap_err().contains("must be in GROWTH"));
        venue.answer("reservation|release|--account|10|--ref|1|--as|2").unwrap();
    }
}
