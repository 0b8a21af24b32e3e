// A publisher's page with a banner, a native ad and a video. It posts what each shows to /shown.
const report = (text) => fetch("/shown", { method: "POST", body: text });
addEventListener("error", (event) => report(`error ${event.message}`));
addEventListener("unhandledrejection", (event) => report(`error ${event.reason}`));
globalThis.report = report;

// Makes the video's file, so that the repository needs none.
async function film() {
  const canvas = document.createElement("canvas");
  const paint = canvas.getContext("2d");
  const recorder = new MediaRecorder(canvas.captureStream(), { mimeType: "video/webm" });
  const painting = setInterval(() => paint.fillRect(300 * Math.random(), 0, 9, 99), 30);
  const parts = [];
  await new Promise((done) => {
    recorder.onstop = done;
    recorder.ondataavailable = ({ data }) => {
      parts.push(data);
      if (new Blob(parts).size > 2000) {
        recorder.stop();
      }
    };
    recorder.start(200);
  });
  clearInterval(painting);
  await fetch("/ad.webm", { method: "PUT", body: new Blob(parts) });
}

// Prebid.js leaves VAST to the publisher's player.
function play(bid) {
  const vast = new DOMParser().parseFromString(bid.vastXml, "text/xml");
  const video = document.body.appendChild(document.createElement("video"));
  video.muted = true;
  video.src = vast.querySelector("MediaFile").textContent;
  video.play().then(() => {
    for (const impression of vast.querySelectorAll("InLine > Impression")) {
      new Image().src = impression.textContent;
    }
    report("video");
  });
}

const assets = [{ id: 1, required: 1, title: { len: 90 } }];
const adUnits = Object.entries({
  banner: { sizes: [[300, 250]] },
  native: {
    rendererUrl: `${location.origin}/native.js`,
    ortb: { assets, eventtrackers: [{ event: 1, methods: [1] }] },
  },
  video: { context: "outstream", playerSize: [640, 360], mimes: ["video/webm"], renderer: { render: play } },
}).map(([code, slot]) => ({ code, ortb2Imp: { secure: 0 }, mediaTypes: { [code]: slot }, bids: [{ bidder: "tamberlane", params: {} }] }));

pbjs.que.push(async () => {
  await film();
  const url = `${location.origin}/auction`;
  pbjs.setConfig({
    userSync: { syncEnabled: false },
    s2sConfig: {
      accountId: "1",
      enabled: true,
      bidders: ["tamberlane"],
      timeout: 20000,
      maxTimeout: 20000,
      endpoint: { p1Consent: url, noP1Consent: url },
    },
  });
  pbjs.onEvent("adRenderFailed", (failure) => report(`error ${failure.message}`));
  await pbjs.requestBids({ adUnits, timeout: 30000 });
  for (const bid of pbjs.getHighestCpmBids()) {
    const frame = document.body.appendChild(document.createElement("iframe"));
    pbjs.renderAd(frame.contentDocument, bid.adId);
  }
});
