// Draws the ring. Nodes keep their order but are spaced evenly: to scale, in a network of 60,000, a
// node's successors would all lie on one pixel.

import { refresh, svg } from './dom.js';

const radius = 232;
const labelsUpTo = 44; // nodes; more labels would overlap

const campuses = [];
export function campusClass(campus) {
  if (!campus) return '';
  if (!campuses.includes(campus)) campuses.push(campus);
  return `campus-${campuses.indexOf(campus) % 8}`;
}

const point = (turn, r = radius) => [Math.sin(turn * 2 * Math.PI) * r, -Math.cos(turn * 2 * Math.PI) * r].map(n => +n.toFixed(1));
const clockwise = (from, to) => (to - from + 2) % 1;
const arc = (from, to) => `M${point(from)}A${radius} ${radius} 0 ${+(clockwise(from, to) > 0.5)} 1 ${point(to)}`;

// chord bows toward the centre, the more the longer it is. The inset keeps an arrow's head off the node.
function chord(from, to, inset = 0) {
  const span = clockwise(from, to + 0.5) - 0.5;
  return `M${point(from, radius - inset)}Q${point(from + span / 2, radius * 0.75 * (1 - Math.abs(span) * 2) ** 2)} ${point(to, radius - inset)}`;
}

// marker is a square for an always-on machine, and a circle for a laptop.
const marker = (node, size) => (node.always_on
  ? svg('rect', { class: 'body', x: -size, y: -size, width: 2 * size, height: 2 * size, rx: size / 3 })
  : svg('circle', { class: 'body', r: size }));

export class Ring {
  #links = svg('g');
  #nodes = svg('g', { role: 'listbox', 'aria-label': 'Nodes in ring order', onkeydown: event => this.#onKey(event) });
  #drawn = new Map(); // by id; an element is kept, so that it keeps the focus
  #scene;
  #onSelect;

  element = svg('svg', { class: 'ring', viewBox: '-330 -290 660 580' },
    svg('marker', { id: 'arrow', viewBox: '0 0 10 10', refX: 7, refY: 5, markerWidth: 4, markerHeight: 4, orient: 'auto' },
      svg('polygon', { class: 'arrow', points: '0,0 10,5 0,10' })),
    this.#links, this.#nodes);

  constructor(onSelect) {
    this.#onSelect = onSelect;
  }

  // draw takes {nodes, selected, trace}, where a trace is {key, path, holders} or nothing.
  draw(scene) {
    this.#scene = scene;
    const turns = new Map(scene.nodes.map((node, i) => [node.id, i / scene.nodes.length]));
    this.element.classList.toggle('crowded', scene.nodes.length > labelsUpTo);
    refresh(this.#links, svg('circle', { class: 'unknown', r: radius }), this.#tables(turns), scene.trace && this.#trace(turns));
    for (const [id, element] of this.#drawn) {
      if (turns.has(id)) continue;
      element.remove();
      this.#drawn.delete(id);
    }
    for (const node of scene.nodes) this.#drawNode(node, turns.get(node.id));
  }

  #tables(turns) {
    const { nodes, selected } = this.#scene;
    const lines = (kind, shape, node, peers = []) => peers.filter(peer => turns.has(peer.id) && peer.id !== node.id)
      .map(peer => svg('path', { class: kind, d: shape(turns.get(node.id), turns.get(peer.id)) }));
    return [
      nodes.length <= labelsUpTo && nodes.map(node => lines('web', chord, node, node.status?.fingers)),
      lines('known', arc, selected, selected.status?.successors.slice(-1)),
      lines('finger', chord, selected, selected.status?.fingers),
      nodes.map(node => lines(node.right ? 'successor' : 'successor wrong', arc, node, node.status?.successors.slice(0, 1))),
    ];
  }

  #trace(turns) {
    const { nodes, trace } = this.#scene;
    const before = nodes.filter(node => node.id < trace.key.slice(0, node.id.length)).length;
    const [x, y] = point((before - 0.5) / nodes.length, nodes.length > labelsUpTo ? radius + 18 : radius);
    const steps = trace.path.filter(step => turns.has(step.id));
    return [
      steps.slice(1).map((step, i) => svg('path', {
        class: step.guessed ? 'route guessed' : 'route', d: chord(turns.get(steps[i].id), turns.get(step.id), 19), 'marker-end': 'url(#arrow)',
      })),
      svg('polygon', { class: 'key', points: `${x},${y - 9} ${x + 9},${y} ${x},${y + 9} ${x - 9},${y}` }),
    ];
  }

  #drawNode(node, turn) {
    const { nodes, selected, trace } = this.#scene;
    if (!this.#drawn.has(node.id)) {
      this.#drawn.set(node.id, this.#nodes.appendChild(svg('g', { role: 'option', onclick: () => this.#onSelect(node.id) })));
    }
    const element = this.#drawn.get(node.id);
    const isSelected = node.id === selected.id;
    const isHolder = trace?.holders.some(holder => holder.id === node.id);
    element.setAttribute('class', ['node', campusClass(node.campus), isSelected && 'selected', isHolder && 'holder', node.gone && 'gone'].filter(Boolean).join(' '));
    element.setAttribute('transform', `translate(${point(turn)})`);
    Object.assign(element, { tabIndex: isSelected ? 0 : -1, ariaSelected: isSelected, ariaLabel: [node.name, node.campus, node.gone && 'gone'].filter(Boolean).join(', ') });

    const size = Math.min(10, 500 / nodes.length + 1);
    const [x, y] = point(turn, size + 16);
    const anchor = Math.abs(x) < 3 ? 'middle' : x > 0 ? 'start' : 'end';
    refresh(element, svg('circle', { class: 'halo', r: size * 1.6 }), marker(node, size), svg('text', { x, y: y * 1.12, 'text-anchor': anchor }, node.name));
  }

  #onKey(event) {
    const step = { ArrowRight: 1, ArrowDown: 1, ArrowLeft: -1, ArrowUp: -1 }[event.key];
    if (!step) return;
    event.preventDefault();
    const { nodes, selected } = this.#scene;
    const next = nodes.at((nodes.findIndex(node => node.id === selected.id) + step) % nodes.length);
    this.#onSelect(next.id);
    this.#drawn.get(next.id).focus();
  }
}
