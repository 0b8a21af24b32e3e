/** The fleet's page: traffic, latency, no-bid reasons and nodes, by region. */
import { call } from "./api.js";
import { bars, sparkline } from "./charts.js";
import { el, figure, fill, pill, set } from "./dom.js";
import { count, millis, percent } from "./format.js";
import { pastTurns, stopSwitch } from "./switch.js";

const MOST_NODES_NAMED = 8;

/** @type {Record<string, string>} */
const REASONS = {
  no_funded_match: "No funded match",
  too_costly: "Too costly to match",
  no_permit: "No permit",
  wins_behind: "Ledger behind with wins",
  no_notices: "The exchange's notices have stopped",
  deadline: "Out of time",
  unsent: "Too late to send",
  disclosure: "Needs a DSA disclosure",
  unreadable_restriction: "Unreadable rule",
};

/** @type {Record<string, string>} */
const REGION_STATES = {
  healthy: "Healthy",
  degraded: "Degraded",
  drained: "Drained",
  stopped: "Stopped",
  not_bidding: "Not bidding",
  unknown: "Unknown",
};

/** @type {(root: HTMLElement) => import("./main.js").Page} */
export function fleetPage(root) {
  const switches = stopSwitch();
  const turns = pastTurns();
  const live = el("span.muted.claim");
  const body = el("div.stack");
  const part = el("div.stack", el("div.row.apart", el("h1", "Fleet"), live), switches.banner, body);
  fill(root, part, switches.controls, turns.part);
  async function refreshTraffic() {
    const [traffic, status] = await Promise.all([call("traffic", {}, JSON.parse), call("nodes")]);
    live.textContent = `Live from ${status.seen_from}, with the last two minutes`;
    showTraffic(body, traffic, status);
  }
  return {
    // Apart, because traffic and nodes still answer while the ledger has no leader.
    refreshes: [
      { about: "the fleet", part, everyMillis: 1000, run: refreshTraffic },
      {
        about: "the stop switch",
        part: switches.banner,
        everyMillis: 3000,
        run: switches.refresh,
      },
      turns,
    ],
  };
}

/** @type {(body: HTMLElement, traffic: any, status: any) => void} */
function showTraffic(body, { fleet, regions, unknown_regions: unknown }, status) {
  const without = unknown.length > 0 && fleet.requests !== null ? `, without ${unknown.join(", ")}` : "";
  /** @type {(label: string, value: string, values: number[], tone: string) => HTMLElement} */
  const tile = (label, value, values, tone) =>
    el("div.card", figure(label + without, value), sparkline(label, 48, [{ values, tone }]));
  fill(
    body,
    status.cut_off &&
      el(
        "p.banner.amber",
        `${status.seen_from} is cut off from most ledger nodes, so it can't tell how the rest of the fleet is. Open the console on another.`,
      ),
    el(
      "div.columns",
      tile("Requests a second", count(fleet.requests), fleet.history.requests, "blue"),
      tile("Bids a second", count(fleet.bids), fleet.history.bids, "amber"),
      tile("Wins a second", count(fleet.wins), fleet.history.wins, "green"),
      tile("Latency, 99th percentile", millis(fleet.p99_ms), fleet.history.p99_ms, "violet"),
    ),
    el(
      "div.columns",
      ...Object.entries(regions).map(([name, traffic]) =>
        regionCard(
          name,
          status.regions[name],
          traffic,
          status.nodes.filter((/** @type {any} */ node) => node.region === name),
        ),
      ),
    ),
  );
}

/** @type {(name: string, health: any, traffic: any, nodes: any[]) => HTMLElement} */
function regionCard(name, health, traffic, nodes) {
  const troubled = nodes.filter((node) => !["ready", "up"].includes(node.state));
  const named = [...troubled, ...nodes.filter((node) => !troubled.includes(node))].slice(0, MOST_NODES_NAMED);
  const reasons = Object.entries(traffic.no_bids)
    .filter(([, rate]) => rate > 0)
    .sort((a, b) => b[1] - a[1])
    .map(([reason, rate]) => ({
      label: reasonLabel(reason),
      value: rate,
      text: percent(rate, traffic.requests),
      tone: "grey",
    }));
  return el(
    "section.card.region",
    el("div.row.apart", el("h2", name), pill(`${health.state}.claim`, REGION_STATES[health.state])),
    el("p.muted.claim", health.detail),
    el(
      "div.row.apart",
      figure("Requests/s", count(traffic.requests)),
      figure("Median", millis(traffic.p50_ms)),
      figure("p99", millis(traffic.p99_ms)),
    ),
    sparkline(`Requests and bids in ${name}`, 96, [
      { values: traffic.history.requests, tone: "blue" },
      { values: traffic.history.bids, tone: "amber" },
    ]),
    el("div.row.muted", el("span.key.blue", "Requests"), el("span.key.amber", "Bids")),
    el("p.section", "Nodes"),
    el(
      "div.row.nodes.claim",
      ...named.map((node) => nodePill(node, name)),
      nodes.length > named.length && el("span.muted", `and ${count(nodes.length - named.length)} more`),
    ),
    el("p.section", "No-bids, as a share of requests"),
    reasons.length > 0
      ? bars(reasons, traffic.requests)
      : el("p.muted", traffic.requests === null ? "Unknown." : "None just now."),
  );
}

/** @type {(reason: string) => string} */
const reasonLabel = (reason) => REASONS[reason] ?? reason[0].toUpperCase() + reason.slice(1).replaceAll("_", " ");

/** @type {(node: any, region: string) => HTMLElement} */
function nodePill(node, region) {
  const notes = [node.leads_shards?.length > 0 && "leader", !["ready", "up"].includes(node.state) && node.state];
  const text = [node.name.replace(`${region}-`, ""), ...notes.filter(Boolean)].join(" · ");
  return set(pill(node.state, text), { title: [`${node.name} is ${node.state}`, ...(node.problems ?? [])].join("\n") });
}
