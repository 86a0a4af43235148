// The lecturer's own disk, which the node reads for the page if it runs as her account.

import { call, Refusal } from './api.js';
import { html, icon, moveByArrows, show } from './dom.js';
import { plainly } from './words.js';

// The address is asked for each time, since a node that has restarted has another.
const address = async name => `${(await call('/v1/disk', { method: 'POST' })).url}/${name}`;
const posting = (body, signal) => ({ method: 'POST', body: JSON.stringify(body), signal });
const callDisk = async (name, path) => call(await address(name), posting({ path }));

// hasDisk resolves to whether the node will read folders for this page. It does even if it finds no home folder.
export const hasDisk = () => callDisk('folders', '~').then(() => true, refusal => refusal.status === 400);

export const planFolder = path => callDisk('plan', path);

// publishFolder resolves to the folder's key.
export async function publishFolder({ path, digest }, course, onProgress, signal) {
  const brokeOff = () => Promise.reject(new Refusal(0));
  const response = await fetch(await address('publish'), posting({ path, digest, course }, signal)).catch(brokeOff);
  if (!response.ok) throw new Refusal(response.status, (await response.json()).error);
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = ''; ;) {
    const { done, value } = await reader.read().catch(brokeOff);
    if (done) return brokeOff();
    const lines = (rest + value).split('\n');
    rest = lines.pop();
    for (const report of lines.map(line => JSON.parse(line))) {
      if (report.error) throw new Refusal(report.status, report.error);
      if (report.key) return report.key;
      onProgress(report.size && report.done / report.size);
    }
  }
}

// pickFolder resolves to the { name, path } of a folder, or to nothing.
export function pickFolder(why) {
  let latest, chosen;
  const field = html('input', { type: 'text', class: 'grow', 'aria-label': 'The folder’s path', spellcheck: 'false', autocapitalize: 'none' });
  const [list, problem] = [html('ul', { onkeydown: moveByArrows }), html('p', { class: 'problem', role: 'alert' })];
  const row = (label, path) => html('li', {}, html('button', { class: 'quiet row', onclick: () => enter(path).then(() => list.querySelector('button')?.focus()) }, icon('folder'), html('span', { class: 'name' }, label)));
  // enter resolves to the folder, unless that cannot be opened or another has been asked for meanwhile.
  async function enter(path) {
    const asked = latest = callDisk('folders', path);
    const folder = await asked.catch(refusal => void show(problem, plainly(refusal, { 400: `This cannot be opened: ${refusal.message}` })));
    if (!folder || latest !== asked) return null;
    field.value = folder.path;
    field.scrollLeft = field.scrollWidth;
    show(problem);
    show(list, folder.parent !== folder.path && row('Up one folder', folder.parent), folder.folders.map(inner => row(inner.name, inner.path)));
    return folder;
  }
  const onsubmit = event => {
    event.preventDefault();
    enter(field.value);
  };
  const choose = async () => {
    chosen = await enter(field.value);
    if (!chosen) return;
    localStorage.folder = chosen.path;
    dialog.close();
  };
  const dialog = html('dialog', { class: 'card stack picker', 'aria-labelledby': 'picking' }, html('h2', { id: 'picking' }, 'Which folder?'), why && html('p', { class: 'soft' }, why),
    html('form', { class: 'row', onsubmit }, field, html('button', {}, 'Go')), problem, list,
    html('div', { class: 'row' }, html('button', { onclick: () => dialog.close() }, 'Cancel'), html('button', { class: 'primary', onclick: choose }, 'Choose this folder')));
  document.body.appendChild(dialog).showModal();
  enter(localStorage.folder ?? '~').then(folder => folder ?? (field.value || enter('~')));
  return new Promise(resolve => dialog.addEventListener('close', () => {
    dialog.remove();
    resolve(chosen);
  }));
}
