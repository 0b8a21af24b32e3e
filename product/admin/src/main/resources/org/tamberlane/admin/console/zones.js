/** Between instants and the times that a zone's clocks show. */

const DAY_MILLIS = 86_400_000;

/** As in 2027-01-15T09:30. Swedish dates have that order. @type {(time: string | number, timeZone: string) => string} */
export const localTime = (time, timeZone) =>
  new Date(time).toLocaleString("sv-SE", { timeZone, dateStyle: "short", timeStyle: "short" }).replace(" ", "T");

/** The first instant at which the clocks show that time. @type {(local: string, timeZone: string) => string} */
export function instantOf(local, timeZone) {
  const asUtc = Date.parse(`${local}Z`);
  const instant = [asUtc - DAY_MILLIS, asUtc + DAY_MILLIS]
    .map((near) => asUtc - (Date.parse(`${localTime(near, timeZone)}Z`) - near))
    .find((each) => localTime(each, timeZone) === local);
  if (instant === undefined) {
    throw new Error(`the clocks of ${timeZone} skip that time.`);
  }
  return new Date(instant).toISOString();
}

/** When the clocks of one zone show what another's show at that time, to the second. @type {(time: string, from: string, to: string) => string} */
export function sameClockTime(time, from, to) {
  const seconds = new Date(time).toISOString().slice(-":00.000Z".length);
  return instantOf(localTime(time, from), to).replace(":00.000Z", seconds);
}
