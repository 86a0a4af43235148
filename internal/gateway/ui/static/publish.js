// The forms that publish a new course, and a new edition of one.

import { aboutFields, aboutOf, labelled } from './about.js';
import { call, thisNode } from './api.js';
import { Chooser } from './chooser.js';
import { ask, html, show } from './dom.js';
import { courseCall, fullName } from './links.js';
import { startUpload } from './uploads.js';
import { plainly } from './words.js';

const nameFrom = text => text.normalize('NFKD').replace(/\p{M}/gu, '').toLowerCase().replace(/[^a-z0-9]+/g, '-').slice(0, 63).replace(/^-|-$/g, '');

export function newCourseForm(signal) {
  const name = html('input', { type: 'text', name: 'course', pattern: '\\s*[a-zA-Z0-9][a-zA-Z0-9._\\-]{0,62}\\s*', spellcheck: 'false', autocapitalize: 'none' });
  const chooser = new Chooser(signal, label => (name.value ||= nameFrom(label)));
  const hint = 'For links, such as tides-101: letters, digits, dots and dashes. With none, the files get a link, and are no course.';
  return publishForm(chooser, [labelled('Short name', name, hint), aboutFields()], 'Publish', async form => {
    const wanted = name.value.trim().toLowerCase();
    const about = aboutOf(form);
    const current = wanted && await call(courseCall(wanted)).catch(refusal => ([404, 410].includes(refusal.status) || refusal.gap ? null : Promise.reject(refusal)));
    if (!current) return { name: wanted, about };
    if (![current.publisher, current.shared_with].includes((await thisNode()).id)) return { problem: `Another lecturer has the name ${wanted}. Choose another.` };
    const isMeant = await ask(`You have a course called ${wanted} already. Replace its files with these?`, 'Replace them');
    return isMeant && { name: wanted, about: Object.fromEntries(Object.entries(about).filter(([, given]) => given)) };
  });
}

export const newEditionForm = (course, signal) =>
  publishForm(new Chooser(signal), [], course.withdrawn ? 'Publish it again' : 'Publish the new edition', () => ({ name: fullName(course) }));

// publishForm calls decide before anything is sent. That gives the course's name and description, a problem, or nothing.
function publishForm(chooser, fields, action, decide) {
  const problem = html('p', { class: 'problem', role: 'alert' });
  const onsubmit = async event => {
    event.preventDefault();
    const { chosen } = chooser;
    const decided = chosen ? await Promise.resolve(decide(form)).catch(refusal => ({ problem: plainly(refusal) })) : { problem: 'Choose a folder first.' };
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
