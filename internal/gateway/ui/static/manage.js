// One of a lecturer's courses: its editions, its space, its description, who else may publish it, and its end.

import { aboutFields, aboutOf, labelled } from './about.js';
import { call, change, thisNode } from './api.js';
import { ask, html, show } from './dom.js';
import { editionList, revert } from './editions.js';
import { whichEdition } from './format.js';
import { courseCall, courseLink, fullName } from './links.js';
import { newEditionForm } from './publish.js';
import { askPending, retire, space } from './retire.js';
import { onPublished } from './uploads.js';
import { notice, plainly } from './words.js';

export function showManage(view, name, signal) {
  const manage = new Manage(view, name, signal);
  show(view, notice('Opening your course', 'Asking the network.'));
  onPublished(() => manage.load(), signal);
  manage.load().then(() => view.focus());
}

const back = () => html('a', { href: '#/teach' }, 'All your courses');
const section = (heading, ...body) => html('section', { class: 'card stack' }, html('h2', {}, heading), body);
const submitting = action => event => {
  event.preventDefault();
  action(event.target);
};

// keepTyping puts a field that was changed in the place of its successor, unless that shows that the change is saved.
function keepTyping(field, successor) {
  const [now, atFirst] = field.type === 'checkbox' ? ['checked', 'defaultChecked'] : ['value', 'defaultValue'];
  const tidy = value => String(value).trim().replace(/\s+/g, ' ').normalize(); // as the node saves it
  if (successor && field[now] !== field[atFirst] && tidy(field[now]) !== tidy(successor[now])) successor.replaceWith(field);
}

class Manage {
  #view;
  #name;
  #visit;
  #page; // as it was last drawn
  #newFiles; // a form that outlasts the drawings, with the files that were chosen in it
  #space = html('div', { class: 'stack' }); // which the rest does not wait for
  #loads = 0;
  #outcome = html('p', { class: 'outcome', role: 'status', tabindex: -1 });

  constructor(view, name, signal) {
    [this.#view, this.#name, this.#visit] = [view, name, signal];
  }

  async load() {
    try {
      const [list, node] = await Promise.all([this.#editions(), thisNode()]);
      this.#visit.throwIfAborted();
      this.#name = fullName(list.editions[0]); // which still leads here once it is withdrawn
      this.#draw(list, node);
      if (list.editions[0].publisher === node.id) this.#loadSpace(list.editions[0]);
    } catch (refusal) {
      if (!this.#visit.aborted) show(this.#view, notice('This cannot be opened', plainly(refusal), html('button', { onclick: () => this.load() }, 'Try again'), back()));
    }
  }

  async #loadSpace(course) {
    const [name, load] = [fullName(course), ++this.#loads];
    const orNull = path => call(path, { signal: this.#visit }).catch(() => null);
    const [history, usage, pending] = await Promise.all([orNull(courseCall(name, 'history')), orNull('/v1/usage'), askPending(name, this.#visit)]);
    if (load === this.#loads) show(this.#space, space({ course, name, past: history?.editions ?? [], usage, pending }, edition => this.#goBack(edition), which => this.#retire(which)));
  }

  #editions() {
    const [name, publisher] = this.#name.split('@');
    return call(courseCall(this.#name, 'editions'), { signal: this.#visit })
      .catch(refusal => (refusal.status === 410 && publisher ? { editions: [{ name, publisher, withdrawn: true }] } : Promise.reject(refusal)));
  }

  #draw(list, node) {
    const [course] = list.editions;
    const [isOwner, isOpen] = [course.publisher === node.id, !course.withdrawn];
    const act = (...call) => this.#act(...call);
    document.title = `${course.title || course.name} · Your courses · Driftwood`;
    this.#newFiles ??= newEditionForm(fullName(course), this.#visit);
    show(this.#newFiles.querySelector('.primary'), isOpen ? 'Publish the new edition' : 'Publish it again');
    const [before, focused] = [this.#page, document.activeElement];
    this.#page = html('div', { class: 'teach stack' },
      html('header', { class: 'stack' }, html('h1', { dir: 'auto' }, course.title || course.name),
        html('p', { class: 'soft' }, back(), isOpen && [' · ', html('a', { href: courseLink([fullName(course)]) }, 'See it as students do')]),
        !isOpen && html('p', {}, 'This course is withdrawn or retired. Nobody can find it, or open it by its name.')),
      this.#outcome,
      isOpen && section('Editions', editionList(list, isOwner, { act, retire: which => this.#retire(which), goBack: edition => this.#goBack(edition) })),
      section('New files', this.#newFiles),
      isOwner && section('Space', this.#space),
      isOwner && isOpen && [description(course, act), sharing(course, act), ending(course, act)]);
    for (const field of before?.querySelectorAll('[name]') ?? []) {
      keepTyping(field, this.#page.querySelector(`[name=${field.name}]`));
    }
    show(this.#view, this.#page);
    focused.focus({ preventScroll: true });
  }

  #act(done, method, rest, body) {
    return this.#attempt(() => change(method, courseCall(this.#name, ...rest), body).then(() => done));
  }

  #goBack(edition) {
    return this.#attempt(() => revert(this.#name, edition.key).then(() => `The course has the files of edition ${whichEdition(edition)} again.`));
  }

  #retire(which) {
    return this.#attempt(() => retire(this.#name, which));
  }

  // attempt makes a change, and says how it went.
  async #attempt(work) {
    const tell = (text, isProblem) => {
      show(this.#outcome, text).classList.toggle('problem', isProblem);
      this.#outcome.focus();
    };
    tell('Working…', false);
    try {
      const done = await work();
      await this.load();
      tell(done, false);
    } catch (refusal) {
      if (refusal.advice) await this.load(); // half of it was done
      tell(refusal.advice ?? plainly(refusal, {
        freed: 'It is too late: those files have been deleted. Publish them again if you have them.',
        409: 'Some of those files are lost. Publish them again if you have them.',
        400: 'That cannot be done. Check what you have typed.',
        503: 'Too few of the other machines answer, so this may not have been done. It is safe to try again.',
      }), true);
    }
  }
}

// description sends only what was changed, since another machine may have changed the rest.
function description(course, act) {
  const save = form => {
    const changes = Object.entries(aboutOf(form)).filter(([field, given]) => (given || '') !== (course[field] || ''));
    if (changes.length > 0) act('The description is saved.', 'PUT', [], Object.fromEntries(changes));
    else act('You have changed nothing.', 'GET', []);
  };
  return section('Description', html('form', { class: 'stack', onsubmit: submitting(save) }, aboutFields(course), html('div', {}, html('button', {}, 'Save'))));
}

function sharing(course, act) {
  if (course.shared_with) {
    return section('A second publisher', html('p', {}, 'The machine ', html('code', {}, course.shared_with), ' can publish new editions too.'),
      html('div', {}, html('button', { onclick: () => act('Only you can publish it now.', 'DELETE', ['shared']) }, 'Stop sharing')));
  }
  const id = html('input', { type: 'text', name: 'second', required: true, pattern: '\\s*[0-9a-fA-F]{16}\\s*', spellcheck: 'false', autocapitalize: 'none' });
  return section('A second publisher',
    html('form', { class: 'stack', onsubmit: submitting(() => act('The course is shared. Nothing can check that id for you, so ask your assistant to open the course and look for Manage.', 'PUT', ['shared', id.value.trim()])) },
      labelled('The id of an assistant’s machine', id, 'It is at the foot of their Teach page. They can then publish new editions, but not withdraw any.'),
      html('div', {}, html('button', {}, 'Share'))));
}

function ending(course, act) {
  const onclick = async () => {
    if (await ask(`Withdraw ${course.title || course.name}, with all its editions?`, 'Withdraw it')) act('The course is withdrawn.', 'DELETE', []);
  };
  return section('Withdraw the course',
    html('p', { class: 'soft' }, 'Nobody will find it, or open it by its name. Students keep what they have downloaded. The name stays yours.'),
    html('div', {}, html('button', { class: 'danger', onclick }, 'Withdraw the course')));
}
