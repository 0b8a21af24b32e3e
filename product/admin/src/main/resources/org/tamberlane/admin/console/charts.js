import { el, set } from "./dom.js";
import { clock, compact } from "./format.js";

/** @type {(tag: string, attributes: Record<string, string | number>, ...children: (Node | string)[]) => SVGElement} */
function svg(tag, attributes, ...children) {
  const element = set(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes);
  element.append(...children);
  return element;
}

/** @type {(points: number[][], tone: string, floor: number, style?: string) => SVGElement[]} */
function curve(points, tone, floor, style = "") {
  const line = points.join(" ");
  return [
    svg("polygon", { class: `area ${tone}`, points: `${points[0][0]},${floor} ${line} ${points.at(-1)[0]},${floor}` }),
    svg("polyline", { class: `line ${tone} ${style}`, points: line }),
  ];
}

/**
 * Series on one scale from zero, oldest on the left, with gaps where a value is null.
 * @type {(label: string, height: number, series: {values: (number | null)[], tone: string}[]) => SVGElement}
 */
export function sparkline(label, height, series) {
  const top = Math.max(1e-9, ...series.flatMap((each) => each.values)) * 1.08;
  const curves = series.flatMap(({ values, tone }) => {
    /** @type {number[][][]} */
    const runs = [[]];
    values.forEach((value, i) => {
      if (value === null) {
        runs.push([]);
      } else {
        runs.at(-1).push([(100 * i) / (values.length - 1), 100 - (100 * value) / top]);
      }
    });
    return runs.filter((run) => run.length > 1).flatMap((run) => curve(run, tone, 100));
  });
  const frame = { class: "chart", height, viewBox: "0 0 100 100", preserveAspectRatio: "none" };
  return svg("svg", { ...frame, role: "img", "aria-label": label }, ...curves);
}

/** @type {(parts: {value: number, tone: string}[], all: number) => HTMLElement} */
export function bar(parts, all) {
  return el(
    "div.bar",
    ...parts
      .filter(({ value }) => value > 0)
      .map(({ value, tone }) => {
        const part = el(`i.${tone}`);
        part.style.width = `max(2px, ${Math.min(100, (100 * value) / all)}%)`;
        return part;
      }),
  );
}

/** @type {(rows: {label: string, value: number, text: string, tone: string}[], all: number) => HTMLElement} */
export function bars(rows, all) {
  return el("div.bars", ...rows.flatMap((row) => [el("span.muted", row.label), bar([row], all), el("span", row.text)]));
}

/**
 * The plan for the day, the budget, and a dot for what is charged now.
 * @type {(money: any, timeZone: string) => SVGElement}
 */
export function planChart(money, timeZone) {
  const [left, right, top, floor] = [52, 748, 10, 236];
  const start = Date.parse(money.plan[0]?.time ?? money.day_start);
  const end = Date.parse(money.day_end);
  const most = Math.max(Number(money.budget), Number(money.charged), 0.01);
  const x = (/** @type {number} */ time) => left + ((right - left) * Math.max(0, time - start)) / (end - start);
  const y = (/** @type {string | number} */ amount) => floor - ((floor - top) * Number(amount)) / most;
  const axes = [0, 0.25, 0.5, 0.75, 1].flatMap((share) => {
    const time = start + share * (end - start);
    return [
      svg("line", { class: "rule", x1: left, x2: right, y1: y(share * most), y2: y(share * most) }),
      svg("text", { x: left - 8, y: y(share * most) + 4, "text-anchor": "end" }, `$${compact(share * most)}`),
      svg("text", { x: x(time), y: floor + 20, "text-anchor": "middle" }, clock(time, timeZone)),
    ];
  });
  const plan = money.plan.map((/** @type {any} */ point) => [x(Date.parse(point.time)), y(point.planned)]);
  const now = x(Date.parse(money.time));
  return svg(
    "svg",
    { class: "chart", viewBox: "0 0 770 262", role: "img", "aria-label": "Spend against plan" },
    ...axes,
    ...(plan.length > 0 ? curve(plan, "blue", floor, "dashed") : []),
    svg("line", { class: "line amber", x1: now, x2: now, y1: floor, y2: y(money.charged) }),
    svg("circle", { class: "amber", cx: now, cy: y(money.charged), r: 6 }),
  );
}

/** A column for each day's charges, in a frame as tall as its budget if it has one. @type {(days: any[]) => SVGElement} */
export function dayChart(days) {
  const [width, labels] = innerWidth > 600 ? [1200, 7] : [700, 3];
  const [left, right, top, floor] = [80, width - 20, 10, 200];
  const most = Math.max(0.01, ...days.flatMap((day) => [Number(day.charged), Number(day.budget ?? 0)]));
  const step = (right - left) / Math.max(days.length, 7);
  const y = (/** @type {string | number} */ amount) => floor - ((floor - top) * Number(amount)) / most;
  /** @type {(i: number, amount: string, style: string) => SVGElement} */
  const column = (i, amount, style) =>
    svg("rect", {
      class: style,
      x: left + (i + 0.15) * step,
      width: 0.7 * step,
      y: y(amount),
      height: floor - y(amount),
    });
  return svg(
    "svg",
    { class: "chart", viewBox: `0 0 ${width} 226`, role: "img", "aria-label": "Charged by date" },
    ...[0, 0.5, 1].flatMap((share) => [
      svg("line", { class: "rule", x1: left, x2: right, y1: y(share * most), y2: y(share * most) }),
      svg("text", { x: left - 8, y: y(share * most) + 4, "text-anchor": "end" }, `$${compact(share * most)}`),
    ]),
    ...days.flatMap((day, i) => [
      ...(day.budget ? [column(i, day.budget, "line blue dashed")] : []),
      column(i, day.charged, "solid amber"),
      ...(i % Math.ceil(Math.max(days.length, 7) / labels) === 0
        ? [svg("text", { x: left + (i + 0.5) * step, y: floor + 22, "text-anchor": "middle" }, day.day)]
        : []),
    ]),
  );
}
