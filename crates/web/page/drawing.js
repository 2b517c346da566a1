// Draws a Plot on its canvas.

export const GENOME_WIDE_LOG10P = -Math.log10(5e-8);

const MARGIN = { left: 52, right: 6, top: 10, bottom: 30 };
const FONT = "12px system-ui, Helvetica, Arial, sans-serif";
/** The vertical axis is linear up to this value, and logarithmic above it. */
const AXIS_BREAK_LOG10P = 30;
const MAX_LABELS = 12;

/** Returns the plot area, with conversions between pixels and genome coordinates or -log10 p. */
export function frameOf({ canvas, from, to, top }) {
  const [left, right] = [MARGIN.left, canvas.clientWidth - MARGIN.right];
  const bottom = canvas.clientHeight - MARGIN.bottom;
  const width = right - left;
  const compress = (height) =>
    height > AXIS_BREAK_LOG10P ? AXIS_BREAK_LOG10P * (1 + Math.log(height / AXIS_BREAK_LOG10P)) : height;
  const perUnit = (bottom - MARGIN.top) / compress(top);
  return {
    left, right, bottom, width,
    x: (place) => left + ((place - from) / (to - from)) * width,
    y: (height) => bottom - compress(height) * perUnit,
    place: (x) => from + ((x - left) / width) * (to - from),
  };
}

export function draw(plot) {
  const { canvas } = plot;
  const [width, height] = [canvas.clientWidth, canvas.clientHeight].map((px) => Math.round(px * devicePixelRatio));
  if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
  const context = canvas.getContext("2d", { willReadFrequently: true });
  context.reset();
  if (!plot.genome || !width) return;
  const style = getComputedStyle(canvas);
  const scene = { plot, context, frame: frameOf(plot), colour: (name) => style.getPropertyValue(`--${name}`).trim() };
  drawDots(scene);
  context.scale(devicePixelRatio, devicePixelRatio);
  Object.assign(context, { font: FONT, textBaseline: "middle" });
  drawLabels(scene);
  context.globalCompositeOperation = "destination-over";
  drawVerticalAxis(scene);
  drawHorizontalAxis(scene);
  drawBands(scene);
}

/** Writes the dots directly into the image data, because tens of thousands of arcs would take many frames. */
function drawDots({ plot, context, frame, colour }) {
  const { width, height } = context.canvas;
  const image = context.createImageData(width, height);
  const pixels = new Uint32Array(image.data.buffer);
  const [dark, light, accent] = ["dark", "light", "accent"].map((name) => pixelOf(context, colour(name)));
  const scale = devicePixelRatio;
  const small = discSprite(scale * (plot.to - plot.from > 2e7 || plot.detail?.places.length > 4000 ? 2.1 : 2.7), width);
  const large = discSprite(scale * 3.1, width);
  const isOneChromosome = plot.visible.length === 1;
  plot.eachDot((layer, index) => {
    const isSignificant = layer.heights[index] >= GENOME_WIDE_LOG10P;
    const ink = isSignificant ? accent : layer.parities[index] && !isOneChromosome ? light : dark;
    const { offsets, alphas } = isSignificant ? large : small;
    const y = Math.round(frame.y(layer.heights[index]) * scale);
    const centre = y * width + Math.round(frame.x(layer.places[index]) * scale);
    for (let at = 0; at < offsets.length; at++) {
      const pixel = centre + offsets[at];
      // Opacities are summed, or thinning would leave visible specks where dots are dense.
      pixels[pixel] = ink | (Math.min(255, alphas[at] + (pixels[pixel] >>> 24)) << 24);
    }
  });
  context.putImageData(image, 0, 0);
}

/** Returns a colour as the low three bytes of a little-endian pixel. */
function pixelOf(context, colour) {
  context.fillStyle = colour;
  const rgb = parseInt(context.fillStyle.slice(1), 16);
  return (rgb >> 16) | (rgb & 0xff00) | ((rgb & 0xff) << 16);
}

/** Returns an antialiased disc, as pixel offsets from its centre and their opacities. */
function discSprite(radius, rowLength) {
  const [offsets, alphas, extent] = [[], [], Math.ceil(radius)];
  for (let y = -extent; y <= extent; y++) {
    for (let x = -extent; x <= extent; x++) {
      const cover = Math.min(1, radius + 0.5 - Math.hypot(x, y));
      if (cover <= 0) continue;
      offsets.push(y * rowLength + x);
      alphas.push(Math.round(255 * cover));
    }
  }
  return { offsets: Int32Array.from(offsets), alphas: Uint8Array.from(alphas) };
}

function drawLine(context, colour, [x1, y1], [x2, y2], dashes = []) {
  context.strokeStyle = colour;
  context.setLineDash(dashes);
  context.beginPath();
  context.moveTo(Math.round(x1) + 0.5, Math.round(y1) + 0.5);
  context.lineTo(Math.round(x2) + 0.5, Math.round(y2) + 0.5);
  context.stroke();
  context.setLineDash([]);
}

/** Returns the smallest of 1, 2, 5, 10, 20 and so on that is at least `minimum`. */
function roundStep(minimum) {
  const power = 10 ** Math.floor(Math.log10(minimum));
  return [1, 2, 5, 10].map((digit) => digit * power).find((step) => step >= minimum);
}

function drawVerticalAxis({ plot, context, frame, colour }) {
  const across = (height, ink, dashes) =>
    drawLine(context, ink, [frame.left, frame.y(height)], [frame.right, frame.y(height)], dashes);
  across(GENOME_WIDE_LOG10P, colour("accent"), [5, 4]);
  Object.assign(context, { fillStyle: colour("muted"), textAlign: "right" });
  const step = roundStep(26 / (frame.y(0) - frame.y(1)));
  const next = (height) => (height < AXIS_BREAK_LOG10P ? height + step : roundStep(height * 1.1));
  for (let height = 0; height <= plot.top; height = next(height)) {
    context.fillText(height, frame.left - 8, frame.y(height));
    across(height, colour("line"));
  }
  context.save();
  context.textAlign = "center";
  context.rotate(-Math.PI / 2);
  context.fillText(`−log₁₀ p${plot.top > 1.2 * AXIS_BREAK_LOG10P ? `, compressed above ${AXIS_BREAK_LOG10P}` : ""}`, -frame.bottom / 2, 8);
  context.restore();
}

function drawHorizontalAxis({ plot, context, frame, colour }) {
  Object.assign(context, { fillStyle: colour("muted"), textAlign: "center" });
  let free = 0;
  const label = (text, x) => {
    const half = context.measureText(text).width / 2;
    if (x - half < free || x + half > frame.right + MARGIN.right) return;
    context.fillText(text, x, frame.bottom + 19);
    free = x + half + 2;
  };
  if (plot.visible.length !== 1) {
    context.font = FONT.replace("12px", "11px");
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
    drawLine(context, colour("muted"), [x, frame.bottom + 4], [x, frame.bottom + 8]);
  }
}

function drawBands({ plot, context, frame, colour }) {
  context.globalAlpha = 0.16;
  for (const { caveat, from, to } of plot.bands) {
    const [left, right] = [Math.max(frame.x(from), frame.left), Math.min(frame.x(to) + 1, frame.right)];
    context.fillStyle = colour(caveat);
    if (left < right) context.fillRect(left, MARGIN.top, right - left, frame.bottom - MARGIN.top);
  }
}

/** Labels the selected variant and the strongest lead variants, omitting labels that would overlap or cover a lead. */
function drawLabels({ plot, context, frame, colour }) {
  const taken = [];
  context.textAlign = "center";
  const dotOf = (row) => [frame.x(plot.placeOf(row)), frame.y(row.estimate?.log10p ?? 0)];
  const others = (row) => plot.leads.filter((lead) => lead.number !== row.number).map(dotOf);
  for (const row of [plot.marked, ...plot.leads].filter(Boolean)) {
    const [x, y] = dotOf(row);
    if (x < frame.left || x > frame.right || taken.length === MAX_LABELS) continue;
    const name = row.id === "." ? `${row.chromosome}:${row.position}` : row.id.slice(0, 24);
    const half = context.measureText(name).width / 2 + 2;
    const box = { x: Math.max(frame.left + half, Math.min(x, frame.right - half)), y: Math.max(7, y - 14), half };
    const covers = () => others(row).some(([dotX, dotY]) => Math.abs(dotX - box.x) < half + 4 && Math.abs(dotY - box.y) < 11);
    while (row === plot.marked && covers() && box.y > 7) box.y -= 1;
    if (row !== plot.marked && covers()) continue;
    if (taken.some((other) => Math.abs(other.x - box.x) < other.half + half && Math.abs(other.y - box.y) < 14)) continue;
    taken.push(box);
    Object.assign(context, { strokeStyle: colour("card"), lineWidth: 3, lineJoin: "round", fillStyle: colour("ink") });
    context.strokeText(name, box.x, box.y);
    context.fillText(name, box.x, box.y);
    if (row !== plot.marked) continue;
    Object.assign(context, { strokeStyle: colour("ink"), lineWidth: 1.5 });
    context.beginPath();
    context.arc(x, y, 6, 0, 2 * Math.PI);
    context.stroke();
  }
  context.lineWidth = 1;
}
