//! Puts the answers to the pieces of a stream's request together again.

use std::sync::{Arc, Mutex};

use crate::{Code, Failure, Results};

/// Tells a caller what became of its request.
pub type Done = Box<dyn FnOnce(Result<Results, Failure>) + Send>;

struct Joined {
    answers: Vec<Option<Result<Results, Failure>>>,
    missing: usize,
    done: Option<Done>,
}

/// One callback for each of `count` pieces. When all have been called, so is `done`.
pub fn join(count: usize, done: Done) -> impl Iterator<Item = Done> {
    let joined =
        Arc::new(Mutex::new(Joined { answers: vec![None; count], missing: count, done: Some(done) }));
    (0..count).map(move |place| -> Done {
        let joined = joined.clone();
        Box::new(move |answer| {
            let mut joined = joined.lock().expect("nothing panics under this lock");
            joined.answers[place] = Some(answer);
            joined.missing -= 1;
            if joined.missing == 0 {
                let done = joined.done.take().expect("each piece is answered once");
                done(combine(joined.answers.drain(..).flatten().collect()));
            }
        })
    })
}

fn combine(answers: Vec<Result<Results, Failure>>) -> Result<Results, Failure> {
    let may_be_applied = |answer: &Result<Results, Failure>| match answer {
        Ok(_) => true,
        Err(failure) => matches!(failure.code, Code::OutcomeUnknown | Code::AlreadyApplied),
    };
    let is_old =
        |answer: &Result<Results, Failure>| answer.as_ref().is_err_and(|it| it.code == Code::AlreadyApplied);
    let is_partial = answers.iter().any(may_be_applied) && !answers.iter().all(is_old);
    let mut results = Results::default();
    for answer in answers {
        match answer {
            Ok(piece) => results.append(piece, true),
            // A refusal would promise that nothing of the request was applied.
            Err(failure) if is_partial => {
                return Err(failure.in_doubt(format_args!(
                    "it was sent in pieces, and only its first {} transactions are confirmed",
                    results.len()
                )));
            }
            Err(failure) => return Err(failure),
        }
    }
    Ok(results)
}
