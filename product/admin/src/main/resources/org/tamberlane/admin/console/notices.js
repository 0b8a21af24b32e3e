/** Says what came of an edit: on its own page, or once the user has left that, on every page until it is dismissed. */
import { isSignedIn } from "./api.js";
import { el, fill, ignoreRepeatOf, set } from "./dom.js";

/** What was last said of each edit whose fate is not known, as a way to say it again. @type {Map<HTMLElement, () => void>} */
const unsettled = new Map();

/** Call it after taking banners off the page. */
export function keepUnsettledInView() {
  for (const sayAgain of [...unsettled.values()]) sayAgain();
}

/** Each saying replaces the last. @type {(subject: string) => {element: HTMLElement, say: (tone: string, text: string, isUnsettled?: boolean) => void}} */
export function banner(subject) {
  const element = set(el("p"), { id: "outcome", role: "status", hidden: "" });
  const notice = el("div");
  const dismiss = Object.assign(el("button.quiet", "Dismiss"), {
    onclick: (/** @type {MouseEvent} */ click) => {
      ignoreRepeatOf(click);
      notice.remove();
    },
  });

  function say(/** @type {string} */ tone, /** @type {string} */ text, isUnsettled = false) {
    Object.assign(element, { className: `banner ${tone}`, textContent: text, hidden: false });
    unsettled.delete(element);
    // The user may have come back to a page that was kept.
    notice.remove();
    if (element.isConnected && isUnsettled) {
      unsettled.set(element, () => (element.hidden ? unsettled.delete(element) : say(tone, text, true)));
    } else if (!element.isConnected && isSignedIn()) {
      notice.className = `banner row apart ${tone}`;
      document.getElementById("notices").append(fill(notice, el("span", `${subject}: ${text}`), dismiss));
    }
  }
  return { element, say };
}
