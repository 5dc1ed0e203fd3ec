// Time series as SVG.

/** @import { ClusterEvent } from "./events.js" */
/** @import { Snapshot } from "./snapshot.js" */
/** @typedef {{timeMs: number, values: Record<string, number | null>}} Sample */
/** @typedef {{x: number, y: number, baseY: number}} Point */
import { formatCompact, getElement, sumBy } from "./dom.js";

const WINDOW_INTERVALS = 60;
/** A page misses single snapshots that another page has requested between two of its own requests. */
const MAX_GAP_INTERVALS = 1.5;
const GRID_STEP_COUNT = 4;
const LEFT_MARGIN = 40;
const TOP_MARGIN = 6;
const BOTTOM_MARGIN = 20;

/** Each chart's series. A series' name is its key in a sample and its CSS class. */
const CHARTS = [
  { id: "rate-chart", series: ["ok", "rejection", "error"], stacked: true },
  { id: "latency-chart", series: ["p50", "p99"], stacked: false },
  { id: "queue-chart", series: ["queue"], stacked: true },
];

export class Charts {
  /** @type {Sample[]} */
  #samples = [];
  #windowMs = 0;
  #endTimeMs = 0;

  /** @param {Snapshot} snapshot */
  addSnapshot({ timeMs, intervalMs, traffic, shards }) {
    /** @param {string} kind */
    const sumRates = (kind) =>
      traffic && sumBy(traffic.replyRates, (rate) => (rate.kind === kind ? rate.perSecond : 0));
    const values = {
      ok: sumRates("OK"),
      rejection: sumRates("REJECTION"),
      error: sumRates("ERROR"),
      p50: traffic?.p50Ms ?? null,
      p99: traffic?.p99Ms ?? null,
      queue: traffic && sumBy(shards, (shard) => shard.queuedCallCount),
    };
    // The rates cover only the time since the node's previous snapshot, which this page need not have received.
    const hasGap = timeMs - (traffic?.durationMs ?? 0) - this.#endTimeMs > MAX_GAP_INTERVALS * intervalMs;
    const newSamples = [...(hasGap ? [{ timeMs, values: {} }] : []), { timeMs, values }];
    this.#endTimeMs = timeMs;
    this.#windowMs = WINDOW_INTERVALS * intervalMs;
    this.#samples = [...this.#samples.filter((sample) => sample.timeMs >= timeMs - this.#windowMs), ...newSamples];
  }

  /** @param {ClusterEvent[]} events */
  drawAll(events) {
    const markers = events.filter((event) => event.timeMs >= this.#endTimeMs - this.#windowMs);
    for (const { id, series, stacked } of CHARTS) {
      this.#drawChart(getElement(id), series, stacked, markers);
    }
  }

  /** @type {(svg: Element, series: string[], stacked: boolean, markers: ClusterEvent[]) => void} */
  #drawChart(svg, series, stacked, markers) {
    const { width, height } = svg.getBoundingClientRect();
    const bottom = height - BOTTOM_MARGIN;
    /** @type {(sample: Sample, index: number) => number} */
    const getBase = (sample, index) =>
      stacked ? sumBy(series.slice(0, index), (name) => sample.values[name] ?? 0) : 0;
    const tops = this.#samples.flatMap((sample) =>
      series.map((name, index) => getBase(sample, index) + (sample.values[name] ?? 0)),
    );
    const step = computeGridStep(Math.max(0, ...tops));
    /** @param {number} timeMs */
    const getX = (timeMs) => width - ((this.#endTimeMs - timeMs) / this.#windowMs) * (width - LEFT_MARGIN);
    /** @param {number} value */
    const getY = (value) => bottom - (value / (step * GRID_STEP_COUNT)) * (bottom - TOP_MARGIN);

    const elements = [];
    for (let index = 0; index <= GRID_STEP_COUNT; index++) {
      const y = getY(index * step);
      elements.push(
        createShape("line", { class: "gridline", x1: LEFT_MARGIN, x2: width, y1: y, y2: y }),
        createShape("text", { x: LEFT_MARGIN - 8, y: y + 4, "text-anchor": "end" }, formatCompact(index * step)),
      );
    }
    elements.push(
      createShape("text", { x: LEFT_MARGIN, y: height - 2 }, `${Math.round(this.#windowMs / 1000)} s ago`),
      createShape("text", { x: width, y: height - 2, "text-anchor": "end" }, "now"),
    );
    // An event of the same snapshot that is listed earlier is more severe, so it is drawn last.
    for (const { timeMs, className } of markers.toReversed()) {
      elements.push(
        createShape("line", {
          class: `marker ${className}`,
          x1: getX(timeMs),
          x2: getX(timeMs),
          y1: TOP_MARGIN,
          y2: bottom,
        }),
      );
    }
    // Lower series are drawn last, so that an empty series does not hide the one that it is stacked on.
    for (const [index, name] of [...series.entries()].reverse()) {
      /** @type {Point[][]} */
      const segments = [[]];
      for (const sample of this.#samples) {
        const [value, base] = [sample.values[name] ?? null, getBase(sample, index)];
        if (value === null) {
          segments.push([]);
        } else {
          segments.at(-1)?.push({ x: getX(sample.timeMs), y: getY(base + value), baseY: getY(base) });
        }
      }
      elements.push(...segments.flatMap((points) => createSegment(name, points, stacked)));
    }
    svg.replaceChildren(...elements);
  }
}

/** @type {(className: string, points: Point[], filled: boolean) => Element[]} */
function createSegment(className, points, filled) {
  const top = points.map(({ x, y }) => `${x},${y}`).join(" ");
  const base = points
    .map(({ x, baseY }) => `${x},${baseY}`)
    .reverse()
    .join(" ");
  const line = createShape("polyline", { class: `line ${className}`, points: top });
  return filled ? [createShape("polygon", { class: `area ${className}`, points: `${top} ${base}` }), line] : [line];
}

/**
 * Returns a round distance between grid lines with which maxValue fits.
 * @param {number} maxValue
 */
function computeGridStep(maxValue) {
  const minStep = maxValue > 0 ? maxValue / GRID_STEP_COUNT : 1;
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  return magnitude * ([1, 1.5, 2, 2.5, 3, 4, 5, 6, 8].find((factor) => factor * magnitude >= minStep) ?? 10);
}

/** @type {(tag: string, attributes: Record<string, string | number>, text?: string) => Element} */
function createShape(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.textContent = text;
  return element;
}
