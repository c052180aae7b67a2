// From the nodes' counters, which only grow, to what happened lately.

const WAIT_BUCKET = /^wait_seconds_bucket\{le="(.*)"\}$/;

export const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);

// What each node did over a run of statuses. Time is each node's own uptime, so a report that arrives late
// does not bend a rate, and a restart shows.
export class Span {
  constructor(statuses) {
    this.nodes = new Map();
    const last = new Map();
    for (const { name, role, metrics } of statuses.flatMap((status) => status.nodes)) {
      if (!this.nodes.has(name)) this.nodes.set(name, { role, steps: [] });
      const before = last.get(name);
      if (metrics.uptime_seconds > before?.uptime_seconds) this.nodes.get(name).steps.push([before, metrics]);
      last.set(name, metrics);
    }
  }

  growth(name, metric) {
    const step = ([before, after]) => Math.max((after[metric] ?? 0) - (before[metric] ?? 0), 0);
    return sum(this.nodes.get(name).steps.map(step));
  }

  rate(name, metric) {
    return this.growth(name, metric) / this.growth(name, "uptime_seconds") || 0;
  }

  roleGrowth(role, metric) {
    return sum(this.#names(role).map((name) => this.growth(name, metric)));
  }

  refusalRate() {
    const refusals = ["overloaded", "settlement_backlog", "storage_full", "unavailable", "halted"];
    const rates = (name) => refusals.map((code) => this.rate(name, `errors_total{code="${code}"}`));
    return sum(this.#names("gateway").flatMap(rates));
  }

  // The wait that this share of transactions stayed within, interpolated inside its bucket as Prometheus
  // does. It is null if none was confirmed.
  waitMs(share) {
    const rank = share * this.roleGrowth("gateway", "wait_seconds_count");
    if (rank === 0) return null;
    const [, metrics] = this.#names("gateway").flatMap((name) => this.nodes.get(name).steps)[0];
    const buckets = Object.keys(metrics).flatMap((name) => {
      const bound = WAIT_BUCKET.exec(name)?.[1];
      return bound ? [{ name, highMs: 1000 * Number(bound) }] : [];
    });
    let [lowMs, below] = [0, 0];
    for (const { name, highMs } of buckets.sort((left, right) => left.highMs - right.highMs)) {
      const within = this.roleGrowth("gateway", name);
      if (within >= rank) return lowMs + ((highMs - lowMs) * (rank - below)) / (within - below);
      [lowMs, below] = [highMs, within];
    }
    return lowMs;
  }

  #names(role) {
    return [...this.nodes.keys()].filter((name) => this.nodes.get(name).role === role);
  }
}

// What changed between two statuses that is worth a mark on the plots.
export function events(before, after) {
  const old = new Map(before.nodes.map((node) => [node.name, node]));
  return after.nodes.flatMap(({ name, up, leader, role }) => {
    const was = old.get(name);
    if (was && was.up !== up) return [{ text: `${name} ${up ? "back" : "down"}`, tone: up ? "teal" : "red" }];
    return was && role === "sequencer" && leader && !was.leader
      ? [{ text: `${name} leads`, tone: "blue" }]
      : [];
  });
}
