// The live view: this node's surroundings or, under `driftwood dev`, the whole ring.

import { call, poll } from './api.js';
import { form, html, refresh, show } from './dom.js';
import { isKey } from './format.js';
import { figures, legend, nodeFacts, traceFacts } from './panels.js';
import { Ring } from './ring.js';
import { Chronicle, stranger, survey, withGhosts } from './survey.js';
import { follow } from './trace.js';
import { waitsChart } from './waits.js';

const surveyMs = 700;
const retraceMs = 3000; // each time costs the network a lookup, so it is rarer than a survey
const keptEvents = 100;

const pick = list => list[Math.floor(Math.random() * list.length)];
const randomKey = () => [...crypto.getRandomValues(new Uint8Array(32))].map(byte => byte.toString(16).padStart(2, '0')).join('');

export function showNetwork(view, key, signal) {
  document.title = 'Network · Driftwood';
  const network = new NetworkView(signal);
  show(view, network.element);
  network.watch(key);
}

class NetworkView {
  #signal;
  #picture;
  #shown = []; // the picture's nodes, with ghosts and whoever the trace names
  #selectedId;
  #key;
  #trace;
  #chronicle = new Chronicle();

  #ring = new Ring(id => this.#select(id));
  #figures = html('dl', { class: 'figures' });
  #problem = html('p', { class: 'problem', role: 'alert' });
  #legend = html('div');
  #name = html('h2', { class: 'grow' });
  #facts = html('dl', { class: 'facts' });
  #traceFacts = html('div', { class: 'stack' });
  #waits = html('div');
  #events = html('ol', { class: 'events', tabindex: 0, 'aria-live': 'polite', 'aria-label': 'Churn and repair' });
  #kill = html('button', { class: 'danger', hidden: true, onclick: () => this.#change('DELETE', [`/${this.#selected.id}`]) }, 'Kill');
  #controls = html('div', { class: 'row wrap', hidden: true },
    html('button', { onclick: () => this.#change('POST', ['']) }, 'Add a node'),
    html('button', { class: 'danger', onclick: () => this.#killLaptops() }, 'Kill a third of the laptops'));
  #keyForm = form(
    { label: 'Key', placeholder: 'A key', action: [html('button', {}, 'Trace'), html('button', { type: 'button', onclick: () => this.#follow(pick(this.#picture?.blobs ?? []) ?? randomKey()) }, 'Any')] },
    key => this.#follow(key));

  element = html('div', { class: 'network' },
    html('h1', { class: 'unseen' }, 'The network'), this.#problem, this.#figures,
    html('section', { class: 'card stack map' },
      html('div', { class: 'row wrap' }, html('h2', {}, 'The ring'), html('span', { class: 'soft grow name' }, 'in order of id, evenly spaced'), this.#controls),
      this.#ring.element, this.#legend),
    html('div', { class: 'stack side' },
      html('section', { class: 'card stack' }, html('div', { class: 'row' }, this.#name, this.#kill), this.#facts),
      html('section', { class: 'card stack trace' }, html('h2', {}, 'Follow a key'), this.#keyForm, this.#traceFacts),
      html('section', { class: 'card stack' }, html('h2', {}, 'Waits'), this.#waits),
      html('section', { class: 'card stack' }, html('h2', {}, 'Churn and repair'), this.#events)));

  constructor(signal) {
    this.#signal = signal;
  }

  async watch(key) {
    this.#log({ text: 'Watching for nodes that come and go' });
    await this.#survey();
    key ??= this.#picture?.blobs[0];
    if (key) this.#follow(key);
    poll(surveyMs, this.#signal, () => this.#survey());
    poll(retraceMs, this.#signal, () => this.#retrace());
  }

  get #selected() {
    return this.#shown.find(node => node.id === this.#selectedId) ?? this.#picture.self;
  }

  async #survey() {
    try {
      this.#picture = await survey(this.#signal);
    } catch (refusal) {
      return refresh(this.#problem, refusal.message);
    }
    refresh(this.#problem);
    this.#chronicle.read(this.#picture).forEach(event => this.#log(event));
    this.#draw();
  }

  #draw() {
    const picture = this.#picture;
    // Those whom a trace names may lie beyond this node's tables. In a whole picture they could only be dead.
    const named = picture.isWhole || !this.#trace ? [] : [this.#trace.route?.owner, ...this.#trace.holders].filter(Boolean);
    this.#shown = withGhosts({ nodes: [...named.map(stranger), ...picture.nodes] }, this.#shown);
    const selected = this.#selected;

    this.#ring.draw({ nodes: this.#shown, selected, trace: this.#trace });
    refresh(this.#figures, figures(picture));
    refresh(this.#legend, legend(this.#shown));
    refresh(this.#name, selected.name);
    refresh(this.#facts, nodeFacts(selected));
    refresh(this.#traceFacts, traceFacts(this.#trace, this.#shown, id => this.#select(id)));
    refresh(this.#waits, waitsChart(picture.waits));
    this.#controls.hidden = this.#kill.hidden = !picture.isWhole;
    this.#kill.disabled = Boolean(selected.anchor || selected.gone);
    this.#kill.title = selected.anchor ? 'This node serves the page. Choose another on the ring.' : '';
  }

  #select(id) {
    this.#selectedId = id;
    this.#draw();
    this.#retrace();
  }

  #follow(key) {
    this.#keyForm.elements[0].value = key;
    this.#key = isKey(key) ? key : undefined;
    this.#trace = this.#key ? undefined : { key, path: [], holders: [], problem: 'A key is 64 lower-case hex digits, as sha256sum prints.' };
    if (this.#key) history.replaceState(null, '', `#/network/${key}`);
    this.#retrace();
  }

  async #retrace() {
    if (!this.#key || !this.#picture) return;
    const origin = () => (this.#selected.status ? this.#selected : this.#picture.self);
    const trace = await follow(this.#key, origin(), this.#picture, this.#signal);
    if (trace.key !== this.#key || trace.origin.id !== origin().id) return; // overtaken by a newer choice
    this.#trace = trace;
    this.#draw();
  }

  #killLaptops() {
    const laptops = this.#picture.nodes.filter(node => !node.always_on);
    const victims = Array.from({ length: Math.ceil(laptops.length / 3) }, () => laptops.splice(laptops.indexOf(pick(laptops)), 1)[0]);
    this.#change('DELETE', victims.map(node => `/${node.id}`));
  }

  #change(method, paths) {
    for (const path of paths) call(`/v1/dev/nodes${path}`, { method }).catch(refusal => this.#log({ text: refusal.message, tone: 'bad' }));
  }

  #log({ text, tone }) {
    this.#events.prepend(html('li', {}, html('time', {}, new Date().toLocaleTimeString('en-GB')), html('span', { class: tone }, text)));
    this.#events.children[keptEvents]?.remove();
  }
}
