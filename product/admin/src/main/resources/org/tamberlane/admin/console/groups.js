/** The lists of orders and of advertisers, and the page of one. */
import { call, isReader } from "./api.js";
import { el, figure, fill, link, pill, table } from "./dom.js";
import { button } from "./editors.js";
import { dollars } from "./format.js";
import { pastDays } from "./history.js";

const PAGE_ROWS = 50;

/** @type {(amount?: string | null) => string} */
const limit = (amount) => (amount ? dollars(amount) : "None");

/** @type {(root: HTMLElement, collection: string, report: (work: Promise<void>) => void) => import("./main.js").Page} */
export function groupsPage(root, collection, report) {
  const part = el("div.stack");
  /** Where each page up to the present one starts. */
  let starts = [""];
  async function run() {
    const mine = starts;
    const query = new URLSearchParams({ limit: PAGE_ROWS, ...(mine.length > 1 && { after: mine.at(-1) }) });
    const page = await call(`${collection}?${query}`);
    /** @type {(label: string, next: string[]) => HTMLElement} */
    const turn = (label, next) =>
      button(label, () => {
        starts = next;
        report(run());
      });
    if (mine !== starts) {
      return;
    }
    fill(
      part,
      el(
        "div.row.apart",
        el("h1", collection === "orders" ? "Orders" : "Advertisers"),
        el("div.row.actions", !isReader() && link(`New ${collection.slice(0, -1)}`, "new", collection)),
      ),
      el(
        "div.card",
        table(
          ["Id", "Name", "Advertiser", "Status", "Daily budget", "Total budget"],
          page[collection].map((/** @type {any} */ group) => [
            link(group.id, collection, group.id),
            group.name ?? "",
            group.advertiser ?? group.id,
            pill(group.status, group.status),
            limit(group.daily_budget),
            limit(group.total_budget),
          ]),
        ),
        page[collection].length === 0 &&
          el("p.muted", "None has a record yet. Campaigns need one only to share a budget or a cap."),
      ),
      el(
        "div.row",
        mine.length > 1 && turn("Previous", mine.slice(0, -1)),
        page.next && turn("Next", [...mine, page.next]),
      ),
    );
  }
  fill(root, part);
  return { refreshes: [{ about: `the ${collection}`, part, everyMillis: 5000, run }] };
}

/** @type {(root: HTMLElement, collection: string, id: string) => import("./main.js").Page} */
export function groupPage(root, collection, id) {
  const path = `${collection}/${encodeURIComponent(id)}`;
  const part = el("div.stack");
  async function run() {
    const [group, spend, days] = await Promise.all([call(path), call(`${path}/spend`), pastDays(path)]);
    fill(
      part,
      el(
        "div.row.apart",
        el(
          "div",
          el("div.row", el("h1", id), pill(group.status, group.status)),
          el("p.muted", [group.name, group.advertiser, group.time_zone].filter(Boolean).join("  ·  ")),
        ),
        el("div.row.actions", link("Settings", collection, id, "settings")),
      ),
      el(
        "div.columns",
        el("div.card", figure("Daily budget", limit(group.daily_budget))),
        el("div.card", figure("Charged today", dollars(spend.charged))),
        el("div.card", figure("Total budget", limit(group.total_budget))),
        el("div.card", figure("Charged on all days", dollars(spend.total_charged))),
      ),
      days,
    );
  }
  fill(root, part);
  return { refreshes: [{ about: `this ${collection.slice(0, -1)}`, part, everyMillis: 10_000, run }] };
}
