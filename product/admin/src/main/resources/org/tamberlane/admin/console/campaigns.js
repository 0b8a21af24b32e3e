/** The list of campaigns. The server searches and sorts, so the page holds only the rows that it shows. */
import { call, download, isReader } from "./api.js";
import { bar } from "./charts.js";
import { cell, el, figure, fill, link, set, statusPill } from "./dom.js";
import { button } from "./editors.js";
import { count, dollars } from "./format.js";

const PAGE_ROWS = 50;
const TYPING_PAUSE_MILLIS = 150;
const HEADINGS = [
  "Campaign",
  "Advertiser",
  "Status",
  "Pacing",
  "Bid CPM",
  "Daily budget",
  "Charged",
  "Held",
  "Share of budget",
];

const QUERY = "tamberlane-search";
const FIRST_QUERY = {
  q: "",
  match: "best",
  status: "",
  underspending: "false",
  sort: "charged",
  page: 1,
  limit: PAGE_ROWS,
};

/** @type {(root: HTMLElement, report: (work: Promise<void>) => void) => import("./main.js").Page} */
export function campaignsPage(root, report) {
  /** Kept through a reload, and while the user looks at one campaign. */
  const query = { ...FIRST_QUERY, ...JSON.parse(sessionStorage.getItem(QUERY)) };
  const edits = [link("Import", "import"), link("New campaign", "new", "campaigns")];
  const saveAll = button("Export all", () => report(download("campaigns?format=csv", "campaigns.csv")));
  const actions = el("div.row.actions", saveAll, ...edits);
  const totals = el("div.columns");
  const scope = set(el("div.row.muted"), { id: "scope" });
  const list = el("div.card.table", campaignTable([]));
  const pager = el("div.row.apart");
  let latest = 0;
  let typing = 0;

  async function refresh() {
    const mine = ++latest;
    const result = await call(`campaign-search?${new URLSearchParams(query)}`);
    const lastPage = Math.max(1, Math.ceil(result.found / PAGE_ROWS));
    if (mine === latest && query.page > lastPage) {
      query.page = lastPage;
      await refresh();
    } else if (mine === latest) {
      const archived = query.status === "archived" ? 0 : Number(result.archived_budget ?? 0);
      fill(
        totals,
        el("div.card", figure("Campaigns", count(result.found))),
        el("div.card", figure("Daily budgets", dollars(Number(result.budget) - archived))),
        el("div.card", figure("Charged today", dollars(result.charged))),
        el("div.card", figure("Held", dollars(result.held))),
      );
      fill(list, campaignTable(result.campaigns));
      for (const each of edits) each.hidden = isReader();
      showScope(result);
      showPager(result.found, result.unjudged);
    }
  }

  /** @type {(changes: Partial<typeof query>) => void} */
  function ask(changes) {
    Object.assign(query, { page: 1 }, changes);
    sessionStorage.setItem(QUERY, JSON.stringify(query));
    report(refresh());
  }

  /** Says what the list and its totals cover. @type {(result: any) => void} */
  function showScope({ matched, others }) {
    const text = query.q.trim();
    const more = el("button", `Include ${count(others)} more with “${text}” in the id, name or advertiser`);
    const covered = {
      advertiser: `Only the advertiser “${text}”.`,
      id: `Only the campaign “${text}”.`,
      part: `Every campaign with “${text}” in its id, name or advertiser.`,
    };
    more.onclick = () => ask({ match: "part" });
    fill(scope, el("span", covered[matched]), others > 0 && more).hidden = text === "";
  }

  /** @type {(found: number, unjudged: number) => void} */
  function showPager(found, unjudged) {
    // The page on screen, so that a second click asks for the same one.
    const page = query.page;
    const last = Math.min(found, page * PAGE_ROWS);
    /** @type {(text: string, step: number, disabled: boolean) => HTMLElement} */
    const turn = (text, step, disabled) =>
      Object.assign(el("button", text), { disabled, onclick: () => ask({ page: page + step }) });
    fill(
      pager,
      el(
        "span.muted",
        found === 0
          ? "No campaign matches."
          : `${count((page - 1) * PAGE_ROWS + 1)} to ${count(last)} of ${count(found)}`,
      ),
      unjudged > 0 &&
        el(
          "span.muted",
          `${count(unjudged)} smaller budgets were not judged. Search for an advertiser to see its own.`,
        ),
      el("div.row", turn("Previous", -1, page === 1), turn("Next", 1, last >= found)),
    );
  }

  /** @type {(name: "status" | "underspending" | "sort", labels: Record<string, string>) => HTMLElement} */
  function choice(name, labels) {
    const select = set(el("select", ...Object.entries(labels).map(([value, label]) => new Option(label, value))), {
      "aria-label": name,
    });
    return Object.assign(select, { value: query[name], onchange: () => ask({ [name]: select.value }) });
  }

  const search = set(el("input"), {
    id: "search",
    type: "search",
    value: query.q,
    placeholder: "Search by id, name or advertiser",
    "aria-label": "Search",
  });
  search.oninput = () => {
    clearTimeout(typing);
    typing = setTimeout(() => ask({ q: search.value, match: "best" }), TYPING_PAUSE_MILLIS);
  };
  const part = el(
    "div.stack",
    el("div.row.apart", el("h1", "Campaigns"), actions),
    totals,
    el(
      "div.row",
      search,
      choice("status", { "": "Any status", active: "Active", paused: "Paused", archived: "Archived" }),
      choice("underspending", { false: "Any outlook", true: "Will underspend" }),
      choice("sort", { charged: "Most charged", budget: "Largest budget", id: "By id" }),
      scope,
    ),
    list,
    pager,
  );
  fill(root, part);
  return { refreshes: [{ about: "the campaigns", part, everyMillis: 5000, run: refresh }] };
}

/** Of what a search has found. @type {(campaigns: any[]) => HTMLElement} */
export const campaignTable = (campaigns) =>
  el("table", el("thead", el("tr", ...HEADINGS.map((text) => el("th", text)))), el("tbody", ...campaigns.map(row)));

/** @type {(campaign: any) => HTMLElement} */
function row(campaign) {
  const parts = [
    { value: Number(campaign.charged), tone: "amber" },
    { value: Number(campaign.held), tone: "violet" },
  ];
  return el(
    "tr",
    ...[
      el("div", link(campaign.id, "campaigns", campaign.id), campaign.name && el("div.muted", campaign.name)),
      campaign.advertiser,
      statusPill(campaign.status, campaign.ended && "ended"),
      el("span.muted", campaign.pacing),
      ...[campaign.bid_cpm, campaign.budget, campaign.charged, campaign.held].map(dollars),
      bar(parts, Number(campaign.budget)),
    ].map(cell),
  );
}
