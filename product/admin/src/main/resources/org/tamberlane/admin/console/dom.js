/** Builds elements. Children that are strings become text nodes, so users' text is never read as markup. */

/** @typedef {Node | string | false | undefined} Child */

/**
 * @param {string} selector a tag and any classes, as in `div.card`
 * @param {...Child} children
 * @returns {HTMLElement}
 */
export function el(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  return fill(element, ...children);
}

/** @type {(element: HTMLElement, ...children: Child[]) => HTMLElement} */
export function fill(element, ...children) {
  element.replaceChildren(...children.filter(Boolean));
  return element;
}

/** @type {<T extends Element>(element: T, attributes: Record<string, string | number>) => T} */
export function set(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  return element;
}

/** @type {(label: string, value: string) => HTMLElement} */
export const figure = (label, value) => el("div.figure", el("span", label), el("b", value));

/** @type {(tone: string, text: string) => HTMLElement} */
export const pill = (tone, text) => el(`span.pill.${tone}`, text);
