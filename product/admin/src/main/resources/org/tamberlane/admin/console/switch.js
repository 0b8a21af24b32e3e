/** The stop switch, for a token that may work it. */
import { call, callLines, isOperator, positionOf } from "./api.js";
import { el, fill, set, table } from "./dom.js";
import { button } from "./editors.js";
import { keepUnsettledInView } from "./notices.js";
import { outcomeOf } from "./outcome.js";
import { localTime } from "./zones.js";

const SHOWN_TURNS = 20;

/** @typedef {{region?: string, exchange?: string}} Scope */

/** @type {(scope: Scope) => string} */
const where = ({ region, exchange }) =>
  region ? `in ${region}` : exchange ? `for the exchange ${exchange}` : "everywhere";

/** `banner` says what is stopped, and `controls` turn the switches. @type {() => {banner: HTMLElement, controls: HTMLElement, refresh: () => Promise<void>}} */
export function stopSwitch() {
  const banner = set(el("div.stack"), { id: "switches", hidden: "" });
  const starts = el("div.row");
  const outcomes = el("div");
  const kinds = { "": "Everywhere", region: "In a region", exchange: "For an exchange" };
  const kind = set(el("select", ...Object.entries(kinds).map(([value, label]) => new Option(label, value))), {
    "aria-label": "Where to stop",
  });
  const name = set(el("input"), { "aria-label": "Its name", placeholder: "Its name", pattern: ".*\\S.*", hidden: "" });
  const form = el("form.row", kind, name, set(el("button", "Stop bidding"), { id: "stop" }));
  const controls = set(el("section.card", el("h2", "Stop switch"), el("div.row.apart", form, starts), outcomes), {
    hidden: "",
  });

  /** @type {(bidding: any) => void} */
  function show(bidding) {
    const stopped = [
      ...(bidding.enabled ? [] : [{}]),
      ...bidding.stopped_regions.map((/** @type {string} */ region) => ({ region })),
      ...bidding.stopped_exchanges.map((/** @type {string} */ exchange) => ({ exchange })),
    ];
    /** @type {string[]} */
    const drained = bidding.drained_regions ?? [];
    banner.hidden = stopped.length + drained.length === 0;
    fill(
      banner,
      stopped.length > 0 && el("p.banner.bad", `Bidding is stopped ${stopped.map(where).join(", and ")}.`),
      ...drained.map((region) =>
        el(
          "p.banner.amber",
          `${region} is drained: its bidders send their clients away, and bid on what still arrives.`,
        ),
      ),
    );
    /** @type {(label: string, scope: Scope) => HTMLElement} */
    const start = (label, scope) => button(label, () => turn(label, true, scope, positionOf(bidding)));
    // One start ends both a region's stop and its drain.
    const lifting = (/** @type {Scope} */ scope) =>
      `Lift the stop ${drained.includes(scope.region) ? "and the drain " : ""}${where(scope)}`;
    fill(
      starts,
      ...stopped.map((scope) => start(lifting(scope), scope)),
      ...drained
        .filter((region) => !bidding.stopped_regions.includes(region))
        .map((region) => start(`End the drain of ${region}`, { region })),
    );
    controls.hidden = !isOperator();
  }

  /** @type {(what: string, enabled: boolean, scope: Scope, fence?: string | null) => void} */
  function turn(what, enabled, scope, fence) {
    if (!confirm(`${what}?`)) {
      return;
    }
    // Each has its own, so that no stop waits for an earlier turn's answer.
    const outcome = outcomeOf(`The switch ${where(scope)}`);
    fill(outcomes, outcome.element);
    keepUnsettledInView();
    outcome.send(async () => {
      const headers = fence ? { "Tamberlane-Fence": fence } : {};
      show(await call("bidding", { method: "PUT", headers, body: JSON.stringify({ enabled, ...scope }) }));
      return `The ${enabled ? "start" : "stop"} ${where(scope)} is saved.`;
    });
  }

  kind.onchange = () => Object.assign(name, { hidden: !kind.value, required: Boolean(kind.value) });
  form.onsubmit = (event) => {
    event.preventDefault();
    const scope = kind.value ? { [kind.value]: name.value.trim() } : {};
    turn(`Stop all bidding ${where(scope)}`, false, scope);
  };
  return { banner, controls, refresh: async () => show(await call("bidding")) };
}

/** Who turned the switches lately. @type {() => import("./main.js").Refresh} */
export function pastTurns() {
  const part = set(el("section.card"), { hidden: "" });
  async function run() {
    const { lines } = await callLines("changes?campaign=fleet/bidding", Infinity);
    const rows = lines.slice(-SHOWN_TURNS).map(({ time, actor, field, value }) => {
      const [kind, ...name] = field.split(".");
      const what =
        kind === "drain"
          ? `${value === "drained" ? "Drained" : "Ended the drain of"} ${name.join(".")}`
          : `${value === "stopped" ? "Stopped" : "Started"} ${where({ [kind]: name.join(".") })}`;
      return [localTime(time, "UTC").replace("T", " "), actor || "–", what];
    });
    fill(part, el("h2", "Its latest turns"), table(["Time in UTC", "By", "What"], rows.reverse())).hidden =
      rows.length === 0;
  }
  return { about: "the stop switch's turns", part, everyMillis: 5000, run };
}
