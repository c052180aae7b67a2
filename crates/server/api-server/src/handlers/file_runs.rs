//! Recording and finding the runs of `keelhaul submit`.

use std::collections::BTreeSet;

use keelhaul_api_types::{self as rpc, file_run_change::Change};
use keelhaul_clearing::BrokerId;
use keelhaul_gateway::Call;
use keelhaul_protocol::{
    api::{Code, Failure},
    file_runs::{Digest, EarlierRun, FILE_VERSIONS_MAX, FileRun, FileVersion, RunChange, parse_name},
    results::Read,
};

use crate::{broker_quota::Work, caller::Caller, service::stream_id};

pub async fn list(caller: &Caller, file: rpc::FileRun) -> Result<rpc::EarlierRuns, Failure> {
    let read = Read::FileRuns(checked(caller, file)?);
    let runs = caller.with_permit(Work::Lookup).await?.read(read, None).await?.1.unwrap_file_runs();
    caller.expect_items(runs.len())?;
    Ok(rpc::EarlierRuns { runs: runs.into_iter().map(shown).collect() })
}

fn shown(run: EarlierRun) -> rpc::EarlierRun {
    rpc::EarlierRun {
        broker: run.stream.broker.0.into(),
        stream: run.stream.name,
        same_file: run.is_same_file,
        finished: run.is_finished,
        last_seq: 0,
    }
}

pub async fn find_applied(
    caller: &Caller,
    request: rpc::AppliedFilesRequest,
) -> Result<rpc::AppliedFiles, Failure> {
    if request.files.len() > FILE_VERSIONS_MAX {
        return Err(Code::TooLarge.because(format_args!("field `files` holds at most {FILE_VERSIONS_MAX}")));
    }
    let version = |file: &rpc::FileVersion| {
        parse_name(&file.name).map(|(owner, contents)| FileVersion { owner, contents, count: file.count })
    };
    let files = request.files.iter().map(version).collect::<Option<_>>();
    let files =
        files.ok_or_else(|| Code::Malformed.because("field `name` is not that of a file's contents"))?;
    let read = Read::AppliedFiles(first_by(request.first_by)?, digest(&request.first)?, files);
    let (_, found) = caller.with_permit(Work::ReadingLatest(usize::MAX)).await?.read(read, None).await?;
    let (files, stream_lengths, mut doubts, date) = found.unwrap_applied_files();
    let doubted = BTreeSet::from_iter(request.doubted_brokers);
    doubts.retain(|(run, _)| doubted.contains(&run.stream.broker.0.into()));
    doubts.dedup();
    caller.expect_items(files.len() + stream_lengths.len() + doubts.len())?;
    let files = files.into_iter().map(|file| rpc::AppliedFile {
        broker: file.stream.broker.0.into(),
        stream: file.stream.name,
        count: file.count,
        has_grown: file.has_grown,
    });
    let doubts = Vec::from_iter(doubts.into_iter().map(|(mut run, last_seq)| {
        if ![BrokerId::VENUE, run.stream.broker].contains(&caller.broker) {
            run.stream.name.clear();
        }
        rpc::EarlierRun { last_seq, ..shown(run) }
    }));
    Ok(rpc::AppliedFiles { files: files.collect(), stream_lengths, doubts, date: date.to_string() })
}

pub async fn record(caller: &Caller, request: rpc::FileRunChange) -> Result<rpc::FileRunRecorded, Failure> {
    let change = match request.change {
        Some(Change::Begin(file)) => RunChange::Begin(checked(caller, file)?),
        Some(Change::Finish(file)) => {
            let FileRun { stream, contents, .. } = checked(caller, file)?;
            RunChange::End(stream, Some(contents))
        }
        Some(Change::Abandon(name)) => RunChange::End(stream_id(caller.broker, name)?, None),
        None => return Err(Code::Malformed.because("give `begin`, `finish` or `abandon`")),
    };
    let call = Call::FileRun(change, caller.write_access()?.key);
    // Admission does not see it, so only the permit keeps a broker from flooding the log.
    caller.with_permit(Work::Lookup).await?.call(call).await?;
    Ok(rpc::FileRunRecorded {})
}

fn checked(caller: &Caller, file: rpc::FileRun) -> Result<FileRun, Failure> {
    Ok(FileRun {
        stream: stream_id(caller.broker, file.stream)?,
        contents: digest(&file.contents)?,
        first: digest(&file.first)?,
        first_by: first_by(file.first_by)?,
        last: (!file.last.is_empty()).then(|| digest(&file.last)).transpose()?,
    })
}

fn digest(bytes: &[u8]) -> Result<Digest, Failure> {
    Digest::try_from(bytes).map_err(|_| Code::Malformed.because("a digest has 16 bytes"))
}

fn first_by(broker: u32) -> Result<BrokerId, Failure> {
    broker.try_into().map(BrokerId).map_err(|_| Code::Malformed.because("field `first_by` is over 65,535"))
}
