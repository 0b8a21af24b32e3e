/** A campaign's budget field and its pause button. They send one edit at a time, and only what the user saw and chose. */
import { call, Refusal } from "./api.js";
import { el, set } from "./dom.js";
import { dollars } from "./format.js";
import { notice } from "./notices.js";

/** After the status changes, a click that was meant for the old one does nothing. */
const RELABELLED_MILLIS = 1000;

/** An edit that has had no answer for this long is reported as not in force. */
const UNCONFIRMED_MILLIS = 2500;
/** How often an edit is sent while other fields keep changing under it. */
const ATTEMPTS = 3;

/** As in 1.500, which is fifteen hundred in much of the world. */
const READS_TWO_WAYS = /^[1-9]\d{0,2}\.\d{3}$/;

const MADE = { active: "resumed", paused: "paused", archived: "archived" };

/** @type {(id: string, path: string, show: (campaign: any) => void) => {element: HTMLElement, outcome: HTMLElement, follow: (campaign: any) => void}} */
export function campaignControls(id, path, show) {
  const outcome = set(el("p"), { id: "outcome", role: "status", hidden: "" });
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
  let sending = false;
  let relabelling = 0;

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
    pause.textContent = fresh.status === "active" ? "Pause" : "Resume";
    update();
  }

  function update() {
    element.hidden = false;
    // New text under the cursor would give the user's next keys another meaning.
    if (replacing === null && !hasCursor()) {
      shown = campaign.daily_budget;
      budget.value = shown;
    }
    budget.readOnly = sending;
    save.disabled = sending || replacing === null;
    pause.disabled = sending || relabelling !== 0;
  }

  const sayElsewhere = notice(id);

  /** @type {(tone: string, text: string, confirming?: string) => void} */
  function say(tone, text, confirming) {
    confirmed = confirming ?? null;
    Object.assign(outcome, { className: `banner ${tone}`, textContent: text, hidden: false });
    if (!outcome.isConnected) {
      sayElsewhere(tone, text);
    }
  }

  function withdraw() {
    confirmed = null;
    outcome.hidden = true;
  }

  /** @type {(fields: object, query?: string) => Promise<void>} */
  const patch = async (fields, query = "") =>
    show(await call(path + query, { method: "PATCH", body: JSON.stringify(fields) }));

  /**
   * Sets one field, if the campaign is as `seen`. After a refusal only that field need be, so that edits of others can't keep it out.
   * A node of an earlier release knows only versions, and shows it by giving no `current_status`.
   * @type {(field: string, value: string, seen: any, refusal?: Refusal) => Promise<void>}
   */
  const setField = (field, value, seen, refusal) =>
    refusal?.problem.current_status
      ? patch({ [field]: value }, `?if_${field}=${seen[field]}`)
      : patch({ [field]: value, version: seen.version });

  /** @type {(error: Error) => boolean} */
  const isRefused = (error) => error instanceof Refusal && error.status < 500;

  /** `meanwhile` is what may be so until the edit is confirmed. @type {(edit: () => Promise<void>, meanwhile: string) => Promise<void>} */
  async function send(edit, meanwhile) {
    // Closing the tab would give the edit up, with nowhere to say so.
    const askFirst = (/** @type {Event} */ event) => event.preventDefault();
    addEventListener("beforeunload", askFirst);
    sending = true;
    say("blue", "Saving…");
    update();
    const warning = setTimeout(
      () => say("bad", `Not confirmed yet, so the campaign may ${meanwhile}. Still trying…`),
      UNCONFIRMED_MILLIS,
    );
    try {
      await edit();
    } catch (error) {
      say("bad", `${isRefused(error) ? "Not saved" : "It may not have been saved"}: ${error.message}`);
    }
    clearTimeout(warning);
    removeEventListener("beforeunload", askFirst);
    sending = false;
    update();
  }

  /** Only another budget stands in its way. A change to anything else, such as the user's own pause, does not. */
  async function saveBudget() {
    const wanted = budget.value.trim();
    if (READS_TWO_WAYS.test(wanted)) {
      const thousands = wanted.replace(".", "");
      say("bad", `Not saved: ${wanted} reads two ways. Type ${thousands} for thousands, or ${wanted}0 for decimals.`);
      return;
    }
    for (let attempt = 1, refusal; ; attempt++) {
      if (
        campaign.daily_budget !== replacing &&
        ![Number(wanted), unconfirmed].includes(Number(campaign.daily_budget))
      ) {
        const theirs = dollars(campaign.daily_budget);
        say("bad", `Not saved: someone else changed this campaign's budget to ${theirs} while you typed ${wanted}.`);
        break;
      }
      try {
        await setField("daily_budget", wanted, campaign, refusal);
        say("green", "The budget is saved.", "daily_budget");
        break;
      } catch (error) {
        unconfirmed = isRefused(error) ? unconfirmed : Number(wanted);
        if (error.status !== 412 || attempt === ATTEMPTS) {
          throw error;
        }
        refusal = error;
        show(await call(path));
      }
    }
    // The user's own Save ends the typing. The field shows what came of it, with no cursor to be misled by.
    budget.blur();
    replacing = null;
    unconfirmed = null;
  }

  /** Only another status stands in its way. */
  async function saveStatus(/** @type {"active" | "paused"} */ wanted) {
    const seen = { status: campaign.status, version: campaign.version };
    for (let attempt = 1, refusal; ; attempt++) {
      try {
        await setField("status", wanted, seen, refusal);
        say("green", wanted === "paused" ? "Paused." : "Resumed.", "status");
        return;
      } catch (error) {
        if (error.status !== 412 || attempt === ATTEMPTS) {
          throw error;
        }
        const status = error.problem.current_status ?? (await call(path)).status;
        if (status !== seen.status) {
          say("bad", `Not saved: someone else has ${MADE[status]} this campaign.`);
          return;
        }
        refusal = error;
        // No edit may keep a pause out, at a node of any release.
        seen.version = wanted === "paused" ? undefined : error.problem.current_version;
      }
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
      send(saveBudget, "be bidding as before");
    }
  };
  pause.onclick = () =>
    campaign.status === "active"
      ? send(() => saveStatus("paused"), "be bidding as before")
      : send(() => saveStatus("active"), `still be ${campaign.status}`);
  return { element, outcome, follow };
}
