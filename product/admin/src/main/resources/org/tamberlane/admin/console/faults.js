/** Says a refusal of the API in a form's own words. */

/** The members and rows that are directly in a part of a form. @type {(part: Element, selector: string) => Element[]} */
const within = (part, selector) =>
  [...part.querySelectorAll(selector)].filter((each) => {
    const owner = each.parentElement.closest("fieldset[name], .item");
    return owner === part || !part.contains(owner);
  });

/** @type {(member: Element) => string} */
const labelOf = (member) => (member.closest("label") ?? member).firstElementChild.textContent;

/**
 * With labels in place of a path such as `creatives[0].id`, and the control that it names, if there is one.
 * @type {(form: Element, problem: {field?: string, detail: string}) => {text: string, control?: HTMLElement}}
 */
export function faultIn(form, { field, detail }) {
  if (!field || !detail.startsWith(`${field} `)) {
    return { text: detail };
  }
  const labels = [];
  let part = form;
  for (const [step, index] of field.matchAll(/\[(\d+)]|[^.[]+/g)) {
    const next = index ? within(part, ".item")[index] : within(part, "[name]").find((each) => each.name === step);
    labels.push(index ? `${next ? "row" : "entry"} ${Number(index) + 1}` : next ? labelOf(next) : step);
    part = next ?? part;
  }
  const controls = "input, select, textarea, button";
  return {
    text: part === form ? detail : `${labels.join(" › ")}: ${detail.slice(field.length + 1)}`,
    control: part === form ? undefined : part.matches(controls) ? part : part.querySelector(controls),
  };
}
