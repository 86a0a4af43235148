// The entries of one folder.

import { join } from './api.js';
import { html, icon, moveByArrows, show } from './dom.js';
import { bytes, folded, isKey, plural, shorten } from './format.js';
import { isCutOff } from './health.js';
import { courseLink } from './links.js';
import { kindOf } from './viewer.js';

const rowsAtOnce = 300; // a dataset's folder may have a hundred thousand
const filterFrom = 20;
const byName = new Intl.Collator(undefined, { numeric: true }).compare;

export class Listing {
  #path;
  #sorted;
  #matching;
  #first = 0; // of those, the first that has a row

  #list = html('ul', { onkeydown: moveByArrows });
  #earlier = html('button', { onclick: () => this.#turnTo(this.#first - rowsAtOnce) }, 'Earlier items');
  #later = html('button', { onclick: () => this.#turnTo(this.#first + rowsAtOnce) }, 'More items');

  // The path begins with the course as the reader named it, and the source with the key of its edition.
  constructor(path, source, folder) {
    [this.#path, this.folder] = [path, folder];
    this.#matching = this.#sorted = folder.entries.toSorted((a, b) => (b.type === 'folder') - (a.type === 'folder') || byName(a.name, b.name));
    const filter = html('input', { type: 'search', 'aria-label': 'Find in this folder', placeholder: 'Find in this folder', oninput: () => this.#filter(filter.value) });
    const zipName = path.length === 1 && !isKey(path[0]) ? `&filename=${join([shorten(path[0])])}` : '';
    const caution = html('p', { class: 'caution', role: 'status' });
    const onclick = () => show(caution, isCutOff() && 'This machine reaches no other, so the zip will fail unless you follow this course, or read through the public site. Try again once you are online.');
    this.element = html('section', { class: 'card stack listing' },
      html('nav', { class: 'crumbs', 'aria-label': 'Folders' }, path.map((name, i) => html('a', { href: courseLink(path.slice(0, i + 1)) }, i > 0 ? name : shorten(name)))),
      folder.entries.length > filterFrom && filter, this.#earlier, this.#list, this.#later,
      html('div', { class: 'row wrap total' },
        html('span', { class: 'soft grow' }, `${plural(folder.entries.length, 'item')}, ${bytes(folder.size)}`),
        html('a', { class: 'button', href: `/files/${join(source)}/?zip${zipName}`, download: `${shorten(path.at(-1))}.zip`, onclick }, icon('download'), 'Download as zip')), caution);
    this.#showFrom(0);
  }

  // choose marks a file's row, and returns it, or else the first.
  choose(file) {
    const at = this.#matching.findIndex(entry => entry.name === file?.name);
    if (at >= 0) this.#showFrom(at - at % rowsAtOnce);
    this.#list.querySelector('[aria-current]')?.removeAttribute('aria-current');
    const row = this.#list.children[at - this.#first]?.firstChild;
    if (!row) return this.#list.querySelector('a');
    row.ariaCurrent = 'true';
    this.#list.scrollTo(0, row.offsetTop - this.#list.offsetTop - this.#list.clientHeight / 2);
    return row;
  }

  #filter(text) {
    const wanted = folded(text.trim());
    this.#matching = this.#sorted.filter(entry => folded(entry.name).includes(wanted));
    this.#showFrom(0);
  }

  #turnTo(first) {
    this.#showFrom(first);
    this.#list.querySelector('a').focus();
  }

  #showFrom(first) {
    const rows = this.#matching.slice(first, first + rowsAtOnce).map(entry => html('li', {},
      html('a', { class: 'row', href: courseLink([...this.#path, entry.name]), title: entry.name },
        icon(kindOf(entry)), html('span', { class: 'name grow' }, entry.name), html('span', { class: 'soft' }, bytes(entry.size)))));
    show(this.#list, rows, rows.length === 0 && html('li', { class: 'placeholder' }, this.#sorted.length > 0 ? 'Nothing here has that name.' : 'This folder is empty.'));
    this.#first = first;
    this.#earlier.hidden = first === 0;
    this.#later.hidden = first + rowsAtOnce >= this.#matching.length;
  }
}
