// Following: the courses that this node keeps whole on its machine. Only its own user is shown them.

import { call, join, poll } from './api.js';
import { ask, html, icon, refresh } from './dom.js';
import { bytes, folded, plural, shorten, whichEdition } from './format.js';
import { courseLink, fullName } from './links.js';
import { plainly } from './words.js';

const pollMs = 1000;
let known; // the last list, so that a new view does not jump when the next one comes
const titleOf = course => course.ref.split('@')[0];

// watch calls draw with the followed courses, until signal aborts or the node says that they are not this user's to see.
function watch(signal, draw, explain = () => {}) {
  const refused = new AbortController();
  const update = () => call('/v1/follows').then(courses => draw((known = courses)), refusal => {
    if (![401, 403].includes(refusal.status)) return;
    refused.abort();
    explain(refusal);
  });
  if (known) draw(known);
  poll(pollMs, AbortSignal.any([signal, refused.signal]), update);
  return update;
}

function summary(course) {
  const what = course.coming?.number ? `edition ${whichEdition(course.coming)}` : 'this course';
  const progress = course.size > 0 ? `: ${bytes(course.have)} of ${bytes(course.size)}` : '';
  if (course.state === 'fetching') return `Fetching ${what}${progress}`;
  if (course.state === 'displaced') {
    return `Kept on this machine, but the name ${titleOf(course)} ${course.successor ? 'has passed to another lecturer' : 'no longer opens it'} · ${bytes(course.disk)}`;
  }
  if (course.state === 'whole') {
    const but = course.taken_down ? `, but for ${plural(course.taken_down, 'item')} taken down` : '';
    const doubt = course.confirmed ? '' : ', though a newer edition may be out of reach';
    const only = course.paths ? `${plural(course.paths.length, 'part')} kept` : 'Whole';
    return `${only} on this machine${but}${doubt} · ${bytes(course.disk).replace(' ', '\u00a0')}`;
  }
  if (course.freed) return `Retired and deleted, so no more of it can be fetched · ${bytes(course.disk)}`;
  const reasons = {
    404: `Some of ${what} was never published${progress}`,
    410: `No longer available · ${bytes(course.disk)}`,
    503: `Waiting for the network to fetch ${what}${progress}`,
    507: `The disk has no room for ${what}${progress}`,
  };
  return reasons[course.problem_status] ?? 'This cannot be kept. Ask its lecturer to publish it again';
}

const meter = course => !['whole', 'displaced'].includes(course.state) && course.size > 0 && html('progress', { max: course.size, value: course.have, 'aria-label': 'Fetched so far' });

const hasEnded = course => course.problem_status === 410 || course.freed;

const wholeEdition = course => course?.whole?.number &&
  html('a', { href: courseLink([course.whole.key]) }, `Open edition ${whichEdition(course.whole)}, which is whole on this machine`);

// oldEdition leads to the edition that is whole, for the name may lead to one that is not here yet, or to none.
const oldEdition = course => (course.coming || hasEnded(course)) && wholeEdition(course);

const successor = course => course.successor && html('a', { href: courseLink([course.successor]) }, `Open the course that is now called ${titleOf(course)}`);

const covers = (course, folder) => !course.paths || course.paths.some(path => `${folder.join('/')}/`.startsWith(`${path}/`));

const partLinks = course => course.paths?.map(path => course.absent?.includes(path)
  ? html('span', { class: 'soft' }, `This edition has no “${path}”.`)
  : html('a', { href: courseLink([course.ref, ...path.split('/')]) }, path));

// followBar lets the reader follow a course or one of its folders, and shows how that goes. With no edition, it goes by key.
// An event named "folder" tells it which one is listed.
export function followBar(key, edition, signal) {
  const ref = edition ? fullName(edition) : key;
  const [text, more] = [html('span', { class: 'soft grow' }), html('div', { class: 'stack' })];
  const button = html('button', { onclick: () => change(course ? 'DELETE' : 'PUT', []) });
  const partButton = html('button', { onclick: () => change(isPart() ? 'DELETE' : 'PUT', folder) });
  const bar = html('div', { class: 'follow stack', hidden: true, onfolder: event => { folder = event.detail; draw(); } },
    html('div', { class: 'row wrap' }, button, partButton, text), more);
  let course, refusal, folder = [];
  const isPart = () => course?.paths?.includes(folder.join('/'));
  const update = watch(signal, courses => {
    course = courses.find(c => c.ref === ref) ?? courses.find(c => c.whole?.key === ref);
    bar.hidden = false;
    draw();
  }, ({ status, message }) => {
    refresh(bar, html('span', { class: 'soft' }, status === 403
      ? 'This node is another user’s, so you cannot follow or publish courses here.'
      : `You cannot follow or publish courses here, since the node does not know that you are its user. It says: ${message}`));
    bar.hidden = false;
  });
  function draw() {
    refresh(button, course ? 'Stop following' : [icon('download'), 'Follow']);
    partButton.hidden = course ? !isPart() && covers(course, folder) : folder.length === 0;
    refresh(partButton, isPart() ? 'Stop following this folder' : [icon('download'), folder.length > 0 ? 'Follow this folder' : 'Follow all of it']);
    refresh(text, refusal ?? (course ? summary(course) : 'Keep it on this machine, to open with no network.'));
    refresh(more, course && [meter(course), partLinks(course), course.whole?.key !== key && oldEdition(course), successor(course)]);
  }
  async function change(method, path) {
    refusal = await call(`/v1/follows/${join([course?.ref ?? ref, ...path])}`, { method }).then(() => null, error => plainly(error, { 413: 'You follow too much. Stop following something.' }));
    await update();
  }
  return bar;
}

// wholeEditionLink is for a course that will not open: it offers the edition that is kept, if there is one.
export function wholeEditionLink(ref) {
  const place = html('p', {});
  call('/v1/follows').then(courses => refresh(place, wholeEdition(courses.find(c => [c.ref, titleOf(c)].includes(ref)))), () => {});
  return place;
}

// followedWith returns the followed courses that have all these words in their names or descriptions.
export const followedWith = async text => (await call('/v1/follows').catch(() => []))
  .filter(course => folded(text).split(/\s+/).every(word => folded([titleOf(course), course.title, course.lecturer, course.description].join(' ')).includes(word)));

// followedCourses is the start page's list.
export function followedCourses(signal) {
  const list = html('div', { class: 'recent followed' });
  const section = html('section', { class: 'stack', hidden: true }, html('h2', {}, 'Followed'), list);
  watch(signal, courses => {
    section.hidden = courses.length === 0;
    // The links stay while their text changes, so that the keyboard keeps its place.
    while (list.children.length > courses.length) list.lastChild.remove();
    courses.forEach((course, i) => {
      const card = list.children[i] ?? list.appendChild(html('div', { class: 'card row' }, html('a', { class: 'stack grow' }), html('button', {}, 'Remove')));
      const [link, remove] = card.children;
      const title = course.title || shorten(course.ref);
      link.href = courseLink([hasEnded(course) && course.whole ? course.whole.key : course.ref]);
      refresh(link, html('span', { class: 'row' }, icon('folder'), html('span', { class: 'name' }, title)), html('span', { class: 'soft' }, summary(course)), meter(course));
      remove.ariaLabel = `Remove ${title}`;
      remove.onclick = async () => {
        if (await ask(`Stop keeping ${title} on this machine?`, 'Stop following')) await call(`/v1/follows/${join([course.ref])}`, { method: 'DELETE' }).catch(() => {}); // or else it stays listed
      };
    });
  });
  return section;
}
