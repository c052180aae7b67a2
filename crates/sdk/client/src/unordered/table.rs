//! The requests with ids, each in exactly one state. Nothing else changes a state, or the index that follows from it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Instant,
};

/// When a request that awaits no answer is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Turn {
    /// After any pause, when the window has room.
    InWindow,
    AtOnce,
    /// It was asked to wait long. The cause may be its own, so it holds up no others.
    NotBefore(Instant),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// The answer to this attempt is awaited.
    Sent(u64),
    Waiting(Turn),
}

pub struct Table<Request> {
    entries: BTreeMap<u64, (State, Box<Request>)>,
    /// Exactly the entries that wait.
    waiting: BTreeSet<(Turn, u64)>,
}

impl<Request> Table<Request> {
    pub fn new() -> Self {
        Self { entries: BTreeMap::new(), waiting: BTreeSet::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn in_flight(&self) -> usize {
        self.entries.len() - self.waiting.len()
    }

    pub fn contains(&self, key: u64) -> bool {
        self.entries.contains_key(&key)
    }

    pub fn awaits_the_window(&self) -> bool {
        self.waiting.first().is_some_and(|&(turn, _)| turn == Turn::InWindow)
    }

    /// In the order of their keys.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (u64, &Request)> {
        self.entries.iter().map(|(&key, (_, request))| (key, &**request))
    }

    pub fn get_mut(&mut self, key: u64) -> Option<(State, &mut Request)> {
        self.entries.get_mut(&key).map(|(state, request)| (*state, &mut **request))
    }

    pub fn insert(&mut self, key: u64, request: Request, turn: Turn) {
        let earlier = self.entries.insert(key, (State::Waiting(turn), request.into()));
        assert!(earlier.is_none(), "no key is used twice");
        self.waiting.insert((turn, key));
    }

    pub fn remove(&mut self, key: u64) -> Request {
        let (state, request) = self.entries.remove(&key).expect("it was just found");
        if let State::Waiting(turn) = state {
            self.waiting.remove(&(turn, key));
        }
        *request
    }

    /// Has a request wait for this turn, whatever it did before.
    pub fn wait(&mut self, key: u64, turn: Turn) {
        let (state, _) = self.entries.get_mut(&key).expect("it was just found");
        if let State::Waiting(earlier) = std::mem::replace(state, State::Waiting(turn)) {
            self.waiting.remove(&(earlier, key));
        }
        self.waiting.insert((turn, key));
    }

    /// Has every request that is in flight wait for the window.
    pub fn recall_all(&mut self) {
        let sent = self.entries.iter().filter(|(_, (state, _))| matches!(state, State::Sent(_)));
        Vec::from_iter(sent.map(|(&key, _)| key)).into_iter().for_each(|key| self.wait(key, Turn::InWindow));
    }

    pub fn end_postponements(&mut self, now: Instant) {
        let postponed = self.waiting.iter().rev().map_while(|&(turn, key)| match turn {
            Turn::NotBefore(until) => Some((until <= now).then_some(key)),
            _ => None,
        });
        Vec::from_iter(postponed.flatten()).into_iter().for_each(|key| self.wait(key, Turn::InWindow));
    }

    /// Sends the first `count_max` of those that wait for this turn. `send` names each attempt.
    pub fn send(&mut self, turn: Turn, count_max: usize, mut send: impl FnMut(u64, &mut Request) -> u64) {
        for (_, key) in self.waiting.extract_if((turn, 0)..=(turn, u64::MAX), |_| true).take(count_max) {
            let (state, request) = self.entries.get_mut(&key).expect("only an entry can wait");
            *state = State::Sent(send(key, request));
        }
    }
}
