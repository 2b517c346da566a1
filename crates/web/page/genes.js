// Draws the genes of the plot's viewport under it, once that is narrow enough.

import * as api from "./api.js";
import { frameOf } from "./drawing.js";
import { geneLink } from "./links.js";
import { byId, count, element, fill } from "./text.js";

const MAX_SPAN_BASES = 5_000_000;
const MAX_LANES = 10;
const LANE_PX = 26;
/** A generous estimate of a letter's width in a gene's label. */
const LETTER_PX = 8;

/** The genes of a stretch around the viewport, or of the one that is being fetched. */
let loaded = {};
export let whyNoGenes = null;

export function setWhyNoGenes(reason) {
  whyNoGenes = reason;
}

/** `conflict` says why the genes do not fit this scan's build, if they do not. */
export function showGenes(plot, conflict) {
  const isLocus = plot.genome && plot.visible.length === 1 && plot.to - plot.from <= MAX_SPAN_BASES;
  byId("genes").hidden = !isLocus;
  if (!isLocus) return;
  if (whyNoGenes ?? conflict) {
    loaded = {};
    return fill("genes", element("small", {}, `No genes are drawn: ${whyNoGenes ?? conflict}.`));
  }
  const [{ name: chromosome, offset }] = plot.visible;
  const [first, last] = [Math.max(0, plot.from - offset), plot.to - offset];
  if (loaded.chromosome !== chromosome || first < loaded.first || last > loaded.last) {
    const region = { chromosome, first: Math.floor(Math.max(0, first - MAX_SPAN_BASES)), last: Math.ceil(last + MAX_SPAN_BASES) };
    const asked = (loaded = { ...region, genes: [] });
    api.genes(region).then(
      (genes) => Object.assign(asked, { genes }) === loaded && showGenes(plot),
      () => asked === loaded && (loaded = {}),
    );
  }
  const genes = loaded.genes.filter(({ start, end }) => end >= first && start <= last);
  fill("genes", track(genes, frameOf(plot), offset));
}

/** Puts each gene in the first lane where neither it nor its label overlaps another. */
function track(genes, frame, offset) {
  const [laneEnds, drawn] = [[], []];
  for (const { name, start, end } of genes) {
    const [from, to] = [Math.max(frame.left, frame.x(start + offset)), Math.min(frame.right, frame.x(end + offset))];
    const width = Math.max(to - from, name.length * LETTER_PX);
    const left = Math.max(0, Math.min((from + to - width) / 2, frame.right - width));
    const lane = [...laneEnds, -Infinity].findIndex((laneEnd) => laneEnd + 6 < left);
    if (lane === MAX_LANES) continue;
    laneEnds[lane] = left + width;
    const [link, body] = [geneLink(name), element("i", {})];
    link.title = `${name}, ${count(start)}–${count(end)}`;
    link.append(body);
    Object.assign(link.style, { left: `${left}px`, width: `${width}px`, top: `${lane * LANE_PX}px` });
    Object.assign(body.style, { left: `${from - left}px`, width: `${Math.max(2, to - from)}px` });
    drawn.push(link);
  }
  const lanes = element("div", {}, drawn);
  lanes.style.height = `${Math.max(1, laneEnds.length) * LANE_PX}px`;
  const hidden = genes.length - drawn.length;
  return [lanes, hidden > 0 && element("small", {}, `Zoom in for ${count(hidden)} more`)];
}
