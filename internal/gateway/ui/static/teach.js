// A lecturer's own courses, and the form for a new one.

import { call, thisNode } from './api.js';
import { courseCard } from './cards.js';
import { html, show } from './dom.js';
import { manageLink } from './links.js';
import { newCourseForm } from './publish.js';
import { onPublished } from './uploads.js';
import { mayLack, notice, plainly } from './words.js';

export function showTeach(view, signal) {
  document.title = 'Your courses · Driftwood';
  const [list, doubt, id] = [html('ul', { class: 'cards' }), html('p', { class: 'caution', role: 'status' }), html('code')];
  show(view, html('div', { class: 'teach stack' },
    html('section', { class: 'stack' }, html('h1', {}, 'Your courses'), doubt, list),
    html('section', { class: 'card stack' }, html('h2', {}, 'Publish a new course'), newCourseForm(signal)),
    html('p', { class: 'soft' }, 'To help publish a colleague’s course, give them this machine’s id: ', id)));
  view.focus();

  const update = async () => {
    try {
      const [own, node] = await Promise.all([call('/v1/courses', { signal }), thisNode()]);
      show(id, node.id);
      show(doubt, !own.complete && mayLack('courses'));
      show(list, own.courses.map(course => courseCard(course, manageLink(course), ...tagsOf(course, node))),
        own.total === 0 && html('li', { class: 'soft' }, 'You have published none yet.'));
    } catch (refusal) {
      if (refusal.status === 403) show(view, notice('You cannot publish here', 'Ask the people who run the network for the right to publish.'));
      else show(doubt, plainly(refusal));
    }
  };
  onPublished(update, signal);
  update();
}

const tagsOf = (course, node) => (course.withdrawn ? ['Withdrawn'] :
  [course.unlisted && 'Not in searches', course.shared_with && (course.shared_with === node.id ? 'Shared with you' : 'Shared')]);
