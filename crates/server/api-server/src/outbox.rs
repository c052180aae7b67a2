//! A queue to one task, for a session's answers.
//!
//! A session that speaks now and then finds none of its memory in the processor's caches. This is one small allocation,
//! where a channel of tokio's is several, and moves on to fresh memory with each message.

use std::{
    collections::VecDeque,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use parking_lot::Mutex;

struct Queue<T> {
    items: VecDeque<T>,
    /// There is none once the receiver is gone.
    sender_count: Option<usize>,
    receiver: Option<Waker>,
}

pub struct Sender<T>(Arc<Mutex<Queue<T>>>);
pub struct Receiver<T>(Arc<Mutex<Queue<T>>>);

pub fn channel<T>() -> (Sender<T>, Receiver<T>) {
    let queue = Arc::new(Mutex::new(Queue { items: VecDeque::new(), sender_count: Some(1), receiver: None }));
    (Sender(queue.clone()), Receiver(queue))
}

impl<T> Sender<T> {
    /// If the receiver is gone, the item is dropped.
    pub fn send(&self, item: T) {
        let mut queue = self.0.lock();
        if queue.sender_count.is_some() {
            queue.items.push_back(item);
            queue.receiver.take().into_iter().for_each(Waker::wake);
        }
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        self.0.lock().sender_count.iter_mut().for_each(|count| *count += 1);
        Self(self.0.clone())
    }
}

impl<T> Drop for Sender<T> {
    fn drop(&mut self) {
        let mut queue = self.0.lock();
        queue.sender_count = queue.sender_count.map(|count| count - 1);
        if queue.sender_count == Some(0) {
            queue.receiver.take().into_iter().for_each(Waker::wake);
        }
    }
}

impl<T> Receiver<T> {
    /// The next item, or `None` once all senders are gone.
    pub fn poll_next(&mut self, context: &Context<'_>) -> Poll<Option<T>> {
        let mut queue = self.0.lock();
        if queue.items.is_empty() && queue.sender_count != Some(0) {
            queue.receiver = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(queue.pop())
    }

    /// The next item, if it is there.
    pub fn try_next(&mut self) -> Option<T> {
        self.0.lock().pop()
    }
}

impl<T> Queue<T> {
    /// An empty queue keeps no memory.
    fn pop(&mut self) -> Option<T> {
        let item = self.items.pop_front();
        if self.items.is_empty() {
            self.items = VecDeque::new();
        }
        item
    }
}

impl<T> Drop for Receiver<T> {
    fn drop(&mut self) {
        let gone = Queue { items: VecDeque::new(), sender_count: None, receiver: None };
        let _unread = std::mem::replace(&mut *self.0.lock(), gone);
    }
}

#[test]
fn it_ends_with_its_last_sender_and_keeps_nothing_for_a_receiver_that_is_gone() {
    let context = Context::from_waker(Waker::noop());
    let (sender, mut receiver) = channel();
    let other = sender.clone();
    sender.send(1);
    drop(sender);
    assert_eq!([receiver.poll_next(&context), receiver.poll_next(&context)], [Some(1).into(), Poll::Pending]);
    other.send(2);
    drop(other);
    assert_eq!(
        [receiver.poll_next(&context), receiver.poll_next(&context)],
        [Some(2), None].map(Poll::Ready)
    );

    let (item, (sender, receiver)) = (Arc::new(()), channel());
    sender.send(item.clone());
    drop(receiver);
    sender.send(item.clone());
    assert_eq!(Arc::strong_count(&item), 1);
}
