/** Spend between two dates, as a chart, a table and a download. */
import { callLines, download } from "./api.js";
import { dayChart } from "./charts.js";
import { el, fill, set } from "./dom.js";
import { button } from "./editors.js";
import { daysBefore } from "./format.js";
import { spendTable } from "./spend-table.js";

const SHOWN_LINES = 500;

/** A campaign's day may be this far ahead of UTC's. */
const FURTHEST_EAST_MILLIS = 14 * 3_600_000;

const GROUPS = { "": "Nothing", advertiser: "Advertiser", order: "Order", exchange: "Exchange", creative: "Creative" };

/** @type {(root: HTMLElement, report: (work: Promise<void>) => void) => import("./main.js").Page} */
export function reportsPage(root, report) {
  const [today, latestToday] = [0, FURTHEST_EAST_MILLIS].map((ahead) =>
    new Date(Date.now() + ahead).toISOString().slice(0, 10),
  );
  /** @type {(label: string, name: string, control: HTMLElement) => HTMLElement} */
  const field = (label, name, control) => el("label", el("span.muted", label), set(control, { name }));
  /** @type {(labels: Record<string, string>) => HTMLElement} */
  const select = (labels) => el("select", ...Object.entries(labels).map(([value, label]) => new Option(label, value)));
  /** @type {(value: string) => HTMLElement} */
  const date = (value) => set(el("input"), { type: "date", value, required: "" });
  const form = el(
    "form.card",
    el(
      "div.fields",
      field("From", "from", date(daysBefore(today, 6))),
      field("To", "to", date(latestToday)),
      field("Group by", "group", select(GROUPS)),
      field("For each", "period", select({ day: "Day", month: "Month", hour: "Hour" })),
      field("Only this advertiser", "advertiser", el("input")),
      field("An invoice's zone, or each campaign's", "time_zone", el("input")),
    ),
    el(
      "div.row",
      el("button.primary", "Show"),
      set(
        button("Download CSV", () => report(save())),
        { id: "download" },
      ),
    ),
  );
  const result = el("div.stack");
  let latest = 0;

  /** @type {(changes?: Record<string, string>) => string} */
  function path(changes = {}) {
    const { group, period, ...rest } = { ...Object.fromEntries(new FormData(form)), ...changes };
    const query = Object.entries({ ...rest, group_by: [group, period].filter(Boolean).join(",") });
    return `spend?${new URLSearchParams(query.filter(([, value]) => value))}`;
  }

  const save = () =>
    download(path({ format: "csv" }), `spend-${form.elements.from.value}-${form.elements.to.value}.csv`);

  async function show() {
    const mine = ++latest;
    fill(result);
    const { group, period } = form.elements;
    const totals = callLines(path({ group: "", period: period.value === "hour" ? "day" : period.value }), SHOWN_LINES);
    const [all, grouped] = await Promise.all([
      totals,
      group.value || period.value === "hour" ? callLines(path(), SHOWN_LINES) : totals,
    ]);
    if (mine !== latest) {
      return;
    }
    fill(
      result,
      grouped.lines.length === 0
        ? el("p.muted", "Nothing is on record for those dates.")
        : el(
            "section.card",
            el("h2", "Charged"),
            dayChart(all.lines.map((line) => ({ day: line.day ?? line.month, charged: line.charged }))),
            spendTable(grouped.lines, all.isCut ? [] : all.lines),
            grouped.isCut &&
              el(
                "p.muted",
                `These are the first ${SHOWN_LINES} lines, and only they are sorted. The download has them all.`,
              ),
          ),
    );
  }

  form.onsubmit = (event) => {
    event.preventDefault();
    report(show());
  };
  fill(root, el("h1", "Spend"), form, result);
  report(show());
  return { refreshes: [] };
}
