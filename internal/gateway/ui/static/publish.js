// Publishes files that are dropped on the page, and names them.

import { call, upload } from './api.js';
import { courseLink } from './course.js';
import { form, html, icon, show } from './dom.js';
import { bytes } from './format.js';
import { rememberCourse } from './recent.js';

export function publisher(signal) {
  const uploads = html('div', { class: 'stack', 'aria-live': 'polite' });
  const publishAll = files => uploads.prepend(...[...files].map(uploadCard));
  const onchange = ({ target }) => {
    publishAll(target.files);
    target.value = ''; // so that the same file can be tried again
  };
  const zone = html('label', { class: 'drop' },
    html('input', { type: 'file', class: 'unseen', multiple: true, onchange }),
    icon('upload'),
    html('strong', {}, 'Drop a file here, or choose one'),
    html('span', { class: 'soft' }, 'Every member can read it, and you cannot take it back. For a folder, run ', html('code', {}, 'driftwood publish'), '.'));

  // The whole window takes drops: a near miss would otherwise leave the page for the file.
  for (const type of ['dragover', 'dragleave', 'drop']) {
    addEventListener(type, event => {
      event.preventDefault();
      zone.classList.toggle('over', type === 'dragover');
      if (type === 'drop') publishAll(event.dataTransfer.files);
    }, { signal });
  }
  return html('section', { class: 'stack' }, html('h2', {}, 'Publish'), zone, uploads);
}

function uploadCard(file) {
  const card = html('div', { class: 'card stack upload' });
  const title = html('h2', { class: 'grow' }, file.name);
  const bar = html('progress', { max: file.size || 1, value: 0, 'aria-label': file.name });
  const state = html('span', { class: 'soft', 'aria-live': 'off' });
  const onProgress = sent => {
    bar.value = sent;
    state.textContent = sent < file.size ? `${bytes(sent)} of ${bytes(file.size)}` : 'Waiting for three copies of each part';
  };
  upload(`/v1/files?filename=${encodeURIComponent(file.name)}`, file, onProgress).then(
    folder => {
      rememberCourse(folder.key, file.name);
      show(card,
        html('div', { class: 'row' }, title, html('a', { class: 'button primary', href: courseLink([folder.key, file.name]) }, 'Open')),
        html('p', { class: 'soft' }, `Published ${bytes(file.size)} under the key `, html('code', {}, folder.key)),
        namer(folder.key));
    },
    refusal => show(card, title, html('p', { class: 'problem' }, `Not published: ${refusal.message}`)));
  return show(card, html('div', { class: 'row' }, title, state), bar);
}

function namer(key) {
  const problem = html('p', { class: 'problem' });
  const submit = async name => {
    const path = `/v1/courses/${encodeURIComponent(name)}`;
    try {
      const current = await call(path).catch(refusal => (refusal.status === 404 || refusal.gap ? null : Promise.reject(refusal)));
      if (current && !confirm(`${name} is a course already. Replace its contents with this one file?`)) return;
      const edition = await call(path, { method: 'PUT', body: JSON.stringify({ key }) });
      location.hash = courseLink([edition.full_name_only ? `${name}@${edition.publisher}` : name]);
    } catch (refusal) {
      problem.textContent = refusal.message;
    }
  };
  return [form({ label: 'Course name', placeholder: 'A name, such as tides-101', action: html('button', {}, 'Name it') }, submit), problem];
}
