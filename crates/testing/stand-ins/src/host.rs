//! Runs a stand-in on a thread, with the name, the key and the port that the plan gives a real node.

use std::{net::TcpListener, sync::mpsc, thread};

use anyhow::Context;
use keelhaul_node::Config;
use keelhaul_protocol::{Fatal, Io, Message, Node, NodeId, Report, Time, Topology};
use keelhaul_runtime::{Handle, Runtime, Sockets};

/// A [`Node`] that cannot fail, and has nothing to report.
pub trait StandIn: Send + 'static {
    fn receive(&mut self, _from: NodeId, _message: Message, _io: &mut dyn Io) {}

    fn advance(&mut self, _io: &mut dyn Io) -> Time {
        Time::MAX
    }
}

/// It only keeps its links up.
pub struct Silent;

impl StandIn for Silent {}

struct AsNode<S>(S);

impl<S: StandIn> Node for AsNode<S> {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        self.0.receive(from, message, io);
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        Ok(self.0.advance(io))
    }

    fn reconfigure(&mut self, _: &Topology) {}

    fn report(&self) -> Report {
        Report::healthy()
    }
}

/// A stand-in, which runs until this is dropped.
pub struct Running<S>(Handle<AsNode<S>>);

impl<S: StandIn> Running<S> {
    pub fn start(config: &Config, sockets: Sockets, stand_in: S) -> anyhow::Result<Self> {
        let name = config.name;
        let listener =
            TcpListener::bind(config.endpoint()).with_context(|| format!("{name} cannot listen"))?;
        let (runtime, handle) = Runtime::new(config.identity()?, config.cluster_view()?, listener, sockets)?;
        thread::Builder::new().name(name.to_string()).spawn(move || runtime.run(AsNode(stand_in)))?;
        Ok(Self(handle))
    }

    pub fn cast(&self, call: impl FnOnce(&mut S, &mut dyn Io) + Send + 'static) {
        self.0.cast(|node, io| call(&mut node.0, io)).expect("a stand-in keeps up with the load");
    }

    pub fn call<R: Send + 'static>(&self, call: impl FnOnce(&mut S) -> R + Send + 'static) -> R {
        let (sender, result) = mpsc::channel();
        self.cast(move |stand_in, _| _ = sender.send(call(stand_in)));
        result.recv().expect("a stand-in runs to the end")
    }
}
