/** Shows an old and a new value so that the change can be found, however long they are. */
import { el, ONE_LINE_CHARS } from "./dom.js";

/** Of what both have in common, this much is kept on each side of the change. */
const CONTEXT_CHARS = 80;

/** @type {(one: string[], other: string[]) => number} */
function commonStart(one, other) {
  const differs = one.findIndex((character, i) => character !== other[i]);
  return differs < 0 ? one.length : differs;
}

/** @type {(from: string, to: string) => import("./dom.js").Child[]} */
export function difference(from, to) {
  if (Math.min(from.length, to.length) <= ONE_LINE_CHARS) {
    return [from, to];
  }
  const both = [[...from], [...to]];
  const start = commonStart(...both);
  const endLength = commonStart(...both.map((characters) => characters.slice(start).reverse()));
  return both.map((characters) => {
    const end = characters.length - endLength;
    return el(
      "span",
      start > CONTEXT_CHARS && "…",
      characters.slice(Math.max(0, start - CONTEXT_CHARS), start).join(""),
      el("mark", characters.slice(start, end).join("")),
      characters.slice(end, end + CONTEXT_CHARS).join(""),
      endLength > CONTEXT_CHARS && "…",
    );
  });
}
