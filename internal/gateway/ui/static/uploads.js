// Uploads go on, and stay in sight, whichever view is shown.

import { change, thisNode, upload } from './api.js';
import { publishFolder } from './disk.js';
import { html, show } from './dom.js';
import { plural } from './format.js';
import { courseCall, courseLink, fullName } from './links.js';
import { plainly } from './words.js';

const filesAtOnce = 500; // a form of very many holds the page still, and then fails
const [published, opened] = ['driftwood-published', 'driftwood-opened'];

export const onPublished = (listener, signal) => addEventListener(published, listener, { signal });
// onOpened is told the link of what has been published, just before that is followed.
export const onOpened = listener => addEventListener(opened, event => listener(event.detail));

// startUpload sends what a Chooser has chosen, and then makes it the newest edition of a course, if that has a name.
export function startUpload(chosen, name, about) {
  const card = html('section', { class: 'card stack upload', tabindex: -1 });
  document.getElementById('uploads').append(card);
  new Upload(card, chosen, name, about).run();
  card.focus();
}

class Upload {
  #sent = []; // the key of each form that is stored, so that another try goes on from there
  #key;

  constructor(card, chosen, name, about) {
    Object.assign(this, { card, chosen, name, about });
  }

  async run() {
    const running = new AbortController();
    addEventListener('beforeunload', event => event.preventDefault(), { signal: running.signal });
    try {
      this.#key ??= await this.#send(running);
      this.#draw('Publishing', [], html('p', { class: 'soft' }, 'Nearly done.'));
      await this.#finish();
    } catch (refusal) {
      if (running.signal.aborted) this.card.remove();
      else this.#fail(refusal);
    }
    running.abort();
  }

  async #send(running) {
    const { label, paths, onDisk } = this.chosen;
    const [bar, state] = [html('progress', { value: 0, 'aria-label': label }), html('p', { class: 'soft', 'aria-live': 'off' }, 'Starting.')];
    this.#draw('Publishing', html('button', { onclick: () => running.abort() }, 'Cancel'), bar, state);
    const onProgress = share => {
      bar.value = share;
      state.textContent = share < 1 ? `${Math.floor(100 * share)}% of ${plural(paths.length, 'file')}. Keep this tab open.` : 'Making safe copies.';
    };
    const key = await (onDisk ? publishFolder(onDisk, this.name, onProgress, running.signal) : this.#sendForms(onProgress, running.signal));
    running.signal.throwIfAborted();
    return key;
  }

  async #sendForms(onShare, signal) {
    const [{ files }, meantFor] = [this.chosen, `?course=${encodeURIComponent(this.name)}`];
    const onProgress = (sent, size) => {
      const before = this.#sent.length * filesAtOnce;
      onShare((before + Math.min(filesAtOnce, files.length - before) * (size && sent / size)) / files.length);
    };
    for (let first = this.#sent.length * filesAtOnce; first < files.length; first += filesAtOnce) {
      const form = new FormData();
      for (const [path, file] of files.slice(first, first + filesAtOnce)) form.append(encodeURIComponent(path), file);
      this.#sent.push((await upload(`/v1/folders${meantFor}`, form, onProgress, signal)).key);
    }
    return this.#sent.length === 1 ? this.#sent[0] : (await change('POST', `/v1/folders/join${meantFor}`, this.#sent)).key;
  }

  async #finish() {
    const edition = this.name && await change('PUT', courseCall(this.name), { key: this.#key, ...this.about });
    const link = courseLink([edition?.full_name_only ? fullName(edition) : this.name || this.#key]);
    const site = (await thisNode()).public_url;
    const onclick = () => {
      this.card.remove();
      dispatchEvent(new CustomEvent(opened, { detail: link }));
    };
    this.#draw('Published', [html('a', { class: 'button primary', href: link, onclick }, 'Open'), this.#dismiss()],
      html('p', { class: 'soft' }, 'Give your students this link: ', html('code', {}, `${site ?? location.origin}/${link}`)),
      !site && html('p', { class: 'soft' }, 'It opens on machines that run Driftwood.'),
      edition?.catalogue_pending && html('p', { class: 'soft' }, 'Leave this machine on for a minute, so that searches find it.'));
    dispatchEvent(new Event(published));
  }

  #fail(refusal) {
    const why = plainly(refusal, {
      0: 'The upload broke off. If a file has changed meanwhile, choose the folder again.',
      400: `This cannot be published: ${refusal.message}`,
      403: refusal.message.includes('authority quota') ? `There is no room for it: ${refusal.message}` : refusal.message.includes('is restricted') ? 'This course is restricted to its class, so publish it with the command “driftwood publish”, which encrypts it.'
        : 'This machine may not publish that. Only a course’s owner can describe it, or bring back files that were withdrawn.',
      409: 'Another lecturer has that name. Choose another.',
      412: 'The folder’s files are no longer those that you were shown, so none was sent. Choose it again.',
    });
    this.#draw('Could not publish', [html('button', { onclick: () => this.run() }, 'Try again'), this.#dismiss()], html('p', { class: 'problem' }, why));
  }

  #dismiss() {
    return html('button', { onclick: () => this.card.remove() }, 'Close');
  }

  #draw(state, actions, ...body) {
    const title = this.about?.title || this.name.split('@')[0] || this.chosen.label;
    show(this.card, html('div', { class: 'row wrap' }, html('strong', { class: 'grow' }, `${state} ${title}`), actions), body);
  }
}
