/** What came of edits whose page the user has left. Each stays, on every page, until it is dismissed. */
import { isSignedIn } from "./api.js";
import { el, fill } from "./dom.js";

/** Returns a way to say something about one subject, in place of what was said before. */
export function notice(/** @type {string} */ subject) {
  const element = el("div");
  const dismiss = Object.assign(el("button.quiet", "Dismiss"), { onclick: () => element.remove() });
  return (/** @type {string} */ tone, /** @type {string} */ text) => {
    if (!isSignedIn()) {
      return;
    }
    element.className = `banner row apart ${tone}`;
    document.getElementById("notices").append(fill(element, el("span", `${subject}: ${text}`), dismiss));
  };
}
