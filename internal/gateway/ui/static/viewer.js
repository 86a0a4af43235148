// Shows one file. Only media, plain text and Markdown are shown in this page: anything that could run opens by
// itself, where the gateway confines it.

import { call, isPublic, join, pause } from './api.js';
import { html, icon } from './dom.js';
import { bytes, isKey, shorten } from './format.js';
import { courseCall, withoutCode } from './links.js';
import { player } from './player.js';
import { consentFor, scriptsConsent } from './scripts.js';

const previewBytes = 100_000;
const retryMs = 3000;
const gestureMs = 800; // for how long after a click every browser lets a page open a tab
const formattedBytes = 1 << 20; // the node sends longer Markdown as it is

export function kindOf(entry) {
  if (entry.type === 'folder') return 'folder';
  const type = entry.content_type ?? '';
  if (type.startsWith('application/json')) return 'text';
  return ['video', 'audio', 'image', 'text'].find(kind => type.startsWith(`${kind}/`)) ?? 'file';
}

// viewer takes the course as the reader named it, the file's path from the key of its edition, and the entries of its folder.
export function viewer(course, path, file, entries = []) {
  const isPage = /^(text\/html|application\/xhtml)/.test(file.content_type);
  const consent = (isPage || /^image\/svg/.test(file.content_type)) && consentFor(course);
  return html('section', { class: 'card stack viewer' },
    isPage ? pageOpener(course, path, consent) : preview(course, path, file, entries),
    consent && scriptsConsent(consent),
    html('div', { class: 'row wrap' },
      html('h2', { class: 'grow' }, file.name || shorten(path[0])),
      html('a', { class: 'button primary', href: `${address(path)}?download`, download: file.name }, icon('download'), `Download ${bytes(file.size)}`)),
    html('details', { class: 'soft' },
      html('summary', {}, 'Technical details'),
      html('p', {}, 'SHA-256 ', html('code', {}, file.sha256)),
      !isPublic && html('p', {}, html('a', { href: `#/network/${file.key}` }, 'Where is it?'))));
}

const address = path => `/files/${join(path)}`;

function preview(course, path, file, entries) {
  const url = address(path), kind = kindOf(file);
  const onerror = ({ target }) => {
    const onclick = () => failure.replaceWith(preview(course, path, file, entries));
    const failure = placeholder(['This could not be shown here.', html('button', { onclick }, 'Try again')]);
    target.replaceWith(failure);
  };
  if (file.content_type === 'application/pdf') return opener(url);
  if (/\.(md|markdown)$/i.test(file.name) && file.size <= formattedBytes) return markdownPreview(course, path, file);
  switch (kind) {
    case 'video':
    case 'audio': return player(kind, url, file, address(path.slice(0, -1)), entries);
    case 'image': return html('img', { src: url, alt: file.name, onerror });
    case 'text': return textPreview(url, file, onerror);
    default: return placeholder('This kind of file has no preview.');
  }
}

const opener = href => placeholder(html('a', { class: 'button', href, target: '_blank' }, 'Open in a new tab'));

// A page opens by its course's name, so that it finds in a new edition what it has saved in the last.
// If the name has moved on from the edition that is shown, it opens by that one's key.
function pageOpener(course, [key, ...beneath], consent) {
  const element = opener(address([course, ...beneath])), link = element.lastChild;
  if (isKey(course)) return element;
  const aim = async () => {
    const [{ ref }, hasMoved] = await Promise.all([
      consent.catch(() => ({ ref: course })), call(courseCall(course)).then(newest => newest.key !== withoutCode(key), refusal => refusal.status === 410)]);
    link.href = address([hasMoved ? key : ref, ...beneath]);
  };
  link.onclick = async event => {
    event.preventDefault();
    await Promise.race([aim(), pause(gestureMs)]);
    open(link.href, '_blank', 'noopener');
  };
  aim();
  return element;
}

// The node formats it. The frame runs no script, grows to fit, and has its links to the course's other files open in this page.
function markdownPreview(course, path, file) {
  const frame = html('iframe', { src: `${address(path)}?view`, title: file.name, sandbox: 'allow-same-origin allow-popups allow-popups-to-escape-sandbox' });
  const root = `${location.origin}${address([path[0]])}/`;
  frame.onload = () => {
    const page = frame.contentDocument;
    if (!page) { // it has come as plain text
      frame.style.height = '60vh';
      return;
    }
    if (page.querySelector('meta[http-equiv=refresh]')) setTimeout(() => frame.contentWindow?.location.reload(), retryMs); // a refusal, which cannot reload itself here
    followTheme(frame);
    const fit = () => (frame.style.height = `${page.documentElement.offsetHeight + 1}px`);
    new ResizeObserver(fit).observe(page.documentElement);
    fit();
    [...page.querySelectorAll('[id]')].find(({ id }) => encodeURIComponent(id).toLowerCase() === location.hash.split('#')[2]?.toLowerCase())?.scrollIntoView();
    page.addEventListener('click', event => {
      const link = event.target.closest('a');
      const href = link?.href;
      if (!href?.startsWith(root) || link.pathname === page.location.pathname) return;
      event.preventDefault();
      location.hash = `#/course/${join([course])}/${href.slice(root.length).replace(/\/?([?#].*)?$/, '')}${link.hash}`;
    });
  };
  return frame;
}

// followTheme gives a frame's page the theme that the reader has chosen for this one.
export function followTheme(frame) {
  frame.contentDocument?.documentElement.style.setProperty('color-scheme', document.documentElement.dataset.theme ?? '');
}

function textPreview(url, file, onerror) {
  const target = html('pre', { tabindex: 0 });
  const isCut = file.size > previewBytes;
  fetch(url, { headers: isCut ? { Range: `bytes=0-${previewBytes - 1}` } : {} })
    .then(response => (response.ok ? response.arrayBuffer() : Promise.reject()))
    .then(buffer => decode(new Uint8Array(buffer), isCut))
    .then(text => (target.textContent = isCut ? `${text}\n\n… (download it for the rest)` : text), () => onerror({ target }));
  return target;
}

// Reads text as browsers do a page that declares nothing: by its byte order mark, else as UTF-8 if it is that, else as Western.
function decode(data, isCut) {
  const marked = { '255,254': 'utf-16le', '254,255': 'utf-16be' }[data.subarray(0, 2).join()];
  try {
    return new TextDecoder(marked ?? 'utf-8', { fatal: !marked }).decode(data, { stream: isCut });
  } catch {
    return new TextDecoder('windows-1252').decode(data);
  }
}

const placeholder = content => html('div', { class: 'placeholder' }, icon('file'), content);
