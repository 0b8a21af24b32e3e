/** A report's lines, with their totals. A heading sorts by its column. */
import { cell, el, fill, set, table } from "./dom.js";
import { button } from "./editors.js";
import { count, dollars } from "./format.js";

/** A column is shown if the lines have `field`. A value of null is not known. */
/** @typedef {{heading: string, field: string, value: (line: any) => any, text: (value: any) => string}} Column */

const share = new Intl.NumberFormat("en-US", { style: "percent", minimumFractionDigits: 2 });

/** @type {(field: string, heading: string) => Column} */
const name = (field, heading) => ({ heading, field, value: (line) => line[field] ?? "None", text: String });

/** @type {(field: string, heading: string, text: (value: number) => string) => Column} */
const figure = (field, heading, text) => ({
  heading,
  field,
  value: (line) => (line[field] === null ? null : Number(line[field])),
  text,
});

/** @type {(field: string, divisor: string, heading: string, text: (value: number) => string) => Column} */
const ratio = (field, divisor, heading, text) => ({
  heading,
  field,
  value: (line) => (line[divisor] > 0 ? line[field] / line[divisor] : null),
  text,
});

const NAMES = [
  name("day", "Day"),
  name("month", "Month"),
  name("hour", "Hour"),
  name("order", "Order"),
  name("advertiser", "Advertiser"),
  name("exchange", "Exchange"),
  name("campaign", "Campaign"),
  name("creative", "Creative"),
];

const FIGURES = [
  figure("charged", "Charged", dollars),
  figure("fees", "Fees", dollars),
  figure("written_off", "Written off", dollars),
  figure("cost", "Cost", dollars),
  figure("held", "Held", dollars),
  figure("wins", "Wins", count),
  figure("clicks", "Clicks", count),
  ratio("clicks", "wins", "Click rate", share.format),
  figure("conversions", "Conversions", count),
  ratio("charged", "conversions", "Cost per conversion", dollars),
  figure("conversion_value", "Value", dollars),
];

/** @type {(column: Column, line: any) => string} */
function textOf(column, line) {
  const value = column.value(line);
  return value === null ? "–" : column.text(value);
}

/** @type {(lines: any[]) => any} */
function totalOf(lines) {
  const sum = (/** @type {string} */ field) => lines.reduce((all, line) => all + Number(line[field] ?? 0), 0);
  const total = Object.fromEntries(FIGURES.map(({ field }) => [field, sum(field)]));
  return { ...total, cost: total.charged - total.fees + total.written_off };
}

/** `whole` has all of the same spend, though `lines` may be cut short. Without it there is no total. @type {(lines: any[], whole: any[]) => HTMLElement} */
export function spendTable(lines, whole) {
  const columns = [...NAMES, ...FIGURES].filter(
    ({ field }) => field in lines[0] && (field !== "fees" || [...lines, ...whole].some(({ fees }) => Number(fees))),
  );
  const element = el("div");

  /** @type {(by?: Column, sign?: number) => HTMLElement} */
  function show(by, sign = 1) {
    const compare = (/** @type {any} */ a, /** @type {any} */ b) =>
      a === null || b === null ? Number(a === null) - Number(b === null) : sign * (Number(a > b) - Number(a < b));
    const sorted = by ? lines.toSorted((a, b) => compare(by.value(a), by.value(b))) : lines;
    const shown = table(
      columns.map(({ heading }) => heading),
      sorted.map((line) => columns.map((column) => textOf(column, line))),
    );
    shown.querySelectorAll("th").forEach((heading, place) => {
      const column = columns[place];
      const next = column === by ? -sign : NAMES.includes(column) ? 1 : -1;
      fill(
        heading,
        set(
          button(column.heading, () => show(column, next)),
          { class: "sort" },
        ),
      );
      set(heading, column === by ? { "aria-sort": sign > 0 ? "ascending" : "descending" } : {});
    });
    if (whole.length > 0) {
      const total = totalOf(whole);
      const cells = columns.map((column, place) =>
        FIGURES.includes(column)
          ? set(cell(textOf(column, total)), { "data-heading": column.heading })
          : cell(place === 0 && "Total"),
      );
      shown.querySelector("table").append(el("tfoot", el("tr", ...cells)));
    }
    return fill(element, shown);
  }

  return show();
}
