/** The parts of a form. Each gives back the very value that it got, unless the user has changed it. */
import { parseJson } from "./api.js";
import { el, fill, ignoreRepeatOf, set } from "./dom.js";
import { instantOf, localTime, sameClockTime } from "./zones.js";

/** @typedef {{element: HTMLElement, read: () => any}} Editor `read` gives undefined for an empty field, and throws if it is wrong. */
/** @typedef {(value: any) => Editor} Kind */

const AMOUNT = /^\d*\.?\d+$/;

/** As in 1.500, which is fifteen hundred in much of the world. */
const READS_TWO_WAYS = /^[1-9]\d{0,2}\.\d{3}$/;

const ID = /^[A-Za-z0-9][\w.~:-]{0,63}$/;
const SEPARATOR = /[,;|\t，；、]/;

/** @type {(text: string) => string | undefined} */
const faultOfPrice = (text) =>
  AMOUNT.test(text) ? undefined : "type a price in dollars with a point for decimals, such as 2.50.";

/** What is wrong with a typed budget, if anything. @type {(text: string) => string | undefined} */
export function faultOfAmount(text) {
  if (!AMOUNT.test(text)) {
    return "type an amount of dollars with no separators but a decimal point, such as 1000 or 12.50.";
  }
  return READS_TWO_WAYS.test(text)
    ? `${text} reads two ways. Type ${text.replace(".", "")} for thousands, or ${text}0 for decimals.`
    : undefined;
}

/** @type {(fault: string) => never} */
function refuse(fault) {
  throw new Error(fault);
}

/** @type {(entered: string) => any} */
function jsonOf(entered) {
  try {
    return parseJson(entered);
  } catch {
    return refuse('it is not valid JSON, which is written as in {"id": "7"}.');
  }
}

/** @type {(control: any, value: any, shown: string, parse: (text: string) => any) => Editor} */
function typed(control, value, shown, parse) {
  control.value = shown;
  // The control may have tidied it, as a text area does line ends.
  const untouched = control.value;
  const read = () => (control.value === untouched ? value : control.value.trim() ? parse(control.value) : undefined);
  return { element: control, read };
}

/** @type {Kind} */
export const text = (value) => typed(el("input"), value, value ?? "", (entered) => entered.trim());

/** It goes into a URL, where another might not even reach the API. @type {Kind} */
export const identifier = (value) =>
  typed(el("input"), value, value ?? "", (entered) =>
    ID.test(entered.trim())
      ? entered.trim()
      : refuse("use up to 64 letters, digits and . _ ~ : -, starting with a letter or digit."),
  );

/** @type {Kind} */
export const longText = (value) => typed(set(el("textarea"), { rows: 5 }), value, value ?? "", String);

/** @type {Kind} */
export const whole = (value) => typed(set(el("input"), { type: "number" }), value, value ?? "", Number);

/** @type {Kind} */
export const json = (value) =>
  typed(set(el("textarea"), { rows: value ? 5 : 1 }), value, JSON.stringify(value, null, 1) ?? "", jsonOf);

/** @type {(faultOf: (text: string) => string | undefined) => Kind} */
const inDollars = (faultOf) => (value) =>
  typed(set(el("input"), { inputmode: "decimal" }), value, value ?? "", (entered) => {
    const amount = entered.trim().replace(/^\$\s*/, "");
    const fault = faultOf(amount);
    return fault ? refuse(fault) : amount;
  });

export const money = inDollars(faultOfAmount);

/** As in an import, its point never marks thousands. */
export const price = inDollars(faultOfPrice);

/** @type {Kind} */
export const percentage = (value) =>
  typed(set(el("input"), { inputmode: "decimal" }), value, value ?? "", (entered) => {
    const number = entered.trim().replace(/\s*%$/, "");
    return AMOUNT.test(number) ? number : refuse("type a percentage with a point for decimals, such as 12.5.");
  });

/** The first is the default. @type {(...values: (string | boolean)[]) => Kind} */
export const choice =
  (...values) =>
  (value) => {
    const select = el("select", ...values.map((each) => new Option(String(each))));
    return typed(select, value, String(value ?? values[0]), () => values[select.selectedIndex]);
  };

/** One entry a line. A line that it showed stands for the entry that it had. @type {(parse?: (line: string) => any) => Kind} */
export const lines =
  (parse = String) =>
  (value) => {
    const shown = (value ?? []).map((/** @type {any} */ each) =>
      typeof each === "object" ? JSON.stringify(each) : String(each),
    );
    const had = new Map(shown.map((/** @type {string} */ line, /** @type {number} */ i) => [line, value[i]]));
    const area = set(el("textarea"), { rows: Math.min(6, shown.length + 1) });
    return typed(area, value, shown.join("\n"), (entered) =>
      entered
        .split("\n")
        .map((line) => line.trim())
        .filter(Boolean)
        .map((line) => had.get(line) ?? parse(line)),
    );
  };

/** "London, Paris" is two cities and "Washington, D.C." is one, so neither is guessed at. @type {(line: string) => string} */
function nameOf(line) {
  if (/^"[^"]+"$/.test(line)) {
    return line.slice(1, -1);
  }
  return SEPARATOR.test(line)
    ? refuse(
        `“${line}” looks like several entries. Give each a line of its own, or if it is one, put it in "quotation marks".`,
      )
    : line;
}

export const names = lines(nameOf);

/** A line that starts with a brace is an object in JSON. */
export const segments = lines((line) => (line.startsWith("{") ? jsonOf(line) : nameOf(line)));

export const codes = lines((line) =>
  /^\d+$/.test(line) ? Number(line) : refuse(`“${line}” is not a whole number. Give each number a line of its own.`),
);

/** Shown in that zone, and read in the one that its form then has. @type {(zone: string) => Kind} */
export const time = (zone) => (value) => {
  const input = set(el("input"), { type: "datetime-local" });
  input.value = value ? localTime(value, zone) : "";
  const shown = input.value;
  function read() {
    const typedZone = input.form.elements.time_zone.value.trim() || "UTC";
    if (input.value !== shown) {
      return input.value ? instantOf(input.value, typedZone) : undefined;
    }
    return shown && typedZone !== zone ? sameClockTime(value, zone, typedZone) : value;
  }
  return { element: input, read };
};

/** Members that it has no field for stay as they are. @type {(fields: Record<string, [string, Kind]>) => Kind} */
export const record = (fields) => (value) => {
  const members = Object.entries(fields).map(([name, [label, kind]]) => {
    const editor = kind(value?.[name]);
    const element =
      "value" in editor.element
        ? el("label", el("span.muted", label), set(editor.element, { name }))
        : set(el("fieldset", el("legend", label), editor.element), { name });
    return { name, label, element, read: editor.read };
  });
  function read() {
    const changes = members.flatMap(({ name, label, read: readMember }) => {
      try {
        const member = readMember();
        return member === value?.[name] ? [] : [[name, member]];
      } catch (error) {
        throw new Error(`${label}: ${error.message}`);
      }
    });
    return changes.length === 0 ? value : { ...value, ...Object.fromEntries(changes) };
  }
  return { element: el("div.fields", ...members.map((member) => member.element)), read };
};

/** A list, with a button to add each of the blanks. @type {(kind: Kind, blanks: Record<string, object>) => Kind} */
export const rows = (kind, blanks) => (value) => {
  /** @type {Set<Editor>} */
  const editors = new Set();
  const list = el("div.stack");
  const noteInput = () => list.dispatchEvent(new Event("input", { bubbles: true }));
  /** @type {(item: any) => HTMLElement} */
  function add(item) {
    const editor = kind(item);
    const row = el("div.item");
    const remove = button("Remove", (click) => {
      ignoreRepeatOf(click);
      editors.delete(editor);
      row.remove();
      noteInput();
      adders[0].focus();
    });
    editors.add(editor);
    return list.appendChild(fill(row, editor.element, remove));
  }
  const adders = Object.entries(blanks).map(([label, blank]) =>
    button(label, () => {
      add(blank).querySelector("input, select, textarea").focus();
      noteInput();
    }),
  );
  (value ?? []).forEach(add);
  function read() {
    const items = [...editors].map((editor) => editor.read());
    const isSame = items.length === (value?.length ?? 0) && items.every((item, i) => item === value[i]);
    return isSame ? value : items;
  }
  return { element: el("div.stack", list, el("div.row", ...adders)), read };
};

/** An object, as rows of `{key, value}`. @type {(keyLabel: string, member: [string, Kind], blanks: Record<string, object>) => Kind} */
export const keyed = (keyLabel, member, blanks) => (object) => {
  const entries = Object.entries(object ?? {}).map(([key, value]) => ({ key, value }));
  const { element, read } = rows(record({ key: [keyLabel, text], value: member }), blanks)(entries);
  function readObject() {
    const items = read();
    const keys = new Set(items.map((/** @type {any} */ item) => item.key));
    if (keys.has(undefined) || keys.size < items.length) {
      refuse(`each row needs its own ${keyLabel.toLowerCase()}.`);
    }
    const empty = items.find((/** @type {any} */ item) => item.value === undefined);
    if (empty) {
      refuse(`${empty.key} has no ${member[0].toLowerCase()}. Type one, or remove the row.`);
    }
    return items === entries ? object : Object.fromEntries(items.map(({ key, value }) => [key, value]));
  }
  return { element, read: readObject };
};

/** One that does not submit its form. @type {(label: string, onclick: (click: MouseEvent) => void) => HTMLElement} */
export const button = (label, onclick) => Object.assign(el("button", label), { type: "button", onclick });
