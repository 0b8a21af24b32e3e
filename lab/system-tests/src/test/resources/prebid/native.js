// The publisher's template for a native ad.
globalThis.renderAd = ({ ortb }) =>
  `<img src="${top.location.origin}/ad.svg" alt="${ortb.assets[0].title.text}" onload="top.report(this.alt)">`;
