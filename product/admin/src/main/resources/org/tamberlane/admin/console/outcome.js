/** Sends one edit at a time for a form, and says what came of it. */
import { Refusal } from "./api.js";
import { banner } from "./notices.js";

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

/** An edit resolves to what should be said of it. @type {(subject: string) => ReturnType<typeof banner> & {send: (edit: () => Promise<string>) => Promise<void>, isConfirming: () => boolean, withdraw: () => void}} */
export function outcomeOf(subject) {
  const { element, say } = banner(subject);
  let sending = false;

  /** @type {(edit: () => Promise<string>) => Promise<void>} */
  async function send(edit) {
    if (sending) {
      say("bad", "Not sent: the last edit has yet to be answered.", true);
      return;
    }
    sending = true;
    say("blue", "Saving…", true);
    const warning = setTimeout(() => say("bad", "Not confirmed yet. Still trying…", true), UNCONFIRMED_MILLIS);
    await keepingTabOpen(async () => say("green", await edit())).catch((error) => {
      const isUnsettled = !isRefused(error) || error.problem.rows_done > 0;
      say("bad", `${isUnsettled ? "It may not have been saved" : "Not saved"}: ${error.message}`, isUnsettled);
    });
    clearTimeout(warning);
    sending = false;
  }

  const isConfirming = () => !element.hidden && element.classList.contains("green");

  /** For when the user edits again. A fault stays in view while it is mended. */
  function withdraw() {
    element.hidden ||= !element.classList.contains("bad");
  }
  return { element, say, send, isConfirming, withdraw };
}
