// Shows one file. Only media and plain text are shown in this page: anything that could run opens by
// itself, where the gateway sandboxes it.

import { isPublic, join } from './api.js';
import { html, icon } from './dom.js';
import { bytes, shorten } from './format.js';
import { scriptsConsent } from './scripts.js';

const previewBytes = 100_000;

export function kindOf(entry) {
  if (entry.type === 'folder') return 'folder';
  const type = entry.content_type ?? '';
  if (type.startsWith('application/json')) return 'text';
  return ['video', 'audio', 'image', 'text'].find(kind => type.startsWith(`${kind}/`)) ?? 'file';
}

// viewer takes the course as the reader named it, and the file's path from the key of its edition.
export function viewer(course, path, file) {
  const url = `/files/${join(path)}`;
  const opensByItself = /^(text\/html|application\/pdf)/.test(file.content_type);
  return html('section', { class: 'card stack viewer' },
    opensByItself ? placeholder(html('a', { class: 'button', href: url, target: '_blank' }, 'Open in a new tab')) : preview(url, file),
    /^(text\/html|application\/xhtml|image\/svg)/.test(file.content_type) && scriptsConsent(course, path[0]),
    html('div', { class: 'row wrap' },
      html('h2', { class: 'grow' }, file.name || shorten(path[0])),
      !isPublic && html('a', { class: 'button', href: `#/network/${file.key}` }, 'Where is it?'),
      html('a', { class: 'button primary', href: `${url}?download`, download: file.name }, icon('download'), `Download ${bytes(file.size)}`)),
    html('p', { class: 'soft' }, 'SHA-256 ', html('code', {}, file.sha256)));
}

function preview(url, file) {
  const onerror = ({ target }) => target.replaceWith(placeholder('This could not be shown here. Try again, or download it.'));
  switch (kindOf(file)) {
    case 'video': return html('video', { src: url, controls: true, playsinline: true, preload: 'auto', onerror });
    case 'audio': return html('audio', { src: url, controls: true, onerror });
    case 'image': return html('img', { src: url, alt: file.name, onerror });
    case 'text': return textPreview(url, file, onerror);
    default: return placeholder('This kind of file has no preview.');
  }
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
