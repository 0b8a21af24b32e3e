/** A campaign's budget field and its pause button. They send one edit at a time, and only what the user saw and chose. */
import { call, Refusal } from "./api.js";
import { el, set } from "./dom.js";
import { dollars } from "./format.js";

/** After Pause becomes Resume or back, a click that was meant for the old label does nothing. */
const RELABELLED_MILLIS = 1000;

/** An edit that has had no answer for this long is reported as not in force. */
const UNCONFIRMED_MILLIS = 2500;
/** How often a budget is sent while other fields keep changing under it. */
const ATTEMPTS = 3;

/** @type {(path: string, show: (campaign: any) => void) => {element: HTMLElement, outcome: HTMLElement, follow: (campaign: any) => void}} */
export function campaignControls(path, show) {
  const outcome = set(el("p"), { id: "outcome", role: "status", hidden: "" });
  const pause = set(el("button"), { id: "pause" });
  const save = set(el("button.primary", "Save"), { id: "save" });
  const budget = set(el("input"), { id: "budget", inputmode: "decimal", autocomplete: "off", required: "" });
  const form = el("form.row", set(el("label.muted", "Daily budget, $"), { for: "budget" }), budget, save);
  const element = set(el("div.row", form, pause), { hidden: "" });
  /** @type {any} */
  let campaign;
  /** The budget that the user set out to replace; null while the field just follows the campaign. @type {string | null} */
  let replacing = null;
  /** A budget that was sent from here and may have been saved. @type {number | null} */
  let unconfirmed = null;
  let sending = false;
  let relabelling = 0;

  const hasCursor = () => document.activeElement === budget;

  /** @type {(fresh: any) => void} */
  function follow(fresh) {
    const label = fresh.status === "active" ? "Pause" : "Resume";
    if (campaign && label !== pause.textContent) {
      clearTimeout(relabelling);
      relabelling = setTimeout(() => {
        relabelling = 0;
        update();
      }, RELABELLED_MILLIS);
    }
    if (!sending && hasCursor() && campaign && fresh.daily_budget !== campaign.daily_budget) {
      say("amber", `The budget has just been changed to ${dollars(fresh.daily_budget)}.`);
    }
    campaign = fresh;
    pause.textContent = label;
    update();
  }

  function update() {
    element.hidden = false;
    // New text under the cursor would give the user's next keys another meaning.
    if (replacing === null && !hasCursor()) {
      budget.value = campaign.daily_budget;
    }
    budget.readOnly = sending;
    save.disabled = sending || replacing === null;
    pause.disabled = sending || relabelling !== 0;
  }

  /** @type {(tone: string, text: string) => void} */
  const say = (tone, text) => Object.assign(outcome, { className: `banner ${tone}`, textContent: text, hidden: false });

  /** @type {(fields: object) => Promise<void>} */
  const patch = async (fields) => show(await call(path, { method: "PATCH", body: JSON.stringify(fields) }));

  /** @type {(error: Error) => boolean} */
  const isRefused = (error) => error instanceof Refusal && error.status < 500;

  /** @type {(edit: () => Promise<void>) => Promise<void>} */
  async function send(edit) {
    sending = true;
    say("blue", "Saving…");
    update();
    const warning = setTimeout(
      () => say("bad", "Not confirmed yet, so the campaign may be bidding as before. Still trying…"),
      UNCONFIRMED_MILLIS,
    );
    try {
      await edit();
    } catch (error) {
      say("bad", `${isRefused(error) ? "Not saved" : "It may not have been saved"}: ${error.message}`);
    }
    clearTimeout(warning);
    sending = false;
    update();
  }

  /** Only another budget stands in its way. A change to anything else, such as the user's own pause, does not. */
  async function saveBudget() {
    const wanted = budget.value.trim();
    for (let attempt = 1; ; attempt++) {
      if (
        campaign.daily_budget !== replacing &&
        ![Number(wanted), unconfirmed].includes(Number(campaign.daily_budget))
      ) {
        const theirs = dollars(campaign.daily_budget);
        say("bad", `Not saved: someone else changed this campaign's budget to ${theirs} while you typed ${wanted}.`);
        break;
      }
      try {
        await patch({ daily_budget: wanted, version: campaign.version });
        say("green", "The budget is saved.");
        break;
      } catch (error) {
        unconfirmed = isRefused(error) ? unconfirmed : Number(wanted);
        if (error.status !== 412 || attempt === ATTEMPTS) {
          throw error;
        }
        show(await call(path));
      }
    }
    // The user's own Save ends the typing. The field shows what came of it, with no cursor to be misled by.
    budget.blur();
    replacing = null;
    unconfirmed = null;
  }

  budget.oninput = () => {
    replacing ??= campaign.daily_budget;
    update();
  };
  budget.onblur = update;
  form.onsubmit = (event) => {
    event.preventDefault();
    if (!save.disabled) {
      send(saveBudget);
    }
  };
  pause.onclick = () =>
    send(async () => {
      const pausing = campaign.status === "active";
      await patch({ status: pausing ? "paused" : "active" });
      say("green", pausing ? "Paused." : "Resumed.");
    });
  return { element, outcome, follow };
}
