/** Numbers for reading at a glance. Exact amounts are in the reports. */

const whole = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const short = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });
const cents = new Intl.NumberFormat("en-US", { style: "currency", currency: "USD" });
const fine = new Intl.NumberFormat("en-US", { style: "currency", currency: "USD", maximumFractionDigits: 4 });

/** Null is a figure that is not known. @type {(n: number | null) => string} */
export const count = (n) => (n === null ? "?" : whole.format(n));

/** @type {(n: number) => string} */
export const compact = (n) => short.format(n);

/** @type {(amount: string | number) => string} */
export const dollars = (amount) => (Number(amount) < 1 ? fine : cents).format(Number(amount));

/** @type {(ms: number | null) => string} */
export const millis = (ms) => (ms === null ? "?" : ms > 0 ? `${ms.toFixed(ms < 1 ? 2 : ms < 100 ? 1 : 0)} ms` : "–");

/** @type {(part: number, all: number) => string} */
export const percent = (part, all) => (all > 0 ? `${((100 * part) / all).toFixed(1)}%` : "–");

/** @type {(time: string | number, timeZone: string) => string} */
export const clock = (time, timeZone) =>
  new Date(time).toLocaleTimeString("en-GB", { timeZone, hour: "2-digit", minute: "2-digit" });

/** @type {(date: string, days: number) => string} */
export const daysBefore = (date, days) => new Date(Date.parse(date) - days * 86_400_000).toISOString().slice(0, 10);
