/** Imports a spreadsheet or JSON Lines, once the user has seen what it would change. */
import { call, positionOf } from "./api.js";
import { el, fill, set, table } from "./dom.js";
import { button } from "./editors.js";
import { count } from "./format.js";
import { outcomeOf } from "./outcome.js";

const SHOWN_ROWS = 500;

/** @type {(value: any) => string} */
const shown = (value) => (typeof value === "string" ? value : value === null ? "" : (JSON.stringify(value) ?? ""));

/** @type {(tally: any) => string} */
const summary = ({ created, updated, unchanged }) =>
  `${count(created)} created, ${count(updated)} changed, ${count(unchanged)} unchanged`;

/** @type {(errors: any[]) => HTMLElement} */
const faults = (errors) =>
  table(
    ["Row", "Column", "Campaign", "What"],
    errors.slice(0, SHOWN_ROWS).map((each) => [each.row, each.column, each.id, each.detail].map(shown)),
  );

/** @type {(root: HTMLElement) => import("./main.js").Page} */
export function importPage(root) {
  const picker = set(el("input"), { type: "file", id: "file", accept: ".csv,.tsv,.txt,.jsonl,.ndjson" });
  const outcome = outcomeOf("The import");
  const review = el("div.stack");
  let latest = 0;

  /** @type {(file: File) => Promise<HTMLElement[]>} */
  async function check(file) {
    // A copy, so that what is confirmed is what was checked.
    const body = new Blob([await file.arrayBuffer()]);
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
    const changes = tally.changes.flatMap((/** @type {any} */ change) =>
      change.action === "update"
        ? Object.entries(change.fields).map(([field, { from, to }]) => [change.id, field, shown(from), shown(to)])
        : [[change.id, "A new campaign", "", ""]],
    );
    const apply = button(steep ? "Import, with these raises" : "Import", () =>
      outcome.send(async () => {
        fill(review);
        return `Imported: ${summary(await call(`campaigns?refuse_steep_raises=${!steep}`, request))}.`;
      }),
    );
    return [
      steep &&
        el("section.card", el("p.banner.amber", `Steep raises: ${count(steep.error_count)}.`), faults(steep.errors)),
      el(
        "section.card",
        el(
          "div.row.apart",
          el("h2", `${file.name} would leave ${summary(tally)}`),
          set(apply, { id: "save", class: "primary" }),
        ),
        table(["Campaign", "Field", "From", "To"], changes.slice(0, SHOWN_ROWS)),
        changes.length > SHOWN_ROWS && el("p.muted", `These are the first ${SHOWN_ROWS} changes.`),
      ),
    ];
  }

  picker.onchange = async () => {
    const mine = ++latest;
    const [file] = picker.files;
    outcome.element.hidden = true;
    fill(review, el("p.muted", "Checking…"));
    const found = await check(file).catch((error) => [
      el("p.banner.bad", `Nothing was imported: ${error.message}`),
      error.problem?.errors && el("div.card", faults(error.problem.errors)),
    ]);
    if (mine === latest) {
      // So that the same file, once mended, can be chosen again.
      picker.value = "";
      fill(review, ...found);
    }
  };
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
