// The figures and texts around the ring.

import { html, svg } from './dom.js';
import { bytes, duration, plural } from './format.js';
import { campusClass } from './ring.js';
import { stranger } from './survey.js';
import { isAnswer, promisedMs } from './waits.js';

const figure = (label, value, detail, isTroubled) => html('div', { class: isTroubled ? 'card troubled' : 'card' },
  html('dt', { class: 'soft' }, label), html('dd', {}, value, html('p', { class: 'soft' }, detail)));

export function figures({ isWhole, nodes, self, waits }) {
  const total = (usage, field) => nodes.reduce((sum, node) => sum + (node.status?.[usage][field] ?? 0), 0);
  const right = nodes.filter(node => node.right).length;
  const times = waits.filter(isAnswer).map(wait => wait.ms).sort((a, b) => a - b);
  const inTime = times.filter(ms => ms <= promisedMs).length;
  const share = rank => duration(times[Math.ceil(times.length * rank) - 1]);
  return [
    isWhole
      ? figure('Right successors', `${right} of ${nodes.length}`, right === nodes.length ? 'one correct ring' : 'the ring is healing', right < nodes.length)
      : figure('Network', `about ${self.status.population.toLocaleString('en')}`, `nodes; ${nodes.length - 1} known here`),
    figure('Gets within 2 s', waits.length > 0 ? `${Math.floor((1000 * inTime) / waits.length) / 10}%` : '–',
      waits.length > 0 ? `of the last ${waits.length}` : 'no gets yet', inTime < 0.99 * waits.length),
    figure('Slowest 1% wait', times.length > 0 ? share(0.99) : '–', times.length > 0 ? `median ${share(0.5)}` : 'no gets yet'),
    figure(isWhole ? 'Durable copies' : 'Copies kept here', total('store', 'blobs').toLocaleString('en'), bytes(total('store', 'bytes'))),
    figure('Made by repair', total('repaired', 'blobs').toLocaleString('en'), `${bytes(total('repaired', 'bytes'))}, by ${isWhole ? 'running nodes' : 'this node'}`),
  ];
}

export function nodeFacts(node) {
  const { status } = node;
  const role = status?.guest ? 'guest' : (status ?? node).keeper ? 'keeps copies' : 'routes only';
  const facts = [
    ['Id', html('code', {}, node.id)],
    ['Place', [node.campus, node.addr].filter(Boolean).join(' · ')],
    ['Role', node.gone ? 'gone, though a neighbour has not noticed yet' : `${node.always_on ? 'always on' : 'comes and goes'}; ${role}`],
    status && ['Knows', `${plural(status.successors.length, 'successor')}, ${plural(status.fingers?.length ?? 0, 'finger')}`],
    status && ['Holds', `${plural(status.store.blobs, 'copy', 'copies')} (${bytes(status.store.bytes)}), ${status.cache.blobs} cached`],
    status && ['Has read', `${bytes(status.read_bytes.machine)} from this machine, ${bytes(status.read_bytes.campus)} from this campus, ${bytes(status.read_bytes.elsewhere)} from elsewhere`],
    ...(status?.warnings ?? []).map(warning => ['Warning', html('span', { class: 'problem' }, warning)]),
  ];
  return facts.filter(Boolean).map(([term, value]) => [html('dt', {}, term), html('dd', {}, value)]);
}

export function traceFacts(trace, nodes, onSelect) {
  if (!trace) return html('p', { class: 'soft' }, 'See the way that a lookup takes, and who keeps the copies.');
  const named = peer => nodes.find(node => node.id === peer.id) ?? stranger(peer);
  const chip = node => html('button', { class: 'chip', title: node.campus, onclick: () => onSelect(node.id) },
    html('span', { class: `dot ${campusClass(node.campus)}` }), node.name);
  return [
    trace.route && html('p', {}, `From ${trace.origin.name}, a lookup reached the owner in ${plural(trace.route.hops, 'hop')}: `, chip(named(trace.route.owner))),
    trace.holders.length > 0 && html('div', { class: 'row wrap' }, plural(trace.holders.length, 'copy:', 'copies:'), trace.holders.map(named).map(chip)),
    trace.isAbsent && html('p', { class: 'soft' }, 'No blob has this key.'),
    html('p', { class: 'problem' }, trace.problem),
  ];
}

export function legend(nodes) {
  const entry = (shape, label, title) => html('li', { class: 'row', title }, shape, label);
  const sample = (tag, attributes) => svg('svg', { viewBox: '0 0 20 14', 'aria-hidden': 'true' }, svg(tag, attributes));
  const line = kind => sample('path', { class: kind, d: 'M3 7H17' });
  const campuses = [...new Set(nodes.map(node => node.campus).filter(Boolean))].sort();
  return [
    html('ul', { class: 'legend row wrap soft' },
      entry(line('successor'), 'successor'), entry(line('known'), 'known successors'), entry(line('finger'), 'finger'),
      entry(line('route'), 'route', 'Retraced from the tables of the nodes; dotted where they are not known'),
      entry(sample('polygon', { class: 'key', points: '10,1 16,7 10,13 4,7' }), 'key'),
      entry(sample('circle', { class: 'halo', cx: 10, cy: 7, r: 5.5 }), 'copy'),
      entry(sample('rect', { x: 5, y: 2, width: 10, height: 10, rx: 2 }), 'always on')),
    html('ul', { class: 'legend row wrap soft', 'aria-label': 'Campuses' }, campuses.map(campus => entry(html('span', { class: `dot ${campusClass(campus)}` }), campus))),
  ];
}
