/** A campaign's past days, and who changed what. */
import { call, callLines } from "./api.js";
import { dayChart } from "./charts.js";
import { difference } from "./difference.js";
import { el, fill, link, table } from "./dom.js";
import { count, daysBefore, dollars, percent } from "./format.js";
import { localTime } from "./zones.js";

const DAYS = 14;
export const MOST_CHANGES = 100_000;
const SHOWN_CHANGES = 200;

/**
 * Of a campaign, order or advertiser, with the days of which it has no record left out.
 * @type {(path: string, withBudgets?: boolean) => Promise<HTMLElement>}
 */
export async function pastDays(path, withBudgets = true) {
  const today = await call(`${path}/spend`);
  const earlier = await Promise.all(
    Array.from({ length: DAYS - 1 }, (_, i) =>
      call(`${path}/spend?day=${daysBefore(today.day, i + 1)}`).catch((error) =>
        error.status === 404 ? undefined : Promise.reject(error),
      ),
    ),
  );
  const days = [today, ...earlier].filter(Boolean);
  return el(
    "section.card",
    el(
      "div.row.apart",
      el("h2", `The last ${DAYS} days`),
      el("div.row.muted", el("span.key.amber", "Charged"), withBudgets && el("span.key.blue", "Budget")),
    ),
    dayChart(days.toReversed().map((day) => (withBudgets ? day : { ...day, budget: null }))),
    table(
      ["Day", ...(withBudgets ? ["Budget", "Charged", "Share of budget"] : ["Charged"]), "Held", "Written off", "Wins"],
      days.map((day) => [
        day.day,
        ...(withBudgets
          ? [
              day.budget === null ? "None" : dollars(day.budget),
              dollars(day.charged),
              percent(Number(day.charged), Number(day.budget)),
            ]
          : [dollars(day.charged)]),
        dollars(day.held),
        dollars(day.written_off),
        count(day.wins),
      ]),
    ),
  );
}

/** `subject` is a campaign's id, or as in `orders/spring`. @type {(subject: string, zone: string) => Promise<HTMLElement>} */
export async function pastChanges(subject, zone) {
  const changes = await callLines(`changes?${new URLSearchParams({ campaign: subject })}`, MOST_CHANGES);
  const shown = changes.lines.slice(-SHOWN_CHANGES).reverse();
  return el(
    "section.card.changes",
    el("h2", "Who changed what"),
    shown.length < changes.lines.length &&
      el(
        "p.muted",
        `These are the last ${SHOWN_CHANGES} of ${changes.isCut ? "the first " : ""}${count(changes.lines.length)}. /v1/changes has them all.`,
      ),
    table(
      [`Time in ${zone}`, "By", "Field", "From", "To"],
      shown.map((change) => [
        localTime(change.time, zone).replace("T", " "),
        change.actor,
        change.field,
        ...difference(String(change.previous ?? ""), String(change.value ?? "")),
      ]),
    ),
  );
}

/** @type {(root: HTMLElement, id: string) => import("./main.js").Page} */
export function historyPage(root, id) {
  const path = `campaigns/${encodeURIComponent(id)}`;
  const part = el("div.stack");
  async function run() {
    const campaign = await call(path);
    fill(part, ...(await Promise.all([pastDays(path), pastChanges(id, campaign.time_zone)])));
  }
  fill(root, el("h1", link(id, "campaigns", id), ": history"), part);
  return { refreshes: [{ about: "this campaign", part, everyMillis: 30_000, run }] };
}
