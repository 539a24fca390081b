// Draws time series as SVG.

import { createElement, createLegendEntry, updateChildren } from "./elements.js";
import { formatTime } from "./format.js";

const height = 170;
const margin = { left: 68, right: 6, top: 10, bottom: 20 };
const minSpanMilliseconds = 60_000;
// A longer distance between two samples interrupts the line.
const maxGapMilliseconds = 10_000;

// A scale has ticks in ascending order, and maps a value to [0, 1], or to NaN if it has no position.
export function createLinearScale(values, base) {
  const maximum = Math.max(base === 2 ? 4096 : 4, ...values);
  const magnitude = base ** Math.floor(Math.log(maximum / 4) / Math.log(base));
  const step = magnitude * (base === 2 ? [1, 2] : [1, 2, 5, 10]).find((factor) => 4 * factor * magnitude >= maximum);
  const ticks = Array.from({ length: Math.ceil(maximum / step) + 1 }, (_, index) => index * step);
  return { ticks, getFraction: (value) => value / ticks.at(-1) };
}

export function createLogarithmicScale(values) {
  const exponents = values.filter((value) => value > 0).map(Math.log10);
  const lowest = Math.floor(Math.min(-4, ...exponents));
  const highest = Math.ceil(Math.max(-2, ...exponents));
  const ticks = Array.from({ length: highest - lowest + 1 }, (_, index) => Number(`1e${lowest + index}`));
  return { ticks, getFraction: (value) => (value > 0 ? (Math.log10(value) - lowest) / (highest - lowest) : NaN) };
}

function createShape(tagName, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.textContent = text;
  return shape;
}

function buildPathData(samples, getX, getY) {
  let previousTime = -Infinity;
  return samples.filter((sample) => !Number.isNaN(getY(sample))).map((sample) => {
    const point = `${getX(sample.time).toFixed(1)} ${getY(sample).toFixed(1)}`;
    const isConnected = sample.time - previousTime <= maxGapMilliseconds;
    previousTime = sample.time;
    return isConnected ? `L${point}` : `M${point}h0`;
  }).join("");
}

// Each series is [label, tone, key]. The legend shows the latest sample, or the one under the pointer.
export function drawPlot(container, history, { series, createScale, formatValue }) {
  const samples = history.map((sample) => ({ ...sample, time: Date.parse(sample.time) }));
  const right = container.clientWidth - margin.right;
  const bottom = height - margin.bottom;
  const endTime = samples.at(-1)?.time ?? Date.now();
  const span = Math.max(minSpanMilliseconds, endTime - (samples[0]?.time ?? endTime));
  const scale = createScale(series.flatMap(([, , key]) => samples.map((sample) => sample[key] ?? 0)));
  const getX = (time) => right - ((endTime - time) / span) * (right - margin.left);
  const getY = (value) => bottom - scale.getFraction(value) * (bottom - margin.top);

  const image = createShape("svg", { role: "img", "aria-label": series.map(([label]) => label).join(" and ") });
  const outages = samples.flatMap((sample, index) => (sample.is_unavailable
    ? `M${getX(samples[Math.max(index - 1, 0)].time)} ${margin.top}H${getX(sample.time)}V${bottom}H${getX(samples[Math.max(index - 1, 0)].time)}Z`
    : []));
  if (outages.length > 0) image.append(createShape("path", { class: "outage", d: outages.join("") }));
  for (const tick of scale.ticks) {
    image.append(
      createShape("line", { class: "grid", x1: margin.left, x2: right, y1: getY(tick), y2: getY(tick) }),
      createShape("text", { x: margin.left - 6, y: getY(tick) + 4, "text-anchor": "end" }, tick === 0 ? "0" : formatValue(tick)));
  }
  ["end", "middle", "start"].forEach((anchor, index) => {
    const time = endTime - (index * span) / 2;
    image.append(createShape("text", { x: getX(time), y: height - 3, "text-anchor": anchor }, formatTime(time)));
  });
  for (const [, tone, key] of series) {
    image.append(createShape("path", { class: `series ${tone}`, d: buildPathData(samples, getX, (sample) => getY(sample[key])) }));
  }

  const legend = container.firstChild ?? container.appendChild(createElement("div", "legend"));
  const cursor = image.appendChild(createShape("line", { class: "cursor", y1: margin.top, y2: bottom }));
  const showSample = (sample, isSelected) => {
    updateChildren(legend, ...series.map(([label, tone, key]) =>
      createLegendEntry(tone, `${label} `, createElement("strong", "", sample?.[key] === undefined ? "–" : formatValue(sample[key])))));
    if (sample?.is_unavailable) legend.append(createLegendEntry("outage", "Outage"));
    if (isSelected) legend.append(createElement("span", "muted", formatTime(sample.time)));
    for (const name of ["x1", "x2"]) cursor.setAttribute(name, isSelected ? getX(sample.time) : -1);
  };
  image.onpointerleave = () => showSample(samples.at(-1), false);
  image.onpointermove = (event) => {
    const pointerX = event.clientX - image.getBoundingClientRect().left;
    showSample(samples.find((sample) => getX(sample.time) >= pointerX) ?? samples.at(-1), samples.length > 0);
  };
  showSample(samples.at(-1), false);
  legend.nextSibling?.remove();
  container.append(image);
}
