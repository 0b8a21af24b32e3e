/** Creates a campaign, order or advertiser, or edits all of one. */
import { call, isReader, positionOf } from "./api.js";
import { el, fill, link } from "./dom.js";
import { formOf } from "./fields.js";
import { dollars } from "./format.js";
import { outcomeOf, STEEP_FACTOR } from "./outcome.js";

const LIMITS = { daily_budget: "daily budget", total_budget: "total budget", bid_cpm: "highest bid" };

/** @type {(value: any) => boolean} */
const isObject = (value) => value instanceof Object && !Array.isArray(value);

/** The merge patch from one to the other. @type {(before: any, after: any) => any} */
function patchOf(before, after) {
  if (!isObject(before) || !isObject(after)) {
    return after ?? null;
  }
  const changed = Object.keys({ ...before, ...after }).filter((name) => before[name] !== after[name]);
  return Object.fromEntries(changed.map((name) => [name, patchOf(before[name], after[name])]));
}

/** @type {(stored: any, patch: any) => string[]} */
function questionsAbout(stored, patch) {
  const raises = Object.entries(LIMITS).flatMap(([field, label]) => {
    if (patch[field] === null) {
      return field === "total_budget" || !stored.bid_cpm ? [`Remove the ${label}?`] : [];
    }
    const isSteep = Number(patch[field]) > STEEP_FACTOR * Number(stored[field]);
    return isSteep ? [`Raise the ${label} from ${dollars(stored[field])} to ${dollars(patch[field])}?`] : [];
  });
  const revives = stored.status === "archived" && patch.status === "active";
  return revives ? [...raises, `${stored.id} is archived. Let it bid again?`] : raises;
}

/** With no id, it creates one. @type {(root: HTMLElement, collection: string, id?: string) => import("./main.js").Page} */
export function settingsPage(root, collection, id) {
  const noun = collection.slice(0, -1);
  const pathOf = (/** @type {string} */ name) => `${collection}/${encodeURIComponent(name)}`;
  const outcome = outcomeOf(id ?? `The new ${noun}`);
  const fields = el("fieldset.card");
  const save = Object.assign(el("button.primary", id ? "Save" : "Create"), { id: "save" });
  const form = Object.assign(el("form.stack", fields, el("div.row.foot", save, outcome.element)), { hidden: true });
  /** @type {any} */
  let stored;
  /** @type {import("./editors.js").Editor} */
  let editor;

  /** @type {(fresh?: any) => void} */
  function show(fresh) {
    stored = fresh;
    editor = formOf(collection, stored)(stored);
    fill(fields, editor.element);
    save.hidden = isReader();
    form.hidden = false;
  }

  /** @type {(entered: any) => Promise<string>} */
  async function create(entered) {
    await call(pathOf(entered.id), { method: "PUT", headers: { "If-None-Match": "*" }, body: JSON.stringify(entered) });
    if (form.isConnected) {
      location.hash = `#/${pathOf(entered.id)}`;
    }
    return "Created.";
  }

  /** @type {(patch: any) => Promise<string>} */
  async function change(patch) {
    const fence = positionOf(stored);
    const body = JSON.stringify(fence ? patch : { ...patch, version: stored.version });
    show(await call(pathOf(id), { method: "PATCH", headers: fence ? { "Tamberlane-Fence": fence } : {}, body }));
    return ["Saved.", ...(stored.warnings ?? []).map((/** @type {any} */ warning) => warning.detail)].join(" ");
  }

  async function submit() {
    const entered = editor.read();
    if (!id && !entered?.id) {
      throw new Error("it needs an id.");
    }
    const patch = patchOf(stored, entered);
    if (id && (entered === stored || !questionsAbout(stored, patch).every((question) => confirm(question)))) {
      outcome.say("blue", entered === stored ? "Nothing has changed." : "Not saved.");
      return;
    }
    // What was typed meanwhile would be lost when the answer is shown.
    fields.disabled = true;
    await outcome.send(() => (id ? change(patch) : create(entered)));
    fields.disabled = false;
  }

  form.onsubmit = (event) => {
    event.preventDefault();
    submit().catch((error) => outcome.say("bad", `Not saved: ${error.message}`));
  };
  fill(root, el("h1", ...(id ? [link(id, collection, id), ": settings"] : [`New ${noun}`])), form);
  if (!id) {
    show();
  }
  // A form is read once, so that nothing changes under the user's hands.
  const run = async () => (editor ? undefined : show(await call(pathOf(id))));
  return { refreshes: [{ about: `this ${noun}`, part: form, everyMillis: 2000, run }] };
}
