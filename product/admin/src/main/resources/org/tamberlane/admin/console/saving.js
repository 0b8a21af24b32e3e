/** Sends a form's patch so that it overwrites no field that has changed since the form was loaded. */
import { call, positionOf } from "./api.js";

/** A fence would let in a raise of what was shown that is a cut of what is stored, so each has a condition. */
const AMOUNTS = ["daily_budget", "total_budget", "bid_cpm"];
const NAMES = ["name", "labels"];
const MOST_TRIES = 3;

/** Those of its fields that neither a fence nor a condition guards, so that only the version can. @type {(before: any, patch: any) => string[]} */
function unguarded(before, patch) {
  const status = [before.status, patch.status].includes("archived") ? ["status"] : [];
  return [...NAMES, "end_time", ...status].filter((field) => field in patch);
}

/**
 * Resolves to what is then stored, or throws a 412. If only other fields have changed, it goes again with their version.
 * @type {(path: string, before: any, patch: any, needsVersion: boolean) => Promise<any>}
 */
export async function sendPatch(path, before, patch, needsVersion) {
  const fence = positionOf(before);
  const headers = fence ? { "Tamberlane-Fence": fence } : {};
  const amounts = AMOUNTS.filter((field) => field in patch);
  const conditions = new URLSearchParams(amounts.map((field) => [`if_${field}`, before[field] ?? "none"]));
  const send = (/** @type {number | undefined} */ version) =>
    call(`${path}?${conditions}`, { method: "PATCH", headers, body: JSON.stringify({ ...patch, version }) });
  if (needsVersion || !fence) {
    return send(before.version);
  }
  const fields = unguarded(before, patch);
  let version = fields.length > 0 ? before.version : undefined;
  for (let tries = 1; ; tries++) {
    try {
      return await send(version);
    } catch (error) {
      const fresh = error.problem?.field === "version" && error.status === 412 && (await call(path).catch(() => null));
      const isChanged = (/** @type {string} */ field) => JSON.stringify(fresh[field]) !== JSON.stringify(before[field]);
      if (!fresh || tries === MOST_TRIES || fields.some(isChanged)) {
        throw error;
      }
      // No stream of other edits may keep an end out, so the last try minds only its own fields. An older node can't.
      const mustGetThrough = tries === MOST_TRIES - 1 && !NAMES.some((field) => field in patch);
      version = mustGetThrough ? undefined : fresh.version;
      if (mustGetThrough) {
        conditions.set("refuse_overtaken", "true");
      }
    }
  }
}
