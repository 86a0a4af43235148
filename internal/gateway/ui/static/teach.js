// A lecturer's own courses, and the form for a new one.

import { call, thisNode } from './api.js';
import { courseCard } from './cards.js';
import { html, show } from './dom.js';
import { bytes, shorten } from './format.js';
import { manageLink } from './links.js';
import { newCourseForm } from './publish.js';
import { aboutToGo, askPending } from './retire.js';
import { onPublished } from './uploads.js';
import { mayLack, notice, plainly } from './words.js';

const [nearlyAll, namedAtMost] = [0.9, 10];

export function showTeach(view, signal) {
  document.title = 'Your courses · Driftwood';
  const [list, doubt, id] = [html('ul', { class: 'cards' }), html('p', { class: 'caution', role: 'status' }), html('code')];
  const [use, going] = [html('p', { class: 'soft use' }), html('div')];
  show(view, html('div', { class: 'teach stack' },
    html('section', { class: 'stack' }, html('h1', {}, 'Your courses'), doubt, list, use, going),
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
      showUse(use, signal);
      askPending('', signal).then(pending => show(going, aboutToGo(pending)));
    } catch (refusal) {
      if (refusal.status === 403) show(view, notice('You cannot publish here', 'Ask the people who run the network for the right to publish.'));
      else show(doubt, plainly(refusal));
    }
  };
  onPublished(update, signal);
  update();
}

// showUse says how much of her quota the lecturer has used, and for what. The courses do not wait for that.
async function showUse(element, signal) {
  const usage = await call('/v1/usage', { signal }).catch(() => null);
  if (!usage) return show(element, 'How much you have stored cannot be told just now.');
  const [{ bytes: used, quota_bytes: quota, courses = [] }] = usage.publishers;
  const hasQuota = quota !== undefined;
  show(element, `You use ${usage.exact ? '' : 'about '}${bytes(used)}${hasQuota ? ` of your ${bytes(quota)}` : ''}. `,
    hasQuota && used >= nearlyAll * quota && html('strong', {}, 'To publish more, retire old editions, or ask the people who run the network to raise your quota. '),
    courses.length > 0 && `With all their editions: ${courses.slice(0, namedAtMost).map(course => `${shorten(course.name)} ${bytes(course.bytes)}`).join(', ')}${courses.length > namedAtMost ? ' and others' : ''}.`);
}

const tagsOf = (course, node) => (course.withdrawn ? ['Withdrawn'] :
  [course.unlisted && 'Not in searches', course.shared_with && (course.shared_with === node.id ? 'Shared with you' : 'Shared')]);
