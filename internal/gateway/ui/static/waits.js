// Charts how long the latest gets took, on a logarithmic scale with the promised 2 s marked.

import { svg } from './dom.js';

export const promisedMs = 2000;

const [width, height, left] = [366, 104, 40];
const spanMs = 120_000;
const ticks = [[1, '1 ms'], [10, '10 ms'], [100, '100 ms'], [promisedMs, '2 s']];

const yOf = ms => +(height - 18 - Math.log10(Math.min(Math.max(ms, 1), 10_000)) * 20).toFixed(1);

// isAnswer leaves out "retry later". A certain "not found" is an answer.
export const isAnswer = wait => wait.status !== 503;

export function waitsChart(waits) {
  const dots = waits.map(wait => ({ ...wait, age: Math.max(0, Date.now() - Date.parse(wait.at)) })).filter(wait => wait.age < spanMs);
  return svg('svg', { class: 'waits', viewBox: `0 0 ${width} ${height}`, role: 'img', 'aria-label': `The waits of ${dots.length} gets in the last two minutes` },
    ticks.map(([ms, label]) => [
      svg('line', { class: ms === promisedMs && 'promise', x1: left, x2: width, y1: yOf(ms), y2: yOf(ms) }),
      svg('text', { x: left - 6, y: yOf(ms), 'text-anchor': 'end' }, label),
    ]),
    svg('text', { x: left, y: height - 4 }, '2 minutes ago'),
    svg('text', { x: width, y: height - 4, 'text-anchor': 'end' }, 'now'),
    dots.map(wait => svg('circle', {
      class: (!isAnswer(wait) || wait.ms > promisedMs) && 'late', r: 2.2, cx: width - (wait.age / spanMs) * (width - left), cy: yOf(wait.ms),
    })));
}
