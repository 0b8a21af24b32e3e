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
export function patched(target, patch) {
  if (!isObject(patch)) {
    return patch ?? undefined;
  }
  const members = Object.entries(patch).map(([name, value]) => [name, patched(target?.[name], value)]);
  return { ...target, ...Object.fromEntries(members) };
}

/** What it sets, under names such as `targeting.countries`. @type {(patch: any, prefix?: string) => [string, any][]} */
export const fieldsOf = (patch, prefix = "") =>
  Object.entries(patch).flatMap(([name, value]) =>
    isObject(value) ? fieldsOf(value, `${prefix}${name}.`) : [[prefix + name, value]],
  );
