/** Creates a campaign, order or advertiser, or edits all of one. */
import { call, callLines, isReader, Refusal } from "./api.js";
import { effectsOfSave, questionsAboutJoining, warningOfCaps } from "./consequences.js";
import { el, fill, link } from "./dom.js";
import { faultIn } from "./faults.js";
import { formOf } from "./fields.js";
import { dollars } from "./format.js";
import { MOST_CHANGES } from "./history.js";
import { outcomeOf, STEEP_FACTOR } from "./outcome.js";
import { byAd, fieldsOf, patchOf, rebased } from "./patches.js";
import { sendPatch } from "./saving.js";

const LIMITS = { daily_budget: "daily budget", total_budget: "total budget", bid_cpm: "highest bid" };
/** @type {[string, string, (fee: number) => string][]} */
const FEES = [
  ["fee_percent", "fee", (fee) => `${fee}%`],
  ["fee_cpm", "CPM fee", dollars],
];
const MOST_QUOTED_CHARS = 80;

/** @type {(stored: any, patch: any) => string[]} */
function questionsAbout(stored, patch) {
  const raises = Object.entries(LIMITS).flatMap(([field, label]) => {
    if (patch[field] === null) {
      return field === "total_budget" || !stored.bid_cpm ? [`Remove the ${label}?`] : [];
    }
    const isSteep = Number(patch[field]) > STEEP_FACTOR * Number(stored[field]);
    return isSteep ? [`Raise the ${label} from ${dollars(stored[field])} to ${dollars(patch[field])}?`] : [];
  });
  for (const [field, label, shown] of FEES) {
    const [from, to] = [Number(stored[field] ?? 0), Number(patch[field])];
    if (to > STEEP_FACTOR * from) raises.push(`Raise the ${label} from ${shown(from)} to ${shown(to)}?`);
  }
  const revives = stored.status === "archived" && patch.status === "active";
  return revives ? [...raises, `${stored.id} is archived. Let it bid again?`] : raises;
}

/** @type {(stored: any, entered: any) => boolean} */
const dropsVerdict = (stored, entered) =>
  fieldsOf(patchOf(byAd(stored), byAd(entered))).some(
    ([field, value]) => /^creatives\..*”\.exchanges(\.|$)/.test(field) && [null, "pending"].includes(value),
  );

/** Reads on from "changed". @type {(changes: [string, any][]) => string} */
const described = (changes) =>
  changes
    .map(([field, value]) => {
      const name = `the ${LIMITS[field] ?? field.replace("targeting.", "").replace(/[_.]/g, " ")}`;
      const text = [value]
        .flat()
        .map((each) => (each instanceof Object ? JSON.stringify(each) : each))
        .join(", ");
      const shown = text === "" ? "none" : field in LIMITS ? dollars(text) : `“${text}”`;
      return text.length > MOST_QUOTED_CHARS ? name : `${name} to ${shown}`;
    })
    .join(", ");

/** With no id, it creates one. @type {(root: HTMLElement, collection: string, id?: string) => import("./main.js").Page} */
export function settingsPage(root, collection, id) {
  const noun = collection.slice(0, -1);
  const pathOf = (/** @type {string} */ name) => `${collection}/${encodeURIComponent(name)}`;
  const outcome = outcomeOf(id ?? `The new ${noun}`);
  const warning = Object.assign(el("p.banner.amber"), { hidden: true });
  const fields = el("fieldset.card");
  const save = Object.assign(el("button.primary", id ? "Save" : "Create"), { id: "save" });
  const foot = el("div.row.foot", save, outcome.element, warning);
  const form = Object.assign(el("form.stack", fields, foot), { hidden: true });
  /** @type {any} */
  let stored;
  /** @type {import("./editors.js").Editor} */
  let editor;
  /** The control that the last refusal named. @type {HTMLElement | undefined} */
  let faulty;
  /** Others' changes of fields in which the form shows the user's own. @type {Map<string, any>} */
  const covered = new Map();

  /** @type {(fresh?: any, shown?: any) => void} */
  function show(fresh, shown = fresh) {
    stored = fresh;
    editor = formOf(collection, stored, shown?.time_zone)(shown);
    fill(fields, editor.element);
    save.hidden = isReader();
    form.hidden = false;
  }

  async function warn() {
    const text = await warningOfCaps(stored);
    Object.assign(warning, { textContent: text, hidden: !text });
  }

  /** @type {(entered: any) => Promise<string>} */
  async function create(entered) {
    const request = { method: "PUT", headers: { "If-None-Match": "*" }, body: JSON.stringify(entered) };
    await call(pathOf(entered.id), request).catch((error) => {
      throw error.status === 412 ? new Refusal({ status: 412, detail: `Id: “${entered.id}” is taken.` }) : error;
    });
    stored = entered;
    if (form.isConnected) {
      location.hash = `#/${pathOf(entered.id)}`;
    }
    return "Created.";
  }

  /** @type {(entered: any, patch: any) => Promise<string>} */
  async function change(entered, patch) {
    const before = stored;
    try {
      // Only a write that names the version can drop a verdict.
      show(await sendPatch(pathOf(id), before, patch, dropsVerdict(before, entered)));
    } catch (error) {
      throw error.status === 412 ? await catchUp(entered).catch(() => error) : error;
    }
    covered.clear();
    return ["Saved.", ...effectsOfSave(before, entered, stored)].join(" ");
  }

  /** @type {(later: any) => [string, any][]} */
  const changesTo = (later) => fieldsOf(patchOf(byAd(stored), byAd(later)));

  /** Those of others' changes that the user's touch. @type {(entered: any, theirs: [string, any][]) => [string, any][]} */
  function replacedBy(entered, theirs) {
    const mine = changesTo(entered).map(([field]) => `${field}.`);
    return theirs.filter(([field]) => mine.some((my) => my.startsWith(`${field}.`) || field.startsWith(my)));
  }

  /** Shows the refused edit on top of what is stored now, and says who changed what. @type {(entered: any) => Promise<Refusal>} */
  async function catchUp(entered) {
    const campaign = collection === "campaigns" ? id : `${collection}/${id}`;
    const fresh = await call(pathOf(id));
    const { lines } = await callLines(`changes?${new URLSearchParams({ campaign })}`, MOST_CHANGES).catch(() => ({
      lines: [],
    }));
    const actors = new Set(lines.filter((line) => line.version > stored.version).map((line) => line.actor));
    const theirs = changesTo(fresh).filter(([field]) => !["version", "warnings"].includes(field));
    for (const [field, value] of replacedBy(entered, theirs)) {
      covered.set(field, value);
    }
    show(fresh, rebased(stored, entered, fresh));
    const who = [...actors].join(" and ") || "someone else";
    const what = theirs.length > 0 ? `changed ${described(theirs)}` : `saved this ${noun}`;
    const detail = `since this page read it, ${who} ${what}. The form now has that, with your edits on top. Check it, and save again.`;
    return new Refusal({ status: 412, detail });
  }

  /** Throws if a field is wrong. */
  const isEdited = () => Object.keys(patchOf(stored ?? {}, editor.read() ?? {})).length > 0;

  function hasUnsavedEdits() {
    try {
      return Boolean(editor) && !save.hidden && !fields.disabled && isEdited();
    } catch {
      return true;
    }
  }

  /** @type {(error: any) => never} */
  function pointAtFault(error) {
    if (error.status !== 400) {
      throw error;
    }
    const { text, control } = faultIn(fields, error.problem);
    faulty = control;
    throw new Refusal({ ...error.problem, detail: text });
  }

  async function submit() {
    if (stored && !isEdited()) {
      if (!outcome.isConfirming()) outcome.say("blue", "Nothing has changed.");
      return;
    }
    const entered = editor.read();
    if (!id && !entered?.id) {
      throw new Error("it needs an id.");
    }
    const patch = patchOf(stored, entered);
    const questions = id ? questionsAbout(stored, patch) : [];
    if (id && patch.order) {
      questions.push(...(await questionsAboutJoining(id, patch.order)));
    }
    const replaced = id ? replacedBy(entered, [...covered]) : [];
    if (replaced.length > 0) {
      questions.unshift(`Someone else changed ${described(replaced)}. Replace that with yours?`);
    }
    if (questions.every((question) => confirm(question))) {
      await outcome.send(() => (id ? change(entered, patch) : create(entered)).catch(pointAtFault));
    } else {
      outcome.say("blue", "Not saved.");
    }
  }

  form.onsubmit = async (event) => {
    event.preventDefault();
    if (!fields.disabled) {
      // What was typed meanwhile would be lost when the answer is shown.
      const place = [...fields.elements].indexOf(document.activeElement);
      faulty = undefined;
      fields.disabled = true;
      await submit().catch((error) => outcome.say("bad", `Not saved: ${error.message}`));
      fields.disabled = false;
      // A control loses the focus when it is disabled, or replaced by what was saved.
      if ([document.body, save].includes(document.activeElement) || fields.contains(document.activeElement)) {
        (faulty ?? fields.elements[place])?.focus({ preventScroll: !faulty });
      }
    }
  };
  form.oninput = outcome.withdraw;
  fill(root, el("h1", ...(id ? [link(id, collection, id), ": settings"] : [`New ${noun}`])), form);
  if (!id) {
    show();
  }

  async function run() {
    // A form is read once, so that nothing changes under the user's hands.
    if (!editor) show(await call(pathOf(id)));
    if (id) await warn();
  }
  return {
    refreshes: [{ about: `this ${noun}`, part: form, everyMillis: 2000, run }],
    hasUnsavedEdits,
    isSaving: () => fields.disabled,
  };
}
