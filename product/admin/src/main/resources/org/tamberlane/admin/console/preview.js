/** Shows a creative in a frame of no origin, where its scripts can reach neither the console nor its token. */
import { el, fill, set } from "./dom.js";
import { button } from "./editors.js";

/** Elements of this document load nothing. */
const inert = document.implementation.createHTMLDocument();

/** @type {(tag: string, properties: object) => string} */
const html = (tag, properties) => Object.assign(inert.createElement(tag), properties).outerHTML;

/** @type {(creative: any) => string} */
function markupOf({ type, markup = "", assets = [] }) {
  if (type === "banner") {
    return markup;
  }
  if (type === "native") {
    return assets
      .map((/** @type {any} */ asset) =>
        asset.url ? html("img", { src: asset.url, width: 300 }) : html("p", { textContent: asset.text }),
      )
      .join("");
  }
  const file = new DOMParser().parseFromString(markup, "text/xml").querySelector("MediaFile");
  return file
    ? html(type, { src: file.textContent.trim(), controls: true, style: "width: 100%" })
    : html("p", { textContent: "Only a VAST with a media file of its own can be played here." });
}

/** @type {(read: () => any) => HTMLElement} */
export function preview(read) {
  const stage = el("div.table");
  function show() {
    try {
      const creative = read();
      const [width, height] = (creative.sizes?.[0] ?? "480x320").split("x");
      const frame = set(el("iframe"), {
        sandbox: "allow-scripts",
        title: "Preview",
        width,
        height,
        src: "console/preview.html",
      });
      const markup = markupOf(creative);
      frame.addEventListener("load", () => frame.contentWindow.postMessage(markup, "*"), { once: true });
      fill(stage, frame);
    } catch (error) {
      fill(stage, el("p.banner.bad", error.message));
    }
  }
  return el(
    "div.stack",
    el("div.row", button("Preview", show), el("span.muted", "This loads the ad's own trackers.")),
    stage,
  );
}
