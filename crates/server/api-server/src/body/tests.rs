use axum::body::Body;
use futures_util::stream;

use super::*;
use crate::memory::Memory;

#[tokio::test]
async fn a_request_of_unstated_length_is_cut_when_the_budget_is_spent() {
    let mut flood = Body::from_stream(stream::repeat(Ok::<_, Failure>(Bytes::from(vec![0; 1 << 20]))));
    let memory = Memory::new(Default::default());
    let flooding = memory.reserve(0).unwrap();
    assert_eq!(read(&mut flood, 512 << 20, &flooding).await.unwrap_err().code, Code::Overloaded);
    assert!(memory.reserve(1).is_err(), "it was cut early");
    drop(flooding);
    let call = memory.reserve(0).unwrap();
    assert_eq!(read(&mut Body::from("{}"), 2, &call).await.unwrap(), "{}");
    assert_eq!(read(&mut flood, 2 << 20, &call).await.unwrap_err().code, Code::TooLarge);
}

#[tokio::test]
async fn a_stated_length_counts_once_and_before_any_of_it_is_read() {
    let (memory, mut body) = (Memory::new(Default::default()), Body::from(vec![0; 2 << 20]));
    let call = memory.reserve(255 << 20).unwrap();
    assert_eq!(read(&mut body, 32 << 20, &call).await.unwrap_err().code, Code::Overloaded);
    assert!(!body.is_end_stream());
    assert!(read(&mut Body::from(vec![0; 1 << 20]), 32 << 20, &call).await.is_ok());
}

#[tokio::test]
async fn a_body_that_is_discarded_is_read_to_its_end() {
    let pieces = std::iter::repeat_n(Ok::<_, Failure>(Bytes::from_static(b"piece")), 100);
    let mut body = Body::from_stream(stream::iter(pieces));
    discard(&mut body).await;
    assert!(next_piece(&mut body).await.unwrap().is_none());
}
