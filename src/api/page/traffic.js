// Charts a zone's recovery traffic against its limit.

import { createElement, createSection, createText } from "./dom.js";
import { formatRate } from "./format.js";

const HISTORY_SECONDS = 120;
const CHART_HEIGHT = 40;

// Copies are nearly all of the traffic, so their limit is the one to compare with.
const getCopyLimit = (status) =>
  Math.min(status.budget_bytes_per_second, status.copy_limit_bytes_per_second ?? Infinity);

export class TrafficChart {
  samples = [];

  // The rate is measured between polls, from the counters of bytes sent.
  addSample(status) {
    const time = performance.now() / 1000;
    const totalBytes = status.copied_bytes_total + status.rejoin_bytes_total;
    const previous = this.samples.at(-1);
    const rate = previous ? Math.max(0, totalBytes - previous.totalBytes) / (time - previous.time) : 0;
    this.samples = [...this.samples, { time, totalBytes, rate, limit: getCopyLimit(status) }]
      .filter((sample) => time - sample.time <= HISTORY_SECONDS);
  }

  render(status) {
    const { samples } = this;
    const { time: now, rate, limit } = samples.at(-1);
    // Samples from before a lower limit would flatten the present ones, so they are cut off at the top.
    // The first sample with a new limit still has traffic from before it.
    const recentSamples = samples.slice(samples.findLastIndex((sample) => sample.limit > 2 * limit) + 1).slice(1);
    const scale = 1.1 * Math.max(1, limit, ...recentSamples.map((sample) => sample.rate));
    const formatPoints = (points) => points
      .map(([time, value]) => `${HISTORY_SECONDS - (now - time)},${CHART_HEIGHT * (1 - Math.min(1, value / scale))}`)
      .join(" ");
    const isSaturated = status.queued_count_by_reason.budget > 0;
    const summary = limit === 0 ? "the budget is 0, so nothing is copied" :
      `${formatRate(rate)} of ${formatRate(limit)}${isSaturated ? ", fully granted" : ""}`;
    return createSection("traffic", "Recovery traffic", summary,
      createElement("svg", {
        viewBox: `0 0 ${HISTORY_SECONDS} ${CHART_HEIGHT}`, preserveAspectRatio: "none", role: "img",
        "aria-label": "Recovery traffic against its limit in the last two minutes",
      },
      createElement("polygon", {
        points: formatPoints([[samples[0].time, 0], ...samples.map((sample) => [sample.time, sample.rate]), [now, 0]]),
      }),
      createElement("polyline", {
        points: formatPoints([[now - HISTORY_SECONDS, samples[0].limit],
          ...samples.map((sample) => [sample.time, sample.limit])]),
      })),
      createText("legend axis", ["2 min ago", "dashed: limit", "now"].map((text) => createElement("span", {}, text))));
  }
}
