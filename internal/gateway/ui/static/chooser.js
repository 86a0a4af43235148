// Chooses a folder or some files, and shows what of them would be published.

import { call } from './api.js';
import { html, icon, show } from './dom.js';
import { bytes, plural } from './format.js';
import { plainly } from './words.js';

const ignoreFile = '.driftwoodignore';
const namedAtMost = 200;
const sizedAtMost = 1000; // a browser holds the page still for each size that it looks up

export class Chooser {
  chosen = null; // or { label, files: [[path, file]], ignoreFiles }
  #onChoice;
  #latest;
  #preview = html('div', { class: 'stack preview', role: 'status' });
  #zone = html('div', { class: 'drop' }, icon('upload'), html('strong', {}, 'Drop a folder here'),
    html('div', { class: 'row wrap' }, this.#picker('Choose a folder', { webkitdirectory: true }), this.#picker('Choose files', { multiple: true })));
  element = html('div', { class: 'stack' }, this.#zone, this.#preview);

  constructor(signal, onChoice = () => {}) {
    this.#onChoice = onChoice;
    // The whole window takes drops: a near miss would otherwise leave the page for the file.
    for (const type of ['dragover', 'dragleave', 'drop']) {
      addEventListener(type, event => {
        if (!event.dataTransfer.types.includes('Files')) return;
        event.preventDefault();
        this.#zone.classList.toggle('over', type === 'dragover');
        if (type === 'drop') this.#choose(dropped(event.dataTransfer));
      }, { signal });
    }
  }

  clear() {
    this.chosen = this.#latest = null;
    show(this.#preview);
  }

  #picker(label, attributes) {
    const onchange = ({ target }) => {
      // In the path, Chromium turns a name's backslash into a slash.
      this.#choose([...target.files].map(file => [file.webkitRelativePath.slice(0, -file.name.length) + file.name, file]));
      target.value = ''; // so that the same can be chosen again
    };
    return html('label', { class: 'button' }, html('input', { type: 'file', class: 'unseen', onchange, ...attributes }), label);
  }

  async #choose(listing) {
    [this.chosen, this.#latest] = [null, listing];
    show(this.#preview, html('p', { class: 'soft' }, 'Looking through the files…'));
    try {
      const { label, files } = withoutTopFolder(await listing);
      const plan = await call('/v1/folders/plan', { method: 'POST', body: JSON.stringify(await offersOf(files)) });
      if (this.#latest !== listing) return;
      show(this.#preview, preview(label, plan, files.has(ignoreFile)));
      const ignoreFiles = [...files.values()].filter(file => file.name === ignoreFile);
      if (plan.files.length > 0) this.chosen = { label, files: plan.files.map(path => [path, files.get(path)]), ignoreFiles };
      this.#onChoice(label);
    } catch (refusal) {
      const why = refusal instanceof DOMException ? 'The browser cannot read one of these files. You may not be allowed to, or its name may not be in UTF-8: the command driftwood publish says which.'
        : plainly(refusal, { 400: `This cannot be published: ${refusal.message}` });
      if (this.#latest === listing) show(this.#preview, html('p', { class: 'problem' }, why));
    }
  }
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

function preview(label, plan, hasIgnoreFile) {
  const remarks = list => (list ?? []).map(({ path, why }) => `${path}: ${why}`);
  const fold = (summary, lines, open) => lines.length > 0 && html('details', { open }, html('summary', {}, summary),
    html('ul', { class: 'soft', tabindex: 0 }, lines.slice(0, namedAtMost).map(line => html('li', {}, line)),
      lines.length > namedAtMost && html('li', {}, `and ${plural(lines.length - namedAtMost, 'other')}`)));
  return [
    plan.files.length === 0 && html('p', { class: 'problem' }, `${label} has nothing to publish.`),
    fold(html('strong', {}, `${plural(plan.files.length, 'file')} will be published`, plan.size > 0 && `, ${bytes(plan.size)} in all`), plan.files),
    fold(`${plural(plan.left_out?.length ?? 0, 'item')} left out`, remarks(plan.left_out)),
    !hasIgnoreFile && html('p', { class: 'soft' }, `No ${ignoreFile} was seen. A browser cannot see one that is a link.`),
    html('p', { class: 'soft' }, 'A browser passes over links, and folders that you may not read. If you add or change files now, choose the folder again.'),
    fold('Check these lines, which have no effect', remarks(plan.unmatched), true),
    fold('Some students cannot save these unless you rename them', remarks(plan.unportable), true),
  ];
}
