// Chooses a folder or some files, and shows what of them would be published.

import { call } from './api.js';
import { hasDisk, pickFolder, planFolder } from './disk.js';
import { html, icon, show } from './dom.js';
import { bytes, plural } from './format.js';
import { plainly } from './words.js';

const ignoreFile = '.driftwoodignore';
const linesAtOnce = 500; // a browser lays out only the blocks that are in sight
const sizedAtMost = 1000; // a browser holds the page still for each size that it looks up

export class Chooser {
  chosen = null; // or { label, paths }, and either { onDisk: { path, digest } } or { files: [[path, file]], ignoreFiles }
  #onChoice;
  #latest;
  #hasDisk = false;
  #preview = html('div', { class: 'stack preview' });
  #zone = html('div', { class: 'drop' });
  element = html('div', { class: 'stack' }, this.#zone, this.#preview);

  constructor(signal, onChoice = () => {}) {
    this.#onChoice = onChoice;
    hasDisk().then(has => this.#offer(has));
    // The whole window takes drops: a near miss would otherwise leave the page for the file.
    for (const type of ['dragover', 'dragleave', 'drop']) {
      addEventListener(type, event => {
        if (!event.dataTransfer.types.includes('Files')) return;
        event.preventDefault();
        this.#zone.classList.toggle('over', type === 'dragover');
        if (type === 'drop') this.#drop(event.dataTransfer);
      }, { signal });
    }
  }

  clear() {
    this.chosen = this.#latest = null;
    show(this.#preview);
  }

  #offer(hasDisk) {
    this.#hasDisk = hasDisk;
    const folder = hasDisk ? html('button', { type: 'button', onclick: () => this.#pickOnDisk() }, 'Choose a folder') : this.#picker('Choose a folder', { webkitdirectory: true });
    show(this.#zone, icon('upload'), html('strong', {}, hasDisk ? 'Publish a folder from this machine' : 'Drop a folder here'),
      html('div', { class: 'row wrap' }, folder, this.#picker('Choose files', { multiple: true })));
  }

  #drop(transfer) {
    const hasFolder = [...transfer.items].some(item => item.webkitGetAsEntry()?.isDirectory);
    if (hasFolder && this.#hasDisk) this.#pickOnDisk('A browser does not say where a dropped folder lies. Find it here.');
    else this.#choose(inBrowser(dropped(transfer)));
  }

  #picker(label, attributes) {
    const onchange = ({ target }) => {
      // In the path, Chromium turns a name's backslash into a slash.
      this.#choose(inBrowser([...target.files].map(file => [file.webkitRelativePath.slice(0, -file.name.length) + file.name, file])));
      target.value = ''; // so that the same can be chosen again
    };
    return html('label', { class: 'button' }, html('input', { type: 'file', class: 'unseen', onchange, ...attributes }), label);
  }

  async #pickOnDisk(why) {
    const folder = await pickFolder(why);
    if (folder) this.#choose(onDisk(folder));
  }

  async #choose(planning) {
    [this.chosen, this.#latest] = [null, planning];
    show(this.#preview, html('p', { class: 'soft', role: 'status' }, 'Looking through the files…'));
    try {
      const { plan, ...chosen } = await planning;
      if (this.#latest !== planning) return;
      show(this.#preview, preview(chosen, plan));
      if (plan.files.length > 0) this.chosen = { ...chosen, paths: plan.files };
      this.#onChoice(chosen.label);
    } catch (refusal) {
      const why = refusal instanceof DOMException ? 'The browser cannot read one of these files. You may not be allowed to, or its name may not be in UTF-8: the command driftwood publish says which.'
        : plainly(refusal, { 400: `This cannot be published: ${refusal.message}` });
      if (this.#latest === planning) show(this.#preview, html('p', { class: 'problem', role: 'alert' }, why));
    }
  }
}

async function onDisk({ name, path }) {
  const plan = await planFolder(path);
  return { label: name, plan, onDisk: { path, digest: plan.digest } };
}

async function inBrowser(listing) {
  const { label, files } = withoutTopFolder(await listing);
  const plan = await call('/v1/folders/plan', { method: 'POST', body: JSON.stringify(await offersOf(files)) });
  const ignoreFiles = [...files.values()].filter(file => file.name === ignoreFile);
  return { label, plan, files: plan.files.map(path => [path, files.get(path)]), ignoreFiles };
}

// dropped returns the paths and files of a drop.
async function dropped({ items }) {
  const tops = [...items].filter(item => item.kind === 'file').map(item => [item.webkitGetAsEntry(), item.getAsFile()]);
  return (await Promise.all(tops.map(([entry, file]) => (entry?.isDirectory ? walk(entry) : [[file.name, file]])))).flat();
}

async function walk(entry) {
  if (entry.isFile) return [[entry.fullPath.slice(1), await new Promise((...settle) => entry.file(...settle))]];
  const [reader, found] = [entry.createReader(), []];
  for (;;) {
    const some = await new Promise((...settle) => reader.readEntries(...settle));
    if (some.length === 0) return found.flat(2);
    found.push(await Promise.all(some.map(walk)));
  }
}

// withoutTopFolder makes a single folder the course itself.
function withoutTopFolder(listing) {
  const top = listing[0]?.[0].split('/')[0] ?? 'The folder';
  if (!listing.every(([path]) => path.startsWith(`${top}/`))) return { label: top, files: new Map(listing) };
  return { label: top, files: new Map(listing.map(([path, file]) => [path.slice(top.length + 1), file])) };
}

async function offersOf(files) {
  const offers = [];
  for (const [path, file] of files) {
    const saved = file.name === ignoreFile ? new Uint8Array(await file.arrayBuffer()) : [];
    offers.push({ path, size: files.size > sizedAtMost ? 0 : file.size, text: btoa(Array.from(saved, byte => String.fromCharCode(byte)).join('')) || undefined });
  }
  return offers;
}

// preview names every file. A browser may have hidden the ignore file that lists one, so its choice must also be confirmed.
function preview({ label, onDisk }, plan) {
  const remarks = list => (list ?? []).map(({ path, why }) => `${path}: ${why}`);
  const blocks = lines => Array.from({ length: Math.ceil(lines.length / linesAtOnce) }, (_, i) => html('p', {}, lines.slice(i * linesAtOnce, (i + 1) * linesAtOnce).join('\n')));
  const fold = (summary, lines, open) => lines.length > 0 && html('details', { open }, html('summary', {}, summary), html('div', { class: 'soft lines', tabindex: 0 }, blocks(lines)));
  const hasFiles = plan.files.length > 0;
  return [
    !hasFiles && html('p', { class: 'problem', role: 'alert' }, `${label} has nothing to publish.`),
    onDisk && html('code', { class: 'soft' }, onDisk.path),
    fold(html('strong', { role: 'status' }, `${plural(plan.files.length, 'file')} will be published`, plan.size > 0 && `, ${bytes(plan.size)} in all`), plan.files, true),
    fold(`${plural(plan.left_out?.length ?? 0, 'item')} left out`, remarks(plan.left_out)),
    fold('Check these lines, which have no effect', remarks(plan.unmatched), true),
    fold('Some students cannot save these unless you rename them', remarks(plan.unportable), true),
    hasFiles && !onDisk && [
      html('p', { class: 'soft' }, `A browser cannot see a ${ignoreFile} that is a link or lies in a folder above. It also passes over links, odd names and folders that you may not read. If you add or change files now, choose them again.`),
      html('label', { class: 'row' }, html('input', { type: 'checkbox', required: true }), 'I have checked the list, and all of it may be published'),
    ],
  ];
}
