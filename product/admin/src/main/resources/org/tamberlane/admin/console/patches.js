/** JSON merge patches. */

/** @type {(value: any) => boolean} */
const isObject = (value) => value instanceof Object && !Array.isArray(value);

/** From one to the other. @type {(before: any, after: any) => any} */
export function patchOf(before, after) {
  if (!isObject(before) || !isObject(after)) {
    return after ?? null;
  }
  const changed = Object.keys({ ...before, ...after }).filter(
    (name) => before[name] !== after[name] && JSON.stringify(before[name]) !== JSON.stringify(after[name]),
  );
  return Object.fromEntries(changed.map((name) => [name, patchOf(before[name], after[name])]));
}

/** @type {(target: any, patch: any) => any} */
function patched(target, patch) {
  if (!isObject(patch)) {
    return patch ?? undefined;
  }
  const members = Object.entries(patch).map(([name, value]) => [name, patched(target?.[name], value)]);
  const all = Object.entries({ ...target, ...Object.fromEntries(members) });
  return Object.fromEntries(all.filter(([, value]) => value !== undefined));
}

/** With its ads by id, so that edits of different ads, or of their different fields, don't meet. @type {(object: any) => any} */
export const byAd = (object) => ({
  ...object,
  creatives:
    object.creatives && Object.fromEntries(object.creatives.map((/** @type {any} */ ad) => [`“${ad.id}”`, ad])),
});

/** Of the user's verdicts, only a rejection is safe on an ad that another has changed. @type {(stored: any, edited: any) => any} */
const rejectionsOnly = (stored, edited) =>
  edited
    ? Object.fromEntries(
        Object.entries(edited).map(([name, each]) => [
          name,
          each.status === "rejected" ? each : { ...each, status: stored?.[name]?.status ?? "pending" },
        ]),
      )
    : stored;

/** Makes in `fresh` the edits that led from `before` to `edited`. @type {(before: any, edited: any, fresh: any) => any} */
export function rebased(before, edited, fresh) {
  const [old, mine, theirs] = [before, edited, fresh].map(byAd);
  const merged = patched(theirs, patchOf(old, mine));
  const ads = Object.entries(merged.creatives ?? {}).map(([key, ad]) => {
    const their = theirs.creatives?.[key];
    if (!their) {
      return mine.creatives[key];
    }
    const changed = Object.keys(patchOf(old.creatives?.[key], their));
    const isNewAd = changed.some((field) => !["exchanges", "weight"].includes(field));
    return isNewAd ? { ...ad, exchanges: patched(their.exchanges, rejectionsOnly(their.exchanges, ad.exchanges)) } : ad;
  });
  return { ...merged, creatives: merged.creatives && ads.filter(Boolean) };
}

/** What it sets, under names such as `targeting.countries`. @type {(patch: any, prefix?: string) => [string, any][]} */
export const fieldsOf = (patch, prefix = "") =>
  Object.entries(patch).flatMap(([name, value]) =>
    isObject(value) ? fieldsOf(value, `${prefix}${name}.`) : [[prefix + name, value]],
  );
