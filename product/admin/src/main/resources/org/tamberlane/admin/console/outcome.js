/** Sends one edit at a time for a form, and says what came of it. */
import { Refusal } from "./api.js";
import { el, set } from "./dom.js";
import { notice } from "./notices.js";

/** An edit that has had no answer for this long is reported as not in force. */
export const UNCONFIRMED_MILLIS = 2500;

/** As for an import, a raise by more than this factor is asked about. */
export const STEEP_FACTOR = 10;

/** @type {(error: Error) => boolean} */
export const isRefused = (error) => error instanceof Refusal && error.status < 500;

/** Closing the tab would give the edit up, with nowhere to say so. @type {(work: () => Promise<void>) => Promise<void>} */
export async function keepingTabOpen(work) {
  const askFirst = (/** @type {Event} */ event) => event.preventDefault();
  addEventListener("beforeunload", askFirst);
  await work().finally(() => removeEventListener("beforeunload", askFirst));
}

/** An edit resolves to what should be said of it. @type {(subject: string) => {element: HTMLElement, say: (tone: string, text: string) => void, send: (edit: () => Promise<string>) => Promise<void>}} */
export function outcomeOf(subject) {
  const element = set(el("p"), { id: "outcome", role: "status", hidden: "" });
  const sayElsewhere = notice(subject);
  let sending = false;

  /** @type {(tone: string, text: string) => void} */
  function say(tone, text) {
    Object.assign(element, { className: `banner ${tone}`, textContent: text, hidden: false });
    if (!element.isConnected) {
      sayElsewhere(tone, text);
    }
  }

  /** @type {(edit: () => Promise<string>) => Promise<void>} */
  async function send(edit) {
    if (sending) {
      say("bad", "Not sent: the last edit has yet to be answered.");
      return;
    }
    sending = true;
    say("blue", "Saving…");
    const warning = setTimeout(() => say("bad", "Not confirmed yet. Still trying…"), UNCONFIRMED_MILLIS);
    await keepingTabOpen(async () => say("green", await edit())).catch((error) =>
      say(
        "bad",
        `${isRefused(error) && !error.problem.rows_done ? "Not saved" : "It may not have been saved"}: ${error.message}`,
      ),
    );
    clearTimeout(warning);
    sending = false;
  }
  return { element, say, send };
}
