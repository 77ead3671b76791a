const WIDTH = 380;
const HEIGHT = 180;
const MARGIN = { left: 42, right: 16, top: 10, bottom: 36 };
const MAX_LARGE_MARKER_COUNT = 60;

function createShape(name, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", name);
  Object.entries(attributes).forEach(([key, value]) => shape.setAttribute(key, value));
  shape.append(...children);
  return shape;
}

/** Returns 2 or more multiples of 1, 2 or 5 times a power of ten that cover [low, high]. */
function computeTicks(low, high, minStep) {
  const rawStep = Math.max((high - low) / 5, minStep);
  const power = 10 ** Math.floor(Math.log10(rawStep));
  const step = power * [1, 2, 5, 10].find((factor) => factor * power >= rawStep);
  const first = Math.floor(low / step);
  const length = Math.max(2, Math.ceil(high / step) - first + 1);
  return Array.from({ length }, (_, index) => Number(((first + index) * step).toPrecision(10)));
}

function createScale(ticks, start, end) {
  return (value) => start + ((value - ticks[0]) / (ticks.at(-1) - ticks[0])) * (end - start);
}

/**
 * Returns a line plot of points {x, y, label, refused}, where x is an integer.
 * The y axis covers yRange too, and its ticks are at least minStep apart.
 */
export function createPlot(points, { title, xLabel, yRange, minStep }) {
  const svg = createShape("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title });
  const addText = (x, y, anchor, text) => svg.append(createShape("text", { x, y, "text-anchor": anchor }, text));
  if (points.length === 0) {
    addText(WIDTH / 2, HEIGHT / 2, "middle", "No data yet");
    return svg;
  }
  const values = [...yRange, ...points.map((point) => point.y)];
  const xTicks = computeTicks(points[0].x, points.at(-1).x, 1);
  const yTicks = computeTicks(Math.min(...values), Math.max(...values), minStep);
  const scaleX = createScale(xTicks, MARGIN.left, WIDTH - MARGIN.right);
  const scaleY = createScale(yTicks, HEIGHT - MARGIN.bottom, MARGIN.top);
  const decimalCount = Math.max(...yTicks.map((tick) => String(tick).split(".")[1]?.length ?? 0));
  for (const tick of yTicks) {
    svg.append(createShape("line", { x1: MARGIN.left, x2: WIDTH - MARGIN.right, y1: scaleY(tick), y2: scaleY(tick) }));
    addText(MARGIN.left - 8, scaleY(tick) + 4, "end", tick.toFixed(decimalCount));
  }
  xTicks.forEach((tick) => addText(scaleX(tick), HEIGHT - MARGIN.bottom + 17, "middle", tick));
  addText((MARGIN.left + WIDTH - MARGIN.right) / 2, HEIGHT - 3, "middle", xLabel);
  svg.append(createShape("polyline", { points: points.map(({ x, y }) => `${scaleX(x)},${scaleY(y)}`).join(" ") }));
  for (const { x, y, label, refused } of points) {
    const r = refused || points.length <= MAX_LARGE_MARKER_COUNT ? 3.5 : 1;
    const attributes = { cx: scaleX(x), cy: scaleY(y), r, class: refused ? "refused" : "" };
    svg.append(createShape("circle", attributes, createShape("title", {}, label)));
  }
  return svg;
}
