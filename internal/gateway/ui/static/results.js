// What a search of the catalogue has found.

import { call, isPublic, pause } from './api.js';
import { courseCard } from './cards.js';
import { html, moveByArrows, refresh } from './dom.js';
import { followedWith } from './follow.js';
import { plural, shorten } from './format.js';
import { courseLink, fullName } from './links.js';
import { keyProblem, mayLack, plainly } from './words.js';

const [pageSize, maxResults] = [20, 1000];
const [typingMs, restingMs] = [120, 600]; // the pauses after which this node is asked, and the network
const [updatingMs, retryMs] = [200, 5000];
const lookingMs = 6000; // with no network the node never stops updating, so the page then says what it has

// A key may come in capitals, alone or in a link. A file's name may not be changed so.
const withPlainKey = text => text.replace(/(^|\/(course|files|dav|s3)\/)[0-9a-fA-F]{64}\b/, key => key.toLowerCase());

export class Results {
  #visit;
  #asking = new AbortController();
  #text = '';
  #limit = pageSize;

  #heading = html('h2', { class: 'grow' }, 'New and updated');
  #count = html('span', { class: 'soft', role: 'status' });
  #doubt = html('p', { class: 'caution', role: 'status' });
  #list = html('ul', { class: 'cards', onkeydown: moveByArrows });
  #more = html('button', { hidden: true, onclick: () => this.#showMore() }, 'Show more');
  element = html('section', { class: 'stack results' }, html('div', { class: 'row' }, this.#heading, this.#count), this.#doubt, this.#list, this.#more);

  constructor(signal) {
    this.#visit = signal;
  }

  // preview searches once the typing has paused.
  preview(text) {
    this.#ask(text, pageSize, text ? typingMs : 0);
  }

  // submit also opens a link, a path in a course, or the only course that matches.
  async submit(text) {
    const found = await this.#ask(text, pageSize, 0);
    const [name, ...beneath] = text.split('/').filter(Boolean);
    const isPath = beneath.length > 0 && found?.courses.some(course => [course.name, fullName(course)].includes(name.toLowerCase()));
    if (found?.opens) location.hash = courseLink(found.opens.split('/'));
    else if (isPath) location.hash = courseLink([name.toLowerCase(), ...beneath]);
    else if (text && found?.total === 1 && found.complete) location.hash = courseLink([fullName(found.courses[0])]);
  }

  async #showMore() {
    const shown = this.#list.children.length;
    if (await this.#ask(this.#text, Math.min(2 * this.#limit, maxResults), 0)) this.#list.children[shown]?.firstChild.focus();
  }

  // ask first shows what the node has at hand, and then whatever the network adds. It returns the latter.
  async #ask(text, limit, delayMs) {
    this.#asking.abort();
    this.#asking = new AbortController();
    [this.#text, this.#limit] = [text, limit];
    const signal = AbortSignal.any([this.#visit, this.#asking.signal]);
    const began = Date.now();
    const search = async manner => {
      for (;;) {
        const found = await call(`/v1/catalogue?${new URLSearchParams({ q: withPlainKey(text), limit })}${manner}`, { signal });
        const followed = text && !found.complete && !isPublic ? await followedWith(text) : [];
        signal.throwIfAborted();
        const isLong = Date.now() - began > lookingMs;
        this.#draw({ ...found, updating: found.updating && !isLong }, followed.filter(({ ref }) => !found.courses.some(course => fullName(course) === ref)));
        if (!found.updating || found.opens) return found;
        await pause(isLong ? retryMs : updatingMs);
      }
    };
    try {
      await pause(delayMs);
      await search('&hurry');
      await pause(delayMs && restingMs);
      const found = await search('');
      if (!text && !found.complete && found.total === 0) this.#ask(text, limit, retryMs); // as just after signing in, before the node is back in touch
      return found;
    } catch (refusal) {
      if (signal.aborted) return null;
      refresh(this.#doubt, plainly(refusal));
      if (refusal.willPass) this.#ask(text, limit, retryMs);
      return null;
    }
  }

  #draw({ courses, total, complete, updating, opens }, followed) {
    const problem = keyProblem(this.#text.split('/')[0]);
    const none = this.#text ? 'No course matches. Try fewer words, or ask your lecturer for a link.' : 'No course has been published yet.';
    refresh(this.#heading, this.#text ? 'Results' : 'New and updated');
    refresh(this.#count, updating ? 'Looking…' : plural(total + followed.length, 'course'));
    refresh(this.#doubt, !complete && !updating && mayLack('courses'));
    refresh(this.#list, courses.map(course => courseCard(course, courseLink([fullName(course)]))),
      followed.map(({ ref, title, lecturer }) => courseCard({ name: shorten(ref), title, lecturer }, courseLink([ref]), 'Followed')),
      total === 0 && (complete || problem) && html('li', { class: 'placeholder' }, problem || (opens ? 'Press Enter to open this link.' : none)));
    this.#more.hidden = courses.length >= Math.min(total, maxResults);
  }
}
