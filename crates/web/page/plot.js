// The Manhattan plot's viewport and mouse gestures. A gesture at once redraws the dots already
// loaded, while the coordinator thins the new viewport. A `place` is a coordinate in bases along
// the chromosomes laid end to end, and a `height` is a -log10 p.

import { GENOME_WIDE_LOG10P, draw, frameOf } from "./drawing.js";
import { count } from "./text.js";

const COLUMN_PX = 2;
const MIN_SPAN_BASES = 200;
const HIT_RADIUS_PX = 8;
const RETRY_MS = 1000;

export class Plot {
  /** `host` supplies `points(view)`, and the callbacks `onMove`, `onHover` and `onPick`. */
  constructor(canvas, host) {
    Object.assign(this, { canvas, host });
    this.clear();
    this.listen();
    new ResizeObserver(() => this.moveTo(this.from, this.to)).observe(canvas);
    matchMedia("(prefers-color-scheme: dark)").onchange = () => this.redraw();
  }

  clear() {
    // `whole` holds the dots of the whole genome, and `detail` those of the last view.
    Object.assign(this, { genome: null, whole: null, detail: null, marked: null, version: null });
    Object.assign(this, { from: -Infinity, to: Infinity, top: null });
    this.redraw();
  }

  /** Dots are fetched again whenever `version` changes. */
  show(genome, bands, leads, version) {
    Object.assign(this, { genome: this.genome ?? genome, bands, leads, version });
    this.moveTo(this.from, this.to);
  }

  mark(row) {
    this.marked = row;
    this.redraw();
  }

  placeOf({ number, position }) {
    return this.genome.find(({ variants }) => number < variants.end).offset + position;
  }

  get extent() {
    const end = this.genome.at(-1).to;
    const margin = Math.max(end * 0.006, MIN_SPAN_BASES);
    return [-margin, end + margin];
  }

  moveTo(from, to) {
    if (!this.genome) return;
    const [start, end] = this.extent;
    const span = Math.max(to - from, MIN_SPAN_BASES);
    const left = Math.max(start, Math.min((from + to - span) / 2, end - span));
    [this.from, this.to] = span >= end - start ? [start, end] : [left, left + span];
    this.host.onMove(this.describe());
    this.redraw();
    this.fetch();
  }

  zoom(factor, about = (this.from + this.to) / 2) {
    const limited = Math.max(factor, MIN_SPAN_BASES / (this.to - this.from));
    this.moveTo(about + (this.from - about) * limited, about + (this.to - about) * limited);
  }

  /** Zooms in on the marked variant if it is in view, and otherwise on the middle. */
  zoomIn(factor) {
    const place = this.genome && this.marked && this.placeOf(this.marked);
    if (!place || place < this.from || place > this.to) return this.zoom(factor);
    const half = (factor * (this.to - this.from)) / 2;
    this.moveTo(place - half, place + half);
  }

  get visible() {
    return this.genome.filter(({ from, to }) => to >= this.from && from <= this.to);
  }

  describe() {
    if (this.visible.length !== 1) return "";
    const [{ name, offset }] = this.visible;
    return `${name}:${count(Math.max(0, this.from - offset))}–${count(this.to - offset)}`;
  }

  /** Returns the layer and view whose dots must be fetched next, if any. */
  wanted() {
    if (!this.genome || !this.canvas.clientWidth) return null;
    const columns = Math.ceil(frameOf(this).width / COLUMN_PX);
    const view = (from, to) => ({ from, to, columns });
    const key = (asked) => JSON.stringify([asked, this.version]);
    const layers = { detail: view(this.from, this.to), whole: view(...this.extent) };
    const lacking = Object.entries(layers).find(([layer, asked]) => this[layer]?.key !== key(asked));
    return lacking && { layer: lacking[0], view: lacking[1], key: key(lacking[1]) };
  }

  /** Fetches missing dots one request at a time, which skips the views that a gesture only passes through. */
  async fetch() {
    if (this.isFetching) return;
    this.isFetching = true;
    for (let wanted; (wanted = this.wanted()); ) {
      const { genome } = this;
      let dots = [this.whole, this.detail].find((layer) => layer?.key === wanted.key);
      if (!dots) {
        const bytes = await this.host.points(wanted.view).catch(() => null);
        if (!bytes) await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
        if (!bytes || genome !== this.genome) continue;
        dots = { ...wanted.view, key: wanted.key, ...decodePoints(bytes, genome) };
      }
      // The first dots set the axis's height without animation.
      if (!this.detail) this.top = null;
      this[wanted.layer] = dots;
      this.redraw();
    }
    this.isFetching = false;
    this.redraw();
  }

  /** Calls `visit(layer, index)` for each dot in view, preferring the detail layer where it has coverage. */
  eachDot(visit) {
    const { from, to, whole, detail } = this;
    const within = ({ places }, index) => places[index] >= from && places[index] <= to;
    for (let index = 0; index < (detail?.places.length ?? 0); index++) {
      if (within(detail, index)) visit(detail, index);
    }
    for (let index = 0; index < (whole?.places.length ?? 0); index++) {
      const isCovered = detail && whole.places[index] >= detail.from && whole.places[index] <= detail.to;
      if (within(whole, index) && !isCovered) visit(whole, index);
    }
  }

  /** Schedules a frame. The canvas is marked busy until all dots are loaded and the animation has ended. */
  redraw() {
    this.canvas.ariaBusy = true;
    this.frame ??= requestAnimationFrame(() => {
      this.frame = null;
      let highest = GENOME_WIDE_LOG10P;
      if (this.genome) this.eachDot((layer, index) => (highest = Math.max(highest, layer.heights[index])));
      // The height eases to its goal, so that a peak that comes into view does not jolt the rest.
      const goal = Math.max(10, highest * 1.12);
      const gap = Math.log(goal / (this.top ?? goal));
      this.top = Math.abs(gap) < 0.02 ? goal : this.top * Math.exp(gap * 0.4);
      draw(this);
      if (this.top !== goal) this.redraw();
      else this.canvas.ariaBusy = Boolean(this.isFetching);
    });
  }

  dotAt(x, y) {
    const frame = frameOf(this);
    let [nearest, bestDistance] = [null, HIT_RADIUS_PX ** 2];
    this.eachDot((layer, index) => {
      const [dotX, dotY] = [frame.x(layer.places[index]), frame.y(layer.heights[index])];
      const distance = (dotX - x) ** 2 + (dotY - y) ** 2;
      if (distance < bestDistance) [nearest, bestDistance] = [{ number: layer.numbers[index], x: dotX, y: dotY }, distance];
    });
    return nearest;
  }

  click({ offsetX: x, offsetY: y }) {
    const frame = frameOf(this);
    const chromosome = this.genome.find(({ from, to }) => from <= frame.place(x) && frame.place(x) <= to);
    if (y > frame.bottom + 4 && chromosome) return this.moveTo(chromosome.from, chromosome.to);
    const dot = this.dotAt(x, y);
    if (dot) this.host.onPick(dot.number);
  }

  listen() {
    const { canvas, host } = this;
    const on = (name, handle) => canvas.addEventListener(name, (event) => this.genome && handle(event), { passive: false });
    let drag = null;
    on("wheel", (event) => {
      event.preventDefault();
      host.onHover(null);
      const pixels = event.deltaY * (event.deltaMode ? 30 : 1);
      this.zoom(Math.exp(pixels / 300), frameOf(this).place(event.offsetX));
    });
    on("dblclick", (event) => this.zoom(1 / 4, frameOf(this).place(event.offsetX)));
    on("pointerdown", (event) => {
      canvas.setPointerCapture(event.pointerId);
      drag = { x: event.offsetX, place: frameOf(this).place(event.offsetX), hasMoved: false };
    });
    on("pointermove", ({ offsetX: x, offsetY: y }) => {
      const dot = drag ? null : this.dotAt(x, y);
      host.onHover(dot);
      canvas.style.cursor = drag ? "grabbing" : dot || y > frameOf(this).bottom ? "pointer" : "grab";
      if (!drag || !(drag.hasMoved ||= Math.abs(x - drag.x) > 3)) return;
      const shift = drag.place - frameOf(this).place(x);
      this.moveTo(this.from + shift, this.to + shift);
    });
    on("pointerup", (event) => drag && !drag.hasMoved && this.click(event));
    on("lostpointercapture", () => (drag = null));
    on("pointerleave", () => host.onHover(null));
  }
}

/**
 * Decodes points in genome order. Each is three 32-bit words: the variant's index, its position and
 * -log10 p.
 */
function decodePoints(bytes, genome) {
  const [words, reals] = [new Uint32Array(bytes), new Float32Array(bytes)];
  const length = words.length / 3;
  const [places, heights] = [new Float64Array(length), new Float32Array(length)];
  const [numbers, parities] = [new Uint32Array(length), new Uint8Array(length)];
  for (let index = 0, chromosome = 0; index < length; index++) {
    numbers[index] = words[3 * index];
    while (numbers[index] >= genome[chromosome].variants.end) chromosome++;
    places[index] = genome[chromosome].offset + words[3 * index + 1];
    heights[index] = Math.min(reals[3 * index + 2], 1e9);
    parities[index] = chromosome % 2;
  }
  return { places, heights, numbers, parities };
}
