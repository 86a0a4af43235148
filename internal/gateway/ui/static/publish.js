// The forms that publish a new course, and a new edition of one.

import { aboutFields, aboutOf, labelled } from './about.js';
import { call, join, thisNode } from './api.js';
import { Chooser } from './chooser.js';
import { ask, html, show } from './dom.js';
import { folded, plural } from './format.js';
import { courseCall } from './links.js';
import { startUpload } from './uploads.js';
import { plainly } from './words.js';

const namedAtMost = 5;
const nameFrom = text => folded(text).replace(/[^a-z0-9]+/g, '-').slice(0, 63).replace(/^-|-$/g, '');

export function newCourseForm(signal) {
  const name = html('input', { type: 'text', name: 'course', pattern: '\\s*[a-zA-Z0-9][a-zA-Z0-9._\\-]{0,62}\\s*', spellcheck: 'false', autocapitalize: 'none',
    title: 'Use up to 63 letters, digits, dots and dashes, with no spaces or accents, such as tides-101.' });
  let suggested = '';
  const chooser = new Chooser(signal, label => ['', suggested].includes(name.value) && (name.value = suggested = nameFrom(label)));
  const hint = 'For links, such as tides-101: letters, digits, dots and dashes. With none, the files get a link, and are no course.';
  return publishForm(chooser, [labelled('Short name', name, hint), aboutFields()], 'Publish', async form => {
    const wanted = name.value.trim().toLowerCase();
    const about = aboutOf(form);
    const losesWords = !wanted && (about.title || about.lecturer || about.description);
    if (losesWords && !await ask('With no short name these files are no course, so the title, lecturer and description are not kept.', 'Publish only the files')) return null;
    const current = wanted && await call(courseCall(wanted)).catch(refusal => ([404, 410].includes(refusal.status) || refusal.gap ? null : Promise.reject(refusal)));
    if (!current) return { name: wanted, about };
    if (![current.publisher, current.shared_with].includes((await thisNode()).id)) return { problem: `Another lecturer has the name ${wanted}. Choose another.` };
    const listing = current.unlisted && !about.unlisted ? ' Searches do not find it now, but then they will.' : '';
    const isMeant = await ask(`You have a course called ${wanted} already. Replace its files with these?${listing}`, 'Replace them');
    const changes = Object.entries(about).filter(([field, given]) => (field === 'unlisted' ? given !== Boolean(current.unlisted) : given));
    return isMeant && { name: wanted, about: Object.fromEntries(changes) };
  });
}

export const newEditionForm = (name, signal) => publishForm(new Chooser(signal), [], 'Publish the new edition', async (_, { paths }) => {
  const loss = await lacking([name], paths.map(path => path.normalize().split('/'))).then(
    lost => lost.length > 0 && `Students will lose ${plural(lost.length, 'item')}: ${lost.slice(0, namedAtMost).join(', ')}${lost.length > namedAtMost ? ' and others' : ''}.`,
    () => 'Students will lose any that you have not chosen.');
  return (!loss || await ask(`These files replace all that the course has now. ${loss}`, 'Replace them')) && { name };
});

// lacking returns the files and folders beneath a published folder that none of these paths has.
async function lacking([root, ...place], paths) {
  const { entries = [], edition } = await call(`/v1/files/${join([root, ...place])}`).catch(refusal => (refusal.status === 410 ? {} : Promise.reject(refusal)));
  const beneath = new Map(paths.map(([top]) => [top, []]));
  for (const [top, ...rest] of paths) beneath.get(top).push(rest);
  const found = await Promise.all(entries.map(({ name, type }) => {
    const inner = beneath.get(name.normalize());
    if (!inner) return [...place, name].join('/');
    return type === 'folder' ? lacking([edition?.key ?? root, ...place, name], inner) : [];
  }));
  return found.flat();
}

// publishForm calls decide before anything is sent. That gives the course's name and description, a problem, or nothing.
function publishForm(chooser, fields, action, decide) {
  const problem = html('p', { class: 'problem', role: 'alert' });
  let deciding; // so that a double click asks nothing twice
  const onsubmit = event => {
    event.preventDefault();
    deciding ??= submit().finally(() => (deciding = null));
  };
  const submit = async () => {
    const { chosen } = chooser;
    let decided = chosen ? await Promise.resolve(decide(form, chosen)).catch(refusal => ({ problem: plainly(refusal) })) : { problem: 'Choose a folder first.' };
    await Promise.all(chosen?.ignoreFiles?.map(file => file.arrayBuffer()) ?? []).catch(() => { // a browser reads no file that has changed
      decided = { problem: 'A .driftwoodignore has changed since you chose this folder. Choose it again.' };
    });
    show(problem, decided?.problem);
    if (!decided || decided.problem || chooser.chosen !== chosen) return;
    startUpload(chosen, decided.name, decided.about);
    chooser.clear();
    form.reset();
  };
  const form = html('form', { class: 'stack', onsubmit }, chooser.element, fields, problem,
    html('div', { class: 'row wrap' }, html('button', { class: 'primary' }, action),
      html('span', { class: 'soft' }, 'What students have downloaded cannot be taken back.')));
  return form;
}
