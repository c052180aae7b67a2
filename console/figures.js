// From the nodes' counters, which only grow, to what happened lately.

const BUCKET_PREFIX = "wait_us_bucket:";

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
      if (metrics.uptime_ms > before?.uptime_ms) this.nodes.get(name).steps.push([before, metrics]);
      last.set(name, metrics);
    }
  }

  growth(name, metric) {
    const step = ([before, after]) => Math.max((after[metric] ?? 0) - (before[metric] ?? 0), 0);
    return sum(this.nodes.get(name).steps.map(step));
  }

  rate(name, metric) {
    return (1000 * this.growth(name, metric)) / this.growth(name, "uptime_ms") || 0;
  }

  roleGrowth(role, metric) {
    return sum(this.#names(role).map((name) => this.growth(name, metric)));
  }

  refusalRate() {
    const refusals = ["overloaded", "settlement_backlog", "unavailable", "halted"];
    const rates = (name) => refusals.map((code) => this.rate(name, `failed_${code}_total`));
    return sum(this.#names("gateway").flatMap(rates));
  }

  // The wait that this share of transactions stayed within, interpolated inside its bucket as Prometheus
  // does. It is null if none was confirmed.
  waitMs(share) {
    const rank = share * this.roleGrowth("gateway", "wait_us_count");
    if (rank === 0) return null;
    const [, metrics] = this.#names("gateway").flatMap((name) => this.nodes.get(name).steps)[0];
    const buckets = Object.keys(metrics).filter((name) => name.startsWith(BUCKET_PREFIX));
    const boundsUs = buckets.map((name) => Number(name.slice(BUCKET_PREFIX.length))).filter(Number.isFinite);
    let [lowUs, below] = [0, 0];
    for (const highUs of boundsUs.sort((left, right) => left - right)) {
      const within = this.roleGrowth("gateway", BUCKET_PREFIX + highUs);
      if (within >= rank) return (lowUs + ((highUs - lowUs) * (rank - below)) / (within - below)) / 1000;
      [lowUs, below] = [highUs, within];
    }
    return lowUs / 1000;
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
