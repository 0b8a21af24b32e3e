/** The lists of orders and of advertisers, and the page of one. */
import { call, isReader } from "./api.js";
import { campaignTable } from "./campaigns.js";
import { warningOfAdvertiser, warningOfCaps } from "./consequences.js";
import { el, figure, fill, link, statusPill, table } from "./dom.js";
import { button } from "./editors.js";
import { count, dollars } from "./format.js";
import { pastChanges, pastDays } from "./history.js";

const PAGE_ROWS = 50;

/** @type {(amount?: string | null) => string} */
const limit = (amount) => (amount ? dollars(amount) : "None");

/** Bidding stops when a budget has no room for a bid, so most are never spent to the last digit. */
const CRUMB_DOLLARS = 0.01;

/** @type {(budget: string | undefined, charged: string) => boolean} */
const isSpent = (budget, charged) => Number(budget) - Number(charged) <= Math.min(CRUMB_DOLLARS, Number(charged));

/** @type {(group: any, spend?: any) => HTMLElement} */
function stateOf(group, spend) {
  const hasEnded = Date.parse(group.end_time) <= Date.now();
  const hasSpent =
    spend &&
    (isSpent(group.total_budget, spend.total_charged)
      ? "spent"
      : isSpent(group.daily_budget, spend.charged) && "spent for today");
  return statusPill(group.status, hasEnded ? "ended" : hasSpent);
}

/** @type {(root: HTMLElement, collection: string, report: (work: Promise<void>) => void) => import("./main.js").Page} */
export function groupsPage(root, collection, report) {
  const part = el("div.stack");
  /** Where each page up to the present one starts. */
  let starts = [""];
  async function run() {
    const mine = starts;
    const query = new URLSearchParams({ limit: PAGE_ROWS, ...(mine.length > 1 && { after: mine.at(-1) }) });
    const page = await call(`${collection}?${query}`);
    const spends = await Promise.all(
      page[collection].map(
        (/** @type {any} */ group) =>
          group.status === "active" &&
          (group.daily_budget || group.total_budget) &&
          call(`${collection}/${encodeURIComponent(group.id)}/spend`),
      ),
    );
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
          page[collection].map((/** @type {any} */ group, /** @type {number} */ i) => [
            link(group.id, collection, group.id),
            group.name ?? "",
            group.advertiser ?? group.id,
            stateOf(group, spends[i]),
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
    const group = await call(path);
    const [spend, days, members, changes, ...warnings] = await Promise.all([
      call(`${path}/spend`),
      // For a group with no daily budget, the API gives the sum of its members'.
      pastDays(path, Boolean(group.daily_budget)),
      call(`campaign-search?${new URLSearchParams({ [collection.slice(0, -1)]: group.id, limit: PAGE_ROWS })}`),
      pastChanges(`${collection}/${group.id}`, group.time_zone),
      warningOfCaps(group),
      collection === "advertisers" && warningOfAdvertiser(group.id),
    ]);
    fill(
      part,
      el(
        "div.row.apart",
        el(
          "div",
          el("div.row", el("h1", id), stateOf(group, spend)),
          el("p.muted", [group.name, group.advertiser, group.time_zone].filter(Boolean).join("  ·  ")),
        ),
        el("div.row.actions", link("Settings", collection, id, "settings")),
      ),
      ...warnings.map((warning) => warning && el("p.banner.amber", warning)),
      el(
        "div.columns",
        el("div.card", figure("Daily budget", limit(group.daily_budget))),
        el("div.card", figure("Charged today", dollars(spend.charged))),
        el("div.card", figure("Total budget", limit(group.total_budget))),
        el("div.card", figure("Charged on all days", dollars(spend.total_charged))),
      ),
      el(
        "section.card.members",
        el("h2", `Campaigns: ${count(members.found)}`),
        members.found > PAGE_ROWS && el("p.muted", `These are the ${PAGE_ROWS} that were charged most today.`),
        members.found > 0 && el("div.table", campaignTable(members.campaigns)),
      ),
      days,
      changes,
    );
  }
  fill(root, part);
  return { refreshes: [{ about: `this ${collection.slice(0, -1)}`, part, everyMillis: 10_000, run }] };
}
