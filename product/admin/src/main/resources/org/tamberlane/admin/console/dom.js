/** Builds elements. Children that are strings become text nodes, so users' text is never read as markup. */

/** @typedef {Node | string | false | undefined} Child */

/**
 * @param {string} selector a tag and any classes, as in `div.card`
 * @param {...Child} children
 * @returns {HTMLElement}
 */
export function el(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  return fill(element, ...children);
}

/**
 * The keyboard's focus moves to the new link or button that reads as the old one did.
 * @type {(element: HTMLElement, ...children: Child[]) => HTMLElement}
 */
export function fill(element, ...children) {
  const focused = element.contains(document.activeElement) && document.activeElement;
  element.replaceChildren(...children.filter(Boolean));
  if (focused && !focused.isConnected) {
    [...element.querySelectorAll(focused.tagName)]
      .find((each) => each.textContent === focused.textContent)
      ?.focus({ preventScroll: true });
  }
  return element;
}

/** @type {<T extends Element>(element: T, attributes: Record<string, string | number>) => T} */
export function set(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  return element;
}

/** @type {(label: string, value: string) => HTMLElement} */
export const figure = (label, value) => el("div.figure", el("span", label), el("b", value));

/** @type {(tone: string, text: string) => HTMLElement} */
export const pill = (tone, text) => el(`span.pill.${tone}`, text);

/** `halt` is why an active one can't bid, in a word. @type {(status: string, halt?: string | false) => HTMLElement} */
export const statusPill = (status, halt) => (status === "active" && halt ? pill("grey", halt) : pill(status, status));

/** To the page with that path. @type {(text: string, ...path: string[]) => HTMLElement} */
export const link = (text, ...path) => set(el("a", text), { href: `#/${path.map(encodeURIComponent).join("/")}` });

/** A longer text wraps, and nothing is ever cut off. A shorter one, such as an amount, stays on one line. */
export const ONE_LINE_CHARS = 28;

/** @type {(content: Child) => HTMLElement} */
export function cell(content) {
  const element = el("td", content);
  element.classList.toggle("long", element.textContent.length > ONE_LINE_CHARS);
  return element;
}

/** A double click's second half. */
const DOUBLE_CLICK = { millis: 500, pixels: 8 };

/** For a click that removes its own button, so that its repeat does not hit what slides under the pointer. @type {(click: MouseEvent) => void} */
export function ignoreRepeatOf(click) {
  const ignore = (/** @type {MouseEvent} */ next) => {
    if (next.detail > 0 && Math.hypot(next.x - click.x, next.y - click.y) <= DOUBLE_CLICK.pixels) {
      next.preventDefault();
      next.stopPropagation();
    }
  };
  addEventListener("click", ignore, { capture: true, signal: AbortSignal.timeout(DOUBLE_CLICK.millis) });
}

/** @type {(headings: string[], rows: Child[][]) => HTMLElement} */
export const table = (headings, rows) =>
  el(
    "div.table",
    el(
      "table.plain",
      el("thead", el("tr", ...headings.map((text) => el("th", text)))),
      el(
        "tbody",
        ...rows.map((row) => el("tr", ...row.map((each, i) => set(cell(each), { "data-heading": headings[i] ?? "" })))),
      ),
    ),
  );
