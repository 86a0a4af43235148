// A course: its folders on one side, and the chosen file on the other.

import { call, isPublic, join, pause } from './api.js';
import { html, icon, show } from './dom.js';
import { followBar, wholeEditionLink } from './follow.js';
import { bytes, isKey, plural, shorten } from './format.js';
import { rememberCourse } from './recent.js';
import { kindOf, viewer } from './viewer.js';

const retryMs = 2000;
const slowMs = 300; // a quicker answer replaces the old view without a flash of "Opening"
const rowsAtOnce = 500; // a dataset's folder may have tens of thousands

export const courseLink = path => `#/course/${join(path)}`;

// showCourse takes the course's name or key, followed by the names beneath it.
export async function showCourse(view, path, signal) {
  const title = shorten(path[0]);
  document.title = `${shorten(path.at(-1))} · Driftwood`;
  const slow = setTimeout(() => signal.aborted || show(view, notice(`Opening ${title}`, 'Asking the network.')), slowMs);
  try {
    const found = await load(path, signal);
    const heading = isKey(path[0]) && path.length === 1 && found.folder?.entries.length === 1 ? found.folder.entries[0].name : title;
    if (path.length === 1) rememberCourse(path[0], heading);
    render(view, heading, found, signal);
  } catch (refusal) {
    if (signal.aborted) return;
    const willPass = refusal.status === 503 || refusal.status === 0;
    const headings = { 404: 'Nothing is published there', 410: 'This has been taken down' };
    show(view, notice(willPass ? 'Not just now; trying again' : headings[refusal.status] ?? 'This cannot be opened', refusal.message));
    if (willPass && !isPublic) view.querySelector('.notice .button').before(wholeEditionLink(path[0]));
    if (willPass) pause(retryMs).then(() => signal.aborted || showCourse(view, path, signal));
  } finally {
    clearTimeout(slow);
  }
}

// load finds the folder to list and the file to show. Either may be missing.
async function load(path, signal) {
  const describe = path => call(`/v1/files/${join(path)}`, { signal });
  const target = await describe(path);
  if (target.type === 'folder') {
    const entries = target.entries ?? [];
    const files = entries.filter(entry => entry.type === 'file');
    const file = entries.length === 1 ? files[0] : files.find(entry => /^readme(\.(md|txt))?$/i.test(entry.name));
    return { path, folder: { ...target, entries }, file, edition: target.edition };
  }
  const parent = path.slice(0, -1);
  if (parent.length === 0) return { path, file: target, edition: target.edition };
  return { path: parent, folder: await describe(parent), file: target, edition: target.edition };
}

function render(view, heading, { path, folder, file, edition }, signal) {
  // A file is read by its edition's key, so that a new edition cannot change a lecture while it plays.
  const source = [edition?.key ?? path[0], ...path.slice(1), ...(folder && file ? [file.name] : [])];
  const facts = [
    edition && `Edition ${edition.number}, published ${new Date(edition.time).toLocaleDateString(undefined, { dateStyle: 'long' })}`,
    edition && !edition.confirmed && 'unconfirmed: a newer edition may be out of reach',
    folder && `${plural(folder.entries.length, 'item')} in this folder`,
    bytes((folder ?? file).size),
  ];
  show(view, html('div', { class: 'course stack' },
    html('header', { class: 'stack' }, html('h1', {}, edition?.name ?? heading), html('p', { class: 'soft' }, facts.filter(Boolean).join(' · '), !isPublic && publicLink()),
      !isPublic && followBar(source[0], edition, signal)),
    html('div', { class: 'panes' }, folder && listing(path, folder, file), file && viewer(path[0], source, file, folder?.entries))));
  (view.querySelector('.listing [aria-current]') ?? view).focus({ preventScroll: true });
  view.querySelector('.listing ul')?.scrollTo(0, scrollFor(view.querySelector('.listing [aria-current]')));
}

// publicLink leads to this same view at the site for people who have no node, if there is one.
function publicLink() {
  const place = html('span', {});
  const offer = site => site && show(place, ' · ', html('a', { href: `${site}/${location.hash}` }, 'Link for any device'));
  call('/v1/status').then(status => offer(status.public_url), () => {}); // the header tells of a silent node
  return place;
}

// scrollFor puts a row in the middle of its list, and leaves the page where it is.
function scrollFor(row) {
  const list = row?.closest('ul');
  return list ? row.offsetTop - list.offsetTop - list.clientHeight / 2 : 0;
}

function listing(path, folder, chosen) {
  const entries = folder.entries.toSorted((a, b) =>
    (b.type === 'folder') - (a.type === 'folder') || a.name.localeCompare(b.name, undefined, { numeric: true }));
  const row = entry => html('li', {},
    html('a', { class: 'row', href: courseLink([...path, entry.name]), title: entry.name, 'aria-current': entry.name === chosen?.name && 'true' },
      icon(kindOf(entry)), html('span', { class: 'name grow' }, entry.name), html('span', { class: 'soft' }, bytes(entry.size))));

  const list = html('ul', { onkeydown: moveByArrows });
  const more = html('button', { onclick: () => showUpTo(list.children.length + rowsAtOnce) });
  const showUpTo = count => {
    for (const entry of entries.slice(list.children.length, count)) list.append(row(entry));
    more.hidden = count >= entries.length;
    more.textContent = `Show more of ${plural(entries.length, 'item')}`;
  };
  showUpTo(entries.findIndex(entry => entry.name === chosen?.name) + 1 + rowsAtOnce);

  return html('section', { class: 'card stack listing' },
    html('nav', { class: 'crumbs', 'aria-label': 'Folders' }, path.map((name, i) => html('a', { href: courseLink(path.slice(0, i + 1)) }, shorten(name)))),
    entries.length > 0 ? list : html('p', { class: 'placeholder' }, 'This folder is empty.'), more);
}

function moveByArrows(event) {
  const row = event.target.closest('li');
  const next = { ArrowDown: row?.nextElementSibling, ArrowUp: row?.previousElementSibling }[event.key];
  if (!next) return;
  event.preventDefault();
  next.firstChild.focus();
}

const notice = (heading, text) => html('div', { class: 'notice stack', role: 'status' },
  html('h1', {}, heading), html('p', { class: 'soft' }, text), html('a', { class: 'button', href: '#/' }, 'Back to the start'));
