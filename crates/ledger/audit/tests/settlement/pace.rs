//! A poster that has been given a way to work at a low priority.

use std::{cell::Cell, iter::repeat, rc::Rc};

use keelhaul_poster::Poster;
use keelhaul_protocol::Role;

use crate::{
    assert_settles,
    stage::{History, Stage, node},
    traffic,
};

#[test]
fn a_poster_that_keeps_up_compresses_in_the_background() {
    thread_local!(static HAS_YIELDED: Cell<bool> = const { Cell::new(false) });
    let mut stage = Stage::new(1, Rc::new(History::new(traffic(7, 1000), repeat(100))));
    let id = node(Role::Poster, 0);
    let poster = Poster::new(id, &stage.topology, Default::default()).with_background(|step| {
        HAS_YIELDED.set(true);
        step();
    });
    stage.world.start(id, poster);
    assert_settles(&mut stage, "in the background");
    assert!(HAS_YIELDED.get(), "it never yielded");
}
