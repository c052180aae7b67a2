//! The hashes kept for one partition's [tree of accounts](super::quad).
//!
//! Leaves are not kept: they would take half as much memory as the state itself. So the unit of work is a *group*, the
//! four neighbouring accounts under one lowest node, which are all hashed if one has changed. Heights count from there.
//!
//! Nor is a node kept that has only one child, so there are fewer than two hashes for each group, whatever the ids are.
//! A hash is *lifted* through such nodes, by hashing it with zeros, to just below the next one that branches.

use super::{
    Hash,
    arena::Arena,
    lanes::Lanes,
    quad::{self, EMPTY, PARTITION_LEVELS, Quad, Siblings},
};
use crate::prefetch;

/// That of the partition's root.
const HEIGHT: usize = PARTITION_LEVELS - 1;
const ROOT: u32 = 0;

/// Accounts are never closed, so no group is ever removed.
#[derive(Clone, Debug, Default)]
pub(super) struct AccountTree {
    nodes: Arena<Node>,
}

/// A group, or a node that branches.
#[derive(Clone, Copy, Debug, Default)]
struct Node {
    /// As lifted.
    hash: Hash,
    /// The place of its children, of which only those that exist are kept.
    link: u32,
    /// From the high bits down: any group below it, its height in four bits, and a bit for each child that exists.
    shape: u32,
}

impl Node {
    fn new(group: u32, height: usize, children: u32, link: u32) -> Self {
        Self { hash: EMPTY, link, shape: group << 8 | (height as u32) << 4 | children }
    }

    fn group(&self) -> u32 {
        self.shape >> 8
    }

    fn height(&self) -> usize {
        (self.shape >> 4 & 0xf) as usize
    }

    fn children(&self) -> u32 {
        self.shape & 0xf
    }

    /// The place of a child that exists. With 4, it is the place after the last.
    fn child(&self, child: usize) -> u32 {
        /// The number of bits in each value of four, since not every x86-64 can count them.
        const BITS: [u8; 16] = [0, 1, 1, 2, 1, 2, 2, 3, 1, 2, 2, 3, 2, 3, 3, 4];
        self.link + u32::from(BITS[(self.children() & ((1 << child) - 1)) as usize])
    }

    fn has(&self, child: usize) -> bool {
        self.shape >> child & 1 == 1
    }
}

/// A node whose hash is stale, and the height to which that must be lifted.
#[derive(Clone, Copy)]
struct Visit {
    place: u32,
    top: u8,
}

/// Which child of its ancestor at this height a group is under.
fn child_at(height: usize, group: u32) -> usize {
    (group >> (2 * height - 2) & 3) as usize
}

/// The height of the lowest node that is over both groups.
fn height_over(one: u32, other: u32) -> usize {
    (u32::BITS - (one ^ other).leading_zeros()).div_ceil(2) as usize
}

fn alone(hash: Hash, child: usize) -> Quad {
    let mut quad = [EMPTY; 4];
    quad[child] = hash;
    quad
}

impl AccountTree {
    pub fn root(&self) -> Hash {
        if self.nodes.is_empty() { EMPTY } else { self.nodes[ROOT].hash }
    }

    /// Takes the hashes of one or more groups, which are in order and may be new, and rehashes all above them.
    /// `hash_group` is asked for an old group that gets a nearer neighbour, and so is lifted less far.
    pub fn update(
        &mut self,
        groups: &[u32],
        hashes: &[Hash],
        hash_group: impl Fn(u32) -> Hash,
        lanes: &mut Lanes,
    ) {
        let mut by_height = self.descend(groups, hashes, hash_group);
        let (mut lifted, mut results) = (std::mem::take(&mut by_height[0]), Vec::with_capacity(groups.len()));
        for (height, branches) in by_height.iter().enumerate().skip(1) {
            lifted.retain(|visit| usize::from(visit.top) >= height);
            for visit in &lifted {
                let node = &self.nodes[visit.place];
                let mut children = [&EMPTY; 4];
                children[child_at(height, node.group())] = &node.hash;
                lanes.push_quad(children);
            }
            for visit in branches {
                lanes.push_quad(self.children(&self.nodes[visit.place]));
            }
            lanes.finish(&mut results);
            lifted.extend(branches);
            lifted.iter().zip(&results).for_each(|(visit, &hash)| self.nodes[visit.place].hash = hash);
        }
    }

    /// Puts the groups in their places, and gives the nodes on the way, by height. It goes down all paths side by side,
    /// so that their cache misses overlap.
    fn descend(
        &mut self,
        groups: &[u32],
        hashes: &[Hash],
        hash_group: impl Fn(u32) -> Hash,
    ) -> [Vec<Visit>; HEIGHT + 1] {
        if self.nodes.is_empty() {
            self.nodes.insert(&[Node::new(groups[0], 0, 0, 0)]);
        }
        let mut by_height: [Vec<Visit>; _] = std::array::from_fn(|_| Vec::with_capacity(groups.len()));
        let mut queue = Vec::with_capacity(HEIGHT * groups.len());
        queue.push((Visit { place: ROOT, top: HEIGHT as u8 }, 0, groups.len() as u32));
        let mut next = 0;
        while let Some(&(visit, mut start, end)) = queue.get(next) {
            next += 1;
            let (node, own) = (&self.nodes[visit.place], &groups[start as usize..end as usize]);
            let height = node
                .height()
                .max(height_over(node.group(), own[0]))
                .max(height_over(own[0], own[own.len() - 1]));
            by_height[height].push(visit);
            if height == 0 {
                self.nodes[visit.place].hash = hashes[start as usize];
                continue;
            }
            let wanted = own.iter().fold(0, |bits, &group| bits | 1 << child_at(height, group));
            if height > node.height() || wanted & !node.children() != 0 {
                let (old, child) = (*node, child_at(height, node.group()));
                self.branch(visit.place, height, own);
                // A node that was pushed down is lifted less far, even if nothing under it has changed.
                if height > old.height() && wanted >> child & 1 == 0 {
                    let place = self.nodes[visit.place].child(child);
                    by_height[old.height()].push(Visit { place, top: height as u8 - 1 });
                    if old.height() == 0 {
                        self.nodes[place].hash = hash_group(old.group());
                    }
                }
            }
            let node = &self.nodes[visit.place];
            let first: *const Node = &self.nodes[node.link];
            [0, 64, 128, 4 * size_of::<Node>() - 1]
                .into_iter()
                .for_each(|byte| prefetch(first.wrapping_byte_add(byte)));
            for run in own.chunk_by(|&one, &other| child_at(height, one ^ other) == 0) {
                let visit = Visit { place: node.child(child_at(height, run[0])), top: height as u8 - 1 };
                queue.push((visit, start, start + run.len() as u32));
                start += run.len() as u32;
            }
        }
        by_height
    }

    /// Makes a node one of this height, with a child over each of these groups.
    fn branch(&mut self, place: u32, height: usize, groups: &[u32]) {
        let (old, mut children, mut present) = (self.nodes[place], [Node::default(); 4], 0_u32);
        let mut any_under = [None; 4];
        groups.iter().for_each(|&group| any_under[child_at(height, group)] = Some(group));
        let mut count = 0;
        for (child, group) in any_under.into_iter().enumerate() {
            let kept = match height == old.height() {
                true => old.has(child).then(|| self.nodes[old.child(child)]),
                false => (child == child_at(height, old.group())).then_some(old),
            };
            if let Some(node) = kept.or(group.map(|group| Node::new(group, 0, 0, 0))) {
                (children[count], present, count) = (node, present | 1 << child, count + 1);
            }
        }
        if height == old.height() {
            self.nodes.remove(old.link, (old.child(4) - old.link) as usize);
        }
        self.nodes[place] = Node::new(old.group(), height, present, self.nodes.insert(&children[..count]));
    }

    #[inline(always)]
    fn children(&self, node: &Node) -> [&Hash; 4] {
        // Which children exist is too random to branch on.
        let (last, mut children) = (node.child(4) - 1, [&EMPTY; 4]);
        for (child, hash) in children.iter_mut().enumerate() {
            let nearest = &self.nodes[node.child(child).min(last)];
            *hash = std::hint::select_unpredictable(node.has(child), &nearest.hash, &EMPTY);
        }
        children
    }

    fn quad(&self, node: &Node) -> Quad {
        self.children(node).map(|hash| *hash)
    }

    /// The siblings from a group, which need not exist, up to the root.
    pub fn path(&self, group: u32, hash_group: impl Fn(u32) -> Hash) -> [Siblings; HEIGHT] {
        let mut quads = [[EMPTY; 4]; HEIGHT];
        let mut next = (!self.nodes.is_empty()).then_some(ROOT);
        while let Some(node) = next.take().map(|place| &self.nodes[place]) {
            let (height, parting) = (node.height(), height_over(node.group(), group));
            if parting > height {
                // The path leaves this node's among the nodes that are not kept.
                let lift = |hash, height| alone(hash, child_at(height, node.group()));
                let own =
                    if height == 0 { hash_group(node.group()) } else { quad::hash_quad(&self.quad(node)) };
                let below =
                    (height + 1..parting).fold(own, |hash, height| quad::hash_quad(&lift(hash, height)));
                quads[parting - 1] = lift(below, parting);
            } else if height > 0 {
                quads[height - 1] = self.quad(node);
                next = Some(child_at(height, group))
                    .filter(|&child| node.has(child))
                    .map(|child| node.child(child));
            }
        }
        std::array::from_fn(|level| quad::siblings(&quads[level], group >> (2 * level)))
    }
}
