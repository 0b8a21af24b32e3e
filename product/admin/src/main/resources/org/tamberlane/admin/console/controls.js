/** A campaign's budget field and its pause button. They send one edit at a time, and only what the user saw and chose. */
import { call, isReader, positionOf } from "./api.js";
import { el, set } from "./dom.js";
import { faultOfAmount } from "./editors.js";
import { dollars } from "./format.js";
import { banner } from "./notices.js";
import { isRefused, keepingTabOpen, STEEP_FACTOR, UNCONFIRMED_MILLIS } from "./outcome.js";

/** After the status changes, a click that was meant for the old one does nothing. */
const RELABELLED_MILLIS = 1000;

const SET_AGAIN = "this campaign was edited after this page had read it. Check it, and try again.";
const BUTTONS = { active: "Pause", paused: "Resume", archived: "Reactivate" };
const MADE = { active: "resumed", paused: "paused", archived: "archived" };

/** @type {(id: string, path: string, show: (campaign: any) => void) => {element: HTMLElement, outcome: HTMLElement, follow: (campaign: any) => void, hasUnsavedEdits: () => boolean}} */
export function campaignControls(id, path, show) {
  const { element: outcome, say: announce } = banner(id);
  const pause = set(el("button"), { id: "pause" });
  const save = set(el("button.primary", "Save"), { id: "save" });
  const budget = set(el("input"), { id: "budget", inputmode: "decimal", autocomplete: "off", required: "" });
  const form = el("form.row", set(el("label.muted", "Daily budget, $"), { for: "budget" }), budget, save);
  const element = set(el("div.row", form, pause), { hidden: "" });
  /** @type {any} */
  let campaign;
  /** The budget that was last written into the field. Under the cursor it may be out of date. */
  let shown = "";
  /** The budget that the user set out to replace; null while the field just follows the campaign. @type {string | null} */
  let replacing = null;
  /** A budget that was sent from here and may have been saved. @type {number | null} */
  let unconfirmed = null;
  /** The field that a green confirmation on screen is about. @type {string | null} */
  let confirmed = null;
  /** The field and value of an edit that ended without an answer. @type {[string, string | number] | null} */
  let unanswered = null;
  let sending = false;
  let relabelling = 0;

  /** @type {(field: string, value: string | number) => boolean} */
  const isStored = (field, value) => campaign[field] === value || Number(campaign[field]) === Number(value);

  const hasCursor = () => document.activeElement === budget;

  /** @type {(fresh: any) => void} */
  function follow(fresh) {
    if (campaign && fresh.status !== campaign.status) {
      clearTimeout(relabelling);
      relabelling = setTimeout(() => {
        relabelling = 0;
        update();
      }, RELABELLED_MILLIS);
    }
    if (confirmed && fresh[confirmed] !== campaign[confirmed]) {
      withdraw();
    }
    if (!sending && hasCursor() && campaign && fresh.daily_budget !== campaign.daily_budget) {
      say("amber", `The budget has just been changed to ${dollars(fresh.daily_budget)}.`);
    }
    campaign = fresh;
    if (unanswered && isStored(...unanswered)) {
      say("green", "It was saved after all.", { confirming: unanswered[0] });
    }
    pause.textContent = BUTTONS[fresh.status];
    update();
  }

  function update() {
    element.hidden = isReader();
    // New text under the cursor would give the user's next keys another meaning.
    if (replacing === null && !hasCursor()) {
      shown = campaign.daily_budget;
      budget.value = shown;
    }
    budget.readOnly = sending;
    save.disabled = sending || replacing === null;
    pause.disabled = sending || relabelling !== 0;
  }

  /** @type {(tone: string, text: string, about?: {confirming?: string, isUnsettled?: boolean}) => void} */
  function say(tone, text, { confirming, isUnsettled } = {}) {
    confirmed = confirming ?? null;
    unanswered = null;
    announce(tone, text, isUnsettled);
  }

  function withdraw() {
    confirmed = null;
    outcome.hidden = true;
  }

  /**
   * Sets one field, if it is still as shown and, where the edit loosens it, has not been set since. Edits of other fields don't
   * stand in its way. It is never sent again after a refusal, since the user's later clicks may be what refused it.
   * @type {(field: string, value: string, loosens: boolean) => Promise<void>}
   */
  async function setField(field, value, loosens) {
    const fence = positionOf(campaign);
    const body = JSON.stringify({ [field]: value, version: loosens && !fence ? campaign.version : undefined });
    const headers = fence ? { "Tamberlane-Fence": fence } : {};
    show(await call(`${path}?if_${field}=${campaign[field]}`, { method: "PATCH", headers, body }));
  }

  /** `meanwhile` is what may be so until the edit is confirmed. @type {(field: string, value: string, edit: (value: any) => Promise<void>, meanwhile: string) => Promise<void>} */
  async function send(field, value, edit, meanwhile) {
    sending = true;
    say("blue", "Saving…", { isUnsettled: true });
    update();
    const warning = setTimeout(
      () => say("bad", `Not confirmed yet, so the campaign may ${meanwhile}. Still trying…`, { isUnsettled: true }),
      UNCONFIRMED_MILLIS,
    );
    try {
      await keepingTabOpen(() => edit(value));
    } catch (error) {
      say("bad", `${isRefused(error) ? "Not saved" : "It may not have been saved"}: ${error.message}`, {
        isUnsettled: !isRefused(error),
      });
      unanswered = isRefused(error) ? null : [field, value];
    }
    clearTimeout(warning);
    sending = false;
    update();
  }

  /** Only another budget stands in its way. A change to anything else, such as the user's own pause, does not. */
  async function saveBudget(/** @type {string} */ wanted) {
    if (faultOfAmount(wanted)) {
      say("bad", `Not saved: ${faultOfAmount(wanted)}`);
      return;
    }
    const [from, to] = [Number(campaign.daily_budget), Number(wanted)];
    const sayOvertaken = () =>
      say(
        "bad",
        `Not saved: someone else changed this campaign's budget to ${dollars(campaign.daily_budget)} while you typed ${wanted}.`,
      );
    if (campaign.daily_budget !== replacing && ![to, unconfirmed].includes(from)) {
      sayOvertaken();
    } else if (
      to > STEEP_FACTOR * from &&
      !confirm(`Raise the daily budget from ${dollars(from)} to ${dollars(to)}?`)
    ) {
      say("blue", "Not saved.");
      return;
    } else {
      try {
        await setField("daily_budget", wanted, to > from);
        say("green", "The budget is saved.", { confirming: "daily_budget" });
      } catch (error) {
        unconfirmed = isRefused(error) ? unconfirmed : to;
        if (error.status !== 412) {
          throw error;
        }
        show(await call(path));
        if (Number(campaign.daily_budget) === from) {
          say("bad", `Not saved: ${SET_AGAIN}`);
          return;
        }
        sayOvertaken();
      }
    }
    // The user's own Save ends the typing. The field shows what came of it, with no cursor to be misled by.
    budget.blur();
    replacing = null;
    unconfirmed = null;
  }

  async function saveStatus(/** @type {"active" | "paused"} */ wanted) {
    const seen = campaign.status;
    try {
      await setField("status", wanted, wanted === "active");
      say("green", wanted === "paused" ? "Paused." : "Resumed.", { confirming: "status" });
    } catch (error) {
      if (error.status !== 412) {
        throw error;
      }
      const status = error.problem.current_status ?? seen;
      say("bad", `Not saved: ${status === seen ? SET_AGAIN : `someone else has ${MADE[status]} this campaign.`}`);
    }
  }

  budget.oninput = () => {
    replacing ??= shown;
    if (confirmed === "daily_budget") {
      withdraw();
    }
    update();
  };
  budget.onblur = update;
  form.onsubmit = (event) => {
    event.preventDefault();
    if (!save.disabled) {
      send("daily_budget", budget.value.trim().replace(/^\$\s*/, ""), saveBudget, "be bidding as before");
    }
  };
  pause.onclick = () => {
    if (campaign.status === "active") {
      send("status", "paused", saveStatus, "be bidding as before");
    } else if (campaign.status === "paused" || confirm(`${id} is archived. Let it bid again?`)) {
      send("status", "active", saveStatus, `still be ${campaign.status}`);
    }
  };
  const hasUnsavedEdits = () =>
    !sending && replacing !== null && Number(budget.value) !== Number(campaign.daily_budget);
  return { element, outcome, follow, hasUnsavedEdits };
}
