/** Imports a spreadsheet or JSON Lines, once the user has seen what it would change. */
import { call, positionOf } from "./api.js";
import { difference } from "./difference.js";
import { el, fill, set, table } from "./dom.js";
import { button } from "./editors.js";
import { count } from "./format.js";
import { outcomeOf } from "./outcome.js";

const SHOWN_ROWS = 500;
const OVERTAKEN = "someone else edited this campaign after the file was checked";

/** @type {(value: any) => string} */
const shown = (value) => (typeof value === "string" ? value : value === null ? "" : (JSON.stringify(value) ?? ""));

/** @type {(tally: any) => string} */
const summary = ({ created, updated, unchanged }) =>
  `${count(created)} created, ${count(updated)} changed, ${count(unchanged)} unchanged`;

/** A page at a time. @type {(headings: string[], rows: string[][], cellsOf?: (row: string[]) => any[]) => HTMLElement} */
function pagedTable(headings, rows, cellsOf = (row) => row) {
  const element = el("div.stack.changes");
  /** @type {(from: number) => HTMLElement} */
  function turnTo(from) {
    const to = Math.min(rows.length, from + SHOWN_ROWS);
    const pager = el(
      "div.row",
      el("span.muted", `${count(from + 1)} to ${count(to)} of ${count(rows.length)}`),
      Object.assign(
        button("Previous", () => turnTo(from - SHOWN_ROWS)),
        { disabled: from === 0 },
      ),
      Object.assign(
        button("Next", () => turnTo(to)),
        { disabled: to === rows.length },
      ),
    );
    return fill(element, rows.length > SHOWN_ROWS && pager, table(headings, rows.slice(from, to).map(cellsOf)));
  }
  return turnTo(0);
}

/** @type {(errors: any[]) => HTMLElement} */
const faults = (errors) =>
  pagedTable(
    ["Row", "Column", "Campaign", "What"],
    errors.map((each) =>
      [each.row, each.column, each.id, each.field === "Tamberlane-Fence" ? OVERTAKEN : each.detail].map(shown),
    ),
  );

/** @type {(error: any) => HTMLElement | undefined} */
const faultsOf = (error) => error.problem?.errors && el("div.card", faults(error.problem.errors));

/** Each has a campaign, a field, and its old and new value. @type {(change: any) => string[][]} */
function rowsOf({ id, action, fields, terms = {} }) {
  return action === "update"
    ? Object.entries(fields).map(([field, { from, to }]) => [id, field, shown(from), shown(to)])
    : [
        [
          id,
          "A new campaign",
          "",
          Object.entries(terms)
            .map((term) => term.join(" "))
            .join(", "),
        ],
      ];
}

/** So that one odd change stands out among thousands. @type {(changes: any[]) => HTMLElement | false} */
function countsByField(changes) {
  const byField = Map.groupBy(
    changes.flatMap((change) => Object.keys(change.fields ?? {})),
    String,
  );
  const counts = [...byField].map(([field, all]) => `${count(all.length)} of ${field}`);
  return counts.length > 0 && el("p.muted", `Changes: ${counts.join(", ")}.`);
}

/** @type {(root: HTMLElement) => import("./main.js").Page} */
export function importPage(root) {
  const picker = set(el("input"), { type: "file", id: "file", accept: ".csv,.tsv,.txt,.jsonl,.ndjson" });
  const outcome = outcomeOf("The import");
  const review = el("div.stack");
  let latest = 0;

  /** @type {(file: File) => Promise<HTMLElement[]>} */
  async function check(file) {
    // A copy, so that what is confirmed is what was checked.
    const body = new File([await file.arrayBuffer()], file.name);
    const type = /\.(jsonl|ndjson)$/i.test(file.name) ? "application/x-ndjson" : "text/csv";
    const fence = positionOf(await call("campaigns?limit=1"));
    const request = {
      method: "PATCH",
      body,
      headers: { "Content-Type": type, ...(fence && { "Tamberlane-Fence": fence }) },
    };
    /** @type {any} */
    let steep;
    const tally = await call("campaigns?dry_run=true&refuse_steep_raises=true", request).catch((error) => {
      steep = error.problem;
      return error.status === 409 ? call("campaigns?dry_run=true", request) : Promise.reject(error);
    });
    const apply = button(steep ? "Import, with these raises" : "Import", () => outcome.send(send));
    const preview = el(
      "section.card",
      el(
        "div.row.apart",
        el("h2", `${file.name} would leave ${summary(tally)}`),
        set(apply, { id: "save", class: "primary" }),
      ),
      countsByField(tally.changes),
      pagedTable(["Campaign", "Field", "From", "To"], tally.changes.flatMap(rowsOf), ([id, field, from, to]) => [
        id,
        field,
        ...difference(from, to),
      ]),
    );

    async function send() {
      const mine = latest;
      fill(review);
      try {
        // A fence alone would let the file lower what a colleague has raised since the preview.
        const query = `refuse_overtaken=true&refuse_steep_raises=${!steep}`;
        return `Imported: ${summary(await call(`campaigns?${query}`, request))}.`;
      } catch (error) {
        apply.replaceWith(button("Check it again", () => showCheckOf(body)));
        if (mine === latest) fill(review, faultsOf(error), preview);
        throw error;
      }
    }
    return [
      steep &&
        el("section.card", el("p.banner.amber", `Steep raises: ${count(steep.error_count)}.`), faults(steep.errors)),
      preview,
    ];
  }

  /** @type {(file: File) => Promise<void>} */
  async function showCheckOf(file) {
    const mine = ++latest;
    outcome.element.hidden = true;
    fill(review, el("p.muted", "Checking…"));
    const found = await check(file).catch((error) => [
      el("p.banner.bad", `Nothing was imported: ${error.message}`),
      faultsOf(error),
    ]);
    if (mine === latest) {
      // So that the same file, once mended, can be chosen again.
      picker.value = "";
      fill(review, ...found);
    }
  }

  picker.onchange = () => showCheckOf(picker.files[0]);
  fill(
    root,
    el("h1", "Import campaigns"),
    el(
      "label.card",
      el(
        "span.muted",
        "Choose a CSV file, or JSON Lines. An absent row or column changes nothing, and nothing is saved until you confirm.",
      ),
      picker,
    ),
    outcome.element,
    review,
  );
  return { refreshes: [] };
}
