/** The audiences, and whether each is in force. */
import { call } from "./api.js";
import { el, fill, pill, table } from "./dom.js";
import { count } from "./format.js";
import { localTime } from "./zones.js";

/** @type {(time: string | number) => string} */
const inUtc = (time) => localTime(time, "UTC").replace("T", " ");

/** @type {(audience: any) => import("./dom.js").Child[]} */
const row = ({ id, members, ready, waiting_for, uploaded_at, expires_in_seconds: left, warning }) => [
  id,
  count(members),
  left === 0 ? pill("bad", "expired") : ready ? pill("green", "in force") : pill("amber", "not in force yet"),
  inUtc(uploaded_at),
  left === undefined ? "Never" : left === 0 ? "–" : inUtc(Date.now() + 1000 * left),
  [waiting_for.length > 0 && `It waits for ${waiting_for.join(", ")}.`, warning].filter(Boolean).join(" "),
];

/** @type {(root: HTMLElement) => import("./main.js").Page} */
export function audiencesPage(root) {
  const part = el("div.card");
  async function run() {
    const { audiences } = await call("audiences");
    fill(
      part,
      audiences.length === 0
        ? el("p.muted", "There is none yet. The command “tamberlane audiences import” uploads one.")
        : table(["Id", "Members", "State", "Uploaded, UTC", "Expires, UTC", "Notes"], audiences.map(row)),
    );
  }
  fill(root, el("h1", "Audiences"), part);
  return { refreshes: [{ about: "the audiences", part, everyMillis: 10_000, run }] };
}
