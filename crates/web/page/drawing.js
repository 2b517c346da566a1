// Paints a Plot on its canvas.

export const GENOME_WIDE = -Math.log10(5e-8);

const MARGIN = { left: 52, right: 6, top: 10, bottom: 30 };
const FONT = "12px system-ui, Helvetica, Arial, sans-serif";
/** Under a very high peak, the scale is linear up to the knee and logarithmic above. */
const KNEE = 30;
const MAX_LABELS = 12;

/** Between places and heights, and pixels. */
export function frameOf({ canvas, from, to, top }) {
  const [left, right] = [MARGIN.left, canvas.clientWidth - MARGIN.right];
  const bottom = canvas.clientHeight - MARGIN.bottom;
  const width = right - left;
  const bend = (height) => (height > KNEE ? KNEE * (1 + Math.log(height / KNEE)) : height);
  const perUnit = (bottom - MARGIN.top) / bend(top);
  return {
    left, right, bottom, width,
    x: (place) => left + ((place - from) / (to - from)) * width,
    y: (height) => bottom - bend(height) * perUnit,
    place: (x) => from + ((x - left) / width) * (to - from),
  };
}

export function draw(plot) {
  const { canvas } = plot;
  const [width, height] = [canvas.clientWidth, canvas.clientHeight].map((px) => Math.round(px * devicePixelRatio));
  if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
  const pen = canvas.getContext("2d", { willReadFrequently: true });
  pen.reset();
  if (!plot.genome || !width) return;
  const style = getComputedStyle(canvas);
  const scene = { plot, pen, frame: frameOf(plot), colour: (name) => style.getPropertyValue(`--${name}`).trim() };
  drawDots(scene);
  pen.scale(devicePixelRatio, devicePixelRatio);
  Object.assign(pen, { font: FONT, textBaseline: "middle" });
  drawLabels(scene);
  pen.globalCompositeOperation = "destination-over";
  drawHeights(scene);
  drawPlaces(scene);
  drawBands(scene);
}

/** Straight into the pixels: tens of thousands of arcs would take many frames. */
function drawDots({ plot, pen, frame, colour }) {
  const { width, height } = pen.canvas;
  const image = pen.createImageData(width, height);
  const pixels = new Uint32Array(image.data.buffer);
  const [dark, light, accent] = ["dark", "light", "accent"].map((name) => pixelOf(pen, colour(name)));
  const scale = devicePixelRatio;
  const small = stampOf(scale * (plot.to - plot.from > 2e7 || plot.detail?.places.length > 4000 ? 2.1 : 2.7), width);
  const large = stampOf(scale * 3.1, width);
  const isOneChromosome = plot.visible.length === 1;
  plot.eachDot((layer, index) => {
    const isSignificant = layer.heights[index] >= GENOME_WIDE;
    const ink = isSignificant ? accent : layer.parities[index] && !isOneChromosome ? light : dark;
    const { offsets, alphas } = isSignificant ? large : small;
    const y = Math.round(frame.y(layer.heights[index]) * scale);
    const centre = y * width + Math.round(frame.x(layer.places[index]) * scale);
    for (let at = 0; at < offsets.length; at++) {
      const pixel = centre + offsets[at];
      // Edges add up, or the thinning would show as specks where dots are dense.
      pixels[pixel] = ink | (Math.min(255, alphas[at] + (pixels[pixel] >>> 24)) << 24);
    }
  });
  pen.putImageData(image, 0, 0);
}

/** A colour as the low three bytes of a little-endian pixel. */
function pixelOf(pen, colour) {
  pen.fillStyle = colour;
  const rgb = parseInt(pen.fillStyle.slice(1), 16);
  return (rgb >> 16) | (rgb & 0xff00) | ((rgb & 0xff) << 16);
}

/** A smooth disc, as offsets from its centre's pixel and their opacities. */
function stampOf(radius, rowLength) {
  const [offsets, alphas, reach] = [[], [], Math.ceil(radius)];
  for (let y = -reach; y <= reach; y++) {
    for (let x = -reach; x <= reach; x++) {
      const cover = Math.min(1, radius + 0.5 - Math.hypot(x, y));
      if (cover <= 0) continue;
      offsets.push(y * rowLength + x);
      alphas.push(Math.round(255 * cover));
    }
  }
  return { offsets: Int32Array.from(offsets), alphas: Uint8Array.from(alphas) };
}

function rule(pen, colour, [x1, y1], [x2, y2], dashes = []) {
  pen.strokeStyle = colour;
  pen.setLineDash(dashes);
  pen.beginPath();
  pen.moveTo(Math.round(x1) + 0.5, Math.round(y1) + 0.5);
  pen.lineTo(Math.round(x2) + 0.5, Math.round(y2) + 0.5);
  pen.stroke();
  pen.setLineDash([]);
}

/** The least of 1, 2, 5, 10, 20... that is no less than this. */
function roundStep(least) {
  const power = 10 ** Math.floor(Math.log10(least));
  return [1, 2, 5, 10].map((digit) => digit * power).find((step) => step >= least);
}

function drawHeights({ plot, pen, frame, colour }) {
  const across = (height, ink, dashes) =>
    rule(pen, ink, [frame.left, frame.y(height)], [frame.right, frame.y(height)], dashes);
  across(GENOME_WIDE, colour("accent"), [5, 4]);
  Object.assign(pen, { fillStyle: colour("muted"), textAlign: "right" });
  const step = roundStep(26 / (frame.y(0) - frame.y(1)));
  const next = (height) => (height < KNEE ? height + step : roundStep(height * 1.1));
  for (let height = 0; height <= plot.top; height = next(height)) {
    pen.fillText(height, frame.left - 8, frame.y(height));
    across(height, colour("line"));
  }
  pen.save();
  pen.textAlign = "center";
  pen.rotate(-Math.PI / 2);
  pen.fillText(`−log₁₀ p${plot.top > 1.2 * KNEE ? `, compressed above ${KNEE}` : ""}`, -frame.bottom / 2, 8);
  pen.restore();
}

function drawPlaces({ plot, pen, frame, colour }) {
  Object.assign(pen, { fillStyle: colour("muted"), textAlign: "center" });
  let free = 0;
  const label = (text, x) => {
    const half = pen.measureText(text).width / 2;
    if (x - half < free || x + half > frame.right + MARGIN.right) return;
    pen.fillText(text, x, frame.bottom + 19);
    free = x + half + 2;
  };
  if (plot.visible.length !== 1) {
    pen.font = FONT.replace("12px", "11px");
    for (const { name, from, to } of plot.visible) {
      label(name.replace(/^chr/, ""), frame.x((Math.max(from, plot.from) + Math.min(to, plot.to)) / 2));
    }
    return;
  }
  const [{ offset }] = plot.visible;
  const step = roundStep(((plot.to - plot.from) * 110) / frame.width);
  const digits = Math.max(0, 6 - Math.floor(Math.log10(step)));
  for (let at = Math.max(0, Math.ceil((plot.from - offset) / step)) * step; at + offset <= plot.to; at += step) {
    const x = frame.x(at + offset);
    label(digits > 3 ? at.toLocaleString("en") : `${(at / 1e6).toFixed(digits)} Mb`, x);
    rule(pen, colour("muted"), [x, frame.bottom + 4], [x, frame.bottom + 8]);
  }
}

function drawBands({ plot, pen, frame, colour }) {
  pen.globalAlpha = 0.16;
  for (const { caveat, from, to } of plot.bands) {
    const [left, right] = [Math.max(frame.x(from), frame.left), Math.min(frame.x(to) + 1, frame.right)];
    pen.fillStyle = colour(caveat);
    if (left < right) pen.fillRect(left, MARGIN.top, right - left, frame.bottom - MARGIN.top);
  }
}

/** Names the chosen variant and the strongest leads, as far as their names do not collide. */
function drawLabels({ plot, pen, frame, colour }) {
  const taken = [];
  pen.textAlign = "center";
  for (const row of [plot.marked, ...plot.leads].filter(Boolean)) {
    const [x, y] = [frame.x(plot.placeOf(row)), frame.y(row.estimate?.log10p ?? 0)];
    if (x < frame.left || x > frame.right || taken.length === MAX_LABELS) continue;
    const name = row.id === "." ? `${row.chromosome}:${row.position}` : row.id.slice(0, 24);
    const half = pen.measureText(name).width / 2 + 2;
    const box = { x: Math.max(frame.left + half, Math.min(x, frame.right - half)), y: Math.max(7, y - 14), half };
    if (taken.some((other) => Math.abs(other.x - box.x) < other.half + half && Math.abs(other.y - box.y) < 14)) continue;
    taken.push(box);
    Object.assign(pen, { strokeStyle: colour("card"), lineWidth: 3, lineJoin: "round", fillStyle: colour("ink") });
    pen.strokeText(name, box.x, box.y);
    pen.fillText(name, box.x, box.y);
    if (row !== plot.marked) continue;
    Object.assign(pen, { strokeStyle: colour("ink"), lineWidth: 1.5 });
    pen.beginPath();
    pen.arc(x, y, 6, 0, 2 * Math.PI);
    pen.stroke();
  }
  pen.lineWidth = 1;
}
