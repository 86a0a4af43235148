// A course: its folders on one side, and the chosen file on the other.

import { call, isPublic, join, pause } from './api.js';
import { html, show } from './dom.js';
import { wholeEditionLink } from './follow.js';
import { isKey, shorten } from './format.js';
import { courseHeader } from './header.js';
import { courseCall, courseLink, fullName, withoutCode } from './links.js';
import { Listing } from './listing.js';
import { otherPrograms } from './programs.js';
import { forgetCourse, rememberCourse } from './recent.js';
import { isSealed, shutOut } from './restricted.js';
import { onPublished } from './uploads.js';
import { viewer } from './viewer.js';
import { keyProblem, notice, plainly } from './words.js';

const retryMs = 2000;
const sealedMs = 5000; // at most, on top of that. A whole class may be waiting
const slowMs = 300; // a quicker answer replaces the old view without a flash of "Opening"

let open; // the course that is shown. Clicks within it keep to its edition, and wait for no other machine.

export function leaveCourse() {
  open?.leave();
  open = null;
}

// showCourse takes the course's name or key, followed by the names beneath it.
export async function showCourse(view, path, signal) {
  if (open?.ref !== path[0]) leaveCourse();
  const slow = setTimeout(() => signal.aborted || open || show(view, notice(`Opening ${shorten(path[0])}`, 'Asking the network.')), slowMs);
  let isWaiting = false; // for a seal to be opened. The view then stays, with any code that is being typed
  for (let isDue = true; isDue && !signal.aborted; await pause(retryMs)) {
    try {
      const course = open ?? new OpenCourse(path[0]);
      const found = await course.load(path.slice(1), signal);
      signal.throwIfAborted();
      open = course;
      course.render(view, found);
      isDue = false;
    } catch (refusal) {
      if (signal.aborted) return;
      const wasOpen = open && !isKey(path[0]);
      leaveCourse();
      if (wasOpen && !refusal.willPass) { // only the edition that was open has refused, and a newer one may have the file
        clearTimeout(slow);
        return showCourse(view, path, signal);
      }
      clearTimeout(slow);
      const edition = isSealed(refusal) && !isWaiting && await call(courseCall(path[0]), { signal }).catch(() => null);
      if (signal.aborted) return;
      isDue = refusal.willPass || isSealed(refusal);
      if (!isWaiting || !isDue) show(view, refusal.status === 403 ? shutOut(path, refusal, edition, signal) : refused(path, refusal));
      if (isWaiting ||= isSealed(refusal)) await pause(Math.random() * sealedMs);
    }
    clearTimeout(slow);
  }
}

function refused([ref, ...beneath], refusal) {
  const headings = { 400: 'There is no such course', 404: 'Nothing is published there', 410: 'This is no longer available' };
  const wrong = {
    400: `“${ref}” is no course’s name, which has only letters, digits, dots and dashes. Check it, or search for the course.`,
    404: beneath.length > 0 ? `“${beneath.join('/')}” was not found in ${shorten(ref)}. Check the spelling of both.` : null,
  };
  if (refusal.status === 410 && beneath.length === 0) forgetCourse(ref);
  return notice(refusal.willPass ? 'Not just now; trying again' : headings[refusal.freed ? 410 : refusal.status] ?? 'This cannot be opened', keyProblem(ref) || plainly(refusal, wrong),
    (refusal.willPass || refusal.status === 410) && !isPublic && wholeEditionLink(ref),
    beneath.length > 0 && html('a', { class: 'button', href: courseLink([ref]) }, 'Back to the course'),
    html('a', { class: 'button', href: isKey(ref) ? '#/' : `#/search/${join([shorten(ref)])}` }, 'Search the courses'));
}

class OpenCourse {
  #stay = new AbortController();
  #edition;
  #folders = new Map(); // by path
  #listing;
  #news = html('p', { class: 'caution', role: 'status' });
  #panes = html('div', { class: 'panes' });

  constructor(ref) {
    this.ref = ref;
  }

  leave() {
    this.#stay.abort();
  }

  // A file is read by its edition's key, so that a new edition cannot change a lecture while it plays.
  get #root() {
    return this.#edition ? this.#edition.key + this.ref.slice(withoutCode(this.ref).length) : this.ref;
  }

  async #describe(path, signal) {
    const listed = this.#folders.get(join(path.slice(0, -1)))?.entries.find(entry => entry.name === path.at(-1));
    const known = this.#folders.get(join(path)) ?? (listed?.content_type && listed);
    const item = known || await call(`/v1/files/${join([this.#root, ...path])}`, { signal });
    this.#edition ??= item.edition;
    if (item.type === 'folder') this.#folders.set(join(path), item);
    return item;
  }

  // load finds the folder to list and the file to show. Either may be missing.
  async load(path, signal) {
    this.#panes.ariaBusy = true;
    const target = await this.#describe(path, signal);
    if (target.type === 'folder') {
      const files = target.entries.filter(entry => entry.type === 'file');
      const front = files.find(entry => /^readme(\.(md|txt))?$/i.test(entry.name)) ?? files.find(entry => entry.name === 'index.html');
      return { path, folder: target, file: target.entries.length === 1 ? files[0] : front };
    }
    const parent = path.slice(0, -1);
    return { path: parent, folder: path.length > 0 ? await this.#describe(parent, signal) : null, file: target, isChosen: true };
  }

  render(view, { path, folder, file, isChosen }) {
    if (this.#panes.isConnected) this.#lookForNews();
    else this.#frame(view, path.length === 0 && folder?.entries.length === 1 && folder.entries[0].name);
    document.title = [isChosen ? file.name : path.at(-1), view.querySelector('h1').textContent, 'Driftwood'].filter(Boolean).join(' · ');
    if (folder && this.#listing?.folder !== folder) this.#listing = new Listing([this.ref, ...path], [this.#root, ...path], folder);
    view.querySelector('.follow')?.dispatchEvent(new CustomEvent('folder', { detail: path }));
    const source = [this.#root, ...path, ...(folder && file ? [file.name] : [])];
    show(this.#panes, folder && this.#listing.element, file && viewer(this.ref, source, file, folder?.entries ?? []));
    this.#panes.ariaBusy = false;
    this.#panes.classList.toggle('chosen', Boolean(isChosen));
    const row = this.#listing?.choose(file);
    (row ?? view).focus({ preventScroll: true });
    if (isChosen) this.#panes.lastChild.scrollIntoView({ block: 'nearest' });
  }

  #frame(view, onlyEntry) {
    const heading = this.#edition?.title || this.#edition?.name || onlyEntry || shorten(this.ref);
    rememberCourse(withoutCode(this.ref), this.#edition ? fullName(this.#edition) : withoutCode(this.ref), heading);
    show(view, html('div', { class: 'course stack' },
      courseHeader(heading, withoutCode(this.#root), this.#edition, this.#stay.signal), this.#news, this.#panes, otherPrograms(this.ref, this.#root)));
    onPublished(() => this.#lookForNews(), this.#stay.signal);
    scrollTo(0, 0);
  }

  async #lookForNews() {
    if (!this.#edition) return;
    const hasChanged = await call(courseCall(this.ref), { signal: this.#stay.signal }).then(newest => newest.key !== this.#edition.key, refusal => refusal.status === 410);
    if (hasChanged) show(this.#news, 'This course has changed since you opened it. ', html('button', { onclick: () => location.reload() }, 'Show it as it is now'));
  }
}
